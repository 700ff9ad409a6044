//! One table of groups with its accumulators, and when a partial one gives up its rows.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::FieldRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use holdfast_functions::aggregate::{GroupCounts, group_extremes};
use holdfast_protocol::Optimization;

use super::distinct::DistinctCounts;
use super::keys::{self, Keys};

/// A table of this many groups still fits the core's own cache.
const CACHED_GROUPS: usize = 16_384;

/// By this many groups it shows whether keys will come back.
const TRIAL_GROUPS: usize = 100_000;

/// Keys, and for each function its arguments, its state or its result. The keys may be encoded.
#[derive(Clone)]
pub struct Rows {
    pub count: usize,
    pub keys: Vec<ArrayRef>,
    pub values: Vec<Vec<ArrayRef>>,
}

impl Rows {
    pub fn slice(&self, start: usize, count: usize) -> Self {
        let slice = |columns: &Vec<ArrayRef>| columns.iter().map(|column| column.slice(start, count)).collect();
        Self { count, keys: slice(&self.keys), values: self.values.iter().map(slice).collect() }
    }

    pub fn into_columns(self) -> Vec<ArrayRef> {
        self.keys.into_iter().chain(self.values.into_iter().flatten()).collect()
    }
}

#[derive(Clone, Copy)]
pub enum Terms<'a> {
    /// With each function's FILTER.
    Arguments(&'a [Option<ArrayRef>]),
    States,
}

pub struct Grouping {
    fields: Vec<FieldRef>,
    functions: Vec<Arc<AggregateFunctionExpr>>,
    /// Whether it gives states, and so may give a group more than once.
    partial: bool,
    keys: Box<dyn Keys>,
    accumulators: Vec<Box<dyn GroupsAccumulator>>,
    reservation: MemoryReservation,
    /// What a table that is full could not reserve, and what it has borrowed instead.
    lacking_bytes: usize,
    borrowed: Option<MemoryReservation>,
    /// The group of each row of the last batch.
    groups: Vec<usize>,
    /// Rows taken in since the table was last empty.
    rows: usize,
    given_up: bool,
}

impl Grouping {
    pub fn new(
        fields: Vec<FieldRef>,
        functions: Vec<Arc<AggregateFunctionExpr>>,
        partial: bool,
        reservation: MemoryReservation,
    ) -> Result<Self> {
        let (keys, accumulators) = (keys::new(&fields)?, accumulators(&functions)?);
        Ok(Self {
            fields,
            functions,
            partial,
            keys,
            accumulators,
            reservation,
            lacking_bytes: 0,
            borrowed: None,
            groups: vec![],
            rows: 0,
            given_up: false,
        })
    }

    /// A partial grouping may answer with states at any time.
    pub fn add(&mut self, rows: Rows, terms: Terms) -> Result<Option<Rows>> {
        if self.given_up {
            return self.pass(rows, terms).map(Some);
        }
        let known = self.keys.len();
        self.keys.intern(&rows.keys, rows.count, &mut self.groups)?;
        for (index, (accumulator, values)) in self.accumulators.iter_mut().zip(&rows.values).enumerate() {
            match terms {
                Terms::Arguments(filters) => {
                    let filter = filters[index].as_ref().map(|filter| filter.as_boolean());
                    accumulator.update_batch(values, &self.groups, filter, self.keys.len())?;
                }
                Terms::States => accumulator.merge_batch(values, &self.groups, self.keys.len())?,
            }
        }
        self.rows += rows.count;
        let bytes = self.keys.bytes() + self.accumulators.iter().map(|state| state.size()).sum::<usize>();
        let is_refused = self.reservation.try_resize(bytes).is_err();
        if self.partial && (is_refused || self.should_drain(known)) {
            return self.drain();
        }
        self.lacking_bytes = bytes - self.reservation.size();
        Ok(None)
    }

    pub fn groups(&self) -> usize {
        self.keys.len()
    }

    /// Whether it has been refused memory. A partial one never stays so.
    pub fn is_full(&self) -> bool {
        self.lacking_bytes > 0
    }

    /// For a full table that spilling would not help: it gets what other tasks are not using, or the task fails.
    pub fn insist(&mut self, context: &TaskContext) -> Result<()> {
        let borrow = || MemoryConsumer::new("a group").register(context.memory_pool());
        self.borrowed.get_or_insert_with(borrow).try_resize(self.lacking_bytes)
    }

    /// A table is worth its cache misses only while rows come back to the groups that were `known` before their batch.
    fn should_drain(&mut self, known: usize) -> bool {
        let groups = self.keys.len();
        if known < CACHED_GROUPS {
            return false;
        }
        let returned = self.groups.iter().filter(|group| **group < known).count() as f64 / self.groups.len() as f64;
        if groups as f64 <= 0.7 * self.rows as f64 {
            // Equal keys come in runs, as those of a sorted file do, and a small table merges them just as well.
            return returned < 0.01 && Optimization::PartialAggregateFlush.fires();
        }
        self.given_up = groups >= TRIAL_GROUPS && returned < 0.15 && Optimization::PartialAggregateBypass.fires();
        self.given_up
    }

    /// Makes each row a group of its own.
    fn pass(&self, mut rows: Rows, terms: Terms) -> Result<Rows> {
        if let Terms::Arguments(filters) = terms {
            for ((accumulator, values), filter) in self.accumulators.iter().zip(&mut rows.values).zip(filters) {
                *values = accumulator.convert_to_state(values, filter.as_ref().map(|filter| filter.as_boolean()))?;
            }
        }
        Ok(rows)
    }

    /// Gives all groups, and starts again.
    pub fn drain(&mut self) -> Result<Option<Rows>> {
        self.drain_as(self.partial)
    }

    /// The same, but as states that can be merged again.
    pub fn drain_states(&mut self) -> Result<Option<Rows>> {
        self.drain_as(true)
    }

    fn drain_as(&mut self, states: bool) -> Result<Option<Rows>> {
        let count = self.keys.len();
        if count == 0 {
            return Ok(None);
        }
        let keys = std::mem::replace(&mut self.keys, keys::new(&self.fields)?).finish()?;
        let finish = |mut accumulator: Box<dyn GroupsAccumulator>| match states {
            true => accumulator.state(EmitTo::All),
            false => Ok(vec![accumulator.evaluate(EmitTo::All)?]),
        };
        let values = std::mem::replace(&mut self.accumulators, accumulators(&self.functions)?);
        let values = values.into_iter().map(finish).collect::<Result<_>>()?;
        (self.rows, self.lacking_bytes, self.borrowed) = (0, 0, None);
        self.reservation.free();
        Ok(Some(Rows { count, keys, values }))
    }
}

fn accumulators(functions: &[Arc<AggregateFunctionExpr>]) -> Result<Vec<Box<dyn GroupsAccumulator>>> {
    let accumulator = |function: &Arc<AggregateFunctionExpr>| {
        if GroupCounts::can_run(function) {
            return Ok(Box::new(GroupCounts::default()) as _);
        }
        if let Some(counts) = DistinctCounts::of(function) {
            return Ok(Box::new(counts) as _);
        }
        if let Some(extremes) = group_extremes(function) {
            return Ok(extremes);
        }
        if function.groups_accumulator_supported() {
            return function.create_groups_accumulator();
        }
        let function = Arc::clone(function);
        Ok(Box::new(GroupsAccumulatorAdapter::new(move || function.create_accumulator())) as _)
    };
    functions.iter().map(accumulator).collect()
}
