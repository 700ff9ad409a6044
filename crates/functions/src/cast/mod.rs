//! Conversions between types.

use datafusion::common::Result;

use crate::{Context, Type, Typed};

/// The conversion that SQL makes without being asked.
pub fn coerce(value: Typed, to: &Type, _context: &Context) -> Result<Typed> {
    let same = value.ty.to_arrow() == to.to_arrow();
    let expr = if same { value.expr } else { datafusion::logical_expr::cast(value.expr, to.to_arrow()) };
    Ok(Typed::new(expr, to.clone()))
}
