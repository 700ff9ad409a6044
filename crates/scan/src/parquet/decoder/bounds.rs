//! Holds decoded integers to the bounds in their footer.
//!
//! Most writers give pages no checksums, and a flipped bit in an integer mostly takes it out of its bounds. If it is the bound
//! that is wrong, filters lose rows by it. The file is damaged either way.

use std::ops::RangeInclusive;

use arrow::array::{Array, ArrayRef, AsArray, PrimitiveArray};
use arrow::datatypes::{ArrowPrimitiveType, DataType, Int32Type, Int64Type};
use holdfast_interrupt::processor::Vectors;
use holdfast_tables::error::{Result, corrupt, decoding};
use holdfast_tables::footer::{Footer, RowGroup};

use crate::parquet::block::{Block, Meaning, Rows};

/// `block` has so many `rows` of the field.
pub fn check(footer: &Footer, row_group: &RowGroup, field: usize, block: &Block, rows: usize) -> Result<()> {
    let Some(bounds) = footer.integer_bounds(row_group, field) else { return Ok(()) };
    let may_have_outlier = match block {
        Block::Coded(_, Meaning::Offset { least, greatest, .. }) => {
            !(bounds.contains(least) && bounds.contains(&(least + i64::from(*greatest))))
        }
        Block::Coded(_, Meaning::Entry(values)) | Block::Plain(values) => has_outlier(values, &bounds),
        Block::Unconverted(_) => false,
    };
    if !may_have_outlier || !footer.trusts_bounds(row_group, field) {
        return Ok(());
    }
    // A dictionary may have entries that no row uses.
    if !has_outlier(&decoding(&footer.file, || block.take(&Rows::Run(0..rows)))?, &bounds) {
        return Ok(());
    }
    let column = footer.field(field).decoded.name();
    Err(corrupt(&footer.file, format!("its column {column} has a value outside the bounds that its footer gives")))
}

fn has_outlier(values: &ArrayRef, bounds: &RangeInclusive<i64>) -> bool {
    let (least, greatest) = (*bounds.start(), *bounds.end());
    match values.data_type() {
        // A column of 32 bits has bounds of 32 bits.
        DataType::Int32 => any_outside(values.as_primitive::<Int32Type>(), least as i32, greatest as i32),
        DataType::Int64 => any_outside(values.as_primitive::<Int64Type>(), least, greatest),
        _ => false,
    }
}

/// Takes one pass, in vector instructions. What stands in the place of a NULL does not count.
fn any_outside<T: ArrowPrimitiveType>(array: &PrimitiveArray<T>, least: T::Native, greatest: T::Native) -> bool {
    let values: &[T::Native] = array.values();
    Vectors::widest().run(
        #[inline(always)]
        || {
            let Some(nulls) = array.nulls() else {
                let mut found = 0;
                for value in values {
                    found |= u32::from(*value < least) | u32::from(*value > greatest);
                }
                return found != 0;
            };
            let mut found = 0;
            for (chunk, valid) in values.chunks(64).zip(nulls.inner().bit_chunks().iter_padded()) {
                for (row, value) in chunk.iter().enumerate() {
                    found |= u64::from((*value < least) | (*value > greatest)) & (valid >> row);
                }
            }
            found != 0
        },
    )
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int32Array, Int64Array};
    use arrow::buffer::NullBuffer;

    use super::*;

    #[test]
    fn an_outlier_is_found_at_every_row_unless_that_is_null() {
        for (row, outlier, null_row) in itertools::iproduct!(0..200, [-6, 10], [None, Some(0), Some(70), Some(199)]) {
            let values = || (0..200).map(move |it| if it == row { outlier } else { it % 15 - 5 });
            let nulls = null_row.map(|null_row| NullBuffer::from_iter((0..200).map(|it| it != null_row)));
            let narrow: ArrayRef = Arc::new(Int32Array::new(values().collect(), nulls.clone()));
            let wide: ArrayRef = Arc::new(Int64Array::new(values().map(i64::from).collect(), nulls));
            for array in [narrow, wide] {
                assert_eq!(has_outlier(&array, &(-5..=9)), null_row != Some(row));
                assert_eq!(
                    has_outlier(&array.slice(3, 190), &(-5..=9)),
                    null_row != Some(row) && (3..193).contains(&row)
                );
            }
        }
    }
}
