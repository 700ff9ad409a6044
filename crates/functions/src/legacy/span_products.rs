//! An interval times a whole number, which Arrow cannot compute.

use std::sync::{Arc, LazyLock};

use arrow::array::AsArray;
use arrow::compute::try_binary;
use arrow::datatypes::{DataType, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType};
use arrow::error::ArrowError;
use datafusion::common::{DFSchema, Result, not_impl_err};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{ColumnarValue, Expr, ExprSchemable, ScalarUDF, Volatility, cast, create_udf};
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::spans::INTERVAL;

#[derive(Debug)]
pub struct MultiplyIntervals;

impl ExprPlanner for MultiplyIntervals {
    fn plan_binary_op(&self, expr: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let is_product = |span: &Expr, factor: &Expr| {
            span.get_type(schema).is_ok_and(|is| is == INTERVAL)
                && factor.get_type(schema).is_ok_and(|is| is.is_numeric())
        };
        let (span, factor) = match expr.op {
            BinaryOperator::Multiply if is_product(&expr.left, &expr.right) => (expr.left, expr.right),
            BinaryOperator::Multiply if is_product(&expr.right, &expr.left) => (expr.right, expr.left),
            _ => return Ok(PlannerResult::Original(expr)),
        };
        if !factor.get_type(schema)?.is_integer() {
            return not_impl_err!("an interval can only be multiplied by an integer; cast the factor");
        }
        Ok(PlannerResult::Planned(multiply_interval().call(vec![span, cast(factor, DataType::Int64)])))
    }
}

pub fn multiply_interval() -> &'static Arc<ScalarUDF> {
    static FUNCTION: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
        let types = vec![INTERVAL, DataType::Int64];
        Arc::new(create_udf("multiply_interval", types, INTERVAL, Volatility::Immutable, Arc::new(multiply)))
    });
    &FUNCTION
}

fn multiply(args: &[ColumnarValue]) -> Result<ColumnarValue> {
    let args = ColumnarValue::values_to_arrays(args)?;
    let (spans, factors) = (args[0].as_primitive::<IntervalMonthDayNanoType>(), args[1].as_primitive::<Int64Type>());
    let products = try_binary::<_, _, _, IntervalMonthDayNanoType>(spans, factors, |span, factor| {
        product(span, factor).ok_or_else(|| ArrowError::ArithmeticOverflow(format!("an interval times {factor}")))
    })?;
    Ok(ColumnarValue::Array(Arc::new(products)))
}

fn product(span: IntervalMonthDayNano, factor: i64) -> Option<IntervalMonthDayNano> {
    let times = |count: i32| i32::try_from(factor.checked_mul(count.into())?).ok();
    Some(IntervalMonthDayNano::new(times(span.months)?, times(span.days)?, span.nanoseconds.checked_mul(factor)?))
}
