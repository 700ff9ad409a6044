//! A choice between two values that are already there, as in `sum(CASE WHEN paid THEN price ELSE 0 END)`.
//!
//! DataFusion's `CASE` computes each branch for its own rows and then splices the runs together, which is slow when the
//! runs are short.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, ByteView, MAX_INLINE_VIEW_LEN, PrimitiveArray, StringViewArray,
    downcast_primitive,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::Expr;

use crate::failure::rules::never;
use crate::{Context, Invocation, Kernel, Type, Typed};

pub const SELECT: Kernel = Kernel::new("$select", run).fails(never).called_on_null();

/// Both values are computed for every row. Their type must be text, or one of Arrow's primitive ones.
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
    choose(&holds, call.raw(1), call.raw(2))
}

/// A side with one row is a constant.
pub(super) fn choose(holds: &BooleanBuffer, then: &ArrayRef, otherwise: &ArrayRef) -> Result<ArrayRef> {
    macro_rules! of_type {
        ($type:ty) => {
            Ok(Arc::new(pick::<$type>(holds, then.as_primitive(), otherwise.as_primitive())))
        };
    }
    downcast_primitive! {
        then.data_type() => (of_type),
        DataType::Utf8View => Ok(Arc::new(pick_texts(holds, then.as_string_view(), otherwise.as_string_view()))),
        other => internal_err!("a choice among values of {other}")
    }
}

/// A side with one row is a constant.
fn pick<T: ArrowPrimitiveType>(
    holds: &BooleanBuffer,
    then: &PrimitiveArray<T>,
    otherwise: &PrimitiveArray<T>,
) -> PrimitiveArray<T> {
    let values = pick_values(holds, then.values(), otherwise.values(), |value| value);
    PrimitiveArray::new(values.into(), pick_nulls(holds, then, otherwise)).with_data_type(then.data_type().clone())
}

#[allow(unsafe_code, reason = "Arrow would check each text again")]
fn pick_texts(holds: &BooleanBuffer, then: &StringViewArray, otherwise: &StringViewArray) -> StringViewArray {
    let renumber = |view: u128| match ByteView::from(view) {
        ByteView { length: ..=MAX_INLINE_VIEW_LEN, .. } => view,
        long => long.with_buffer_index(long.buffer_index + otherwise.data_buffers().len() as u32).into(),
    };
    let views = pick_values(holds, then.views(), otherwise.views(), renumber);
    let buffers = otherwise.data_buffers().iter().chain(then.data_buffers().iter()).cloned().collect();
    assert_eq!(views.len(), holds.len());
    // SAFETY: Each view is from one of two valid arrays, and points to the same bytes of the same buffer as it did there.
    unsafe { StringViewArray::new_unchecked(views.into(), buffers, pick_nulls(holds, then, otherwise)) }
}

/// `adapt` is applied to the values that come from `then`.
fn pick_values<T: Copy>(holds: &BooleanBuffer, then: &[T], otherwise: &[T], adapt: impl Fn(T) -> T) -> Vec<T> {
    let mut values = match otherwise {
        [constant] => vec![*constant; holds.len()],
        values => values.to_vec(),
    };
    match then {
        [constant] => holds.set_indices().for_each(|row| values[row] = adapt(*constant)),
        chosen => holds.set_indices().for_each(|row| values[row] = adapt(chosen[row])),
    }
    values
}

fn pick_nulls(holds: &BooleanBuffer, then: &dyn Array, otherwise: &dyn Array) -> Option<NullBuffer> {
    let rows = holds.len();
    let valid = |side: &dyn Array| match side.nulls() {
        Some(nulls) if nulls.len() == rows => nulls.inner().clone(),
        Some(constant) if constant.null_count() > 0 => BooleanBuffer::new_unset(rows),
        _ => BooleanBuffer::new_set(rows),
    };
    (then.null_count() + otherwise.null_count() > 0)
        .then(|| NullBuffer::new(&(holds & &valid(then)) | &(&!holds & &valid(otherwise))))
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn each_row_gets_the_text_of_its_side() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for rows in 1..200 {
            let [then, otherwise] = ["é", "b"].map(|letter| {
                let count = *[1, rows].choose(random).unwrap();
                let text = |_| random.random_bool(0.8).then(|| letter.repeat(random.random_range(0..20)));
                StringViewArray::from_iter((0..count).map(text))
            });
            let holds = BooleanBuffer::from_iter((0..rows).map(|_| random.random::<bool>()));
            let picked = pick_texts(&holds, &then, &otherwise);
            picked.to_data().validate_full().unwrap();
            let side = |row| if holds.value(row) { &then } else { &otherwise };
            assert!(picked.iter().eq((0..rows).map(|row| side(row).iter().nth(row % side(row).len()).unwrap())));
        }
    }
}
