//! The other names of a table. Access rules go by names, so they must hear of each.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Volume};
use holdfast_tables::error::{Result, internal};
use holdfast_tables::storage::parse_address;
use itertools::Itertools;

use crate::{Catalogs, DEFAULT_SCHEMA, TableName};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Alias {
    pub name: TableName,
    /// Whether a symbolic link leads from the table to this one.
    pub is_target: bool,
}

/// Where a pinned table's files are.
#[derive(Clone, Debug)]
pub enum Location {
    /// Whatever is in the folder is the table's.
    Folder(Address),
    /// A table with metadata of its own, and so no part of a folder of Parquet files around it.
    Iceberg(Address),
}

/// A folder or a file that a table reads, by its real path.
pub(crate) struct Place {
    pub address: Address,
    pub is_linked: bool,
    may_be_part: bool,
}

impl Place {
    /// Whether a table in that folder has some of the same files.
    pub fn overlaps(&self, real: &Address) -> bool {
        let (own, other) = (&self.address.path, &real.path);
        self.address.volume == real.volume
            && (other.prefix_matches(own) || self.may_be_part && own.prefix_matches(other))
    }

    /// Whether any table below that folder may.
    pub fn touches(&self, real: &Address) -> bool {
        self.overlaps(real) || self.address.volume == real.volume && self.address.path.prefix_matches(&real.path)
    }
}

/// Catalogs that agree in `id` have the same tables.
#[derive(Clone, Debug)]
pub(crate) struct Source {
    pub id: String,
    /// If set, it is the catalog's default schema, and its only one.
    pub namespace: Option<String>,
}

impl Catalogs {
    /// The same name in each other catalog of the same metastore, whether or not anything has that name.
    pub fn twins(&self, name: &TableName) -> Vec<Alias> {
        let Some(own) = self.sources.get(&name.catalog) else { return Vec::new() };
        let schema = own.namespace.as_ref().unwrap_or(&name.schema);
        let others = self.sources.iter().filter(|(catalog, other)| **catalog != name.catalog && other.id == own.id);
        let twins = others.filter_map(|(catalog, other)| match &other.namespace {
            Some(only) => (only == schema).then(|| TableName::new(catalog, DEFAULT_SCHEMA, &name.table)),
            None => Some(TableName::new(catalog, schema, &name.table)),
        });
        twins.map(|name| Alias { name, is_target: false }).collect()
    }

    /// The tables of folders and warehouses that share files with the one at `location`. No server is asked, since none
    /// finds a table by where it lies.
    pub async fn aliases(&self, table: &TableName, location: Location) -> Result<Vec<Alias>> {
        // Within a catalog of Iceberg tables, each has a folder to itself.
        let own = matches!(location, Location::Iceberg(_)).then_some(table.catalog.as_str());
        let (places, mut aliases) = (on_disk(move || places(location)).await?, Vec::new());
        for (name, catalog) in self.iter().filter(|(name, _)| Some(*name) != own) {
            aliases.extend(catalog.metastore.tables_at(name, &places).await?);
        }
        Ok(aliases.into_iter().unique().collect())
    }
}

fn places(location: Location) -> io::Result<Vec<Place>> {
    let folder = match location {
        Location::Iceberg(folder) => {
            return Ok(vec![Place { address: folder.real(), is_linked: false, may_be_part: false }]);
        }
        Location::Folder(folder) => folder,
    };
    let place = |address: &Address, is_linked| Place { address: address.real(), is_linked, may_be_part: true };
    let Some(path) = path_of(&folder) else { return Ok(vec![place(&folder, false)]) };
    let mut places = vec![place(&folder, path.is_symlink())];
    let (mut unvisited, mut targets) = (vec![path], HashSet::new());
    while let Some(folder) = unvisited.pop() {
        for (path, kind) in entries(&folder)? {
            if kind.is_symlink() {
                let place = place(&address_of(&path)?, true);
                if targets.insert(place.address.clone()) {
                    places.push(place);
                    unvisited.push(path);
                }
            } else if kind.is_dir() {
                unvisited.push(path);
            }
        }
    }
    Ok(places)
}

/// The name of each symbolic link in the folder, and where it leads.
pub(crate) async fn links_in(folder: &Address) -> Result<Vec<(String, Address)>> {
    let Some(folder) = path_of(folder) else { return Ok(Vec::new()) };
    let describe = |(path, _): (PathBuf, _)| {
        let link = address_of(&path)?;
        Ok((link.path.filename().unwrap_or_default().to_owned(), link.real()))
    };
    on_disk(move || entries(&folder)?.into_iter().filter(|(_, kind)| kind.is_symlink()).map(describe).collect()).await
}

/// What is missing, or is a file, has none.
fn entries(folder: &Path) -> io::Result<Vec<(PathBuf, fs::FileType)>> {
    let listed = fs::read_dir(folder)
        .and_then(|all| all.map(|entry| entry.and_then(|entry| Ok((entry.path(), entry.file_type()?)))).collect());
    match listed {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => Ok(Vec::new()),
        listed => listed,
    }
}

fn path_of(address: &Address) -> Option<PathBuf> {
    (address.volume == Volume::Disk).then(|| format!("/{}", address.path).into())
}

fn address_of(path: &Path) -> io::Result<Address> {
    parse_address(&path.to_string_lossy()).map_err(|_| io::ErrorKind::InvalidFilename.into())
}

async fn on_disk<T: Send + 'static>(look: impl FnOnce() -> io::Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(look).await.map_err(internal)?.map_err(|error| {
        QueryError::new(ErrorCode::StoreUnavailable, format!("cannot tell which names a table has: {error}"))
    })
}
