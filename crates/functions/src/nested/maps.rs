//! Making maps, and taking them apart. A map keeps its entries in the order in which Trino would.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, new_empty_array};
use arrow::datatypes::DataType;
use datafusion::common::{HashMap, Result};
use itertools::Itertools;

use super::compare::equal;
use super::keys::{Keys, reset};
use super::lists::{Lists, Picks, Shape, element_type, gather, null_test};
use super::row_array;
use crate::cast::{can_cast, cast_array};
use crate::error::{invalid_value, quoted};
use crate::failure::rules::rarely;
use crate::{Context, Invocation, Registry, Type};

pub fn register(registry: &mut Registry) {
    registry
        .scalar("map", "A map from an array of keys and an array of values, or an empty one.")
        .kernel("-> map(unknown, unknown)", empty)
        .kernel("array(K), array(V) -> map(K, V)", from_arrays);
    registry
        .scalar("map_from_entries", "A map from rows of a key and a value.")
        .kernel("array(row(K, V)) -> map(K, V)", from_entries);
    registry
        .scalar("multimap_from_entries", "A map from each key of such rows to all its values.")
        .kernel("array(row(K, V)) -> map(K, array(V))", multimap);
    registry
        .scalar("array_histogram", "A map from each element but NULL to how often it occurs.")
        .kernel("array(T) -> map(T, bigint)", histogram);
    registry.scalar("map_keys", "The keys.").fails(rarely).kernel("map(K, V) -> array(K)", |call| part(call, 0));
    registry.scalar("map_values", "The values.").fails(rarely).kernel("map(K, V) -> array(V)", |call| part(call, 1));
    registry
        .scalar("map_entries", "A row for each key and its value.")
        .kernel("map(K, V) -> array(row(K, V))", entries);
    registry
        .scalar("map_concat", "The entries of all the maps. Of those with one key, the last map's counts.")
        .kernel("map(K, V), map(K, V)... -> map(K, V)", concat);
}

/// Maps, unless a key is NULL, has a NULL inside, or comes twice in one row.
pub fn checked_map(shape: Shape, keys: ArrayRef, values: ArrayRef, key_type: &Type) -> Result<ArrayRef> {
    check_not_null(&keys, key_type)?;
    map_of_distinct_keys(shape, keys, values, key_type)
}

/// As in Trino's `transform_keys`, a key may have a NULL inside.
pub(super) fn map_of_distinct_keys(
    shape: Shape,
    keys: ArrayRef,
    values: ArrayRef,
    key_type: &Type,
) -> Result<ArrayRef> {
    if keys.logical_null_count() > 0 {
        return Err(invalid_value("the key of a map cannot be NULL"));
    }
    let (encoded, mut seen) = (Keys::new(&keys, key_type)?, HashMap::new());
    for mut range in shape.ranges().flatten().filter(|range| range.len() > 1) {
        reset(&mut seen);
        if let Some(index) = range.find(|&index| seen.insert(encoded.get(index as u32), ()).is_some()) {
            return Err(invalid_value(format!("a map cannot have the key {} twice", describe(&keys, index, key_type))));
        }
    }
    shape.map(keys, values)
}

fn check_not_null(keys: &ArrayRef, ty: &Type) -> Result<()> {
    if keys.logical_null_count() > 0 || (ty.is_nested() && equal(keys, keys, ty)?.null_count() > 0) {
        return Err(invalid_value("the key of a map cannot be NULL, or have a NULL inside"));
    }
    Ok(())
}

/// A key, for a message.
pub(super) fn describe(keys: &ArrayRef, index: usize, ty: &Type) -> String {
    let as_text = || cast_array(&keys.slice(index, 1), ty, &Type::VARCHAR, &Context::default()).ok();
    let text = can_cast(ty, &Type::VARCHAR).then(as_text).flatten();
    text.map_or_else(|| format!("of type {ty}"), |text| quoted(text.as_string_view().value(0)))
}

fn empty(call: &Invocation) -> Result<ArrayRef> {
    let nothing = || new_empty_array(&DataType::Null);
    Shape::new(std::iter::repeat_n(Some(0), call.rows()))?.map(nothing(), nothing())
}

fn from_arrays(call: &Invocation) -> Result<ArrayRef> {
    let (keys, values) = (Lists::arg(call, 0)?, Lists::arg(call, 1)?);
    let mut both = (0..call.rows()).filter_map(|row| Some((keys.get(row)?.len(), values.get(row)?.len())));
    if let Some((keys, values)) = both.find(|(keys, values)| keys != values) {
        return Err(invalid_value(format!("a map cannot be made of {keys} keys and {values} values")));
    }
    let (shape, columns) = super::arrays::side_by_side(call, 2)?;
    checked_map(shape, Arc::clone(&columns[0]), Arc::clone(&columns[1]), element_type(call.returns()))
}

/// The entries of the first argument, which is a map or an array of pairs.
pub(super) fn flatten_entries(call: &Invocation) -> Result<(Shape, ArrayRef, ArrayRef)> {
    let (shape, entries) = Lists::arg(call, 0)?.flatten(call.rows())?;
    if entries.null_count() > 0 {
        return Err(invalid_value("the entry of a map cannot be NULL"));
    }
    Ok((shape, Arc::clone(entries.as_struct().column(0)), Arc::clone(entries.as_struct().column(1))))
}

fn from_entries(call: &Invocation) -> Result<ArrayRef> {
    let (shape, keys, values) = flatten_entries(call)?;
    checked_map(shape, keys, values, element_type(call.returns()))
}

fn multimap(call: &Invocation) -> Result<ArrayRef> {
    let ((shape, keys, values), key_type) = (flatten_entries(call)?, element_type(call.returns()));
    check_not_null(&keys, key_type)?;
    let groups = Groups::new(&keys, key_type, call.rows(), |row| {
        shape.get(row).map(|range| range.start as u32..range.end as u32)
    })?;
    let indices = groups.members.iter().sorted().map(|&(_, index)| index).collect();
    let lists = Picks { shape: Shape::new(groups.sizes().into_iter().map(Some))?, indices }.list(&values)?;
    groups.firsts.shape.map(gather(&keys, &groups.firsts.indices)?, lists)
}

fn histogram(call: &Invocation) -> Result<ArrayRef> {
    let lists = Lists::arg(call, 0)?;
    let is_null = null_test(&lists.values);
    let elements = |row| Some(lists.get(row)?.filter(|&index| !is_null(index as usize)));
    let groups = Groups::new(&lists.values, element_type(call.returns()), call.rows(), elements)?;
    let counts = Int64Array::from_iter_values(groups.sizes().into_iter().map(|size| size as i64));
    groups.firsts.shape.map(gather(&lists.values, &groups.firsts.indices)?, Arc::new(counts))
}

fn part(call: &Invocation, field: usize) -> Result<ArrayRef> {
    let (shape, elements) = Lists::arg(call, 0)?.part(field).flatten(call.rows())?;
    shape.list(elements)
}

fn entries(call: &Invocation) -> Result<ArrayRef> {
    let (shape, keys, values) = flatten_entries(call)?;
    shape.list(row_array(element_type(call.returns()), vec![keys, values], None)?)
}

fn concat(call: &Invocation) -> Result<ArrayRef> {
    let all = Lists::merged(call, call.arg_count())?;
    let (keys, values) = (all[0].part(0).values, all[0].part(1).values);
    let ranges = |row| all.iter().rev().map(move |maps| maps.get(row));
    let entries = |row| ranges(row).all(|range| range.is_some()).then(|| ranges(row).flatten().flatten());
    Groups::new(&keys, element_type(call.returns()), call.rows(), entries)?.firsts.map(&keys, &values)
}

/// The equal keys within each row, numbered across all rows in the order of their first appearance.
pub(super) struct Groups {
    /// The first key of each group.
    pub firsts: Picks,
    /// The group and the index of each key.
    pub members: Vec<(u32, u32)>,
}

impl Groups {
    pub fn new<I: Iterator<Item = u32>>(
        keys: &ArrayRef,
        ty: &Type,
        rows: usize,
        indices: impl Fn(usize) -> Option<I>,
    ) -> Result<Self> {
        let keys = Keys::new(keys, ty)?;
        let (mut groups, mut members) = (HashMap::new(), Vec::new());
        let firsts = Picks::collect(rows, indices, |indices, firsts| {
            reset(&mut groups);
            for index in indices {
                let group = groups.entry(keys.get(index)).or_insert_with(|| {
                    firsts.push(index);
                    firsts.len() as u32 - 1
                });
                members.push((*group, index));
            }
            Ok(())
        })?;
        Ok(Self { firsts, members })
    }

    fn sizes(&self) -> Vec<usize> {
        let mut sizes = vec![0; self.firsts.indices.len()];
        self.members.iter().for_each(|&(group, _)| sizes[group as usize] += 1);
        sizes
    }
}
