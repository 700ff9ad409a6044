//! DataFusion's rule for pushing filters down, kept from the places where it changes the answer.
//!
//! It moves a condition without columns beneath any aggregate, although an aggregate without keys has a row even when
//! its input has none. Such conditions are common: `WHERE channel = 'web'` becomes one in each branch of a union that
//! labels its totals. It moves a random condition beneath aggregates and joins, where it draws for other rows, and takes
//! two that read alike for one. And it moves one that may fail beneath joins, where it meets other rows.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Aggregate, Expr, Filter, LogicalPlan, Unnest, Window};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use holdfast_functions::ops::on_keys_of_groups;

use crate::optimize::key_conditions::push_to_rows;
use crate::optimize::partition_conditions::push_to_partitions;
use crate::optimize::risky_conditions::{
    Check, check_twice, check_twice_around, hiding_late_checks, with_copies_checked_early,
};
use crate::plan::build;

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
        if let LogicalPlan::Filter(Filter { predicate, input, .. }) = &plan
            && let LogicalPlan::Aggregate(_) = **input
            && let Transformed { data, transformed: true, .. } = on_keys_of_groups(predicate.clone())?
        {
            let filter = LogicalPlan::Filter(Filter::try_new(data, Arc::clone(input))?);
            return Ok(Transformed::yes(self.rewrite(filter, config)?.data));
        }
        // The rule takes filters that lie on each other as one.
        let (mut beneath, mut conditions) = (&plan, Vec::new());
        while let LogicalPlan::Filter(filter) = beneath {
            conditions.splice(..0, split_conjunction(&filter.predicate));
            beneath = &filter.input;
        }
        let checked = match beneath {
            LogicalPlan::Aggregate(aggregate) if let Some(pushed) = push_to_rows(&conditions, aggregate)? => {
                Some(pushed)
            }
            LogicalPlan::Window(window) if let Some(pushed) = push_to_partitions(&conditions, window)? => Some(pushed),
            LogicalPlan::Join(join) => check_twice(&conditions, join)?,
            LogicalPlan::Aggregate(Aggregate { input, .. })
            | LogicalPlan::Window(Window { input, .. })
            | LogicalPlan::Unnest(Unnest { input, .. }) => check_twice_around(&conditions, beneath, input)?,
            LogicalPlan::TableScan(_) => check_twice_around(&conditions, beneath, beneath)?,
            _ => None,
        };
        if let Some(checked) = checked {
            return Ok(Transformed::yes(checked));
        }
        let changes_rows = matches!(
            beneath,
            LogicalPlan::Aggregate(_)
                | LogicalPlan::Window(_)
                | LogicalPlan::TableScan(_)
                | LogicalPlan::Join(_)
                | LogicalPlan::AsOfJoin(_)
                | LogicalPlan::Unnest(_)
        );
        let stays = |condition: &Expr| condition.is_volatile() || (changes_rows && Check::is_late(condition));
        let push_into_sides = |plan| with_copies_checked_early(plan, |plan| self.0.rewrite(plan, config));
        match beneath {
            LogicalPlan::Aggregate(aggregate) if matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_)]) => {
                Ok(Transformed::no(plan))
            }
            LogicalPlan::Join(join) if join.filter.as_ref().is_some_and(Expr::is_volatile) => Ok(Transformed::no(plan)),
            _ if conditions.iter().any(|condition| stays(condition)) => {
                // The other conditions get a filter of their own, which the rule meets next.
                let (kept, others): (Vec<_>, Vec<_>) = conditions.into_iter().cloned().partition(stays);
                let parted = build::filter(build::filter(beneath.clone(), conjunction(others))?, conjunction(kept))?;
                Ok(if parted == plan { Transformed::no(plan) } else { Transformed::yes(parted) })
            }
            LogicalPlan::Join(join) if join.filter.iter().flat_map(split_conjunction).any(Check::is_late) => {
                hiding_late_checks(plan, push_into_sides)
            }
            LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_) => push_into_sides(plan),
            _ => self.0.rewrite(plan, config),
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn datafusion_still_pushes_conditions_beneath_operators_that_they_must_stay_above() {
    for sql in [
        "SELECT count(*) FROM range(9) HAVING (SELECT max(value) FROM range(3)) > 9",
        "SELECT count(*) FROM range(9) GROUP BY value HAVING random() < 0.5",
        "SELECT 1 FROM range(9) a, range(9) b WHERE random() < 0.5",
    ] {
        let filter = super::unpatched(sql).await.into_unoptimized_plan().inputs()[0].clone();
        let stays = |rule: &dyn OptimizerRule| {
            let rewritten = rule.rewrite(filter.clone(), &datafusion::optimizer::OptimizerContext::new()).unwrap();
            matches!(rewritten.data, LogicalPlan::Filter(_))
        };
        assert!(!stays(&PushDownFilter::new()) && stays(&PushDownFilterSafely::default()), "{sql}");
    }
}
