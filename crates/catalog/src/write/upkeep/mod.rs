//! The procedures that keep a table in shape: `ALTER TABLE ... EXECUTE`.
//!
//! All but one are writes like any other, with the same intent, receipt and commit. `selection` chooses the files of a
//! compaction, `source` gives their rows to its query, and `compaction` swaps them at the commit. `expiry` and `rollback`
//! change only metadata. `automatic` has what differs when the cluster's own jobs run them.
//!
//! Two of them delete files, which no commit can undo. `purge` deletes what only expired snapshots had, and `orphans` what
//! no snapshot has. Both only propose files to [the gate](super::gate).

mod automatic;
mod compaction;
mod deletion;
mod expiry;
mod gaps;
mod lost_references;
mod orphans;
pub(crate) mod outdated;
mod partial;
mod purge;
mod rollback;
mod selection;
mod source;

use std::time::Duration;

use holdfast_connector::{Automatic, Procedure};
use holdfast_tables::error::{Result, unsupported};
use serde::{Deserialize, Serialize};

pub use self::automatic::Assessment;
pub(crate) use self::automatic::{AUTO_EXPIRY, AUTO_UPKEEP, Switches};
pub(super) use self::compaction::{Compaction, Compactor};
pub use self::deletion::Deletion;
use self::expiry::Expiry;
pub(super) use self::lost_references::LostReferences;
pub(crate) use self::orphans::OrphanRemoval;
use self::selection::Rule;
use super::gate::allows_deletion;
use super::layout::Rows;
use super::plan::Planner;
use super::{Base, Commit, Files, Intent, Operation, Settled, TableWrite, Unsettled};
use crate::Catalog;
use crate::iceberg::{TableMetadata, Update};

const MAX_SNAPSHOT_AGE: &str = "history.expire.max-snapshot-age-ms";

/// What a procedure's commit does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Upkeep {
    Compaction(Compaction),
    MergeManifests,
    /// It changes which snapshots the table has, or which is current.
    History {
        change: HistoryChange,
        /// Whether it also adds a snapshot without files. Through REST, only moving `main` to a snapshot that it has never
        /// been at shuts out late requests. A warehouse has its log for that.
        adds_snapshot: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum HistoryChange {
    Expiry(Expiry),
    Rollback { to: i64 },
}

impl Planner<'_> {
    pub(super) fn upkeep(&mut self, table: &TableMetadata, procedure: Procedure) -> Result<Operation> {
        let (intent, adds_snapshot) = (&self.plan.intent, self.metastore.has_other_writers());
        let of_history = |change| (Upkeep::History { change, adds_snapshot }, Rows::None);
        let grant = || self.metastore.grant(&intent.schema, &intent.name, table.location());
        let (upkeep, rows) = match procedure {
            Procedure::Optimize { file_size_threshold } => {
                let rule = Rule { threshold_bytes: file_size_threshold, is_automatic: false };
                (Upkeep::Compaction(Compaction::new(table, rule)), Rows::Copied)
            }
            Procedure::Automatic(procedure) if !self.switches.allow(procedure, table) => return Ok(Operation::Nothing),
            Procedure::Automatic(Automatic::Compaction) => {
                (Upkeep::Compaction(Compaction::new(table, Rule::automatic(table))), Rows::Copied)
            }
            Procedure::Automatic(Automatic::Expiry) => match Expiry::automatic(table, self.switches) {
                Some(expiry) => of_history(HistoryChange::Expiry(expiry)),
                None => return Ok(Operation::Nothing),
            },
            Procedure::OptimizeManifests | Procedure::Automatic(Automatic::MergeManifests)
                if table.current_snapshot().is_none() =>
            {
                return Ok(Operation::Nothing);
            }
            Procedure::OptimizeManifests | Procedure::Automatic(Automatic::MergeManifests) => {
                (Upkeep::MergeManifests, Rows::None)
            }
            Procedure::ExpireSnapshots { retention, is_default, retain_last } => {
                let of_table = table.property(MAX_SNAPSHOT_AGE).and_then(|ms| ms.parse().ok()).filter(|_| is_default);
                let retention = retention.max(Duration::from_millis(of_table.unwrap_or(0)));
                check_owns_files(intent, table)?;
                match Expiry::new(table, retention, retain_last) {
                    Some(expiry) => of_history(HistoryChange::Expiry(expiry)),
                    None if retention.is_zero() => {
                        return Ok(Operation::RemoveOrphans(OrphanRemoval::of_waiting_files(table.uuid(), grant())));
                    }
                    None => return Ok(Operation::Nothing),
                }
            }
            Procedure::RollbackToSnapshot { snapshot_id } => {
                rollback::check_target(intent, table, snapshot_id)?;
                of_history(HistoryChange::Rollback { to: snapshot_id })
            }
            Procedure::RemoveOrphanFiles { retention } => {
                check_owns_files(intent, table)?;
                return Ok(Operation::RemoveOrphans(OrphanRemoval::new(table.uuid(), grant(), retention)));
            }
        };
        self.write(table, Base::Upkeep(upkeep), rows)
    }
}

impl Base {
    fn history_change(&self) -> Option<&HistoryChange> {
        if let Self::Upkeep(Upkeep::History { change, .. }) = self { Some(change) } else { None }
    }

    /// The snapshot that a rollback goes back to.
    pub(crate) fn restored_snapshot(&self) -> Option<i64> {
        if let HistoryChange::Rollback { to } = self.history_change()? { Some(*to) } else { None }
    }

    /// The sequence number that a compaction's files take over from the snapshot which it read.
    pub(super) fn inherited_sequence_number(&self) -> Option<i64> {
        if let Self::Upkeep(Upkeep::Compaction(compaction)) = self { Some(compaction.sequence_number) } else { None }
    }

    pub(crate) fn expires_snapshots(&self) -> bool {
        matches!(self.history_change(), Some(HistoryChange::Expiry(_)))
    }

    pub(super) fn adds_snapshot(&self) -> bool {
        !matches!(self, Self::Upkeep(Upkeep::History { adds_snapshot: false, .. }))
    }

    /// Whether its snapshot has the rows of its parent in other files or manifests, which Iceberg calls `replace`.
    pub(super) fn only_rearranges(&self) -> bool {
        matches!(self, Self::Upkeep(Upkeep::Compaction(_) | Upkeep::MergeManifests))
    }

    /// What an expiry or a rollback does to the table, apart from adding a snapshot.
    pub(super) async fn history_updates(
        &self,
        files: Files<'_>,
        intent: &Intent,
        table: &TableMetadata,
    ) -> Result<Vec<Update>> {
        let Some(change) = self.history_change() else { return Ok(Vec::new()) };
        let (now_ms, is_for_rest) = (files.now_ms(table).await?, self.adds_snapshot());
        let time = Update::SetTime { timestamp_ms: now_ms.max(table.last_updated_ms() + 1) };
        let remove = |snapshot_ids| Update::RemoveSnapshots { snapshot_ids };
        Ok(match change {
            HistoryChange::Expiry(expiry) if expiry.retention_in(table).is_none() => {
                return Err(intent.conflict("had its automatic expiry turned off"));
            }
            HistoryChange::Expiry(expiry) => match expiry.snapshots_to_remove(files, table, now_ms).await? {
                ids if is_for_rest => {
                    let tag = gaps::mark_gap(&table.updated(&[remove(ids.clone())], None)?);
                    // Older releases of Apache's server take only one snapshot in each update.
                    tag.into_iter().chain(ids.into_iter().map(|id| remove([id].into()))).collect()
                }
                ids => vec![time, remove(ids)],
            },
            HistoryChange::Rollback { to } => match rollback::move_main(files, intent, table, *to).await? {
                _ if is_for_rest => Vec::new(),
                update => vec![time, update],
            },
        })
    }
}

impl Intent {
    pub(super) fn expiry(&self) -> Option<(&TableWrite, &Expiry)> {
        let Operation::Write(write) = &self.operation else { return None };
        if let HistoryChange::Expiry(expiry) = write.base.history_change()? { Some((write, expiry)) } else { None }
    }

    /// Whether it writes to the table that `other` changes, under whichever name or catalog.
    pub fn writes_table_of(&self, other: &Self) -> bool {
        let uuid = match &other.operation {
            Operation::Write(write) => &write.uuid,
            Operation::RemoveOrphans(removal) => &removal.uuid,
            _ => return false,
        };
        matches!(&self.operation, Operation::Write(write) if write.uuid.eq_ignore_ascii_case(uuid))
    }
}

impl Catalog {
    /// Makes one try at a procedure that deletes files. `None` if the statement is another.
    pub(super) async fn commit_deleting(&self, commit: &Commit<'_>) -> Option<Result<Settled, Unsettled>> {
        Some(match &commit.intent.operation {
            Operation::RemoveOrphans(removal) => Box::pin(self.remove_orphans(commit, removal)).await,
            Operation::Write(write) if let Some(HistoryChange::Expiry(expiry)) = write.base.history_change() => {
                Box::pin(self.expire_and_purge(commit, write, expiry)).await
            }
            _ => return None,
        })
    }
}

/// The gate would keep every file, so a procedure that is meant to delete some is refused.
fn check_owns_files(intent: &Intent, table: &TableMetadata) -> Result<()> {
    match allows_deletion(table) {
        true => Ok(()),
        false => Err(unsupported(format!("'{intent}' has gc.enabled = false, so other tables may have its files"))),
    }
}
