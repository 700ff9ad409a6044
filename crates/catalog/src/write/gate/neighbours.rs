//! Finds what the tables of all the cluster's catalogs have in one table's folders.
//!
//! Nothing in a table says who has imported its files or registered its metadata. So every table is loaded, and its lists and
//! manifests are followed. Those never change, and nearly all lead only to their own table's folders, which is remembered.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use holdfast_commit::is_private;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Address;
use holdfast_tables::error::Result;
use holdfast_tables::storage::Storage;
use iceberg::spec::ManifestFile;
use moka::sync::Cache;
use object_store::ListResult;
use xxhash_rust::xxh3::xxh3_128;

use super::reachable::{Reachable, is_missing, named_by_metadata, read_lists, read_manifests};
use super::{FileId, folders_of, times_of};
use crate::TableName;
use crate::iceberg::{IcebergTable, MetadataFiles, TableMetadata};
use crate::metastore::{Definition, Listed, Metastore};
use crate::write::Files;

const TABLES_AT_ONCE: usize = 8;
/// Of one catalog. A table that is renamed during one listing may be missing from it, so there are at least two.
const MOST_LISTINGS: usize = 8;
/// So many of them may be followed by a load of every table. In a busy catalog, every such pass would meet a drop.
const MOST_FULL_PASSES: usize = 3;
/// Of a table that lacks some of its files, as it does if it was loaded just before an expiry.
const MOST_LOADS: usize = 6;
const MOST_REMEMBERED: u64 = 250_000;

#[derive(Clone, Debug)]
pub struct Neighbours {
    catalogs: BTreeMap<String, Arc<dyn Metastore>>,
    storage: Storage,
    /// The values of `--assume-unshared`, in lower case.
    unshared: Vec<String>,
    /// The lists and manifests that lead only to their own table's folders, by [`Walk::key`].
    self_contained: Cache<u128, ()>,
}

/// What one table has in the folders that were asked about.
pub struct Claim {
    pub table: TableName,
    /// `None` for a Hive table, which has whatever lies in its folder.
    pub uuid: Option<String>,
    /// Those of its own folders that lie there, and that of a Hive table which lies around them.
    pub folders: Vec<FileId>,
    /// Hashes of the [`FileId`]s that it leads to there.
    pub(super) files: HashSet<u64>,
    pub(super) doubt: Option<Doubt>,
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
}

/// Whether a table is being created or dropped. One that is being dropped may still be read, or be put back, so it counts.
/// It is passed over if it cannot be read, or else dropping a damaged table would not get it out of the way.
fn is_hidden(name: &TableName) -> bool {
    is_private(&name.schema) || is_private(&name.table)
}

impl Neighbours {
    pub fn new(catalogs: BTreeMap<String, Arc<dyn Metastore>>, storage: Storage) -> Self {
        Self { catalogs, storage, unshared: Vec::new(), self_contained: Cache::new(MOST_REMEMBERED) }
    }

    pub fn assume_unshared(&mut self, names: &[String]) {
        self.unshared = names.iter().map(|name| name.to_lowercase()).collect();
    }

    /// `name` is that of a catalog, a schema or a table, with dots.
    fn is_unshared(&self, name: &str) -> bool {
        let name = format!("{}.", name.to_lowercase());
        self.unshared.iter().any(|prefix| name.strip_prefix(prefix).is_some_and(|rest| rest.starts_with('.')))
    }

    /// The claims on the folders of `known`, apart from what that has followed. It fails if nothing is known of some table.
    pub(super) async fn claims(&self, known: &Reachable) -> Result<Vec<Claim>> {
        let mut claims = Vec::new();
        for (catalog, metastore) in &self.catalogs {
            if !self.is_unshared(catalog) {
                claims.extend(self.claims_in(catalog, &**metastore, known).await?);
            }
        }
        Ok(claims)
    }

    /// No catalog shows all its tables at one moment. A table that is gone, or is seen under a second name, is a sign of
    /// renames, by which an unchecked table may have taken a name that was checked. Every name is then loaded again.
    async fn claims_in(&self, catalog: &str, metastore: &dyn Metastore, known: &Reachable) -> Result<Vec<Claim>> {
        let (mut claims, mut checked, mut vanished) = (Vec::new(), HashSet::new(), None);
        let mut names_by_uuid = HashMap::<String, HashSet<TableName>>::new();
        let mut hidden_and_gone = HashSet::new();
        for listing in 1..=MOST_LISTINGS {
            let (mut names, mut has_moved) = (self.tables_of(catalog, metastore).await?, false);
            names.retain(|name| !checked.contains(name) && !hidden_and_gone.contains(name));
            vanished = None;
            let look = |name: TableName| async move { (self.claim_of(metastore, &name, known).await, name) };
            let mut looks = stream::iter(names).map(look).buffer_unordered(TABLES_AT_ONCE).boxed();
            while let Some((claim, name)) = looks.next().await {
                if is_hidden(&name) && !matches!(claim, Ok(Some(_))) {
                    // It may have been put back.
                    has_moved |= hidden_and_gone.insert(name);
                    continue;
                }
                let Some(mut claim) = claim.map_err(|error| unchecked(&name.to_string(), error))? else {
                    (vanished, has_moved) = (Some(name), true);
                    continue;
                };
                claim.doubt.take_if(|_| is_hidden(&name));
                if let Some(uuid) = &claim.uuid {
                    let its_names = names_by_uuid.entry(uuid.clone()).or_default();
                    has_moved |= its_names.insert(name.clone()) && its_names.len() > 1;
                }
                claims.extend(
                    (!claim.folders.is_empty() || !claim.files.is_empty() || claim.doubt.is_some()).then_some(claim),
                );
                checked.insert(name);
            }
            if !has_moved && listing > 1 {
                break;
            }
            if has_moved && listing < MOST_FULL_PASSES {
                checked.clear();
            }
        }
        let error = QueryError::new(ErrorCode::CatalogUnavailable, "its catalog lists it, but does not give it");
        vanished.map_or(Ok(claims), |name| Err(unchecked(&name.to_string(), error)))
    }

    async fn tables_of(&self, catalog: &str, metastore: &dyn Metastore) -> Result<Vec<TableName>> {
        let mut schemas = metastore.all_schemas().await.map_err(|error| unchecked(catalog, error))?;
        let dotted = |name: String| name.replace(char::is_control, ".");
        schemas.retain(|schema| !self.is_unshared(&dotted(format!("{catalog}.{schema}"))));
        let list = |schema: String| async move { (metastore.all_tables(&schema).await, schema) };
        let (mut listings, mut names) = (stream::iter(schemas).map(list).buffered(TABLES_AT_ONCE).boxed(), Vec::new());
        while let Some((tables, schema)) = listings.next().await {
            let tables = if is_private(&schema) { Ok(tables.unwrap_or_default()) } else { tables };
            let tables = tables.map_err(|error| unchecked(&format!("{catalog}.{schema}"), error))?;
            names.extend(tables.iter().map(|table| TableName::new(catalog, &schema, table)));
        }
        names.retain(|name| !self.is_unshared(&dotted(name.to_string())));
        Ok(names)
    }

    /// `None` if no table has that name any more. A version that lacks files may just have been expired, so the table is loaded again.
    async fn claim_of(&self, metastore: &dyn Metastore, name: &TableName, known: &Reachable) -> Result<Option<Claim>> {
        let mut claim =
            Claim { table: name.clone(), uuid: None, folders: Vec::new(), files: HashSet::new(), doubt: None };
        let mut last_version = None;
        for _ in 0..MOST_LOADS {
            let mut listed = metastore.load_listed(&name.schema, &name.table).await?;
            let is_a_folder = matches!(listed, Listed::Table(Definition::Folder(_)));
            if let Listed::Table(Definition::Folder(folder)) = &listed {
                match self.iceberg_table_in(folder, known).await {
                    Ok(Some(pointer)) => listed = Listed::Table(Definition::Iceberg(pointer)),
                    Err(error) if is_outage(&error) => return Err(error),
                    _ => {}
                }
            }
            claim.doubt = None;
            let is_settled = match listed {
                Listed::Gone => return Ok(None),
                Listed::Table(Definition::Iceberg(pointer)) => {
                    let last_version = last_version.replace(pointer.metadata_location.clone());
                    self.follow(&pointer, known, &mut claim).await? || last_version == Some(pointer.metadata_location)
                }
                Listed::Table(Definition::Hive(table)) => {
                    claim.folders = vec![FileId::parse(table.description.root())];
                    true
                }
                Listed::Table(Definition::Folder(_)) | Listed::OutOfScope => true,
            };
            if is_settled {
                // Anything may lie in a folder, and no statement can drop it. What cannot be read there is no table.
                claim.doubt.take_if(|it| is_a_folder && !is_outage(&it.cause));
                let is_around =
                    |folder: &FileId| claim.uuid.is_none() && known.folders.iter().any(|it| it.is_in(folder));
                claim.folders.retain(|folder| folder.is_in_any(&known.folders) || is_around(folder));
                return Ok(Some(claim));
            }
        }
        Err(QueryError::new(ErrorCode::CatalogUnavailable, "it keeps changing, and each version lacks some files"))
    }

    /// `None` also if the folder only shows the table that was asked about, or is a copy, whose paths stand for its own files.
    async fn iceberg_table_in(&self, folder: &Address, known: &Reachable) -> Result<Option<IcebergTable>> {
        let id = FileId::of(folder);
        if known.folders.contains(&id) {
            return Ok(None);
        }
        let common_prefixes = self.storage.folders(folder).await?;
        let children = ListResult { common_prefixes, objects: Vec::new(), extensions: Default::default() };
        let Some(files) = MetadataFiles::list(&self.storage, folder, &children).await? else { return Ok(None) };
        let pointer = IcebergTable { metadata_location: files.current().to_string(), metadata: None, grant: None };
        let (table, _charge) = pointer.read_for_a_while(&self.storage).await?;
        Ok((FileId::parse(table.location()) == id).then_some(pointer))
    }

    /// Adds to `claim` what the table leads to. Returns false if some of its metadata is missing.
    async fn follow(&self, pointer: &IcebergTable, known: &Reachable, claim: &mut Claim) -> Result<bool> {
        let read = pointer.read_for_a_while(&self.storage).await;
        if is_missing(&read) {
            claim.doubt = Doubt::of_missing(std::slice::from_ref(&pointer.metadata_location), i64::MAX);
            return Ok(false);
        }
        let files = Files { storage: &self.storage, grant: pointer.grant.as_ref() };
        let (table, _charge) = match read {
            Ok(read) => read,
            Err(cause) => {
                let written_at = files.written_at(&pointer.metadata_location).await.map_err(|_| cause.clone())?;
                claim.doubt = Some(Doubt { written_ms: written_at.timestamp_millis(), cause, missing: Vec::new() });
                return Ok(true);
            }
        };
        claim.uuid = Some(table.uuid().to_owned());
        claim.folders = folders_of(table.location(), Some(&table)).iter().map(|it| FileId::parse(it)).collect();
        let mut walk = Walk { self_contained: &self.self_contained, files, known, claim, missing: Vec::new() };
        let named = named_by_metadata(&table).chain([pointer.metadata_location.as_str()]);
        named.for_each(|path| _ = walk.visit(&FileId::parse(path)));
        if known.is_of_metadata {
            return Ok(true);
        }
        let written_ms = times_of(&table).fold(i64::MIN, i64::max);
        walk.claim.doubt = match walk.follow_snapshots(&table).await {
            Ok(missing) => Doubt::of_missing(&missing, written_ms),
            Err(cause) => Some(Doubt { written_ms, cause, missing: Vec::new() }),
        };
        Ok(walk.missing.is_empty())
    }
}

fn is_outage(error: &QueryError) -> bool {
    error.code == ErrorCode::StoreUnavailable
}

/// One pass over a table's lists and manifests.
struct Walk<'a> {
    self_contained: &'a Cache<u128, ()>,
    files: Files<'a>,
    known: &'a Reachable,
    claim: &'a mut Claim,
    missing: Vec<String>,
}

impl Walk<'_> {
    /// Claims the file if it lies in the folders that were asked about. Returns whether it lies in its own table's.
    fn visit(&mut self, file: &FileId) -> bool {
        if file.is_in_any(&self.known.folders) {
            self.claim.files.insert(file.hash());
        }
        file.is_in_any(&self.claim.folders)
    }

    /// A table that is made again may use the same paths, but has other snapshot ids.
    fn key(&self, path: &str, snapshot_id: i64) -> u128 {
        xxh3_128(format!("{:?} {path} {snapshot_id}", self.claim.folders).as_bytes())
    }

    /// Whether a list or a manifest is known to lead to no file in the folders that were asked about.
    fn leads_elsewhere(&self, path: &str, snapshot_id: i64) -> bool {
        let (own, asked) = (&self.claim.folders, &self.known.folders);
        let overlap = own.iter().any(|it| it.is_in_any(asked)) || asked.iter().any(|it| it.is_in_any(own));
        !overlap && self.self_contained.get(&self.key(path, snapshot_id)).is_some()
    }

    fn unless_missing<T>(&mut self, path: &str, read: Result<T>) -> Result<Option<T>> {
        self.missing.extend(is_missing(&read).then(|| path.to_owned()));
        if is_missing(&read) { Ok(None) } else { read.map(Some) }
    }

    /// Returns what the current snapshot, the tags and the branches lack. Earlier snapshots often lose their files for good.
    async fn follow_snapshots(&mut self, table: &TableMetadata) -> Result<Vec<String>> {
        let heads: HashSet<_> =
            table.references().map(|it| it.1.snapshot_id).chain(table.current_snapshot_id()).collect();
        let lists = table.snapshots().map(|it| (it.manifest_list.clone(), it.snapshot_id));
        let ((of_heads, earlier), mut verdicts) = (lists.partition(|(_, id)| heads.contains(id)), HashMap::new());
        self.follow_lists(of_heads, &mut verdicts).await?;
        let missing = self.missing.clone();
        self.follow_lists(earlier, &mut verdicts).await.map(|()| missing)
    }

    async fn follow_lists(
        &mut self,
        mut ids: HashMap<String, i64>,
        verdicts: &mut HashMap<String, bool>,
    ) -> Result<()> {
        ids.retain(|path, id| !self.known.has_followed(path) && !self.leads_elsewhere(path, *id));
        let mut lists = read_lists(self.files, ids.keys().cloned().collect());
        while let Some((path, read)) = lists.next().await {
            if let Some(manifests) = self.unless_missing(&path, read)?
                && self.follow_manifests(manifests, verdicts).await?
            {
                self.self_contained.insert(self.key(&path, ids[&path]), ());
            }
        }
        Ok(())
    }

    /// Returns whether all are known to be self-contained. `verdicts` says that of each which this walk has read.
    async fn follow_manifests(&mut self, all: Vec<ManifestFile>, verdicts: &mut HashMap<String, bool>) -> Result<bool> {
        let (mut unread, mut are_contained) = (Vec::new(), true);
        for listed in all {
            match verdicts.get(&listed.manifest_path) {
                Some(is_contained) => are_contained &= is_contained,
                None if self.known.has_followed(&listed.manifest_path) => {
                    self.visit(&FileId::parse(&listed.manifest_path));
                    are_contained = false;
                }
                None if self.leads_elsewhere(&listed.manifest_path, listed.added_snapshot_id) => {}
                None => unread.push(listed),
            }
        }
        let mut reads = read_manifests(self.files, unread);
        while let Some((listed, read)) = reads.next().await {
            let named = self.unless_missing(&listed.manifest_path, read)?;
            let mut is_contained = self.visit(&FileId::parse(&listed.manifest_path)) && named.is_some();
            for file in named.iter().flatten().filter(|file| file.is_live) {
                is_contained &= self.visit(&file.id);
            }
            if is_contained {
                self.self_contained.insert(self.key(&listed.manifest_path, listed.added_snapshot_id), ());
            }
            are_contained &= is_contained;
            verdicts.insert(listed.manifest_path, is_contained);
        }
        Ok(are_contained)
    }
}

pub(super) fn unchecked(name: &str, error: QueryError) -> QueryError {
    let name = name.replace(char::is_control, ".");
    // The cause may quote paths of a table that the statement's user has no right to read.
    tracing::warn!(%error, name, "cannot tell which files a table has");
    let message = format!(
        "cannot check whether '{name}' shares files with this table (the coordinator's log has the cause); \
         make it readable, drop it, or start the coordinators with --assume-unshared {name}"
    );
    QueryError::new(error.code, message)
}
