//! Errors that point at their place in the text.

use holdfast_protocol::{ErrorCode, QueryError};

use super::ast::Span;

/// A query may quote megabytes of itself in an error, and errors are kept in the ledger.
const MAX_MESSAGE_CHARS: usize = 1_000;
const EXCERPT_CHARS: usize = 100;

#[derive(Clone, Debug)]
pub struct SqlError {
    pub code: ErrorCode,
    pub message: String,
    pub span: Option<Span>,
}

impl SqlError {
    pub fn new(code: ErrorCode, span: Span, message: impl Into<String>) -> SqlError {
        SqlError { code, message: message.into(), span: Some(span) }
    }

    pub fn syntax(span: Span, message: impl Into<String>) -> SqlError {
        SqlError::new(ErrorCode::SyntaxError, span, message)
    }

    pub fn not_supported(span: Span, what: impl std::fmt::Display) -> SqlError {
        SqlError::new(ErrorCode::NotSupported, span, format!("{what} is not supported"))
    }

    pub fn too_complex(what: impl std::fmt::Display) -> SqlError {
        SqlError { code: ErrorCode::QueryTooComplex, message: format!("the query has {what}"), span: None }
    }

    /// The error as a client sees it: with its line and column, the text around it, and a caret.
    pub fn render(&self, sql: &str) -> QueryError {
        let message: String = self.message.chars().take(MAX_MESSAGE_CHARS).collect();
        let Some((before, after)) = self.span.and_then(|span| sql.split_at_checked(span.start as usize)) else {
            return QueryError::new(self.code, message);
        };
        let line = before.matches('\n').count() + 1;
        let before = before.rsplit('\n').next().unwrap_or_default();
        let offset = before.chars().count();
        let skipped = offset.saturating_sub(EXCERPT_CHARS / 2);
        let text = before.chars().chain(after.chars().take_while(|c| !matches!(c, '\n' | '\r')));
        let excerpt = text.skip(skipped).take(EXCERPT_CHARS).collect::<String>().replace('\t', " ");
        let indent = " ".repeat(offset - skipped);
        QueryError::new(self.code, format!("line {line}:{}: {message}\n  {excerpt}\n  {indent}^", offset + 1))
    }
}
