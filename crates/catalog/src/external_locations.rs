//! Which places SQL may name. One must lie below a folder that the operator has opened, and must have none of the
//! cluster's own files, and none of a table that is restricted for the user. Symbolic links count as where they lead.
//! A folder on a disk may gain links and files later, so each query checks those that it has listed.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use holdfast_connector::TableDefinition;
use holdfast_metastore::places::{Place, all_places, on_disk, path_of};
use holdfast_protocol::{ErrorCode, NodeId, QueryError};
use holdfast_store::Address;
use holdfast_tables::error::Result;
use holdfast_tables::own_files;
use holdfast_tables::storage::parse_address;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::hive::DeclaredFiles;
use crate::{Catalogs, Location, Matters, TableName};

/// `holdfast up` keeps this in its folder, beside its logs, its workers' data and its folder of tables.
const SECRET_OF_UP: &str = "cluster-secret";
const TABLES_OF_UP: &str = "tables";
/// A worker's folder is named by its id, and has this one in it.
const OUTPUTS_OF_WORKER: &str = "outputs";

const LEADS_OUTSIDE: &str = "a link in it leads to a place that is not below an --external-location";
const IS_PRIVATE: &str = "it has files of the cluster itself";

#[derive(Debug, Default)]
pub(crate) struct ExternalLocations {
    /// Those of `--external-location`.
    open: Vec<Address>,
    /// The store, the ledger, the warehouses and the coordinator's own files.
    private: Vec<Address>,
    /// The files of all nodes. `None` until the ledger has been read.
    of_nodes: Mutex<Option<Vec<Address>>>,
}

impl ExternalLocations {
    fn opens_a_disk(&self) -> bool {
        self.open.iter().any(|place| path_of(place).is_some())
    }

    fn files_of_nodes(&self) -> Result<Vec<Address>> {
        let unknown = || QueryError::new(ErrorCode::LedgerUnavailable, "the files of the nodes are not known yet");
        self.of_nodes.lock().clone().or_else(|| (!self.opens_a_disk()).then(Vec::new)).ok_or_else(unknown)
    }

    /// Adds the other private places. It looks at the disk, since a file that has been removed closes no folder.
    fn with_private(&self, of_nodes: Vec<Address>) -> Vec<Address> {
        let present = of_nodes.into_iter().filter(|file| path_of(file).is_some_and(|path| path.exists()));
        self.private.iter().cloned().chain(present).collect()
    }
}

impl DeclaredFiles for ExternalLocations {
    fn objection(&self, files: &[Address]) -> Result<Option<&'static str>> {
        let [open, private, real] = [&self.open[..], &self.with_private(self.files_of_nodes()?), files]
            .map(|all| all.iter().map(Address::real).collect_vec());
        let is_in_any = |file: &Address, places: &[Address]| places.iter().any(|place| is_within(file, place));
        // Without a link it is where it was declared, perhaps in another cluster that has other locations.
        if files.iter().zip(&real).any(|(file, real)| file.path != real.path && !is_in_any(real, &open)) {
            return Ok(Some(LEADS_OUTSIDE));
        }
        let mut folders = real.iter().filter_map(|file| Some(path_of(file)?.parent()?.to_owned())).unique();
        let is_private =
            real.iter().any(|file| is_in_any(file, &private)) || folders.any(|it| is_among_nodes_files(&it));
        Ok(is_private.then_some(IS_PRIVATE))
    }
}

/// The place that a `CREATE TABLE` names, if any.
pub fn named_place(definition: &TableDefinition) -> Result<Option<Address>> {
    crate::hive::external_location(definition)?.map(|url| parse_address(&url)).transpose()
}

impl Catalogs {
    /// Lets SQL name the places below `open`. `ledger` is the ledger's URL.
    pub fn opening_to_sql(mut self, open: &[Address], ledger: &str) -> Self {
        let mut private = Vec::from_iter(own_files::all().iter().cloned().chain(Address::parse(ledger).ok()));
        for (_, catalog) in self.iter() {
            private.extend(catalog.readers.store.iter().chain(catalog.metastore.closed_root()).cloned());
        }
        self.external_locations =
            Arc::new(ExternalLocations { open: open.to_vec(), private, of_nodes: Mutex::default() });
        for catalog in self.by_name.values_mut() {
            catalog.readers.check_declared_files_by(self.external_locations.clone());
        }
        self
    }

    /// If so, [`Self::close_to_sql`] must be told of the files of the nodes.
    pub fn opens_a_disk_to_sql(&self) -> bool {
        self.external_locations.opens_a_disk()
    }

    /// Those of these files that lie below an `--external-location`.
    pub async fn within_reach_of_sql(&self, urls: Vec<String>) -> Result<Vec<String>> {
        let locations = self.external_locations.clone();
        let is_open = move |url: &String| {
            Address::parse(url).is_ok_and(|file| locations.open.iter().any(|root| lies_in(&file, root)))
        };
        on_disk(move || Ok(urls.into_iter().unique().filter(is_open).collect())).await
    }

    /// Adds to the files of nodes, which no declared table may have.
    pub fn close_to_sql(&self, urls: &[String]) {
        let mut of_nodes = self.external_locations.of_nodes.lock();
        let (known, files) = (of_nodes.take().into_iter().flatten(), urls.iter().flat_map(|url| Address::parse(url)));
        *of_nodes = Some(known.chain(files).unique_by(ToString::to_string).collect());
    }

    /// Fails unless `table` may be declared at `folder`. `matters` says which tables are restricted for the user.
    pub async fn check_place(&self, table: &TableName, folder: &Address, matters: Matters<'_>) -> Result<()> {
        self.check_may_name(table, folder, matters).await?;
        let path = path_of(folder);
        match on_disk(move || Ok(path.is_none_or(|path| path.is_dir()))).await? {
            true => Ok(()),
            false => Err(QueryError::new(ErrorCode::InvalidQuery, format!("{folder} is no folder"))),
        }
    }

    /// The `--external-location` on a disk below which the folder lies, if that exists. It looks at the disk.
    pub(crate) fn open_folder_above(&self, folder: &Address) -> Option<PathBuf> {
        let roots = self.external_locations.open.iter().filter(|root| lies_in(folder, root));
        roots.filter_map(path_of).find(|root| root.is_dir())
    }

    /// Like [`Self::check_place`], for a folder that need not exist.
    pub(crate) async fn check_may_name(&self, table: &TableName, folder: &Address, matters: Matters<'_>) -> Result<()> {
        let denied =
            |why: &str| QueryError::new(ErrorCode::PermissionDenied, format!("SQL may not name {folder}: {why}"));
        let (name, own, locations) = (table.clone(), folder.clone(), self.external_locations.clone());
        let of_nodes = locations.files_of_nodes()?;
        let inspect = move || {
            let (open, private) = (&locations.open, locations.with_private(of_nodes));
            let is_open = |place: &Address| open.iter().any(|root| lies_in(place, root));
            // Nothing outside is looked at, since the answer would tell of it.
            if !is_open(&own) {
                return Ok(Err("it is not below an --external-location"));
            }
            let places = all_places(&name, &Location::Folder(own.clone()))?;
            let reached =
                Vec::from_iter(places.iter().filter(|it| it.is_linked).map(|it| it.address.real()).chain([own.real()]));
            let is_private = |place: &Address| {
                private.iter().any(|other| lies_in(place, other) || lies_in(other, place))
                    || path_of(place).is_some_and(|path| has_files_of_nodes(&path))
            };
            Ok(match () {
                () if !reached.iter().all(is_open) => Err(LEADS_OUTSIDE),
                () if reached.iter().any(is_private) => Err(IS_PRIVATE),
                () => Ok(reached),
            })
        };
        let reached = on_disk(inspect).await?.map_err(denied)?;
        // Like the target of a link, another table needs a right of its own. Like an import, it may be in the same catalog.
        let place =
            |address| Place { table: table.clone(), address, is_linked: true, is_imported: true, may_be_part: true };
        let sharing = self.tables_at(&Vec::from_iter(reached.into_iter().map(place)), matters).await?;
        if sharing.values().flatten().any(matters) {
            return Err(denied("it has files of a table that the access rules restrict"));
        }
        Ok(())
    }
}

fn lies_in(place: &Address, folder: &Address) -> bool {
    is_within(&place.real(), &folder.real())
}

/// Of addresses without links.
fn is_within(place: &Address, folder: &Address) -> bool {
    place.volume == folder.volume && place.path.prefix_matches(&folder.path)
}

fn has_files_of_nodes(path: &Path) -> bool {
    let mut unvisited = vec![PathBuf::from(path)];
    while let Some(folder) = unvisited.pop() {
        if is_of_nodes(&folder, path) {
            return true;
        }
        let within = fs::read_dir(folder).into_iter().flatten().flatten();
        unvisited
            .extend(within.filter(|entry| entry.file_type().is_ok_and(|it| it.is_dir())).map(|entry| entry.path()));
    }
    is_among_nodes_files(path)
}

fn is_among_nodes_files(path: &Path) -> bool {
    path.ancestors().any(|folder| is_of_nodes(folder, path))
}

/// Whether a folder within `path`, or around it, makes that private. Workers and `holdfast up` do not tell a coordinator where
/// they keep their files, so those are known by their names.
fn is_of_nodes(folder: &Path, path: &Path) -> bool {
    let name = folder.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    let is_workers =
        name.parse().is_ok_and(|id: NodeId| id.to_string() == name) && folder.join(OUTPUTS_OF_WORKER).is_dir();
    is_workers || (folder.join(SECRET_OF_UP).exists() && !path.starts_with(folder.join(TABLES_OF_UP)))
}
