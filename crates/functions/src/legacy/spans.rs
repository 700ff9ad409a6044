//! Intervals, and the differences between timestamps.
//!
//! Arrow keeps an interval as months, days and nanoseconds, and compares those one after another. A difference is all
//! nanoseconds, so `delivered - shipped > INTERVAL '3' DAY` would never hold.

use std::cmp::Ordering;
use std::sync::{Arc, LazyLock};

use arrow::array::{AsArray, IntervalMonthDayNanoArray};
use arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, TimeUnit};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue, exec_datafusion_err};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, ScalarUDF, Signature, SimpleScalarUDF, Volatility, cast,
    create_udf, lit,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::sql::sqlparser::ast::BinaryOperator;

use crate::legacy::rewrite::rewrite_expressions;

pub const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
const DAY_NANOS: i128 = 86_400_000_000_000;
const MONTH_DAYS: i128 = 30;

type Span = Option<IntervalMonthDayNano>;

pub fn span_functions() -> &'static [Arc<ScalarUDF>; 5] {
    static FUNCTIONS: LazyLock<[Arc<ScalarUDF>; 5]> = LazyLock::new(|| {
        [
            justifying("justify_hours", false),
            justifying("justify_interval", true),
            choosing("greatest_interval", |a, b| extreme(a, b, Ordering::Greater)),
            choosing("least_interval", |a, b| extreme(a, b, Ordering::Less)),
            choosing("nullif_interval", |a, b| a.filter(|_| a.map(length) != b.map(length))),
        ]
    });
    &FUNCTIONS
}

pub fn justify_interval() -> &'static Arc<ScalarUDF> {
    &span_functions()[1]
}

/// What stands for a function that compares its arguments, if they are intervals.
pub fn by_length(name: &str) -> Option<&'static Arc<ScalarUDF>> {
    span_functions()[2..].iter().find(|ours| ours.name().strip_suffix("_interval") == Some(name))
}

/// As in PostgreSQL, it carries hours over into days, and maybe also days into months.
fn justifying(name: &str, into_months: bool) -> Arc<ScalarUDF> {
    let invoke = Arc::new(move |args: &[ColumnarValue]| {
        let spans = &ColumnarValue::values_to_arrays(args)?[0];
        let spans = spans.as_primitive::<IntervalMonthDayNanoType>();
        let justified = spans.try_unary::<_, IntervalMonthDayNanoType, _>(|span| justify(span, into_months))?;
        Ok(ColumnarValue::Array(Arc::new(justified)))
    });
    Arc::new(create_udf(name, vec![INTERVAL], INTERVAL, Volatility::Immutable, invoke))
}

fn choosing(name: &str, choose: fn(Span, Span) -> Span) -> Arc<ScalarUDF> {
    let invoke = Arc::new(move |args: &[ColumnarValue]| {
        let args = ColumnarValue::values_to_arrays(args)?;
        let mut chosen: IntervalMonthDayNanoArray = args[0].as_primitive().clone();
        for next in &args[1..] {
            let pairs = chosen.iter().zip(next.as_primitive::<IntervalMonthDayNanoType>());
            chosen = pairs.map(|(a, b)| choose(a, b)).collect();
        }
        Ok(ColumnarValue::Array(Arc::new(chosen)))
    });
    let signature = Signature::variadic(vec![INTERVAL], Volatility::Immutable);
    Arc::new(ScalarUDF::from(SimpleScalarUDF::new_with_signature(name, signature, INTERVAL, invoke)))
}

fn extreme(a: Span, b: Span, better: Ordering) -> Span {
    match (a, b) {
        (Some(a), Some(b)) if length(b).cmp(&length(a)) == better => Some(b),
        _ => a.or(b),
    }
}

fn length(span: IntervalMonthDayNano) -> i128 {
    (i128::from(span.months) * MONTH_DAYS + i128::from(span.days)) * DAY_NANOS + i128::from(span.nanoseconds)
}

fn justify(span: IntervalMonthDayNano, into_months: bool) -> Result<IntervalMonthDayNano> {
    let nanos = length(if into_months { span } else { IntervalMonthDayNano { months: 0, ..span } });
    let days = nanos / DAY_NANOS;
    let (months, days) = if into_months { (days / MONTH_DAYS, days % MONTH_DAYS) } else { (span.months.into(), days) };
    let narrow = |count| i32::try_from(count).map_err(|_| exec_datafusion_err!("overflow of an interval"));
    Ok(IntervalMonthDayNano::new(narrow(months)?, narrow(days)?, (nanos % DAY_NANOS) as i64))
}

/// Gives a difference its days when it becomes an interval, so that `extract` gives its hour and not all its hours.
#[derive(Debug)]
pub struct JustifyDifferences;

impl AnalyzerRule for JustifyDifferences {
    fn name(&self) -> &str {
        "justify_differences"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        rewrite_expressions(plan, |mut expr, schema| {
            let is_difference = |span: &Expr| matches!(span.get_type(schema), Ok(DataType::Duration(_)));
            let in_days = |span: Expr| span_functions()[0].call(vec![cast(span.unalias(), INTERVAL)]);
            if let Expr::ScalarFunction(call) = &mut expr
                && call.name() == "date_part"
                && let [_, span] = &mut call.args[..]
                && is_difference(span)
            {
                *span = in_days(std::mem::take(span));
                return Ok(Transformed::yes(expr));
            }
            if let Expr::Cast(cast) = &mut expr
                && *cast.field.data_type() == INTERVAL
                && is_difference(&cast.expr)
            {
                return Ok(Transformed::yes(in_days(std::mem::take(&mut cast.expr))));
            }
            Ok(Transformed::no(expr))
        })
    }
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
        Expr::Literal(ScalarValue::IntervalMonthDayNano(value), _) => value.is_some_and(has_hours),
        Expr::Negative(inner) => may_have_hours(inner, schema),
        Expr::ScalarFunction(call) if call.name() == "arrow_cast" && call.args.first().is_some_and(counts_days) => {
            false
        }
        _ => span.get_type(schema).is_ok_and(|is| is_mixed_interval(&is)),
    }
}

/// As `date_add` is written out.
fn counts_days(text: &Expr) -> bool {
    matches!(text, Expr::BinaryExpr(joined) if *joined.right == lit(" day"))
}

pub fn has_hours(span: IntervalMonthDayNano) -> bool {
    i128::from(span.nanoseconds) % DAY_NANOS != 0
}

/// Whether it has parts that add up to the same length in several ways.
pub fn is_mixed_interval(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Interval(IntervalUnit::MonthDayNano | IntervalUnit::DayTime))
}
