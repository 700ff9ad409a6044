//! Finds a row's slot in an array from keys that each have a small range, as the digits of one number.
//!
//! Years, flags and the numbers of a few texts are such keys, and most reports group by nothing else.

use datafusion::arrow::array::{Array, ArrayRef};
use holdfast_interrupt::processor::Vectors;

use super::slots::Slots;

/// A larger array would miss the cache as often as a hash table does.
pub const MOST_SLOTS: u64 = 1 << 20;
/// Clearing so many slots takes less time than hashing one row.
const SLOTS_PER_ROW: u64 = 32;

/// The range of one key. Its digit is zero for NULL, and counts from one at `least`.
#[derive(Clone, Copy, Default)]
struct Digit {
    least: i64,
    values: u64,
}

#[derive(Default)]
pub struct Digits {
    digits: Vec<Digit>,
    slots: Option<Slots>,
    rows: u64,
    /// Ranges only grow, so that is for good.
    is_too_wide: bool,
}

/// Evaluates an expression with `$values` bound to the values of a column, as signed integers of their width.
macro_rules! with_integers {
    ($column:expr, $values:ident => $body:expr) => {{
        let data = $column.to_data();
        match data.data_type().primitive_width() {
            Some(1) => with_integers!(data, i8, $values => $body),
            Some(2) => with_integers!(data, i16, $values => $body),
            Some(4) => with_integers!(data, i32, $values => $body),
            Some(8) => with_integers!(data, i64, $values => $body),
            _ => None,
        }
    }};
    ($data:ident, $integer:ty, $values:ident => $body:expr) => {{
        let $values = &$data.buffer::<$integer>(0)[..$data.len()];
        Some($body)
    }};
}

impl Digits {
    pub fn bytes(&self) -> usize {
        self.slots.as_ref().map_or(0, Slots::bytes)
    }

    /// The array, and the slot of each row in it, unless it would be too large. `columns` are of fixed width.
    pub fn places(&mut self, columns: &[ArrayRef], rows: usize, vectors: Vectors) -> Option<(&mut Slots, Vec<u32>)> {
        if self.is_too_wide {
            return None;
        }
        self.rows += rows as u64;
        self.digits.resize(columns.len(), Digit::default());
        let places = self.slots.as_ref().and_then(|_| self.places_within_ranges(columns, rows, vectors));
        if let Some(places) = places {
            return Some((self.slots.as_mut()?, places));
        }
        self.slots = None;
        let count = self.widen(columns, vectors).filter(|count| *count <= MOST_SLOTS);
        self.is_too_wide = count.is_none();
        let count = count.filter(|count| *count <= self.rows * SLOTS_PER_ROW)?;
        let places = self.places_within_ranges(columns, rows, vectors)?;
        Some((self.slots.insert(Slots::new(count as usize)), places))
    }

    fn places_within_ranges(&self, columns: &[ArrayRef], rows: usize, vectors: Vectors) -> Option<Vec<u32>> {
        let mut places = vec![0; rows];
        for (column, digit) in columns.iter().zip(&self.digits) {
            let valid = validity(column);
            with_integers!(column, values => digit.append(values, &valid, &mut places, vectors))?.then_some(())?;
        }
        Some(places)
    }

    /// Makes the ranges hold the keys of these rows, and gives the number of slots that they then take.
    fn widen(&mut self, columns: &[ArrayRef], vectors: Vectors) -> Option<u64> {
        let mut count = 1_u64;
        for (column, digit) in columns.iter().zip(&mut self.digits) {
            let (least, greatest) = with_integers!(column, values => bounds(values, &validity(column), vectors))?;
            if least <= greatest {
                *digit = digit.including(least, greatest)?;
            }
            count = count.checked_mul(digit.values.checked_add(1)?)?;
        }
        Some(count)
    }
}

impl Digit {
    /// A range grows by at least half, so that keys which drift do not have the array cleared again and again.
    fn including(self, least: i64, greatest: i64) -> Option<Self> {
        let (mut start, mut end) = (i128::from(least), i128::from(greatest) + 1);
        if self.values > 0 {
            let (old_start, spare) = (i128::from(self.least), i128::from(self.values / 2));
            let old_end = old_start + i128::from(self.values);
            start = if start < old_start { start.min(old_start - spare) } else { old_start };
            end = if end > old_end { end.max(old_end + spare) } else { old_end };
        }
        Some(Self { least: start.try_into().ok()?, values: (end - start).try_into().ok()? })
    }

    /// Makes this the last digit of each place. False if a key is out of its range.
    fn append(self, keys: &[impl Copy + Into<i64>], valid: &[u64], places: &mut [u32], vectors: Vectors) -> bool {
        let (Self { least, values }, base) = (self, self.values as u32 + 1);
        vectors.run(
            #[inline(always)]
            move || {
                let mut outside = 0;
                for ((places, keys), valid) in places.chunks_mut(64).zip(keys.chunks(64)).zip(valid) {
                    for (row, (place, key)) in places.iter_mut().zip(keys).enumerate() {
                        let (offset, is_valid) = ((*key).into().wrapping_sub(least) as u64, valid >> row & 1);
                        outside |= u64::from(offset >= values) & is_valid;
                        let digit = offset.wrapping_add(1) & is_valid.wrapping_neg();
                        *place = place.wrapping_mul(base).wrapping_add(digit as u32);
                    }
                }
                outside == 0
            },
        )
    }
}

/// A bit for each row.
fn validity(column: &ArrayRef) -> Vec<u64> {
    match column.nulls() {
        Some(nulls) => nulls.inner().bit_chunks().iter_padded().collect(),
        None => vec![u64::MAX; column.len().div_ceil(64)],
    }
}

/// The least and the greatest of the valid keys. The first is the greater if there are none.
fn bounds(keys: &[impl Copy + Into<i64>], valid: &[u64], vectors: Vectors) -> (i64, i64) {
    vectors.run(
        #[inline(always)]
        || {
            let (mut least, mut greatest) = (i64::MAX, i64::MIN);
            for (keys, valid) in keys.chunks(64).zip(valid) {
                for (row, key) in keys.iter().enumerate() {
                    let is_valid = valid >> row & 1 == 1;
                    least = least.min(if is_valid { (*key).into() } else { i64::MAX });
                    greatest = greatest.max(if is_valid { (*key).into() } else { i64::MIN });
                }
            }
            (least, greatest)
        },
    )
}
