//! A condition on the keys of a grouping is applied to its rows, so no aggregate fails for a group that is dropped.
//!
//! DataFusion does that for a plain key, though not for one that all grouping sets have. And one with floats, maps or zones shows a value that an aggregate picks. The
//! condition is then given each row's own value, as it is in Trino.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::{conjunction, grouping_set_to_exprlist};
use datafusion::logical_expr::{Aggregate, Expr, GroupingSet, LogicalPlan};
use holdfast_functions::ops::value_of_rows;

use super::risky_conditions::{Check, early_check};
use crate::plan::build;

/// Gives the grouping and the `conditions` above it. `None` if there is none to move that DataFusion would leave.
pub fn push_to_rows(conditions: &[&Expr], aggregate: &Aggregate) -> Result<Option<LogicalPlan>> {
    let (mut above, mut beneath) = (Vec::new(), Vec::new());
    for &condition in conditions {
        match on_rows(condition, aggregate)? {
            None => above.push(condition.clone()),
            Some(on_rows) if let Some(early) = early_check(&on_rows) => {
                above.push(Check::Late.mark(condition));
                beneath.push(early);
            }
            Some(on_rows) => beneath.push(on_rows),
        }
    }
    if beneath.is_empty() {
        return Ok(None);
    }
    let mut aggregate = aggregate.clone();
    aggregate.input = Arc::new(build::filter(Arc::unwrap_or_clone(aggregate.input), conjunction(beneath))?);
    build::filter(LogicalPlan::Aggregate(aggregate), conjunction(above)).map(Some)
}

fn on_rows(condition: &Expr, aggregate: &Aggregate) -> Result<Option<Expr>> {
    let (keys, first_result) = (grouping_set_to_exprlist(&aggregate.group_expr)?, aggregate.group_expr_len()?);
    let sets = match &aggregate.group_expr[..] {
        [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => &sets[..],
        [Expr::GroupingSet(_)] => return Ok(None),
        _ => &[],
    };
    let position = |part: &Expr| aggregate.schema.maybe_index_of_column(part.try_as_col()?);
    let common_key =
        |part: &Expr| keys.get(position(part)?).copied().filter(|key| sets.iter().all(|set| set.contains(key)));
    let call = |part: &Expr| match aggregate
        .aggr_expr
        .get(position(part)?.checked_sub(first_result)?)?
        .clone()
        .unalias_nested()
        .data
    {
        Expr::AggregateFunction(call) => Some(call),
        _ => None,
    };
    let (mut is_left_to_us, mut has_other) = (false, false);
    let of_one_row = |part: Expr| {
        let own = match value_of_rows(&part, call) {
            Some((key, value)) if common_key(key).is_some() => {
                is_left_to_us = true;
                value
            }
            _ if let Some(key) = common_key(&part) => {
                is_left_to_us |= !sets.is_empty();
                key.clone().unalias_nested().data
            }
            _ => {
                has_other |= matches!(part, Expr::Column(_));
                return Ok(Transformed::no(part));
            }
        };
        Ok(Transformed::new(own, true, TreeNodeRecursion::Jump))
    };
    let on_rows = condition.clone().transform_down(of_one_row)?.data;
    let stays = Check::is_late(condition) || condition.is_volatile() || condition.contains_scalar_subquery();
    Ok((is_left_to_us && !has_other && !stays).then_some(on_rows))
}
