//! How a try ends.

use holdfast_protocol::{ErrorCode, QueryError};
use serde::{Deserialize, Serialize};

use crate::Kind;

/// A reason for an error. The machine's driver words it, since only that knows the names which the user wrote.
#[derive(Clone, Copy, Debug)]
pub enum Problem<'a> {
    /// A relation of this kind has the name that the statement gives.
    NameTaken(Kind),
    /// The relation that the statement means no longer has its name.
    Missing(Kind),
    SchemaExists,
    /// The schema is gone that the statement drops, or in which it gives a name.
    SchemaMissing,
    /// The table has changed in this way while the statement ran.
    Conflict(&'a str),
    Unavailable(&'a str),
    /// It cannot be told whether the change was made.
    Unknown(&'a str),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Applied,
    /// There was nothing to do, which the statement allows.
    Skipped,
    Refused(QueryError),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settled {
    pub verdict: Verdict,
    /// False if the catalog could not show that it lacks the change, in which case the files must stay.
    pub is_certain: bool,
}

/// Why a try has ended without a verdict.
#[derive(Debug)]
pub enum Unsettled {
    /// No request of this try has made the change, or ever will.
    NotSent(QueryError),
    /// The same holds of every earlier try, whatever the scheduler suspects.
    NeverSent(QueryError),
    /// A request may have made the change, or may yet.
    InDoubt(QueryError),
}

impl Unsettled {
    pub fn into_error(self) -> QueryError {
        let (Self::NotSent(error) | Self::NeverSent(error) | Self::InDoubt(error)) = self;
        error
    }
}

impl From<Verdict> for Settled {
    fn from(verdict: Verdict) -> Self {
        let is_unknown = matches!(&verdict, Verdict::Refused(error) if error.code == ErrorCode::CommitUnknown);
        Self { verdict, is_certain: !is_unknown }
    }
}

impl From<QueryError> for Unsettled {
    fn from(error: QueryError) -> Self {
        Self::NotSent(error)
    }
}

/// Whether a later try of the same commit may well get past this error. It never does past those for which a
/// successor gives up the write's files, though the statement may work if it is run again.
pub fn will_pass(error: &QueryError) -> bool {
    error.code.retryable()
        && !matches!(
            error.code,
            ErrorCode::CommitConflict
                | ErrorCode::OutputLost
                | ErrorCode::VersionGone
                | ErrorCode::OutOfMemory
                | ErrorCode::Internal
        )
}
