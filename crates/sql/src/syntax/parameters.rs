//! The `?`s of a prepared statement.
//!
//! Values are bound as text, because a query is accepted, stored and planned again after a takeover as one text.

use super::ast::{Expr, ExprKind, Literal, Span};
use super::lexer::tokenize;
use super::{Result, SqlError};
use holdfast_protocol::ErrorCode;

fn marks(sql: &str) -> Result<Vec<Span>> {
    Ok(tokenize(sql)?.into_iter().map(|token| token.span).filter(|span| span.text(sql) == "?").collect())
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
    for (mark, value) in marks.iter().zip(values) {
        // Brackets keep a value one operand, and spaces keep it from merging with the token beside it.
        let (open, close) = match value.kind {
            ExprKind::Literal(Literal::Null | Literal::String(_) | Literal::Integer(0..)) => (" ", " "),
            _ => (" (", ") "),
        };
        bound.extend([&sql[copied..mark.start as usize], open, value.span.text(source), close]);
        copied = mark.end as usize;
    }
    Ok(bound + &sql[copied..])
}
