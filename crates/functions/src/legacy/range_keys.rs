//! The key of a `RANGE` frame with an offset.
//!
//! Where DataFusion cannot add the offset to a key, it runs the frame to the edge of the partition, and so takes in
//! rows whose key is NULL or far away. So integers are widened, and a time that would overflow is an error.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, IntervalUnit};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, not_impl_err};
use datafusion::logical_expr::expr::WindowFunctionParams;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, WindowFrame, WindowFrameBound, WindowFrameUnits, cast, lit,
};
use datafusion::optimizer::AnalyzerRule;

use crate::legacy::rewrite::rewrite_expressions;
use crate::legacy::types::type_name;

/// Runs before coercion, while offsets are still text.
#[derive(Debug)]
pub struct WidenRangeKeys;

impl AnalyzerRule for WidenRangeKeys {
    fn name(&self) -> &str {
        "widen_range_keys"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        rewrite_expressions(plan, rewrite_window)
    }
}

struct Offset<'a> {
    text: &'a str,
    follows: bool,
}

fn rewrite_window(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let Expr::WindowFunction(window) = &mut expr else { return Ok(Transformed::no(expr)) };
    let WindowFunctionParams { window_frame, order_by, .. } = &mut window.params;
    let offsets = offsets(window_frame);
    let Some(key) = order_by.first_mut().filter(|_| !offsets.is_empty()) else { return Ok(Transformed::no(expr)) };
    let value = key.expr.clone();
    key.expr = match value.get_type(schema)? {
        integer if integer.is_integer() => cast(value, wide_enough(&integer, &offsets)?),
        DataType::Date32 | DataType::Date64 | DataType::Timestamp(..) => {
            let reach = |offset: &Offset| {
                let span = cast(lit(offset.text), DataType::Interval(IntervalUnit::MonthDayNano));
                if offset.follows == key.asc { value.clone() + span } else { value.clone() - span }
            };
            range_key().call([value.clone()].into_iter().chain(offsets.iter().map(reach)).collect())
        }
        other if other.is_numeric() || other.is_null() => return Ok(Transformed::no(expr)),
        other => return not_impl_err!("a RANGE with an offset cannot be ordered by {}", type_name(&other)),
    };
    Ok(Transformed::yes(expr))
}

fn offsets(frame: &WindowFrame) -> Vec<Offset<'_>> {
    let bounds = [&frame.start_bound, &frame.end_bound].into_iter().filter(|_| frame.units == WindowFrameUnits::Range);
    let offsets = bounds.filter_map(|bound| match bound {
        WindowFrameBound::Preceding(value) => Some(Offset { text: value.try_as_str()??, follows: false }),
        WindowFrameBound::Following(value) => Some(Offset { text: value.try_as_str()??, follows: true }),
        WindowFrameBound::CurrentRow => None,
    });
    offsets.collect()
}

fn wide_enough(key: &DataType, offsets: &[Offset]) -> Result<DataType> {
    if offsets.iter().any(|offset| offset.text.parse::<u64>().is_err()) {
        return not_impl_err!("the offset of a RANGE over integers must be a whole number of 64 bits; cast the key");
    }
    let is_narrow = key.primitive_width() < Some(8) && offsets.iter().all(|it| it.text.parse::<u32>().is_ok());
    Ok(if is_narrow { DataType::Int64 } else { DataType::Decimal128(38, 0) })
}

/// Gives its first argument. The others are there to be computed, which fails if they overflow.
pub fn range_key() -> &'static Arc<ScalarUDF> {
    static FUNCTION: LazyLock<Arc<ScalarUDF>> =
        LazyLock::new(|| Arc::new(RangeKey(Signature::variadic_any(Volatility::Immutable)).into()));
    &FUNCTION
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct RangeKey(Signature);

impl ScalarUDFImpl for RangeKey {
    fn name(&self) -> &str {
        "range_key"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments.first().cloned().unwrap_or(DataType::Null))
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(call.args.swap_remove(0))
    }
}
