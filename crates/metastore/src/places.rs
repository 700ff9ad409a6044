//! The places that a table reads, through any symbolic links. Two tables that share one are each other's alias.

use std::collections::HashSet;
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

use holdfast_connector::TableName;
use holdfast_formats::Location;
use holdfast_formats::folder::is_hidden;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Volume};
use holdfast_tables::error::{Result, internal};
use holdfast_tables::storage::parse_address;
use itertools::Itertools;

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
pub struct Place {
    pub table: TableName,
    pub address: Address,
    pub is_linked: bool,
    /// Whether the table has imported it, perhaps from a table of its own catalog.
    pub is_imported: bool,
    /// Whether it may be a part of a table whose folder lies around it.
    pub may_be_part: bool,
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

pub fn all_places(table: &TableName, location: &Location) -> io::Result<Vec<Place>> {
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

pub fn path_of(address: &Address) -> Option<PathBuf> {
    (address.volume == Volume::Disk).then(|| format!("/{}", address.path).into())
}

/// A path that no address can spell counts as the folder around it.
fn nearest_address(path: &Path) -> Option<Address> {
    path.ancestors().find_map(|path| parse_address(path.to_str()?).ok())
}

pub async fn on_disk<T: Send + 'static>(look: impl FnOnce() -> io::Result<T> + Send + 'static) -> Result<T> {
    let found = tokio::task::spawn_blocking(look).await.map_err(internal)?;
    found.map_err(|error| QueryError::new(ErrorCode::StoreUnavailable, error.to_string()))
}
