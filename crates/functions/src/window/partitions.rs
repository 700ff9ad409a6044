//! One [`Framed`] call over some whole partitions, which it is given first, and then asked about part by part.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, make_comparator, new_null_array};
use arrow::compute::{SortOptions, cast, interleave};
use arrow::datatypes::Int64Type;
use datafusion::common::Result;
use itertools::{Itertools, chain};

use super::forest::Forest;
use super::frame::{Current, Pieces};
use super::framed::{FILTER, Framed, Function};
use super::pages::{PageStore, Pages, last_value};
use super::sliding::Sliding;
use super::{distance, positive, tiles};

// The columns of a page. The first three are sorted. One that the call has no use for is all zeros.
/// The number of the row's group of peers.
pub const GROUP: usize = 0;
/// How many values up to the row's own are not NULL.
const PRESENT: usize = 1;
/// That of a `RANGE` with an offset.
pub const KEY: usize = 2;
pub const WANTED: usize = 3;
pub const ARGUMENTS: usize = 4;

pub struct Partitions {
    call: Framed,
    pages: Pages,
    /// Of the last row so far: its keys, its `GROUP` and its `PRESENT`.
    last: (Vec<ArrayRef>, i64, i64),
    forest: Option<Forest>,
    sliding: Option<Sliding>,
}

impl Partitions {
    /// Without a store it takes one page, of any number of partitions. With one, any number of pages of one partition.
    pub fn new(call: &Framed, store: Option<Box<dyn PageStore>>) -> Self {
        let pages = Pages::new(store, KEY + 1);
        Self { call: call.clone(), pages, last: (Vec::new(), 0, 0), forest: None, sliding: None }
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.pages.bytes()
            + self.forest.as_ref().map_or(0, Forest::bytes)
            + self.sliding.as_ref().map_or(0, Sliding::bytes)
    }

    /// Frees the cached pages and their segment trees, which are read and built again when a frame needs them.
    pub fn evict(&mut self) {
        self.pages.evict();
        if let Some(forest) = &mut self.forest {
            forest.evict();
        }
    }

    /// Adds a page of at least one row. `all` has the values of all the call's arguments.
    pub fn push(&mut self, all: &[ArrayRef]) -> Result<()> {
        let (keys, own) = (self.call.keys(all), self.call.own(all));
        let zeros: ArrayRef = Arc::new(Int64Array::from(vec![0; all[FILTER].len()]));
        let groups = if self.call.frame.needs_peers() { self.groups(keys, zeros.len())? } else { Arc::clone(&zeros) };
        let present = match self.call.function {
            Function::Pick { ignores_nulls: true, .. } | Function::Shift { ignores_nulls: true, .. } => {
                self.present(&own[0])
            }
            _ => Arc::clone(&zeros),
        };
        let key = if self.call.frame.needs_key() { Arc::clone(&keys[0]) } else { zeros };
        // The offset and the default are those of the current row.
        let kept = if matches!(self.call.function, Function::Shift { .. }) { &own[..1] } else { own };
        self.pages.push(chain![[groups, present, key, Arc::clone(&all[FILTER])], kept.iter().cloned()].collect())
    }

    fn groups(&mut self, keys: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let comparators = |earlier: &[ArrayRef]| {
            let each = earlier.iter().zip(keys).map(|(a, b)| make_comparator(a, b, SortOptions::default()));
            each.collect::<Result<Vec<_>, _>>()
        };
        let (across, within) = (comparators(&self.last.0)?, comparators(keys)?);
        let group = |row: usize| {
            let (comparators, before) = if row == 0 { (&across, 0) } else { (&within, row - 1) };
            self.last.1 += i64::from(comparators.iter().any(|compare| compare(before, row).is_ne()));
            self.last.1
        };
        let groups = Int64Array::from_iter_values((0..rows).map(group));
        self.last.0 = keys.iter().map(last_value).try_collect()?;
        Ok(Arc::new(groups))
    }

    fn present(&mut self, values: &ArrayRef) -> ArrayRef {
        let nulls = values.logical_nulls();
        let count = |row: usize| {
            self.last.2 += i64::from(nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)));
            self.last.2
        };
        Arc::new(Int64Array::from_iter_values((0..values.len()).map(count)))
    }

    /// A value for each of some rows, from `first_row` on. `partitions` has the rows of each one's partition.
    pub fn evaluate(&mut self, all: &[ArrayRef], first_row: usize, partitions: &[Range<usize>]) -> Result<ArrayRef> {
        let (offsets, limits) = ([&all[0], &all[1]], [&all[2], &all[3]]);
        let current = Current { first_row, partitions, order: self.call.first_order(), offsets, limits };
        let frames = self.call.frame.pieces(&current, &mut self.pages)?;
        match self.call.function {
            Function::Aggregate { .. } => {
                let forest = match &mut self.forest {
                    Some(forest) => forest,
                    none => none.insert(Forest::new(self.call.aggregate(all)?)),
                };
                forest.aggregate(&frames, &mut self.pages)
            }
            Function::Pick { from_end, ignores_nulls } => {
                let positions = self.call.own(all).get(1).map(AsArray::as_primitive);
                self.pick(&frames, positions, from_end, ignores_nulls)
            }
            Function::Shift { goes_forwards, ignores_nulls } => {
                self.shift(self.call.own(all), &current, goes_forwards, ignores_nulls)
            }
            Function::Tile => {
                let places = (first_row..).zip(partitions).map(|(row, rows)| (row - rows.start, rows.len()));
                tiles(&self.call.own(all)[0], places)
            }
            Function::SlidingDistinct { .. } => {
                let sliding = match &mut self.sliding {
                    Some(sliding) => sliding,
                    none => none.insert(Sliding::new(self.call.aggregate(all)?, self.call.frame)),
                };
                sliding.aggregate(frames.into_iter().map(|[rows, ..]| rows), &mut self.pages)
            }
        }
    }

    /// The nth value after each row or before it, and otherwise its default. `own` has its value, its n and that default.
    fn shift(
        &mut self,
        own: &[ArrayRef],
        current: &Current,
        goes_forwards: bool,
        ignores_nulls: bool,
    ) -> Result<ArrayRef> {
        let side = |(row, all): (usize, &Range<usize>)| {
            [if goes_forwards { row + 1..all.end } else { all.start..row }, 0..0, 0..0]
        };
        let sides = (current.first_row..).zip(current.partitions).map(side).collect_vec();
        let sides = if ignores_nulls { self.among_present(&sides)? } else { sides };
        let offsets = own.get(1).map(AsArray::as_primitive::<Int64Type>);
        let (mut picked, mut sources) = (Vec::new(), Vec::new());
        for (at, [mut candidates, ..]) in sides.into_iter().enumerate() {
            let rows = offsets.map_or(Ok(1), |offsets| distance(offsets.is_valid(at).then(|| offsets.value(at))))?;
            let place = rows.checked_sub(1).and_then(|skipped| match goes_forwards {
                true => candidates.nth(skipped),
                false => candidates.nth_back(skipped),
            });
            picked.push(place);
            sources.push((
                if place.is_some() {
                    0
                } else if rows == 0 {
                    1
                } else {
                    2
                },
                at,
            ));
        }
        let others = self.values(picked, ignores_nulls)?;
        let defaults = match own.get(2) {
            Some(defaults) => cast(defaults, others.data_type())?,
            None => new_null_array(others.data_type(), sources.len()),
        };
        Ok(interleave(&[&others, &own[0], &defaults], &sources)?)
    }

    /// The first, the last or the nth value of each frame.
    fn pick(
        &mut self,
        frames: &[Pieces],
        positions: Option<&Int64Array>,
        from_end: bool,
        ignores_nulls: bool,
    ) -> Result<ArrayRef> {
        let among_present = ignores_nulls.then(|| self.among_present(frames)).transpose()?;
        let pick = |(row, (rows, candidates)): (usize, (&Pieces, &Pieces))| {
            let mut candidates = candidates.iter().cloned().flatten();
            Ok(match positions {
                _ if from_end => candidates.next_back(),
                None => candidates.next(),
                Some(positions) if positions.is_null(row) || rows.iter().all(Range::is_empty) => None,
                Some(positions) => candidates.nth(positive(positions.value(row), "a position")? - 1),
            })
        };
        let picked = frames.iter().zip(among_present.as_deref().unwrap_or(frames)).enumerate().map(pick);
        let picked = picked.collect::<Result<Vec<_>>>()?;
        self.values(picked, ignores_nulls)
    }

    /// Those of the rows with these numbers. If it ignores NULLs, only the rows that have a value are numbered.
    fn values(&mut self, mut picked: Vec<Option<usize>>, ignores_nulls: bool) -> Result<ArrayRef> {
        if ignores_nulls {
            let earlier = Int64Array::from_iter_values(picked.iter().flatten().map(|place| *place as i64));
            let anywhere = vec![0..self.pages.rows(); earlier.len()];
            let rows = self.pages.search((PRESENT, SortOptions::default()), &earlier, Ordering::Greater, &anywhere)?;
            picked.iter_mut().flatten().zip(rows).for_each(|(place, row)| *place = row);
        }
        self.pages.take(ARGUMENTS, picked.into_iter())
    }

    /// The frames, if only the rows that have a value were numbered.
    fn among_present(&mut self, frames: &[Pieces]) -> Result<Vec<Pieces>> {
        let edges = frames.iter().flatten().flat_map(|rows| [rows.start, rows.end]);
        let before = self.pages.take(PRESENT, edges.map(|edge| edge.checked_sub(1)))?;
        let before = before.as_primitive::<Int64Type>().iter().map(|count| count.unwrap_or(0) as usize);
        Ok(before.tuples().map(|(start, end)| start..end).tuples().map(|(a, b, c)| [a, b, c]).collect())
    }
}
