//! `remove_orphan_files`: deletes the old files in a table's `data/` and `metadata/` that nothing leads to.
//!
//! It changes no catalog, and any number of tries may run. Each lists the files first, then looks for live writes, and
//! loads the table last. So a write that has made a listed file is either seen to be live, or is in the table, or has failed.
//!
//! | a file also stays if | because |
//! |---|---|
//! | It is in the folder of a live write to the table, or no older than that write | It may yet be committed |
//! | A manifest list that is a [lease](crate::write::lease), or that a query has pinned, leads to it | A commit may yet arrive, or a task read it |
//! | It is in a folder of another table | |
//! | Recent metadata of this table's UUID leads to it | Another catalog may have the table too, and be ahead |

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use holdfast_commit::LEASE;
use holdfast_store::Address;
use holdfast_tables::error::{Result, unsupported};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::reachable::{Reachable, despite_expiry, unless_lost};
use super::{InUse, check_owns_files};
use crate::Catalog;
use crate::iceberg::{TableMetadata, read_metadata_for_a_while};
use crate::metastore::{Definition, refuse_overlap};
use crate::write::intent::snapshot_id_of;
use crate::write::{Commit, Files, Intent, Relation, Settled, Unsettled, Verdict, latest_writes, will_pass};

const READS_AT_ONCE: usize = 8;
/// For a catalog or a storage that fails. The statement cannot be cancelled, and nothing is in doubt if it gives up.
const PATIENCE: Duration = Duration::from_secs(60);
/// For a storage whose clock counts whole seconds, and whose servers disagree a little.
const CLOCK_SLACK: Duration = Duration::from_secs(60);
/// The properties by which a table keeps files outside its own folders.
const PATH_PROPERTIES: [&str; 4] =
    ["write.data.path", "write.metadata.path", "write.object-storage.path", "write.folder-storage.path"];
/// The folders in which Delta Lake and Hudi keep a table's metadata.
const OTHER_FORMATS: [&str; 2] = ["_delta_log", ".hoodie"];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OrphanRemoval {
    pub uuid: String,
    pub grant: Option<Arc<str>>,
    pub retention: Duration,
}

/// The folders into which a table's writers put files.
pub(crate) fn folders_of<'a>(location: &str, property: impl Fn(&str) -> Option<&'a str>) -> Vec<String> {
    let own = ["data", "metadata"].map(|name| format!("{}/{name}", location.trim_end_matches('/')));
    own.into_iter().chain(PATH_PROPERTIES.into_iter().filter_map(property).map(str::to_owned)).collect()
}

struct Listed {
    address: Address,
    age: Duration,
}

impl Listed {
    fn name(&self) -> &str {
        self.address.path.filename().unwrap_or_default()
    }

    fn is_metadata(&self) -> bool {
        self.name().ends_with(".metadata.json") || self.name().ends_with(".metadata.json.gz")
    }

    /// Markers, checksums and the version hint are in no metadata.
    fn is_bookkeeping(&self) -> bool {
        self.name().starts_with(['_', '.']) || self.name() == "version-hint.text"
    }

    /// Whether a hidden folder within `folder` has it, such as that of a stream's checkpoints. A partition is not hidden.
    fn is_hidden_in(&self, folder: &Address) -> bool {
        let way = self.address.path.prefix_match(&folder.path).into_iter().flatten().collect_vec();
        way.iter().rev().skip(1).any(|name| name.as_ref().starts_with(['_', '.']) && !name.as_ref().contains('='))
    }

    /// Every writer that we know names a manifest list for its snapshot.
    fn snapshot_id(&self) -> Option<i64> {
        self.name().strip_prefix("snap-")?.split_once('-')?.0.parse().ok()
    }

    /// The folder of the table whose metadata this is, if that lies within `folder`.
    fn nested_table(&self, folder: &Address) -> Option<Address> {
        let way = self.address.path.prefix_match(&folder.path)?.collect_vec();
        let depth = match way.iter().position(|part| OTHER_FORMATS.contains(&part.as_ref())) {
            Some(depth) => depth,
            None if !self.is_metadata() => return None,
            None => match &way[..] {
                [above @ .., parent, _] if parent.as_ref() == "metadata" => above.len(),
                [_] if folder.path.filename() == Some("metadata") => return None,
                _ => way.len() - 1,
            },
        };
        Some(folder.at(folder.path.parts().chain(way.into_iter().take(depth)).collect()))
    }
}

impl Catalog {
    pub(super) async fn remove_orphans(
        &self,
        commit: &Commit<'_>,
        removal: &OrphanRemoval,
    ) -> Result<Settled, Unsettled> {
        // An error in place of the files says that the last try had too little memory.
        match async { commit.files.clone().map(|_| despite_expiry(|| self.sweep(commit, removal)))?.await }.await {
            Ok(files) => {
                tracing::info!(target = %commit.intent, files, "orphan files were deleted");
                Ok(Verdict::Applied.into())
            }
            Err(error) if will_pass(&error) && !commit.is_overdue && commit.lasted < PATIENCE => {
                Err(Unsettled::NotSent(error))
            }
            Err(error) => Ok(Verdict::Refused(error).into()),
        }
    }

    async fn sweep(&self, commit: &Commit<'_>, removal: &OrphanRemoval) -> Result<usize> {
        let (intent, files) = (commit.intent, Files { storage: &self.readers.storage, grant: removal.grant.as_ref() });
        let (metastore, (before, _)) = (self.writable(&intent.catalog)?, self.load_table(intent, removal).await?);
        let folders: Vec<_> =
            folders_of(before.location(), |_| None).iter().map(|it| files.address(it)).try_collect()?;
        let mut others = Vec::new();
        for other in metastore.folders_of_others(intent).await? {
            let Ok(other) = files.address(&other) else { continue };
            match folders.iter().find_map(|own| other.below(own)) {
                Some(way) if way.as_ref().is_empty() => return Err(shared(intent, &other)),
                Some(_) => others.push(other),
                None => {}
            }
        }
        let listed = self.list_own(&folders, others, files.now_ms(&before).await?).await?;
        let in_use = commit.fence.in_use(intent).await?;
        let (table, metadata_file) = self.load_table(intent, removal).await?;

        let mut reachable = Reachable::of_table(files, table.clone()).await?;
        reachable.add(&metadata_file);
        reachable
            .add_lists(&Vec::from_iter(held_lists(&listed, &table, &in_use).iter().map(String::as_str)), None)
            .await?;
        let strays = listed.iter().filter(|file| file.is_metadata() && !reachable.contains(file.name()));
        let read = async |file: &'_ Listed| {
            (file.address.clone(), read_metadata_for_a_while(files.storage, &file.address).await)
        };
        let mut reads = stream::iter(Vec::from_iter(strays.map(read))).buffered(READS_AT_ONCE);
        let history_begins_ms = table.metadata_log().first().map_or(table.last_updated_ms(), |it| it.timestamp_ms);
        while let Some((file, read)) = reads.next().await {
            match unless_lost(read)?.map(|(stray, _charge)| stray) {
                Some(stray) if !stray.uuid().eq_ignore_ascii_case(table.uuid()) => return Err(shared(intent, &file)),
                Some(stray) if stray.last_updated_ms() < history_begins_ms || !metastore.has_other_writers() => {
                    continue;
                }
                Some(stray) => {
                    let stray = Arc::new(stray);
                    let lists = stray.snapshots().map(|snapshot| snapshot.manifest_list.as_str());
                    let lists = lists.filter(|list| !reachable.contains(list)).collect_vec();
                    reachable.add_lists(&lists, Some(stray.clone())).await?;
                    reachable.add_metadata(&stray);
                }
                // It may be a view's.
                None => {}
            }
            reachable.add(file.path.as_ref());
        }

        let least_age =
            in_use.writes.iter().map(|write| write.age + CLOCK_SLACK).fold(removal.retention, Duration::max);
        // The ledger's clock stands still while its cluster is down, so a live write may be older than it seems.
        let is_of_live_write =
            |it: &Listed| in_use.writes.iter().any(|write| it.address.path.as_ref().contains(&write.intent.token));
        let is_needed = |it: &Listed| it.is_bookkeeping() || reachable.contains(it.name()) || is_of_live_write(it);
        let orphans = listed.iter().filter(|it| it.age >= least_age && !is_needed(it)).map(|file| &file.address);
        // A symbolic link may lead out of the table.
        let orphans = orphans.filter(|file| folders.iter().any(|own| file.below(own).is_some()));
        let orphans = orphans.map(|file| file.path.clone()).collect_vec();
        self.delete(&folders[0], orphans).await
    }

    /// The table as it is now, and a metadata file that is its current one or in its log.
    async fn load_table(&self, intent: &Intent, removal: &OrphanRemoval) -> Result<(Arc<TableMetadata>, String)> {
        let definition = self.metastore.load(&intent.schema, &intent.name).await?;
        match (definition, self.writable(&intent.catalog)?.relation(&intent.schema, &intent.name).await?) {
            (Some(Definition::Iceberg(pointer)), Some(Relation::Table(table))) if table.uuid() == removal.uuid => {
                check_owns_files(intent, &table).map(|()| (Arc::from(table), pointer.metadata_location))
            }
            (_, Some(Relation::Unusable(_, error))) => Err(error),
            _ => Err(intent.conflict("was dropped or renamed")),
        }
    }

    /// The files in `folders`, but for those in `others` and in the folders of any tables that the listing itself shows.
    async fn list_own(&self, folders: &[Address], mut others: Vec<Address>, now_ms: i64) -> Result<Vec<Listed>> {
        let mut listed = Vec::new();
        for folder in folders {
            self.readers.store.as_ref().map(|store| refuse_overlap(folder, store)).transpose()?;
            for file in self.readers.storage.descendants(folder).await? {
                // A file that is newer than the look at the clock is of a write that may not have been seen.
                let Ok(age_ms) = u64::try_from(now_ms - file.last_modified.timestamp_millis()) else { continue };
                let file = Listed { address: folder.at(file.location), age: Duration::from_millis(age_ms) };
                others.extend(file.nested_table(folder).filter(|nested| !others.contains(nested)));
                listed.extend((!file.is_hidden_in(folder)).then_some(file));
            }
        }
        listed.retain(|file| others.iter().all(|other| file.address.below(other).is_none()));
        Ok(listed)
    }
}

/// The manifest lists of snapshots that the table lacks, and that a commit or a query may still need.
fn held_lists(listed: &[Listed], table: &TableMetadata, in_use: &InUse) -> Vec<String> {
    let was_made = |id| latest_writes(table).any(|token| snapshot_id_of(token) == id);
    let is_held = |file: &&Listed| {
        let id = file.snapshot_id().filter(|id| table.snapshot_by_id(*id).is_none());
        id.is_some_and(|id| in_use.snapshots.contains(&id) || (file.age < LEASE && !was_made(id)))
    };
    listed.iter().filter(is_held).map(|file| file.address.to_string()).collect()
}

fn shared(intent: &Intent, evidence: &Address) -> holdfast_protocol::QueryError {
    unsupported(format!("'{intent}' shares its folder with another table, which has {evidence}; nothing was removed"))
}
