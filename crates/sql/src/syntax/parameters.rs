//! The `?`s of a prepared statement.
//!
//! Values are bound as text, because a query is accepted, stored and planned again after a takeover as one text.

use holdfast_functions::registry::{Kind, registry};
use holdfast_protocol::ErrorCode;
use itertools::Itertools;

use super::ast::{Expr, ExprKind, Ident, Literal, Span};
use super::lexer::tokenize;
use super::{Result, SqlError};

/// After one of these, a bare number may be read as the position of a column.
const BEFORE_A_KEY: [&str; 6] = ["by", "all", "distinct", ",", "(", "-"];

/// Each `?`, and whether it may be a key of `ORDER BY` or the like.
///
/// A key must be bound as its twin in the select list is. So either all marks that follow such a token count, or none
/// does, because none of them comes after a `BY` or a `DISTINCT ON`.
fn marks(sql: &str) -> Result<Vec<(Span, bool)>> {
    let spans = std::iter::once(Span::default()).chain(tokenize(sql)?.into_iter().map(|token| token.span));
    let pairs: Vec<(Span, Span)> = spans.tuple_windows().collect();
    let is = |span: Span, word: &str| word.eq_ignore_ascii_case(span.text(sql));
    let opens_key = |before: Span| BEFORE_A_KEY.iter().any(|word| is(before, word));
    let begins_keys = |&(before, span): &(Span, Span)| is(span, "by") || (is(before, "distinct") && is(span, "on"));
    let has_keys =
        pairs.iter().skip_while(|pair| !begins_keys(pair)).any(|&(before, span)| is(span, "?") && opens_key(before));
    let marks = pairs.into_iter().filter(|&(_, span)| is(span, "?"));
    Ok(marks.map(|(before, mark)| (mark, has_keys && opens_key(before))).collect())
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
