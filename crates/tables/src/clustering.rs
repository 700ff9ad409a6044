//! Columns by which a table's rows lie roughly in order, as ids and dates do where rows are stored as they arrive.

use std::ops::RangeInclusive;

use arrow::array::{Array, AsArray, UInt64Array};
use arrow::datatypes::{DataType, Int64Type};
use serde::{Deserialize, Serialize};

use crate::prune::Bounds;

/// With fewer extents than this, their order is of no use.
const MIN_EXTENTS: usize = 8;

/// Where the values of a column of whole numbers are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Clustering {
    /// For each extent of a scan's splits in turn, a range that has all its values.
    pub spans: Vec<RangeInclusive<i64>>,
    pub may_have_nulls: bool,
}

impl Clustering {
    /// Adds an extent for each of `containers`. `None` if the values of one are not known.
    pub fn extended(mut self, bounds: Bounds, rows: &UInt64Array, containers: &[usize]) -> Option<Self> {
        let is_whole = matches!(bounds.min.data_type(), DataType::Int32 | DataType::Int64 | DataType::Date32);
        let bounds = is_whole.then(|| bounds.cast(&DataType::Int64))??;
        let (min, max) = (bounds.min.as_primitive::<Int64Type>(), bounds.max.as_primitive::<Int64Type>());
        for &at in containers {
            let is_known = min.is_valid(at) && max.is_valid(at) && min.value(at) <= max.value(at);
            // A table in the order of a date has its rows without one together. Any range has all the values of those.
            let is_all_null =
                bounds.nulls.is_valid(at) && rows.is_valid(at) && bounds.nulls.value(at) == rows.value(at);
            let anywhere = self.spans.last().map_or(0, |last| *last.end());
            self.spans.push(match (is_known, is_all_null) {
                (true, _) => min.value(at)..=max.value(at),
                (false, true) => anywhere..=anywhere,
                (false, false) => return None,
            });
            self.may_have_nulls |= bounds.nulls.is_null(at) || bounds.nulls.value(at) > 0;
        }
        Some(self)
    }

    /// Whether an extent shares values with only a few of the others, on average.
    pub fn is_marked(&self) -> bool {
        let extents = self.spans.len();
        if extents < MIN_EXTENTS {
            return false;
        }
        let mut starts: Vec<i64> = self.spans.iter().map(|span| *span.start()).collect();
        starts.sort_unstable();
        // Of two extents that overlap, one starts within the other.
        let starting_within = |span: &RangeInclusive<i64>| {
            starts.partition_point(|start| start <= span.end()) - starts.partition_point(|start| start < span.start())
        };
        self.spans.iter().map(starting_within).sum::<usize>() <= extents * (extents / 8).max(3)
    }
}
