//! Arrays as sets. NULL is an element like any other here, and NaN equals NaN.

use std::ops::Range;

use arrow::array::ArrayRef;
use datafusion::common::{HashMap, Result};

use super::keys::{Keys, reset};
use super::lists::{Lists, Picks, element_type, null_test};
use crate::failure::rules::rarely;
use crate::{Invocation, Registry};

pub fn register(registry: &mut Registry) {
    let of_two = "array(T), array(T) -> array(T)";
    registry.scalar("array_distinct", "Each element once.").kernel("array(T) -> array(T)", union);
    registry.scalar("array_union", "The elements of either array, each once.").kernel(of_two, union);
    registry.scalar("array_intersect", "The elements of both arrays, each once.").kernel(of_two, intersect);
    registry.scalar("array_except", "The elements of only the first array, each once.").kernel(of_two, except);
    registry
        .scalar("arrays_overlap", "Whether two arrays share an element. NULL if they do not, but one has a NULL.")
        .fails(rarely)
        .kernel("array(T), array(T) -> boolean", overlap);
    registry
        .scalar("array_has_any", "Whether two arrays share an element, be it NULL.")
        .alias("list_has_any")
        .extension()
        .kernel("array(T), array(T) -> boolean", |call| has(call, |seen, mut wanted| wanted.any(|at| seen.has(at))));
    registry
        .scalar("array_has_all", "Whether the first array has each element of the second, be it NULL.")
        .alias("list_has_all")
        .extension()
        .kernel("array(T), array(T) -> boolean", |call| has(call, |seen, mut wanted| wanted.all(|at| seen.has(at))));
}

/// The elements of one row that have been seen.
struct Seen<'a> {
    keys: &'a Keys,
    table: HashMap<&'a [u8], ()>,
}

impl<'a> Seen<'a> {
    fn new(keys: &'a Keys) -> Self {
        Self { keys, table: HashMap::default() }
    }

    fn restart_with(&mut self, range: Range<u32>) {
        reset(&mut self.table);
        self.table.extend(range.map(|index| (self.keys.get(index), ())));
    }

    fn has(&self, index: u32) -> bool {
        self.table.contains_key(self.keys.get(index))
    }

    /// Whether it is new.
    fn insert(&mut self, index: u32) -> bool {
        self.table.insert(self.keys.get(index), ()).is_none()
    }

    /// Whether it was there.
    fn remove(&mut self, index: u32) -> bool {
        self.table.remove(self.keys.get(index)).is_some()
    }
}

/// `pick` gets the elements of both arrays of a row. If there is only one, the second has none.
fn combine(call: &Invocation, pick: fn(&mut Seen, Range<u32>, Range<u32>, &mut Vec<u32>)) -> Result<ArrayRef> {
    let all = Lists::merged(call, call.arg_count())?;
    let keys = Keys::new(&all[0].values, element_type(call.returns()))?;
    let mut seen = Seen::new(&keys);
    let input = |row| all[0].get(row).zip(all.get(1).map_or(Some(0..0), |second| second.get(row)));
    let picks = Picks::collect(call.rows(), input, |(left, right), indices| {
        pick(&mut seen, left, right, indices);
        Ok(())
    })?;
    picks.list(&all[0].values)
}

fn union(call: &Invocation) -> Result<ArrayRef> {
    combine(call, |seen, left, right, indices| {
        seen.restart_with(0..0);
        indices.extend(left.chain(right).filter(|&index| seen.insert(index)));
    })
}

/// In the order of the longer array, as in Trino.
fn intersect(call: &Invocation) -> Result<ArrayRef> {
    combine(call, |seen, left, right, indices| {
        let (longer, shorter) = if left.len() < right.len() { (right, left) } else { (left, right) };
        seen.restart_with(shorter);
        indices.extend(longer.filter(|&index| seen.remove(index)));
    })
}

fn except(call: &Invocation) -> Result<ArrayRef> {
    combine(call, |seen, left, right, indices| {
        seen.restart_with(right);
        indices.extend(left.filter(|&index| seen.insert(index)));
    })
}

/// `test` gets the elements of a row's first array, and the places of those of its second.
fn has(call: &Invocation, test: fn(&Seen, Range<u32>) -> bool) -> Result<ArrayRef> {
    let both = Lists::merged(call, 2)?;
    let keys = Keys::new(&both[0].values, element_type(call.arg_type(0)))?;
    let mut seen = Seen::new(&keys);
    call.collect(|row| {
        Ok(both[0].get(row).zip(both[1].get(row)).map(|(present, wanted)| {
            seen.restart_with(present);
            test(&seen, wanted)
        }))
    })
}

fn overlap(call: &Invocation) -> Result<ArrayRef> {
    let both = Lists::merged(call, 2)?;
    let (keys, is_null) = (Keys::new(&both[0].values, element_type(call.arg_type(0)))?, null_test(&both[0].values));
    let mut seen = Seen::new(&keys);
    call.collect(|row| {
        let Some((left, right)) = both[0].get(row).zip(both[1].get(row)) else { return Ok(None) };
        if left.is_empty() || right.is_empty() {
            return Ok(Some(false));
        }
        seen.restart_with(right.clone());
        let shares = left.clone().any(|index| !is_null(index as usize) && seen.remove(index));
        Ok((shares || !left.chain(right).any(|index| is_null(index as usize))).then_some(shares))
    })
}
