//! What can go wrong with the ledger.

use holdfast_protocol::{ErrorCode, QueryError};

#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    #[error("{0:?} is not a ledger: use etcd://host:port[,host:port...][/prefix] or file:///path")]
    BadUrl(String),
    #[error("cannot set up TLS to etcd: {0}")]
    Tls(String),
    /// A write that fails like this may still take effect, now or later.
    #[error("the ledger does not answer: {0}")]
    Unavailable(String),
    #[error("the store does not answer for a large ledger record: {0}")]
    Store(#[from] object_store::Error),
    #[error("a ledger record is damaged: {0}")]
    Damaged(String),
    #[error(
        "the ledger was written by Holdfast 0.1, whose records this version cannot read: let the old cluster finish \
         its queries, and give this one a ledger and a store of its own (a new prefix or folder will do)"
    )]
    OldFormat,
}

impl From<std::io::Error> for LedgerError {
    fn from(error: std::io::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<prost::DecodeError> for LedgerError {
    fn from(error: prost::DecodeError) -> Self {
        Self::Damaged(error.to_string())
    }
}

impl From<LedgerError> for QueryError {
    fn from(error: LedgerError) -> Self {
        let code = match error {
            LedgerError::Unavailable(_) => ErrorCode::LedgerUnavailable,
            LedgerError::Store(_) => ErrorCode::StoreUnavailable,
            LedgerError::BadUrl(_) | LedgerError::Tls(_) | LedgerError::Damaged(_) | LedgerError::OldFormat => {
                ErrorCode::Internal
            }
        };
        Self::new(code, error.to_string())
    }
}
