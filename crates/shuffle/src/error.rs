//! What can go wrong with an output, grouped by what the attempt should do about it.

use std::io;

use arrow::error::ArrowError;
use holdfast_protocol::{AttemptId, ErrorCode, QueryError};

/// A page has at least one row, and a coordinator holds all of a page that it serves.
pub(crate) const MAX_ROW_BYTES: usize = 64 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ShuffleError {
    /// The attempt has passed on part of a partition, and no other attempt's rows can complete that part.
    #[error("output {0} vanished in the middle of a partition")]
    Vanished(AttemptId),
    #[error("the data folder failed: {0}")]
    Disk(#[from] io::Error),
    #[error("the store failed: {0}")]
    Store(#[from] object_store::Error),
    #[error(transparent)]
    Corrupt(#[from] Corrupt),
    #[error("a row of the result takes {} MiB, and the most is {} MiB", .0 >> 20, MAX_ROW_BYTES >> 20)]
    RowTooLarge(usize),
    /// A bug: rows that do not match the plan.
    #[error(transparent)]
    Arrow(#[from] ArrowError),
}

impl ShuffleError {
    /// Whether the bytes are gone or damaged, as opposed to out of reach.
    pub fn is_loss(&self) -> bool {
        matches!(self, Self::Vanished(_) | Self::Corrupt(_) | Self::Store(object_store::Error::NotFound { .. }))
    }
}

/// Bytes that are not what their name and checksum say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("corrupt data: {0}")]
pub struct Corrupt(pub &'static str);

impl From<&ShuffleError> for QueryError {
    fn from(error: &ShuffleError) -> Self {
        let code = match error {
            _ if error.is_loss() => ErrorCode::OutputLost,
            ShuffleError::Disk(error) => match error.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => ErrorCode::DiskFull,
                _ => ErrorCode::DiskFailed,
            },
            ShuffleError::Store(_) => ErrorCode::StoreUnavailable,
            ShuffleError::RowTooLarge(_) => ErrorCode::MemoryLimitExceeded,
            _ => ErrorCode::Internal,
        };
        Self::new(code, error.to_string())
    }
}
