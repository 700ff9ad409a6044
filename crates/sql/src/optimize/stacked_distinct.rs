//! Many `count(DISTINCT)` as one: each row becomes a row for each of its values.
//!
//! That takes three groupings however many counts there are, and each spills by its keys.
//!
//! ```text
//! Aggregate by k:                          Aggregate by k: max(n) where i = 0, max(n) where i = 1
//!   count(DISTINCT a),                       Aggregate by k, i: n = count(v)
//!   count(DISTINCT b)                =>        Aggregate by k, i, v
//!                                                Filter: v IS NOT NULL OR i = 0
//!                                                  Unnest: i in [0, 1], v in [a, b]
//! ```
//!
//! Without `i = 0`, a group whose values are all NULL would be lost.

use datafusion::common::{Column, Result, UnnestOptions};
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::{Expr, LogicalPlan, lit, when};
use holdfast_functions::aggregate::function;
use holdfast_functions::{Context, Type, Typed, call};

use crate::plan::{ColumnIds, build};

/// Gives the keys and the counts. Each count comes with its name and the column that it counts, which has the type `ty`.
pub fn count_stacked(
    rows: LogicalPlan,
    keys: &[Column],
    (ty, counts): (Type, Vec<(Column, Column)>),
    ids: &mut ColumnIds,
) -> Result<LogicalPlan> {
    let [position, value, count] = ["position", "value", "count"].map(|name| ids.fresh(name));
    let is_at = |at: usize| Expr::from(position.clone()).eq(lit(at as i64));
    let array = |items: Vec<Typed>| call("$array", items, &Context::default()).map(|array| array.expr);
    let positions = array((0..counts.len() as i64).map(Typed::bigint).collect())?;
    let values = array(counts.iter().map(|(_, column)| Typed::new(column.clone().into(), ty.clone())).collect())?;
    let lists = build::project(rows, keys.to_vec(), vec![(position.clone(), positions), (value.clone(), values)])?;
    let stacked = unnest_with_options(lists, vec![position.clone(), value.clone()], UnnestOptions::new())?;
    let stacked = build::filter(stacked, Some(Expr::from(value.clone()).is_not_null().or(is_at(0))))?;

    let once_each = build::aggregate(stacked, [keys, &[position.clone(), value.clone()]].concat(), Vec::new())?;
    let counting = build::named(function("count").call(vec![value.into()]), count.clone());
    let counted = build::aggregate(once_each, [keys, std::slice::from_ref(&position)].concat(), vec![counting])?;

    let (mut picks, mut results) = (Vec::new(), Vec::new());
    for (at, (name, _)) in counts.into_iter().enumerate() {
        let (picked, own) = (ids.fresh("count"), when(is_at(at), count.clone().into()).end()?);
        picks.push(build::named(function("max").call(vec![own]), picked.clone()));
        results.push((name, when(Expr::from(picked.clone()).is_null(), lit(0_i64)).otherwise(picked.into())?));
    }
    build::project(build::aggregate(counted, keys.to_vec(), picks)?, keys.to_vec(), results)
}
