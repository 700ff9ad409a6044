//! Reads all the JSON paths that an operator wants of one column with one pass over each document.
//!
//! ```text
//! Aggregate: max(json_extract_scalar(doc, '$.a')),       Aggregate: max($field(p, 0)), sum($field(p, 1))
//!            sum(json_size(doc, '$.b'))             =>     Projection: $json_paths(doc, .. '$.a', .. '$.b') AS p
//!   Scan                                                     Scan
//! ```
//!
//! The calls cannot fail, so one may move out of a `CASE`. That is done only if another call reads every row's document
//! anyway: for `CASE WHEN rare THEN json_extract(doc, '$.a') ...` alone, it would parse documents that nothing needs.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection};
use holdfast_functions::json::{MOST_PATHS, PathCall};
use itertools::Itertools;

use super::prune_columns;

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut columns_made = 0;
    let plan = plan.transform_up_with_subqueries(|node| move_calls_to_keys(node, &mut columns_made))?.data;
    let plan = plan.transform_up_with_subqueries(|node| merge_calls(node, &mut columns_made))?;
    if plan.transformed { prune_columns(plan.data) } else { Ok(plan.data) }
}

fn merge_calls(node: LogicalPlan, columns_made: &mut usize) -> Result<Transformed<LogicalPlan>> {
    let calls = find_calls(&node)?;
    let (mut merged, mut replacements) = (Vec::new(), HashMap::new());
    for document in calls.iter().filter(|call| call.is_for_every_row).map(|call| &call.document).unique() {
        let own = calls.iter().filter(|call| call.document == *document).map(|call| &call.expr).unique().collect_vec();
        for group in own.chunks(MOST_PATHS).filter(|group| group.len() > 1) {
            let column = new_column(columns_made, node.inputs()[0]);
            let (row, reads) = PathCall::merge(&group.iter().copied().filter_map(PathCall::of).collect_vec(), &column)?;
            merged.push(row.alias(column.name));
            replacements.extend(group.iter().copied().zip(reads));
        }
    }
    if merged.is_empty() {
        return Ok(Transformed::no(node));
    }
    let input = node.inputs()[0].clone();
    let columns = input.schema().columns().into_iter().map(Expr::Column).chain(merged).collect();
    replace_calls(node, Projection::try_new(columns, Arc::new(input))?, &replacements)
}

/// An aggregate's keys are computed by a projection beneath it. If that reads a document, it takes over the aggregate's own
/// calls on the same document, so that they can be merged.
fn move_calls_to_keys(node: LogicalPlan, columns_made: &mut usize) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
    let LogicalPlan::Projection(keys) = aggregate.input.as_ref() else { return Ok(Transformed::no(node)) };
    let (calls, beneath) = (find_calls(&node)?, find_calls(&aggregate.input)?);
    let can_move = |call: &&Call| {
        keys.expr.iter().any(|expr| expr.try_as_col() == Some(&call.document))
            && beneath.iter().any(|other| other.is_for_every_row && other.document == call.document)
    };
    let (mut columns, mut replacements) = (keys.expr.clone(), HashMap::new());
    for call in calls.iter().filter(can_move).map(|call| &call.expr).unique() {
        let column = new_column(columns_made, &keys.input);
        columns.push(call.clone().alias(&column.name));
        replacements.insert(call, Expr::Column(column));
    }
    if replacements.is_empty() {
        return Ok(Transformed::no(node));
    }
    let input = Projection::try_new(columns, Arc::clone(&keys.input))?;
    replace_calls(node, input, &replacements)
}

/// Its name is none of the `input`'s, which may be a table's.
fn new_column(columns_made: &mut usize, input: &LogicalPlan) -> Column {
    loop {
        *columns_made += 1;
        let name = format!("__json_paths_{columns_made}");
        if !input.schema().has_column_with_unqualified_name(&name) {
            return Column::from_name(name);
        }
    }
}

/// Gives the node a new input, which has computed the calls that are replaced.
fn replace_calls(
    node: LogicalPlan,
    input: Projection,
    replacements: &HashMap<&Expr, Expr>,
) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&node);
    let replace = |part: Expr| {
        let read = PathCall::of(&part).and_then(|_| replacements.get(&part).cloned());
        Ok(read.map_or(Transformed::no(part), Transformed::yes))
    };
    let node = node.map_children(|_| Ok(Transformed::yes(LogicalPlan::Projection(input.clone()))))?;
    node.data.map_expressions(|expr| {
        let name = names.save(&expr);
        Ok(expr.transform_down(replace)?.update_data(|expr| name.restore(expr)))
    })
}

struct Call {
    expr: Expr,
    document: Column,
    is_for_every_row: bool,
}

fn find_calls(node: &LogicalPlan) -> Result<Vec<Call>> {
    let roots = match node {
        LogicalPlan::Projection(projection) => projection.expr.iter().collect_vec(),
        // The keys of grouping sets could not keep their names.
        LogicalPlan::Aggregate(aggregate) if !matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]) => {
            aggregate.group_expr.iter().chain(&aggregate.aggr_expr).collect()
        }
        _ => Vec::new(),
    };
    let (mut pending, mut calls) = (VecDeque::from_iter(roots.into_iter().map(|root| (root, true))), Vec::new());
    while let Some((expr, mut is_for_every_row)) = pending.pop_front() {
        if let Some(call) = PathCall::of(expr) {
            calls.push(Call { expr: expr.clone(), document: call.document.clone(), is_for_every_row });
        }
        expr.apply_children(|child| {
            pending.push_back((child, is_for_every_row));
            // Of a CASE, an AND or an OR, only the first operand is sure to be computed.
            is_for_every_row &= !expr.short_circuits();
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    Ok(calls)
}

#[cfg(test)]
mod tests {
    use datafusion::functions_aggregate::min_max::max;
    use datafusion::logical_expr::{LogicalPlanBuilder, col, when};
    use holdfast_functions::{Context, Type, Typed, call};

    use super::*;

    fn path(text: &str) -> Expr {
        let args = vec![Typed::new(col("column1"), Type::VARCHAR), Typed::text(text)];
        call("json_extract_scalar", args, &Context::default()).unwrap().expr
    }

    /// How many merged calls and single calls the rewritten projection has.
    fn calls_left(exprs: Vec<Expr>) -> [usize; 2] {
        let rows = LogicalPlanBuilder::values(vec![vec![Typed::text("{}").expr]]).unwrap();
        let named = exprs.into_iter().zip(["a", "b"]).map(|(expr, name)| expr.alias(name));
        let plan = rows.project(named).unwrap().build().unwrap();
        let text = super::super::optimize(plan).unwrap().display_indent().to_string();
        ["$json_paths(", "json_extract_scalar("].map(|name| text.matches(name).count())
    }

    #[test]
    fn the_paths_of_an_aggregate_are_merged_with_those_of_its_keys() {
        let rows = LogicalPlanBuilder::values(vec![vec![Typed::text("{}").expr]]).unwrap();
        let keyed = rows.project([col("column1"), path("$.a").alias("a")]).unwrap();
        let plan = keyed.aggregate([col("a")], [max(path("$.b")).alias("b")]).unwrap().build().unwrap();
        let text = rewrite(plan).unwrap().display_indent().to_string();
        assert_eq!(["$json_paths(", "json_extract_scalar("].map(|name| text.matches(name).count()), [1, 0]);
    }

    #[test]
    fn paths_are_merged_only_if_every_document_is_read_anyway() {
        let choice =
            |condition: Expr| when(condition.eq(Typed::text("x").expr), path("$.a")).otherwise(path("$.b")).unwrap();
        assert_eq!(calls_left(vec![path("$.a"), path("$.b")]), [1, 0]);
        assert_eq!(calls_left(vec![choice(path("$.c"))]), [1, 0]);
        assert_eq!(calls_left(vec![choice(col("column1"))]), [0, 2]);
        assert_eq!(calls_left(vec![path("$.a")]), [0, 1]);
    }
}
