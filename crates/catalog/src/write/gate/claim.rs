//! Finds what one table has in another's folders, also if some of its metadata cannot be read.
//!
//! | what it lacks | what is concluded |
//! |---|---|
//! | Its whole folder, in a bucket or beside the table that was asked about | It has been deleted, and has no files |
//! | A list or manifest of an earlier snapshot, on storage that is there | It has whatever any manifest in its folder names |
//! | In a folder of tables: a readable metadata file, or a way to tell which is current | The same |
//! | Anything else | It may have any file: a [`Doubt`] |

use std::collections::HashSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use holdfast_commit::{is_private, private_mark};
use holdfast_iceberg::Locator;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Volume};
use holdfast_tables::error::Result;
use holdfast_tables::storage::Storage;
use itertools::Itertools;
use moka::sync::Cache;
use object_store::path::Path;
use object_store::{ListResult, ObjectMeta};

use super::reachable::{Purpose, Reachable, empty_if_missing, is_missing, named_by_metadata};
use super::self_contained::SelfContained;
use super::walk::Walk;
use super::{FileId, folders_of, times_of};
use crate::TableName;
use crate::hive::HiveTable;
use crate::iceberg::{
    IcebergTable, MetadataFiles, Snapshot, TableMetadata, metadata_version, read_metadata_for_a_while,
};
use crate::metastore::{Definition, Listed, Metastore};
use crate::write::{Files, Intent, Operation, manifests};

/// Of a table that lacks some of its files, as it does if it was loaded just before an expiry.
const MOST_LOADS: usize = 6;
/// The latest of a folder's metadata files, any of which may be the current one.
const VERSIONS_SALVAGED: usize = 8;
const PARTITIONS_AT_ONCE: usize = 2_000;
const MOST_REMEMBERED: u64 = 250_000;
/// This only frees memory. A load never serves a check that listed its catalog later.
const LOADS_SHARED_FOR: Duration = Duration::from_secs(60);
/// At the top of a file system, where only root may list it.
const LOST_AND_FOUND: &str = "lost+found";

/// What one table has in the folders that were asked about.
pub struct Claim {
    pub table: TableName,
    /// `None` for a Hive table, which has whatever lies in its folder and in those of its partitions.
    pub uuid: Option<String>,
    /// Those of its own folders that lie there, and that of a Hive table which lies around them.
    pub folders: Vec<FileId>,
    /// Hashes of the [`FileId`]s that it leads to there.
    pub(super) files: HashSet<u64>,
    pub(super) doubt: Option<Doubt>,
    /// The ids of its snapshots, if it is hidden.
    pub(super) snapshots: Vec<i64>,
}

/// Some of a table's metadata cannot be read, so it may lead to any file that there was when it was written.
pub(super) struct Doubt {
    pub written_ms: i64,
    pub cause: QueryError,
    /// The files that it lacks, if that is all that is wrong.
    pub missing: Vec<FileId>,
}

impl Doubt {
    /// The files may come back: their disk may not be mounted here, or a restore may be under way.
    fn of_missing(paths: &[String], written_ms: i64) -> Option<Self> {
        let cause = QueryError::new(ErrorCode::CorruptFile, format!("{} is missing", paths.first()?));
        Some(Self { written_ms, cause, missing: paths.iter().map(|path| FileId::parse(path)).collect() })
    }
}

impl Claim {
    pub fn is_hidden(&self) -> bool {
        is_hidden(&self.table)
    }

    pub fn has(&self, file: &FileId) -> bool {
        self.files.contains(&file.hash())
    }

    /// Whether it is the very table that this `DROP` names, where that has hidden it.
    pub(super) fn is_hidden_by(&self, drop: &Intent) -> bool {
        let is_it = |uuid: &Option<String>| {
            self.uuid.as_ref().zip(uuid.as_ref()).is_some_and(|(a, b)| a.eq_ignore_ascii_case(b))
        };
        drop.dropped().iter().any(|(_, found)| is_it(&found.uuid))
            && tokens_of(drop).iter().any(|token| has_mark(&self.table, &private_mark(token)))
    }

    pub(super) fn is_related(&self) -> bool {
        !self.folders.is_empty() || !self.files.is_empty()
    }
}

/// Whether a table is being created or dropped. One that is being dropped may still be read, or be put back, so it counts.
/// Once its `DROP` has ended it is passed over if it cannot be read, or else dropping a damaged table would not get it out of the way.
pub(super) fn is_hidden(name: &TableName) -> bool {
    is_private(&name.schema) || is_private(&name.table)
}

pub(super) fn has_mark(name: &TableName, mark: &str) -> bool {
    name.schema.contains(mark) || name.table.contains(mark)
}

/// Those that a `DROP` makes private names of.
pub(super) fn tokens_of(drop: &Intent) -> Vec<String> {
    let steps = if let Operation::DropSchemaCascade(members) = &drop.operation { members.len() } else { 0 };
    (0..steps as u64).map(|it| drop.token_of_step(it)).chain([drop.token.clone()]).collect()
}

#[derive(Clone, Debug)]
pub(super) struct Claims {
    storage: Storage,
    pub self_contained: SelfContained,
    /// Checks that run side by side share their loads, or a burst of `DROP`s would swamp the catalog.
    latest_loads: Cache<TableName, Arc<ContainedTable>>,
}

/// A table that led only to its own folders.
#[derive(Debug)]
struct ContainedTable {
    /// When its load began.
    loaded_at: Instant,
    /// `None` for a plain folder of files, which claims nothing.
    uuid: Option<String>,
    folders: Vec<FileId>,
}

impl Claims {
    pub fn new(storage: Storage) -> Self {
        let latest_loads = Cache::builder().max_capacity(MOST_REMEMBERED).time_to_live(LOADS_SHARED_FOR).build();
        Self { storage, self_contained: SelfContained::new(), latest_loads }
    }

    /// As of some moment after `listed_at`. `None` if no table has that name any more.
    ///
    /// A version that lacks files may just have been expired, so the table is loaded again.
    pub async fn of(
        &self,
        metastore: &dyn Metastore,
        name: &TableName,
        known: &Reachable,
        listed_at: Instant,
    ) -> Result<Option<Claim>> {
        let (uuid, folders, files, doubt, snapshots) = Default::default();
        let mut claim = Claim { table: name.clone(), uuid, folders, files, doubt, snapshots };
        if let Some(table) = self.latest_loads.get(name)
            && table.loaded_at > listed_at
            && !table.folders.iter().any(|it| it.overlaps(&known.folders))
        {
            return Ok(Some(Claim { uuid: table.uuid.clone(), ..claim }));
        }
        let (mut last_version, loaded_at) = (None, Instant::now());
        for _ in 0..MOST_LOADS {
            claim.doubt = None;
            let iceberg = match metastore.load_listed(&name.schema, &name.table).await? {
                Listed::Gone => return Ok(None),
                Listed::Table(Definition::Iceberg(pointer)) => Some((pointer, None)),
                Listed::Table(Definition::Folder(folder)) => {
                    self.look_into(&folder, known, &mut claim).await?.map(|pointer| (pointer, Some(folder)))
                }
                Listed::Table(Definition::Hive(table)) => {
                    claim.folders = folders_of_hive_table(&table, known).await?;
                    return Ok(Some(claim));
                }
                Listed::OutOfScope => None,
            };
            if let Some((pointer, folder)) = iceberg {
                let is_new =
                    last_version.replace(pointer.metadata_location.clone()) != Some(pointer.metadata_location.clone());
                if !self.follow(&pointer, folder.as_ref(), known, loaded_at, &mut claim).await? && is_new {
                    continue;
                }
            }
            claim.folders.retain(|folder| folder.is_in_any(&known.folders));
            return Ok(Some(claim));
        }
        Err(QueryError::new(ErrorCode::CatalogUnavailable, "it keeps changing, and each version lacks some files"))
    }

    /// The Iceberg table in a folder of tables. `None` also if that only shows the table that was asked about.
    async fn look_into(&self, folder: &Address, known: &Reachable, claim: &mut Claim) -> Result<Option<IcebergTable>> {
        if known.folders.contains(&FileId::of(folder)) || folder.path.filename() == Some(LOST_AND_FOUND) {
            return Ok(None);
        }
        let loaded_at = Instant::now();
        let common_prefixes = match self.storage.folders(folder).await {
            // It has just been removed, or has a name that no query could read.
            Err(error) if !matches!(error.code, ErrorCode::StoreUnavailable | ErrorCode::PermissionDenied) => {
                Vec::new()
            }
            folders => folders?,
        };
        let children = ListResult { common_prefixes, objects: Vec::new(), extensions: Default::default() };
        match MetadataFiles::list(&self.storage, folder, &children).await {
            Ok(Some(files)) => {
                Ok(Some(IcebergTable { metadata_location: files.current().to_string(), metadata: None, grant: None }))
            }
            Ok(None) => {
                let plain = ContainedTable { loaded_at, uuid: None, folders: Vec::new() };
                self.latest_loads.insert(claim.table.clone(), Arc::new(plain));
                Ok(None)
            }
            Err(error) if error.code == ErrorCode::NotSupported => {
                self.salvage(folder, known, claim).await.map(|()| None)
            }
            Err(error) => Err(error),
        }
    }

    /// For a table in a folder of tables whose metadata file cannot be used. No statement could drop it.
    async fn salvage(&self, folder: &Address, known: &Reachable, claim: &mut Claim) -> Result<()> {
        let files = Files { storage: &self.storage, grant: None };
        let mut walk = Walk::new(&self.self_contained, files, known, vec![FileId::of(folder)], None);
        let metadata = format!("{folder}/metadata");
        // They may name lists that the table has inherited, and that lie elsewhere.
        let listed = self.storage.children(&files.address(&metadata)?).await?.objects;
        let versions = listed.into_iter().filter(|it| it.location.as_ref().contains(".metadata.json"));
        let order = |it: &ObjectMeta| (it.location.filename().and_then(metadata_version), it.last_modified);
        for file in versions.k_largest_by_key(VERSIONS_SALVAGED, order) {
            match read_metadata_for_a_while(&self.storage, &folder.at(file.location)).await {
                Ok((table, _charge)) => {
                    named_by_metadata(&table).for_each(|path| _ = walk.visit(path));
                    walk.follow_snapshots(table.snapshots().map(AsRef::as_ref).collect()).await?;
                }
                Err(error) if matches!(error.code, ErrorCode::StoreUnavailable | ErrorCode::PermissionDenied) => {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        walk.follow_folder(&metadata).await?;
        claim.files.extend(walk.found);
        Ok(())
    }

    /// Adds to `claim` what the table leads to. `folder` is where it was found, if no catalog has it. Returns false if some
    /// of its metadata is missing.
    async fn follow(
        &self,
        pointer: &IcebergTable,
        folder: Option<&Address>,
        known: &Reachable,
        loaded_at: Instant,
        claim: &mut Claim,
    ) -> Result<bool> {
        let files = Files { storage: &self.storage, grant: pointer.grant.as_ref() };
        let (table, _charge) = match (pointer.read_for_a_while(&self.storage).await, folder) {
            (Ok(read), _) => read,
            (read, _) if is_missing(&read) => {
                let missing = unless_deleted(files, known, vec![pointer.metadata_location.clone()]).await?;
                claim.doubt = Doubt::of_missing(&missing, i64::MAX);
                return Ok(false);
            }
            (Err(cause), Some(folder)) if matches!(cause.code, ErrorCode::CorruptFile | ErrorCode::NotSupported) => {
                return self.salvage(folder, known, claim).await.map(|()| true);
            }
            (Err(cause), _) => {
                let written_at = files.written_at(&pointer.metadata_location).await.map_err(|_| cause.clone())?;
                claim.doubt = Some(Doubt { written_ms: written_at.timestamp_millis(), cause, missing: Vec::new() });
                return Ok(true);
            }
        };
        // In a table that was moved or copied, the paths within its old location stand for its own files.
        let moved_to = folder.filter(|it| FileId::of(it) != FileId::parse(table.location()));
        let own =
            moved_to.map_or_else(|| folders_of(table.location(), Some(&table)), |it| folders_of(&it.to_string(), None));
        claim.uuid = Some(table.uuid().to_owned());
        if claim.is_hidden() {
            claim.snapshots.extend(table.snapshots().map(|it| it.snapshot_id));
        }
        claim.folders = own.iter().map(|it| FileId::parse(it)).collect();
        let locator = moved_to.map(|folder| Locator::found_at(folder, &table));
        let mut walk = Walk::new(&self.self_contained, files, known, claim.folders.clone(), locator);
        named_by_metadata(&table).chain([pointer.metadata_location.as_str()]).for_each(|path| _ = walk.visit(path));
        if known.purpose != Purpose::MetadataFiles {
            let written_ms = times_of(&table).fold(i64::MIN, i64::max);
            claim.doubt = match follow_snapshots(&mut walk, files, known, &table).await {
                Ok(missing) => Doubt::of_missing(&missing, written_ms),
                Err(cause) => Some(Doubt { written_ms, cause, missing: Vec::new() }),
            };
            if walk.is_contained && walk.missing.is_empty() && claim.doubt.is_none() {
                let table = ContainedTable { loaded_at, uuid: claim.uuid.clone(), folders: claim.folders.clone() };
                self.latest_loads.insert(claim.table.clone(), Arc::new(table));
            }
        }
        claim.files.extend(walk.found);
        Ok(walk.missing.is_empty())
    }
}

/// Those of its own folder and its partitions' that overlap the folders of `known`. A partition may lie anywhere.
async fn folders_of_hive_table(table: &HiveTable, known: &Reachable) -> Result<Vec<FileId>> {
    let mut folders = vec![FileId::parse(table.description.root())];
    if !table.description.partition_columns.is_empty() {
        let partitions = table.partitions.list().await?;
        for some in partitions.chunks(PARTITIONS_AT_ONCE) {
            let (listed, left_out): (Vec<_>, Vec<_>) = some.iter().partition(|it| it.folder.is_some());
            let asked = table.partitions.folders(&left_out).await?;
            for folder in listed.iter().map(|it| &it.folder).chain(&asked).flatten() {
                let folder = FileId::parse(&folder.location);
                folders.extend((folder.overlaps(&known.folders) && !folders.contains(&folder)).then_some(folder));
            }
        }
    }
    folders.retain(|folder| folder.overlaps(&known.folders));
    Ok(folders)
}

/// Returns the missing files that leave it open what the table has.
async fn follow_snapshots(
    walk: &mut Walk<'_>,
    files: Files<'_>,
    known: &Reachable,
    table: &TableMetadata,
) -> Result<Vec<String>> {
    let heads: HashSet<_> = table.references().map(|it| it.1.snapshot_id).chain(table.current_snapshot_id()).collect();
    let (of_heads, earlier) =
        table.snapshots().map(AsRef::as_ref).partition(|it: &&Snapshot| heads.contains(&it.snapshot_id));
    walk.follow_snapshots(of_heads).await?;
    let mut open = walk.missing.clone();
    walk.follow_snapshots(earlier).await?;
    // Earlier snapshots often lose files for good, to a bucket's lifecycle rule or another engine's expiry of a twin.
    let of_earlier = walk.missing[open.len()..].to_vec();
    if !of_earlier.is_empty() {
        walk.follow_folder(&manifests::folder(table)).await?;
    }
    for file in of_earlier {
        if files.lacks_folder(parent_of(&file)).await {
            open.push(file);
        }
    }
    unless_deleted(files, known, open).await
}

fn parent_of(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(parent, _)| parent)
}

/// Those of the missing metadata files, lists and manifests that have not been deleted with their table's whole folder.
async fn unless_deleted(files: Files<'_>, known: &Reachable, missing: Vec<String>) -> Result<Vec<String>> {
    let mut open = Vec::new();
    for (folder, within) in missing.iter().into_group_map_by(|file| parent_of(file)) {
        if !is_deleted(files, known, folder.strip_suffix("/metadata").unwrap_or(folder)).await? {
            open.extend(within.into_iter().cloned());
        }
    }
    Ok(open)
}

/// A bucket that answers is there. A disk is known to be there only beside the table that was asked about: if that was made
/// beneath a mount point since the disk has gone, it has no file which the other could have imported.
async fn is_deleted(files: Files<'_>, known: &Reachable, folder: &str) -> Result<bool> {
    let address = files.address(folder)?;
    if address.volume == Volume::Disk {
        let beside = empty_if_missing(files.storage.folders(&files.address(parent_of(folder))?).await)?;
        let is_asked_about = |it: Path| known.folders.first() == Some(&FileId::of(&address.at(it)));
        return Ok(beside.into_iter().any(is_asked_about) && !has_entry(&address).await);
    }
    match files.storage.all_children(&address).await {
        listing if is_missing(&listing) => Ok(true),
        listing => listing.map(|it| it.objects.is_empty() && it.common_prefixes.is_empty()),
    }
}

/// Whether a disk has something of that name, if only a symbolic link that leads nowhere.
async fn has_entry(address: &Address) -> bool {
    let entry = tokio::fs::symlink_metadata(format!("/{}", address.path)).await;
    !entry.is_err_and(|error| error.kind() == ErrorKind::NotFound)
}
