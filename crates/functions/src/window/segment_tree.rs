//! Any aggregate over any ranges of some rows, from the partial states of blocks that double in size.
//!
//! A frame is the merge of a few blocks, so it costs the logarithm of its length wherever its ends lie.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray};
use arrow::compute::interleave;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use itertools::Itertools;

use crate::aggregate::bare_states;

pub type Function = Arc<AggregateFunctionExpr>;

pub struct SegmentTree {
    function: Function,
    /// At level n, the columns of the state of each block of 2^n rows. A level is added when a range is that long.
    levels: Vec<Vec<ArrayRef>>,
    /// A block of the next level has overflowed. That is no error, since it need not lie within any frame.
    is_capped: bool,
}

pub fn accumulator(function: &Function) -> Result<Box<dyn GroupsAccumulator>> {
    if function.groups_accumulator_supported() {
        return function.create_groups_accumulator();
    }
    let function = Arc::clone(function);
    Ok(Box::new(GroupsAccumulatorAdapter::new(move || function.create_accumulator())))
}

impl SegmentTree {
    pub fn of_rows(function: &Function, arguments: &[ArrayRef], wanted: &BooleanArray) -> Result<Self> {
        let mut states = accumulator(function)?;
        states.update_batch(arguments, &Vec::from_iter(0..wanted.len()), Some(wanted), wanted.len())?;
        Ok(Self::of_states(function, states.state(EmitTo::All)?))
    }

    pub fn of_states(function: &Function, states: Vec<ArrayRef>) -> Self {
        Self { function: Arc::clone(function), levels: vec![bare_states(function.fun(), states)], is_capped: false }
    }

    pub fn bytes(&self) -> usize {
        self.levels.iter().flatten().map(Array::get_array_memory_size).sum()
    }

    /// Merges each range into its group. Those of one group must come in their order.
    pub fn merge(
        &mut self,
        ranges: impl Iterator<Item = (usize, Range<usize>)>,
        group_count: usize,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        let (mut blocks, mut groups) = (Vec::new(), Vec::new());
        for (group, mut rows) in ranges {
            while let Some(fits) = rows.len().checked_ilog2() {
                let level = self.level_up_to(fits.min(rows.start.trailing_zeros()) as usize);
                blocks.push((level, rows.start >> level));
                rows.start += 1 << level;
            }
            groups.resize(blocks.len(), group);
        }
        let column =
            |index: usize| interleave(&self.levels.iter().map(|level| level[index].as_ref()).collect_vec(), &blocks);
        let states: Vec<_> = (0..self.levels[0].len()).map(column).try_collect()?;
        let mut merged = accumulator(&self.function)?;
        merged.merge_batch(&states, &groups, group_count)?;
        Ok(merged)
    }

    fn level_up_to(&mut self, wanted: usize) -> usize {
        while self.levels.len() <= wanted && !self.is_capped {
            holdfast_interrupt::check();
            match self.next_level() {
                Ok(level) => self.levels.push(level),
                Err(_) => self.is_capped = true,
            }
        }
        wanted.min(self.levels.len() - 1)
    }

    fn next_level(&self) -> Result<Vec<ArrayRef>> {
        let (below, mut pairs) = (&self.levels[self.levels.len() - 1], accumulator(&self.function)?);
        let blocks = below[0].len();
        pairs.merge_batch(below, &(0..blocks).map(|block| block / 2).collect_vec(), blocks.div_ceil(2))?;
        pairs.state(EmitTo::All)
    }
}
