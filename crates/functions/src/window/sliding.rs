//! An aggregate with `DISTINCT` over a frame that moves. A segment tree would merge whole sets of values for each row.
//! Here there is one set, which rows enter and leave.

use std::ops::Range;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::filter;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use itertools::Itertools;

use super::frame::{Bound, Frame};
use super::pages::Pages;
use super::partitions::{ARGUMENTS, WANTED};
use super::segment_tree::Function;

pub struct Sliding {
    function: Function,
    /// Whether no row ever leaves the frame.
    grows: bool,
    /// The state of the last frame, and its rows.
    last: Option<(Box<dyn Accumulator>, Range<usize>)>,
}

impl Sliding {
    pub fn new(function: Function, frame: Frame) -> Self {
        Self { function, grows: frame.start == Bound::Unbounded, last: None }
    }

    pub fn bytes(&self) -> usize {
        self.last.as_ref().map_or(0, |(state, _)| state.size())
    }

    /// A result for each frame, of which there is at least one.
    pub fn aggregate(&mut self, frames: impl Iterator<Item = Range<usize>>, pages: &mut Pages) -> Result<ArrayRef> {
        let mut results = Vec::new();
        for (peers, frame) in frames.dedup_with_count() {
            holdfast_interrupt::check();
            results.extend(std::iter::repeat_n(self.result(frame, pages)?, peers));
        }
        ScalarValue::iter_to_array(results)
    }

    fn result(&mut self, frame: Range<usize>, pages: &mut Pages) -> Result<ScalarValue> {
        let leads_here = |held: &Range<usize>| held.contains(&frame.start) && held.end <= frame.end;
        let (mut state, held) = match self.last.take().filter(|(_, held)| leads_here(held)) {
            Some(last) => last,
            None if self.grows => (self.function.create_accumulator()?, frame.start..frame.start),
            None => (self.function.create_sliding_accumulator()?, frame.start..frame.start),
        };
        for_each_part(held.end..frame.end, pages, |arguments| state.update_batch(arguments))?;
        for_each_part(held.start..frame.start, pages, |arguments| state.retract_batch(arguments))?;
        self.last.insert((state, frame)).0.evaluate()
    }
}

/// Gives `visit` the arguments of those of the rows that are wanted, page by page.
fn for_each_part(
    mut rows: Range<usize>,
    pages: &mut Pages,
    mut visit: impl FnMut(&[ArrayRef]) -> Result<()>,
) -> Result<()> {
    while !rows.is_empty() {
        holdfast_interrupt::check();
        let page = pages.page_of(rows.start);
        let (all, columns) = (pages.rows_of(page), pages.columns(page)?);
        let count = rows.end.min(all.end) - rows.start;
        let part = |column: &ArrayRef| column.slice(rows.start - all.start, count);
        let wanted = part(&columns[WANTED]);
        if wanted.as_boolean().has_true() {
            let arguments = columns[ARGUMENTS..].iter().map(|column| filter(&part(column), wanted.as_boolean()));
            visit(&arguments.collect::<Result<Vec<_>, _>>()?)?;
        }
        rows.start += count;
    }
    Ok(())
}
