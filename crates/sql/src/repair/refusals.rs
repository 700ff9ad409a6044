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
    let is_extreme_interval = |name: &str, args: &[Expr]| {
        ["min", "max"].contains(&name)
            && args.iter().any(|arg| matches!(arg.get_type(schema), Ok(DataType::Interval(_))))
    };
    let extreme_interval = "min and max of intervals are not supported; use ORDER BY with LIMIT 1";
    match expr {
        Expr::Between(between) if between.expr.is_volatile() => {
            Some("BETWEEN would draw a random value twice; give the value a name in a subquery first")
        }
        Expr::AggregateFunction(call) if is_extreme_interval(call.func.name(), &call.params.args) => {
            Some(extreme_interval)
        }
        Expr::WindowFunction(call) if is_extreme_interval(call.fun.name(), &call.params.args) => Some(extreme_interval),
        _ => None,
    }
}
