//! DataFusion compares a date with a timestamp in nanoseconds, which reach only from 1677 to 2262. So
//! `valid_to > now()` would fail on the `9999-12-31` with which warehouses say "never".

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, cast};
use datafusion::optimizer::AnalyzerRule;
use holdfast_functions::legacy::rewrite::rewrite_expressions;

/// Runs after coercion. Where every side of a comparison was cast to nanoseconds and none has any, microseconds do.
#[derive(Debug)]
pub struct CompareInMicroseconds;

impl AnalyzerRule for CompareInMicroseconds {
    fn name(&self) -> &str {
        "compare_in_microseconds"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        rewrite_expressions(plan, |expr, schema| Ok(rewrite_comparison(expr, schema)))
    }
}

fn rewrite_comparison(mut expr: Expr, schema: &DFSchema) -> Transformed<Expr> {
    use Operator::*;
    let sides = match &mut expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }) => vec![left, right],
        Expr::Between(between) => vec![&mut between.expr, &mut between.low, &mut between.high],
        _ => return Transformed::no(expr),
    };
    let Some(coarse) = sides.iter().map(|side| in_microseconds(side, schema)).collect::<Option<Vec<_>>>() else {
        return Transformed::no(expr);
    };
    sides.into_iter().zip(coarse).for_each(|(side, coarse)| **side = coarse);
    Transformed::yes(expr)
}

fn in_microseconds(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    use DataType::*;
    let Expr::Cast(Cast { expr: value, field }) = expr else { return None };
    let Timestamp(TimeUnit::Nanosecond, zone) = field.data_type() else { return None };
    let is_coarse = match value.get_type(schema).ok()? {
        Timestamp(unit, _) => unit != TimeUnit::Nanosecond,
        other => other == Date32,
    };
    is_coarse.then(|| cast(value.as_ref().clone(), Timestamp(TimeUnit::Microsecond, zone.clone())))
}
