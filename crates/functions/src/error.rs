//! Errors that keep their code on the way through DataFusion.

use std::fmt::Display;

use datafusion::common::DataFusionError;
use holdfast_protocol::{ErrorCode, QueryError};

pub fn error(code: ErrorCode, message: impl Display) -> DataFusionError {
    DataFusionError::External(Box::new(QueryError::new(code, message.to_string())))
}

/// The text of the query is at fault, whatever the data.
pub fn invalid_query(message: impl Display) -> DataFusionError {
    error(ErrorCode::InvalidQuery, message)
}

/// A value that a function or a cast cannot take.
pub fn invalid_value(message: impl Display) -> DataFusionError {
    error(ErrorCode::InvalidValue, message)
}

pub fn not_supported(what: impl Display) -> DataFusionError {
    error(ErrorCode::NotSupported, format_args!("{what} is not supported"))
}

pub fn overflow(operation: impl Display, ty: impl Display) -> DataFusionError {
    error(ErrorCode::NumericOverflow, format_args!("the result of {operation} is out of range for {ty}"))
}

pub fn division_by_zero() -> DataFusionError {
    error(ErrorCode::DivisionByZero, "division by zero")
}

/// A value as a message shows it. Messages are logged and kept in the ledger, so they never hold all of a long one.
pub fn quoted(value: &str) -> String {
    const MAX_CHARS: usize = 100;
    let value = crate::escaped_text::replaced(value);
    match value.char_indices().nth(MAX_CHARS) {
        Some((end, _)) => format!("'{}...'", &value[..end]),
        None => format!("'{value}'"),
    }
}
