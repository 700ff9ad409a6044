//! An aggregate over many frames at once, whose ends never move back.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, UInt64Array};
use arrow::compute::{concat, take};
use datafusion::common::Result;
use itertools::Itertools;

use super::function::Setup;
use super::state::{Finish, State};
use crate::kernel::{check_size, total_bytes};

const STATES_AT_ONCE: usize = 4096;

pub trait MovingFrames: Send {
    /// A result for each frame, of which there is at least one. The first `continuing` also hold the rows of the last
    /// frame of the call before, and all start at one row.
    fn results(
        &mut self,
        arguments: &[ArrayRef],
        wanted: Option<&BooleanArray>,
        frames: &[Range<usize>],
        continuing: usize,
    ) -> Result<ArrayRef>;
}

/// A queue made of two stacks, which costs two merges a row however long the frame is. Nothing is ever subtracted, so a
/// result is made only of the values in its frame.
pub struct Moving<S> {
    setup: Arc<Setup>,
    finish: Finish<S>,
    /// For each of the frame's rows before `newer_rows`, the oldest last, the state of itself and those before it here.
    older: Vec<S>,
    newer: S,
    newer_rows: Range<usize>,
}

impl<S: State> Moving<S> {
    pub fn new(setup: &Arc<Setup>, finish: Finish<S>) -> Self {
        Self { setup: Arc::clone(setup), finish, older: Vec::new(), newer: S::default(), newer_rows: 0..0 }
    }

    fn move_to(&mut self, frame: &Range<usize>, add: impl Fn(&mut S, usize) -> Result<()>) -> Result<()> {
        if frame.start > self.newer_rows.start {
            // A state that grows with its rows cannot be afforded for each of them, and is made afresh.
            let kept = frame.start..if S::IS_SMALL { self.newer_rows.end.max(frame.start) } else { frame.start };
            self.older.clear();
            for row in kept.clone().rev() {
                let mut state = S::default();
                add(&mut state, row)?;
                self.older.last().map_or(Ok(()), |later| state.merge(later))?;
                self.older.push(state);
            }
            (self.newer, self.newer_rows) = (S::default(), kept.end..kept.end);
        }
        self.older.truncate(self.newer_rows.start - frame.start);
        (self.newer_rows.end..frame.end).try_for_each(|row| add(&mut self.newer, row))?;
        self.newer_rows.end = frame.end;
        Ok(())
    }

    fn state(&self) -> Result<S> {
        let Some(mut state) = self.older.last().cloned() else { return Ok(self.newer.clone()) };
        state.merge(&self.newer).map(|()| state)
    }
}

impl<S: State> MovingFrames for Moving<S> {
    fn results(
        &mut self,
        arguments: &[ArrayRef],
        wanted: Option<&BooleanArray>,
        frames: &[Range<usize>],
        continuing: usize,
    ) -> Result<ArrayRef> {
        let batch = S::read(arguments, &self.setup)?;
        let add = |state: &mut S, row: usize| match wanted.is_none_or(|it| it.is_valid(row) && it.value(row)) {
            true => state.add(&batch, row),
            false => Ok(()),
        };
        if continuing == 0 {
            self.newer = S::default();
        }
        (self.older, self.newer_rows) = (Vec::new(), frames[0].start..frames[0].start);
        // Peers have one frame.
        let (mut results, mut bytes, distinct) = (Vec::new(), 0, frames.iter().dedup().collect_vec());
        for frames in distinct.chunks(if S::IS_SMALL { STATES_AT_ONCE } else { 1 }) {
            holdfast_interrupt::check();
            let result = if S::IS_SMALL {
                let state = |frame: &&Range<usize>| self.move_to(frame, add).and_then(|()| self.state());
                let states: Vec<S> = frames.iter().map(state).try_collect()?;
                (self.finish)(&states, &self.setup)?
            } else {
                self.move_to(frames[0], add)?;
                (self.finish)(std::slice::from_ref(&self.newer), &self.setup)?
            };
            bytes += total_bytes(&result);
            check_size(bytes)?;
            results.push(result);
        }
        let results = concat(&results.iter().map(AsRef::as_ref).collect_vec())?;
        if distinct.len() == frames.len() {
            return Ok(results);
        }
        let places =
            (0..).zip(frames.chunk_by(|a, b| a == b)).flat_map(|(place, same)| same.iter().map(move |_| place));
        Ok(take(&results, &UInt64Array::from_iter_values(places), None)?)
    }
}
