//! The rows of a frame whose offsets may differ from row to row, and from which rows may be excluded.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array};
use arrow::compute::kernels::{cmp, zip::zip};
use arrow::compute::{SortOptions, and_not, cast};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::{Result, ScalarValue};
use serde::{Deserialize, Serialize};

use super::pages::Pages;
use super::partitions::{GROUP, KEY};
use crate::error::invalid_value;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Frame {
    pub units: Units,
    pub start: Bound,
    pub end: Bound,
    pub exclusion: Exclusion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Units {
    Rows,
    Range,
    Groups,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Bound {
    Unbounded,
    Preceding,
    CurrentRow,
    Following,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Exclusion {
    NoOthers,
    CurrentRow,
    Group,
    Ties,
}

/// The consecutive rows whose frames are wanted.
pub struct Current<'a> {
    pub first_row: usize,
    /// The rows of each one's partition.
    pub partitions: &'a [Range<usize>],
    /// Of the first key of the window's `ORDER BY`.
    pub order: SortOptions,
    /// Of the start and of the end.
    pub offsets: [&'a ArrayRef; 2],
    /// For a `RANGE`, the key with each offset applied.
    pub limits: [&'a ArrayRef; 2],
}

/// The rows before what is excluded, the current row if only its ties are, and the rows after. Each may be empty.
pub type Pieces = [Range<usize>; 3];

impl Bound {
    fn has_offset(self) -> bool {
        matches!(self, Self::Preceding | Self::Following)
    }
}

impl Frame {
    pub(super) const WHOLE_PARTITION: Self =
        Self { units: Units::Rows, start: Bound::Unbounded, end: Bound::Unbounded, exclusion: Exclusion::NoOthers };

    pub(super) fn needs_peers(self) -> bool {
        matches!(self.exclusion, Exclusion::Group | Exclusion::Ties)
            || self.units == Units::Groups
            || (self.units == Units::Range && [self.start, self.end].contains(&Bound::CurrentRow))
    }

    pub(super) fn needs_key(self) -> bool {
        self.units == Units::Range && (self.start.has_offset() || self.end.has_offset())
    }

    /// One for each current row.
    pub(super) fn pieces(self, current: &Current, pages: &mut Pages) -> Result<Vec<Pieces>> {
        let (starts, ends) = (self.edges(0, current, pages)?, self.edges(1, current, pages)?);
        let mut peers = [Vec::new(), Vec::new()];
        if matches!(self.exclusion, Exclusion::Group | Exclusion::Ties) {
            let own_group = Self { units: Units::Groups, start: Bound::CurrentRow, end: Bound::CurrentRow, ..self };
            peers = [own_group.edges(0, current, pages)?, own_group.edges(1, current, pages)?];
        }
        let pieces = (0..starts.len()).map(|at| {
            let (row, start, end) = (current.first_row + at, starts[at], ends[at].max(starts[at]));
            let within = |rows: Range<usize>| rows.start.clamp(start, end)..rows.end.clamp(start, end);
            let (excluded, kept) = match self.exclusion {
                Exclusion::NoOthers => (end..end, end..end),
                Exclusion::CurrentRow => (within(row..row + 1), end..end),
                Exclusion::Group => (within(peers[0][at]..peers[1][at]), end..end),
                Exclusion::Ties => (within(peers[0][at]..peers[1][at]), within(row..row + 1)),
            };
            [start..excluded.start, kept, excluded.end..end]
        });
        Ok(pieces.collect())
    }

    /// For each row, its frame's first row if `side` is 0, and the one after its last if `side` is 1.
    fn edges(self, side: usize, current: &Current, pages: &mut Pages) -> Result<Vec<usize>> {
        let (bound, partitions) = ([self.start, self.end][side], current.partitions);
        if bound.has_offset() {
            check_offsets(current.offsets[side])?;
        }
        let offsets = current.offsets[side].as_primitive_opt::<Int64Type>().map_or(&[][..], |it| it.values());
        let moved = |position: i64, at: usize| match bound {
            Bound::Preceding => (position + side as i64).saturating_sub(offsets[at]),
            Bound::Following => (position + side as i64).saturating_add(offsets[at]),
            _ => position + side as i64,
        };
        let rows = (current.first_row..).take(partitions.len());
        match (bound, self.units) {
            (Bound::Unbounded, _) => Ok(partitions.iter().map(|rows| [rows.start, rows.end][side]).collect()),
            (_, Units::Rows) => {
                let edge = |(at, row)| (moved(row as i64, at).max(0) as usize).max(partitions[at].start);
                Ok(rows.enumerate().map(edge).zip(partitions).map(|(edge, rows)| edge.min(rows.end)).collect())
            }
            (Bound::CurrentRow, _) | (_, Units::Groups) => {
                let own = pages.take(GROUP, rows.map(Some))?;
                let own = own.as_primitive::<Int64Type>().values().iter().enumerate();
                let groups = Int64Array::from_iter_values(own.map(|(at, group)| moved(*group, at)));
                pages.search((GROUP, SortOptions::default()), &groups, Ordering::Equal, partitions)
            }
            (_, Units::Range) => {
                let beyond = [Ordering::Equal, Ordering::Greater][side];
                let goes_down = (bound == Bound::Preceding) != current.order.descending;
                let limits =
                    without_undefined_sums(current.limits[side], goes_down, || pages.take(KEY, rows.map(Some)))?;
                pages.search((KEY, current.order), &limits, beyond, partitions)
            }
        }
    }
}

/// An infinite offset reaches the infinity on its side from every number. From the other infinity their sum is NaN, though.
fn without_undefined_sums(
    limits: &ArrayRef,
    goes_down: bool,
    keys: impl FnOnce() -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    let Some(undefined) = nans(limits)? else { return Ok(Arc::clone(limits)) };
    let of_numbers = nans(&keys()?)?.map_or_else(|| Ok(undefined.clone()), |keys| and_not(&undefined, &keys))?;
    let infinity = ScalarValue::from(if goes_down { f64::NEG_INFINITY } else { f64::INFINITY });
    Ok(zip(&of_numbers, &infinity.cast_to(limits.data_type())?.to_scalar()?, limits)?)
}

/// Which of the values are NaN, if any is.
fn nans(values: &ArrayRef) -> Result<Option<BooleanArray>> {
    if !values.data_type().is_floating() {
        return Ok(None);
    }
    let values = cast(values, &DataType::Float64)?;
    Ok(Some(BooleanArray::from_unary(values.as_primitive::<Float64Type>(), f64::is_nan)).filter(BooleanArray::has_true))
}

fn check_offsets(offsets: &ArrayRef) -> Result<()> {
    let zero = ScalarValue::new_zero(offsets.data_type())?.to_scalar()?;
    if offsets.logical_null_count() > 0 || nans(offsets)?.is_some() || cmp::lt(offsets, &zero)?.has_true() {
        return Err(invalid_value("the offset of a frame must be neither NULL nor negative, nor NaN"));
    }
    Ok(())
}
