//! The key of a `RANGE` frame that reaches so many days or months.
//!
//! DataFusion adds such an offset by a calendar that ends after some 260,000 years. Where the sum does not fit, it runs
//! the frame to the edge of the partition. So a key that is near that end is an error instead.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{cast, max, min};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use datafusion::common::Result;

use crate::error::overflow;
use crate::{Context, Invocation, Kernel, Typed};

/// 250,000 years from 1970, which leaves room for an offset of 10,000.
const MAX_DAYS: i64 = 250_000 * 365;

pub const RANGE_KEY: Kernel = Kernel::new("$range_key", check);

/// The date or timestamp itself.
pub fn range_key(key: Typed) -> Typed {
    let returns = key.ty.clone();
    RANGE_KEY.call(vec![key], returns, &Context::default())
}

fn check(call: &Invocation) -> Result<ArrayRef> {
    let keys = call.array(0)?;
    let per_day = match keys.data_type() {
        DataType::Date32 => 1,
        DataType::Timestamp(TimeUnit::Millisecond, _) => 86_400_000,
        _ => 86_400_000_000,
    };
    let ticks = cast(&keys, &DataType::Int64)?;
    let ticks = ticks.as_primitive::<Int64Type>();
    if [min(ticks), max(ticks)].into_iter().flatten().any(|end| (end / per_day).unsigned_abs() > MAX_DAYS as u64) {
        return Err(overflow("the offset of a RANGE", call.arg_type(0)));
    }
    Ok(keys)
}
