//! Aggregates that keep something for each distinct key: maps, histograms and the commonest values.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, MapArray};
use datafusion::common::Result;
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use super::function::{Aggregate, Repeatable, Setup};
use super::state::State;
use super::values::{Encoded, decode_one, decode_or_null, entry_types, lists, maps};
use crate::Type;
use crate::error::invalid_value;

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

/// In the order of the keys, so that it does not depend on the order of the rows. NULL is no key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Table<T> {
    /// By the form under which keys are equal; with the key as it first came.
    entries: BTreeMap<ByteBuf, (ByteBuf, T)>,
    bytes: usize,
}

struct Entries {
    keys: Encoded,
    shown_keys: Encoded,
    values: Option<Encoded>,
}

impl Entries {
    fn new(keys: &ArrayRef, values: Option<&ArrayRef>) -> Result<Self> {
        let encode = |column| Encoded::values(std::slice::from_ref(column));
        Ok(Self { keys: Encoded::key(keys)?, shown_keys: encode(keys)?, values: values.map(encode).transpose()? })
    }
}

impl<T: Tally> Table<T> {
    /// A tree's nodes are half full at worst, and the first has room for eleven entries.
    const ENTRY_BYTES: usize = 2 * size_of::<(ByteBuf, ByteBuf, T)>();

    fn change(&mut self, key: &[u8], shown_key: &[u8], change: impl FnOnce(&mut T) -> usize) {
        self.bytes += match self.entries.get_mut(Bytes::new(key)) {
            Some((_, tally)) => change(tally),
            None => {
                let mut tally = T::default();
                let bytes = change(&mut tally) + key.len() + shown_key.len();
                self.entries.insert(ByteBuf::from(key), (ByteBuf::from(shown_key), tally));
                bytes
            }
        };
    }

    fn tallies(tables: &[Self]) -> impl Iterator<Item = &T> {
        tables.iter().flat_map(|table| table.entries.values().map(|(_, tally)| tally))
    }

    fn to_maps(tables: &[Self], values: ArrayRef, setup: &Setup) -> Result<ArrayRef> {
        let keys = tables.iter().flat_map(|table| table.entries.values().map(|(key, _)| &key[..]));
        let keys = decode_one(entry_types(&setup.result)?[0], keys)?;
        maps(&setup.result, tables.iter().map(|table| table.entries.len()), [keys, values])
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
            let value = entries.values.as_ref().map_or(&[][..], |values| values.at(row));
            self.change(key, entries.shown_keys.at(row), |tally| tally.add(value));
        }
        Ok(())
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        for (key, (shown_key, more)) in &later.entries {
            self.change(key, shown_key, |tally| tally.merge(more));
        }
        Ok(())
    }

    fn heap_bytes(&self) -> usize {
        self.bytes + if self.entries.is_empty() { 0 } else { self.entries.len().max(6) * Self::ENTRY_BYTES }
    }
}

fn histogram(tables: &[Table<i64>], setup: &Setup) -> Result<ArrayRef> {
    Table::to_maps(tables, Arc::new(Int64Array::from_iter_values(Table::tallies(tables).copied())), setup)
}

/// Of values that are as common, the first in the call's order, or the least.
fn mode(tables: &[Table<i64>], setup: &Setup) -> Result<ArrayRef> {
    let is_descending = setup.is_descending();
    let modes = tables.iter().map(|table| {
        let mut entries = table.entries.values();
        let in_order = std::iter::from_fn(|| if is_descending { entries.next_back() } else { entries.next() });
        in_order.min_by_key(|(_, count)| Reverse(*count)).map(|(value, _)| &value[..])
    });
    decode_or_null(&setup.result, modes)
}

fn first_values(tables: &[Table<ByteBuf>], setup: &Setup) -> Result<ArrayRef> {
    let values = decode_one(entry_types(&setup.result)?[1], Table::tallies(tables).map(|value| &value[..]))?;
    Table::to_maps(tables, values, setup)
}

fn all_values(tables: &[Table<Vec<ByteBuf>>], setup: &Setup) -> Result<ArrayRef> {
    let values = decode_one(&setup.arguments[1], Table::tallies(tables).flatten().map(|value| &value[..]))?;
    let values = lists(entry_types(&setup.result)?[1], Table::tallies(tables).map(Vec::len), values)?;
    Table::to_maps(tables, values, setup)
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
            let entries = state.counts.entries.iter().sorted_by_key(|(_, (_, count))| Reverse(*count));
            Table { entries: entries.take(state.buckets).map(|(a, b)| (a.clone(), b.clone())).collect(), bytes: 0 }
        };
        histogram(&states.iter().map(commonest).collect_vec(), setup)
    }

    fn shrink(&mut self) {
        if self.counts.entries.len() <= self.capacity.max(self.buckets).saturating_mul(2) {
            return;
        }
        let mut counts = self.counts.entries.values().map(|(_, count)| Reverse(*count)).collect_vec();
        let Reverse(least) = *counts.select_nth_unstable(self.capacity.max(self.buckets)).1;
        self.counts.entries.retain(|_, (_, count)| {
            *count -= least;
            *count > 0
        });
        self.counts.bytes = self.counts.entries.iter().map(|(key, (shown_key, _))| key.len() + shown_key.len()).sum();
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
