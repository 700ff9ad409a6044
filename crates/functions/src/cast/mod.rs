//! Conversions between types: `CAST`, `TRY_CAST`, and those that SQL makes without being asked.
//!
//! Only a conversion that loses nothing and cannot fail becomes DataFusion's own `CAST`, which its optimizer may move
//! to the other side of a comparison. Any other is a kernel, which no rewrite looks into.

mod array;
pub mod floats;
pub(crate) mod numbers;
mod scalars;
pub(crate) mod text;

pub use array::{can_cast, cast_array, try_cast_array};
use arrow::array::ArrayRef;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, lit};

use crate::error::{invalid_query, not_supported};
use crate::failure::rules::{CallSite, Failures, never, never_if_flat};
use crate::json::cast_from_text;
use crate::kernel::BoundKernel;
use crate::types::{can_coerce, promote};
use crate::{Context, Invocation, Kernel, Registry, Type, Typed};

const CAST: Kernel = Kernel::of_characters("$cast", |call| {
    cast_array(&call.array(0)?, call.arg_type(0), call.returns(), &call.context())
})
.fails(on_conversion)
.ascending();
const TRY_CAST: Kernel = Kernel::of_characters("$try_cast", |call| {
    try_cast_array(&call.array(0)?, call.arg_type(0), call.returns(), &call.context())
})
.fails(|call| never_if_flat(call).or(call.beyond_nanoseconds(&call.binding.returns)));
const IMPORT: Kernel = Kernel::new("$import", in_canonical_layout).fails(never).taking_any_layout();

pub(crate) fn register(registry: &mut Registry) {
    registry.kernels(&[CAST, TRY_CAST, IMPORT]);
    for (name, description, kernel) in [
        ("cast_to_type", "Casts the first argument to the type of the second.", CAST),
        ("try_cast_to_type", "As cast_to_type, but NULL where that fails.", TRY_CAST),
    ] {
        registry.scalar(name, description).extension().lower("T, U -> U", move |mut call| {
            let [value, _] = call.take()?;
            Ok(convert(value, &call.returns, kernel, call.context)?.expr)
        });
    }
}

pub fn cast(value: Typed, to: &Type, context: &Context) -> Result<Typed> {
    convert(value, to, CAST, context)
}

pub fn try_cast(value: Typed, to: &Type, context: &Context) -> Result<Typed> {
    convert(value, to, TRY_CAST, context)
}

/// How a `CAST` can fail.
pub(crate) fn on_conversion(call: &CallSite) -> Failures {
    conversion_failures(call, &call.binding.args[0], &call.binding.returns)
}

/// How a conversion that the call makes can fail.
pub(crate) fn conversion_failures(call: &CallSite, from: &Type, to: &Type) -> Failures {
    let failures = match (from, to) {
        _ if from == to => return Failures::NEVER,
        _ if from.is_nested() => Failures::CAUGHT,
        (Type::Json | Type::Varbinary, _) => Failures::CAUGHT,
        (_, Type::Varchar(None)) => Failures::NEVER,
        // Of these pairs, the second type reaches further in time than the first.
        (Type::Timestamp(4..) | Type::TimestampTz { precision: 4.., .. }, Type::Date) => Failures::NEVER,
        (Type::Date, Type::Timestamp(..=3)) => Failures::NEVER,
        _ if from.is_numeric() && (to.is_float() || is_native(from, to)) => Failures::NEVER,
        _ if from.is_numeric() && to.is_numeric() => Failures::CAUGHT,
        _ if from.is_text() || from.is_float() || to.is_text() => Failures::CAUGHT,
        // Some writers store "for ever" as the greatest date or timestamp.
        (Type::Date | Type::Timestamp(_), Type::Timestamp(_) | Type::TimestampTz { .. }) => call.at_extreme_values(),
        _ => Failures::RARE_AND_CAUGHT,
    };
    failures.or(call.beyond_nanoseconds(to))
}

/// Whether a cast that we have is one that Trino lacks.
pub fn is_extension(from: &Type, to: &Type) -> bool {
    use Type::*;
    match (from, to) {
        (Unknown, _) => false,
        (Char(_), other) | (other, Char(_)) => !other.is_text(),
        (Varbinary, Varchar(_)) | (Varchar(_), IntervalDayTime | IntervalYearMonth) => true,
        _ => from.children().into_iter().zip(to.children()).any(|(from, to)| is_extension(from, to)),
    }
}

/// The one call that does the work of a `CAST` and of its operand, if there is one: see [`cast_from_text`].
pub(crate) fn fuse(call: &BoundKernel, args: &[Expr]) -> Option<Expr> {
    let operand = args.first().filter(|_| call.kernel().name == CAST.name)?;
    let (kernel, text) = cast_from_text(operand, &call.binding().returns)?;
    let mut binding = call.binding().clone();
    binding.args = vec![Type::VARCHAR];
    Some(kernel.call_bound(binding, vec![text.clone()]).expr)
}

/// What is converted, if the value is a cast to its own type that may fail, and that `TRY_CAST` can stand for.
pub(crate) fn operand_of_cast(value: &Typed) -> Option<Typed> {
    let Expr::ScalarFunction(call) = &value.expr else { return None };
    let binding = BoundKernel::of(&call.func)?.binding();
    let is_cast = call.name() == CAST.name && binding.is_tried && binding.returns == value.ty;
    (is_cast && cast_from_text(&call.args[0], &value.ty).is_none())
        .then(|| Typed::new(call.args[0].clone(), binding.args[0].clone()))
}

/// The conversion that SQL makes without being asked. As an extension, a text literal may stand for any flat value.
pub fn coerce(value: Typed, to: &Type, context: &Context) -> Result<Typed> {
    let is_spelled = matches!(value.ty, Type::Varchar(_)) && value.as_literal().is_some() && !to.is_nested();
    if !is_spelled && !can_coerce(&value.ty, to) {
        return Err(invalid_query(format!("expected {to}, but found {}", value.ty)));
    }
    context.check_extension(!can_coerce(&value.ty, to))?;
    if is_spelled { cast(value, to, &context.with_extensions()) } else { cast(value, to, context) }
}

/// A table's column, in the one layout that its SQL type has.
pub fn import(column: Expr, data_type: &DataType) -> Result<Typed> {
    let ty = Type::from_arrow(data_type).ok_or_else(|| not_supported(format!("a column of type {data_type}")))?;
    let canonical = ty.to_arrow();
    Ok(match data_type {
        _ if *data_type == canonical => Typed::new(column, ty),
        _ if ty.is_nested() => IMPORT.call(vec![Typed::new(column, ty.clone())], ty, &Context::default()),
        _ => Typed::new(datafusion::logical_expr::cast(column, canonical), ty),
    })
}

/// The nested column whose layout an expression of [`import`] changes.
pub fn as_import(expr: &Expr) -> Option<&Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    call.args.first().filter(|_| call.name() == IMPORT.name)
}

fn in_canonical_layout(call: &Invocation) -> Result<ArrayRef> {
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    Ok(cast_with_options(&call.array(0)?, &call.returns().to_arrow(), &strict)?)
}

fn convert(value: Typed, to: &Type, kernel: Kernel, context: &Context) -> Result<Typed> {
    if only_renames(&value.ty, to) {
        return Ok(Typed::new(value.expr, to.clone()));
    }
    if !can_cast(&value.ty, to) {
        return Err(invalid_query(format!("{} cannot be cast to {to}", value.ty)));
    }
    // One that fails is left for the rows to meet, since it may lie in a branch that none takes.
    if let Some(literal) = value.as_literal()
        && let cast = if kernel.name == CAST.name { cast_array } else { try_cast_array }
        && let Ok(converted) = cast(&literal.to_array()?, &value.ty, to, context)
    {
        return Ok(Typed::new(lit(ScalarValue::try_from_array(&converted, 0)?), to.clone()));
    }
    if is_native(&value.ty, to) {
        return Ok(Typed::new(datafusion::logical_expr::cast(value.expr, to.to_arrow()), to.clone()));
    }
    Ok(kernel.call(vec![value], to.clone(), context))
}

pub(crate) fn cast_scalar(value: &ScalarValue, from: &Type, to: &Type, context: &Context) -> Result<ScalarValue> {
    ScalarValue::try_from_array(&cast_array(&value.to_array()?, from, to, context)?, 0)
}

/// Whether every value stays as it is, to the bit.
fn only_renames(from: &Type, to: &Type) -> bool {
    use Type::*;
    let is_wider = match (from, to) {
        _ if from == to => return true,
        (Varchar(_), Varchar(_)) | (Time(_), Time(_)) | (Timestamp(_), Timestamp(_)) => can_coerce(from, to),
        (Char(_), Varchar(None)) => true,
        (TimestampTz { .. }, TimestampTz { .. }) => can_coerce(from, to),
        (Array(_), Array(_)) | (Map(..), Map(..)) | (Row(_), Row(_)) => {
            from.children().into_iter().zip(to.children()).all(|(from, to)| only_renames(from, to))
        }
        _ => false,
    };
    is_wider && from.to_arrow() == to.to_arrow()
}

/// Whether Arrow's cast gives Trino's answer for every value.
fn is_native(from: &Type, to: &Type) -> bool {
    match (promote(from, to, crate::Zone::UTC), to) {
        (Some(Type::Decimal { precision: from_precision, scale: from_scale }), Type::Decimal { precision, scale }) => {
            from_scale <= *scale && from_precision - from_scale <= precision - scale
        }
        (Some(_), _) => (from.is_integer() || *from == Type::Real) && to.is_numeric(),
        (None, _) => false,
    }
}
