//! Finds the values that lie between two bounds.

use std::ops::Range;

use datafusion::arrow::array::{Array, ArrayRef, UInt32Array, make_comparator};
use datafusion::arrow::compute::{SortOptions, sort_to_indices, take};
use datafusion::common::Result;

use crate::batches::first_not;

/// A column in order, without its NULLs.
pub struct Points {
    values: ArrayRef,
    pub rows: UInt32Array,
}

impl Points {
    pub fn sort(column: &ArrayRef) -> Result<Self> {
        let nulls_last = SortOptions { descending: false, nulls_first: false };
        let rows = sort_to_indices(column, Some(nulls_last), None)?.slice(0, column.len() - column.null_count());
        Ok(Self { values: take(column, &rows, None)?, rows })
    }

    /// Each row whose bounds have points between them, both included, and where those are.
    pub fn key_ranges(&self, [lows, highs]: [&ArrayRef; 2]) -> Result<Vec<(u32, Range<usize>)>> {
        let compare = |bounds: &ArrayRef| make_comparator(&self.values, bounds, SortOptions::default());
        let (to_low, to_high) = (compare(lows)?, compare(highs)?);
        let key_range = |row: usize| {
            let start = first_not(0..self.rows.len(), |point| to_low(point, row).is_lt());
            (row as u32, start..first_not(start..self.rows.len(), |point| to_high(point, row).is_le()))
        };
        let bounded = (0..lows.len()).filter(|row| lows.is_valid(*row) && highs.is_valid(*row));
        Ok(bounded.map(key_range).filter(|(_, key_range)| !key_range.is_empty()).collect())
    }
}
