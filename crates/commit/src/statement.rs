//! The input of one try: what is to be changed, and what is known of earlier tries.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Kind, Note, Outstanding, Place, Sabotage, Version};

/// A statement, reduced to what decides the steps of its commit. A [`Note`] may store it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    /// The random name by which its receipts and private names are recognized.
    pub token: String,
    /// What it changes. The name is empty for a schema.
    pub home: Place,
    pub change: Change,
    /// Whether it has `IF EXISTS` or `IF NOT EXISTS`.
    pub is_lenient: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// Adds a snapshot to the table that has this UUID.
    Snapshot {
        uuid: String,
        planned_on: Version,
    },
    Create(Kind),
    Drop {
        kind: Kind,
        uuid: String,
    },
    Rename {
        kind: Kind,
        uuid: String,
        to: Place,
    },
    /// Gives a view a new version: another query, or a comment on a column.
    ReplaceView {
        uuid: String,
        /// A digest of the comment on the whole view, if the statement has one.
        #[serde(default)]
        comment: Option<u64>,
    },
    /// Sets the comment on a whole view, which is a property and takes no version.
    CommentOnView {
        uuid: String,
        /// A digest of its text.
        comment: u64,
    },
    CreateSchema,
    DropSchema,
}

/// The circumstances of one try.
#[derive(Clone, Debug, Default)]
pub struct Try {
    /// The latest note in the query's log.
    pub note: Note,
    /// Whether an earlier try may have reached the catalog, or may yet.
    pub in_doubt: bool,
    /// Whether the ledger may have been restored from a backup, and so not know of every try.
    pub may_be_restored: bool,
    /// The earlier statements whose requests may yet undo this one.
    pub outstanding: Vec<Outstanding>,
    /// Whether the try only finds out if a [`Change::Snapshot`] has been made. Its verdict is then `Applied`, `Skipped`
    /// if the write was never made, or `COMMIT_UNKNOWN`.
    pub only_looks: bool,
    /// How long the commit has been tried. This starts again from zero if its owner dies.
    pub lasted: Duration,
    /// Whether the commit has lasted so long that a catalog which keeps failing at it is taken to refuse it.
    pub is_overdue: bool,
    /// A random number, from which the try makes names that no other try has used.
    pub seed: u64,
    /// Ignored without the `sabotage` feature.
    pub sabotage: Option<Sabotage>,
}
