//! Casts between arrays, between maps and between rows, part by part. The fields of rows go by position.

use std::mem::discriminant;

use arrow::array::{Array, ArrayRef};
use datafusion::common::{Result, internal_err};
use itertools::{Itertools, izip};

use super::lists::Lists;
use super::{checked_map, fields_of, row_array};
use crate::cast::cast_array;
use crate::{Context, Type};

pub fn can_cast(from: &Type, to: &Type) -> bool {
    let (from_parts, to_parts) = (from.children(), to.children());
    from.is_nested()
        && discriminant(from) == discriminant(to)
        && from_parts.len() == to_parts.len()
        && from_parts.iter().zip(to_parts).all(|(from, to)| crate::cast::can_cast(from, to))
}

pub fn cast(array: &ArrayRef, from: &Type, to: &Type, context: &Context) -> Result<ArrayRef> {
    let cast_fields = |rows: &ArrayRef| -> Result<Vec<ArrayRef>> {
        let fields = izip!(fields_of(rows)?, from.children(), to.children());
        fields.map(|(field, from, to)| cast_array(&field, from, to, context)).try_collect()
    };
    match (from, to) {
        (Type::Array(from), Type::Array(to)) => {
            let (shape, elements) = Lists::new(array)?.flatten(array.len())?;
            shape.list(cast_array(&elements, from, to, context)?)
        }
        (Type::Map(from_key, _), Type::Map(to_key, _)) => {
            let (shape, entries) = Lists::new(array)?.flatten(array.len())?;
            let Some((keys, values)) = cast_fields(&entries)?.into_iter().collect_tuple() else {
                return internal_err!("an entry has a key and a value");
            };
            let keeps_keys = from_key == to_key || (from_key.is_integer() && to_key.is_integer());
            if keeps_keys { shape.map(keys, values) } else { checked_map(shape, keys, values, to_key) }
        }
        (Type::Row(_), Type::Row(_)) => row_array(to, cast_fields(array)?, array.nulls().cloned()),
        _ => internal_err!("{from} cannot be cast to {to}"),
    }
}
