//! Gathers rows over many batches, and then turns them into blocks all at once, partition by partition.
//!
//! Nothing is done for a partition until then. So the work that is not for a row is once for each block, however few
//! rows a single batch has for each partition.

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;

use super::BLOCK_ROWS;
use super::block::{Body, Draft};
use super::columns::Layout;
use super::nested::element_count;
use super::values::{Column, Order, Span};
use super::words::SLACK;
use crate::{Route, without_slack};

/// Blocks of this many rows, or bytes, are as cheap as larger ones. More would only leave the processor's cache.
const AMPLE_ROWS: usize = 2048;
const AMPLE_BYTES: usize = 512 << 10;
/// The rows of one partition are cut into blocks of about this size at most, as Arrow.
const BLOCK_BYTES: usize = 1 << 20;
/// A row's partition, its place, and its part of the column that is being put in order.
const BYTES_PER_ROW: usize = 24;
/// The partition and the place of a list's element.
const BYTES_PER_ELEMENT: usize = 8;

pub struct Staging {
    layout: Layout,
    partitions: usize,
    /// The arrays of each column.
    columns: Vec<Vec<ArrayRef>>,
    /// The partition of each row.
    targets: Vec<u32>,
    bytes: usize,
}

impl Staging {
    pub fn new(schema: SchemaRef, partitions: u32) -> Self {
        let columns = vec![Vec::new(); schema.fields().len()];
        Self { layout: Layout::new(schema), partitions: partitions as usize, columns, targets: Vec::new(), bytes: 0 }
    }

    pub(crate) fn accepts(&self, batch: &RecordBatch) -> bool {
        let types = self.layout.schema.fields().iter().map(|field| field.data_type());
        types.eq(batch.columns().iter().map(|column| column.data_type()))
    }

    /// The memory that it holds, and will need to make blocks.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether there is nothing to gain from waiting for more rows.
    pub fn is_ample(&self) -> bool {
        self.targets.len() >= BLOCK_ROWS.max(self.partitions * AMPLE_ROWS)
            || self.bytes >= BLOCK_BYTES.max(self.partitions * AMPLE_BYTES)
    }

    /// Returns the rows as it keeps them.
    pub fn append(&mut self, batch: &RecordBatch, route: &Route) -> Result<RecordBatch, ArrowError> {
        let (rows, exists) = (batch.num_rows(), |partition: &u32| (*partition as usize) < self.partitions);
        match route {
            _ if !self.accepts(batch) => return Err(ArrowError::SchemaError("rows change their types".into())),
            Route::Partition(partition) if exists(partition) => {
                self.targets.resize(self.targets.len() + rows, *partition)
            }
            Route::PerRow(targets) if targets.len() == rows && targets.iter().max().is_none_or(exists) => {
                self.targets.extend_from_slice(targets);
            }
            _ => return Err(ArrowError::InvalidArgumentError("a route does not fit its rows or their stage".into())),
        }
        let (batch, bytes) = without_slack(batch)?;
        if rows > 0 {
            self.columns.iter_mut().zip(batch.columns()).for_each(|(parts, part)| parts.push(part.clone()));
            self.bytes += bytes
                + rows * BYTES_PER_ROW
                + batch.columns().iter().map(element_count).sum::<usize>() * BYTES_PER_ELEMENT;
        }
        Ok(batch)
    }

    /// Hands over all rows, in the order of their partitions, and within those in the order in which they came.
    pub fn drain<E: From<ArrowError>>(&mut self, mut emit: impl FnMut(Draft) -> Result<(), E>) -> Result<(), E> {
        let targets = std::mem::take(&mut self.targets);
        if targets.is_empty() {
            return Ok(());
        }
        self.bytes = 0;
        let (places, ends) = counting_sort(&targets, self.partitions);
        let order = Order { partition_count: self.partitions, partitions: &targets, places: &places };
        let columns = self.columns.iter_mut().map(|parts| Column::scatter(&std::mem::take(parts), &order));
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        let (mut start, mut body) = (0, Vec::new());
        for (partition, end) in (0..).zip(ends.into_iter().map(|end| end as usize)) {
            while start < end {
                let span = Span { partition, rows: start..start + rows_of_block(&columns, start, end) };
                body.clear();
                let arrow_bytes =
                    columns.iter().map(|column| column.put(&span, &mut body)).sum::<Result<usize, _>>()?;
                body.extend(SLACK);
                if body.len() > i32::MAX as usize {
                    return Err(ArrowError::OffsetOverflowError(body.len()).into());
                }
                let body = Body { rows: span.rows.len() as u32, bytes: &body };
                emit(Draft { partition, body, arrow_bytes: arrow_bytes as u64, fingerprint: self.layout.fingerprint })?;
                start = span.rows.end;
            }
        }
        Ok(())
    }
}

/// Gives each row's place, and where each partition ends.
fn counting_sort(targets: &[u32], partitions: usize) -> (Vec<u32>, Vec<u32>) {
    if partitions == 1 {
        return ((0..targets.len() as u32).collect(), vec![targets.len() as u32]);
    }
    let (mut next, mut start) = (vec![0; partitions], 0);
    targets.iter().for_each(|target| next[*target as usize] += 1);
    next.iter_mut().for_each(|slot| start += std::mem::replace(slot, start));
    let place = |target: &u32| {
        next[*target as usize] += 1;
        next[*target as usize] - 1
    };
    (targets.iter().map(place).collect(), next)
}

/// Cuts what is left of a partition evenly.
fn rows_of_block(columns: &[Column], start: usize, end: usize) -> usize {
    let (rows, bytes) = (end - start, columns.iter().map(|column| column.bytes(&(start..end))).sum::<usize>());
    rows.div_ceil(rows.div_ceil(BLOCK_ROWS).max(bytes.div_ceil(BLOCK_BYTES)))
}
