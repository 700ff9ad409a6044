//! Joins as a task runs them: with the smaller side in memory, or, when memory is short, by sorting both.

use std::sync::Arc;

use datafusion::arrow::compute::SortOptions;
use datafusion::common::{Result, internal_err};
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode, SortMergeJoinExec,
};

use super::assemble::{Assembler, with_required_sorts};
use super::source;
use crate::body::Operator;
use crate::template::{Exec, Template};

impl Assembler {
    pub(super) async fn join(
        &mut self,
        operator: &Operator,
        template: &Template,
        build: usize,
        broadcast: bool,
    ) -> Result<Exec> {
        let mut inputs = self.operators(&operator.inputs).await?;
        if broadcast && !self.frugal {
            let rows = self.env.shared.rows((self.scope, operator.node), &inputs[build], &self.context).await?;
            inputs[build] = source::from_rows(rows)?;
        }
        let join = self.decode(template, operator, inputs).await?;
        match join.downcast_ref::<HashJoinExec>() {
            Some(hash) if self.frugal => by_sorting(hash),
            _ if build == 0 => Ok(join),
            _ => swap(&join),
        }
    }
}

/// The same join with the same columns, but with the right side held in memory.
fn swap(join: &Exec) -> Result<Exec> {
    if let Some(hash) = join.downcast_ref::<HashJoinExec>() {
        hash.swap_inputs(PartitionMode::CollectLeft)
    } else if let Some(nested) = join.downcast_ref::<NestedLoopJoinExec>() {
        nested.swap_inputs()
    } else if let Some(cross) = join.downcast_ref::<CrossJoinExec>() {
        cross.swap_inputs()
    } else {
        internal_err!("{} is not a join", join.name())
    }
}

/// A hash join cannot spill. A sort can, and so can a nested loop.
fn by_sorting(hash: &HashJoinExec) -> Result<Exec> {
    let merge = SortMergeJoinExec::try_new(
        Arc::clone(hash.left()),
        Arc::clone(hash.right()),
        hash.on().to_vec(),
        hash.filter().cloned(),
        hash.join_type,
        vec![SortOptions::default(); hash.on().len()],
        hash.null_equality,
    )?;
    with_required_sorts(Arc::new(merge.with_projection(hash.projection.as_deref().map(<[usize]>::to_vec))?))
}
