//! Functions that give the value of some one row.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::ops::Range;

use datafusion::arrow::array::{Array, ArrayRef, BooleanBufferBuilder, UInt64Array, make_comparator};
use datafusion::arrow::compute::{SortOptions, concat, take};
use datafusion::common::{Result, ScalarValue};
use holdfast_plan::template::Expr;

use super::chunk::{Chunk, Piece};
use super::cutter::Needs;
use super::frame::Frame;
use super::function::{Function, Summary};

/// The value so many rows later in the partition.
pub struct Shift {
    pub value: Expr,
    pub offset: isize,
    pub default: Option<ScalarValue>,
}

impl Function for Shift {
    fn needs(&self) -> Needs {
        Needs::neighbours(self.offset.unsigned_abs())
    }

    fn evaluate(&mut self, chunk: &Chunk) -> Result<ArrayRef> {
        let (values, default) = with_extra(chunk.values(&self.value)?, self.default.as_ref())?;
        let (first, reach) = (chunk.own.start, self.offset.unsigned_abs());
        let mut others = Vec::from_iter(chunk.own.clone().map(|row| row.wrapping_add_signed(self.offset) as u64));
        let mut found = BooleanBufferBuilder::new(others.len());
        found.append_n(others.len(), true);
        for Piece { visible, own } in &chunk.pieces {
            let lacking = match self.offset < 0 {
                true => own.start..own.end.min(visible.start.saturating_add(reach)),
                false => own.start.max(visible.end.saturating_sub(reach))..own.end,
            };
            for row in lacking {
                others[row - first] = default.unwrap_or(0) as u64;
                found.set_bit(row - first, default.is_some());
            }
        }
        Ok(take(&values, &UInt64Array::new(others.into(), Some(found.finish().into())), None)?)
    }
}

#[derive(Clone, Copy)]
pub enum Choice {
    First,
    Last,
    FirstNotNull,
    LastNotNull,
    /// The least or the greatest.
    Extreme(Ordering),
}

/// One value of each frame.
pub struct Pick {
    value: Expr,
    frame: Frame,
    choice: Choice,
    /// If the frame grows, what the last row of the chunk before was given.
    carried: Option<ScalarValue>,
}

impl Pick {
    pub fn new(value: Expr, frame: Frame, choice: Choice) -> Self {
        Self { value, frame, choice, carried: None }
    }
}

impl Function for Pick {
    fn needs(&self) -> Needs {
        self.frame.needs()
    }

    fn summary(&self) -> Option<Summary> {
        self.frame.summary()
    }

    fn evaluate(&mut self, chunk: &Chunk) -> Result<ArrayRef> {
        let carried = self.carried.take().filter(|_| chunk.pieces[0].continues());
        let (values, carried) = with_extra(chunk.values(&self.value)?, carried.as_ref())?;
        let frames = self.frame.ranges(chunk)?;
        let rows = match self.choice {
            Choice::First => {
                let first = |start| carried.filter(|_| start == chunk.own.start).unwrap_or(start) as u64;
                UInt64Array::from_iter_values(frames.iter().map(|frame| first(frame.start)))
            }
            Choice::Last => UInt64Array::from_iter_values(frames.iter().map(|frame| frame.end as u64 - 1)),
            Choice::FirstNotNull => best_rows(&values, |_, _| true, chunk, &frames, carried),
            Choice::LastNotNull => best_rows(&values, |_, _| false, chunk, &frames, carried),
            Choice::Extreme(better) => {
                let compare = make_comparator(&values, &values, SortOptions::default())?;
                best_rows(&values, |older, row| compare(older, row) == better, chunk, &frames, carried)
            }
        };
        let picked = take(&values, &rows, None)?;
        if self.frame.grows() {
            self.carried = Some(ScalarValue::try_from_array(&picked, picked.len() - 1)?);
        }
        Ok(picked)
    }
}

/// The best row of each frame that is not NULL. The frames of the first piece also hold the row `carried`.
fn best_rows(
    values: &ArrayRef,
    beats_later: impl Fn(usize, usize) -> bool,
    chunk: &Chunk,
    frames: &[Range<usize>],
    mut carried: Option<usize>,
) -> UInt64Array {
    let mut best = UInt64Array::builder(frames.len());
    // The rows that no later one equals or beats, so the best is the oldest.
    let mut partial_top_n = VecDeque::new();
    for (_, frames) in chunk.pieces_with(frames) {
        partial_top_n.clear();
        // It lies after all other rows, so it never leaves the frame.
        partial_top_n.extend(carried.take().filter(|row| values.is_valid(*row)));
        let mut entered = frames[0].start;
        for frame in frames {
            for row in (entered..frame.end).filter(|row| values.is_valid(*row)) {
                while partial_top_n.back().is_some_and(|older| !beats_later(*older, row)) {
                    partial_top_n.pop_back();
                }
                partial_top_n.push_back(row);
            }
            entered = frame.end;
            while partial_top_n.front().is_some_and(|oldest| *oldest < frame.start) {
                partial_top_n.pop_front();
            }
            best.append_option(partial_top_n.front().map(|row| *row as u64));
        }
    }
    best.finish()
}

/// Puts `extra` after the values, and says where.
fn with_extra(values: ArrayRef, extra: Option<&ScalarValue>) -> Result<(ArrayRef, Option<usize>)> {
    Ok(match extra {
        Some(extra) => (concat(&[&values, &extra.to_array()?])?, Some(values.len())),
        None => (values, None),
    })
}
