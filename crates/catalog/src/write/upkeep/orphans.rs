//! `remove_orphan_files`: deletes the old files in a table's `data/` and `metadata/` that nothing leads to.
//!
//! It changes no catalog, and any number of tries may run. Its candidates come from a listing, so unlike those of an expiry they
//! may belong to anybody. It therefore spares more than [the gate](crate::write::gate) does:
//!
//! | a file also stays if | because |
//! |---|---|
//! | It is no older than a live write to the table | It may yet be committed |
//! | A manifest list that is a [lease](crate::write::lease) leads to it | A commit may yet arrive |
//! | A recent expiry has left it [waiting](PendingDeletion) | Another engine may be importing it |
//! | It is in a folder that has another table's metadata | That table may be in a catalog that we lack |
//! | Recent metadata of this table's UUID leads to it | Such a catalog may have the table too, and be ahead |

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use holdfast_commit::LEASE;
use holdfast_iceberg::ListSource;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Address;
use holdfast_tables::error::{Result, unsupported};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::check_owns_files;
use crate::Catalog;
use crate::iceberg::{TableMetadata, read_metadata_for_a_while};
use crate::metastore::{Definition, refuse_overlap};
use crate::write::gate::{
    FileId, OwnSurvey, PendingDeletion, Subject, Survey, despite_expiry, lists_of, snapshot_of_list,
};
use crate::write::intent::snapshot_id_of;
use crate::write::{Commit, Files, Intent, Operation, Relation, Settled, Unsettled, Verdict, latest_writes};

const READS_AT_ONCE: usize = 8;
/// For a storage whose clock counts whole seconds, and whose servers disagree a little.
const CLOCK_SLACK: Duration = Duration::from_secs(60);
/// The folders in which Delta Lake and Hudi keep a table's metadata.
const OTHER_FORMATS: [&str; 2] = ["_delta_log", ".hoodie"];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OrphanRemoval {
    pub uuid: String,
    pub grant: Option<Arc<str>>,
    pub retention: Duration,
    /// Whether it deletes only the files that earlier expiries have left waiting.
    #[serde(default)]
    is_for_waiting_files: bool,
    /// Those that the table lacks, and whose manifest lists are still there. Each try finds them anew.
    #[serde(skip)]
    pub(super) snapshots: HashSet<i64>,
}

impl OrphanRemoval {
    pub(super) fn new(uuid: &str, grant: Option<Arc<str>>, retention: Duration) -> Self {
        Self { uuid: uuid.into(), grant, retention, is_for_waiting_files: false, snapshots: HashSet::new() }
    }

    /// What an expiry with no threshold comes to if it has no snapshot to remove.
    pub(super) fn of_waiting_files(uuid: &str, grant: Option<Arc<str>>) -> Self {
        Self { is_for_waiting_files: true, ..Self::new(uuid, grant, Duration::MAX) }
    }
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
            Err(error) => self.gate(commit).retry_or_refuse(commit, error).await,
        }
    }

    async fn sweep(&self, commit: &Commit<'_>, removal: &OrphanRemoval) -> Result<usize> {
        let (intent, files) = (commit.intent, Files { storage: &self.readers.storage, grant: removal.grant.as_ref() });
        let (before, mut metadata_file) = self.load_table(intent, removal).await?;
        if removal.is_for_waiting_files {
            return self.delete_waiting_files(commit, removal, files, before.location()).await;
        }
        let folder = |name| files.address(&format!("{}/{name}", before.location()));
        let folders = [folder("data")?, folder("metadata")?];
        let listed = self.list_own(&folders, files.now_ms(&before).await?).await?;
        let of_lists = listed.iter().filter_map(|file| snapshot_of_list(file.name()));
        let snapshots = of_lists.filter(|id| before.snapshot_by_id(*id).is_none()).collect();
        let operation = Operation::RemoveOrphans(OrphanRemoval { snapshots, ..removal.clone() });
        let (intent, mut table) = (&Intent { operation, ..intent.clone() }, before.clone());
        let load = async {
            (table, metadata_file) = self.load_table(intent, removal).await?;
            check_owns_files(intent, &table).map(|()| Subject::Live(table.clone()))
        };
        let mut survey = self.gate(commit).survey_own(intent, files, load).await?;
        // An expiry that has begun since the look for live queries may yet have to give one of these snapshots back.
        survey.reachable().add_lists(files, lists_of(&before)).await?;
        survey.reachable().add(&FileId::parse(&metadata_file));
        survey.reachable().add_lists(files, leases(&listed, &table)).await?;
        // These come first, since the metadata of a dropped table that had this folder is among them.
        let recent = listed.iter().filter(|it| it.age < removal.retention);
        for pending in Vec::from_iter(recent.filter_map(|it| PendingDeletion::at(files, &it.address))) {
            pending.paths().await?.iter().for_each(|path| survey.reachable().add(&FileId::parse(path)));
        }
        let foreign = self.spare_recent_metadata(intent, files, &table, &listed, &mut survey).await?;

        let ages = survey.in_use().writes.iter().map(|write| write.age + CLOCK_SLACK);
        let least_age = ages.fold(removal.retention, Duration::max);
        let old = listed.into_iter().filter(|it| it.age >= least_age && !it.is_bookkeeping()).map(|it| it.address);
        // A symbolic link may lead out of the two folders.
        let candidates = Vec::from_iter(old.filter(|file| folders.iter().any(|own| file.below(own).is_some())));
        if foreign.is_empty() && survey.spares_all(&candidates).await {
            return Ok(0);
        }
        let survey = self.gate(commit).complete(survey).await?;
        // With vended credentials, a dropped table waits under a private name, and keeps its files like any other.
        let is_of_dropped =
            |file: &Address| survey.claims().iter().any(|it| it.is_hidden() && it.has(&FileId::of(file)));
        if let Some(file) = foreign.iter().find(|file| !is_of_dropped(file)) {
            return Err(shared(intent, &format!("another table, which has {file}")));
        }
        check_not_shared(intent, &table, &folders, &survey)?;
        survey.sift(candidates).await.delete(files.storage).await
    }

    async fn delete_waiting_files(
        &self,
        commit: &Commit<'_>,
        removal: &OrphanRemoval,
        files: Files<'_>,
        location: &str,
    ) -> Result<usize> {
        let load = |_| async { Ok(Subject::Live(self.load_table(commit.intent, removal).await?.0)) };
        let mut count = 0;
        for pending in PendingDeletion::of_expiries(files, location).await? {
            count += pending.finish(self.gate(commit), commit.intent, load).await?;
        }
        Ok(count)
    }

    /// Follows the listed metadata files that are not in the table's log. Returns those that are another table's.
    async fn spare_recent_metadata(
        &self,
        intent: &Intent,
        files: Files<'_>,
        table: &TableMetadata,
        listed: &[Listed],
        survey: &mut OwnSurvey<'_>,
    ) -> Result<Vec<Address>> {
        let mut foreign = Vec::new();
        let (reachable, has_other_writers) = (survey.reachable(), self.writable(&intent.catalog)?.has_other_writers());
        let strays = listed.iter().filter(|file| file.is_metadata() && !reachable.contains(&FileId::of(&file.address)));
        let read = async |file: &'_ Listed| {
            (file.address.clone(), read_metadata_for_a_while(files.storage, &file.address).await)
        };
        let mut reads = stream::iter(Vec::from_iter(strays.map(read))).buffered(READS_AT_ONCE);
        let history_begins_ms = table.metadata_log().first().map_or(table.last_updated_ms(), |it| it.timestamp_ms);
        while let Some((file, read)) = reads.next().await {
            match read.map(|(stray, _charge)| stray) {
                Ok(stray) if !stray.uuid().eq_ignore_ascii_case(table.uuid()) => foreign.push(file.clone()),
                Ok(stray) if stray.last_updated_ms() < history_begins_ms || !has_other_writers => continue,
                Ok(stray) => {
                    reachable.add_lists(files, lists_of(&stray)).await?;
                    reachable.add_metadata(&stray);
                }
                // It may be a view's.
                Err(QueryError { code: ErrorCode::SnapshotGone | ErrorCode::CorruptFile, .. }) => {}
                Err(error) => return Err(error),
            }
            reachable.add(&FileId::of(&file));
        }
        Ok(foreign)
    }

    /// The table as it is now, and a metadata file that is its current one or in its log.
    pub(super) async fn load_table(
        &self,
        intent: &Intent,
        removal: &OrphanRemoval,
    ) -> Result<(Arc<TableMetadata>, String)> {
        let definition = self.metastore.load(&intent.schema, &intent.name).await?;
        match (definition, self.writable(&intent.catalog)?.relation(&intent.schema, &intent.name).await?) {
            (Some(Definition::Iceberg(pointer)), Some(Relation::Table(table))) if table.uuid() == removal.uuid => {
                Ok((Arc::from(table), pointer.metadata_location))
            }
            (_, Some(Relation::Unusable(_, error))) => Err(error),
            _ => Err(intent.conflict("was dropped or renamed")),
        }
    }

    /// The files in `folders`, but for those in the folders of any tables that the listing itself shows.
    async fn list_own(&self, folders: &[Address], now_ms: i64) -> Result<Vec<Listed>> {
        let (mut listed, mut others) = (Vec::new(), Vec::new());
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

/// The manifest lists of snapshots that the table lacks, and that a commit may still add.
fn leases(listed: &[Listed], table: &TableMetadata) -> Vec<ListSource> {
    let was_made = |id| latest_writes(table).any(|token| snapshot_id_of(token) == id);
    let is_held = |file: &&Listed| file.age < LEASE && snapshot_of_list(file.name()).is_some_and(|id| !was_made(id));
    listed.iter().filter(is_held).map(|file| ListSource::File(file.address.to_string())).collect()
}

/// Fails if another table writes to one of the folders. Each catalog may show the table itself once.
fn check_not_shared(intent: &Intent, table: &TableMetadata, folders: &[Address], survey: &Survey) -> Result<()> {
    let claims = survey.claims().iter().filter(|it| !it.is_hidden()).unique_by(|it| (&it.table, &it.uuid));
    let writers = claims.filter(|it| folders.iter().any(|own| it.folders.contains(&FileId::of(own)))).collect_vec();
    let have_uuid = writers.iter().all(|it| it.uuid.as_ref().is_some_and(|it| it.eq_ignore_ascii_case(table.uuid())));
    match have_uuid && writers.iter().map(|it| &it.table.catalog).all_unique() {
        true => Ok(()),
        false => {
            Err(shared(intent, &format!("another table ({} have it)", writers.iter().map(|it| &it.table).join(", "))))
        }
    }
}

fn shared(intent: &Intent, other: &str) -> QueryError {
    unsupported(format!("'{intent}' shares its folder with {other}; nothing was removed"))
}
