//! The *rivals* of an automatic compaction: the writes that would fail if it rewrote a file beneath them.
//!
//! The compaction leaves alone whatever a live rival may have read. The coordinator keeps new rivals from starting on the old
//! files while it commits, and asks here who they are.

use std::collections::HashSet;
use std::sync::Arc;

use holdfast_plan::write::WrittenFile;
use holdfast_tables::error::Result;

use super::super::{Compaction, Upkeep};
use crate::Catalog;
use crate::write::gate::Garbage;
use crate::write::{Base, Commit, Intent, Operation, Relation, Settled, TableWrite, Unsettled, Verdict};

impl Intent {
    pub(in crate::write) fn automatic_compaction(&self) -> Option<(&TableWrite, &Compaction)> {
        let Operation::Write(write) = &self.operation else { return None };
        let Base::Upkeep(Upkeep::Compaction(compaction)) = &write.base else { return None };
        compaction.is_automatic.then_some((write, compaction))
    }

    pub fn is_automatic_compaction(&self) -> bool {
        self.automatic_compaction().is_some()
    }

    /// Whether it changes rows, or is a user's own compaction.
    pub fn is_rival_of_compaction(&self) -> bool {
        self.snapshot_of_targets().is_some() && !self.is_automatic_compaction()
    }

    /// The UUID of the table that it writes, if upkeep may be on for that.
    pub fn tended_uuid(&self) -> Option<&str> {
        let Operation::Write(write) = &self.operation else { return None };
        self.has_upkeep.then_some(&write.uuid)
    }

    /// The snapshot in which it finds the files to change.
    fn snapshot_of_targets(&self) -> Option<i64> {
        let Operation::Write(write) = &self.operation else { return None };
        match &write.base {
            Base::ChangeRows(change) => change.snapshot,
            Base::Upkeep(Upkeep::Compaction(compaction)) => compaction.snapshot,
            _ => None,
        }
    }
}

impl Catalog {
    /// For an automatic compaction or a rival: whether one of the other kind has committed since it was planned.
    pub async fn is_overtaken(&self, intent: &Intent) -> Result<bool> {
        let found = self.writable(&intent.catalog)?.relation(&intent.schema, &intent.name).await?;
        let (Some(Relation::Table(table)), Some(read)) = (found, intent.snapshot_of_targets()) else {
            return Ok(false);
        };
        let ancestors = table.current_snapshot_id().into_iter().flat_map(|id| table.ancestors(id));
        let mut operations =
            ancestors.take_while(|it| it.snapshot_id != read).filter_map(|it| it.summary.get("operation"));
        Ok(operations.any(|it| it == "replace" || (intent.is_automatic_compaction() && it != "append")))
    }

    pub(in crate::write) async fn compact_beside_rivals(&self, commit: &Commit<'_>) -> Result<Settled, Unsettled> {
        let mut intent = commit.intent.clone();
        if let Operation::Write(write) = &mut intent.operation
            && let Base::Upkeep(Upkeep::Compaction(compaction)) = &mut write.base
        {
            let writes = commit.fence.in_use(commit.intent).await?.writes.into_iter().map(|it| it.intent);
            compaction.rivals = writes.filter(Intent::is_rival_of_compaction).collect();
            compaction.switches = Some(self.upkeep);
        }
        let yielding = Commit { intent: &intent, files: commit.files.clone(), note: commit.note.clone(), ..*commit };
        let settled = self.commit_to_metastore(&yielding).await?;
        if let (Verdict::Applied, Ok(files)) = (&settled.verdict, &commit.files)
            && let Err(error) = self.remove_left_out(&intent, files).await
        {
            tracing::warn!(%error, target = %intent, "files that a compaction has left out stay until remove_orphan_files");
        }
        Ok(settled)
    }

    /// Deletes the new files of the partitions that the compaction has given up. The collector takes all winners' files to be
    /// in the table.
    async fn remove_left_out(&self, intent: &Intent, written: &Arc<[WrittenFile]>) -> Result<()> {
        let (Some((write, _)), storage) = (intent.automatic_compaction(), &self.readers.storage) else { return Ok(()) };
        let found = self.writable(&intent.catalog)?.relation(&intent.schema, &intent.name).await?;
        let Some(Relation::Table(table)) = found else { return Ok(()) };
        let Some(added) = table.snapshot_by_id(intent.snapshot_id()).and_then(|it| it.count("added-data-files")) else {
            return Ok(());
        };
        if added < written.len() as u64 {
            let named: HashSet<_> = write.named_in(storage, &table, intent.snapshot_id()).await?;
            let left_out = Vec::from_iter(written.iter().filter(|file| !named.contains(&file.name)));
            if left_out.len() as u64 + added == written.len() as u64 {
                let address =
                    |file: &WrittenFile| write.files(storage).address(&format!("{}/{}", write.folder, file.name));
                Garbage::unpublished(left_out.into_iter().map(address).collect::<Result<Vec<_>>>()?)
                    .delete(storage)
                    .await?;
            }
        }
        Ok(())
    }
}
