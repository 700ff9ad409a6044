//! DataFusion's rule for finding the keys of a join, kept from changing the answer.
//!
//! A join has one meaning of NULL for all its keys, yet the rule adds those of `=` to a join on `IS NOT DISTINCT FROM`.
//! And the rule that follows it pools the conditions of all inner joins, so that a random one would draw for other rows.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Expr, Join, JoinType, LogicalPlan};
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use itertools::Itertools;

use crate::plan::build;

#[derive(Debug, Default)]
pub struct ExtractKeysSafely(ExtractEquijoinPredicate);

impl OptimizerRule for ExtractKeysSafely {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let plan = match plan {
            LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
                self.with_implied_keys(join, config)?
            }
            plan => self.0.rewrite(plan, config)?,
        };
        plan.transform_data(keep_draws_in_place)
    }
}

impl ExtractKeysSafely {
    /// Values that are equal are not distinct either, so they can be hashed. But their `=` stays, and has the last word.
    fn with_implied_keys(&self, mut join: Join, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let known = join.on.len();
        if let LogicalPlan::Join(found) = self.0.rewrite(LogicalPlan::Join(join.clone()), config)?.data {
            let is_new = |key: &(Expr, Expr)| !join.on.contains(key) && !key.0.is_volatile() && !key.1.is_volatile();
            let new = found.on.into_iter().filter(is_new).collect_vec();
            join.on.extend(new);
        }
        let has_more = join.on.len() > known;
        Ok(Transformed::new_transformed(LogicalPlan::Join(join), has_more))
    }
}

/// The random conditions on the pairs of an inner join become a filter just above it, in which no key can be found.
fn keep_draws_in_place(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let may_be_key = |condition: &Expr| condition.is_volatile() && matches!(condition, Expr::BinaryExpr(_));
    let hidden = |condition: Expr| if may_be_key(&condition) { condition.is_true() } else { condition };
    match plan {
        LogicalPlan::Join(mut join)
            if join.join_type == JoinType::Inner && join.filter.as_ref().is_some_and(Expr::is_volatile) =>
        {
            let conditions = join.filter.take().into_iter().flat_map(split_conjunction_owned);
            let (draws, others): (Vec<_>, Vec<_>) = conditions.partition(Expr::is_volatile);
            join.filter = conjunction(others);
            build::filter(LogicalPlan::Join(join), conjunction(draws.into_iter().map(hidden))).map(Transformed::yes)
        }
        LogicalPlan::Filter(filter)
            if matches!(*filter.input, LogicalPlan::Join(_))
                && split_conjunction(&filter.predicate).into_iter().any(may_be_key) =>
        {
            let conditions = split_conjunction_owned(filter.predicate).into_iter().map(hidden);
            build::filter(filter.input.as_ref().clone(), conjunction(conditions)).map(Transformed::yes)
        }
        plan => Ok(Transformed::no(plan)),
    }
}

#[cfg(test)]
#[tokio::test]
async fn datafusion_still_adds_a_key_of_equality_to_a_join_on_equal_nulls() {
    let sql = "WITH t AS (SELECT column1 AS k, column2 AS v FROM (VALUES (1, 1), (2, NULL)))
        SELECT a.k FROM t a FULL JOIN t b ON (a.k IS NOT DISTINCT FROM b.k) WHERE a.v = b.v";
    let batches = super::unpatched(sql).await.collect().await.unwrap();
    assert_eq!(batches.iter().map(|batch| batch.num_rows()).sum::<usize>(), 2, "one row is right");
}
