//! Finds the values that lie between two bounds.

use std::ops::Range;

use datafusion::arrow::array::{Array, ArrayRef, UInt32Array, make_comparator};
use datafusion::arrow::compute::{SortOptions, sort_to_indices, take};
use datafusion::common::Result;

use crate::batches::first_not;

/// A column in order.
pub struct Points {
    /// Of the rows that have a value and no flag.
    values: ArrayRef,
    /// Those rows, then the ones with a flag, and then the rest.
    pub rows: UInt32Array,
    flagged: Range<usize>,
}

impl Points {
    pub fn sort(column: &ArrayRef, flagged: &[bool]) -> Result<Self> {
        let nulls_last = SortOptions { descending: false, nulls_first: false };
        let in_order = sort_to_indices(column, Some(nulls_last), None)?;
        let (with_flag, mut rows): (Vec<u32>, Vec<u32>) =
            in_order.values().iter().partition(|row| flagged[**row as usize]);
        let count = rows.partition_point(|row| column.is_valid(*row as usize));
        let flagged = count..count + with_flag.len();
        rows.splice(count..count, with_flag);
        let rows = UInt32Array::from(rows);
        Ok(Self { values: take(column, &rows.slice(0, count), None)?, rows, flagged })
    }

    /// For each row, where the points between its bounds are, both included, and the points with a flag. A row that has a
    /// flag itself gets them all. No range is empty.
    pub fn key_ranges(&self, [lows, highs]: [&ArrayRef; 2], flagged: &[bool]) -> Result<Vec<(u32, Range<usize>)>> {
        let compare = |bounds: &ArrayRef| make_comparator(&self.values, bounds, SortOptions::default());
        let (to_low, to_high, count) = (compare(lows)?, compare(highs)?, self.values.len());
        let between = |row: usize| {
            let start = first_not(0..count, |point| to_low(point, row).is_lt());
            start..first_not(start..count, |point| to_high(point, row).is_le())
        };
        let key_ranges = |row: usize| match flagged[row] {
            true => [0..self.rows.len(), 0..0],
            false if lows.is_valid(row) && highs.is_valid(row) => [between(row), self.flagged.clone()],
            false => [0..0, self.flagged.clone()],
        };
        let all = (0..lows.len()).flat_map(|row| key_ranges(row).map(|key_range| (row as u32, key_range)));
        Ok(all.filter(|(_, key_range)| !key_range.is_empty()).collect())
    }
}
