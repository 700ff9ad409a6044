//! Rare shapes that DataFusion would answer wrongly, and that are easily written another way.

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, not_impl_err};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::optimizer::AnalyzerRule;

use crate::rewrite::rewrite_expressions;

#[derive(Debug)]
pub struct RefuseMisreadings;

impl AnalyzerRule for RefuseMisreadings {
    fn name(&self) -> &str {
        "refuse_misreadings"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        rewrite_expressions(plan, |expr, schema| match objection(&expr, schema) {
            Some(objection) => not_impl_err!("{objection}"),
            None => Ok(Transformed::no(expr)),
        })
    }
}

fn objection(expr: &Expr, schema: &DFSchema) -> Option<&'static str> {
    // Arrow compares months, then days, then the rest, so a day would exceed 25 hours.
    let compares_intervals = |name: &str, is_distinct: bool, args: &[Expr]| {
        (["min", "max"].contains(&name) || (is_distinct && name != "count"))
            && args.iter().any(|arg| matches!(arg.get_type(schema), Ok(DataType::Interval(_))))
    };
    let of_intervals = "min, max and DISTINCT aggregates of intervals are not supported; use ORDER BY or GROUP BY";
    match expr {
        Expr::Between(between) if between.expr.is_volatile() => {
            Some("BETWEEN would draw a random value twice; give the value a name in a subquery first")
        }
        Expr::AggregateFunction(call)
            if compares_intervals(call.func.name(), call.params.distinct, &call.params.args) =>
        {
            Some(of_intervals)
        }
        Expr::WindowFunction(call) if compares_intervals(call.fun.name(), call.params.distinct, &call.params.args) => {
            Some(of_intervals)
        }
        _ => None,
    }
}
