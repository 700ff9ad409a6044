//! `+`, `-`, `*`, `/` and `%`. Those of integers and decimals are exact, or fail; DataFusion's wrap around.
//!
//! Each kernel makes one pass without early exits, noting only whether any lane failed. The lane under a NULL holds
//! an arbitrary value, so a failure is confirmed against the valid lanes before it is reported.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, PrimitiveArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::nullif;
use arrow::datatypes::*;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, ScalarUDF, binary_expr};

use super::narrow::Operation;
use crate::cast::numbers::{POWERS_OF_TEN, divide_rounding, ten_to};
use crate::error::{division_by_zero, invalid_query, overflow};
use crate::failure::rules::{CallSite, Failures, Rule, never, on_overflow};
use crate::kernel::{BoundKernel, Run};
use crate::types::MAX_DECIMAL_PRECISION;
use crate::{Call, Context, Invocation, Registry, Type, Typed};
use holdfast_interrupt::processor::Vectors;

/// The largest magnitude of 38 digits. An `i128` holds a little more, which a decimal must not.
const MAX_DECIMAL: u128 = 10_u128.pow(38) - 1;

/// Applies a closure, which gives a value and whether it failed, to integers of the call's type.
macro_rules! integers {
    ($call:expr, $symbol:literal, $lane:expr) => {
        match $call.returns() {
            Type::Tinyint => zip::<Int8Type>($call, $symbol, $lane),
            Type::Smallint => zip::<Int16Type>($call, $symbol, $lane),
            Type::Integer => zip::<Int32Type>($call, $symbol, $lane),
            _ => zip::<Int64Type>($call, $symbol, $lane),
        }
    };
}

type Returns = fn(&[Typed], &Context) -> Result<Type>;

pub fn register(registry: &mut Registry) {
    let operators: [(&str, Operator, Run, Run, Returns); 5] = [
        ("$add", Operator::Plus, |call| integers!(call, "+", |a, b| a.overflowing_add(b)), decimal_add, sum_type),
        (
            "$subtract",
            Operator::Minus,
            |call| integers!(call, "-", |a, b| a.overflowing_sub(b)),
            decimal_subtract,
            sum_type,
        ),
        (
            "$multiply",
            Operator::Multiply,
            |call| integers!(call, "*", |a, b| a.overflowing_mul(b)),
            |call| zip::<Decimal128Type>(call, "*", multiply),
            product_type,
        ),
        ("$divide", Operator::Divide, integer_divide, decimal_divide, quotient_type),
        ("$modulus", Operator::Modulo, integer_modulus, decimal_modulus, decimal_modulus_type),
    ];
    for (name, operator, of_integers, of_decimals, returns) in operators {
        let [integers_fail, decimals_fail]: [Rule; 2] = match operator {
            Operator::Divide => [on_division; 2],
            Operator::Modulo => [on_zero_divisor; 2],
            _ => [on_overflow, without_room],
        };
        for ty in ["bigint", "integer", "smallint", "tinyint"] {
            registry.scalar(name, "").fails(integers_fail).kernel(&format!("{ty}, {ty} -> {ty}"), of_integers);
        }
        let of_floats = move |mut call: Call| call.take().map(|[a, b]| binary_expr(a.expr, operator, b.expr));
        registry
            .scalar(name, "")
            .fails(decimals_fail)
            .kernel("decimal(p1,s1), decimal(p2,s2) -> decimal(p,s)", of_decimals)
            .returns(returns)
            .lower("real, real -> real", of_floats)
            .lower("double, double -> double", of_floats);
    }
    for ty in ["bigint", "integer", "smallint", "tinyint"] {
        registry
            .scalar("$negate", "")
            .fails(on_overflow)
            .kernel(&format!("{ty} -> {ty}"), |call| integers!(call, "-", |a, _| a.overflowing_neg()));
    }
    registry.scalar("$negate", "").fails(never).kernel("decimal(p,s) -> decimal(p,s)", |call| {
        zip::<Decimal128Type>(call, "-", |a, _| (a.wrapping_neg(), false))
    });
    for ty in ["real", "double"] {
        let negate = |mut call: Call| call.take().map(|[a]| Expr::Negative(Box::new(a.expr)));
        registry.scalar("$negate", "").lower(&format!("{ty} -> {ty}"), negate);
    }
}

/// How a sum, a difference or a product of decimals can fail.
fn without_room(call: &CallSite) -> Failures {
    if has_room(&call.binding.returns) { Failures::NEVER } else { on_overflow(call) }
}

/// How a remainder can fail. That of decimals may overflow while their scales are aligned.
pub fn on_zero_divisor(call: &CallSite) -> Failures {
    match nonzero_divisor(call) {
        None => Failures::CAUGHT,
        Some(_) if call.binding.returns.is_integer() => Failures::NEVER,
        Some(_) => call.at_extreme_values(),
    }
}

/// How a quotient can fail. That of the least integer and -1 overflows.
pub fn on_division(call: &CallSite) -> Failures {
    match nonzero_divisor(call) {
        Some(_) if has_room(&call.binding.returns) => Failures::NEVER,
        Some(divisor) if is_made_by(divisor, ScalarValue::new_negative_one) => call.at_extreme_values(),
        _ => on_zero_divisor(call),
    }
}

/// `None` unless it is a literal.
fn nonzero_divisor<'a>(call: &CallSite<'a>) -> Option<&'a ScalarValue> {
    call.literals[1].filter(|divisor| !is_made_by(divisor, ScalarValue::new_zero))
}

/// Short of 38 digits, the type of a decimal result has room for any operands.
fn has_room(result: &Type) -> bool {
    matches!(result, Type::Decimal { precision: ..MAX_DECIMAL_PRECISION, .. })
}

fn is_made_by(number: &ScalarValue, make: fn(&DataType) -> Result<ScalarValue>) -> bool {
    make(&number.data_type()).is_ok_and(|made| made == *number)
}

/// The digits before and after the point.
fn digits(ty: &Type) -> (u8, u8) {
    if let Type::Decimal { precision, scale } = *ty { (precision - scale, scale) } else { (0, 0) }
}

fn decimal(whole: u8, scale: u8) -> Result<Type> {
    if scale > MAX_DECIMAL_PRECISION {
        return Err(invalid_query(format!(
            "a decimal has at most 38 digits, and this one needs {scale} after its point"
        )));
    }
    Ok(Type::decimal((whole + scale).clamp(1, MAX_DECIMAL_PRECISION), scale))
}

fn sum_type(args: &[Typed], _: &Context) -> Result<Type> {
    let ((a_whole, a_scale), (b_whole, b_scale)) = (digits(&args[0].ty), digits(&args[1].ty));
    decimal(a_whole.max(b_whole) + 1, a_scale.max(b_scale))
}

fn product_type(args: &[Typed], _: &Context) -> Result<Type> {
    let ((a_whole, a_scale), (b_whole, b_scale)) = (digits(&args[0].ty), digits(&args[1].ty));
    decimal(a_whole + b_whole, a_scale + b_scale)
}

fn quotient_type(args: &[Typed], _: &Context) -> Result<Type> {
    let ((a_whole, a_scale), (_, b_scale)) = (digits(&args[0].ty), digits(&args[1].ty));
    decimal(a_whole + b_scale, a_scale.max(b_scale))
}

pub fn decimal_modulus_type(args: &[Typed], _: &Context) -> Result<Type> {
    let ((a_whole, a_scale), (b_whole, b_scale)) = (digits(&args[0].ty), digits(&args[1].ty));
    decimal(a_whole.min(b_whole), a_scale.max(b_scale))
}

fn integer_divide(call: &Invocation) -> Result<ArrayRef> {
    integers!(call, "/", |a, b| a.checked_div(b).map_or((0, true), |quotient| (quotient, false)))
}

pub fn integer_modulus(call: &Invocation) -> Result<ArrayRef> {
    integers!(call, "%", |a, b| if b == 0 { (0, true) } else { (a.wrapping_rem(b), false) })
}

/// What each operand must be multiplied by to have the result's scale.
fn factors(call: &Invocation) -> [i128; 2] {
    factors_between([call.arg_type(0), call.arg_type(1)], call.returns())
}

fn factors_between(operands: [&Type; 2], result: &Type) -> [i128; 2] {
    operands.map(|operand| ten_to(digits(result).1 - digits(operand).1))
}

fn decimal_add(call: &Invocation) -> Result<ArrayRef> {
    add_decimals(call, "+", i128::overflowing_add)
}

fn decimal_subtract(call: &Invocation) -> Result<ArrayRef> {
    add_decimals(call, "-", i128::overflowing_sub)
}

fn add_decimals(call: &Invocation, symbol: &str, add: impl Fn(i128, i128) -> (i128, bool)) -> Result<ArrayRef> {
    if has_room(call.returns()) {
        let add = |a, b| (add(a, b).0, false);
        return match factors(call) {
            [1, 1] => zip::<Decimal128Type>(call, symbol, add),
            [factor, 1] => zip::<Decimal128Type>(call, symbol, move |a, b| add(a.wrapping_mul(factor), b)),
            [_, factor] => zip::<Decimal128Type>(call, symbol, move |a, b| add(a, b.wrapping_mul(factor))),
        };
    }
    let add = |(a, a_failed): (i128, bool), (b, b_failed): (i128, bool)| {
        let (sum, failed) = add(a, b);
        (sum, failed | a_failed | b_failed | (sum.unsigned_abs() > MAX_DECIMAL))
    };
    match factors(call) {
        [1, 1] => zip::<Decimal128Type>(call, symbol, |a, b| add((a, false), (b, false))),
        [factor, 1] => zip::<Decimal128Type>(call, symbol, |a, b| add(scale_up(a, factor), (b, false))),
        [_, factor] => zip::<Decimal128Type>(call, symbol, |a, b| add((a, false), scale_up(b, factor))),
    }
}

/// Nearly all decimals fit 64 bits. Their product takes one instruction, and always has at most 38 digits.
#[inline]
fn scale_up(a: i128, b: i128) -> (i128, bool) {
    match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => (i128::from(a) * i128::from(b), false),
        _ => a.overflowing_mul(b),
    }
}

#[inline]
fn multiply(a: i128, b: i128) -> (i128, bool) {
    match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => (i128::from(a) * i128::from(b), false),
        _ => in_range(a.checked_mul(b)),
    }
}

fn in_range(digits: Option<i128>) -> (i128, bool) {
    digits.map_or((0, true), |digits| (digits, digits.unsigned_abs() > MAX_DECIMAL))
}

/// Rounds to the result's scale, halves away from zero.
fn decimal_divide(call: &Invocation) -> Result<ArrayRef> {
    let places = digits(call.returns()).1 - digits(call.arg_type(0)).1 + digits(call.arg_type(1)).1;
    let (factor, wide_factor) =
        (POWERS_OF_TEN.get(usize::from(places)), i256::from_i128(10).wrapping_pow(places.into()));
    let wide = |a: i128, b: i128| {
        let (dividend, divisor) = (i256::from_i128(a).checked_abs()?.checked_mul(wide_factor)?, i256::from_i128(b));
        let half = divisor.checked_abs()? >> 1_u8;
        (dividend.checked_add(half)?.checked_div(divisor)?.to_i128()?).checked_mul(a.signum())
    };
    // Trino cannot scale by so much, and beneath `try` that is its answer.
    let always_fails = places >= MAX_DECIMAL_PRECISION && call.context().is_tried;
    zip::<Decimal128Type>(call, "/", |a, b| match factor.map(|factor| multiply(a, *factor)) {
        _ if b == 0 || always_fails => (0, true),
        Some((dividend, false)) => (divide_rounding(dividend, b), false),
        _ => in_range(wide(a, b)),
    })
}

pub fn decimal_modulus(call: &Invocation) -> Result<ArrayRef> {
    let [a_factor, b_factor] = factors(call);
    let wide = |digits: i128, factor: i128| i256::from_i128(digits).wrapping_mul(i256::from_i128(factor));
    // Trino fails if the quotient passes 128 bits, and beneath `try` that is its answer.
    let is_tried = call.context().is_tried;
    let overflows = |a, b| wide(a, a_factor).wrapping_abs() >> 128_u8 >= wide(b, b_factor).wrapping_abs();
    zip::<Decimal128Type>(call, "%", |a, b| match (multiply(a, a_factor), multiply(b, b_factor)) {
        ((a, false), (b, false)) => in_range(a.checked_rem(b)),
        _ if is_tried && overflows(a, b) => (0, true),
        _ => in_range(wide(a, a_factor).checked_rem(wide(b, b_factor)).and_then(i256::to_i128)),
    })
}

/// The operation with this symbol, if it is one that can be tried in 64 bits first.
fn narrow_operation(symbol: &str, operands: [&Type; 2], result: &Type) -> Option<Operation> {
    let factors = || factors_between(operands, result);
    match symbol {
        "+" => Some(Operation::Sum(factors())),
        "-" => Some(Operation::Sum([factors()[0], -factors()[1]])),
        "*" => Some(Operation::Product),
        _ => None,
    }
}

/// What a function does to the unscaled values of two decimals, if it is their sum, difference or product.
pub fn decimal_operation(function: &ScalarUDF) -> Option<Operation> {
    let symbols = [("$add", "+"), ("$subtract", "-"), ("$multiply", "*")];
    let (_, symbol) = symbols.into_iter().find(|(name, _)| *name == function.name())?;
    let binding = BoundKernel::of(function)?.binding();
    let [left @ Type::Decimal { .. }, right @ Type::Decimal { .. }] = &binding.args[..] else { return None };
    narrow_operation(symbol, [left, right], &binding.returns)
}

/// Applies `lane`, which gives a value and whether it failed, to each pair of the first and the last argument.
fn zip<T: ArrowPrimitiveType>(
    call: &Invocation,
    symbol: &str,
    lane: impl Fn(T::Native, T::Native) -> (T::Native, bool),
) -> Result<ArrayRef> {
    let sides = [call.raw(0), call.raw(call.arg_count() - 1)];
    let [left, right] = sides.map(|side| side.as_primitive::<T>().values());
    // A constant is not NULL, or the kernel would not have been called.
    let [left_nulls, right_nulls] = sides.map(|side| side.nulls().filter(|nulls| nulls.null_count() > 0));
    let (nulls, vectors) = (NullBuffer::union(left_nulls, right_nulls), Vectors::widest());
    // Without vector instructions, the loop below is as quick.
    let operands = (call.arg_count() == 2 && vectors.lanes() > 1).then(|| [call.arg_type(0), call.arg_type(1)]);
    let narrow = operands.and_then(|operands| narrow_operation(symbol, operands, call.returns()));
    if let Some(values) = narrow.and_then(|operation| operation.apply([left, right], vectors)) {
        return Ok(Arc::new(PrimitiveArray::<T>::new(values, nulls).with_data_type(call.returns().to_arrow())));
    }
    let mut any_failed = false;
    let mut noting = |a, b| {
        let (value, failed) = lane(a, b);
        // A branch that is never taken is cheaper than a store that each row must wait for.
        if failed {
            std::hint::cold_path();
            any_failed = true;
        }
        value
    };
    let values: Vec<T::Native> = match (&left[..], &right[..]) {
        (&[a], right) => right.iter().map(|&b| noting(a, b)).collect(),
        (left, &[b]) => left.iter().map(|&a| noting(a, b)).collect(),
        (left, right) => left.iter().zip(right).map(|(&a, &b)| noting(a, b)).collect(),
    };
    let result = PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(call.returns().to_arrow());
    let pair = |row: usize| (left[row.min(left.len() - 1)], right[row.min(right.len() - 1)]);
    let fails = |row| result.is_valid(row) && lane(pair(row).0, pair(row).1).1;
    call.catch(match if any_failed { (0..result.len()).find(|row| fails(*row)).map(pair) } else { None } {
        Some((_, divisor)) if matches!(symbol, "/" | "%") && divisor.is_zero() => division_by_zero(),
        Some(_) => overflow(format_args!("'{symbol}'"), call.returns()),
        None => return Ok(Arc::new(result)),
    })?;
    Ok(nullif(&result, &BooleanBuffer::collect_bool(result.len(), fails).into())?)
}
