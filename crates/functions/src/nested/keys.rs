//! Nested values in the form in which equal ones are identical, and any values as bytes that hash and sort.

use std::hash::Hash;

use arrow::array::{Array, ArrayRef};
use arrow::compute::SortOptions;
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{HashMap, Result};
use itertools::Itertools;

use super::lists::{Lists, Picks};
use super::{fields_of, row_array};
use crate::Type;
use crate::ops::{key_array, key_type};

/// Each value inside is replaced by its key, and the entries of maps are sorted.
pub fn key(array: &ArrayRef, ty: &Type) -> Result<ArrayRef> {
    match ty {
        Type::Array(element) => {
            let (shape, elements) = Lists::new(array)?.flatten(array.len())?;
            shape.list(key_array(&elements, element)?)
        }
        Type::Map(key, value) => {
            let maps = Lists::new(array)?;
            let (keys, values) = (key_array(&maps.part(0).values, key)?, key_array(&maps.part(1).values, value)?);
            Keys::encode(&keys)?.sort(&maps, array.len())?.map(&keys, &values)
        }
        _ => {
            let fields = fields_of(array)?.into_iter().zip(ty.children()).map(|(field, ty)| key_array(&field, ty));
            row_array(&key_type(ty), fields.try_collect()?, array.nulls().cloned())
        }
    }
}

/// Equal exactly if the values are not distinct. NULL sorts last, and NaN just before it.
pub struct Keys(Rows);

impl Keys {
    pub fn new(values: &ArrayRef, ty: &Type) -> Result<Self> {
        Self::encode(&key_array(values, ty)?)
    }

    /// Of values that are keys already.
    pub fn encode(keys: &ArrayRef) -> Result<Self> {
        Self::in_order(keys, SortOptions { descending: false, nulls_first: false })
    }

    pub fn in_order(keys: &ArrayRef, order: SortOptions) -> Result<Self> {
        let converter = RowConverter::new(vec![SortField::new_with_options(keys.data_type().clone(), order)])?;
        Ok(Self(converter.convert_columns(std::slice::from_ref(keys))?))
    }

    #[inline]
    pub fn get(&self, index: u32) -> &[u8] {
        self.0.row(index as usize).data()
    }

    /// Each row's elements in order. Equal ones stay as they were.
    pub fn sort(&self, lists: &Lists, rows: usize) -> Result<Picks> {
        let sort = |range, indices: &mut Vec<u32>| {
            let start = indices.len();
            indices.extend(range);
            indices[start..].sort_by_key(|&index| {
                holdfast_interrupt::check();
                self.get(index)
            });
            Ok(())
        };
        Picks::collect(rows, |row| lists.get(row), sort)
    }
}

/// Empties a table for the next row. That takes time by its capacity, so one long row must not leave it large.
pub fn reset<K: Hash + Eq, V>(table: &mut HashMap<K, V>) {
    let used = table.len();
    table.clear();
    table.shrink_to(4 * used + 32);
}
