//! DataFusion's rule for pushing filters down, kept from two places where it changes the answer.
//!
//! It moves a condition without columns beneath any aggregate. But totals have a row even when their input has none,
//! and a random condition would drop rows instead of groups. Such conditions are common: `WHERE channel = 'web'`
//! becomes one in each branch of a union that labels its totals.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug, Default)]
pub struct PushDownFilterSafely(PushDownFilter);

impl OptimizerRule for PushDownFilterSafely {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        if must_stay(&plan) { Ok(Transformed::no(plan)) } else { self.0.rewrite(plan, config) }
    }
}

/// The rule takes filters that lie on each other as one.
fn must_stay(plan: &LogicalPlan) -> bool {
    let (mut beneath, mut is_filtered, mut is_random) = (plan, false, false);
    while let LogicalPlan::Filter(filter) = beneath {
        (beneath, is_filtered, is_random) = (&filter.input, true, is_random || filter.predicate.is_volatile());
    }
    match beneath {
        LogicalPlan::Aggregate(aggregate) => {
            is_random || (is_filtered && matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_)]))
        }
        LogicalPlan::Window(_) => is_random,
        _ => false,
    }
}

#[cfg(test)]
#[tokio::test]
async fn datafusion_still_pushes_a_condition_without_columns_beneath_an_aggregate() {
    for keys in ["HAVING (SELECT max(value) FROM range(3)) > 9", "GROUP BY value HAVING random() < 0.5"] {
        let plan = super::unpatched(&format!("SELECT count(*) FROM range(9) {keys}")).await.into_unoptimized_plan();
        let filter = plan.inputs()[0].clone();
        assert!(must_stay(&filter), "{filter}");
        let pushed = PushDownFilter::new().rewrite(filter, &datafusion::optimizer::OptimizerContext::new()).unwrap();
        assert!(matches!(pushed.data, LogicalPlan::Aggregate(_)), "{}", pushed.data);
    }
}
