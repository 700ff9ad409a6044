//! The other names of a table. Access rules go by names, so they must hear of each.

use std::collections::{HashMap, HashSet};
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

use datafusion::catalog::TableProvider;
use holdfast_connector::table::snapshot_of;
pub use holdfast_formats::Location;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Volume};
use holdfast_tables::error::{Result, internal};
use holdfast_tables::storage::parse_address;
use itertools::Itertools;

use crate::folder::is_hidden;
use crate::{Catalogs, DEFAULT_SCHEMA, TableName};

/// In one path. Linux follows no more.
const MOST_LINKS: usize = 40;

/// Whether the rules for an alias could take anything from the table in question. A catalog or a table where they could
/// not is left alone, and so may be down.
pub type Matters<'a> = &'a (dyn Fn(&Alias) -> bool + Sync);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Alias {
    pub name: TableName,
    /// Whether a symbolic link leads from the table to this one.
    pub is_target: bool,
}

impl Alias {
    /// For a table whose name is not known, so that it may be any of the catalog's. If the name has a schema, it is any of that.
    pub fn any_in(catalog: &str, is_target: bool) -> Self {
        Self { name: TableName::new(catalog, "", ""), is_target }
    }

    pub fn is_any(&self) -> bool {
        self.name.table.is_empty()
    }
}

/// A folder or a file that a table reads, or a link on the way to one. No link leads to it.
pub(crate) struct Place {
    pub table: TableName,
    pub address: Address,
    pub is_linked: bool,
    /// Whether the table has imported it, perhaps from a table of its own catalog.
    pub is_imported: bool,
    may_be_part: bool,
}

/// The tables that have files in some of a table's places, as far as their catalogs can tell.
#[derive(Default)]
pub struct Sharing {
    pub aliases: Vec<Alias>,
    places: Vec<Place>,
}

impl Sharing {
    /// Whether a table in this real folder is among them too, whatever it is called by now.
    pub fn reaches(&self, folder: &Address) -> bool {
        self.places.iter().any(|place| place.may_be_part && place.overlaps(folder))
    }

    pub fn reaches_any(&self) -> bool {
        self.places.iter().any(|place| place.may_be_part)
    }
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

    /// The tables that share files with the one at `location`.
    pub async fn aliases(&self, table: &TableName, location: Location, matters: Matters<'_>) -> Result<Sharing> {
        if !self.any_matters(matters) {
            return Ok(Sharing::default());
        }
        let name = table.clone();
        let find = move || all_places(&name, &location);
        let places: Vec<_> = on_disk(find).await.map_err(|error| untold(&table.catalog, error))?;
        self.sharing(places, matters).await
    }

    /// The tables from which a pinned one has imported files.
    pub async fn sources(
        &self,
        table: &TableName,
        pinned: &dyn TableProvider,
        matters: Matters<'_>,
    ) -> Result<Sharing> {
        let Some(catalog) = self.get(&table.catalog) else { return Ok(Sharing::default()) };
        let Some(snapshot) = snapshot_of(pinned) else { return Ok(Sharing::default()) };
        let imported = snapshot.outside_places(&catalog.readers.storage).await;
        let (imported, table) = (imported.map_err(QueryError::concealed)?, table.clone());
        if imported.is_empty() {
            return Ok(Sharing::default());
        }
        let place = move |address: &Address| {
            let (table, address) = (table.clone(), address.real());
            Place { table, address, is_linked: false, is_imported: true, may_be_part: true }
        };
        self.sharing(on_disk(move || Ok(imported.iter().map(place).collect())).await?, matters).await
    }

    async fn sharing(&self, places: Vec<Place>, matters: Matters<'_>) -> Result<Sharing> {
        Ok(Sharing { aliases: self.tables_at(&places, matters).await?.into_values().flatten().collect(), places })
    }

    /// The [aliases](Self::aliases) of a table that is not pinned.
    pub async fn aliases_by_name(&self, table: &TableName, matters: Matters<'_>) -> Result<Vec<Alias>> {
        let Some(catalog) = self.get(&table.catalog).filter(|_| self.any_matters(matters)) else {
            return Ok(Vec::new());
        };
        match catalog.locate(&table.schema, &table.table).await? {
            Some(location) => Ok(self.aliases(table, location, matters).await?.aliases),
            None => Ok(Vec::new()),
        }
    }

    /// For a listing, which loads no table from a server.
    pub async fn aliases_in(
        &self,
        catalog: &str,
        schema: &str,
        matters: Matters<'_>,
    ) -> Result<HashMap<TableName, Vec<Alias>>> {
        let Some(own) = self.get(catalog).filter(|_| self.any_matters(matters)) else {
            return Ok(HashMap::new());
        };
        let located = own.metastore.locations(schema).await?.into_iter();
        let located =
            located.map(|(table, location)| (TableName::new(catalog, schema, &table), location)).collect_vec();
        let find = move || located.iter().map(|(table, location)| all_places(table, location)).flatten_ok().collect();
        let places: Vec<_> = on_disk(find).await.map_err(|error| untold(catalog, error))?;
        self.tables_at(&places, matters).await
    }

    fn any_matters(&self, matters: Matters<'_>) -> bool {
        self.iter().any(|(catalog, _)| matters(&Alias::any_in(catalog, true)))
    }

    async fn tables_at(&self, places: &[Place], matters: Matters<'_>) -> Result<HashMap<TableName, Vec<Alias>>> {
        let mut found = Vec::new();
        for (name, catalog) in self.iter() {
            // Within a catalog of Iceberg tables, each has a folder to itself.
            let shared = places.iter().filter(|place| place.may_be_part || place.table.catalog != name);
            let places = shared.filter(|it| matters(&Alias::any_in(name, it.is_linked))).collect_vec();
            if !places.is_empty() {
                let tables = match &catalog.locations {
                    Some(locations) => locations.tables_at(name, &places, matters).await,
                    None => catalog.metastore.tables_at(name, &places, matters).await,
                };
                found.extend(tables.map_err(|error| untold(name, error))?);
            }
        }
        Ok(found.into_iter().map(|(place, alias)| (place.table.clone(), alias)).unique().into_group_map())
    }
}

/// The cause may name a file, and is kept for the log.
fn untold(catalog: &str, cause: QueryError) -> QueryError {
    tracing::warn!(catalog, %cause, "cannot look for the other names of a table");
    let message = format!("the rules need a table's names in the catalog {catalog}, which cannot be read");
    // It is not this user who lacks a right, and the catalog may be mended.
    QueryError::new(if cause.code.retryable() { cause.code } else { ErrorCode::CatalogUnavailable }, message)
}

fn all_places(table: &TableName, location: &Location) -> io::Result<Vec<Place>> {
    Ok(own_places(table, location).into_iter().chain(linked_places(table, location)?).collect())
}

/// The table's folder, and the links on the way to it.
fn own_places(table: &TableName, location: &Location) -> Vec<Place> {
    let (folder, may_be_part) = match location {
        Location::Folder(folder) => (folder, true),
        Location::Iceberg(folder) => (folder, false),
    };
    let place =
        |address, is_linked| Place { table: table.clone(), address, is_linked, is_imported: false, may_be_part };
    let Some(path) = path_of(folder) else { return vec![place(folder.real(), false)] };
    let (mut above, mut beyond) = (Vec::new(), Vec::new());
    let parent = resolve(PathBuf::new(), path.parent().unwrap_or(&path), &mut above);
    let entry = parent.join(path.file_name().unwrap_or_default());
    match entry.read_link() {
        Ok(target) => {
            let end = resolve(parent, &target, &mut beyond);
            beyond.push(end);
        }
        Err(_) => above.push(entry),
    }
    let paths = above.iter().map(|path| (path, false)).chain(beyond.iter().map(|path| (path, may_be_part)));
    paths.filter_map(|(path, is_linked)| Some(place(nearest_address(path)?, is_linked))).collect()
}

/// Where the links in the table's folder lead, and by which other links.
fn linked_places(table: &TableName, location: &Location) -> io::Result<Vec<Place>> {
    let Location::Folder(folder) = location else { return Ok(Vec::new()) };
    let Some(path) = path_of(folder) else { return Ok(Vec::new()) };
    let mut passed = Vec::new();
    let targets = targets_within(resolve(PathBuf::new(), &path, &mut Vec::new()), &mut passed)?;
    let place =
        |address| Place { table: table.clone(), address, is_linked: true, is_imported: false, may_be_part: true };
    Ok(passed.iter().unique().chain(&targets).filter_map(|path| nearest_address(path)).map(place).collect())
}

/// Where the links lead that a reader of this real folder follows. They reach those by the links in `passed`.
fn targets_within(folder: PathBuf, passed: &mut Vec<PathBuf>) -> io::Result<HashSet<PathBuf>> {
    let (mut unvisited, mut targets) = (vec![folder], HashSet::new());
    while let Some(folder) = unvisited.pop() {
        let entries = match entries(&folder) {
            // No reader gets any further.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied || folder.is_symlink() => continue,
            entries => entries?,
        };
        for (name, kind) in entries.into_iter().filter(|(name, _)| !is_hidden(name)) {
            if kind.is_symlink() {
                let target = resolve(folder.clone(), &folder.join(name).read_link()?, passed);
                unvisited.extend((targets.insert(target.clone()) && target.is_dir()).then_some(target));
            } else if kind.is_dir() {
                unvisited.push(folder.join(name));
            }
        }
    }
    Ok(targets)
}

/// Where `way` leads from the real folder `at`. Each link that it meets is added to `links`.
fn resolve(at: PathBuf, way: &Path, links: &mut Vec<PathBuf>) -> PathBuf {
    fn follow(mut at: PathBuf, way: &Path, links: &mut Vec<PathBuf>, most: usize) -> PathBuf {
        for step in way.components().filter(|step| *step != Component::CurDir) {
            if step == Component::ParentDir {
                at.pop();
                continue;
            }
            let next = at.join(step);
            at = match next.read_link() {
                Ok(target) if links.len() < most => {
                    links.push(next);
                    follow(at, &target, links, most)
                }
                _ => next,
            };
        }
        at
    }
    let most = links.len() + MOST_LINKS;
    follow(at, way, links, most)
}

/// What the wanted tables in a folder of them reach by symbolic links, each with the table's name.
pub(crate) async fn links_in(root: &Address, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<(String, Address)>> {
    let Some(root) = path_of(root) else { return Ok(Vec::new()) };
    let (root, mut tables) = on_disk(move || entries(&root).map(|tables| (root, tables))).await?;
    tables.retain(|(name, _)| is_wanted(name));
    let find = move || {
        let mut links = Vec::new();
        for (name, kind) in tables {
            let folder = resolve(PathBuf::new(), &root.join(&name), &mut Vec::new());
            let within = targets_within(folder.clone(), &mut Vec::new())?;
            let targets = within.iter().chain(kind.is_symlink().then_some(&folder));
            links.extend(targets.filter_map(|target| Some((name.clone(), nearest_address(target)?))));
        }
        Ok(links)
    };
    on_disk(find).await
}

/// What is missing, or is a file, has none. A name that is no text is that of no table or file.
fn entries(folder: &Path) -> io::Result<Vec<(String, fs::FileType)>> {
    let describe = |entry: io::Result<fs::DirEntry>| {
        entry.and_then(|entry| Ok(entry.file_name().into_string().ok().zip(Some(entry.file_type()?)))).transpose()
    };
    let listed = fs::read_dir(folder).and_then(|all| all.filter_map(describe).collect());
    match listed {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => Ok(Vec::new()),
        listed => listed,
    }
}

pub(crate) fn path_of(address: &Address) -> Option<PathBuf> {
    (address.volume == Volume::Disk).then(|| format!("/{}", address.path).into())
}

/// A path that no address can spell counts as the folder around it.
fn nearest_address(path: &Path) -> Option<Address> {
    path.ancestors().find_map(|path| parse_address(path.to_str()?).ok())
}

async fn on_disk<T: Send + 'static>(look: impl FnOnce() -> io::Result<T> + Send + 'static) -> Result<T> {
    let found = tokio::task::spawn_blocking(look).await.map_err(internal)?;
    found.map_err(|error| QueryError::new(ErrorCode::StoreUnavailable, error.to_string()))
}
