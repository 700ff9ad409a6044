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
use crate::{Context, Invocation, Kernel, Registry, Type, Typed, same_type};

const FAILURE_OF: Kernel = Kernel::new("$failure_of", failures).fails(where_try_does).called_on_null();

static UNLESS_FAILED: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| same_type::function("$unless_failed", 2, raise_failures));

pub(super) fn register(registry: &mut Registry) {
    registry.kernels(&[FAILURE_OF]);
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
    let ty = Type::from_arrow(data_type).filter(|ty| ty.is_laid_out_like(data_type));
    ty.map(|ty| failure_of(Typed::new(value, ty)).map(Expr::is_not_null)).transpose()
}

/// `value`, but it raises a `failure` that is not NULL.
pub fn unless_failed(value: Expr, failure: Expr) -> Expr {
    UNLESS_FAILED.call(vec![value, failure])
}

fn failures(call: &Invocation) -> Result<ArrayRef> {
    let body = call.lambda(0)?;
    let as_text = |QueryError { code, message, .. }: &QueryError| {
        can_wait(*code).then(|| Arc::new(StringViewArray::from(vec![format!("{} {message}", code.name())])) as _)
    };
    narrow(call.rows(), call.rows(), as_text, |rows| {
        body.apply_to_rows(rows.clone()).map(|_| new_null_array(&DataType::Utf8View, rows.len()))
    })
}

fn raise_failures(call: ScalarFunctionArgs) -> Result<ColumnarValue> {
    let [value, failures] = take_function_args(UNLESS_FAILED.name(), call.args)?;
    match failures.into_array(call.number_rows)?.as_string_view().iter().flatten().find_map(|it| it.split_once(' ')) {
        Some((code, message)) => Err(error(ErrorCode::named(code).unwrap_or(ErrorCode::Internal), message)),
        None => Ok(value),
    }
}
