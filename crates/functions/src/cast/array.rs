//! Casts at run time: which pairs of types have one, and who converts them.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array, new_null_array};
use arrow::compute::take;
use datafusion::common::Result;

use super::scalars;
use crate::error::invalid_query;
use crate::lambda::null_on_failure;
use crate::{Context, Type, datetime, sketch};

type Convert = fn(&ArrayRef, &Type, &Type, &Context) -> Result<ArrayRef>;

fn converter(from: &Type, to: &Type) -> Option<Convert> {
    Some(match (from, to) {
        _ if from == to => |values, _, _, _| Ok(Arc::clone(values)),
        (Type::Unknown, _) => |values, _, to, _| Ok(new_null_array(&to.to_arrow(), values.len())),
        _ if scalars::can_cast(from, to) => |values, from, to, _| scalars::cast(values, from, to),
        _ if datetime::can_cast(from, to) => datetime::cast,
        _ if crate::text::can_cast(from, to) => crate::text::cast,
        _ if crate::nested::can_cast(from, to) => crate::nested::cast,
        _ if crate::json::can_cast(from, to) => crate::json::cast,
        _ if sketch::can_cast(from, to) => sketch::cast_array,
        _ => return None,
    })
}

pub fn can_cast(from: &Type, to: &Type) -> bool {
    converter(from, to).is_some()
}

/// Fails if any value cannot be converted.
pub fn cast_array(values: &ArrayRef, from: &Type, to: &Type, context: &Context) -> Result<ArrayRef> {
    converter(from, to).ok_or_else(|| invalid_query(format!("{from} cannot be cast to {to}")))?(
        values, from, to, context,
    )
}

/// Gives NULL for each value that cannot be converted.
pub fn try_cast_array(values: &ArrayRef, from: &Type, to: &Type, context: &Context) -> Result<ArrayRef> {
    if scalars::can_cast(from, to) {
        return scalars::try_cast(values, from, to);
    }
    let context = &context.tried();
    if from.is_text()
        && datetime::is_temporal(to)
        && let Ok(read) = datetime::try_read(values, from, to, context)
    {
        return Ok(read);
    }
    null_on_failure(values.len(), to, |rows| {
        // A copy, unlike a slice, leaves the other rows' elements behind.
        let rows = UInt32Array::from_iter_values(rows.map(|row| row as u32));
        cast_array(&take(values, &rows, None)?, from, to, context)
    })
}
