//! DataFusion's errors as errors for clients.

use std::error::Error;
use std::io;

use arrow::error::ArrowError;
use datafusion::common::{DataFusionError, SchemaError};
use datafusion::sql::sqlparser::parser::ParserError;
use holdfast_protocol::{ErrorCode, QueryError};
use parquet::errors::ParquetError;

/// Gives an error its stable code. A [`QueryError`] anywhere inside is returned as it is; otherwise the innermost
/// error of a known type decides, because the layers around it only say where it passed through.
pub fn classify(error: &DataFusionError) -> QueryError {
    let mut innermost = None;
    for cause in causes(error) {
        if let Some(ours) = cause.downcast_ref::<QueryError>() {
            return ours.clone();
        }
        if let Some(error) = cause.downcast_ref::<object_store::Error>() {
            innermost = Some(QueryError::new(store_code(error), error.to_string()));
        } else if let Some(known) = recognize(cause) {
            // A store's error wraps those of its sockets, which say less.
            innermost = innermost.filter(is_from_store).or(Some(known));
        }
    }
    innermost.unwrap_or_else(|| QueryError::new(ErrorCode::Internal, error.strip_backtrace()))
}

pub fn causes(error: &DataFusionError) -> impl Iterator<Item = &(dyn Error + 'static)> {
    std::iter::successors(Some(error as &(dyn Error + 'static)), |&error| {
        // An I/O error's `source` skips the error that it wraps.
        match error.downcast_ref::<io::Error>() {
            Some(error) => error.get_ref().map(|inner| inner as _),
            None => error.source(),
        }
    })
}

fn is_from_store(error: &QueryError) -> bool {
    matches!(error.code, ErrorCode::SnapshotGone | ErrorCode::StoreUnavailable | ErrorCode::PermissionDenied)
}

fn store_code(error: &object_store::Error) -> ErrorCode {
    use object_store::Error::*;
    match error {
        NotFound { .. } | Precondition { .. } => ErrorCode::SnapshotGone,
        PermissionDenied { .. } => ErrorCode::PermissionDenied,
        _ => ErrorCode::StoreUnavailable,
    }
}

fn recognize(error: &(dyn Error + 'static)) -> Option<QueryError> {
    if let Some(error) = error.downcast_ref::<DataFusionError>() {
        return from_datafusion(error);
    }
    if let Some(error) = error.downcast_ref::<ArrowError>() {
        return from_arrow(error);
    }
    if let Some(error) = error.downcast_ref::<ParserError>() {
        return Some(from_parser(error));
    }
    let code = match (error.downcast_ref::<ParquetError>(), error.downcast_ref::<io::Error>().map(io::Error::kind)) {
        (Some(ParquetError::External(_)), _) => return None,
        (Some(ParquetError::NYI(_)), _) => ErrorCode::NotSupported,
        (Some(_), _) => ErrorCode::CorruptFile,
        (_, Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)) => ErrorCode::DiskFull,
        // What the system refuses, but for a store's files and sockets, is a worker's own disk.
        _ if error.downcast_ref::<io::Error>().is_some_and(|error| error.raw_os_error().is_some()) => {
            ErrorCode::DiskFailed
        }
        _ => return None,
    };
    Some(QueryError::new(code, error.to_string()))
}

fn from_datafusion(error: &DataFusionError) -> Option<QueryError> {
    let code = match error {
        DataFusionError::NotImplemented(_) => ErrorCode::NotSupported,
        DataFusionError::Plan(message) if message.starts_with("Invalid function") => ErrorCode::FunctionNotFound,
        DataFusionError::Plan(message) if message.starts_with("table '") => ErrorCode::TableNotFound,
        DataFusionError::Plan(_) => ErrorCode::InvalidQuery,
        DataFusionError::SchemaError(error, _) => match **error {
            SchemaError::FieldNotFound { .. } => ErrorCode::ColumnNotFound,
            _ => ErrorCode::InvalidQuery,
        },
        DataFusionError::Execution(message) => value_code(message),
        DataFusionError::ResourcesExhausted(message) if message.contains("disk space") => ErrorCode::DiskFull,
        DataFusionError::ResourcesExhausted(_) => ErrorCode::OutOfMemory,
        DataFusionError::Internal(message) => return Some(QueryError::new(ErrorCode::Internal, message)),
        _ => return None,
    };
    Some(QueryError::new(code, error.message()))
}

fn from_arrow(error: &ArrowError) -> Option<QueryError> {
    let (code, message) = match error {
        ArrowError::DivideByZero => (ErrorCode::DivisionByZero, "division by zero"),
        ArrowError::ArithmeticOverflow(message) => (ErrorCode::NumericOverflow, message.as_str()),
        ArrowError::CastError(message)
        | ArrowError::ParseError(message)
        | ArrowError::ComputeError(message)
        | ArrowError::InvalidArgumentError(message) => (value_code(message), message.as_str()),
        ArrowError::NotYetImplemented(message) => (ErrorCode::NotSupported, message.as_str()),
        ArrowError::ParquetError(message) => (ErrorCode::CorruptFile, message.as_str()),
        ArrowError::MemoryError(message) => (ErrorCode::OutOfMemory, message.as_str()),
        _ => return None,
    };
    Some(QueryError::new(code, message))
}

fn from_parser(error: &ParserError) -> QueryError {
    match error {
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
            QueryError::new(ErrorCode::SyntaxError, message)
        }
        ParserError::RecursionLimitExceeded => {
            QueryError::new(ErrorCode::QueryTooComplex, "the query has expressions or subqueries nested too deeply")
        }
    }
}

/// Kernels and functions report a bad value in words only.
fn value_code(message: &str) -> ErrorCode {
    let message = message.to_lowercase();
    if ["overflow", "too large to store", "too small to store", "can't cast value"].iter().any(|w| message.contains(w))
    {
        ErrorCode::NumericOverflow
    } else if message.contains("divide by zero") || message.contains("division by zero") {
        ErrorCode::DivisionByZero
    } else {
        ErrorCode::InvalidValue
    }
}
