//! Floats and intervals, wherever they are compared, sorted, grouped or joined.
//!
//! Arrow goes by their bits. That parts 0.0 from -0.0 and a month from 30 days, and puts the NaN that arithmetic makes
//! before every number, but the one that is written as a literal after them. So each is given its one plain form first.

mod groups;

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, not_impl_err};
use datafusion::logical_expr::expr_rewriter::normalize_col;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, SortExpr, cast};
use datafusion::optimizer::AnalyzerRule;
pub use holdfast_functions::legacy::plain_float::plain_float;

use super::spans::{INTERVAL, by_length, is_mixed_interval, justify_interval};
use holdfast_functions::legacy::rewrite::rewrite_expressions;

/// Runs after type coercion, and before constants are folded.
#[derive(Debug)]
pub struct PlainKeys;

impl AnalyzerRule for PlainKeys {
    fn name(&self) -> &str {
        "plain_keys"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        let in_sort = |mut plan| {
            let LogicalPlan::Sort(sort) = &mut plan else { return Ok(Transformed::no(plan)) };
            let changed = make_plain(sorted_by(&mut sort.expr), sort.input.schema())?;
            Ok(Transformed::new_transformed(plan, changed))
        };
        rewrite_expressions(plan, in_expression)?.transform_up_with_subqueries(in_sort).data()
    }
}

/// Runs after the optimizer, which has made joins and groups of subqueries, set operations and `DISTINCT`.
pub fn plain_joins_and_groups(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |plan| match plan {
        LogicalPlan::Aggregate(aggregate) => groups::by_plain_keys(aggregate),
        LogicalPlan::Join(mut join) => {
            let mut changed = make_pairs_plain(&mut join.on, &join.left, &join.right)?;
            if let Some(filter) = join.filter.take() {
                let schema = merge_schema(&[&join.left, &join.right]);
                let filter = filter.transform_up(|expr| in_expression(expr, &schema))?;
                (join.filter, changed) = (Some(filter.data), changed | filter.transformed);
            }
            Ok(Transformed::new_transformed(LogicalPlan::Join(join), changed))
        }
        LogicalPlan::RecursiveQuery(mut query) if query.is_distinct => {
            query.static_term = groups::with_plain_columns(query.static_term)?;
            query.recursive_term = groups::with_plain_columns(query.recursive_term)?;
            Ok(Transformed::yes(LogicalPlan::RecursiveQuery(query)))
        }
        LogicalPlan::AsOfJoin(mut join) => {
            let mut changed = make_pairs_plain(&mut join.on, &join.left, &join.right)?;
            changed |= make_plain([&mut join.match_condition.left], join.left.schema())?;
            changed |= make_plain([&mut join.match_condition.right], join.right.schema())?;
            Ok(Transformed::new_transformed(LogicalPlan::AsOfJoin(join), changed))
        }
        other => Ok(Transformed::no(other)),
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

fn in_expression(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let mut changed = make_plain(keys_of(&mut expr), schema)?;
    let is_no_interval = |value: &&mut Expr| !value.get_type(schema).is_ok_and(|is| is_mixed_interval(&is));
    changed |= make_plain(candidates_of(&mut expr).iter_mut().filter(is_no_interval), schema)?;
    // An interval must stay as it is: forty days added to a date are not a month and ten days.
    if let Expr::ScalarFunction(call) = &mut expr
        && let Some(function) = by_length(call.func.name())
        && call.args.iter().all(|arg| arg.get_type(schema).is_ok_and(|is| is_mixed_interval(&is)))
    {
        let (original, spans) = (call.args[0].get_type(schema)?, call.args.drain(..).map(|arg| cast(arg, INTERVAL)));
        let chosen = function.call(spans.collect());
        return Ok(Transformed::yes(if original == INTERVAL { chosen } else { cast(chosen, original) }));
    }
    Ok(Transformed::new_transformed(expr, changed))
}

/// What is compared, and is no part of the result.
fn keys_of(expr: &mut Expr) -> Vec<&mut Expr> {
    use Operator::*;
    match expr {
        _ if is_correlation(expr) => Vec::new(),
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
            right,
        }) => vec![left, right],
        Expr::Between(between) => vec![&mut between.expr, &mut between.low, &mut between.high],
        Expr::InList(list) => list.list.iter_mut().chain([&mut *list.expr]).collect(),
        Expr::Case(case) => match &mut case.expr {
            Some(value) => case.when_then_expr.iter_mut().map(|(when, _)| &mut **when).chain([&mut **value]).collect(),
            None => Vec::new(),
        },
        Expr::AggregateFunction(call) => {
            let counts_distinct = call.params.distinct && call.func.name() == "count";
            let counted = call.params.args.iter_mut().filter(|_| counts_distinct);
            sorted_by(&mut call.params.order_by).chain(counted).collect()
        }
        Expr::WindowFunction(call) => {
            let counts_distinct = call.params.distinct && call.fun.name() == "count";
            let counted = call.params.args.iter_mut().filter(|_| counts_distinct);
            call.params.partition_by.iter_mut().chain(sorted_by(&mut call.params.order_by)).chain(counted).collect()
        }
        _ => Vec::new(),
    }
}

/// What is compared, and may become the result.
fn candidates_of(expr: &mut Expr) -> &mut [Expr] {
    const SCALARS: [&str; 21] = [
        "greatest",
        "least",
        "nullif",
        "array_max",
        "array_min",
        "array_sort",
        "array_distinct",
        "array_has",
        "array_has_all",
        "array_has_any",
        "array_position",
        "array_positions",
        "array_remove",
        "array_remove_n",
        "array_remove_all",
        "array_replace",
        "array_replace_n",
        "array_replace_all",
        "array_union",
        "array_intersect",
        "array_except",
    ];
    const AGGREGATES: [&str; 4] = ["min", "max", "median", "percentile_cont"];
    match expr {
        Expr::ScalarFunction(call) => {
            if SCALARS.contains(&call.name()) {
                &mut call.args
            } else {
                &mut []
            }
        }
        Expr::AggregateFunction(call) => {
            let compares = call.params.distinct || AGGREGATES.contains(&call.func.name());
            if compares { call.params.args.get_mut(..1).unwrap_or_default() } else { &mut [] }
        }
        Expr::WindowFunction(call) => {
            let compares = call.params.distinct || AGGREGATES.contains(&call.fun.name());
            if compares { call.params.args.get_mut(..1).unwrap_or_default() } else { &mut [] }
        }
        _ => &mut [],
    }
}

/// It will be the key of a join, which for a subquery with totals it can be only while its columns are bare.
fn is_correlation(expr: &Expr) -> bool {
    matches!(expr, Expr::BinaryExpr(BinaryExpr { op: Operator::Eq, .. }))
        && expr.contains_outer()
        && expr.any_column_refs()
}

fn sorted_by(order: &mut [SortExpr]) -> impl Iterator<Item = &mut Expr> {
    order.iter_mut().map(|key| &mut key.expr)
}

fn make_pairs_plain(pairs: &mut [(Expr, Expr)], left: &LogicalPlan, right: &LogicalPlan) -> Result<bool> {
    let mut changed = make_plain(pairs.iter_mut().map(|(key, _)| key), left.schema())?;
    changed |= make_plain(pairs.iter_mut().map(|(_, key)| key), right.schema())?;
    // DataFusion loses a computed key unless its columns are named in full, which those it makes for a row's fields are not.
    for (key, side) in pairs.iter_mut().flat_map(|(a, b)| [(a, left), (b, right)]) {
        if !matches!(key, Expr::Column(_)) {
            *key = normalize_col(std::mem::take(key), side)?;
        }
    }
    Ok(changed)
}

fn make_plain<'a>(keys: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> Result<bool> {
    let mut changed = false;
    for key in keys {
        if let Some(plain) = plain_form(key, schema)? {
            (*key, changed) = (plain, true);
        }
    }
    Ok(changed)
}

/// `None` if it has it already.
fn plain_form(key: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    if matches!(key, Expr::ScalarFunction(call) if [plain_float(), justify_interval()].contains(&&call.func)) {
        return Ok(None);
    }
    let Ok(data_type) = key.get_type(schema) else { return Ok(None) };
    let value = || key.clone().unalias();
    if is_mixed_interval(&data_type) {
        Ok(Some(justify_interval().call(vec![value().cast_to(&INTERVAL, schema)?])))
    } else if holds(&data_type, is_mixed_interval) {
        not_impl_err!("comparing lists or rows that hold intervals is not supported")
    } else {
        Ok(holds(&data_type, DataType::is_floating).then(|| plain_float().call(vec![value()])))
    }
}

fn holds(data_type: &DataType, is_wanted: fn(&DataType) -> bool) -> bool {
    use DataType::*;
    match data_type {
        List(item) | LargeList(item) | FixedSizeList(item, _) | Map(item, _) => holds(item.data_type(), is_wanted),
        Struct(fields) => fields.iter().any(|field| holds(field.data_type(), is_wanted)),
        other => is_wanted(other),
    }
}
