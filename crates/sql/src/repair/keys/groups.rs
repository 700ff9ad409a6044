//! Floats and intervals in `GROUP BY`, and in the `UNION` of a recursive query.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result, not_impl_err};
use datafusion::functions_aggregate::any_value::any_value;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, Projection};

use super::plain_form;
use crate::repair::spans::is_mixed_interval;

/// A group shows the plain form of a float, but one of its intervals as it was written.
pub fn by_plain_keys(aggregate: Aggregate) -> Result<Transformed<LogicalPlan>> {
    let input = aggregate.input.schema();
    let mut shown: Vec<Expr> = aggregate.schema.columns().into_iter().map(Expr::Column).collect();
    let (mut keys, mut samples) = (Vec::new(), Vec::new());
    for (place, key) in aggregate.group_expr.iter().enumerate() {
        keys.push(match key {
            Expr::GroupingSet(_) => key.clone().map_children(|key| in_grouping_set(key, input))?.data,
            _ => under_its_name(key, input)?,
        });
        if is_interval(key, input) {
            let (name, (table, column)) = (format!("__sample_{place}"), key.qualified_name());
            samples.push(any_value(key.clone().unalias()).alias(&name));
            shown[place] = Expr::Column(Column::from_name(name)).alias_qualified(table, column);
        }
    }
    if keys == aggregate.group_expr {
        return Ok(Transformed::no(LogicalPlan::Aggregate(aggregate)));
    }
    let has_samples = !samples.is_empty();
    let totals = aggregate.aggr_expr.into_iter().chain(samples).collect();
    let groups = LogicalPlan::Aggregate(Aggregate::try_new(aggregate.input, keys, totals)?);
    Ok(Transformed::yes(match has_samples {
        true => LogicalPlan::Projection(Projection::try_new(shown, Arc::new(groups))?),
        false => groups,
    }))
}

pub fn with_plain_columns(term: Arc<LogicalPlan>) -> Result<Arc<LogicalPlan>> {
    let columns: Vec<Expr> = term.schema().columns().into_iter().map(Expr::Column).collect();
    if columns.iter().any(|column| is_interval(column, term.schema())) {
        return not_impl_err!("an interval in a recursive UNION is not supported; use UNION ALL");
    }
    let plain: Vec<Expr> = columns.iter().map(|column| under_its_name(column, term.schema())).collect::<Result<_>>()?;
    Ok(if plain == columns { term } else { Arc::new(LogicalPlan::Projection(Projection::try_new(plain, term)?)) })
}

fn in_grouping_set(key: Expr, input: &DFSchema) -> Result<Transformed<Expr>> {
    if is_interval(&key, input) {
        return not_impl_err!("an interval in ROLLUP, CUBE or GROUPING SETS is not supported");
    }
    Ok(Transformed::yes(under_its_name(&key, input)?))
}

fn is_interval(key: &Expr, input: &DFSchema) -> bool {
    key.get_type(input).is_ok_and(|is| is_mixed_interval(&is))
}

fn under_its_name(key: &Expr, input: &DFSchema) -> Result<Expr> {
    let Some(plain) = plain_form(key, input)? else { return Ok(key.clone()) };
    let (table, column) = key.qualified_name();
    Ok(plain.alias_qualified(table, column))
}
