//! Tables that have taken in files of other writers, as by Spark's `add_files`. That copies a file's statistics to the
//! manifest in the file's own unit or scale, where they should be in the table's.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, TimestampMicrosecondArray, new_null_array};
use arrow::compute::nullif;
use arrow::datatypes::TimestampMicrosecondType;
use holdfast_tables::prune::Bounds;

/// The year 10000 in milliseconds, and 1978 in microseconds.
const LAST_IN_MILLISECONDS: u64 = 253_402_300_800_000;
/// April 1970 in nanoseconds, and 2262 in microseconds.
const FIRST_IN_NANOSECONDS: u64 = i64::MAX as u64 / 1_000;

/// Without those that may well be in another unit or scale. `keep` says which files a scan would read by some bounds.
pub fn credible(bounds: Bounds, keep: impl FnOnce(&Bounds) -> Vec<bool>) -> Bounds {
    if bounds.min.data_type().is_decimal() {
        let unknown = new_null_array(bounds.min.data_type(), bounds.min.len());
        return Bounds { min: unknown.clone(), max: unknown, ..bounds };
    }
    let [Some(min), Some(max)] = [&bounds.min, &bounds.max].map(|it| it.as_primitive_opt::<TimestampMicrosecondType>())
    else {
        return bounds;
    };
    // Nanoseconds of early 1970 look like any microseconds, so a file is ruled out only if both readings agree.
    let scaled = |nanos: &TimestampMicrosecondArray, margin: i64| -> ArrayRef {
        let micros: TimestampMicrosecondArray = nanos.unary(|it| it.div_euclid(1_000) + margin);
        Arc::new(micros.with_timezone_opt(nanos.timezone()))
    };
    let as_nanoseconds = keep(&Bounds { min: scaled(min, 0), max: scaled(max, 1), nulls: bounds.nulls.clone() });
    let is_doubtful = |((min, max), is_kept): ((Option<i64>, Option<i64>), bool)| {
        let farthest = min.into_iter().chain(max).map(i64::unsigned_abs).max()?;
        Some(is_kept || !(LAST_IN_MILLISECONDS..FIRST_IN_NANOSECONDS).contains(&farthest))
    };
    let doubtful: BooleanArray = min.iter().zip(max).zip(as_nanoseconds).map(is_doubtful).collect();
    let [min, max] = [min, max].map(|it| nullif(it, &doubtful).expect("each has a value for each file"));
    Bounds { min, max, ..bounds }
}
