//! Any aggregate over any ranges of a partition's rows, from the partial states of blocks that double in size.
//!
//! A frame is the merge of a few blocks, so it costs the logarithm of its length wherever its ends lie.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::compute::{concat, interleave};
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use itertools::Itertools;

use super::frame::Pieces;
use crate::kernel::{check_size, total_bytes};

/// How many frames are merged together. A state may hold all the rows of its frame.
const FRAMES_AT_ONCE: usize = 64;

pub struct SegmentTree {
    function: Arc<AggregateFunctionExpr>,
    /// At level n, the columns of the state of each block of 2^n rows.
    levels: Vec<Vec<ArrayRef>>,
}

impl SegmentTree {
    pub fn new(function: AggregateFunctionExpr, arguments: &[ArrayRef], wanted: &BooleanArray) -> Result<Self> {
        let (mut tree, mut blocks) = (Self { function: Arc::new(function), levels: Vec::new() }, wanted.len());
        let mut states = tree.accumulator()?;
        states.update_batch(arguments, &Vec::from_iter(0..blocks), Some(wanted), blocks)?;
        loop {
            let level = states.state(EmitTo::All)?;
            if blocks > 1 {
                states = tree.accumulator()?;
                states.merge_batch(&level, &(0..blocks).map(|block| block / 2).collect_vec(), blocks.div_ceil(2))?;
            }
            tree.levels.push(level);
            if blocks == 1 {
                return Ok(tree);
            }
            blocks = blocks.div_ceil(2);
        }
    }

    fn accumulator(&self) -> Result<Box<dyn GroupsAccumulator>> {
        if self.function.groups_accumulator_supported() {
            return self.function.create_groups_accumulator();
        }
        let function = Arc::clone(&self.function);
        Ok(Box::new(GroupsAccumulatorAdapter::new(move || function.create_accumulator())))
    }

    /// A result for each frame.
    pub fn aggregate(&self, frames: &[Pieces]) -> Result<ArrayRef> {
        let (mut results, mut bytes) = (Vec::new(), 0);
        for frames in frames.chunks(FRAMES_AT_ONCE) {
            let (mut blocks, mut groups) = (Vec::new(), Vec::new());
            for (group, pieces) in frames.iter().enumerate() {
                blocks.extend(pieces.iter().cloned().flat_map(blocks_of));
                groups.resize(blocks.len(), group);
            }
            let column = |index: usize| {
                interleave(&self.levels.iter().map(|level| level[index].as_ref()).collect_vec(), &blocks)
            };
            let mut merged = self.accumulator()?;
            let states: Vec<_> = (0..self.levels[0].len()).map(column).try_collect()?;
            merged.merge_batch(&states, &groups, frames.len())?;
            let result = merged.evaluate(EmitTo::All)?;
            bytes += total_bytes(&result);
            check_size(bytes)?;
            results.push(result);
        }
        Ok(concat(&results.iter().map(AsRef::as_ref).collect_vec())?)
    }
}

/// The fewest blocks that make up the rows, in their order, each as its level and its number there.
fn blocks_of(mut rows: Range<usize>) -> impl Iterator<Item = (usize, usize)> {
    std::iter::from_fn(move || {
        let level = rows.len().checked_ilog2()?.min(rows.start.trailing_zeros()) as usize;
        let block = rows.start >> level;
        rows.start += 1 << level;
        Some((level, block))
    })
}
