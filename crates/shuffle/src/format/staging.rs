//! Scatters rows into one growing buffer for each column and partition, until there are enough for a block.
//!
//! Rows are copied out of a batch while it is still in the processor's cache, so no input buffer is kept alive, views
//! are compacted on the way, and the cost for each batch and partition is one append for each column.

use std::ops::Range;

use arrow::array::{Array, ArrayData, NullBufferBuilder, RecordBatch};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;

use super::block::Draft;
use super::buffers;
use super::columns::{Kind, Layout};
use super::values::{self, Values};
use crate::Route;

/// A partition becomes a block once it has this many rows, or `BLOCK_BYTES`.
const BLOCK_ROWS: usize = 8192;
const BLOCK_BYTES: usize = 1 << 20;

pub(crate) struct Staging {
    layout: Layout,
    kinds: Vec<Kind>,
    partitions: Vec<Partition>,
    bytes: usize,
    /// The rows of the latest batch, ordered by partition.
    order: Vec<u32>,
    /// Where each partition's rows are in `order`.
    groups: Vec<(u32, Range<usize>)>,
    /// Of the latest draft.
    body: Vec<u8>,
}

#[derive(Default)]
struct Partition {
    rows: usize,
    bytes: usize,
    /// Empty until the partition has had a row.
    columns: Vec<Column>,
}

struct Column {
    validity: Option<NullBufferBuilder>,
    values: Box<dyn Values>,
}

impl Staging {
    pub fn new(schema: SchemaRef, partitions: u32) -> Self {
        let kinds = schema.fields().iter().map(|field| Kind::of(field.data_type())).collect();
        let partitions = (0..partitions).map(|_| Partition::default()).collect();
        Self {
            layout: Layout::new(schema),
            kinds,
            partitions,
            bytes: 0,
            order: Vec::new(),
            groups: Vec::new(),
            body: Vec::new(),
        }
    }

    pub fn accepts(&self, batch: &RecordBatch) -> bool {
        let types = self.layout.schema.fields().iter().map(|field| field.data_type());
        types.eq(batch.columns().iter().map(|column| column.data_type()))
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Returns the partitions that now have enough for a block.
    pub fn append(&mut self, batch: &RecordBatch, route: &Route) -> Result<Vec<u32>, ArrowError> {
        self.group(batch.num_rows(), route)?;
        for (partition, span) in &self.groups {
            let partition = &mut self.partitions[*partition as usize];
            partition.rows += span.len();
            if partition.columns.is_empty() {
                partition.columns = self.kinds.iter().map(|kind| Column::new(*kind)).collect();
            }
        }
        for (number, array) in batch.columns().iter().enumerate() {
            let data = array.to_data();
            for (partition, span) in &self.groups {
                let partition = &mut self.partitions[*partition as usize];
                let added = partition.columns[number].append(&data, &self.order[span.clone()])?;
                partition.bytes += added;
                self.bytes += added;
            }
        }
        let touched = self.groups.iter().map(|(partition, _)| *partition);
        Ok(touched.filter(|partition| self.partitions[*partition as usize].is_full()).collect())
    }

    /// Empties the partition into a block, unless it has no rows.
    pub fn draft(&mut self, partition: u32) -> Result<Option<Draft<'_>>, ArrowError> {
        let partition = &mut self.partitions[partition as usize];
        let (rows, staged) = (std::mem::take(&mut partition.rows), std::mem::take(&mut partition.bytes));
        if rows == 0 {
            return Ok(None);
        }
        self.bytes -= staged;
        self.body.clear();
        partition.columns.iter_mut().try_for_each(|column| column.drain_into(&mut self.body))?;
        let (fingerprint, arrow_bytes) =
            (self.layout.fingerprint, (staged + rows.div_ceil(8) * self.kinds.len()) as u64);
        Ok(Some(Draft { body: &self.body, fingerprint, rows: rows as u64, arrow_bytes }))
    }

    /// A stable counting sort.
    fn group(&mut self, rows: usize, route: &Route) -> Result<(), ArrowError> {
        self.order.clear();
        self.groups.clear();
        let misrouted = || ArrowError::InvalidArgumentError("a route does not fit its rows or their stage".into());
        match route {
            Route::Partition(partition) if (*partition as usize) < self.partitions.len() => {
                self.order.extend(0..rows as u32);
                self.groups.push((*partition, 0..rows));
            }
            Route::PerRow(targets) if targets.len() == rows => {
                let mut next = vec![0; self.partitions.len()];
                for target in targets {
                    *next.get_mut(*target as usize).ok_or_else(misrouted)? += 1;
                }
                let mut start = 0;
                for (partition, slot) in (0..).zip(&mut next).filter(|(_, count)| **count > 0) {
                    let count = std::mem::replace(slot, start);
                    self.groups.push((partition, start..start + count));
                    start += count;
                }
                self.order.resize(rows, 0);
                for (row, target) in (0..).zip(targets) {
                    self.order[next[*target as usize]] = row;
                    next[*target as usize] += 1;
                }
            }
            _ => return Err(misrouted()),
        }
        Ok(())
    }
}

impl Partition {
    fn is_full(&self) -> bool {
        self.rows >= BLOCK_ROWS || self.bytes >= BLOCK_BYTES
    }
}

impl Column {
    fn new(kind: Kind) -> Self {
        Self { validity: (kind != Kind::Other).then(|| NullBufferBuilder::new(0)), values: values::of_kind(kind) }
    }

    fn append(&mut self, input: &ArrayData, rows: &[u32]) -> Result<usize, ArrowError> {
        if let Some(validity) = &mut self.validity {
            match input.nulls().filter(|nulls| nulls.null_count() > 0) {
                Some(nulls) => rows.iter().for_each(|row| validity.append(nulls.is_valid(*row as usize))),
                None => validity.append_n_non_nulls(rows.len()),
            }
        }
        self.values.append(input, rows)
    }

    fn drain_into(&mut self, out: &mut Vec<u8>) -> Result<(), ArrowError> {
        if let Some(validity) = &mut self.validity {
            buffers::put(out, validity.finish().as_ref().map_or(&[], |nulls| nulls.validity()));
        }
        self.values.drain_into(out)
    }
}
