//! `INTERSECT ALL` and `EXCEPT ALL`.
//!
//! DataFusion plans them as a semi and an anti join, which keep all copies of a row or none. Once the copies on each
//! side are numbered, the same joins pair them off one by one.

use std::sync::Arc;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, NullEquality, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{Expr, ExprFunctionExt, Join, LogicalPlan, LogicalPlanBuilder};
use datafusion::optimizer::AnalyzerRule;

#[derive(Debug)]
pub struct NumberCopies;

impl AnalyzerRule for NumberCopies {
    fn name(&self) -> &str {
        "number_copies"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        let rewrite = |plan| match plan {
            LogicalPlan::Join(join) if keeps_copies(&join) => number_copies(join).map(Transformed::yes),
            other => Ok(Transformed::no(other)),
        };
        plan.transform_up_with_subqueries(rewrite).data()
    }
}

/// Before optimization, only set operations match NULL with NULL, and those without `ALL` start with a `DISTINCT`.
fn keeps_copies(join: &Join) -> bool {
    join.null_equality == NullEquality::NullEqualsNull && !matches!(*join.left, LogicalPlan::Distinct(_))
}

fn number_copies(join: Join) -> Result<LogicalPlan> {
    let (left_keys, right_keys) = join.on.iter().cloned().unzip();
    let (left, left_copy) = numbered(join.left, left_keys, "__left_copy")?;
    let (right, right_copy) = numbered(join.right, right_keys, "__right_copy")?;
    let on = join.on.into_iter().chain([(left_copy, right_copy)]).collect();
    let paired = Join::try_new(left, right, on, None, join.join_type, join.join_constraint, join.null_equality, false)?;
    LogicalPlanBuilder::from(LogicalPlan::Join(paired))
        .project(join.schema.columns().into_iter().map(Expr::Column))?
        .build()
}

fn numbered(plan: Arc<LogicalPlan>, keys: Vec<Expr>, name: &str) -> Result<(Arc<LogicalPlan>, Expr)> {
    let copy = row_number().partition_by(keys).build()?.alias(name);
    let plan = LogicalPlanBuilder::from(plan).window([copy])?.build()?;
    Ok((Arc::new(plan), Expr::Column(Column::from_name(name))))
}
