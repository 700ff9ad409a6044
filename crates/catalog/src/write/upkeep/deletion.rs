//! What a procedure that deletes files tells the statements which are still being planned.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};

use super::HistoryChange;
use crate::write::{Intent, Operation};

/// The snapshots whose files may be about to go.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deletion {
    snapshots: HashSet<i64>,
}

impl Deletion {
    pub fn by(intent: &Intent) -> Self {
        let snapshots = match &intent.operation {
            Operation::RemoveOrphans(removal) => removal.snapshots.clone(),
            Operation::Write(write) if let Some(HistoryChange::Expiry(expiry)) = write.base.history_change() => {
                expiry.candidates.iter().map(|it| it.id).collect()
            }
            _ => HashSet::new(),
        };
        Self { snapshots }
    }

    /// Whether a statement needs one of them, which has pinned these snapshots and may have an intent.
    pub fn affects(&self, pinned: &[i64], intent: Option<&Intent>) -> bool {
        let of_write = match intent.map(|it| &it.operation) {
            Some(Operation::Write(write)) => [write.main, write.base.restored_snapshot()],
            _ => [None; 2],
        };
        pinned.iter().chain(of_write.iter().flatten()).any(|id| self.snapshots.contains(id))
    }
}

impl Intent {
    /// Whether it asks what is in use only to choose what to commit, as a compaction does. An expiry asks again before it
    /// deletes a file.
    pub fn is_only_choosing(&self) -> bool {
        self.is_automatic_compaction() || self.expiry().is_some_and(|(_, expiry)| expiry.in_use.is_none())
    }
}
