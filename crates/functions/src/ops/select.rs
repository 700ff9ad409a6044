//! A choice between two numbers that are already there, as in `sum(CASE WHEN paid THEN price ELSE 0 END)`.
//!
//! DataFusion's `CASE` computes each branch for its own rows and then splices the runs together, which is slow when the
//! runs are short.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, PrimitiveArray, downcast_primitive};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::Expr;

use crate::failure::rules::never;
use crate::{Context, Invocation, Kernel, Type, Typed};

pub const SELECT: Kernel = Kernel::new("$select", run).fails(never).called_on_null();

/// Both values are computed for every row. Their type must be one of Arrow's primitive ones.
pub fn select(condition: Expr, [then, otherwise]: [Expr; 2], ty: Type) -> Expr {
    let values = [then, otherwise].map(|value| Typed::new(value, ty.clone()));
    let args = std::iter::once(Typed::new(condition, Type::Boolean)).chain(values).collect();
    SELECT.call(args, ty, &Context::default()).expr
}

fn run(call: &Invocation) -> Result<ArrayRef> {
    let condition = call.array(0)?;
    let condition = condition.as_boolean();
    let holds =
        condition.nulls().map_or_else(|| condition.values().clone(), |known| known.inner() & condition.values());
    macro_rules! of_type {
        ($type:ty) => {
            Ok(Arc::new(pick::<$type>(&holds, call.raw(1).as_primitive(), call.raw(2).as_primitive())))
        };
    }
    downcast_primitive! {
        call.raw(1).data_type() => (of_type),
        other => internal_err!("a choice among values of {other}")
    }
}

/// A side with one row is a constant.
fn pick<T: ArrowPrimitiveType>(
    holds: &BooleanBuffer,
    then: &PrimitiveArray<T>,
    otherwise: &PrimitiveArray<T>,
) -> PrimitiveArray<T> {
    let rows = holds.len();
    let mut values = match otherwise.values().as_ref() {
        [constant] => vec![*constant; rows],
        values => values.to_vec(),
    };
    match then.values().as_ref() {
        [constant] => holds.set_indices().for_each(|row| values[row] = *constant),
        chosen => holds.set_indices().for_each(|row| values[row] = chosen[row]),
    }
    let valid = |side: &PrimitiveArray<T>| match side.nulls() {
        Some(nulls) if nulls.len() == rows => nulls.inner().clone(),
        Some(constant) if constant.null_count() > 0 => BooleanBuffer::new_unset(rows),
        _ => BooleanBuffer::new_set(rows),
    };
    let nulls = (then.null_count() + otherwise.null_count() > 0)
        .then(|| NullBuffer::new(&(holds & &valid(then)) | &(&!holds & &valid(otherwise))));
    PrimitiveArray::new(values.into(), nulls).with_data_type(then.data_type().clone())
}
