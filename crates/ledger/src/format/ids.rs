//! The stored forms of ids and of errors.

use holdfast_protocol::{self as live, Epoch, ErrorCode, Generation, NodeId, QueryError, QueryId, StageId, Timeline};
use prost::Message;

use super::Field;
use crate::LedgerError;

macro_rules! stored_as_numbers {
    ($($type:ty),*) => {$(
        impl Field<u32> for $type {
            fn store(&self) -> u32 {
                self.0
            }

            fn load(stored: u32) -> Result<Self, LedgerError> {
                Ok(Self(stored))
            }
        }
    )*};
}

macro_rules! stored_as_printed {
    ($($type:ty),*) => {$(
        impl Field<String> for $type {
            fn store(&self) -> String {
                self.to_string()
            }

            fn load(stored: String) -> Result<Self, LedgerError> {
                stored.parse().map_err(|error: live::InvalidId| LedgerError::Damaged(error.to_string()))
            }
        }
    )*};
}

stored_as_numbers!(Epoch, Generation, StageId, Timeline);
stored_as_printed!(NodeId, QueryId);

message!(TaskId for live::TaskId {
    stage: u32 = (uint32, tag = "1"),
    index: u32 = (uint32, tag = "2"),
});

message!(Attempt for live::Attempt {
    epoch: u32 = (uint32, tag = "1"),
    number: u32 = (uint32, tag = "2"),
});

message!(AttemptId for live::AttemptId {
    task: TaskId = (message, required, tag = "1"),
    attempt: Attempt = (message, required, tag = "2"),
});

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Code {
    #[prost(string, tag = "1")]
    name: String,
    /// For a reader that does not know the name.
    #[prost(bool, tag = "2")]
    retryable: bool,
}

impl Field<Code> for ErrorCode {
    fn store(&self) -> Code {
        Code { name: self.name().into(), retryable: self.retryable() }
    }

    fn load(stored: Code) -> Result<Self, LedgerError> {
        let nearest = if stored.retryable { Self::Internal } else { Self::InvalidQuery };
        Ok(Self::named(&stored.name).unwrap_or(nearest))
    }
}

message!(Error for QueryError {
    code: Code = (message, required, tag = "1"),
    message: String = (string, tag = "2"),
});
