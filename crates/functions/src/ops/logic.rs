//! `AND`, `OR`, `NOT` and `IS NULL`.

use datafusion::common::Result;
use datafusion::logical_expr::Expr;

use crate::cast::coerce;
use crate::{Context, Type, Typed};

pub fn boolean(expr: Expr) -> Typed {
    Typed::new(expr, Type::Boolean)
}

pub fn condition(value: Typed, context: &Context) -> Result<Expr> {
    Ok(coerce(value, &Type::Boolean, context)?.expr)
}

pub fn and(left: Typed, right: Typed, context: &Context) -> Result<Typed> {
    Ok(boolean(condition(left, context)?.and(condition(right, context)?)))
}

pub fn or(left: Typed, right: Typed, context: &Context) -> Result<Typed> {
    Ok(boolean(condition(left, context)?.or(condition(right, context)?)))
}

pub fn not(value: Typed, context: &Context) -> Result<Typed> {
    Ok(boolean(!condition(value, context)?))
}

pub fn is_null(value: Typed) -> Typed {
    boolean(value.expr.is_null())
}
