//! `try`: NULL for exactly the rows that fail.
//!
//! Most kernels can be told to give NULL for such a row. Others fail for a whole batch, which is then narrowed down.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, new_null_array};
use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use holdfast_protocol::{ErrorCode, QueryError};

use super::callable::Results;
use super::{Lambda, call_kernel};
use crate::cast::{operand_of_cast, try_cast};
use crate::failure::rules::where_try_does;
use crate::kernel::with_null_on_failure;
use crate::{Context, Invocation, Kernel, Type, Typed, classify};

pub(super) const TRY: Kernel = Kernel::new("try", run).fails(where_try_does).called_on_null();
pub(super) const TRUE_ON_FAILURE: Kernel = Kernel::new("$true_on_failure", |call| {
    let condition = call.lambda(0)?;
    let truth: ArrayRef = Arc::new(BooleanArray::from(vec![true]));
    narrow(
        call.rows(),
        call.rows(),
        |error| can_wait(error.code).then(|| truth.clone()),
        |rows| condition.apply_to_rows(rows),
    )
})
.fails(where_try_does)
.called_on_null();

pub fn try_(value: Typed, context: &Context) -> Result<Typed> {
    let returns = value.ty.clone();
    // `TRY_CAST` has a loop of its own, and so costs no more for a column of bad values than for one of good ones.
    if let Some(operand) = operand_of_cast(&value) {
        return try_cast(try_(operand, context)?, &returns, context);
    }
    if let Expr::Column(_) = value.expr {
        return Ok(value);
    }
    let value = Typed { expr: with_null_on_failure(value.expr), ..value };
    call_kernel(TRY, vec![Lambda::bind(&[], |_| Ok(value))?.into()], returns, context)
}

/// The condition, but true where it fails.
pub fn true_on_failure(condition: Expr) -> Result<Expr> {
    let closure = Lambda::bind(&[], |_| Ok(Typed::new(condition, Type::Boolean)))?;
    Ok(call_kernel(TRUE_ON_FAILURE, vec![closure.into()], Type::Boolean, &Context::default())?.expr)
}

fn run(call: &Invocation) -> Result<ArrayRef> {
    let body = call.lambda(0)?;
    // To draw again after a failure would favour the draws that succeed.
    let most_rows = if body.is_volatile() { 1 } else { call.rows() };
    narrow(call.rows(), most_rows, null_if_caught(call.returns()), |rows| body.apply_to_rows(rows))
}

/// What `evaluate` gives for the rows up to `rows`, with NULL for each one on which it fails.
pub fn null_on_failure(
    rows: usize,
    ty: &Type,
    evaluate: impl Fn(Range<usize>) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    if rows == 0 { evaluate(0..0) } else { narrow(rows, rows, null_if_caught(ty), evaluate) }
}

fn null_if_caught(ty: &Type) -> impl Fn(&QueryError) -> Option<ArrayRef> {
    let null = new_null_array(&ty.to_arrow(), 1);
    move |error| is_caught(error.code).then(|| null.clone())
}

/// For each row that fails, gives the one row that `substitute` has for its error. Without that, the error is raised.
///
/// Takes a quarter as many rows after a failure, and twice as many after a success. A few bad rows then cost a few
/// dozen calls each, and a column that is all bad one call a row.
pub(super) fn narrow(
    rows: usize,
    most_rows: usize,
    substitute: impl Fn(&QueryError) -> Option<ArrayRef>,
    evaluate: impl Fn(Range<usize>) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    let (mut results, mut start, mut step) = (Results::default(), 0, most_rows);
    while start < rows {
        let end = rows.min(start + step);
        match evaluate(start..end) {
            Ok(values) => {
                results.push(values)?;
                (start, step) = (end, most_rows.min(step * 2));
            }
            Err(error) => match substitute(&classify(&error)) {
                None => return Err(error),
                Some(_) if end - start > 1 => step = (end - start).div_ceil(4),
                Some(row) => {
                    results.push(row)?;
                    start = end;
                }
            },
        }
    }
    results.finish()
}

/// Whether a row's failure may be put off until the row is known to count. A limit of ours is then met again.
pub(super) fn can_wait(code: ErrorCode) -> bool {
    is_caught(code) || code == ErrorCode::NotSupported
}

pub fn is_caught(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::DivisionByZero | ErrorCode::NumericOverflow | ErrorCode::InvalidValue)
}
