//! An aggregate over frames that may span pages: a segment tree for each page in use, and one over all the pages.

use std::ops::Range;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::concat;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use itertools::Itertools;

use super::frame::Pieces;
use super::pages::{Pages, Recent, by_page};
use super::partitions::{ARGUMENTS, WANTED};
use super::segment_tree::{Function, SegmentTree, accumulator};
use crate::aggregate::{bare_states, has_small_state, moving_frames};
use crate::kernel::{check_size, total_bytes};

/// How many frames are merged together, if their states are small, and if each may hold all the rows of its frame.
const SMALL_FRAMES_AT_ONCE: usize = 2048;
const FRAMES_AT_ONCE: usize = 64;

/// In place of a page's number.
const WHOLE_PAGES: usize = usize::MAX;

pub struct Forest {
    function: Function,
    of_each_page: Recent<SegmentTree>,
    /// Made when a frame first spans a whole page.
    of_all_pages: Option<SegmentTree>,
}

impl Forest {
    pub fn new(function: Function) -> Self {
        Self { function, of_each_page: Recent::default(), of_all_pages: None }
    }

    pub fn bytes(&self) -> usize {
        self.of_each_page.values().chain(&self.of_all_pages).map(SegmentTree::bytes).sum()
    }

    /// Drops the trees of single pages. The tree over all pages stays, as it takes a pass over the partition to build.
    pub fn evict(&mut self) {
        self.of_each_page = Recent::default();
    }

    /// A result for each frame.
    pub fn aggregate(&mut self, frames: &[Pieces], pages: &mut Pages) -> Result<ArrayRef> {
        let is_small = has_small_state(self.function.fun(), self.function.is_distinct());
        if is_small && pages.count() == 1 {
            let columns = pages.columns(0)?;
            let types = columns[ARGUMENTS..].iter().map(|column| column.data_type().clone()).collect();
            if let Some(mut moving) = moving_frames(&self.function, types)
                && let Some(frames) = if_moving(frames)
            {
                return moving.results(&columns[ARGUMENTS..], Some(columns[WANTED].as_boolean()), &frames, 0);
            }
        }
        let (mut results, mut bytes) = (Vec::new(), 0);
        for frames in frames.chunks(if is_small { SMALL_FRAMES_AT_ONCE } else { FRAMES_AT_ONCE }) {
            holdfast_interrupt::check();
            let result = self.merge(frames, pages)?.evaluate(EmitTo::All)?;
            bytes += total_bytes(&result);
            check_size(bytes)?;
            results.push(result);
        }
        Ok(concat(&results.iter().map(AsRef::as_ref).collect_vec())?)
    }

    fn merge(&mut self, frames: &[Pieces], pages: &mut Pages) -> Result<Box<dyn GroupsAccumulator>> {
        let ranges = frames.iter().enumerate().flat_map(|(group, all)| all.clone().map(|rows| (group, rows)));
        let ranges = ranges.filter(|(_, rows)| !rows.is_empty());
        if pages.count() == 1 || ranges.clone().next().is_none() {
            return self.tree(0, pages)?.merge(ranges, frames.len());
        }
        let (mut parts, mut groups) = (Vec::new(), Vec::new());
        for (group, rows) in ranges {
            parts.extend(parts_of(rows, pages));
            groups.resize(parts.len(), group);
        }
        let states = by_page(parts, |page, ranges| {
            let count = ranges.len();
            let states = self.tree(page, pages)?.merge(ranges.into_iter().enumerate(), count)?.state(EmitTo::All)?;
            Ok(bare_states(self.function.fun(), states))
        })?;
        let mut merged = accumulator(&self.function)?;
        merged.merge_batch(&states, &groups, frames.len())?;
        Ok(merged)
    }

    fn tree(&mut self, page: usize, pages: &mut Pages) -> Result<&mut SegmentTree> {
        if page != WHOLE_PAGES {
            return self.of_each_page.get(page, || {
                let columns = pages.columns(page)?;
                SegmentTree::of_rows(&self.function, &columns[ARGUMENTS..], columns[WANTED].as_boolean())
            });
        }
        if let Some(tree) = self.of_all_pages.take() {
            return Ok(self.of_all_pages.insert(tree));
        }
        let (mut states, count) = (accumulator(&self.function)?, pages.count());
        for page in 0..count {
            holdfast_interrupt::check();
            let columns = pages.columns(page)?;
            let wanted = columns[WANTED].as_boolean();
            states.update_batch(&columns[ARGUMENTS..], &vec![page; wanted.len()], Some(wanted), count)?;
        }
        Ok(self.of_all_pages.insert(SegmentTree::of_states(&self.function, states.state(EmitTo::All)?)))
    }
}

/// The rows in their first page, the whole pages after that, and the rows in their last page.
fn parts_of(rows: Range<usize>, pages: &Pages) -> impl Iterator<Item = (usize, Range<usize>)> {
    let (first, last) = (pages.page_of(rows.start), pages.page_of(rows.end - 1));
    let within = |page: usize| {
        let all = pages.rows_of(page);
        (page, rows.start.max(all.start) - all.start..rows.end.min(all.end) - all.start)
    };
    let between = (first + 1 < last).then_some((WHOLE_PAGES, first + 1..last));
    [Some(within(first)), between, (first < last).then(|| within(last))].into_iter().flatten()
}

/// The frames, if each is in one piece and neither of their ends ever moves back.
fn if_moving(frames: &[Pieces]) -> Option<Vec<Range<usize>>> {
    let whole = |[rows, kept, after]: &Pieces| (kept.is_empty() && after.is_empty()).then(|| rows.clone());
    let frames: Vec<_> = frames.iter().map(whole).collect::<Option<_>>()?;
    frames.is_sorted_by(|a, b| a.start <= b.start && a.end <= b.end).then_some(frames)
}
