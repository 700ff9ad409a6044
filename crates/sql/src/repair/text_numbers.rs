//! Beside a decimal, DataFusion rounds text to that decimal's places. So `'0.14' = 0.1` would hold.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, not_impl_err};
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Subquery, cast};
use datafusion::optimizer::AnalyzerRule;
use holdfast_functions::legacy::rewrite::rewrite_expressions;
use itertools::Itertools;

/// Holds every decimal of 38 digits, wherever its point is.
const WIDEST: DataType = DataType::Decimal256(76, 38);
pub const REFUSAL: &str = "text and a decimal have no common type here; cast one of them";

/// Runs before type coercion.
#[derive(Debug)]
pub struct CompareTextUnrounded;

impl AnalyzerRule for CompareTextUnrounded {
    fn name(&self) -> &str {
        "compare_text_unrounded"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        plan.apply_with_subqueries(check_join_keys)?;
        rewrite_expressions(plan, |mut expr, schema| {
            let changed = widen(&mut expr, schema)?;
            Ok(Transformed::new_transformed(expr, changed))
        })
    }
}

/// Before optimization, only `INTERSECT` and `EXCEPT` have such keys.
fn check_join_keys(plan: &LogicalPlan) -> Result<TreeNodeRecursion> {
    let LogicalPlan::Join(join) = plan else { return Ok(TreeNodeRecursion::Continue) };
    for (left, right) in &join.on {
        if would_round(&[left.get_type(join.left.schema())?, right.get_type(join.right.schema())?]) {
            return not_impl_err!("{REFUSAL}");
        }
    }
    Ok(TreeNodeRecursion::Continue)
}

fn widen(expr: &mut Expr, schema: &DFSchema) -> Result<bool> {
    let (operands, subquery) = compared(expr);
    let mut types: Vec<_> = operands.iter().filter_map(|operand| operand.get_type(schema).ok()).collect();
    types.extend(subquery.map(|subquery| match &subquery.subquery.schema().fields()[..] {
        [column] => column.data_type().clone(),
        columns => DataType::Struct(columns.into()),
    }));
    if !would_round(&types) {
        return Ok(false);
    }
    if types.iter().any(DataType::is_nested) {
        return not_impl_err!("{REFUSAL}");
    }
    operands.into_iter().for_each(|operand| *operand = cast(std::mem::take(operand), WIDEST));
    Ok(true)
}

/// Whether text meets a decimal, be it at the same place in rows or lists.
fn would_round(types: &[DataType]) -> bool {
    let places_of = |is_wanted: fn(&DataType) -> bool| -> HashSet<usize> {
        types.iter().flat_map(|is| leaves(is).into_iter().positions(is_wanted)).collect()
    };
    !places_of(DataType::is_string).is_disjoint(&places_of(DataType::is_decimal))
}

fn leaves(data_type: &DataType) -> Vec<&DataType> {
    match data_type {
        DataType::Struct(fields) => fields.iter().flat_map(|field| leaves(field.data_type())).collect(),
        DataType::List(element) => leaves(element.data_type()),
        leaf => vec![leaf],
    }
}

/// Coercion gives the subquery's column the type of the operand.
fn compared(expr: &mut Expr) -> (Vec<&mut Expr>, Option<&Subquery>) {
    match expr {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
            right,
        }) => (vec![left, right], None),
        Expr::Between(between) => (vec![&mut between.expr, &mut between.low, &mut between.high], None),
        Expr::InList(list) => (list.list.iter_mut().chain([&mut *list.expr]).collect(), None),
        Expr::Case(case) if case.expr.is_some() => {
            let tests = case.when_then_expr.iter_mut().map(|(when, _)| &mut **when);
            (tests.chain(case.expr.as_deref_mut()).collect(), None)
        }
        Expr::InSubquery(test) => (vec![&mut test.expr], Some(&test.subquery)),
        Expr::SetComparison(test) => (vec![&mut test.expr], Some(&test.subquery)),
        _ => (Vec::new(), None),
    }
}
