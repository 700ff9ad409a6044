//! A condition on the keys of a grouping is applied to its rows, so no aggregate fails for a group that is dropped.
//!
//! DataFusion does that for a plain key, though not for one that all grouping sets have. And one with floats, maps or zones shows a value that an aggregate picks. The
//! condition is then given each row's own value, as it is in Trino.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, grouping_set_to_exprlist};
use datafusion::logical_expr::{Aggregate, Expr, GroupingSet, LogicalPlan};
use holdfast_functions::ops::is_value_of_group;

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
    let position = |column: &Column| aggregate.schema.maybe_index_of_column(column);
    let is_key = |part: &Expr| {
        let key = part.try_as_col().and_then(position).and_then(|at| keys.get(at));
        key.is_some_and(|key| sets.iter().all(|set| set.contains(key)))
    };
    let (mut is_left_to_us, mut has_other) = (false, false);
    condition.apply(|part| {
        match part {
            Expr::ScalarFunction(call) if is_value_of_group(call) => {
                (is_left_to_us, has_other) = (true, has_other || !is_key(&call.args[0]));
                return Ok(TreeNodeRecursion::Jump);
            }
            Expr::Column(_) if is_key(part) => is_left_to_us |= !sets.is_empty(),
            Expr::Column(_) => has_other = true,
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let stays = Check::is_late(condition) || condition.is_volatile() || condition.contains_scalar_subquery();
    if !is_left_to_us || has_other || stays {
        return Ok(None);
    }
    let of_one_row = |part: Expr| {
        let Some(at) = part.try_as_col().and_then(position) else { return Ok(Transformed::no(part)) };
        let output = keys.get(at).copied().unwrap_or_else(|| &aggregate.aggr_expr[at - first_result]);
        Ok(Transformed::yes(match output.clone().unalias_nested().data {
            Expr::AggregateFunction(mut call) => call.params.args.remove(0),
            key => key,
        }))
    };
    condition.clone().transform_up(of_one_row).data().map(Some)
}
