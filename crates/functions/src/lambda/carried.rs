//! A row's failure as a value, which is raised later if the row turns out to count. It is a text of the code and the message.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, StringViewArray, new_null_array};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::utils::take_function_args;
use datafusion::logical_expr::{ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF};
use holdfast_protocol::{ErrorCode, QueryError};

use super::attempt::{can_wait, narrow};
use super::{Lambda, call_kernel};
use crate::error::error;
use crate::failure::rules::where_try_does;
use crate::kernel::BoundKernel;
use crate::nested::{fields_of, row_array};
use crate::{Context, Invocation, Kernel, Registry, Type, Typed, same_type};

const FAILURE_OF: Kernel = Kernel::new("$failure_of", failures).fails(where_try_does).called_on_null();
const OUTCOME_OF: Kernel = Kernel::new("$outcome_of", outcomes).called_on_null();
const VALUE_OF: Kernel = Kernel::new("$value_of", values);

static UNLESS_FAILED: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| same_type::function("$unless_failed", 2, raise_failures));

pub(super) fn register(registry: &mut Registry) {
    registry.kernels(&[FAILURE_OF, OUTCOME_OF, VALUE_OF]);
    registry.scalar_udfs.push(Arc::clone(&UNLESS_FAILED));
}

/// NULL where the value does not fail.
pub fn failure_of(value: Typed) -> Result<Expr> {
    // The value itself is computed. A test of it, such as `IS NULL`, may be folded to a constant that never fails.
    let closure = Lambda::bind(&[], |_| Ok(value))?;
    Ok(call_kernel(FAILURE_OF, vec![closure.into()], Type::VARCHAR, &Context::default())?.expr)
}

/// Whether the value fails. `None` if no lambda can give its `data_type`.
pub fn fails(value: Expr, data_type: &DataType) -> Result<Option<Expr>> {
    let ty = type_of(&value, data_type).filter(|ty| ty.is_laid_out_like(data_type));
    ty.map(|ty| failure_of(Typed::new(value, ty)).map(Expr::is_not_null)).transpose()
}

/// The value and its failure as one row, from one evaluation. `None` if no lambda can give its `data_type`.
pub fn outcome_of(value: Expr, data_type: &DataType) -> Result<Option<Typed>> {
    let Some(ty) = type_of(&value, data_type).filter(|ty| ty.to_arrow() == *data_type) else { return Ok(None) };
    let returns = Type::anonymous_row([ty.clone(), Type::VARCHAR]);
    let closure = Lambda::bind(&[], |_| Ok(Typed::new(value, ty)))?;
    call_kernel(OUTCOME_OF, vec![closure.into()], returns, &Context::default()).map(Some)
}

/// The value in a row of [`outcome_of`]. It raises the failure, if the row has one.
pub fn value_of(outcome: Typed) -> Expr {
    let returns = outcome.ty.children()[0].clone();
    VALUE_OF.call(vec![outcome], returns, &Context::default()).expr
}

/// A kernel knows its type. For any other value, this is a type with its layout.
fn type_of(value: &Expr, data_type: &DataType) -> Option<Type> {
    match value {
        Expr::ScalarFunction(call) if let Some(kernel) = BoundKernel::of(&call.func) => {
            Some(kernel.binding().returns.clone())
        }
        _ => {
            let zoned = [0, 3, 6, 9].map(|precision| Type::TimestampTz { precision, zone: None });
            let mut zoned = zoned.into_iter().chain([Type::TimeTz(9)]);
            zoned.find(|ty| ty.to_arrow() == *data_type).or_else(|| Type::from_arrow(data_type))
        }
    }
}

/// `value`, but it raises a `failure` that is not NULL.
pub fn unless_failed(value: Expr, failure: Expr) -> Expr {
    UNLESS_FAILED.call(vec![value, failure])
}

/// One row, unless the error cannot wait.
fn as_text(QueryError { code, message, .. }: &QueryError) -> Option<ArrayRef> {
    can_wait(*code).then(|| Arc::new(StringViewArray::from(vec![format!("{} {message}", code.name())])) as _)
}

fn no_failures(rows: usize) -> ArrayRef {
    new_null_array(&DataType::Utf8View, rows)
}

fn failures(call: &Invocation) -> Result<ArrayRef> {
    let body = call.lambda(0)?;
    narrow(call.rows(), call.rows(), as_text, |rows| body.apply_to_rows(rows.clone()).map(|_| no_failures(rows.len())))
}

fn outcomes(call: &Invocation) -> Result<ArrayRef> {
    let body = call.lambda(0)?;
    let outcome = |values, failures| row_array(call.returns(), vec![values, failures], None);
    let no_value = new_null_array(&call.returns().children()[0].to_arrow(), 1);
    narrow(
        call.rows(),
        call.rows(),
        |error| outcome(Arc::clone(&no_value), as_text(error)?).ok(),
        |rows| outcome(body.apply_to_rows(rows.clone())?, no_failures(rows.len())),
    )
}

fn values(call: &Invocation) -> Result<ArrayRef> {
    let [values, failures] = take_function_args(VALUE_OF.name, fields_of(&call.array(0)?)?)?;
    raise_first(&failures).map(|()| values)
}

fn raise_failures(call: ScalarFunctionArgs) -> Result<ColumnarValue> {
    let [value, failures] = take_function_args(UNLESS_FAILED.name(), call.args)?;
    raise_first(&failures.into_array(call.number_rows)?).map(|()| value)
}

fn raise_first(failures: &ArrayRef) -> Result<()> {
    match failures.as_string_view().iter().flatten().find_map(|it| it.split_once(' ')) {
        Some((code, message)) => Err(error(ErrorCode::named(code).unwrap_or(ErrorCode::Internal), message)),
        None => Ok(()),
    }
}
