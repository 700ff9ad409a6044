//! A subquery's own condition must not fail for a row that no outer row matches.
//!
//! Its correlated conditions are lifted into a join, so the others meet every row. A row on which one of those fails
//! therefore passes, and keeps the values on which it failed. The join computes the condition again from those.
//!
//! ```text
//! Filter: v.k = a.id AND CAST(s AS int) > 5    Project: failed = the cast fails, s2 = IF(failed, s)
//!   Scan v                                       Filter: v.k = a.id AND (CAST(s AS int) > 5 OR it fails)
//!                                                  Scan v
//!                                              with the check IF(failed, CAST(s2 AS int) > 5, true)
//! ```
//!
//! The new columns are the same in all sound rows, so the summaries that `NOT IN` and `ANY` make of the rows stay as small.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, Projection, lit, when};
use holdfast_functions::failure::is_risky;

use super::outer::Correlation;
use super::pull_up::columns_in;
use crate::optimize::{early_check, may_be_key};
use crate::plan::{ColumnIds, build};

/// A subquery with more columns, and conditions on those for its join, each of which holds or fails.
pub struct Deferred {
    pub plan: LogicalPlan,
    pub checks: Vec<Expr>,
}

/// Only projections may lie above the condition, since any other operator could drop a row that has failed.
pub fn defer_failures(plan: &LogicalPlan, correlation: &Correlation, ids: &mut ColumnIds) -> Result<Deferred> {
    match plan {
        LogicalPlan::Filter(filter) if correlation.is_in_plan(plan)? => of_filter(filter, ids),
        LogicalPlan::Projection(projection) => {
            let Deferred { plan: input, checks } = defer_failures(&projection.input, correlation, ids)?;
            if checks.is_empty() {
                return Ok(Deferred { plan: plan.clone(), checks });
            }
            let exprs = projection.expr.iter().cloned().chain(columns_in(&checks).into_iter().map(Expr::Column));
            let plan = LogicalPlan::Projection(Projection::try_new(exprs.collect(), Arc::new(input))?);
            Ok(Deferred { plan, checks })
        }
        _ => Ok(Deferred { plan: plan.clone(), checks: Vec::new() }),
    }
}

fn of_filter(filter: &Filter, ids: &mut ColumnIds) -> Result<Deferred> {
    let (mut conditions, mut flags, mut kept, mut checks) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for condition in split_conjunction(&filter.predicate) {
        let (true, Some(passes), Some(has_failed)) =
            (may_wait(condition, filter)?, early_check(condition), early_check(&condition.clone().is_not_true()))
        else {
            conditions.push(condition.clone());
            continue;
        };
        let failed = Expr::Column(flags.push_mut((ids.fresh("failed"), has_failed)).0.clone());
        let old = columns_in([condition]);
        let new: Vec<Column> = old.iter().map(|column| ids.fresh(&column.name)).collect();
        for (old, new) in old.iter().zip(&new) {
            kept.push((new.clone(), when(failed.clone(), Expr::Column(old.clone())).end()?));
        }
        let rename = |part: Expr| {
            let position = old.iter().position(|column| part.try_as_col() == Some(column));
            Ok(position.map_or(Transformed::no(part), |at| Transformed::yes(Expr::Column(new[at].clone()))))
        };
        checks.push(when(failed, condition.clone().transform_up(rename).data()?).otherwise(lit(true))?);
        conditions.push(passes);
    }
    if checks.is_empty() {
        return Ok(Deferred { plan: LogicalPlan::Filter(filter.clone()), checks });
    }
    let passed = build::filter(filter.input.as_ref().clone(), conjunction(conditions))?;
    Ok(Deferred { plan: build::extend(build::extend(passed, flags)?, kept)?, checks })
}

/// Whether it is one of the filter's own conditions that may fail, and whose failure can be put off.
pub fn may_wait(condition: &Expr, filter: &Filter) -> Result<bool> {
    let stays =
        condition.contains_outer() || condition.contains_scalar_subquery() || may_be_key(condition, &filter.input);
    Ok(!stays && fails_by_its_row(condition)?)
}

/// Constants are not folded yet, and a comparison with `CAST('2027-01-01' AS date)` must still prune files.
pub fn fails_by_its_row(condition: &Expr) -> Result<bool> {
    condition.exists(|part| {
        let look =
            |child: &Expr| Ok(if is_risky(child) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue });
        Ok(part.any_column_refs() && is_risky(part) && part.apply_children(look)? != TreeNodeRecursion::Stop)
    })
}
