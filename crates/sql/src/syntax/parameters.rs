//! The `?`s of a prepared statement.
//!
//! Values are bound as text, because a query is accepted, stored and planned again after a takeover as one text.

use holdfast_functions::registry::{Kind, registry};
use holdfast_protocol::ErrorCode;
use itertools::Itertools;

use super::ast::{Expr, ExprKind, Ident, Literal, Span};
use super::lexer::tokenize;
use super::{Result, SqlError};

/// After `BY`, a number that only these precede may still be read as the position of a column.
const BEFORE_A_POSITION: [&str; 8] = ["all", "distinct", "rollup", "cube", "grouping", "sets", "(", "-"];
/// One that any of these follows is an operand.
const AFTER_AN_OPERAND: [&str; 16] =
    ["+", "-", "*", "/", "%", "::", "=", "<>", "!=", "<", "<=", ">", ">=", "between", "in", "is"];

/// Each `?`, and whether it may be a whole key of `ORDER BY` or the like. One within a larger key must be bound as it
/// is in the select list, or the two expressions would differ.
fn marks(sql: &str) -> Result<Vec<(Span, bool)>> {
    let spans = tokenize(sql)?.into_iter().map(|token| token.span).chain([Span::default()]);
    let is_any = |span: Span, words: &[&str]| words.iter().any(|word| word.eq_ignore_ascii_case(span.text(sql)));
    // Whether a comma parts keys, here and outside each open bracket.
    let (mut among_keys, mut outside) = (false, Vec::new());
    let mut begins_key = false;
    let mut marks = Vec::new();
    for (span, next) in spans.tuple_windows() {
        match span.text(sql) {
            "?" => marks.push((span, begins_key && !is_any(next, &AFTER_AN_OPERAND))),
            "(" => outside.push(std::mem::replace(&mut among_keys, begins_key)),
            "[" => outside.push(std::mem::take(&mut among_keys)),
            ")" | "]" => among_keys = outside.pop().unwrap_or(among_keys),
            _ => {}
        }
        let begins_keys = is_any(span, &["by", "on"]);
        among_keys |= begins_keys;
        begins_key =
            begins_keys || (among_keys && span.text(sql) == ",") || (begins_key && is_any(span, &BEFORE_A_POSITION));
    }
    Ok(marks)
}

pub fn count_parameters(sql: &str) -> Result<usize> {
    Ok(marks(sql)?.len())
}

/// `sql` with a value in the place of each `?`. The values were parsed from `source`.
pub fn bind_parameters(sql: &str, values: &[Expr], source: &str) -> Result<String> {
    let marks = marks(sql).map_err(|error| SqlError { span: None, ..error })?;
    if marks.len() != values.len() {
        let message = format!("the statement takes {} parameters, not {}", marks.len(), values.len());
        return Err(SqlError { code: ErrorCode::InvalidQuery, message, span: None });
    }
    let (mut bound, mut copied) = (String::new(), 0);
    for (&(mark, may_be_key), value) in marks.iter().zip(values) {
        check_constant(value, &[])?;
        // Brackets keep a value one operand, and spaces keep it from merging with the token beside it.
        let (open, close) = match value.kind {
            ExprKind::Literal(Literal::Integer(_)) if may_be_key => (" (+", ") "),
            ExprKind::Literal(Literal::Null | Literal::String(_) | Literal::Integer(0..)) => (" ", " "),
            _ => (" (", ") "),
        };
        bound.extend([&sql[copied..mark.start as usize], open, value.span.text(source), close]);
        copied = mark.end as usize;
    }
    Ok(bound + &sql[copied..])
}

/// A value must mean the same wherever it is put. `parameters` are those of its own lambdas.
fn check_constant(value: &Expr, parameters: &[Ident]) -> Result<()> {
    let is_of_rows = |name: &str| name == "unnest" || registry().get(name).is_some_and(|it| it.kind != Kind::Scalar);
    let is_constant = match &value.kind {
        ExprKind::Lambda(own, body) => return check_constant(body, &[parameters, own].concat()),
        ExprKind::Name(name) => parameters.contains(&name.0[0]),
        ExprKind::Call(call) => !is_of_rows(&call.name.name),
        ExprKind::Parameter(_) | ExprKind::Grouping(_) => false,
        _ => value.subquery().is_none(),
    };
    if !is_constant {
        return Err(SqlError::new(ErrorCode::InvalidQuery, value.span, "the value of a parameter must be a constant"));
    }
    value.children().into_iter().try_for_each(|part| check_constant(part, parameters))
}
