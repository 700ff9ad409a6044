//! What can go wrong with the ledger.

use holdfast_protocol::keys::PAIRING;
use holdfast_protocol::{ErrorCode, QueryError};
use object_store::path::Path;

/// The text of etcd's `ErrNoSpace`.
pub(crate) const ETCD_IS_FULL: &str = "database space exceeded";

#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    #[error("{0:?} is not a ledger: use etcd://host:port[,host:port...][/prefix] or file:///path")]
    BadUrl(String),
    #[error("cannot set up TLS to etcd: {0}")]
    Tls(String),
    /// A write that fails like this may still take effect, now or later.
    #[error("the ledger does not answer: {0}")]
    Unavailable(String),
    #[error("the store does not answer: {0}")]
    Store(#[from] object_store::Error),
    /// It may be archived, or under a key that is lost. [`Ledger::read_outline`](crate::Ledger::read_outline) does without it.
    #[error("the store answers, but does not give a record of the query: {0}")]
    Unreadable(object_store::Error),
    #[error(
        "the store has lost or damaged {0}, a part of the archive of ended queries; restore it, or stop the cluster \
         and run `holdfast adopt` without --move"
    )]
    ArchiveLost(Path),
    /// `holdfast adopt` leaves it so, since to forget the id would let a write be made again.
    #[error(
        "the query has ended, but the store has lost or damaged {0}, which has its status and result; restore it, or \
         find how the query ended in the list of queries"
    )]
    ResultsLost(Path),
    #[error("a ledger record is damaged: {0}")]
    Damaged(String),
    #[error(
        "the ledger was written by Holdfast 0.1, whose records this version cannot read: let the old cluster finish \
         its queries, and give this one a ledger and a store of its own (a new prefix or folder will do)"
    )]
    OldFormat,
    #[error(
        "this ledger has been used by Holdfast 0.2 or earlier, whose coordinators must not run beside this release. Stop \
         all nodes, kill any that is paused or cut off, and say that they are gone with `{command} --move`. That keeps \
         every query and table"
    )]
    NotMigrated { command: String },
    #[error("the ledger and the store have not been checked against each other yet: {0}")]
    Unpaired(String),
    #[error(
        "the store belongs to another ledger; check --ledger and --store. A new or emptied ledger needs a new prefix \
         or folder in the store"
    )]
    OtherLedger,
    #[error(
        "the ledger has another store; check --store and the AWS_* variables. If this is the right store, and it has \
         lost its object {PAIRING}, write this text there: {0}"
    )]
    OtherStore(String),
    #[error("the folder that is given as the store is a ledger; check that --ledger and --store are not swapped")]
    StoreIsLedger,
    #[error("the store already holds {0}, which this ledger did not write; give --store a prefix or folder of its own")]
    StoreInUse(Path),
    #[error(
        "the ledger has gone back in time, or is an old copy, and could give wrong answers; check --ledger. If there \
         is no later one, stop all nodes and run `holdfast adopt --accept-loss`"
    )]
    Rewound,
    #[error(
        "an earlier build has concluded that the ledger has gone back in time, which it also did of sound ledgers; stop \
         all coordinators and run `holdfast adopt --move`, which checks the ledger and keeps all that it has"
    )]
    CondemnedWithoutProof,
    /// The store has a number that the ledger has not reached, but either of them may be the wrong one.
    #[error(
        "the ledger has gone back in time, or is an old copy, or the store is that of another copy of the cluster; \
         check --ledger, --store and the AWS_* variables. Only if all are right, there is no later ledger and no other \
         cluster uses the store, stop all nodes and run `holdfast adopt --accept-loss`"
    )]
    BehindStore,
    #[error(
        "the store is an old copy, and lacks what the ledger has put there since; check --store and the AWS_* \
         variables. If there is no later one, stop the cluster and run `holdfast adopt` without --move"
    )]
    OldStore,
    #[error(
        "this cluster last ran on {before}, but has been given {now}; check --ledger and --store. If it was copied or \
         restored, run `{command}`. If it was moved, and will never run at its old place again, add --move"
    )]
    NotAdopted { before: String, now: String, command: String },
    #[error("`holdfast adopt` has changed the cluster since this coordinator started; start it again")]
    Adopted,
    #[error("no cluster has run on this ledger, so there is nothing to adopt; check --ledger")]
    NothingToAdopt,
    #[error("the coordinator at {0} is running on this ledger; check --ledger, or stop the cluster first")]
    InUse(String),
}

impl LedgerError {
    /// Whether etcd has reached its quota, and so takes deletions but no puts.
    pub(crate) fn is_full(&self) -> bool {
        matches!(self, Self::Unavailable(reason) if reason.contains(ETCD_IS_FULL))
    }

    /// Whether this ledger can never be used with this store, however long one waits.
    pub fn is_final(&self) -> bool {
        use LedgerError::*;
        matches!(
            self,
            OldFormat
                | NotMigrated { .. }
                | OtherLedger
                | OtherStore(_)
                | StoreIsLedger
                | StoreInUse(_)
                | Rewound
                | CondemnedWithoutProof
                | BehindStore
                | OldStore
                | NotAdopted { .. }
                | Adopted
        )
    }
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
            LedgerError::Store(_)
            | LedgerError::Unreadable(_)
            | LedgerError::ArchiveLost(_)
            | LedgerError::ResultsLost(_) => ErrorCode::StoreUnavailable,
            LedgerError::BadUrl(_) | LedgerError::Tls(_) | LedgerError::Damaged(_) => ErrorCode::Internal,
            _ => ErrorCode::LedgerUnavailable,
        };
        Self::new(code, error.to_string())
    }
}
