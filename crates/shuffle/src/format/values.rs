//! The values of one column of one partition while they wait for their block, for each kind of column.

use arrow::array::{
    Array, ArrayData, ArrayRef, BooleanBufferBuilder, ByteView, MAX_INLINE_VIEW_LEN, UInt32Array, make_array,
};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat, take};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;

use super::buffers;
use super::columns::{Kind, encode_other};
use super::words::{self, Word};
use crate::compact::compact;

pub(super) trait Values: Send {
    /// Returns the bytes that these rows take as Arrow, not counting bitmaps.
    fn append(&mut self, input: &ArrayData, rows: &[u32]) -> Result<usize, ArrowError>;
    /// Keeps its capacity for the next block.
    fn drain_into(&mut self, out: &mut Vec<u8>) -> Result<(), ArrowError>;
}

pub(super) fn of_kind(kind: Kind) -> Box<dyn Values> {
    match kind {
        Kind::Words(1) => Box::<Words<i8>>::default(),
        Kind::Words(2) => Box::<Words<i16>>::default(),
        Kind::Words(4) => Box::<Words<i32>>::default(),
        Kind::Words(8) => Box::<Words<i64>>::default(),
        Kind::Words(_) => Box::<Words<i128>>::default(),
        Kind::Bits => Box::new(Bits(BooleanBufferBuilder::new(0))),
        Kind::Strings => Box::<Strings>::default(),
        Kind::Other => Box::<Other>::default(),
    }
}

#[derive(Default)]
struct Words<W>(Vec<W>);

impl<W: Word> Values for Words<W> {
    fn append(&mut self, input: &ArrayData, rows: &[u32]) -> Result<usize, ArrowError> {
        let values = input.buffer::<W>(0);
        self.0.extend(rows.iter().map(|row| values[*row as usize]));
        Ok(rows.len() * size_of::<W>())
    }

    fn drain_into(&mut self, out: &mut Vec<u8>) -> Result<(), ArrowError> {
        words::put(out, self.0.drain(..).as_slice());
        Ok(())
    }
}

struct Bits(BooleanBufferBuilder);

impl Values for Bits {
    fn append(&mut self, input: &ArrayData, rows: &[u32]) -> Result<usize, ArrowError> {
        let values = BooleanBuffer::new(input.buffers()[0].clone(), input.offset(), input.len());
        rows.iter().for_each(|row| self.0.append(values.value(*row as usize)));
        Ok(0)
    }

    fn drain_into(&mut self, out: &mut Vec<u8>) -> Result<(), ArrowError> {
        buffers::put(out, self.0.finish().values());
        Ok(())
    }
}

#[derive(Default)]
struct Strings {
    lengths: Vec<i32>,
    data: Vec<u8>,
}

impl Strings {
    fn append_between_offsets(&mut self, input: &ArrayData, rows: &[u32]) -> usize {
        let (offsets, bytes, before) = (input.buffer::<i32>(0), input.buffers()[1].as_slice(), self.data.len());
        self.lengths.extend(rows.iter().map(|row| {
            let (start, end) = (offsets[*row as usize], offsets[*row as usize + 1]);
            self.data.extend_from_slice(&bytes[start as usize..end as usize]);
            end - start
        }));
        rows.len() * size_of::<i32>() + self.data.len() - before
    }

    fn append_views(&mut self, input: &ArrayData, rows: &[u32]) -> usize {
        let (views, buffers, mut long_bytes) = (input.buffer::<u128>(0), &input.buffers()[1..], 0);
        self.lengths.extend(rows.iter().map(|row| {
            let view = views[*row as usize];
            let ByteView { length, buffer_index, offset, .. } = view.into();
            if length <= MAX_INLINE_VIEW_LEN {
                // A copy of fixed size is a single instruction.
                let end = self.data.len() + length as usize;
                self.data.extend_from_slice(&(view >> 32).to_le_bytes());
                self.data.truncate(end);
            } else {
                self.data.extend_from_slice(&buffers[buffer_index as usize][offset as usize..][..length as usize]);
                long_bytes += length as usize;
            }
            length as i32
        }));
        rows.len() * size_of::<u128>() + long_bytes
    }
}

impl Values for Strings {
    fn append(&mut self, input: &ArrayData, rows: &[u32]) -> Result<usize, ArrowError> {
        let added = match input.data_type() {
            DataType::Utf8 | DataType::Binary => self.append_between_offsets(input, rows),
            _ => self.append_views(input, rows),
        };
        i32::try_from(self.data.len()).map(|_| added).map_err(|_| ArrowError::OffsetOverflowError(self.data.len()))
    }

    fn drain_into(&mut self, out: &mut Vec<u8>) -> Result<(), ArrowError> {
        words::put(out, self.lengths.drain(..).as_slice());
        buffers::put(out, self.data.drain(..).as_slice());
        Ok(())
    }
}

#[derive(Default)]
struct Other(Vec<ArrayRef>);

impl Values for Other {
    fn append(&mut self, input: &ArrayData, rows: &[u32]) -> Result<usize, ArrowError> {
        let part = compact(&take(&make_array(input.clone()), &UInt32Array::from(rows.to_vec()), None)?)?;
        let added = part.get_array_memory_size();
        self.0.push(part);
        Ok(added)
    }

    fn drain_into(&mut self, out: &mut Vec<u8>) -> Result<(), ArrowError> {
        let whole = concat(&self.0.iter().map(AsRef::as_ref).collect::<Vec<_>>())?;
        self.0.clear();
        buffers::put(out, &encode_other(whole)?);
        Ok(())
    }
}
