//! Intervals, and the differences between timestamps.
//!
//! Arrow keeps an interval as months, days and nanoseconds, and compares those one after another. A difference is all
//! nanoseconds, so `delivered - shipped > INTERVAL '3' DAY` would never hold.

use std::sync::{Arc, LazyLock};

use arrow::array::AsArray;
use arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, TimeUnit};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, ScalarValue, exec_datafusion_err};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ScalarUDF, Volatility, cast, create_udf,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::sql::sqlparser::ast::BinaryOperator;

use crate::rewrite::rewrite_expressions;

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
const DAY_NANOS: i128 = 86_400_000_000_000;
const MONTH_DAYS: i128 = 30;

/// PostgreSQL's functions of these names: the first carries hours over into days, the second also days into months.
pub fn span_functions() -> &'static [Arc<ScalarUDF>; 2] {
    static FUNCTIONS: LazyLock<[Arc<ScalarUDF>; 2]> = LazyLock::new(|| {
        [("justify_hours", false), ("justify_interval", true)].map(|(name, into_months)| {
            let invoke = Arc::new(move |args: &[ColumnarValue]| {
                let spans = &ColumnarValue::values_to_arrays(args)?[0];
                let spans = spans.as_primitive::<IntervalMonthDayNanoType>();
                let justified = spans.try_unary::<_, IntervalMonthDayNanoType, _>(|span| justify(span, into_months))?;
                Ok(ColumnarValue::Array(Arc::new(justified)))
            });
            Arc::new(create_udf(name, vec![INTERVAL], INTERVAL, Volatility::Immutable, invoke))
        })
    });
    &FUNCTIONS
}

fn justify(span: IntervalMonthDayNano, into_months: bool) -> Result<IntervalMonthDayNano> {
    let month_days = if into_months { i128::from(span.months) * MONTH_DAYS } else { 0 };
    let nanos = (month_days + i128::from(span.days)) * DAY_NANOS + i128::from(span.nanoseconds);
    let days = nanos / DAY_NANOS;
    let (months, days) = if into_months { (days / MONTH_DAYS, days % MONTH_DAYS) } else { (span.months.into(), days) };
    let narrow = |count| i32::try_from(count).map_err(|_| exec_datafusion_err!("overflow of an interval"));
    Ok(IntervalMonthDayNano::new(narrow(months)?, narrow(days)?, (nanos % DAY_NANOS) as i64))
}

/// Has intervals compared by their length, and `extract` give the hour of a difference and not all its hours. It runs
/// after type coercion, which has made an interval of any difference that meets one.
#[derive(Debug)]
pub struct JustifySpans;

impl AnalyzerRule for JustifySpans {
    fn name(&self) -> &str {
        "justify_spans"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        let in_sort = |mut plan| {
            let LogicalPlan::Sort(sort) = &mut plan else { return Ok(Transformed::no(plan)) };
            let keys = sort.expr.iter_mut().map(|key| &mut key.expr).collect();
            let changed = justify_all(keys, &span_functions()[1], false, sort.input.schema())?;
            Ok(Transformed::new_transformed(plan, changed))
        };
        rewrite_expressions(plan, justify_operands)?.transform_up_with_subqueries(in_sort).data()
    }
}

fn justify_operands(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::*;
    let [hours, length] = span_functions();
    let is_extract = matches!(&expr, Expr::ScalarFunction(call) if call.name() == "date_part");
    let (function, operands): (_, Vec<&mut Expr>) = match &mut expr {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
            right,
        }) => (length, vec![left, right]),
        Expr::Between(between) => (length, vec![&mut between.expr, &mut between.low, &mut between.high]),
        Expr::InList(list) => (length, list.list.iter_mut().chain([&mut *list.expr]).collect()),
        Expr::WindowFunction(call) => (length, call.params.order_by.iter_mut().map(|key| &mut key.expr).collect()),
        // These give one of their arguments, and forty days added to a date are not a month and ten days.
        Expr::ScalarFunction(call) if is_extract || ["greatest", "least"].contains(&call.name()) => {
            (hours, call.args.iter_mut().collect())
        }
        _ => return Ok(Transformed::no(expr)),
    };
    let changed = justify_all(operands, function, is_extract, schema)?;
    Ok(Transformed::new_transformed(expr, changed))
}

fn justify_all(operands: Vec<&mut Expr>, function: &ScalarUDF, is_extract: bool, schema: &DFSchema) -> Result<bool> {
    let mut changed = false;
    for operand in operands {
        let is_wanted = match operand.get_type(schema) {
            Ok(DataType::Duration(_)) => is_extract,
            Ok(DataType::Interval(IntervalUnit::MonthDayNano)) => !is_extract,
            _ => false,
        };
        if is_wanted {
            *operand = function.call(vec![std::mem::take(operand).unalias().cast_to(&INTERVAL, schema)?]);
            changed = true;
        }
    }
    Ok(changed)
}

/// A date plus some hours is a timestamp. Arrow would give a date, and drop the hours.
#[derive(Debug)]
pub struct KeepHoursOfDates;

impl ExprPlanner for KeepHoursOfDates {
    fn plan_binary_op(&self, mut expr: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        if matches!(expr.op, BinaryOperator::Plus | BinaryOperator::Minus) {
            let needs_time = |date: &Expr, span| {
                date.get_type(schema).is_ok_and(|is| is == DataType::Date32) && may_have_hours(span, schema)
            };
            let date = match (needs_time(&expr.left, &expr.right), needs_time(&expr.right, &expr.left)) {
                (true, _) => &mut expr.left,
                (_, true) => &mut expr.right,
                _ => return Ok(PlannerResult::Original(expr)),
            };
            *date = cast(std::mem::take(date), DataType::Timestamp(TimeUnit::Microsecond, None));
        }
        Ok(PlannerResult::Original(expr))
    }
}

fn may_have_hours(span: &Expr, schema: &DFSchema) -> bool {
    match span {
        Expr::Literal(ScalarValue::IntervalMonthDayNano(value), _) => {
            value.is_some_and(|value| i128::from(value.nanoseconds) % DAY_NANOS != 0)
        }
        Expr::Negative(inner) => may_have_hours(inner, schema),
        _ => span.get_type(schema).is_ok_and(|is| is == INTERVAL),
    }
}
