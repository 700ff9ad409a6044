//! A condition on the keys of a grouping is applied to its rows, so no aggregate fails for a group that is dropped.
//!
//! DataFusion does that for a plain key. But one with floats, maps or zones shows a value that an aggregate picks. The
//! condition is then given each row's own value, as it is in Trino.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};
use holdfast_functions::ops::is_value_of_group;

use super::risky_conditions::{Check, early_check};
use crate::plan::build;

/// Gives the grouping and the `conditions` above it. `None` if none of them is on such a value, and on keys alone.
pub fn push_to_rows(conditions: &[&Expr], aggregate: &Aggregate) -> Result<Option<LogicalPlan>> {
    if matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_)]) {
        return Ok(None);
    }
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
    let is_value = |part: &Expr| matches!(part, Expr::ScalarFunction(call) if is_value_of_group(call));
    let position = |column: &Column| aggregate.schema.maybe_index_of_column(column);
    let (mut has_value, mut has_result) = (false, false);
    condition.apply(|part| {
        has_value |= is_value(part);
        has_result |=
            part.try_as_col().is_some_and(|it| position(it).is_none_or(|at| at >= aggregate.group_expr.len()));
        Ok(if is_value(part) { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    })?;
    let stays = Check::is_late(condition) || condition.is_volatile() || condition.contains_scalar_subquery();
    if !has_value || has_result || stays {
        return Ok(None);
    }
    let outputs: Vec<&Expr> = aggregate.group_expr.iter().chain(&aggregate.aggr_expr).collect();
    let of_one_row = |part: Expr| {
        let Some(at) = part.try_as_col().and_then(position) else { return Ok(Transformed::no(part)) };
        Ok(Transformed::yes(match outputs[at].clone().unalias_nested().data {
            Expr::AggregateFunction(mut call) => call.params.args.remove(0),
            key => key,
        }))
    };
    condition.clone().transform_up(of_one_row).data().map(Some)
}
