//! From a plan as it was written to one that is cheap to run.
//!
//! DataFusion's rules simplify, decorrelate and push down. They leave joins in the order of the `FROM` clause, so
//! ours follow, with estimates from the catalog's statistics.

mod count_distinct;
mod early_totals;
mod empty_scans;
mod estimate;
mod joins;
mod selectivity;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::{Optimizer, OptimizerRule};

use crate::repair::{
    ProjectSubqueryValues, PushDownFilterSafely, RULES_THAT_TRUST_KEYS, WithoutKeys, blame_correlation,
    refuse_correlated,
};
pub use estimate::Estimate;

/// DataFusion's rules, and ours that belong in its loop.
pub fn rules() -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
    let mut rules = Optimizer::new().rules;
    for rule in rules.iter_mut().filter(|rule| rule.name() == "push_down_filter") {
        *rule = Arc::new(PushDownFilterSafely::default());
    }
    for rule in rules.iter_mut().filter(|rule| RULES_THAT_TRUST_KEYS.contains(&rule.name())) {
        *rule = Arc::new(WithoutKeys(Arc::clone(rule)));
    }
    let decorrelation = rules.iter().position(|rule| rule.name() == "decorrelate_predicate_subquery");
    rules.insert(decorrelation.unwrap_or_default(), Arc::new(ProjectSubqueryValues));
    let propagation = rules.iter().position(|rule| rule.name() == "propagate_empty_relation");
    rules.insert(propagation.unwrap_or_default(), Arc::new(empty_scans::EliminateEmptyScans));
    rules
}

pub fn optimize(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let plan = state.optimize(&plan).or_else(|error| blame_correlation(error, &plan))?;
    refuse_correlated(&plan)?;
    count_distinct::rewrite(with_joins_by_cost(plan, state)?)
}

fn with_joins_by_cost(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    if !contains(&plan, |node| matches!(node, LogicalPlan::Join(_)))? {
        return Ok(plan);
    }
    let plan = by_cost(plan)?.plan;
    Ok(WithoutKeys(Arc::new(OptimizeProjections::new())).rewrite(plan, state)?.data)
}

pub fn prune_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(WithoutKeys(Arc::new(OptimizeProjections::new())).rewrite(plan, crate::session())?.data)
}

/// How many rows a plan is expected to give.
pub fn estimate_rows(plan: &LogicalPlan) -> f64 {
    Estimate::of(plan).rows
}

fn contains(plan: &LogicalPlan, wanted: impl Fn(&LogicalPlan) -> bool) -> Result<bool> {
    let look =
        |node: &LogicalPlan| Ok(if wanted(node) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue });
    Ok(plan.apply_with_subqueries(look)? == TreeNodeRecursion::Stop)
}

#[derive(Clone)]
struct Estimated {
    plan: LogicalPlan,
    estimate: Estimate,
}

/// Makes the choices that depend on sizes, from the leaves up.
fn by_cost(plan: LogicalPlan) -> Result<Estimated> {
    if joins::can_reorder(&plan) {
        return joins::reorder(plan);
    }
    let mut inputs = Vec::new();
    let plan = with_subqueries_by_cost(plan)?.map_children(|input| {
        let Estimated { plan, estimate } = by_cost(input)?;
        inputs.push(estimate);
        Ok(Transformed::yes(plan))
    })?;
    match plan.data {
        LogicalPlan::Join(join) => joins::choose_sides(join, inputs),
        plan => Ok(Estimated { estimate: Estimate::over(&plan, inputs), plan: early_totals::rewrite(plan)? }),
    }
}

fn with_subqueries_by_cost(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan =
        plan.map_subqueries(|subquery| subquery.map_children(|plan| Ok(Transformed::yes(by_cost(plan)?.plan))))?;
    Ok(plan.data)
}

fn unshare(plan: Arc<LogicalPlan>) -> LogicalPlan {
    Arc::unwrap_or_clone(plan)
}
