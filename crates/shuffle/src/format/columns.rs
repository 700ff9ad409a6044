//! Which buffers a column of each type has, and how a batch is made from them again.

use std::sync::Arc;

use arrow::array::{
    ArrayData, ArrayRef, BinaryArray, BinaryViewArray, BooleanArray, RecordBatch, RecordBatchOptions, StringArray,
    StringViewArray, make_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::BufferStreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block::Block;
use super::buffers;
use super::words::widen;
use crate::{Corrupt, ShuffleError};

/// All but `Other` begin with a validity bitmap, which is empty if there are no nulls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// Values of this many bytes, perhaps packed.
    Words(usize),
    Bits,
    /// Their lengths as words, then their bytes.
    Strings,
    /// An Arrow IPC stream of one column. Nested types and dictionaries are too rare to earn code of their own.
    Other,
}

impl Kind {
    pub fn of(data_type: &DataType) -> Self {
        match data_type {
            DataType::Boolean => Self::Bits,
            DataType::Utf8 | DataType::Binary | DataType::Utf8View | DataType::BinaryView => Self::Strings,
            // No integer has their size and alignment.
            DataType::Interval(_) | DataType::Decimal256(..) => Self::Other,
            other => other.primitive_width().map_or(Self::Other, Self::Words),
        }
    }
}

/// A schema, with the fingerprint of its types that its blocks carry.
#[derive(Clone, Debug)]
pub(crate) struct Layout {
    pub schema: SchemaRef,
    pub(super) fingerprint: u64,
}

impl Layout {
    pub fn new(schema: SchemaRef) -> Self {
        let fingerprint = schema.fields().iter().fold(0, |seed, field| match Kind::of(field.data_type()) {
            Kind::Other => xxh3_64_with_seed(b"described by its own stream", seed),
            _ => xxh3_64_with_seed(field.data_type().to_string().as_bytes(), seed),
        });
        Self { schema, fingerprint }
    }

    pub fn decode(&self, block: &Block) -> Result<RecordBatch, ShuffleError> {
        if block.header.fingerprint != self.fingerprint {
            return Err(ArrowError::SchemaError(format!("a block does not have the types of {}", self.schema)).into());
        }
        let (mut body, rows) = (block.body()?, block.header.rows as usize);
        let columns = self.schema.fields().iter().map(|field| decode_column(field.data_type(), rows, &mut body));
        let columns = columns.collect::<Result<_, _>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)?)
    }
}

fn decode_column(data_type: &DataType, rows: usize, body: &mut Bytes) -> Result<ArrayRef, ShuffleError> {
    let kind = Kind::of(data_type);
    if kind == Kind::Other {
        return decode_other(data_type, buffers::take(body)?);
    }
    let nulls = Some(buffers::take(body)?).filter(|validity| !validity.is_empty());
    let nulls = nulls.map(|validity| bits(validity, rows).map(NullBuffer::new)).transpose()?;
    let stored = buffers::take(body)?;
    let values = match kind {
        Kind::Words(1) => widen::<i8>(stored, rows)?,
        Kind::Words(2) => widen::<i16>(stored, rows)?,
        Kind::Words(4) => widen::<i32>(stored, rows)?,
        Kind::Words(8) => widen::<i64>(stored, rows)?,
        Kind::Words(_) => widen::<i128>(stored, rows)?,
        Kind::Bits => return Ok(Arc::new(BooleanArray::new(bits(stored, rows)?, nulls))),
        _ => return decode_strings(data_type, widen::<i32>(stored, rows)?.typed_data(), buffers::take(body)?, nulls),
    };
    Ok(make_array(ArrayData::builder(data_type.clone()).len(rows).nulls(nulls).add_buffer(values).build()?))
}

fn bits(buffer: Buffer, rows: usize) -> Result<BooleanBuffer, Corrupt> {
    let fits = buffer.len() >= rows.div_ceil(8);
    fits.then(|| BooleanBuffer::new(buffer, 0, rows)).ok_or(Corrupt("a bitmap is cut short"))
}

/// Views are made by way of offsets, because then UTF-8 is checked in one pass and not string by string.
fn decode_strings(
    data_type: &DataType,
    lengths: &[i32],
    data: Buffer,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef, ShuffleError> {
    let total: u64 = lengths.iter().map(|length| u64::from(*length as u32)).sum();
    if total != data.len() as u64 || total > i32::MAX as u64 {
        return Err(Corrupt("strings do not add up to their lengths").into());
    }
    let offsets = OffsetBuffer::from_lengths(lengths.iter().map(|length| *length as usize));
    Ok(match data_type {
        DataType::Utf8 => Arc::new(StringArray::try_new(offsets, data, nulls)?),
        DataType::Binary => Arc::new(BinaryArray::try_new(offsets, data, nulls)?),
        DataType::Utf8View => Arc::new(StringViewArray::from(&StringArray::try_new(offsets, data, nulls)?)),
        _ => Arc::new(BinaryViewArray::from(&BinaryArray::try_new(offsets, data, nulls)?)),
    })
}

pub(super) fn encode_other(column: ArrayRef) -> Result<Vec<u8>, ArrowError> {
    let schema = Arc::new(Schema::new(vec![Field::new("", column.data_type().clone(), true)]));
    let mut stream = StreamWriter::try_new(Vec::new(), &schema)?;
    stream.write(&RecordBatch::try_new(schema, vec![column])?)?;
    stream.into_inner()
}

fn decode_other(expected: &DataType, stream: Buffer) -> Result<ArrayRef, ShuffleError> {
    let batch = BufferStreamReader::try_new(stream)?.next().transpose()?;
    match batch.as_ref().map(RecordBatch::columns) {
        // The names of inner fields may differ between a plan and its batches.
        Some([column]) if column.data_type().equals_datatype(expected) => Ok(cast(column, expected)?),
        _ => Err(ArrowError::SchemaError(format!("a block's column is not of type {expected}")).into()),
    }
}
