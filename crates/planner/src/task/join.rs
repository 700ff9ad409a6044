//! Joins as a task runs them: with the smaller side in memory, or, when memory is short, by sorting both.

use std::sync::Arc;

use datafusion::arrow::compute::SortOptions;
use datafusion::common::{JoinType, Result, internal_err};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode, SortMergeJoinExec,
};

use super::assemble::{Assembler, with_required_sorts};
use super::source;
use crate::body::Operator;
use crate::template::{Exec, Expr, Template};

impl Assembler {
    pub(super) async fn join(
        &mut self,
        operator: &Operator,
        template: &Template,
        build: usize,
        broadcast: bool,
    ) -> Result<Exec> {
        let mut shared = None;
        let held = if broadcast && !self.frugal {
            let broadcast = shared.insert(self.broadcast(&operator.inputs[build]).await?);
            source::from_rows(broadcast.plan.schema(), self.env.shared.rows(broadcast).await?)?
        } else {
            self.operator(&operator.inputs[build]).await?
        };
        let mut inputs = vec![self.operator(&operator.inputs[1 - build]).await?];
        inputs.insert(build, held);
        let join = self.decode(template, operator, inputs).await?;
        let join = match join.downcast_ref::<HashJoinExec>() {
            Some(hash) if self.frugal => return by_sorting(hash),
            _ if build == 0 => join,
            _ => swap(&join)?,
        };
        match (join.downcast_ref::<HashJoinExec>(), shared) {
            (Some(hash), Some(broadcast)) if can_share_table(hash) => {
                let table = self.env.shared.table(&broadcast, operator.node, hash).await?;
                hash.builder().with_prepared_build(table).build_exec()
            }
            _ => Ok(join),
        }
    }
}

/// DataFusion shares no other tables. For those, each task builds its own from the shared rows.
fn can_share_table(join: &HashJoinExec) -> bool {
    let (left, right) = (join.left().schema(), join.right().schema());
    let is_plain = |(a, b): &(Expr, Expr)| {
        a.is::<Column>() && b.is::<Column>() && a.data_type(&left).ok() == b.data_type(&right).ok()
    };
    join.join_type == JoinType::Inner
        && join.on().iter().all(is_plain)
        && left.fields().iter().all(|field| field.data_type().primitive_width().is_some())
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
