//! `x IN (SELECT y ...)`, where the subquery has each value many times, groups the subquery first.
//!
//! Its few distinct keys can then be broadcast, where all its rows would be shuffled to as few tasks as it has keys.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Aggregate, Expr, Join, JoinType, LogicalPlan};
use itertools::Itertools;

use super::Estimate;
use crate::plan::{build, reads_work_table};

/// With fewer, the pairs cost about as much as the grouping would.
const ROWS_PER_KEY: f64 = 100.;
const MANY_PAIRS: f64 = 1e7;

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |plan| match &plan {
        LogicalPlan::Join(join) if let Some(join) = with_each_key_once(join)? => {
            Ok(Transformed::yes(LogicalPlan::Join(join)))
        }
        _ => Ok(Transformed::no(plan)),
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

fn with_each_key_once(join: &Join) -> Result<Option<Join>> {
    use JoinType::*;
    if join.join_type == Inner || join.join_type.is_outer() || join.filter.is_some() || join.null_aware {
        return Ok(None);
    }
    let mut join = join.clone();
    let (left_keys, right_keys): (Vec<_>, Vec<_>) = join.on.iter_mut().map(|(left, right)| (left, right)).unzip();
    let (kept, subquery, keys) = match join.join_type {
        LeftSemi | LeftAnti | LeftMark => (&join.left, &mut join.right, right_keys),
        _ => (&join.right, &mut join.left, left_keys),
    };
    let rows = Estimate::of(subquery);
    let values: f64 = keys.iter().map(|key| rows.values(key, subquery.schema()).distinct).product();
    let repeats = rows.rows / values;
    let pays = repeats >= ROWS_PER_KEY && repeats * Estimate::of(kept).rows >= MANY_PAIRS;
    if keys.is_empty() || !pays || reads_work_table(subquery) {
        return Ok(None);
    }
    // A mark has the qualifier of the subquery's columns.
    let qualifier = subquery.schema().iter().find_map(|(qualifier, _)| qualifier.cloned());
    let mut grouped = Vec::new();
    for (position, key) in keys.into_iter().enumerate() {
        grouped.push(match key {
            Expr::Column(_) => key.clone(),
            _ => {
                let name = Column::new(qualifier.clone(), format!("__key_{position}"));
                build::named(std::mem::replace(key, name.clone().into()), name)
            }
        });
    }
    let grouped = grouped.into_iter().unique().collect();
    *subquery = Arc::new(LogicalPlan::Aggregate(Aggregate::try_new(Arc::clone(subquery), grouped, Vec::new())?));
    Ok(Some(join))
}
