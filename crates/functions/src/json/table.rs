//! The joins of `JSON_TABLE`. They stay within one document, so they work on arrays of rows.

use arrow::array::ArrayRef;
use datafusion::common::Result;
use itertools::Itertools;

use crate::nested::lists::{Lists, NO_ELEMENT, Shape, element_type, gather};
use crate::nested::{fields_of, row_array};
use crate::{Context, Invocation, Kernel, Registry, Type, Typed};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Combination {
    /// Every row of each part with every row of the others.
    Cross,
    /// As `Cross`, but a part without rows counts as one row of NULLs.
    Outer,
    /// The rows of each part in turn, with NULLs for the others.
    Union,
}

/// In the order of `Combination`.
const KERNELS: [Kernel; 3] = [
    Kernel::new("$json_cross", |call| run(call, Combination::Cross)).expansive(),
    Kernel::new("$json_outer", |call| run(call, Combination::Outer)).expansive(),
    Kernel::new("$json_union", |call| run(call, Combination::Union)).expansive(),
];

pub(super) fn register(registry: &mut Registry) {
    registry.kernels(&KERNELS);
}

/// An array of rows with the fields of all the parts. No part may be NULL.
pub fn combine(combination: Combination, parts: Vec<Typed>, context: &Context) -> Typed {
    let fields = parts.iter().flat_map(|part| element_type(&part.ty).children()).cloned();
    let returns = Type::array(Type::anonymous_row(fields));
    KERNELS[combination as usize].call(parts, returns, context)
}

fn run(call: &Invocation, combination: Combination) -> Result<ArrayRef> {
    let parts: Vec<Lists> = (0..call.arg_count()).map(|position| Lists::arg(call, position)).try_collect()?;
    let count =
        |part: &Lists, row| part.get(row).unwrap_or_default().len().max((combination == Combination::Outer).into());
    let total = |parts: &[Lists], row| {
        let counts = parts.iter().map(|part| count(part, row));
        if combination == Combination::Union { counts.sum() } else { counts.fold(1, usize::saturating_mul) }
    };
    let (shape, mut fields) = (Shape::new((0..call.rows()).map(|row| Some(total(&parts, row))))?, Vec::new());
    for (position, part) in parts.iter().enumerate() {
        let mut indices = Vec::with_capacity(shape.total());
        for (row, places) in shape.ranges().flatten().enumerate() {
            let (range, earlier, later) =
                (part.get(row).unwrap_or_default(), total(&parts[..position], row), total(&parts[position + 1..], row));
            indices.extend((0..places.len()).map(|place| {
                let nth = match combination {
                    Combination::Union => place.checked_sub(earlier),
                    Combination::Cross | Combination::Outer => Some(place / later % count(part, row)),
                };
                nth.and_then(|nth| range.clone().nth(nth)).unwrap_or(NO_ELEMENT)
            }));
        }
        fields.extend(fields_of(&gather(&part.values, &indices)?)?);
    }
    shape.list(row_array(element_type(call.returns()), fields, None)?)
}
