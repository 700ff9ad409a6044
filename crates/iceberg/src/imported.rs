//! Tables that have taken in files of other writers, as by Spark's `add_files`. That copies a file's statistics to the
//! manifest in the file's own unit or scale, where they should be in the table's. It also copies those that the file's writer is
//! known to get wrong, and the manifest does not name that writer.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, TimestampMicrosecondArray, new_null_array};
use arrow::compute::nullif;
use arrow::datatypes::{DataType, TimestampMicrosecondType};
use holdfast_tables::prune::Bounds;

use crate::Entry;

/// The year 10000 in milliseconds, and 1978 in microseconds.
const LAST_IN_MILLISECONDS: u64 = 253_402_300_800_000;
/// April 1970 in nanoseconds, and 2262 in microseconds.
const FIRST_IN_NANOSECONDS: u64 = i64::MAX as u64 / 1_000;

/// Without those that may well be wrong, or in another unit or scale. `keep` says which files a scan would read by some bounds.
pub fn credible(
    bounds: Bounds,
    keep: impl FnOnce(&Bounds) -> Vec<bool>,
    may_be_imported: impl FnOnce() -> BooleanArray,
) -> Bounds {
    // See `holdfast_tables::categories`. Such a file is pruned by its footer.
    if matches!(bounds.min.data_type(), DataType::Utf8View | DataType::BinaryView) {
        let doubtful = may_be_imported();
        let [min, max, nulls] = [&*bounds.min, &*bounds.max, &bounds.nulls]
            .map(|it| nullif(it, &doubtful).expect("each has a value for each file"));
        return Bounds { min, max, nulls: nulls.as_primitive().clone() };
    }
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

impl Entry {
    /// False if it lies in the data folder of the table at `location`, under such a name as Iceberg's writers give: with a UUID,
    /// or in a folder that is named by a write's token.
    pub fn may_be_imported(&self, location: &str) -> bool {
        let is_token = |folder: &str| folder.len() == 32 && folder.bytes().all(|it| it.is_ascii_hexdigit());
        let fits_uuid = |(at, byte): (usize, &u8)| {
            if matches!(at, 8 | 13 | 18 | 23) { *byte == b'-' } else { byte.is_ascii_hexdigit() }
        };
        let has_uuid = |name: &str| name.as_bytes().windows(36).any(|it| it.iter().enumerate().all(fits_uuid));
        let within = self.path.strip_prefix(location.trim_end_matches('/')).and_then(|it| it.strip_prefix("/data/"));
        !within.is_some_and(|path| {
            path.split('/').next().is_some_and(is_token) || path.rsplit('/').next().is_some_and(has_uuid)
        })
    }
}
