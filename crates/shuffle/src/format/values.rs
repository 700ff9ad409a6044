//! One column of all the staged rows, put in the order of their partitions, for each kind of column.
//!
//! Each column is read from front to back and written at one moving spot for each partition. Even thousands of such
//! spots stay in the processor's cache, so a row costs about the same however many partitions there are.

use std::ops::Range;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, BinaryArray, ByteView, MAX_INLINE_VIEW_LEN, UInt32Array};
use arrow::buffer::{BooleanBuffer, OffsetBuffer};
use arrow::compute::{concat, take};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;

use super::columns::{Kind, put_other};
use super::dictionary::{self, Encoded};
use super::words::{self, MOST_BITS, Word};
use super::{bits, nested};
use crate::compact::compact;

/// Where each staged row goes.
pub(super) struct Order<'a> {
    pub partition_count: usize,
    pub partitions: &'a [u32],
    /// Its position among all the rows, once they are in order.
    pub places: &'a [u32],
}

/// Some consecutive rows of one partition, by their places.
pub(super) struct Span {
    pub partition: u32,
    pub rows: Range<usize>,
}

pub(super) struct Column {
    /// Absent if the values have their own, and `Some(None)` if none is NULL.
    validity: Option<Option<BooleanBuffer>>,
    values: Box<dyn Values>,
}

pub(super) trait Values {
    /// About what the rows take as Arrow, not counting bitmaps.
    fn bytes(&self, rows: &Range<usize>) -> usize;
    /// Returns what they really take.
    fn put(&self, span: &Span, out: &mut Vec<u8>) -> Result<usize, ArrowError>;
}

impl Column {
    /// `parts` are the column's arrays in the staged batches, of which there is at least one.
    pub fn scatter(parts: &[ArrayRef], order: &Order) -> Result<Self, ArrowError> {
        let (kind, places) = (Kind::of(parts[0].data_type()), order.places);
        let values: Box<dyn Values> = match kind {
            Kind::Words(1) => Box::new(Words::<i8>::scatter(parts, places, |word: i8| word)),
            Kind::Words(2) => Box::new(Words::<i16>::scatter(parts, places, |word: i16| word)),
            Kind::Words(4) => Box::new(Words::<i32>::scatter(parts, places, |word: i32| word)),
            Kind::Words(8) => Box::new(Words::<i64>::scatter(parts, places, |word: i64| word)),
            Kind::Words(_) => scatter_wide(parts, places),
            Kind::Bits => {
                let parts = numbered(parts).map(|(rows, part)| (rows.start, part.as_boolean().values()));
                Box::new(bits::scatter(parts, places))
            }
            Kind::Strings => scatter_strings(parts, order)?,
            Kind::Nested => nested::scatter(parts, order)?,
            Kind::Other => return Ok(Self { validity: None, values: Box::new(Other::new(parts, places)?) }),
        };
        let nulls = numbered(parts).filter_map(|(rows, part)| Some((rows.start, part.nulls()?.inner())));
        let validity = parts.iter().any(|part| part.null_count() > 0).then(|| bits::scatter(nulls, places));
        Ok(Self { validity: Some(validity), values })
    }

    pub fn bytes(&self, rows: &Range<usize>) -> usize {
        self.values.bytes(rows)
    }

    /// Returns what the rows take as Arrow.
    pub fn put(&self, span: &Span, out: &mut Vec<u8>) -> Result<usize, ArrowError> {
        match &self.validity {
            Some(Some(validity)) => bits::put(out, validity, span.rows.clone()),
            Some(None) => out.push(bits::ALL_SET),
            None => {}
        }
        Ok(self.values.put(span, out)? + span.rows.len().div_ceil(8))
    }
}

/// Each part with the numbers of its rows.
pub(super) fn numbered(parts: &[ArrayRef]) -> impl Iterator<Item = (Range<usize>, &ArrayRef)> {
    parts.iter().scan(0, |end, part| {
        *end += part.len();
        Some((*end - part.len()..*end, part))
    })
}

/// The total of the lengths before each, and of all.
pub(super) fn offsets_of(lengths: &[i32]) -> Result<Vec<usize>, ArrowError> {
    let (mut offsets, mut total) = (Vec::with_capacity(lengths.len() + 1), 0);
    offsets.push(0);
    offsets.extend(lengths.iter().map(|length| {
        total += *length as u32 as usize;
        total
    }));
    if total > i32::MAX as usize { Err(ArrowError::OffsetOverflowError(total)) } else { Ok(offsets) }
}

struct Words<W> {
    words: Vec<W>,
    /// Of one value as Arrow.
    width: usize,
}

impl<W: Word> Words<W> {
    fn scatter<T: Word>(parts: &[ArrayRef], places: &[u32], mut convert: impl FnMut(T) -> W) -> Self {
        let mut words = vec![W::default(); places.len()];
        for (rows, part) in numbered(parts) {
            for (place, value) in places[rows].iter().zip(part.to_data().buffer::<T>(0)) {
                words[*place as usize] = convert(*value);
            }
        }
        Self { words, width: size_of::<T>() }
    }
}

/// Decimals seldom need half of their bits. If all are sure to be packed, they are moved as narrower words.
fn scatter_wide(parts: &[ArrayRef], places: &[u32]) -> Box<dyn Values> {
    let mut magnitudes = 0;
    let narrow = Words::scatter(parts, places, |word: i128| {
        magnitudes |= word ^ (word >> 127);
        word as i64
    });
    if magnitudes >> (MOST_BITS - 1) == 0 {
        return Box::new(narrow);
    }
    drop(narrow);
    Box::new(Words::scatter(parts, places, |word: i128| word))
}

impl<W: Word> Values for Words<W> {
    fn bytes(&self, rows: &Range<usize>) -> usize {
        rows.len() * self.width
    }

    fn put(&self, span: &Span, out: &mut Vec<u8>) -> Result<usize, ArrowError> {
        words::put(out, &self.words[span.rows.clone()]);
        Ok(self.bytes(&span.rows))
    }
}

impl Values for BooleanBuffer {
    fn bytes(&self, _: &Range<usize>) -> usize {
        0
    }

    fn put(&self, span: &Span, out: &mut Vec<u8>) -> Result<usize, ArrowError> {
        bits::put(out, self, span.rows.clone());
        Ok(0)
    }
}

struct Strings {
    lengths: Vec<i32>,
    /// The total length of the rows before each place, and of all.
    offsets: Vec<usize>,
    /// With a gap of `STRIDE` after each partition.
    data: Vec<u8>,
    are_views: bool,
}

/// A string of up to this length is copied with whatever follows it, since a copy of fixed size has no branch. The
/// excess lands on later rows of its partition, which are yet to be written, or in the gap.
const STRIDE: usize = 64;

fn scatter_strings(parts: &[ArrayRef], order: &Order) -> Result<Box<dyn Values>, ArrowError> {
    let are_views = matches!(parts[0].data_type(), DataType::Utf8View | DataType::BinaryView);
    let parts = numbered(parts).map(|(rows, part)| with_narrow_offsets(part).map(|data| (rows, data)));
    let parts = parts.collect::<Result<Vec<_>, _>>()?;
    Ok(match (are_views && !order.places.is_empty()).then(|| Encoded::scatter(&parts, order.places)).flatten() {
        Some(encoded) => Box::new(encoded),
        None => Box::new(Strings::scatter(&parts, order, are_views)?),
    })
}

/// The array may be a small slice of a buffer that narrow offsets could not span, so they count from the slice's start.
fn with_narrow_offsets(array: &ArrayRef) -> Result<ArrayData, ArrowError> {
    let Some(large) = array.as_binary_opt::<i64>() else { return Ok(array.to_data()) };
    let (start, end) = (large.value_offsets()[0], large.value_offsets()[large.len()]);
    let length = (end - start) as usize;
    if length > i32::MAX as usize {
        return Err(ArrowError::OffsetOverflowError(length));
    }
    let offsets = OffsetBuffer::new(large.value_offsets().iter().map(|offset| (offset - start) as i32).collect());
    let bytes = large.values().slice_with_length(start as usize, length);
    Ok(BinaryArray::try_new(offsets, bytes, large.nulls().cloned())?.into_data())
}

impl Strings {
    fn scatter(parts: &[(Range<usize>, ArrayData)], order: &Order, are_views: bool) -> Result<Self, ArrowError> {
        let mut lengths = vec![0; order.places.len()];
        for (rows, part) in parts {
            let places = order.places[rows.clone()].iter().map(|place| *place as usize);
            match are_views {
                true => places.zip(part.buffer::<u128>(0)).for_each(|(place, view)| lengths[place] = *view as i32),
                false => places.zip(part.buffer::<i32>(0).windows(2)).for_each(|(at, it)| lengths[at] = it[1] - it[0]),
            }
        }
        let offsets = offsets_of(&lengths)?;
        let total = offsets[lengths.len()];
        let mut data = vec![0; total + order.partition_count * STRIDE];
        for (rows, part) in parts.iter().filter(|_| total > 0) {
            let places = order.places[rows.clone()].iter().zip(&order.partitions[rows.clone()]);
            let starts = places.map(|(place, partition)| offsets[*place as usize] + *partition as usize * STRIDE);
            if are_views { copy_views(part, starts, &mut data) } else { copy_between_offsets(part, starts, &mut data) }
        }
        Ok(Self { lengths, offsets, data, are_views })
    }
}

fn copy_views(part: &ArrayData, starts: impl Iterator<Item = usize>, data: &mut [u8]) {
    let buffers: Vec<&[u8]> = part.buffers()[1..].iter().map(|buffer| buffer.as_slice()).collect();
    for (start, view) in starts.zip(part.buffer::<u128>(0)) {
        let ByteView { length, buffer_index, offset, .. } = (*view).into();
        if length <= MAX_INLINE_VIEW_LEN {
            data[start..start + 16].copy_from_slice(&(view >> 32).to_le_bytes());
        } else {
            copy(&buffers[buffer_index as usize][offset as usize..], length as usize, &mut data[start..]);
        }
    }
}

fn copy_between_offsets(part: &ArrayData, starts: impl Iterator<Item = usize>, data: &mut [u8]) {
    let bytes = part.buffers()[1].as_slice();
    for (start, ends) in starts.zip(part.buffer::<i32>(0).windows(2)) {
        copy(&bytes[ends[0] as usize..], (ends[1] - ends[0]) as usize, &mut data[start..]);
    }
}

#[inline]
fn copy(from: &[u8], length: usize, to: &mut [u8]) {
    match from.first_chunk::<STRIDE>() {
        Some(stride) if length <= STRIDE => to[..STRIDE].copy_from_slice(stride),
        _ => to[..length].copy_from_slice(&from[..length]),
    }
}

impl Values for Strings {
    fn bytes(&self, rows: &Range<usize>) -> usize {
        let each = if self.are_views { size_of::<u128>() } else { size_of::<i32>() };
        rows.len() * each + self.offsets[rows.end] - self.offsets[rows.start]
    }

    fn put(&self, Span { partition, rows }: &Span, out: &mut Vec<u8>) -> Result<usize, ArrowError> {
        let lengths = &self.lengths[rows.clone()];
        out.push(dictionary::PLAIN);
        words::put(out, lengths);
        let gaps = *partition as usize * STRIDE;
        out.extend_from_slice(&self.data[self.offsets[rows.start] + gaps..self.offsets[rows.end] + gaps]);
        let inlined = |length: &i32| if *length <= MAX_INLINE_VIEW_LEN as i32 { *length } else { 0 };
        Ok(self.bytes(rows) - if self.are_views { lengths.iter().map(inlined).sum::<i32>() as usize } else { 0 })
    }
}

struct Other {
    all: ArrayRef,
    /// The row at each place.
    rows: UInt32Array,
    bytes_per_row: usize,
}

impl Other {
    fn new(parts: &[ArrayRef], places: &[u32]) -> Result<Self, ArrowError> {
        let all = concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?;
        let mut rows = vec![0; places.len()];
        (0..).zip(places).for_each(|(row, place)| rows[*place as usize] = row);
        Ok(Self { bytes_per_row: all.get_buffer_memory_size() / all.len().max(1), all, rows: rows.into() })
    }
}

impl Values for Other {
    fn bytes(&self, rows: &Range<usize>) -> usize {
        rows.len() * self.bytes_per_row
    }

    fn put(&self, Span { rows, .. }: &Span, out: &mut Vec<u8>) -> Result<usize, ArrowError> {
        let part = compact(&take(&self.all, &self.rows.slice(rows.start, rows.len()), None)?)?;
        let bytes = part.get_array_memory_size();
        put_other(out, part).map(|()| bytes)
    }
}
