//! A condition on the keys of a window's partitions is applied to its rows, so nothing fails for a partition that is dropped.
//!
//! DataFusion does that for a plain key. A float or a map is partitioned by a column of its own, in which equal values
//! have equal bits, so a condition on the value is not seen to be on the key.
//!
//! ```text
//! Filter: f > 1                          Window: PARTITION BY key
//!   Window: PARTITION BY key               Filter: f > 1
//!     Project: f, key = $key(f)              Project: f, key = $key(f)
//! ```
//!
//! It would be wrong for `1 / f > 0`, which keeps the rows of 0.0 and drops those of -0.0 from the same partition.

use std::sync::Arc;

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, Window};
use holdfast_functions::ops::is_key;

use super::risky_conditions::{Check, early_check, is_partitioned_by};
use crate::plan::build;

/// Functions that give equal results for equal arguments, whatever the sign of a zero or the order of a map's entries.
const RESPECT_EQUALITY: [&str; 11] = [
    "$equal",
    "$not_equal",
    "$in",
    "$between",
    "$subscript",
    "element_at",
    "cardinality",
    "abs",
    "round",
    "floor",
    "ceil",
];

/// Gives the window and the `conditions` above it. `None` if there is none to move that DataFusion would leave.
pub fn push_to_partitions(conditions: &[&Expr], window: &Window) -> Result<Option<LogicalPlan>> {
    let is_partition = |column: &Column| window.window_expr.iter().all(|call| is_partitioned_by(call, column));
    let values = values_behind_keys(&window.input, &is_partition);
    let (mut above, mut beneath) = (Vec::new(), Vec::new());
    for &condition in conditions {
        let columns = condition.column_refs();
        let moves = columns.iter().any(|column| values.contains(column))
            && columns.iter().all(|column| values.contains(column) || is_partition(column))
            && !(condition.is_volatile() || condition.contains_scalar_subquery())
            && !condition.exists(|part| Ok(may_part_equal_values(part, &values)))?;
        match early_check(condition) {
            _ if !moves => above.push(condition.clone()),
            Some(early) => {
                above.push(Check::Late.mark(condition));
                beneath.push(early);
            }
            None => beneath.push(condition.clone()),
        }
    }
    if beneath.is_empty() {
        return Ok(None);
    }
    let input = Arc::new(build::filter(window.input.as_ref().clone(), conjunction(beneath))?);
    build::filter(LogicalPlan::Window(Window { input, ..window.clone() }), conjunction(above)).map(Some)
}

/// The columns of which a key that `is_partition` was computed.
fn values_behind_keys(plan: &LogicalPlan, is_partition: &dyn Fn(&Column) -> bool) -> Vec<Column> {
    let projection = match plan {
        LogicalPlan::Window(_) | LogicalPlan::Filter(_) => return values_behind_keys(plan.inputs()[0], is_partition),
        LogicalPlan::Projection(projection) => projection,
        _ => return Vec::new(),
    };
    let value = |(name, expr): (Column, &Expr)| {
        let Expr::Alias(alias) = expr else { return None };
        let Expr::ScalarFunction(call) = &*alias.expr else { return None };
        let value = call.args.first().filter(|it| is_key(call) && is_partition(&name) && projection.expr.contains(it));
        value?.try_as_col().cloned()
    };
    projection.schema.columns().into_iter().zip(&projection.expr).filter_map(value).collect()
}

fn may_part_equal_values(part: &Expr, values: &[Column]) -> bool {
    let reads_one = |expr: &Expr| expr.column_refs().into_iter().any(|column| values.contains(column));
    match part {
        Expr::BinaryExpr(BinaryExpr { op: Operator::Divide, right, .. }) => reads_one(right),
        Expr::Column(_) | Expr::BinaryExpr(_) | Expr::Not(_) | Expr::Negative(_) | Expr::InList(_) => false,
        Expr::IsNull(_) | Expr::IsNotNull(_) => false,
        Expr::Cast(cast) if cast.field.data_type().is_floating() => false,
        Expr::ScalarFunction(call) if is_key(call) || RESPECT_EQUALITY.contains(&call.name()) => false,
        other => reads_one(other),
    }
}
