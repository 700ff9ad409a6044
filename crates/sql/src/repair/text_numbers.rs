//! Beside a decimal, DataFusion rounds text to that decimal's places. So `'0.14' = 0.1` would hold.

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Subquery, cast};
use datafusion::optimizer::AnalyzerRule;

use crate::rewrite::rewrite_expressions;

/// Holds every decimal of 38 digits, wherever its point is.
const WIDEST: DataType = DataType::Decimal256(76, 38);

/// Runs before type coercion.
#[derive(Debug)]
pub struct CompareTextUnrounded;

impl AnalyzerRule for CompareTextUnrounded {
    fn name(&self) -> &str {
        "compare_text_unrounded"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        rewrite_expressions(plan, |mut expr, schema| {
            let changed = widen(&mut expr, schema);
            Ok(Transformed::new_transformed(expr, changed))
        })
    }
}

fn widen(expr: &mut Expr, schema: &DFSchema) -> bool {
    let (operands, subquery) = compared(expr);
    let mut types: Vec<_> = operands.iter().filter_map(|operand| operand.get_type(schema).ok()).collect();
    types.extend(subquery.and_then(|it| it.subquery.schema().fields().first()).map(|it| it.data_type().clone()));
    let would_round = types.iter().any(DataType::is_string) && types.iter().any(DataType::is_decimal);
    if would_round {
        operands.into_iter().for_each(|operand| *operand = cast(std::mem::take(operand), WIDEST));
    }
    would_round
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
