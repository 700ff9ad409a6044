//! What an aggregate remembers of one group, and a vector of that for many groups.
//!
//! A function only says how a row is added to its state, how two states merge, and how states become results. Partial
//! aggregation, `FILTER`, `DISTINCT`, moving frames and the count of memory follow from that, the same way for all.

use std::fmt::Debug;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, LargeBinaryBuilder};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::logical_expr::Accumulator;
use holdfast_interrupt::processor::{PREFETCH_ROWS, prefetch};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::function::Setup;
use super::moving::{Moving, MovingFrames};
use super::sliding::{Recomputed, TwoStacks};

/// The default is the state of no rows.
pub trait State: Clone + Debug + Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// The arguments of many rows, in the form that `add` reads.
    type Batch;

    /// Whether it holds about one row at most, so that a moving frame can afford a state for each of its rows.
    const IS_SMALL: bool;

    fn read(arguments: &[ArrayRef], setup: &Setup) -> Result<Self::Batch>;

    fn add(&mut self, batch: &Self::Batch, row: usize) -> Result<()>;

    /// Prefetches what `add` will touch on the heap.
    fn prefetch(&self, _batch: &Self::Batch, _row: usize) {}

    /// The rows of `later` come after this state's own.
    fn merge(&mut self, later: &Self) -> Result<()>;

    /// It is asked for each row, so it must not walk the state.
    fn heap_bytes(&self) -> usize {
        0
    }
}

/// Gives a result for each state.
pub type Finish<S> = fn(&[S], &Setup) -> Result<ArrayRef>;

/// A state and its finish, with the state's type erased.
pub trait Method: Debug + Send + Sync {
    fn groups(&self, setup: &Arc<Setup>) -> Box<dyn Groups>;

    fn is_small(&self) -> bool;

    fn moving(&self, setup: &Arc<Setup>) -> Box<dyn MovingFrames>;

    fn sliding(&self, setup: &Arc<Setup>) -> Box<dyn Accumulator>;
}

impl<S: State> Method for Finish<S> {
    fn groups(&self, setup: &Arc<Setup>) -> Box<dyn Groups> {
        Box::new(States { setup: Arc::clone(setup), finish: *self, states: Vec::new(), heap_bytes: 0 })
    }

    fn is_small(&self) -> bool {
        S::IS_SMALL
    }

    fn moving(&self, setup: &Arc<Setup>) -> Box<dyn MovingFrames> {
        Box::new(Moving::new(setup, *self))
    }

    fn sliding(&self, setup: &Arc<Setup>) -> Box<dyn Accumulator> {
        if S::IS_SMALL { Box::new(TwoStacks::new(setup, *self)) } else { Box::new(Recomputed::new(setup)) }
    }
}

pub trait Groups: Debug + Send + Sync {
    fn count(&self) -> usize;

    /// Makes room for groups that have no rows yet.
    fn grow_to(&mut self, count: usize);

    /// `groups` has the group of each row.
    fn add(&mut self, arguments: &[ArrayRef], groups: &[usize]) -> Result<()>;

    fn merge(&mut self, states: &ArrayRef, groups: &[usize]) -> Result<()>;

    /// The partial states of the first groups.
    fn states(&self, count: usize) -> Result<ArrayRef>;

    fn results(&self, count: usize) -> Result<ArrayRef>;

    fn remove_first(&mut self, count: usize);

    fn bytes(&self) -> usize;
}

#[derive(Debug)]
struct States<S> {
    setup: Arc<Setup>,
    finish: Finish<S>,
    states: Vec<S>,
    heap_bytes: usize,
}

/// Beyond this, the states no longer fit the core's own cache.
pub const CACHED_BYTES: usize = 256 << 10;

impl<S: State> States<S> {
    /// Prefetches the state of a later row, unless all states are in the cache. Returns whether they are not.
    #[inline]
    fn prefetch_state(&self, groups: &[usize], row: usize) -> bool {
        let is_large = size_of_val(&self.states[..]) + self.heap_bytes > CACHED_BYTES;
        if is_large && let Some(&ahead) = groups.get(row + PREFETCH_ROWS) {
            // A state may end in the cache line in which the next one starts.
            prefetch(&self.states, ahead);
            prefetch(&self.states, ahead + 1);
        }
        is_large
    }

    #[inline]
    fn change(&mut self, group: usize, change: impl FnOnce(&mut S) -> Result<()>) -> Result<()> {
        let state = &mut self.states[group];
        let before = state.heap_bytes();
        change(state)?;
        self.heap_bytes = self.heap_bytes + state.heap_bytes() - before;
        Ok(())
    }
}

impl<S: State> Groups for States<S> {
    fn count(&self) -> usize {
        self.states.len()
    }

    fn grow_to(&mut self, count: usize) {
        self.states.resize(count.max(self.states.len()), S::default());
    }

    fn add(&mut self, arguments: &[ArrayRef], groups: &[usize]) -> Result<()> {
        let batch = S::read(arguments, &self.setup)?;
        groups.iter().enumerate().try_for_each(|(row, group)| {
            if self.prefetch_state(groups, row)
                && let Some(ahead) = groups.get(row + PREFETCH_ROWS / 2)
            {
                self.states[*ahead].prefetch(&batch, row + PREFETCH_ROWS / 2);
            }
            self.change(*group, |state| state.add(&batch, row))
        })
    }

    fn merge(&mut self, states: &ArrayRef, groups: &[usize]) -> Result<()> {
        for (row, (bytes, group)) in states.as_binary::<i64>().iter().zip(groups).enumerate() {
            self.prefetch_state(groups, row);
            let Some(bytes) = bytes else { continue };
            let later = postcard::from_bytes(bytes).map_err(|error| internal_datafusion_err!("bad state: {error}"))?;
            self.change(*group, |state| state.merge(&later))?;
        }
        Ok(())
    }

    fn states(&self, count: usize) -> Result<ArrayRef> {
        let (mut all, mut bytes) = (LargeBinaryBuilder::with_capacity(count, 0), Vec::new());
        for state in &self.states[..count] {
            bytes =
                postcard::to_extend(state, bytes).map_err(|error| internal_datafusion_err!("bad state: {error}"))?;
            all.append_value(&bytes);
            bytes.clear();
        }
        Ok(Arc::new(all.finish()))
    }

    fn results(&self, count: usize) -> Result<ArrayRef> {
        (self.finish)(&self.states[..count], &self.setup)
    }

    fn remove_first(&mut self, count: usize) {
        self.heap_bytes -= self.states.drain(..count).map(|state| state.heap_bytes()).sum::<usize>();
        if self.states.is_empty() {
            self.states.shrink_to_fit();
        }
    }

    /// With room for the copy that is made on the way out, which no memory pool would see in time.
    fn bytes(&self) -> usize {
        self.states.capacity() * size_of::<S>() + 2 * self.heap_bytes
    }
}
