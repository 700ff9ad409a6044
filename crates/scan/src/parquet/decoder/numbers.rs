//! Numbers that Parquet stores just as Arrow holds them. A block that lies within one page and has no NULL is that page's
//! own memory, if it is aligned. Any other is copied once, or twice if it has NULLs.

use std::ops::Range;

use arrow::array::{ArrayData, ArrayRef, make_array};
use arrow::buffer::{Buffer, MutableBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use parquet::basic::Type;

use super::cursor::{Cursor, Stored, spread};
use super::hybrid::Values;
use super::source::Source;

/// Whether [`read`] can read the field.
pub fn are_stored_as_in_arrow(source: &Source) -> bool {
    use DataType::*;
    let stored = source.reader.parquet_schema().column(source.field.leaves.start).physical_type();
    matches!(
        (stored, source.field.data_type()),
        (Type::INT32, Int32 | UInt32 | Date32 | Time32(_))
            | (Type::INT64, Int64 | UInt64 | Decimal64(..) | Timestamp(..) | Time64(_))
            | (Type::FLOAT, Float32)
            | (Type::DOUBLE, Float64)
    )
}

/// `None` if the cursor cannot read a page.
pub fn read(cursor: &mut Cursor, rows: Range<usize>, data_type: &DataType) -> Option<ArrayRef> {
    match data_type.primitive_width()? {
        4 => read_words(cursor, rows, data_type, u32::from_le_bytes),
        _ => read_words(cursor, rows, data_type, u64::from_le_bytes),
    }
}

fn read_words<T: ArrowNativeType, const WIDTH: usize>(
    cursor: &mut Cursor,
    rows: Range<usize>,
    data_type: &DataType,
    word: impl Fn([u8; WIDTH]) -> T,
) -> Option<ArrayRef> {
    let (length, mut shared, mut copied, mut is_sound) = (rows.len(), None, MutableBuffer::new(0), true);
    let nulls = cursor.read(rows, |cursor, count| {
        match cursor.values_and_dictionary()? {
            (Stored::Plain(bytes), _) => {
                let values = (count * WIDTH <= bytes.len()).then(|| bytes.split_to(count * WIDTH))?;
                if count == length && values.as_ptr().cast::<T>().is_aligned() {
                    shared = Some(Buffer::from(values));
                } else {
                    copied.reserve(length * WIDTH - copied.len());
                    copied.extend_from_slice(&values);
                }
            }
            // Most writers begin a column with a dictionary, and give that up once it has grown large.
            (Stored::Indices(indices), dictionary) => {
                let entries = dictionary?.bytes().as_chunks().0;
                let mut value = |index: u32| {
                    is_sound &= (index as usize) < entries.len();
                    entries.get(index as usize).copied().map_or(T::default(), &word)
                };
                copied.reserve(length * WIDTH - copied.len());
                indices.read(count, |indices| match indices {
                    Values::Each(indices) => copied.extend(indices.iter().map(|index| value(*index))),
                    Values::Repeated(index, count) => copied.repeat_slice_n_times(&[value(index)], count),
                })?;
            }
        }
        is_sound.then_some(())
    })?;
    let mut values = shared.unwrap_or_else(|| copied.into());
    if let Some(nulls) = &nulls {
        values = Buffer::from_vec(spread(values.typed_data(), nulls.inner(), T::default()));
    }
    ArrayData::builder(data_type.clone()).len(length).add_buffer(values).nulls(nulls).build().ok().map(make_array)
}
