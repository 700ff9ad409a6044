//! Hides from DataFusion its functional dependencies: what it believes about the keys of a plan's rows.
//!
//! It takes a key of an aggregate's input for a key of the whole aggregate, although a join has repeated it and the
//! groups have other columns too. On that belief it adds and drops keys of `GROUP BY`, drops keys of `ORDER BY`, and skips
//! `DISTINCT`. The belief is made anew with every schema, so it is wiped just before each use.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, FunctionalDependencies, Result};
use datafusion::logical_expr::{Distinct, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug)]
pub struct WithoutDependencies<Rule>(pub Rule);

impl<Rule: OptimizerRule> OptimizerRule for WithoutDependencies<Rule> {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        // A rule without an order walks the whole plan itself. The others look only at an operator's inputs.
        let may_see_keys = self.apply_order().is_none() || plan.inputs().into_iter().any(has_keys);
        self.0.rewrite(if may_see_keys { forget_keys(plan)? } else { plan }, config)
    }
}

fn has_keys(plan: &LogicalPlan) -> bool {
    !plan.schema().functional_dependencies().is_empty()
}

fn forget_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let forget = |mut plan: LogicalPlan| {
        if !has_keys(&plan) {
            return Ok(Transformed::no(plan));
        }
        let schema = match &mut plan {
            LogicalPlan::Projection(operator) => &mut operator.schema,
            LogicalPlan::Aggregate(operator) => &mut operator.schema,
            LogicalPlan::Window(operator) => &mut operator.schema,
            LogicalPlan::Join(operator) => &mut operator.schema,
            LogicalPlan::AsOfJoin(operator) => &mut operator.schema,
            LogicalPlan::SubqueryAlias(operator) => &mut operator.schema,
            LogicalPlan::Union(operator) => &mut operator.schema,
            LogicalPlan::Unnest(operator) => &mut operator.schema,
            LogicalPlan::Distinct(Distinct::On(operator)) => &mut operator.schema,
            LogicalPlan::EmptyRelation(operator) => &mut operator.schema,
            _ => return Ok(Transformed::no(plan)),
        };
        *schema = Arc::new(DFSchema::clone(schema).with_functional_dependencies(FunctionalDependencies::empty())?);
        Ok(Transformed::yes(plan))
    };
    plan.transform_up_with_subqueries(forget).data()
}

#[cfg(test)]
#[tokio::test]
async fn datafusion_still_takes_a_repeated_key_for_a_unique_one() {
    let sql = "WITH keys AS (SELECT DISTINCT column1 AS k FROM (VALUES (1))),
        groups AS (SELECT k, column1 AS v, count(*) FROM keys, (VALUES (1), (2)) GROUP BY k, v)
        SELECT DISTINCT k FROM groups";
    assert_eq!(super::unpatched(sql).await.collect().await.unwrap()[0].num_rows(), 2, "one row is right");
}
