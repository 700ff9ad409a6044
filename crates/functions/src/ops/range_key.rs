//! The key of a `RANGE` frame that reaches so many days or months.
//!
//! DataFusion adds such an offset by a calendar that ends after some 260,000 years. Where the sum does not fit, it runs
//! the frame to the edge of the partition. So a key that is near that end is an error instead.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{max, min};
use arrow::datatypes::Date32Type;
use datafusion::common::Result;

use crate::error::overflow;
use crate::{Context, Invocation, Kernel, Typed};

/// 250,000 years from 1970, which leaves room for an offset of 10,000.
const MAX_DAYS: u32 = 250_000 * 365;

pub const RANGE_KEY: Kernel = Kernel::new("$range_key", check);

/// The date itself.
pub fn range_key(key: Typed) -> Typed {
    let returns = key.ty.clone();
    RANGE_KEY.call(vec![key], returns, &Context::default())
}

fn check(call: &Invocation) -> Result<ArrayRef> {
    let keys = call.array(0)?;
    let days = keys.as_primitive::<Date32Type>();
    if [min(days), max(days)].into_iter().flatten().any(|end| end.unsigned_abs() > MAX_DAYS) {
        return Err(overflow("the offset of a RANGE", call.arg_type(0)));
    }
    Ok(keys)
}
