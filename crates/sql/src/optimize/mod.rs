//! From a plan as it was written to one that is cheap to run.
//!
//! DataFusion's rules simplify and push down. They leave joins in the order of the `FROM` clause, so
//! ours follow, with estimates from the catalog's statistics.

mod alternative_keys;
mod band_bounds;
mod cardinality;
mod count_distinct;
mod eager_aggregation;
mod empty_scans;
mod joins;
mod json_paths;
mod key_conditions;
mod labels_last;
mod large_distinct;
mod large_windows;
mod metadata_aggregates;
mod nested_keys;
mod null_safe_keys;
mod nullable_recursions;
mod partition_conditions;
mod patches;
mod percentiles;
mod plain_choices;
mod repeated_keys;
mod risky_conditions;
mod risky_items;
mod selectivity;
mod shared_scans;
mod single_distinct;
mod stacked_distinct;
mod subfields;
mod summarized_files;
mod top_n_threshold;
mod unused_marks;

use std::num::NonZero;
use std::sync::{Arc, LazyLock};

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::eliminate_aggregate_distinct::EliminateAggregateDistinct;
use datafusion::optimizer::eliminate_cross_join::EliminateCrossJoin;
use datafusion::optimizer::eliminate_filter::EliminateFilter;
use datafusion::optimizer::eliminate_join::EliminateJoin;
use datafusion::optimizer::eliminate_limit::EliminateLimit;
use datafusion::optimizer::eliminate_outer_join::EliminateOuterJoin;
use datafusion::optimizer::extract_leaf_expressions::{ExtractLeafExpressions, PushDownLeafProjections};
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::optimize_unions::OptimizeUnions;
use datafusion::optimizer::propagate_empty_relation::PropagateEmptyRelation;
use datafusion::optimizer::push_down_limit::PushDownLimit;
use datafusion::optimizer::simplify_expressions::SimplifyExpressions;
use datafusion::optimizer::{Optimizer, OptimizerContext, OptimizerRule};
use holdfast_protocol::Optimization;

pub use cardinality::{Estimate, column_index, position};
pub use eager_aggregation::Partials;
use empty_scans::EliminateEmptyScans;
pub use nullable_recursions::declare_recursions_nullable;
pub use patches::ExactExpr;
use patches::{
    EliminateCommonSubexpressionsSafely, ExtractKeysSafely, PushDownFilterSafely, WithoutDependencies,
    keep_column_of_series,
};
pub use risky_conditions::{early_check, finish as guard_risky_conditions, may_be_key};
pub use risky_items::defer_failures as guard_risky_items;
pub use shared_scans::rewrite as share_scans;
use unused_marks::EliminateUnusedMarks;

use crate::plan::Materializer;

/// Applied in this order, until the plan no longer changes. A rule that a later DataFusion adds is not used until
/// somebody has read it and put it here.
static RULES: LazyLock<Optimizer> = LazyLock::new(|| {
    Optimizer::with_rules(vec![
        Arc::new(OptimizeUnions::new()),
        Arc::new(SimplifyExpressions::new()),
        Arc::new(WithoutDependencies(EliminateJoin::new())),
        Arc::new(ExtractKeysSafely::default()),
        Arc::new(EliminateFilter::new()),
        Arc::new(EliminateCrossJoin::new()),
        Arc::new(EliminateLimit::new()),
        Arc::new(EliminateEmptyScans),
        Arc::new(PropagateEmptyRelation::new()),
        Arc::new(EliminateOuterJoin::new()),
        Arc::new(PushDownLimit::new()),
        Arc::new(PushDownFilterSafely::default()),
        Arc::new(EliminateAggregateDistinct::new()),
        Arc::new(EliminateCommonSubexpressionsSafely::default()),
        Arc::new(ExtractLeafExpressions::new()),
        Arc::new(PushDownLeafProjections::new()),
        Arc::new(WithoutDependencies(OptimizeProjections::new())),
        Arc::new(EliminateUnusedMarks),
    ])
});

/// The first steps of [`optimize`]. Each must be right whatever rows the tables have, since the scans that are left say
/// what a change of rows depends on.
pub fn push_down(plan: LogicalPlan) -> Result<LogicalPlan> {
    RULES.optimize(nested_keys::rewrite(subfields::rewrite(plan)?)?, &context(), |_, _| {})
}

pub fn optimize(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = single_distinct::rewrite(push_down(plan)?)?;
    let plan = summarized_files::rewrite(metadata_aggregates::rewrite(plan)?)?;
    let plan = top_n_threshold::rewrite(count_distinct::rewrite(with_joins_by_cost(plan)?)?)?;
    keep_column_of_series(plain_choices::rewrite(json_paths::rewrite(percentiles::rewrite(plan)?)?)?)
}

/// How widely work can be divided, for the rewrites that pay only if it is.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// Tasks that can run at once. `None` if that is not known yet.
    pub slots: Option<NonZero<u32>>,
    /// Of rows, that are worth a task.
    pub task_bytes: u64,
}

impl Capacity {
    fn tasks(self, bytes: f64) -> f64 {
        (bytes / self.task_bytes as f64).min(self.slots.map_or(f64::MAX, |slots| slots.get().into()))
    }
}

/// The rewrites that read some rows twice, or need each join as it will run. They come last, when the sizes are best known
/// and no rule can part the readers.
pub fn avoid_cliffs(plan: LogicalPlan, materializer: &mut Materializer, capacity: Capacity) -> Result<LogicalPlan> {
    let plan = alternative_keys::join_by_each_alternative(plan, materializer)?;
    let plan = null_safe_keys::rewrite(plan)?;
    spread_large_groups(plan, materializer, capacity)
}

/// Windows and `DISTINCT` aggregates take one pass, since each materializes its input, where a later pass would not look.
fn spread_large_groups(plan: LogicalPlan, with: &mut Materializer, capacity: Capacity) -> Result<LogicalPlan> {
    let kept = large_windows::top_ranks_in(&plan)?;
    let spread = plan.transform_up_with_subqueries(|node| {
        let spread = match &node {
            LogicalPlan::Window(window) if !kept.contains(&window.window_expr) => {
                large_windows::rewrite(window, with, capacity)?
            }
            LogicalPlan::Aggregate(aggregate) => match large_distinct::rewrite(aggregate, with)? {
                None => labels_last::rewrite(aggregate, with, capacity)?,
                spread => spread,
            },
            _ => None,
        };
        Ok(spread.map_or(Transformed::no(node), Transformed::yes))
    })?;
    if spread.transformed { prune_columns(spread.data) } else { Ok(spread.data) }
}

/// It numbers the columns that rules add, so each plan has its own.
fn context() -> OptimizerContext {
    OptimizerContext::new_with_config_options(Arc::clone(holdfast_functions::session().config_options()))
}

fn with_joins_by_cost(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !contains(&plan, |node| matches!(node, LogicalPlan::Join(_)))? {
        return Ok(plan);
    }
    prune_columns(repeated_keys::rewrite(by_cost(plan)?.plan)?)
}

pub fn prune_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(WithoutDependencies(OptimizeProjections::new()).rewrite(plan, &context())?.data)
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
    if joins::can_reorder(&plan) && Optimization::JoinReordering.fires() {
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
        plan => Ok(Estimated { estimate: Estimate::over(&plan, inputs), plan: eager_aggregation::rewrite(plan)? }),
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
