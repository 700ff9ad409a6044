//! How a column of each type is stored, and how one batch is made from the columns of many blocks.

use std::hint::select_unpredictable;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, BinaryArray, BinaryViewArray, BooleanArray, MAX_INLINE_VIEW_LEN, RecordBatch,
    RecordBatchOptions, StringArray, StringViewArray, make_array, make_view,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer};
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::BufferStreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::bits::Gathered;
use super::block::{Block, Body};
use super::dictionary::{self, Decoded};
use super::words::{self, Word};
use super::{nested, take};
use crate::{Corrupt, ShuffleError};

/// All but `Other` begin with a validity bitmap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// Values of this many bytes, perhaps packed.
    Words(usize),
    Bits,
    /// Their lengths as words, then their bytes, unless they have a [`dictionary`].
    Strings,
    /// Lists, maps and rows: see [`nested`].
    Nested,
    /// An Arrow IPC stream of one column, led by its length. The other types are too rare to earn code of their own.
    Other,
}

impl Kind {
    pub fn of(data_type: &DataType) -> Self {
        match data_type {
            DataType::Boolean => Self::Bits,
            DataType::Utf8 | DataType::Binary | DataType::Utf8View | DataType::BinaryView => Self::Strings,
            // The partial states of aggregates. No block is too large for narrow offsets.
            DataType::LargeBinary => Self::Strings,
            DataType::List(_) | DataType::Map(..) | DataType::Struct(_) => Self::Nested,
            // No integer has their size and alignment.
            DataType::Interval(_) | DataType::Decimal256(..) => Self::Other,
            other => other.primitive_width().map_or(Self::Other, Self::Words),
        }
    }
}

/// A schema, with the fingerprint of its types that its blocks carry.
#[derive(Clone, Debug)]
pub struct Layout {
    pub(super) schema: SchemaRef,
    pub(super) fingerprint: u32,
}

impl Layout {
    pub fn new(schema: SchemaRef) -> Self {
        Self { fingerprint: schema.fields().iter().fold(0, fingerprint) as u32, schema }
    }

    /// `room` is for decompressing, and is best used again.
    pub(crate) fn decode_blocks(&self, blocks: &[Block], room: &mut Vec<u8>) -> Result<RecordBatch, ShuffleError> {
        if blocks.iter().any(|block| block.header.fingerprint != self.fingerprint) {
            return Err(ArrowError::SchemaError(format!("a block does not have the types of {}", self.schema)).into());
        }
        room.resize(room.len().max(blocks.iter().map(Block::unpacked_bytes).sum()), 0);
        let mut room = &mut room[..];
        self.decode(&mut blocks.iter().map(|block| block.body(&mut room)).collect::<Result<Vec<_>, _>>()?)
    }

    /// The rows of all the bodies, which it uses up. Each column has buffers of its own, and as few as it can.
    pub fn decode(&self, bodies: &mut [Body]) -> Result<RecordBatch, ShuffleError> {
        let rows = bodies.iter().map(|body| body.rows as usize).sum();
        let columns = self.schema.fields().iter().map(|field| decode_column(field.data_type(), rows, bodies));
        let columns = columns.collect::<Result<_, _>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)?)
    }
}

/// The names of inner fields do not count, since they may differ between a plan and its batches.
fn fingerprint(seed: u64, field: &FieldRef) -> u64 {
    let with = |text: &str| xxh3_64_with_seed(text.as_bytes(), seed);
    match field.data_type() {
        DataType::List(element) | DataType::Map(element, _) => fingerprint(with("list"), element),
        DataType::Struct(fields) => fields.iter().fold(with(&format!("{} fields", fields.len())), fingerprint),
        other if Kind::of(other) == Kind::Other => with("described by its own stream"),
        flat => with(&flat.to_string()),
    }
}

pub(super) fn decode_column(data_type: &DataType, rows: usize, bodies: &mut [Body]) -> Result<ArrayRef, ShuffleError> {
    let kind = Kind::of(data_type);
    if kind == Kind::Other {
        let parts = bodies.iter_mut().map(|body| take_other(data_type, body)).collect::<Result<Vec<_>, _>>()?;
        return Ok(concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?);
    }
    let nulls = bitmap(bodies)?.map(NullBuffer::new);
    let values = match kind {
        Kind::Words(1) => Buffer::from(numbers::<i8>(rows, bodies)?),
        Kind::Words(2) => numbers::<i16>(rows, bodies)?.into(),
        Kind::Words(4) => numbers::<i32>(rows, bodies)?.into(),
        Kind::Words(8) => numbers::<i64>(rows, bodies)?.into(),
        Kind::Words(_) => numbers::<i128>(rows, bodies)?.into(),
        Kind::Bits => {
            let values = bitmap(bodies)?.unwrap_or_else(|| BooleanBuffer::new_set(rows));
            return Ok(Arc::new(BooleanArray::new(values, nulls)));
        }
        Kind::Nested => return nested::decode(data_type, rows, bodies, nulls),
        _ if bodies.iter().all(|body| body.bytes.first() == Some(&dictionary::PLAIN)) => {
            bodies.iter_mut().for_each(|body| body.bytes = &body.bytes[1..]);
            return decode_strings(data_type, &numbers(rows, bodies)?, bodies, nulls);
        }
        _ => return decode_with_dictionaries(data_type, rows, bodies, nulls),
    };
    Ok(make_array(ArrayData::builder(data_type.clone()).len(rows).nulls(nulls).add_buffer(values).build()?))
}

fn bitmap(bodies: &mut [Body]) -> Result<Option<BooleanBuffer>, Corrupt> {
    let mut all = Gathered::default();
    bodies.iter_mut().try_for_each(|body| all.append(&mut body.bytes, body.rows as usize))?;
    Ok(all.finish())
}

pub(super) fn numbers<W: Word>(rows: usize, bodies: &mut [Body]) -> Result<Vec<W>, Corrupt> {
    let mut all = Vec::with_capacity(rows);
    bodies.iter_mut().try_for_each(|body| words::take_into(&mut body.bytes, body.rows as usize, &mut all))?;
    Ok(all)
}

/// Views are made by way of offsets, because then UTF-8 is checked in one pass and not string by string.
fn decode_strings(
    data_type: &DataType,
    lengths: &[i32],
    bodies: &mut [Body],
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef, ShuffleError> {
    let total = |lengths: &[i32]| lengths.iter().map(|length| *length as u32 as usize).sum::<usize>();
    let (all_bytes, mut rest) = (total(lengths), lengths);
    if all_bytes > bodies.iter().map(|body| body.bytes.len()).sum::<usize>().min(i32::MAX as usize) {
        return Err(Corrupt("strings do not add up to their lengths").into());
    }
    let mut data = Vec::with_capacity(all_bytes);
    for body in bodies {
        let own = rest.split_off(..body.rows as usize).expect("each row has a length");
        data.extend_from_slice(take(&mut body.bytes, total(own))?);
    }
    let (offsets, data) = (OffsetBuffer::from_lengths(lengths.iter().map(|length| *length as usize)), data.into());
    Ok(match data_type {
        DataType::Utf8 => Arc::new(texts(BinaryArray::try_new(offsets, data, nulls)?)?),
        DataType::Binary => Arc::new(BinaryArray::try_new(offsets, data, nulls)?),
        DataType::LargeBinary => cast(&BinaryArray::try_new(offsets, data, nulls)?, data_type)?,
        DataType::Utf8View => Arc::new(as_views(texts(BinaryArray::try_new(offsets, data, nulls)?)?)),
        _ => Arc::new(BinaryViewArray::from(&BinaryArray::try_new(offsets, data, nulls)?)),
    })
}

/// Each value of a dictionary is checked once, where Arrow would check it for each row.
#[allow(unsafe_code)]
fn decode_with_dictionaries(
    data_type: &DataType,
    rows: usize,
    bodies: &mut [Body],
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef, ShuffleError> {
    let mut all = Decoded::default();
    all.views.reserve(rows + usize::from(u8::MAX));
    bodies.iter_mut().try_for_each(|body| all.append(&mut body.bytes, body.rows as usize))?;
    all.views.shrink_to_fit();
    all.data.shrink_to_fit();
    let offsets = OffsetBuffer::from_lengths(all.lengths.iter().map(|length| *length as usize));
    let values = BinaryArray::try_new(offsets, all.data.into(), None)?;
    // SAFETY: There is a view for each row, as there is a bit of `nulls`, and `make_view` made each from one of the values.
    let views =
        unsafe { BinaryViewArray::new_unchecked(all.views.into(), vec![values.values().clone()].into(), nulls) };
    match data_type {
        DataType::BinaryView => Ok(Arc::new(views)),
        DataType::Utf8View => {
            texts(values)?;
            // SAFETY: Each of the values has just been found to be UTF-8.
            Ok(Arc::new(unsafe { views.to_string_view_unchecked() }))
        }
        _ => Err(Corrupt("only views have a dictionary").into()),
    }
}

/// Arrow's own conversion branches on each text's length, which cannot be predicted.
#[allow(unsafe_code)]
fn as_views(texts: StringArray) -> StringViewArray {
    let (offsets, data, nulls) = texts.into_parts();
    let view = |ends: &[i32]| {
        let (start, length) = (ends[0] as u32, (ends[1] - ends[0]) as u32);
        let rest = &data[start as usize..];
        let Some(first_bytes) = rest.first_chunk() else { return make_view(&rest[..length as usize], 0, start) };
        let head = u128::from_le_bytes(*first_bytes) << 32 | u128::from(length);
        let inline = head & u128::MAX >> (8 * MAX_INLINE_VIEW_LEN.saturating_sub(length));
        select_unpredictable(length <= MAX_INLINE_VIEW_LEN, inline, u128::from(head as u64) | u128::from(start) << 96)
    };
    let views: Vec<u128> = offsets.windows(2).map(view).collect();
    // SAFETY: Each view holds one text of a valid array, padded with zeros, or else its first bytes and its place in `data`.
    let texts = unsafe { StringViewArray::new_unchecked(views.into(), [data].into(), nulls) };
    debug_assert!(texts.to_data().validate_full().is_ok());
    texts
}

/// Arrow's own check goes byte by byte through text that is not ASCII. This one uses vector instructions.
#[allow(unsafe_code)]
fn texts(bytes: BinaryArray) -> Result<StringArray, Corrupt> {
    let (offsets, data, nulls) = bytes.into_parts();
    let all = simdutf8::basic::from_utf8(&data);
    if !all.is_ok_and(|all| offsets.iter().all(|offset| all.is_char_boundary(*offset as usize))) {
        return Err(Corrupt("strings are not UTF-8"));
    }
    // SAFETY: The parts are those of a valid array. Its bytes are UTF-8, and no offset is within a character.
    Ok(unsafe { StringArray::new_unchecked(offsets, data, nulls) })
}

pub(super) fn put_other(out: &mut Vec<u8>, column: ArrayRef) -> Result<(), ArrowError> {
    let schema = Arc::new(Schema::new(vec![Field::new("", column.data_type().clone(), true)]));
    let mut stream = StreamWriter::try_new(Vec::new(), &schema)?;
    stream.write(&RecordBatch::try_new(schema, vec![column])?)?;
    let stream = stream.into_inner()?;
    out.put_u64_le(stream.len() as u64);
    out.put_slice(&stream);
    Ok(())
}

fn take_other(expected: &DataType, body: &mut Body) -> Result<ArrayRef, ShuffleError> {
    let length = take(&mut body.bytes, 8)?.get_u64_le() as usize;
    // Copied, so that it is aligned.
    let batch = BufferStreamReader::try_new(Buffer::from(take(&mut body.bytes, length)?))?.next().transpose()?;
    match batch.as_ref().map(RecordBatch::columns) {
        // The names of inner fields may differ between a plan and its batches.
        Some([column]) if column.data_type().equals_datatype(expected) => Ok(cast(column, expected)?),
        _ => Err(ArrowError::SchemaError(format!("a block's column is not of type {expected}")).into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn texts_are_refused_exactly_where_arrow_refuses_them() {
        let all = "aé€😀b".as_bytes();
        for (middle, end) in (0..=all.len()).flat_map(|end| (0..=end).map(move |middle| (middle, end))) {
            let bytes = BinaryArray::from_vec(vec![&all[..middle], &all[middle..end]]);
            assert_eq!(texts(bytes.clone()).ok(), StringArray::try_from_binary(bytes).ok(), "{middle}, {end}");
        }
    }
}
