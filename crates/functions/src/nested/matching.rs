//! DataFusion's functions that find, remove or replace the elements of an array that are not distinct from a value.
//! Trino has none of them.

use std::ops::Range;

use arrow::array::{Array, ArrayRef};
use datafusion::common::Result;

use super::keys::Keys;
use super::lists::{Lists, Picks, concatenate, null_test};
use crate::error::invalid_value;
use crate::kernel::Run;
use crate::{Invocation, Registry};

#[rustfmt::skip]
const FUNCTIONS: [(&str, &str, &str, Run); 10] = [
    ("list_remove", "Without the first such element. NULL if the value is.", "T -> array(T)", |call| remove(call, 1)),
    ("array_remove_n", "Without the first n such elements.", "T, bigint -> array(T)", |call| remove(call, 0)),
    ("array_remove_all", "Without all such elements.", "T -> array(T)", |call| remove(call, i64::MAX)),
    ("array_replace", "With another value for the first such element.", "T, T -> array(T)", |call| replace(call, 1)),
    ("array_replace_n", "With another value for the first n.", "T, T, bigint -> array(T)", |call| replace(call, 0)),
    ("array_replace_all", "With another value for all.", "T, T -> array(T)", |call| replace(call, i64::MAX)),
    ("array_positions", "The positions of all such elements.", "T -> array(bigint)", positions),
    ("array_indexof", "The position of the first such element, perhaps from a start; or NULL.", "T -> bigint", position),
    ("array_indexof", "", "T, bigint -> bigint", position),
    ("array_position", "", "T, bigint -> bigint", position),
];

pub fn register(registry: &mut Registry) {
    for (name, description, rest, run) in FUNCTIONS {
        registry.scalar(name, description).extension().kernel(&format!("array(T), {rest}"), run).called_on_null();
    }
}

/// The arrays in a call's first argument, and the values in its second.
struct Search {
    lists: Lists,
    /// The elements, and then the values.
    keys: Keys,
    values: usize,
}

impl Search {
    fn new(call: &Invocation) -> Result<Self> {
        let (lists, values) = (Lists::arg(call, 0)?, call.raw(1));
        let keys = Keys::new(&concatenate(&[&lists.values, values])?, call.arg_type(1))?;
        Ok(Self { lists, keys, values: values.len() })
    }

    /// Each index of a row's elements, and whether it is among the first `most` that match.
    fn marked(&self, row: usize, range: Range<u32>, mut most: i64) -> impl Iterator<Item = (u32, bool)> {
        let wanted = self.keys.get((self.lists.values.len() + row.min(self.values - 1)) as u32);
        range.map(move |index| {
            let matches = most > 0 && self.keys.get(index) == wanted;
            most -= i64::from(matches);
            (index, matches)
        })
    }

    fn positions(&self, row: usize) -> Option<impl Iterator<Item = i64>> {
        let all = self.marked(row, self.lists.get(row)?, i64::MAX).zip(1..);
        Some(all.filter_map(|((_, matches), position)| matches.then_some(position)))
    }
}

/// The argument at a position, if the call has it.
fn number_or<'a>(call: &'a Invocation, position: usize, default: i64) -> Result<impl Fn(usize) -> Option<i64> + 'a> {
    let numbers = (position < call.arg_count()).then(|| call.column::<i64>(position)).transpose()?;
    Ok(move |row| numbers.as_ref().map_or(Some(default), |numbers| numbers.get(row)))
}

fn remove(call: &Invocation, most: i64) -> Result<ArrayRef> {
    let (search, most, is_null) = (Search::new(call)?, number_or(call, 2, most)?, null_test(&call.array(1)?));
    Picks::of(call.rows(), |row| {
        let marked = search.marked(row, search.lists.get(row).filter(|_| !is_null(row))?, most(row)?);
        Some(marked.filter_map(|(index, matches)| (!matches).then_some(index)))
    })?
    .list(&search.lists.values)
}

fn replace(call: &Invocation, most: i64) -> Result<ArrayRef> {
    let (search, most, substitutes) = (Search::new(call)?, number_or(call, 3, most)?, call.raw(2));
    Picks::of(call.rows(), |row| {
        let substitute = (search.lists.values.len() + row.min(substitutes.len() - 1)) as u32;
        let marked = search.marked(row, search.lists.get(row)?, most(row)?);
        Some(marked.map(move |(index, matches)| if matches { substitute } else { index }))
    })?
    .list(&concatenate(&[&search.lists.values, substitutes])?)
}

fn positions(call: &Invocation) -> Result<ArrayRef> {
    let search = Search::new(call)?;
    call.collect(|row| Ok(search.positions(row).map(Vec::from_iter)))
}

/// Unlike Trino's `array_position`, which takes no start, it gives NULL for none, as in PostgreSQL.
fn position(call: &Invocation) -> Result<ArrayRef> {
    let (search, starts) = (Search::new(call)?, number_or(call, 2, 1)?);
    call.collect(|row| match search.positions(row).zip(starts(row)) {
        Some((_, ..1)) => Err(invalid_value("the positions of an array start at 1")),
        found => Ok(found.and_then(|(mut all, start)| all.find(|position| *position >= start))),
    })
}
