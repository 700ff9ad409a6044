//! Tables that have taken in files of other writers, as by Spark's `add_files`. That copies a file's statistics to the
//! manifest in the file's own unit, where they should be microseconds.

use arrow::array::{AsArray, BooleanArray};
use arrow::compute::nullif;
use arrow::datatypes::TimestampMicrosecondType;
use holdfast_tables::prune::Bounds;

/// The year 10000 in milliseconds, and 1978 in microseconds.
const LAST_IN_MILLISECONDS: u64 = 253_402_300_800_000;
/// April 1970 in nanoseconds, and 2262 in microseconds.
const FIRST_IN_NANOSECONDS: u64 = i64::MAX as u64 / 1_000;

/// Without those of timestamps that may well be in another unit.
pub fn credible(bounds: Bounds) -> Bounds {
    let [Some(min), Some(max)] = [&bounds.min, &bounds.max].map(|it| it.as_primitive_opt::<TimestampMicrosecondType>())
    else {
        return bounds;
    };
    let is_doubtful = |(min, max): (Option<i64>, Option<i64>)| {
        let farthest = min.into_iter().chain(max).map(i64::unsigned_abs).max()?;
        Some(!(LAST_IN_MILLISECONDS..FIRST_IN_NANOSECONDS).contains(&farthest))
    };
    let doubtful: BooleanArray = min.iter().zip(max).map(is_doubtful).collect();
    let [min, max] = [min, max].map(|it| nullif(it, &doubtful).expect("each has a value for each file"));
    Bounds { min, max, ..bounds }
}
