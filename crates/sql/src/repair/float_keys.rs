//! Floats in sorts, windows, distinct counts and comparisons. Arrow goes by their bits, which parts 0.0 from -0.0, and
//! puts the NaN that arithmetic makes before every number, but the one that is written as a literal after them.

use std::sync::{Arc, LazyLock};

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Operator::{Gt, GtEq, Lt, LtEq};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, ScalarUDF, Volatility, cast, create_udf,
};
use datafusion::optimizer::AnalyzerRule;

use crate::rewrite::rewrite_expressions;

/// Gives floats that are equal the same bits.
pub fn plain_float() -> Arc<ScalarUDF> {
    static FUNCTION: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
        let invoke = Arc::new(|args: &[ColumnarValue]| {
            let values = &ColumnarValue::values_to_arrays(args)?[0];
            let plain = |value: f64| if value.is_nan() { f64::NAN } else { value + 0. };
            Ok(ColumnarValue::Array(Arc::new(values.as_primitive::<Float64Type>().unary::<_, Float64Type>(plain))))
        });
        Arc::new(create_udf("plain_float", vec![DataType::Float64], DataType::Float64, Volatility::Immutable, invoke))
    });
    Arc::clone(&FUNCTION)
}

#[derive(Debug)]
pub struct PlainFloatKeys;

impl AnalyzerRule for PlainFloatKeys {
    fn name(&self) -> &str {
        "plain_float_keys"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        let plan = rewrite_expressions(plan, |mut expr, schema| {
            let changed = make_plain(keys_of(&mut expr).into_iter(), schema);
            Ok(Transformed::new_transformed(expr, changed))
        })?;
        let in_sort = |mut plan| {
            let LogicalPlan::Sort(sort) = &mut plan else { return Ok(Transformed::no(plan)) };
            let changed = make_plain(sort.expr.iter_mut().map(|key| &mut key.expr), sort.input.schema());
            Ok(Transformed::new_transformed(plan, changed))
        };
        plan.transform_up_with_subqueries(in_sort).data()
    }
}

fn keys_of(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        Expr::AggregateFunction(call) if call.params.distinct && call.func.name() == "count" => {
            call.params.args.iter_mut().collect()
        }
        Expr::WindowFunction(call) => {
            let counts_distinct = call.params.distinct && call.fun.name() == "count";
            let counted = call.params.args.iter_mut().filter(|_| counts_distinct);
            let order = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            call.params.partition_by.iter_mut().chain(order).chain(counted).collect()
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Lt | LtEq | Gt | GtEq, right }) => computed([left, right]),
        Expr::Between(between) => computed([&mut between.expr, &mut between.low, &mut between.high]),
        _ => Vec::new(),
    }
}

/// A bare column is left alone, so that a filter on it still prunes files.
fn computed<const N: usize>(operands: [&mut Box<Expr>; N]) -> Vec<&mut Expr> {
    let is_computed =
        |operand: &&mut Expr| matches!(operand, Expr::BinaryExpr(_) | Expr::ScalarFunction(_) | Expr::Negative(_));
    operands.into_iter().map(|operand| &mut **operand).filter(is_computed).collect()
}

fn make_plain<'a>(keys: impl Iterator<Item = &'a mut Expr>, schema: &DFSchema) -> bool {
    let mut changed = false;
    for key in keys {
        let Some(float) = key.get_type(schema).ok().filter(DataType::is_floating) else { continue };
        let plain = plain_float().call(vec![cast(std::mem::take(key).unalias(), DataType::Float64)]);
        *key = if float == DataType::Float64 { plain } else { cast(plain, float) };
        changed = true;
    }
    changed
}
