//! The form of a value under which equal values have equal bits.
//!
//! Arrow groups, joins and sorts by bits. That parts 0.0 from -0.0, one NaN from another, and one instant from itself
//! in another zone; and it puts the NaN that arithmetic makes before every number, but a literal one after them.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::kernels::numeric::neg;
use arrow::compute::kernels::zip::zip;
use arrow::compute::{is_null, nullif};
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr::{AggregateFunction, ScalarFunction};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, lit};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};

use super::constant::fold;
use crate::aggregate::function;
use crate::failure::rules::{never, never_if_flat};
use crate::{Context, Kernel, Registry, RowField, Type, Typed, Zone};

const KEY: Kernel = Kernel::new("$key", |call| key_array(&call.array(0)?, call.arg_type(0))).fails(never_if_flat);
/// As `KEY`, but NaN comes before every number, and does not equal the NaN of `KEY`.
const LOW_KEY: Kernel = Kernel::new("$low_key", |call| match call.arg_type(0) {
    Type::Real | Type::Double => Ok(with_low_nans(&call.array(0)?)),
    nested => crate::nested::keys_for_max(&call.array(0)?, nested),
})
.fails(never_if_flat);
/// These keep the sign of zero.
pub const NAN_FIRST: Kernel = Kernel::new("$nan_first", |call| Ok(floats(&call.array(0)?, -1., -0.))).fails(never);
pub const NAN_LAST: Kernel = Kernel::new("$nan_last", |call| Ok(floats(&call.array(0)?, 1., -0.))).fails(never);
/// 1 for -0.0, and 0 for any other number.
const MINUS_ZERO: Kernel = Kernel::new("$minus_zero", |call| match call.arg_type(0) {
    Type::Real => call.map1(|number: f32| Ok(i8::from(number == 0. && number.is_sign_negative()))),
    _ => call.map1(|number: f64| Ok(i8::from(number == 0. && number.is_sign_negative()))),
})
.fails(never);
/// A group's key, negated if the second argument says that all its rows have -0.0.
const WITH_SIGN: Kernel = Kernel::new("$with_sign", |call| {
    let (keys, flags) = (call.array(0)?, call.array(1)?);
    Ok(zip(flags.as_boolean(), &neg(&keys)?, &keys)?)
})
.fails(never)
.called_on_null();
/// The second argument, which is one of a group's values. NULL where the group's key is.
const SAMPLE: Kernel =
    Kernel::new("$sample", |call| Ok(nullif(&call.array(1)?, &is_null(&call.array(0)?)?)?)).fails(never);

pub fn register(registry: &mut Registry) {
    registry.kernels(&[KEY, LOW_KEY, NAN_FIRST, NAN_LAST, MINUS_ZERO, WITH_SIGN, SAMPLE]);
}

/// For grouping, sorting, `DISTINCT` and `IS DISTINCT FROM`. All NaNs are one, and come after every number.
pub fn key(value: Typed) -> Expr {
    if matches!(&value.expr, Expr::ScalarFunction(call) if call.name() == KEY.name) || !has_key(&value.ty) {
        return value.expr;
    }
    let returns = key_type(&value.ty);
    fold(KEY.call(vec![value], returns, &Context::default())).expr
}

/// One of the values of a group, from its `key` and aggregates of its rows. `None` if the key is the value.
///
/// Only a zone depends on the order of the rows. Where a grouping set lacks the key, it is NULL.
pub fn value_of_group(value: Typed, key: Expr, context: &Context) -> Option<Typed> {
    let ty = value.ty.clone();
    let expr = if ty.is_float() {
        let is_minus_zero = MINUS_ZERO.call(vec![value], Type::Tinyint, context);
        let all_are = function("min").call(vec![is_minus_zero.expr]).eq(lit(1_i8));
        WITH_SIGN.call(vec![Typed::new(key, ty.clone()), Typed::new(all_are, Type::Boolean)], ty.clone(), context).expr
    } else if has_key(&ty) {
        let sample = if key_type(&ty) == ty { "greatest_bits" } else { "arbitrary" };
        let sample = Typed::new(function(sample).call(vec![value.expr]), ty.clone());
        SAMPLE.call(vec![Typed::new(key, key_type(&ty)), sample], ty.clone(), context).expr
    } else {
        return None;
    };
    Some(Typed { expr, ty })
}

/// If the expression is the [value](value_of_group) of a group: its key, and the value of each row. `aggregate` gives
/// the call behind a column.
pub fn value_of_rows(shown: &Expr, aggregate: impl Fn(&Expr) -> Option<AggregateFunction>) -> Option<(&Expr, Expr)> {
    let Expr::ScalarFunction(call) = shown else { return None };
    let argument = |column, names: &[&str]| {
        let mut call = aggregate(column).filter(|it| names.contains(&it.func.name()) && it.params.filter.is_none())?;
        call.params.args.pop()
    };
    match &call.args[..] {
        [key, sample] if call.name() == SAMPLE.name => Some((key, argument(sample, &["greatest_bits", "arbitrary"])?)),
        [key, Expr::BinaryExpr(all_are)] if call.name() == WITH_SIGN.name => match argument(&all_are.left, &["min"])? {
            Expr::ScalarFunction(mut sign) if sign.name() == MINUS_ZERO.name => Some((key, sign.args.pop()?)),
            _ => None,
        },
        _ => None,
    }
}

/// Whether an aggregate is one that [`value_of_group`] makes for one of `keys`. Any rows of a group give it a right result.
pub fn is_sample_of_key(aggregate: &str, argument: &Arc<dyn PhysicalExpr>, keys: &[Arc<dyn PhysicalExpr>]) -> bool {
    fn argument_of<'a>(kernel: &Kernel, expr: &'a Arc<dyn PhysicalExpr>) -> Option<&'a Arc<dyn PhysicalExpr>> {
        expr.downcast_ref::<ScalarFunctionExpr>().filter(|call| call.name() == kernel.name)?.args().first()
    }
    let value = match aggregate {
        "min" => argument_of(&MINUS_ZERO, argument),
        "greatest_bits" | "arbitrary" => Some(argument),
        _ => None,
    };
    value.is_some() && keys.iter().any(|key| argument_of(&KEY, key) == value)
}

/// The condition, with a group's key in place of its [value](value_of_group) wherever the sign of zero cannot matter. It then
/// needs no aggregate, and can keep rows from being grouped.
pub fn on_keys_of_groups(condition: Expr) -> Result<Transformed<Expr>> {
    condition.transform_up(|expr| {
        let ignores_sign = match &expr {
            Expr::ScalarFunction(call) => is_key(call),
            Expr::BinaryExpr(BinaryExpr { op, .. }) => matches!(op, Operator::Eq | Operator::NotEq),
            other => matches!(other, Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::InList(_)),
        };
        if ignores_sign { expr.map_children(without_sign) } else { Ok(Transformed::no(expr)) }
    })
}

fn without_sign(operand: Expr) -> Result<Transformed<Expr>> {
    match operand {
        Expr::ScalarFunction(mut call) if call.name() == WITH_SIGN.name => {
            Ok(Transformed::yes(call.args.swap_remove(0)))
        }
        Expr::Cast(ref cast) if cast.field.data_type().is_floating() => operand.map_children(without_sign),
        other => Ok(Transformed::no(other)),
    }
}

pub fn low_key(value: Typed) -> Expr {
    let returns = key_type(&value.ty);
    fold(LOW_KEY.call(vec![value], returns, &Context::default())).expr
}

/// For `ORDER BY`. With `NULLS FIRST`, in either direction, Trino takes NaN for the least number.
pub fn sort_key(value: Typed, nulls_first: bool) -> Expr {
    if nulls_first && value.ty.contains(&Type::is_float) { low_key(value) } else { key(value) }
}

/// Whether the call gives its argument's key, which has as many distinct values.
pub fn is_key(call: &ScalarFunction) -> bool {
    [KEY.name, LOW_KEY.name].contains(&call.name())
}

/// Whether a value's key is anything but itself.
pub fn has_key(ty: &Type) -> bool {
    use Type::*;
    ty.contains(&|ty| matches!(ty, Real | Double | TimeTz(_) | TimestampTz { zone: None, .. } | Map(..)))
}

pub fn key_type(ty: &Type) -> Type {
    match ty {
        Type::TimeTz(_) => Type::Bigint,
        Type::TimestampTz { precision, zone: None } => {
            Type::TimestampTz { precision: *precision, zone: Some(Zone::UTC) }
        }
        Type::Array(element) => Type::array(key_type(element)),
        Type::Map(key, value) => Type::map(key_type(key), key_type(value)),
        Type::Row(fields) => Type::Row(
            fields.iter().map(|field| RowField { name: field.name.clone(), ty: key_type(&field.ty) }).collect(),
        ),
        other => other.clone(),
    }
}

pub fn key_array(values: &ArrayRef, ty: &Type) -> Result<ArrayRef> {
    Ok(match ty {
        Type::Real | Type::Double => floats(values, 1., 0.),
        Type::TimeTz(_) | Type::TimestampTz { .. } => crate::datetime::key(values, ty)?,
        _ if ty.is_nested() && has_key(ty) => crate::nested::key(values, ty)?,
        _ => Arc::clone(values),
    })
}

/// Gives each NaN the same bits and that sign. Adding 0.0 makes the zeros one, and adding -0.0 changes nothing.
fn floats(values: &ArrayRef, nan_sign: f32, zero: f32) -> ArrayRef {
    macro_rules! plain {
        ($type:ty, $float:ty) => {{
            let (nan, zero) = (<$float>::NAN.copysign(nan_sign.into()), <$float>::from(zero));
            Arc::new(values.as_primitive::<$type>().unary::<_, $type>(|x| if x.is_nan() { nan } else { x + zero }))
        }};
    }
    if *values.data_type() == DataType::Float32 { plain!(Float32Type, f32) } else { plain!(Float64Type, f64) }
}

pub fn with_low_nans(values: &ArrayRef) -> ArrayRef {
    floats(values, -1., 0.)
}
