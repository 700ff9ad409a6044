//! Aggregates that keep something for each distinct key: maps, histograms and the commonest values.

use std::cmp::Reverse;
use std::fmt::Debug;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, MapArray};
use datafusion::common::Result;
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::function::{Aggregate, Repeatable, Setup};
use super::key_table::{Hash, KeyTable};
use super::small_bytes::SmallBytes;
use super::state::State;
use super::values::{Encoded, decode_one, decode_or_null, entry_types, lists, maps, type_of};
use crate::error::invalid_value;
use crate::{Type, ops};

pub fn functions() -> Vec<Aggregate> {
    vec![
        Aggregate::new("histogram", |types| Type::map(types[0].clone(), Type::Bigint), histogram)
            .repeatable(Repeatable::IfPlain),
        Aggregate::new("mode", |types| types[0].clone(), mode).heeding_order().repeatable(Repeatable::IfPlain),
        Aggregate::new("approx_most_frequent", |types| Type::map(types[1].clone(), Type::Bigint), Frequent::finish),
        Aggregate::new("map_agg", |types| Type::map(types[0].clone(), types[1].clone()), first_values).sorting_rows(),
        Aggregate::new("map_union", |types| types[0].clone(), Union::finish).sorting_rows(),
        Aggregate::new("multimap_agg", |types| Type::map(types[0].clone(), Type::array(types[1].clone())), all_values)
            .sorting_rows(),
    ]
}

/// What is kept for a key. The default is that of no rows.
trait Tally: Clone + Debug + Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Gives by how many bytes it grew.
    fn add(&mut self, value: &[u8]) -> usize;

    fn merge(&mut self, later: &Self) -> usize;
}

impl Tally for i64 {
    fn add(&mut self, _: &[u8]) -> usize {
        Tally::merge(self, &1)
    }

    fn merge(&mut self, later: &Self) -> usize {
        *self += later;
        0
    }
}

/// The first value. No encoded value is empty.
impl Tally for ByteBuf {
    fn add(&mut self, value: &[u8]) -> usize {
        let value = if self.is_empty() { value } else { &[] };
        self.extend_from_slice(value);
        value.len()
    }

    fn merge(&mut self, later: &Self) -> usize {
        self.add(later)
    }
}

impl Tally for Vec<ByteBuf> {
    fn add(&mut self, value: &[u8]) -> usize {
        self.push(ByteBuf::from(value));
        2 * size_of::<ByteBuf>() + value.len()
    }

    fn merge(&mut self, later: &Self) -> usize {
        later.iter().map(|value| self.add(value)).sum()
    }
}

/// NULL is no key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Table<T> {
    /// By the form under which keys are equal; with the key as it first came, or nothing if that is the same.
    entries: KeyTable<(SmallBytes, T)>,
    bytes: usize,
}

struct Entries {
    keys: Encoded,
    hashes: Vec<Hash>,
    /// `None` if the keys can be decoded themselves.
    shown_keys: Option<Encoded>,
    values: Option<Encoded>,
}

impl Entries {
    fn new(keys: &ArrayRef, values: Option<&ArrayRef>) -> Result<Self> {
        let encode = |column| Encoded::values(std::slice::from_ref(column));
        let (shown_keys, values) = (encode(keys)?, values.map(encode).transpose()?);
        let (rows, differ) = (keys.len(), keys.data_type().is_nested() || ops::has_key(&type_of(keys.data_type())?));
        let (keys, shown_keys) = if differ { (Encoded::key(keys)?, Some(shown_keys)) } else { (shown_keys, None) };
        Ok(Self { hashes: (0..rows).map(|row| Hash::of(keys.at(row))).collect(), keys, shown_keys, values })
    }
}

impl<T: Tally> Table<T> {
    fn change(&mut self, hash: Hash, key: &[u8], shown_key: &[u8], change: impl FnOnce(&mut T) -> usize) {
        self.bytes += match self.entries.get_mut(hash, key) {
            Some((_, tally)) => change(tally),
            None => {
                let mut tally = T::default();
                let (key, shown_key) = (SmallBytes::new(key), SmallBytes::new(shown_key));
                let bytes = change(&mut tally) + key.heap_bytes() + shown_key.heap_bytes();
                self.entries.insert(hash, key, (shown_key, tally));
                bytes
            }
        };
    }

    /// Each key as it first came, with its tally. They are sorted, so that no result depends on the order of the rows.
    fn in_order(&self) -> impl DoubleEndedIterator<Item = (&[u8], &T)> {
        let entries = self.entries.iter().map(|(key, rest)| (&key[..], rest)).sorted_unstable_by(|a, b| {
            holdfast_interrupt::check();
            a.0.cmp(b.0)
        });
        entries.map(|(key, (shown_key, tally))| (if shown_key.is_empty() { key } else { shown_key }, tally))
    }

    /// `values` is given the tallies of all the tables.
    fn to_maps(tables: &[Self], setup: &Setup, values: impl Fn(Vec<&T>) -> Result<ArrayRef>) -> Result<ArrayRef> {
        let (keys, tallies): (Vec<_>, _) = tables.iter().flat_map(Self::in_order).unzip();
        let keys = decode_one(entry_types(&setup.result)?[0], keys)?;
        maps(&setup.result, tables.iter().map(|table| table.entries.len()), [keys, values(tallies)?])
    }
}

impl<T: Tally> State for Table<T> {
    type Batch = Entries;

    const IS_SMALL: bool = false;

    fn read(columns: &[ArrayRef], setup: &Setup) -> Result<Entries> {
        Entries::new(&columns[0], columns[..setup.arguments.len()].get(1))
    }

    fn add(&mut self, entries: &Entries, row: usize) -> Result<()> {
        if let Some(key) = entries.keys.unless_null(row) {
            let [shown_key, value] =
                [&entries.shown_keys, &entries.values].map(|part| part.as_ref().map_or(&[][..], |part| part.at(row)));
            self.change(entries.hashes[row], key, shown_key, |tally| tally.add(value));
        }
        Ok(())
    }

    fn prefetch(&self, entries: &Entries, row: usize) {
        self.entries.prefetch(entries.hashes[row]);
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        for (key, (shown_key, more)) in later.entries.iter() {
            self.change(Hash::of(key), key, shown_key, |tally| tally.merge(more));
        }
        Ok(())
    }

    fn heap_bytes(&self) -> usize {
        self.bytes + self.entries.heap_bytes()
    }
}

fn histogram(tables: &[Table<i64>], setup: &Setup) -> Result<ArrayRef> {
    Table::to_maps(tables, setup, |counts| Ok(Arc::new(Int64Array::from_iter_values(counts.into_iter().copied()))))
}

/// Of values that are as common, the first in the call's order, or the least.
fn mode(tables: &[Table<i64>], setup: &Setup) -> Result<ArrayRef> {
    let modes = tables.iter().map(|table| match setup.is_descending() {
        true => table.in_order().max_by_key(|(_, count)| *count),
        false => table.in_order().rev().max_by_key(|(_, count)| *count),
    });
    decode_or_null(&setup.result, modes.map(|mode| Some(mode?.0)))
}

fn first_values(tables: &[Table<ByteBuf>], setup: &Setup) -> Result<ArrayRef> {
    let value_type = entry_types(&setup.result)?[1];
    Table::to_maps(tables, setup, |values| decode_one(value_type, values.iter().map(|value| &value[..])))
}

fn all_values(tables: &[Table<Vec<ByteBuf>>], setup: &Setup) -> Result<ArrayRef> {
    Table::to_maps(tables, setup, |of_keys| {
        let values = decode_one(&setup.arguments[1], of_keys.iter().copied().flatten().map(|value| &value[..]))?;
        lists(entry_types(&setup.result)?[1], of_keys.into_iter().map(Vec::len), values)
    })
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Union(Table<ByteBuf>);

impl Union {
    fn finish(unions: &[Self], setup: &Setup) -> Result<ArrayRef> {
        first_values(&unions.iter().map(|union| union.0.clone()).collect_vec(), setup)
    }
}

impl State for Union {
    type Batch = (MapArray, Entries);

    const IS_SMALL: bool = false;

    fn read(arguments: &[ArrayRef], _: &Setup) -> Result<Self::Batch> {
        let maps = arguments[0].as_map();
        Ok((maps.clone(), Entries::new(maps.keys(), Some(maps.values()))?))
    }

    fn add(&mut self, (maps, entries): &Self::Batch, row: usize) -> Result<()> {
        let span = if maps.is_valid(row) { maps.value_offsets()[row]..maps.value_offsets()[row + 1] } else { 0..0 };
        span.into_iter().try_for_each(|entry| self.0.add(entries, entry as usize))
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        self.0.merge(&later.0)
    }

    fn heap_bytes(&self) -> usize {
        self.0.heap_bytes()
    }
}

/// Misra and Gries' summary: exact up to `capacity` distinct values, and then short by at most rows / capacity.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Frequent {
    buckets: usize,
    capacity: usize,
    counts: Table<i64>,
}

impl Frequent {
    fn finish(states: &[Self], setup: &Setup) -> Result<ArrayRef> {
        let commonest = |state: &Self| {
            let entries =
                state.counts.entries.iter().sorted_unstable_by_key(|(key, (_, count))| (Reverse(*count), *key));
            Table { entries: entries.take(state.buckets).map(|(a, b)| (a.clone(), b.clone())).collect(), bytes: 0 }
        };
        histogram(&states.iter().map(commonest).collect_vec(), setup)
    }

    fn shrink(&mut self) {
        if self.counts.entries.len() <= self.capacity.max(self.buckets).saturating_mul(2) {
            return;
        }
        let mut counts = self.counts.entries.iter().map(|(_, (_, count))| Reverse(*count)).collect_vec();
        let Reverse(least) = *counts.select_nth_unstable(self.capacity.max(self.buckets)).1;
        self.counts.entries.retain(|(_, count)| {
            *count -= least;
            *count > 0
        });
        self.counts.bytes =
            self.counts.entries.iter().map(|(key, (shown_key, _))| key.heap_bytes() + shown_key.heap_bytes()).sum();
    }
}

impl State for Frequent {
    type Batch = (Int64Array, Entries, Int64Array);

    const IS_SMALL: bool = false;

    fn read(arguments: &[ArrayRef], _: &Setup) -> Result<Self::Batch> {
        let values = Entries::new(&arguments[1], None)?;
        Ok((arguments[0].as_primitive().clone(), values, arguments[2].as_primitive().clone()))
    }

    fn add(&mut self, (buckets, values, capacities): &Self::Batch, row: usize) -> Result<()> {
        if buckets.is_null(row) || capacities.is_null(row) || values.keys.unless_null(row).is_none() {
            return Ok(());
        }
        let (buckets @ 2.., capacity @ 1..) = (buckets.value(row), capacities.value(row)) else {
            return Err(invalid_value("approx_most_frequent needs at least two buckets, and a positive capacity"));
        };
        (self.buckets, self.capacity) = (buckets as usize, capacity as usize);
        self.shrink();
        self.counts.add(values, row)
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        (self.buckets, self.capacity) = (self.buckets.max(later.buckets), self.capacity.max(later.capacity));
        self.shrink();
        self.counts.merge(&later.counts)
    }

    fn heap_bytes(&self) -> usize {
        self.counts.heap_bytes()
    }
}
