//! Recognizes `DISTINCT ... LIMIT n`, and `GROUP BY ... LIMIT n` without aggregates. Any `n` groups answer it, so each
//! task may stop reading once it has that many.
//!
//! ```text
//! Limit n                          Limit n
//!   Aggregate final: k       =>      Aggregate final: k
//!     Aggregate partial: k             Aggregate partial: k, until it has n groups
//! ```
//!
//! It would be wrong with an aggregate such as `count`, which needs all rows of its group, and with a filter or a sort
//! between the limit and the grouping.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use holdfast_functions::ops::is_sample_of_key;
use holdfast_plan::template::{Exec, Expr};

use super::columns::column_index;

/// A partial grouping rarely holds more groups than this, because it gives up on keys that do not repeat.
const MOST_GROUPS: usize = 100_000;

/// Gives the partial grouping under `operator`, if that is such a limit, and how many groups are enough.
pub fn under(operator: &Exec) -> Option<(Exec, u64)> {
    let limit = operator.downcast_ref::<GlobalLimitExec>()?;
    let groups = limit.fetch()?.checked_add(limit.skip()).filter(|groups| (1..=MOST_GROUPS).contains(groups))?;
    let mut beneath = limit.input();
    while beneath.is::<ProjectionExec>() || beneath.is::<LocalLimitExec>() {
        beneath = beneath.children()[0];
    }
    let last = beneath.downcast_ref::<AggregateExec>().filter(|it| *it.mode() == AggregateMode::Final)?;
    let partial = last.input().downcast_ref::<AggregateExec>().filter(|it| *it.mode() == AggregateMode::Partial)?;
    gives_only_keys(partial).then(|| (Arc::clone(last.input()), groups as u64))
}

fn gives_only_keys(partial: &AggregateExec) -> bool {
    let defined = |expr: &Expr| definition(expr, partial.input());
    let keys = Vec::from_iter(partial.group_expr().expr().iter().filter_map(|(key, _)| defined(key)));
    !keys.is_empty()
        && !partial.group_expr().has_grouping_set()
        && partial.filter_expr().iter().all(Option::is_none)
        && partial.aggr_expr().iter().all(|call| {
            let argument = call.expressions().first().and_then(defined);
            call.order_bys().is_empty() && argument.is_some_and(|it| is_sample_of_key(call.fun().name(), &it, &keys))
        })
}

/// The expression over the input of `operator`, if that is a projection. Otherwise it stays as it is.
fn definition(expr: &Expr, operator: &Exec) -> Option<Expr> {
    let inline = |part: Expr| {
        Ok(match (operator.downcast_ref::<ProjectionExec>(), column_index(&part)) {
            (Some(projection), Some(column)) => Transformed::yes(Arc::clone(&projection.expr()[column].expr)),
            _ => Transformed::no(part),
        })
    };
    Arc::clone(expr).transform_up(inline).data().ok()
}
