//! Scatters rows into one growing buffer for each column and partition, until there are enough for a block.
//!
//! Rows are copied out of a batch while it is still in the processor's cache, so no input buffer is kept alive, views
//! are compacted on the way, and the cost for each batch and partition is one append for each column.

use std::ops::Range;

use arrow::array::{
    Array, ArrayData, ArrayRef, BooleanBufferBuilder, ByteView, MAX_INLINE_VIEW_LEN, NullBufferBuilder, RecordBatch,
    UInt32Array,
};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat, take};
use arrow::datatypes::{SchemaRef, ToByteSlice};
use arrow::error::ArrowError;

use super::block::{Draft, HEADER_BYTES};
use super::columns::{Kind, Layout, encode_other};
use super::{ALIGNMENT, buffers};
use crate::Route;
use crate::compact::compact;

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
}

#[derive(Default)]
struct Partition {
    rows: usize,
    bytes: usize,
    /// Empty until the partition has had a row.
    columns: Vec<Column>,
}

struct Column {
    validity: NullBufferBuilder,
    values: Values,
}

enum Values {
    Fixed { width: usize, bytes: Vec<u8> },
    Bits(BooleanBufferBuilder),
    Offsets { offsets: Vec<i32>, data: Vec<u8> },
    Views { views: Vec<u128>, data: Vec<u8> },
    Other(Vec<ArrayRef>),
}

impl Staging {
    pub fn new(schema: SchemaRef, partitions: u32) -> Self {
        let kinds = schema.fields().iter().map(|field| Kind::of(field.data_type())).collect();
        let partitions = (0..partitions).map(|_| Partition::default()).collect();
        Self { layout: Layout::new(schema), kinds, partitions, bytes: 0, order: Vec::new(), groups: Vec::new() }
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
                let added = partition.columns[number].append(array, &data, &self.order[span.clone()])?;
                partition.bytes += added;
                self.bytes += added;
            }
        }
        let touched = self.groups.iter().map(|(partition, _)| *partition);
        Ok(touched.filter(|partition| self.partitions[*partition as usize].is_full()).collect())
    }

    /// Empties the partition into a block, unless it has no rows.
    pub fn draft(&mut self, partition: u32) -> Result<Option<Draft>, ArrowError> {
        let partition = &mut self.partitions[partition as usize];
        let (rows, staged) = (std::mem::take(&mut partition.rows), std::mem::take(&mut partition.bytes));
        if rows == 0 {
            return Ok(None);
        }
        self.bytes -= staged;
        let overhead = partition.columns.len() * (3 * buffers::OVERHEAD_BYTES + rows / 4);
        let mut bytes = Vec::with_capacity((HEADER_BYTES + staged + overhead).next_multiple_of(ALIGNMENT));
        bytes.resize(HEADER_BYTES, 0);
        partition.columns.iter_mut().try_for_each(|column| column.drain_into(&mut bytes))?;
        Ok(Some(Draft { bytes, fingerprint: self.layout.fingerprint, rows: rows as u64 }))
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
        let values = match kind {
            Kind::Fixed(width) => Values::Fixed { width, bytes: Vec::new() },
            Kind::Bits => Values::Bits(BooleanBufferBuilder::new(0)),
            Kind::Offsets => Values::Offsets { offsets: vec![0], data: Vec::new() },
            Kind::Views => Values::Views { views: Vec::new(), data: Vec::new() },
            Kind::Other => Values::Other(Vec::new()),
        };
        Self { validity: NullBufferBuilder::new(0), values }
    }

    /// Returns the bytes added, not counting bitmaps.
    fn append(&mut self, array: &dyn Array, source: &ArrayData, rows: &[u32]) -> Result<usize, ArrowError> {
        let added = match &mut self.values {
            Values::Fixed { width, bytes } => gather_fixed(*width, source, rows, bytes),
            Values::Bits(bits) => {
                let values = BooleanBuffer::new(source.buffers()[0].clone(), source.offset(), source.len());
                rows.iter().for_each(|row| bits.append(values.value(*row as usize)));
                0
            }
            Values::Offsets { offsets, data } => gather_offsets(source, rows, offsets, data),
            Values::Views { views, data } => gather_views(source, rows, views, data),
            Values::Other(parts) => {
                let part = compact(&take(array, &UInt32Array::from(rows.to_vec()), None)?)?;
                let added = part.get_array_memory_size();
                parts.push(part);
                return Ok(added);
            }
        };
        if added > i32::MAX as usize - BLOCK_BYTES {
            return Err(ArrowError::OffsetOverflowError(added));
        }
        match source.nulls().filter(|nulls| nulls.null_count() > 0) {
            Some(nulls) => rows.iter().for_each(|row| self.validity.append(nulls.is_valid(*row as usize))),
            None => self.validity.append_n_non_nulls(rows.len()),
        }
        Ok(added)
    }

    /// Keeps the buffers' capacity for the next block.
    fn drain_into(&mut self, out: &mut Vec<u8>) -> Result<(), ArrowError> {
        if !matches!(self.values, Values::Other(_)) {
            buffers::put(out, self.validity.finish().as_ref().map_or(&[], |nulls| nulls.validity()));
        }
        match &mut self.values {
            Values::Fixed { bytes, .. } => buffers::put(out, bytes.drain(..).as_slice()),
            Values::Bits(bits) => buffers::put(out, bits.finish().values()),
            Values::Offsets { offsets, data } => {
                buffers::put(out, offsets.to_byte_slice());
                buffers::put(out, data.drain(..).as_slice());
                offsets.truncate(1);
            }
            Values::Views { views, data } => {
                buffers::put(out, views.drain(..).as_slice().to_byte_slice());
                buffers::put(out, data.drain(..).as_slice());
            }
            Values::Other(parts) => {
                let whole = concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?;
                buffers::put(out, &encode_other(whole)?);
                parts.clear();
            }
        }
        Ok(())
    }
}

fn gather_fixed(width: usize, source: &ArrayData, rows: &[u32], out: &mut Vec<u8>) -> usize {
    fn gather<const WIDTH: usize>(values: &[u8], rows: &[u32], out: &mut [u8]) {
        let values = values.as_chunks::<WIDTH>().0;
        for (slot, row) in out.as_chunks_mut::<WIDTH>().0.iter_mut().zip(rows) {
            *slot = values[*row as usize];
        }
    }
    let (values, start) = (&source.buffers()[0][source.offset() * width..], out.len());
    out.resize(start + rows.len() * width, 0);
    let gather = match width {
        1 => gather::<1>,
        2 => gather::<2>,
        4 => gather::<4>,
        8 => gather::<8>,
        16 => gather::<16>,
        32 => gather::<32>,
        _ => unreachable!("Arrow has no primitive type of {width} bytes"),
    };
    gather(values, rows, &mut out[start..]);
    rows.len() * width
}

fn gather_offsets(source: &ArrayData, rows: &[u32], offsets: &mut Vec<i32>, data: &mut Vec<u8>) -> usize {
    let (bounds, values, start) = (source.buffer::<i32>(0), source.buffers()[1].as_slice(), data.len());
    offsets.extend(rows.iter().map(|row| {
        data.extend_from_slice(&values[bounds[*row as usize] as usize..bounds[*row as usize + 1] as usize]);
        data.len() as i32
    }));
    rows.len() * size_of::<i32>() + data.len() - start
}

fn gather_views(source: &ArrayData, rows: &[u32], views: &mut Vec<u128>, data: &mut Vec<u8>) -> usize {
    let (values, buffers, start) = (source.buffer::<u128>(0), &source.buffers()[1..], data.len());
    views.extend(rows.iter().map(|row| {
        let view = values[*row as usize];
        if view as u32 <= MAX_INLINE_VIEW_LEN {
            return view;
        }
        let long = ByteView::from(view);
        let moved = long.with_buffer_index(0).with_offset(data.len() as u32);
        data.extend_from_slice(&buffers[long.buffer_index as usize][long.offset as usize..][..long.length as usize]);
        moved.as_u128()
    }));
    rows.len() * size_of::<u128>() + data.len() - start
}
