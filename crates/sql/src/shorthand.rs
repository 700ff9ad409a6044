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
        ("year", 1) => "date_part('year', ?)",
        ("quarter", 1) => "date_part('quarter', ?)",
        ("month", 1) => "date_part('month', ?)",
        ("week" | "week_of_year", 1) => "date_part('week', ?)",
        ("day" | "day_of_month", 1) => "date_part('day', ?)",
        ("day_of_year" | "doy", 1) => "date_part('doy', ?)",
        ("hour", 1) => "date_part('hour', ?)",
        ("minute", 1) => "date_part('minute', ?)",
        ("second", 1) => "date_part('second', ?)",
        ("if", 2) => "CASE WHEN ? THEN ? END",
        ("if", 3) => "CASE WHEN ? THEN ? ELSE ? END",
        ("count_if", 1) => "count(CASE WHEN ? THEN 1 END)",
        ("nan", 0) => "DOUBLE 'NaN'",
        ("infinity", 0) => "DOUBLE 'Infinity'",
        ("version", 0) => concat!("'Holdfast ", env!("CARGO_PKG_VERSION"), "'"),
        _ => return None,
    })
}

pub fn rewrite(expr: &mut Expr) {
    if let Expr::Function(call) = expr
        && let FunctionArguments::List(list) = &call.args
        && let Some(template) = template(&call.name.to_string().to_ascii_lowercase(), list.args.len())
        && let Some(arguments) = plain_arguments(call)
    {
        *expr = fill(template, arguments);
    }
}

/// `None` if the call has anything else, such as `DISTINCT` or `OVER`, that a template would drop.
fn plain_arguments(call: &Function) -> Option<Vec<Expr>> {
    let FunctionArguments::List(list) = &call.args else { return None };
    let has_more = call.filter.is_some() || call.over.is_some() || call.null_treatment.is_some();
    if has_more || !call.within_group.is_empty() || list.duplicate_treatment.is_some() || !list.clauses.is_empty() {
        return None;
    }
    let plain = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr.clone()),
        _ => None,
    };
    list.args.iter().map(plain).collect()
}

/// The expression `template`, with the arguments in place of its question marks, in order.
pub fn fill(template: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let parsed = Parser::new(&GenericDialect).try_with_sql(template).and_then(|mut parser| parser.parse_expr());
    let (mut filled, mut arguments) = (parsed.expect("a template is an expression"), arguments.into_iter());
    let _: ControlFlow<()> = visit_expressions_mut(&mut filled, |expr| {
        if let Expr::Value(ValueWithSpan { value: Value::Placeholder(_), .. }) = expr {
            *expr = arguments.next().expect("a template has a mark for each argument");
        }
        ControlFlow::Continue(())
    });
    filled
}
