//! Values of up to 64 bits. If they are stored as Arrow holds them, a block that lies within one page and has no NULL is
//! that page's own memory. Any other block is made in one pass, or two if it has NULLs.

use std::ops::Range;

use arrow::array::{ArrayData, ArrayRef, make_array};
use arrow::buffer::Buffer;
use arrow::datatypes::{ArrowNativeType, DataType, TimeUnit};
use parquet::basic::Type;

use super::cursor::{Cursor, Stored};
use super::source::Source;
use crate::parquet::dropped_parts::int96;
use crate::vector::spread;

/// Reads a run of rows as the given type. `None` if the cursor cannot read a page.
pub type Reader = fn(&mut Cursor, Range<usize>, &DataType) -> Option<ArrayRef>;

/// `None` for a type that is left to Arrow's decoder.
pub fn reader(source: &Source) -> Option<Reader> {
    use DataType::*;
    macro_rules! by {
        ($is_unchanged:literal, $convert:expr) => {
            |cursor, rows, data_type| read(cursor, rows, data_type, $is_unchanged, $convert)
        };
    }
    let column = source.reader.parquet_schema().column(source.field.leaves.start);
    Some(match (column.physical_type(), source.data_type()) {
        (Type::INT32, Int32 | UInt32 | Date32 | Time32(_)) | (Type::FLOAT, Float32) => by!(true, u32::from_le_bytes),
        (Type::INT64, Int64 | UInt64 | Decimal64(..) | Timestamp(..) | Time64(_)) | (Type::DOUBLE, Float64) => {
            by!(true, u64::from_le_bytes)
        }
        (Type::INT32, Int8 | UInt8) => by!(false, |bytes| u32::from_le_bytes(bytes) as u8),
        (Type::INT32, Int16 | UInt16) => by!(false, |bytes| u32::from_le_bytes(bytes) as u16),
        (Type::INT32, Decimal64(..)) => by!(false, |bytes| i64::from(i32::from_le_bytes(bytes))),
        (Type::INT96, Timestamp(TimeUnit::Microsecond, _)) => by!(false, |bytes| int96(bytes).to_micros()),
        (Type::FIXED_LEN_BYTE_ARRAY, Decimal64(..)) => match column.type_length() {
            1 => by!(false, from_big_endian::<1>),
            2 => by!(false, from_big_endian::<2>),
            3 => by!(false, from_big_endian::<3>),
            4 => by!(false, from_big_endian::<4>),
            5 => by!(false, from_big_endian::<5>),
            6 => by!(false, from_big_endian::<6>),
            7 => by!(false, from_big_endian::<7>),
            8 => by!(false, from_big_endian::<8>),
            _ => return None,
        },
        _ => return None,
    })
}

fn from_big_endian<const WIDTH: usize>(bytes: [u8; WIDTH]) -> i64 {
    let mut padded = [0; 8];
    padded[..WIDTH].copy_from_slice(&bytes);
    i64::from_be_bytes(padded) >> (64 - 8 * WIDTH)
}

/// `is_unchanged` says that `convert` leaves the bytes as they are.
fn read<T: ArrowNativeType, const WIDTH: usize>(
    cursor: &mut Cursor,
    rows: Range<usize>,
    data_type: &DataType,
    is_unchanged: bool,
    convert: impl Fn([u8; WIDTH]) -> T,
) -> Option<ArrayRef> {
    let (length, mut shared, mut values) = (rows.len(), None, Vec::new());
    let nulls = cursor.read(rows, |cursor, count| match cursor.values_and_dictionary()? {
        (Stored::Plain(bytes), _) => {
            let stored = (count * WIDTH <= bytes.len()).then(|| bytes.split_to(count * WIDTH))?;
            if is_unchanged && count == length && stored.as_ptr().cast::<T>().is_aligned() {
                shared = Some(Buffer::from(stored));
            } else {
                values.reserve_exact(length - values.len());
                values.extend(stored.as_chunks().0.iter().map(|bytes| convert(*bytes)));
            }
            Some(())
        }
        // Most writers begin a column with a dictionary, and give that up once it has grown large.
        (Stored::Indices(indices), dictionary) => {
            values.reserve_exact(length - values.len());
            indices.look_up(count, dictionary?.bytes.as_chunks().0, |bytes| convert(*bytes), &mut values)
        }
    })?;
    if let Some(nulls) = &nulls {
        values = spread(&values, nulls.inner(), T::default());
    }
    let values = shared.unwrap_or_else(|| Buffer::from_vec(values));
    ArrayData::builder(data_type.clone()).len(length).add_buffer(values).nulls(nulls).build().ok().map(make_array)
}
