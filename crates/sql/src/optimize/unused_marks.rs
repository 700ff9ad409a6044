//! A mark join keeps each row of one side once. If nothing reads its mark, it need not run.
//!
//! That is the common fate of the join that tells a NULL from a false `IN`: to a filter, the two are the same.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{JoinType, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug)]
pub struct EliminateUnusedMarks;

impl OptimizerRule for EliminateUnusedMarks {
    fn name(&self) -> &str {
        "eliminate_unused_marks"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let (LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_), [LogicalPlan::Join(join)]) =
            (&plan, &plan.inputs()[..])
        else {
            return Ok(Transformed::no(plan));
        };
        let is_of_left = |column| join.left.schema().has_column(column);
        if join.join_type != JoinType::LeftMark
            || !plan.expressions().iter().all(|expr| expr.column_refs().into_iter().all(is_of_left))
        {
            return Ok(Transformed::no(plan));
        }
        let left = Arc::clone(&join.left);
        plan.map_children(|_| Ok(Transformed::yes(left.as_ref().clone())))
    }
}
