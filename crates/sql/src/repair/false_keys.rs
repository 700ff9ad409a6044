//! Hides from DataFusion what it believes about the keys of a plan's rows.
//!
//! It takes a key of an aggregate's input for a key of the whole aggregate, although a join has repeated it and the
//! groups have other columns too. On that belief it adds and drops keys of `GROUP BY`, drops keys of `ORDER BY`, and skips
//! `DISTINCT`. The belief is made anew with every schema, so it is wiped just before each use.

use std::cell::Cell;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, FunctionalDependencies, Result};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{Distinct, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::sql::sqlparser::ast::TableFactor;

pub const RULES_THAT_TRUST_KEYS: [&str; 4] =
    ["eliminate_duplicated_expr", "eliminate_join", "optimize_projections", "replace_distinct_aggregate"];

#[derive(Debug)]
pub struct WithoutKeys(pub Arc<dyn OptimizerRule + Send + Sync>);

impl OptimizerRule for WithoutKeys {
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

/// Does the same for the subqueries and CTEs in `FROM`, while the text is bound.
#[derive(Debug)]
pub struct TablesWithoutKeys;

impl RelationPlanner for TablesWithoutKeys {
    fn plan_relation(&self, table: TableFactor, context: &mut dyn RelationPlannerContext) -> Result<RelationPlanning> {
        thread_local! {
            /// To plan a table as usual, the context first asks us about it once more.
            static IS_ASKED_AGAIN: Cell<bool> = const { Cell::new(false) };
        }
        if IS_ASKED_AGAIN.replace(false) {
            return Ok(RelationPlanning::Original(Box::new(table)));
        }
        IS_ASKED_AGAIN.set(true);
        let plan = context.plan(table)?;
        let plan = if has_keys(&plan) { forget_keys(plan)? } else { plan };
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, None))))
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
