//! Aggregates that pick rows: any one, the first or last, and the one or the `n` with the least or greatest key.

use std::collections::BinaryHeap;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use datafusion::common::Result;
use serde::{Deserialize, Serialize};

use super::function::{Aggregate, Repeatable, Setup};
use super::small_bytes::SmallBytes;
use super::state::State;
use super::values::{Encoded, decode_one, decode_or_null, lists};
use crate::Type;
use crate::error::invalid_value;

/// As in Trino.
const MAX_COUNT: i64 = 10_000;

const LEAST: u8 = 0;
const GREATEST: u8 = 1;
const ANY: u8 = 2;
const FIRST: u8 = 3;
const LAST: u8 = 4;
/// Of values that SQL takes for equal, it picks the same in any order.
const GREATEST_BITS: u8 = 5;

pub fn functions() -> Vec<Aggregate> {
    let (same, array) = (|types: &[Type]| types[0].clone(), |types: &[Type]| Type::array(types[0].clone()));
    vec![
        Aggregate::new("min_by", same, Pick::<LEAST>::finish),
        Aggregate::new("max_by", same, Pick::<GREATEST>::finish),
        Aggregate::new("arbitrary", same, Pick::<ANY>::finish),
        Aggregate::new("greatest_bits", same, Pick::<GREATEST_BITS>::finish).repeatable(Repeatable::Always),
        Aggregate::new("first", same, Pick::<FIRST>::finish).heeding_order(),
        Aggregate::new("last", same, Pick::<LAST>::finish).heeding_order(),
        Aggregate::new("least_n", array, Top::<LEAST>::finish),
        Aggregate::new("greatest_n", array, Top::<GREATEST>::finish),
    ]
}

/// The least bytes win. NaN loses either way, as it does in `min` and `max`.
fn ranks(keys: &ArrayRef, choice: u8) -> Result<Encoded> {
    if choice == GREATEST { Encoded::greatest_first(keys) } else { Encoded::key(keys) }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Candidate {
    rank: SmallBytes,
    value: SmallBytes,
}

impl Candidate {
    fn new(rank: &[u8], value: &[u8]) -> Self {
        Self { rank: SmallBytes::new(rank), value: SmallBytes::new(value) }
    }

    fn heap_bytes(&self) -> usize {
        self.rank.heap_bytes() + self.value.heap_bytes()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Pick<const CHOICE: u8>(Option<Candidate>);

impl<const CHOICE: u8> Pick<CHOICE> {
    fn finish(states: &[Self], setup: &Setup) -> Result<ArrayRef> {
        decode_or_null(&setup.result, states.iter().map(|pick| Some(&pick.0.as_ref()?.value[..])))
    }

    fn offer(&mut self, rank: &[u8], value: &[u8]) {
        let wins = |held: &Candidate| match CHOICE {
            GREATEST_BITS => *value > *held.value,
            // No row has a rank. To compare empty slices is slow, since glibc then loads from an address that is not mapped.
            _ if rank.is_empty() && held.rank.is_empty() => CHOICE == LAST,
            LAST => *rank >= *held.rank,
            _ => *rank < *held.rank,
        };
        if self.0.as_ref().is_none_or(wins) {
            self.0 = Some(Candidate::new(rank, value));
        }
    }
}

impl<const CHOICE: u8> State for Pick<CHOICE> {
    type Batch = (Encoded, Option<Encoded>);

    const IS_SMALL: bool = true;

    fn read(columns: &[ArrayRef], setup: &Setup) -> Result<Self::Batch> {
        let ranks = match (CHOICE, &columns[1..]) {
            (_, []) => None,
            (FIRST | LAST, order) => Some(Encoded::new(order, setup.order.iter().copied())?),
            (_, [keys, ..]) => Some(ranks(keys, CHOICE)?),
        };
        Ok((Encoded::values(&columns[..1])?, ranks))
    }

    fn add(&mut self, (values, ranks): &Self::Batch, row: usize) -> Result<()> {
        let rank = match (CHOICE, ranks) {
            (ANY, _) => values.unless_null(row).map(|_| &[][..]),
            (_, None) => Some(&[][..]),
            (FIRST | LAST, Some(ranks)) => Some(ranks.at(row)),
            (_, Some(ranks)) => ranks.unless_null(row),
        };
        rank.into_iter().for_each(|rank| self.offer(rank, values.at(row)));
        Ok(())
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        later.0.iter().for_each(|later| self.offer(&later.rank, &later.value));
        Ok(())
    }

    fn heap_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, Candidate::heap_bytes)
    }
}

/// Takes a value, its key unless it is its own, and how many to keep.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Top<const CHOICE: u8> {
    count: usize,
    /// The worst on top.
    best: BinaryHeap<Candidate>,
    candidate_bytes: usize,
}

impl<const CHOICE: u8> Top<CHOICE> {
    fn finish(states: &[Self], setup: &Setup) -> Result<ArrayRef> {
        let in_order = states.iter().flat_map(|top| itertools::sorted(&top.best));
        let values = decode_one(&setup.arguments[0], in_order.map(|candidate| &candidate.value[..]))?;
        lists(&setup.result, states.iter().map(|top| top.best.len()), values)
    }

    fn offer(&mut self, rank: &[u8], value: &[u8]) {
        if self.best.len() >= self.count {
            if self.best.peek().is_none_or(|worst| *rank >= *worst.rank) {
                return;
            }
            self.candidate_bytes -= self.best.pop().map_or(0, |worst| worst.rank.len() + worst.value.len());
        }
        self.candidate_bytes += rank.len() + value.len();
        self.best.push(Candidate::new(rank, value));
    }
}

impl<const CHOICE: u8> State for Top<CHOICE> {
    type Batch = (Encoded, Encoded, Int64Array);

    const IS_SMALL: bool = false;

    fn read(arguments: &[ArrayRef], _: &Setup) -> Result<Self::Batch> {
        let (keys, counts) = (&arguments[arguments.len() - 2], &arguments[arguments.len() - 1]);
        Ok((Encoded::values(&arguments[..1])?, ranks(keys, CHOICE)?, counts.as_primitive().clone()))
    }

    fn add(&mut self, (values, ranks, counts): &Self::Batch, row: usize) -> Result<()> {
        let Some(rank) = ranks.unless_null(row).filter(|_| counts.is_valid(row)) else { return Ok(()) };
        if self.count == 0 {
            self.count = match counts.value(row) {
                count @ 1..=MAX_COUNT => count as usize,
                count => return Err(invalid_value(format!("the count must be from 1 to {MAX_COUNT}, not {count}"))),
            };
        }
        self.offer(rank, values.at(row));
        Ok(())
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        self.count = self.count.max(later.count);
        later.best.iter().for_each(|later| self.offer(&later.rank, &later.value));
        Ok(())
    }

    fn heap_bytes(&self) -> usize {
        self.best.capacity() * size_of::<Candidate>() + self.candidate_bytes
    }
}
