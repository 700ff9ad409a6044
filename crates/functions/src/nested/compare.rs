//! Comparisons of arrays, maps and rows. They are NULL only if a NULL inside could change the answer.

use std::cmp::Ordering;

use arrow::array::{Array, ArrayRef, BooleanArray, make_comparator};
use arrow::compute::{SortOptions, not};
use datafusion::common::Result;
use itertools::Itertools;

use super::fields_of;
use super::keys::Keys;
use super::lists::{Lists, Picks, Shape, gather, null_test};
use crate::Type;
use crate::ops::{Comparison, compare_arrays, key_array};

/// Of two columns of one type and length.
pub fn compare(comparison: Comparison, left: &ArrayRef, right: &ArrayRef, ty: &Type) -> Result<BooleanArray> {
    match comparison {
        Comparison::Eq => equal(left, right, ty),
        Comparison::NotEq => Ok(not(&equal(left, right, ty)?)?),
        _ => Ok(order(left, right, ty)?.into_iter().map(|order| Some(comparison.accepts(order?))).collect()),
    }
}

/// SQL's `=`, for any type.
pub fn equal(left: &ArrayRef, right: &ArrayRef, ty: &Type) -> Result<BooleanArray> {
    let rows = 0..left.len();
    let at = |outcomes: &BooleanArray, index: usize| outcomes.is_valid(index).then(|| outcomes.value(index));
    Ok(match ty {
        Type::Array(element) => {
            let pairs = Pairs::new(left, right)?;
            let equal = equal(&pairs.left, &pairs.right, element)?;
            let row =
                |row| all(pairs.shape.get(row)?.map(|pair| at(&equal, pair)).chain([Some(pairs.lengths[row].is_eq())]));
            rows.map(row).collect()
        }
        Type::Map(key, value) => {
            let sorted = |maps: &ArrayRef| {
                let lists = Lists::new(maps)?;
                Keys::new(&lists.part(0).values, key)?.sort(&lists, maps.len())?.list(&lists.values)
            };
            let entry = Type::anonymous_row([key.as_ref().clone(), value.as_ref().clone()]);
            equal(&sorted(left)?, &sorted(right)?, &Type::array(entry))?
        }
        Type::Row(_) => {
            let fields = by_field(left, right, ty, equal)?;
            rows.map(|row| all(fields.iter().map(|field| at(field, row)))).collect()
        }
        _ => compare_arrays(Comparison::Eq, left, right, ty)?,
    })
}

/// `AND`, with its three values.
pub fn all(outcomes: impl Iterator<Item = Option<bool>>) -> Option<bool> {
    let mut so_far = Some(true);
    for outcome in outcomes {
        match outcome {
            Some(false) => return outcome,
            Some(true) => {}
            None => so_far = None,
        }
    }
    so_far
}

/// By the first part that differs. `None` if a NULL comes before it. NaN is the greatest number here.
fn order(left: &ArrayRef, right: &ArrayRef, ty: &Type) -> Result<Vec<Option<Ordering>>> {
    let rows = 0..left.len();
    let differs = |order: &Option<Ordering>| *order != Some(Ordering::Equal);
    Ok(match ty {
        Type::Unknown => vec![None; left.len()],
        Type::Array(element) => {
            let pairs = Pairs::new(left, right)?;
            let orders = order(&pairs.left, &pairs.right, element)?;
            let row =
                |row| orders[pairs.shape.get(row)?].iter().copied().find(differs).unwrap_or(Some(pairs.lengths[row]));
            rows.map(row).collect()
        }
        Type::Row(_) => {
            let fields = by_field(left, right, ty, order)?;
            rows.map(|row| fields.iter().map(|field| field[row]).find(differs).unwrap_or(Some(Ordering::Equal)))
                .collect()
        }
        _ => {
            let compare = make_comparator(&key_array(left, ty)?, &key_array(right, ty)?, SortOptions::default())?;
            let (left_is_null, right_is_null) = (null_test(left), null_test(right));
            rows.map(|row| (!left_is_null(row) && !right_is_null(row)).then(|| compare(row, row))).collect()
        }
    })
}

/// The fields of a NULL row are NULL, so such a row needs no case of its own.
fn by_field<T>(
    left: &ArrayRef,
    right: &ArrayRef,
    ty: &Type,
    compare: fn(&ArrayRef, &ArrayRef, &Type) -> Result<T>,
) -> Result<Vec<T>> {
    let fields = itertools::izip!(fields_of(left)?, fields_of(right)?, ty.children());
    fields.map(|(left, right, ty)| compare(&left, &right, ty)).collect()
}

/// The elements of two columns of arrays side by side, as far as both go.
struct Pairs {
    shape: Shape,
    left: ArrayRef,
    right: ArrayRef,
    lengths: Vec<Ordering>,
}

impl Pairs {
    fn new(left: &ArrayRef, right: &ArrayRef) -> Result<Self> {
        let (rows, left, right) = (left.len(), Lists::new(left)?, Lists::new(right)?);
        let common =
            |own: &Lists, other: &Lists| Picks::of(rows, |row| Some(own.get(row)?.take(other.get(row)?.len())));
        let (left_picks, right_picks) = (common(&left, &right)?, common(&right, &left)?);
        let length = |lists: &Lists, row| lists.get(row).map(|range| range.len());
        Ok(Self {
            left: gather(&left.values, &left_picks.indices)?,
            right: gather(&right.values, &right_picks.indices)?,
            shape: left_picks.shape,
            lengths: (0..rows).map(|row| length(&left, row).cmp(&length(&right, row))).collect_vec(),
        })
    }
}
