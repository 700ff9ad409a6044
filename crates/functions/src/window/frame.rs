//! The rows of a frame whose offsets may differ from row to row, and from which rows may be excluded.

use std::cmp::Ordering;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, make_comparator};
use arrow::compute::SortOptions;
use arrow::compute::kernels::cmp;
use arrow::datatypes::Int64Type;
use datafusion::common::{Result, ScalarValue};
use serde::{Deserialize, Serialize};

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

/// What a frame is computed from, for all the rows of one partition.
pub struct Columns<'a> {
    /// Those of the window's `ORDER BY`.
    pub keys: Vec<(&'a ArrayRef, SortOptions)>,
    /// Of the start and of the end.
    pub offsets: [&'a ArrayRef; 2],
    /// For a `RANGE`, the key with each offset applied.
    pub limits: [&'a ArrayRef; 2],
}

/// The rows before what is excluded, the current row if only its ties are, and the rows after. Each may be empty.
pub type Pieces = [Range<usize>; 3];

impl Frame {
    /// One for each row.
    pub fn pieces(self, columns: &Columns, rows: usize) -> Result<Vec<Pieces>> {
        let peers = Peers::of(&columns.keys, rows)?;
        let (starts, ends) = (self.edges(0, columns, &peers)?, self.edges(1, columns, &peers)?);
        let pieces = (0..rows).map(|row| {
            let (start, end) = (starts[row], ends[row].max(starts[row]));
            let within = |rows: Range<usize>| rows.start.clamp(start, end)..rows.end.clamp(start, end);
            let (excluded, kept) = match self.exclusion {
                Exclusion::NoOthers => (end..end, end..end),
                Exclusion::CurrentRow => (within(row..row + 1), end..end),
                Exclusion::Group => (within(peers.around(row)), end..end),
                Exclusion::Ties => (within(peers.around(row)), within(row..row + 1)),
            };
            [start..excluded.start, kept, excluded.end..end]
        });
        Ok(pieces.collect())
    }

    /// For each row, its frame's first row if `side` is 0, and the one after its last if `side` is 1.
    fn edges(self, side: usize, columns: &Columns, peers: &Peers) -> Result<Vec<usize>> {
        let (bound, rows) = ([self.start, self.end][side], peers.groups.len());
        if matches!(bound, Bound::Preceding | Bound::Following) {
            check_offsets(columns.offsets[side])?;
        }
        let moved = |position: usize, row: usize| {
            let offset = || columns.offsets[side].as_primitive::<Int64Type>().value(row) as usize;
            match bound {
                Bound::Preceding => (position + side).saturating_sub(offset()),
                Bound::Following => (position + side).saturating_add(offset()),
                _ => position + side,
            }
        };
        Ok(match (bound, self.units) {
            (Bound::Unbounded, _) => vec![side * rows; rows],
            (_, Units::Rows) => (0..rows).map(|row| moved(row, row).min(rows)).collect(),
            (Bound::CurrentRow, _) | (_, Units::Groups) => {
                (0..rows).map(|row| peers.start_of(moved(peers.groups[row], row))).collect()
            }
            (_, Units::Range) => {
                let (keys, options) = columns.keys[0];
                let compare = make_comparator(keys, columns.limits[side], options)?;
                let beyond = [Ordering::Equal, Ordering::Greater][side];
                let edge = |row| peers.start_of(peers.starts.partition_point(|first| compare(*first, row) < beyond));
                (0..rows).map(edge).collect()
            }
        })
    }
}

fn check_offsets(offsets: &ArrayRef) -> Result<()> {
    let zero = ScalarValue::new_zero(offsets.data_type())?.to_scalar()?;
    if offsets.logical_null_count() > 0 || cmp::lt(offsets, &zero)?.has_true() {
        return Err(invalid_value("the offset of a frame must be neither NULL nor negative"));
    }
    Ok(())
}

/// The runs of rows whose keys are equal.
struct Peers {
    /// The first row of each group.
    starts: Vec<usize>,
    /// The group of each row.
    groups: Vec<usize>,
}

impl Peers {
    fn of(keys: &[(&ArrayRef, SortOptions)], rows: usize) -> Result<Self> {
        let orders = keys.iter().map(|(keys, options)| make_comparator(keys, keys, *options));
        let orders = orders.collect::<Result<Vec<_>, _>>()?;
        let (mut starts, mut groups) = (Vec::new(), Vec::with_capacity(rows));
        for row in 0..rows {
            if row == 0 || orders.iter().any(|order| order(row - 1, row).is_ne()) {
                starts.push(row);
            }
            groups.push(starts.len() - 1);
        }
        Ok(Self { starts, groups })
    }

    /// Past the last group, the end of the partition.
    fn start_of(&self, group: usize) -> usize {
        self.starts.get(group).copied().unwrap_or(self.groups.len())
    }

    fn around(&self, row: usize) -> Range<usize> {
        self.start_of(self.groups[row])..self.start_of(self.groups[row] + 1)
    }
}
