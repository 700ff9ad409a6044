//! Trino's functions that are only a shorter way to write something that DataFusion has.
//!
//! Only those that mean exactly the same are here. A function that merely resembles another is better not found.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Value, ValueWithSpan, visit_expressions_mut,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;

fn template(name: &str, arguments: usize) -> Option<&'static str> {
    Some(match (name, arguments) {
        ("year", 1) => "date_part('year', $1)",
        ("quarter", 1) => "date_part('quarter', $1)",
        ("month", 1) => "date_part('month', $1)",
        ("week" | "week_of_year", 1) => "date_part('week', $1)",
        ("day" | "day_of_month", 1) => "date_part('day', $1)",
        ("day_of_week" | "dow", 1) => "date_part('isodow', $1)",
        ("day_of_year" | "doy", 1) => "date_part('doy', $1)",
        ("hour", 1) => "date_part('hour', $1)",
        ("minute", 1) => "date_part('minute', $1)",
        ("second", 1) => "date_part('second', $1)",
        // In nanoseconds, it could not be compared with a time after 2262.
        ("now" | "current_timestamp", 0) => "CAST(now() AS TIMESTAMP(6) WITH TIME ZONE)",
        ("arbitrary", 1) => "any_value($1)",
        ("if", 2) => "CASE WHEN $1 THEN $2 END",
        ("if", 3) => "CASE WHEN $1 THEN $2 ELSE $3 END",
        ("count_if", 1) => "count(CASE WHEN $1 THEN 1 END)",
        ("nan", 0) => "DOUBLE 'NaN'",
        ("infinity", 0) => "DOUBLE 'Infinity'",
        ("version", 0) => concat!("'Holdfast ", env!("CARGO_PKG_VERSION"), "'"),
        _ => return None,
    })
}

/// A date stays a date only if the interval's type shows that it has no hours.
fn date_add(unit: &Expr) -> Option<String> {
    let (factor, name, kind) = match text(unit)?.to_ascii_lowercase().as_str() {
        "year" => (12, "month", "YearMonth"),
        "quarter" => (3, "month", "YearMonth"),
        "month" => (1, "month", "YearMonth"),
        "week" => (7, "day", "DayTime"),
        "day" => (1, "day", "DayTime"),
        "hour" => (3600, "second", "MonthDayNano"),
        "minute" => (60, "second", "MonthDayNano"),
        "second" => (1, "second", "MonthDayNano"),
        "millisecond" => (1, "millisecond", "MonthDayNano"),
        _ => return None,
    };
    Some(format!("($3) + arrow_cast((CAST($2 AS BIGINT) * {factor}) || ' {name}', 'Interval({kind})')"))
}

/// Counts whole units that have passed. Months and years have no one length, so they are not here.
fn date_diff(unit: &Expr) -> Option<String> {
    let unit_us: u64 = match text(unit)?.to_ascii_lowercase().as_str() {
        "millisecond" => 1_000,
        "second" => 1_000_000,
        "minute" => 60_000_000,
        "hour" => 3_600_000_000,
        "day" => 86_400_000_000,
        "week" => 604_800_000_000,
        _ => return None,
    };
    let [from, to] =
        ["$2", "$3"].map(|moment| format!("CAST(CAST({moment} AS TIMESTAMP(6) WITH TIME ZONE) AS BIGINT)"));
    Some(format!("({to} - {from}) / {unit_us}"))
}

pub fn rewrite(expr: &mut Expr) {
    let Expr::Function(call) = expr else { return };
    let Some(arguments) = plain_arguments(call) else { return };
    let template = match (call.name.to_string().to_ascii_lowercase().as_str(), arguments.as_slice()) {
        ("date_add", [unit, _, _]) => date_add(unit),
        ("date_diff", [unit, _, _]) => date_diff(unit),
        (name, _) => template(name, arguments.len()).map(String::from),
    };
    if let Some(template) = template {
        *expr = fill(&template, &arguments);
    }
}

/// `None` if the call has anything else, such as `DISTINCT` or `OVER`, that a template would drop.
fn plain_arguments(call: &Function) -> Option<Vec<&Expr>> {
    let list = match &call.args {
        FunctionArguments::List(list) => list,
        _ => return call.name.to_string().eq_ignore_ascii_case("current_timestamp").then(Vec::new),
    };
    let has_more = call.filter.is_some() || call.over.is_some() || call.null_treatment.is_some();
    if has_more || !call.within_group.is_empty() || list.duplicate_treatment.is_some() || !list.clauses.is_empty() {
        return None;
    }
    let plain = list.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    });
    plain.collect()
}

/// The expression `template`, with the arguments in place of `$1`, `$2` and so on. No template may name one twice,
/// or nested calls would double in size at each level.
pub fn fill(template: &str, arguments: &[&Expr]) -> Expr {
    let parsed = Parser::new(&GenericDialect).try_with_sql(template).and_then(|mut parser| parser.parse_expr());
    let mut filled = parsed.expect("a template is an expression");
    let _: ControlFlow<()> = visit_expressions_mut(&mut filled, |expr| {
        if let Expr::Value(ValueWithSpan { value: Value::Placeholder(mark), .. }) = expr {
            *expr = arguments[mark[1..].parse::<usize>().expect("a mark is a number") - 1].clone();
        }
        ControlFlow::Continue(())
    });
    filled
}

/// Of a string literal.
pub fn text(expr: &Expr) -> Option<&str> {
    let Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(text), .. }) = expr else { return None };
    Some(text)
}
