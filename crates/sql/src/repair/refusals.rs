//! Rare shapes that DataFusion would answer wrongly, and that are easily written another way.

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
use datafusion::logical_expr::expr::WindowFunctionParams;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, WindowFrameBound, WindowFrameUnits};
use datafusion::optimizer::AnalyzerRule;
use holdfast_functions::legacy::rewrite::rewrite_expressions;

use super::spans::has_hours;
use super::text_numbers;

const CHOOSING: [&str; 7] = ["coalesce", "nvl", "nvl2", "nullif", "greatest", "least", "make_array"];

/// Runs before type coercion, which would hide what was written.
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
    match expr {
        Expr::Between(between) if between.expr.is_volatile() => {
            Some("BETWEEN would draw a random value twice; give the value a name in a subquery first")
        }
        Expr::Between(between) => date_with_number(&between.expr, &between.low, schema),
        Expr::InList(list) => date_with_number(&list.expr, list.list.first()?, schema),
        Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }) => {
            date_with_number(left, right, schema).or_else(|| date_with_number(right, left, schema))
        }
        Expr::ScalarFunction(call) if call.name() == "to_char" => {
            let format = call.args.get(1)?.as_literal()?.try_as_str()??;
            (!format.contains('%') && ["YY", "MM", "DD", "HH"].iter().any(|code| format.to_uppercase().contains(code)))
                .then_some("a format has the codes of strftime here, such as '%Y-%m-%d'")
        }
        Expr::ScalarFunction(call) if CHOOSING.contains(&call.name()) => rounded_text(&call.args, schema),
        Expr::AggregateFunction(call) => {
            compared_intervals(call.func.name(), call.params.distinct, &call.params.args, schema)
        }
        Expr::WindowFunction(call) => {
            compared_intervals(call.fun.name(), call.params.distinct, &call.params.args, schema)
                .or_else(|| rounded_default(call.fun.name(), &call.params.args, schema))
                .or_else(|| misread_offset(&call.params, schema))
        }
        _ => None,
    }
}

/// In `day > 2024-01-01` the quotes were forgotten, and the number would count the days since 1970.
fn date_with_number(date: &Expr, number: &Expr, schema: &DFSchema) -> Option<&'static str> {
    (!number.any_column_refs()
        && number.get_type(schema).ok()?.is_integer()
        && date.get_type(schema).ok()? == DataType::Date32)
        .then_some("a date cannot be compared with a number; write DATE '2024-01-31'")
}

/// The text would be rounded to the places of the decimal, and no type of result suits every text.
fn rounded_text(args: &[Expr], schema: &DFSchema) -> Option<&'static str> {
    let scale = |arg: &Expr| match arg.get_type(schema) {
        Ok(DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale)) => usize::try_from(scale).ok(),
        _ => None,
    };
    let places = args.iter().filter_map(scale).max()?;
    let fits = |text: &str| !text.contains(['e', 'E']) && text.split_once('.').is_none_or(|it| it.1.len() <= places);
    let mut texts = args.iter().filter(|arg| arg.get_type(schema).is_ok_and(|is| is.is_string()));
    texts
        .any(|text| !text.as_literal().and_then(|it| it.try_as_str()?).is_some_and(fits))
        .then_some(text_numbers::REFUSAL)
}

/// Arrow compares months, then days, then the rest, so a day would exceed 25 hours.
fn compared_intervals(name: &str, is_distinct: bool, args: &[Expr], schema: &DFSchema) -> Option<&'static str> {
    let compares = ["min", "max"].contains(&name) || (is_distinct && name != "count");
    (compares && matches!(args.first()?.get_type(schema), Ok(DataType::Interval(_))))
        .then_some("min, max and DISTINCT aggregates of intervals are not supported; use ORDER BY or GROUP BY")
}

fn rounded_default(name: &str, args: &[Expr], schema: &DFSchema) -> Option<&'static str> {
    let ("lag" | "lead", [value, _, default]) = (name, args) else { return None };
    let given = default.get_type(schema).ok().filter(|is| is.is_floating() || is.is_decimal())?;
    let exact = value.get_type(schema).ok().filter(|is| is.is_integer() || is.is_decimal())?;
    let fits = |default: &ScalarValue| {
        default.cast_to(&exact).and_then(|it| it.cast_to(&given)).is_ok_and(|it| it == *default)
    };
    (given != exact && !default.as_literal().is_some_and(fits))
        .then_some("the default of lag or lead does not fit the type of its value; cast the value")
}

/// The offsets of a `RANGE` frame are still text, and will be given the type of its key at any loss.
fn misread_offset(window: &WindowFunctionParams, schema: &DFSchema) -> Option<&'static str> {
    let frame = Some(&window.window_frame).filter(|frame| frame.units == WindowFrameUnits::Range)?;
    let key = window.order_by.first()?.expr.get_type(schema).ok()?;
    [&frame.start_bound, &frame.end_bound].into_iter().find_map(|bound| {
        let (WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset)) = bound else { return None };
        let ScalarValue::Utf8(Some(offset)) = offset else { return None };
        match key {
            DataType::Date32 | DataType::Timestamp(..) if offset.parse::<f64>().is_ok() => {
                Some("a RANGE over dates or times needs a unit, as in INTERVAL '6' DAY PRECEDING")
            }
            DataType::Date32 if parse_interval_month_day_nano(offset).is_ok_and(has_hours) => {
                Some("a RANGE over dates takes whole days; cast the date to a timestamp")
            }
            DataType::Decimal128(_, scale)
                if offset.split_once('.')?.1.trim_end_matches('0').len() > scale as usize =>
            {
                Some("the offset of this RANGE has more decimal places than its key; cast the key")
            }
            _ => None,
        }
    })
}
