//! Which places SQL may name. One must lie below a folder that the operator has opened, and must have none of the
//! cluster's own files, and none of a table that is restricted for the user. Symbolic links count as where they lead.

use std::fs;
use std::path::{Path, PathBuf};

use holdfast_connector::TableDefinition;
use holdfast_metastore::places::{Place, all_places, on_disk, path_of};
use holdfast_protocol::{ErrorCode, NodeId, QueryError};
use holdfast_store::Address;
use holdfast_tables::error::Result;
use holdfast_tables::storage::parse_address;

use crate::{Catalogs, Location, Matters, TableName};

/// `holdfast up` keeps this in its folder, beside its logs, its workers' data and its folder of tables.
const SECRET_OF_UP: &str = "cluster-secret";
const TABLES_OF_UP: &str = "tables";
/// A worker's folder is named by its id, and has this one in it.
const OUTPUTS_OF_WORKER: &str = "outputs";

pub struct ExternalLocations {
    /// Those of `--external-location`.
    pub open: Vec<Address>,
    /// The ledger and the coordinator's files. The catalogs know the store and the warehouses.
    pub private: Vec<Address>,
}

/// The place that a `CREATE TABLE` names, if any.
pub fn named_place(definition: &TableDefinition) -> Result<Option<Address>> {
    crate::hive::external_location(definition)?.map(|url| parse_address(&url)).transpose()
}

impl Catalogs {
    /// Fails unless `table` may be declared at `folder`. `matters` says which tables are restricted for the user.
    pub async fn check_place(
        &self,
        table: &TableName,
        folder: &Address,
        rules: ExternalLocations,
        matters: Matters<'_>,
    ) -> Result<()> {
        let denied =
            |why: &str| QueryError::new(ErrorCode::PermissionDenied, format!("SQL may not name {folder}: {why}"));
        let ExternalLocations { open, mut private } = rules;
        for (_, catalog) in self.iter() {
            private.extend(catalog.readers.store.iter().chain(catalog.metastore.closed_root()).cloned());
        }
        let (name, own) = (table.clone(), folder.clone());
        let inspect = move || {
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
                () if !reached.iter().all(is_open) => {
                    Err("a link in it leads to a place that is not below an --external-location")
                }
                () if reached.iter().any(is_private) => Err("it has files of the cluster itself"),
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
        let path = path_of(folder);
        match on_disk(move || Ok(path.is_none_or(|path| path.is_dir()))).await? {
            true => Ok(()),
            false => Err(QueryError::new(ErrorCode::InvalidQuery, format!("{folder} is no folder"))),
        }
    }
}

fn lies_in(place: &Address, folder: &Address) -> bool {
    place.volume == folder.volume && place.real().path.prefix_matches(&folder.real().path)
}

/// Workers and `holdfast up` do not tell a coordinator where they keep their files, so those are known by their names.
fn has_files_of_nodes(path: &Path) -> bool {
    let is_workers = |folder: &Path| {
        let name = folder.file_name().and_then(|name| name.to_str()).unwrap_or_default();
        name.parse().is_ok_and(|id: NodeId| id.to_string() == name) && folder.join(OUTPUTS_OF_WORKER).is_dir()
    };
    let is_ups = |folder: &Path| folder.join(SECRET_OF_UP).exists() && !path.starts_with(folder.join(TABLES_OF_UP));
    let mut unvisited = vec![PathBuf::from(path)];
    while let Some(folder) = unvisited.pop() {
        if is_workers(&folder) || is_ups(&folder) {
            return true;
        }
        let within = fs::read_dir(folder).into_iter().flatten().flatten();
        unvisited
            .extend(within.filter(|entry| entry.file_type().is_ok_and(|it| it.is_dir())).map(|entry| entry.path()));
    }
    path.ancestors().any(|folder| is_workers(folder) || is_ups(folder))
}
