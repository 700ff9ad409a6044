//! Whose fault a failed read is, which decides whether the client should try again.

use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

use datafusion::error::DataFusionError;
use holdfast_protocol::{ErrorCode, QueryError};

pub type Result<T, E = QueryError> = std::result::Result<T, E>;

/// What a decoder gives to `decoding`, which adds the file's name to the reason.
pub type Parsed<T> = Result<T, Box<dyn std::error::Error>>;

/// How S3 and Google, Azure, and a disk refuse a caller whom they know, and how S3 refuses an object to all.
const DENIALS_OF_ONE_PLACE: [&str; 6] = [
    "AccessDenied",
    "AllAccessDisabled",
    "AuthorizationPermissionMismatch",
    "os error",
    "<Code>KMS.",
    "InvalidObjectState",
];

pub fn corrupt(file: impl Display, reason: impl Display) -> QueryError {
    QueryError::new(ErrorCode::CorruptFile, format!("cannot read {file}: {reason}"))
}

pub fn overwritten(file: impl Display) -> QueryError {
    QueryError::new(ErrorCode::SnapshotGone, format!("{file} was overwritten after the query's snapshot was taken"))
}

pub fn unsupported(message: impl Into<String>) -> QueryError {
    QueryError::new(ErrorCode::NotSupported, message)
}

pub fn other_format(file: impl Display, format: &str) -> QueryError {
    unsupported(format!("{file} is not a Parquet file but {format}, which this table cannot have"))
}

/// For a column that has a value which cannot be given as it is.
pub fn unreadable(column: &str, file: impl Display, reason: impl Display) -> QueryError {
    unsupported(format!("cannot read the column {column} of {file}: {reason}"))
}

pub fn internal(reason: impl Display) -> QueryError {
    QueryError::new(ErrorCode::Internal, reason.to_string())
}

pub fn from_store(address: impl Display, error: object_store::Error) -> QueryError {
    use object_store::Error::*;
    let reason = error.to_string();
    match error {
        NotFound { .. } => {
            QueryError::new(ErrorCode::SnapshotGone, format!("{address} is in the snapshot but missing"))
        }
        Precondition { .. } => overwritten(address),
        PermissionDenied { .. } | Unauthenticated { .. } => {
            let denial = QueryError::new(
                ErrorCode::PermissionDenied,
                format!("the store refuses access to {address}: {reason}"),
            );
            if DENIALS_OF_ONE_PLACE.iter().any(|it| reason.contains(it)) { denial } else { denial.of_credentials() }
        }
        InvalidPath { .. } => corrupt(address, error),
        _ => QueryError::new(ErrorCode::StoreUnavailable, format!("cannot reach {address}: {reason}")),
    }
}

/// A listing comes before there is a snapshot. A prefix without objects lists as empty, so more than that is missing.
pub fn from_listing(folder: impl Display, error: object_store::Error) -> QueryError {
    match error {
        object_store::Error::NotFound { .. } => {
            let message = format!("cannot list {folder}: its bucket or folder does not exist");
            QueryError::new(ErrorCode::SnapshotGone, message)
        }
        error => from_store(folder, error),
    }
}

/// Carries an error through DataFusion, to be found again by its type.
pub fn external(error: QueryError) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

/// Runs a decoder over a file's bytes. Decoders panic on some malformed input, which is still the file's fault.
pub fn decoding<T, E: Display>(file: impl Display, decode: impl FnOnce() -> Result<T, E>) -> Result<T> {
    match catch_unwind(AssertUnwindSafe(decode)) {
        Ok(result) => result.map_err(|error| corrupt(file, error)),
        Err(_) => {
            // Or it was interrupted, and others who wait for the same bytes must not be told that they are corrupt.
            holdfast_interrupt::check();
            Err(corrupt(file, "its contents are malformed"))
        }
    }
}
