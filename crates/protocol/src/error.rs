//! The errors that clients see.

use serde::{Deserialize, Serialize};

macro_rules! error_codes {
    ($($(#[$doc:meta])* $variant:ident = $name:literal, retryable: $retryable:literal;)*) => {
        /// Stable names for what went wrong. The ledger stores the name, so a new code may go anywhere.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub enum ErrorCode {
            $($(#[$doc])* #[serde(rename = $name)] $variant,)*
        }

        impl ErrorCode {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }

            pub fn named(name: &str) -> Option<Self> {
                Self::ALL.iter().copied().find(|code| code.name() == name)
            }

            /// Whether the same request may succeed later. Only faults of the request or its data cannot.
            pub fn retryable(self) -> bool {
                match self { $(Self::$variant => $retryable,)* }
            }
        }
    };
}

error_codes! {
    SyntaxError = "SYNTAX_ERROR", retryable: false;
    SchemaNotFound = "SCHEMA_NOT_FOUND", retryable: false;
    TableNotFound = "TABLE_NOT_FOUND", retryable: false;
    ColumnNotFound = "COLUMN_NOT_FOUND", retryable: false;
    FunctionNotFound = "FUNCTION_NOT_FOUND", retryable: false;
    /// SQL that parses but means nothing, such as a comparison of a date with a list.
    InvalidQuery = "INVALID_QUERY", retryable: false;
    /// SQL or a table feature that is refused by name rather than answered wrongly.
    NotSupported = "NOT_SUPPORTED", retryable: false;
    DivisionByZero = "DIVISION_BY_ZERO", retryable: false;
    NumericOverflow = "NUMERIC_OVERFLOW", retryable: false;
    /// A value that a cast or function cannot take, or a scalar subquery with several rows.
    InvalidValue = "INVALID_VALUE", retryable: false;
    CorruptFile = "CORRUPT_FILE", retryable: false;
    BadRequest = "BAD_REQUEST", retryable: false;
    BodyTooLarge = "BODY_TOO_LARGE", retryable: false;
    Unauthenticated = "UNAUTHENTICATED", retryable: false;
    PermissionDenied = "PERMISSION_DENIED", retryable: false;
    NotFound = "NOT_FOUND", retryable: false;
    Expired = "EXPIRED", retryable: false;
    IdConflict = "ID_CONFLICT", retryable: false;
    PageOutOfRange = "PAGE_OUT_OF_RANGE", retryable: false;
    Cancelled = "CANCELLED", retryable: false;
    /// It needs more memory than a node has, and would on an idle fleet too.
    MemoryLimitExceeded = "MEMORY_LIMIT_EXCEEDED", retryable: false;
    /// A bug: its tasks keep ending the processes that run them.
    QueryCrashesWorkers = "QUERY_CRASHES_WORKERS", retryable: false;
    /// A bug, which the same text would meet again.
    PlanningFailed = "PLANNING_FAILED", retryable: false;
    /// A file of the pinned snapshot was overwritten or deleted.
    SnapshotGone = "SNAPSHOT_GONE", retryable: true;
    Overloaded = "OVERLOADED", retryable: true;
    LedgerUnavailable = "LEDGER_UNAVAILABLE", retryable: true;
    StoreUnavailable = "STORE_UNAVAILABLE", retryable: true;
    CatalogUnavailable = "CATALOG_UNAVAILABLE", retryable: true;
    /// Other queries held the memory that it needed.
    OutOfMemory = "OUT_OF_MEMORY", retryable: true;
    DiskFull = "DISK_FULL", retryable: true;
    /// A worker's disk did not give back what was written to it.
    DiskFailed = "DISK_FAILED", retryable: true;
    /// A large record, or something that published pages derive from, is gone, and could not be made again as it was.
    OutputLost = "OUTPUT_LOST", retryable: true;
    /// A rebuilt output differed from the first, although its stage was thought repeatable.
    NotRepeatable = "NOT_REPEATABLE", retryable: true;
    NoProgress = "NO_PROGRESS", retryable: true;
    /// No node of the engine version that accepted the query is left.
    VersionGone = "VERSION_GONE", retryable: true;
    Internal = "INTERNAL", retryable: true;
    /// The text is larger or more deeply nested than a node will plan.
    QueryTooComplex = "QUERY_TOO_COMPLEX", retryable: false;
    ExceededTimeLimit = "EXCEEDED_TIME_LIMIT", retryable: false;
    ExceededCpuLimit = "EXCEEDED_CPU_LIMIT", retryable: false;
    ExceededScanLimit = "EXCEEDED_SCAN_LIMIT", retryable: false;
    ExceededResultLimit = "EXCEEDED_RESULT_LIMIT", retryable: false;
    /// A table, view or schema of that name is there already.
    AlreadyExists = "ALREADY_EXISTS", retryable: false;
    SchemaNotEmpty = "SCHEMA_NOT_EMPTY", retryable: false;
    /// A NULL for a column that takes none.
    ConstraintViolation = "CONSTRAINT_VIOLATION", retryable: false;
    /// Another writer replaced the table, or changed its columns, while the statement ran. Nothing was written.
    CommitConflict = "COMMIT_CONFLICT", retryable: true;
    /// A write was committing when its record, or every coordinator of its version, was lost. Only the table can tell.
    CommitUnknown = "COMMIT_UNKNOWN", retryable: false;
    TooLateToCancel = "TOO_LATE_TO_CANCEL", retryable: false;
    /// A bug: it keeps ending the coordinators that own it.
    QueryCrashesCoordinators = "QUERY_CRASHES_COORDINATORS", retryable: false;
    /// A guard of its session forbids it.
    QueryRejected = "QUERY_REJECTED", retryable: false;
}

/// Why a request or a query failed. It crosses DataFusion as an external error and is found again by type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("{}: {message}", code.name())]
pub struct QueryError {
    pub code: ErrorCode,
    pub message: String,
}

const SUPERSEDED: &str = ": its bucket has another version";
const OF_CREDENTIALS: &str = " (the node's credentials were not accepted)";

impl QueryError {
    /// A message that quotes a value can be of any length, and goes into logs, links, the ledger and every status.
    pub const MAX_MESSAGE_BYTES: usize = 4096;

    /// A longer message loses its middle: what went wrong is said at its start or at its end.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        let message = message.into();
        if message.len() <= Self::MAX_MESSAGE_BYTES {
            return Self { code, message };
        }
        let kept = Self::MAX_MESSAGE_BYTES / 2 - 32;
        let (head, tail) = (message.floor_char_boundary(kept), message.ceil_char_boundary(message.len() - kept));
        Self { code, message: format!("{} [{} bytes left out] {}", &message[..head], tail - head, &message[tail..]) }
    }

    /// Adds that a bucket has shown another version of the file than the pinned one. No passing fault looks like that.
    pub fn superseded(self) -> Self {
        Self::new(self.code, self.message + SUPERSEDED)
    }

    pub fn is_superseded(&self) -> bool {
        self.code == ErrorCode::SnapshotGone && self.message.ends_with(SUPERSEDED)
    }

    /// Adds to a denial that the service has not accepted who is asking. It then says nothing of the table that was asked for.
    pub fn of_credentials(self) -> Self {
        match self.code {
            ErrorCode::PermissionDenied => Self::new(self.code, self.message + OF_CREDENTIALS),
            _ => self,
        }
    }

    pub fn is_of_credentials(&self) -> bool {
        self.code == ErrorCode::PermissionDenied && self.message.ends_with(OF_CREDENTIALS)
    }

    /// Without the message, unless that is of a kind that never tells of a table's values, files or size.
    pub fn concealed(self) -> Self {
        use ErrorCode::*;
        match self.code {
            Cancelled | AlreadyExists | CommitConflict | CommitUnknown | LedgerUnavailable | VersionGone => self,
            ExceededTimeLimit | ExceededCpuLimit | ExceededScanLimit | ExceededResultLimit => self,
            code => {
                let hidden =
                    Self::new(code, "the details may tell of what you may not read, so only an admin sees them");
                if self.is_of_credentials() { hidden.of_credentials() } else { hidden }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_message_keeps_both_ends_and_whole_characters() {
        let error = QueryError::new(ErrorCode::InvalidValue, format!("cannot cast '{}' to integer", "€".repeat(9999)));
        assert!(error.message.len() <= QueryError::MAX_MESSAGE_BYTES);
        assert!(error.message.starts_with("cannot cast '€") && error.message.ends_with("€' to integer"));
    }
}
