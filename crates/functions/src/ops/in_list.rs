//! `IN` a list, for the values that DataFusion's cannot take: arrays, maps and rows, and those that are drawn at random.
//!
//! A value that equals itself has no NULL and no NaN in it, so two such values are equal just if their keys have the
//! same bytes. Those are looked up in a hash set. Only the others are compared with each item.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, UInt32Array};
use arrow::compute::{concat, filter, or_kleene, take};
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use itertools::Itertools;

use super::compare::Comparison;
use super::key::{key_array, key_type};
use super::order::compare_arrays;
use crate::{Invocation, Type};

/// A shorter list is compared item by item.
const FEWEST_HASHED_ITEMS: usize = 8;

pub fn is_in(call: &Invocation) -> Result<ArrayRef> {
    let (values, ty) = (call.array(0)?, call.arg_type(0));
    let (mut constants, mut others): (Vec<_>, Vec<_>) = (1..call.arg_count()).partition(|at| call.is_constant(*at));
    if constants.len() < FEWEST_HASHED_ITEMS
        || !RowConverter::supports_fields(&[SortField::new(key_type(ty).to_arrow())])
    {
        others.append(&mut constants);
    }
    let mut found = match &constants.iter().map(|at| call.raw(*at).as_ref()).collect_vec()[..] {
        [] => BooleanArray::from(vec![false; call.rows()]),
        items => among_constants(&values, &concat(items)?, ty)?,
    };
    for position in others {
        found = or_kleene(&found, &compare_arrays(Comparison::Eq, &values, &call.array(position)?, ty)?)?;
    }
    Ok(Arc::new(found))
}

fn among_constants(values: &ArrayRef, items: &ArrayRef, ty: &Type) -> Result<BooleanArray> {
    let (odd_values, odd_items) = (unequal_to_itself(values, ty)?, unequal_to_itself(items, ty)?);
    let (value_keys, item_keys) = (key_array(values, ty)?, key_array(items, ty)?);
    let converter = RowConverter::new(vec![SortField::new(value_keys.data_type().clone())])?;
    let (value_keys, item_keys) = (converter.convert_columns(&[value_keys])?, converter.convert_columns(&[item_keys])?);
    let set: HashSet<_> = item_keys.iter().zip(odd_items.values()).filter(|(_, odd)| !odd).map(|(it, _)| it).collect();

    let among_odd_items = one_by_one(values, &filter(items, &odd_items)?, ty)?;
    let of_odd_values = one_by_one(&filter(values, &odd_values)?, items, ty)?;
    let mut of_odd_values = of_odd_values.iter();
    let answer = |(row, among_odd_items)| match odd_values.value(row) {
        true => of_odd_values.next().flatten(),
        false if set.contains(&value_keys.row(row)) => Some(true),
        false => among_odd_items,
    };
    Ok(among_odd_items.iter().enumerate().map(answer).collect())
}

fn unequal_to_itself(values: &ArrayRef, ty: &Type) -> Result<BooleanArray> {
    Ok(compare_arrays(Comparison::Eq, values, values, ty)?.iter().map(|equal| Some(equal != Some(true))).collect())
}

fn one_by_one(values: &ArrayRef, items: &ArrayRef, ty: &Type) -> Result<BooleanArray> {
    let mut found = BooleanArray::from(vec![false; values.len()]);
    for item in (0..items.len() as u32).filter(|_| !values.is_empty()) {
        let repeated = take(items, &UInt32Array::from_value(item, values.len()), None)?;
        found = or_kleene(&found, &compare_arrays(Comparison::Eq, values, &repeated, ty)?)?;
    }
    Ok(found)
}
