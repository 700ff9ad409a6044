//! Which buffers a column of each type has, and how a batch is made from them again.

use std::sync::Arc;

use arrow::array::{ArrayData, ArrayRef, RecordBatch, RecordBatchOptions, make_array};
use arrow::buffer::Buffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::BufferStreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block::Block;
use super::buffers;
use crate::{Corrupt, ShuffleError};

/// All but `Other` begin with a validity bitmap, which is empty if there are no nulls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// Values of this many bytes.
    Fixed(usize),
    Bits,
    /// 32-bit offsets, then data.
    Offsets,
    /// Views, then the one data buffer that they all refer to.
    Views,
    /// An Arrow IPC stream of one column. Nested types and dictionaries are too rare to earn code of their own.
    Other,
}

impl Kind {
    pub fn of(data_type: &DataType) -> Self {
        match data_type {
            DataType::Boolean => Self::Bits,
            DataType::Utf8 | DataType::Binary => Self::Offsets,
            DataType::Utf8View | DataType::BinaryView => Self::Views,
            other => other.primitive_width().map_or(Self::Other, Self::Fixed),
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
    let count = match Kind::of(data_type) {
        Kind::Fixed(_) | Kind::Bits => 1,
        Kind::Offsets | Kind::Views => 2,
        Kind::Other => return decode_other(data_type, buffers::take(body)?),
    };
    let validity = Some(buffers::take(body)?).filter(|bits| !bits.is_empty());
    if validity.as_ref().is_some_and(|bits| bits.len() < rows.div_ceil(8)) {
        return Err(Corrupt("a validity bitmap is cut short").into());
    }
    let buffers = (0..count).map(|_| buffers::take(body)).collect::<Result<_, _>>()?;
    let data = ArrayData::builder(data_type.clone()).len(rows).null_bit_buffer(validity).buffers(buffers);
    Ok(make_array(data.align_buffers(true).build()?))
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
