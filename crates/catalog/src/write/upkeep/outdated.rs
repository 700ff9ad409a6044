//! Deletes the *outdated* metadata files of a table, which are those that have left its log.
//!
//! No commit does that. A backup that is under way may need such a file, and another table may be registered from it.
//! They are found through the logs of earlier versions, so a file that only shares their folder is never among them.
//! See journal/outdated-metadata.md.

use std::collections::HashMap;
use std::time::Duration;

use holdfast_commit::is_private;
use holdfast_protocol::ErrorCode;
use holdfast_store::Address;
use holdfast_tables::error::Result;

use super::OrphanRemoval;
use crate::Catalog;
use crate::iceberg::{TableMetadata, Update, metadata_version, read_metadata_for_a_while};
use crate::write::gate::{Queries, allows_deletion};
use crate::write::properties::DELETES_OLD_METADATA;
use crate::write::summary::QUERY_ID;
use crate::write::{Files, Intent, Operation, latest_writes, manifests, will_pass};

/// True for a table that we have created through REST. With Iceberg's own property, the server would delete the files at once.
pub(crate) const COLLECTS_METADATA: &str = "holdfast.collects-metadata";
/// Each version repeats all snapshots, so a day of a very busy table's versions could fill a disk.
const MOST_BYTES_KEPT: u64 = 4 << 30;
/// The same for a table whose upkeep is turned on.
const MOST_BYTES_KEPT_WITH_UPKEEP: u64 = 256 << 20;
/// Asking every other table is worth it once the files that are due are this share of those that wait.
const WAITING_PER_DUE: usize = 10;

#[derive(Default)]
pub(crate) struct Outdated {
    /// Oldest first.
    pub due: Vec<Address>,
    pub waiting: usize,
    /// Of both kinds.
    bytes: u64,
}

/// Release 0.3 had the server of each table that it created through REST delete outdated metadata files, which asks nobody.
/// These updates leave that to the collector, or mark the table as another engine's, whose owner wants it so.
///
/// That release left no mark of its own. So a table counts as one of its if Holdfast has written to it before, unless it still
/// has a first snapshot of another engine's. One that is mistaken for it loses nothing: its outdated files only go later.
pub(crate) fn take_over_from_server(table: &TableMetadata) -> Vec<Update> {
    let is_left_to_server = table.property(DELETES_OLD_METADATA).is_some_and(|it| it.eq_ignore_ascii_case("true"));
    if !is_left_to_server || table.property(COLLECTS_METADATA).is_some() {
        return Vec::new();
    }
    let mut first = table.snapshots().filter(|it| it.sequence_number == Some(1) && it.parent_snapshot_id.is_none());
    let was_ours = latest_writes(table).next().is_some() && first.all(|it| it.summary.contains_key(QUERY_ID));
    let is_ours = was_ours || is_private(table.location());
    let removal = is_ours.then(|| Update::RemoveProperties { removals: vec![DELETES_OLD_METADATA.to_owned()] });
    let mark = Update::SetProperties { updates: [(COLLECTS_METADATA.to_owned(), is_ours.to_string())].into() };
    removal.into_iter().chain([mark]).collect()
}

fn is_left_to_collector(table: &TableMetadata) -> bool {
    table.property(COLLECTS_METADATA) == Some("true")
}

impl Intent {
    /// For a write: the UUID of its table, and an intent for [`Catalog::collect_metadata`].
    pub fn metadata_collection(&self, retention: Duration) -> Option<(String, Self)> {
        let Operation::Write(write) = &self.operation else { return None };
        let removal = OrphanRemoval::new(&write.uuid, write.grant.clone(), retention);
        Some((write.uuid.clone(), Self { operation: Operation::RemoveOrphans(removal), ..self.clone() }))
    }
}

impl Catalog {
    /// If files are left for a later call, returns after how many more commits their size may call for one.
    pub async fn collect_metadata(&self, intent: &Intent, queries: &dyn Queries) -> Result<Option<usize>> {
        let Operation::RemoveOrphans(removal) = &intent.operation else { return Ok(None) };
        let files = Files { storage: &self.readers.storage, grant: removal.grant.as_ref() };
        let table = match self.load_table(intent, removal).await {
            Err(error) if error.code == ErrorCode::CommitConflict => return Ok(None),
            loaded => loaded?.0,
        };
        let has_upkeep = self.upkeep.is_on(&table);
        let most_bytes = if has_upkeep { MOST_BYTES_KEPT_WITH_UPKEEP } else { MOST_BYTES_KEPT };
        let is_ours =
            has_upkeep || !self.writable(&intent.catalog)?.has_other_writers() || is_left_to_collector(&table);
        let is_wanted = table.property(DELETES_OLD_METADATA).is_none_or(|it| it.eq_ignore_ascii_case("true"));
        if !is_ours || !is_wanted || !allows_deletion(&table) {
            return Ok(None);
        }
        let Outdated { due, waiting, bytes } = Outdated::find(files, &table, removal.retention, most_bytes).await?;
        if due.len() > waiting / WAITING_PER_DUE {
            self.gate(queries).sift_metadata(files, table, due).await?.delete(files.storage).await?;
        }
        // Twice as many versions take up to four times the room, since each repeats all snapshots.
        Ok((waiting > 0).then_some(if bytes < most_bytes / 4 { waiting } else { waiting / WAITING_PER_DUE }))
    }

    /// A version that has not been current for a snapshot's `age` leads to files that are gone, so no backup can use it.
    pub(in crate::write) async fn collect_metadata_after_expiry(
        &self,
        expiry: &Intent,
        age: Duration,
        queries: &dyn Queries,
    ) {
        if let Some((_, intent)) = expiry.metadata_collection(age)
            && let Err(error) = Box::pin(self.collect_metadata(&intent, queries)).await
        {
            tracing::warn!(%error, target = %intent, "outdated metadata files are kept");
        }
    }
}

impl Outdated {
    /// All those of a table that we have created through REST. Damage among them does not hold up its drop.
    pub async fn of_dropped(files: Files<'_>, table: &TableMetadata) -> Result<Vec<Address>> {
        if !is_left_to_collector(table) || !allows_deletion(table) {
            return Ok(Vec::new());
        }
        match Self::find_at(files, table, async { Ok(i64::MAX) }, Duration::ZERO, 0).await {
            Err(error) if !will_pass(&error) => {
                tracing::warn!(%error, "the outdated metadata files of a dropped table stay for good");
                Ok(Vec::new())
            }
            found => Ok(found?.due),
        }
    }

    /// A file is due once it has not been current for `retention`, or once the newer ones take `most_bytes`. In the second
    /// case one version of each log stays. It leads to the earlier ones, and a backup can fall back on it.
    pub async fn find(files: Files<'_>, table: &TableMetadata, retention: Duration, most_bytes: u64) -> Result<Self> {
        Self::find_at(files, table, files.now_ms(table), retention, most_bytes).await
    }

    async fn find_at(
        files: Files<'_>,
        table: &TableMetadata,
        now_ms: impl Future<Output = Result<i64>>,
        retention: Duration,
        most_bytes: u64,
    ) -> Result<Self> {
        let mut found = Self::default();
        let mut next = table.metadata_log().first().map(|it| files.address(&it.metadata_file)).transpose()?;
        if next.as_ref().is_none_or(|oldest| oldest.path.filename().and_then(metadata_version) == Some(0)) {
            return Ok(found);
        }
        let listed = files.storage.descendants(&files.address(&manifests::folder(table))?).await?;
        let mut sizes: HashMap<_, _> = listed.into_iter().map(|file| (file.location, file.size)).collect();
        let now_ms = now_ms.await?;
        while let Some(file) = next.take() {
            let (version, _charge) = read_metadata_for_a_while(files.storage, &file).await?;
            let (mut earlier, mut replaced_ms) = (Vec::new(), version.last_updated_ms());
            for entry in version.metadata_log().iter().rev() {
                let file = files.address(&entry.metadata_file)?;
                let age = Duration::from_millis(now_ms.saturating_sub(replaced_ms).max(0) as u64);
                earlier.extend(sizes.remove(&file.path).map(|size| (file, size, age)));
                replaced_ms = entry.timestamp_ms;
            }
            next = earlier.last().map(|(file, ..)| file.clone());
            for (file, size, age) in earlier {
                found.bytes += size;
                match age >= retention || (found.bytes > most_bytes && next.as_ref() != Some(&file)) {
                    true => found.due.push(file),
                    false => found.waiting += 1,
                }
            }
        }
        found.due.reverse();
        Ok(found)
    }
}
