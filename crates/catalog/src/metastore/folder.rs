//! A folder, on disk or in a bucket, with a folder in it for each table. It has one schema.

use std::fmt::Display;
use std::os::unix::fs::MetadataExt;

use async_trait::async_trait;
use holdfast_store::{Address, Volume};
use holdfast_tables::error::{Result, corrupt};
use holdfast_tables::storage::{Storage, parse_address};
use object_store::path::{Path, PathPart};
use parking_lot::Mutex;

use super::{Definition, Metastore, refuse_overlap};
use crate::aliases::{Alias, Location, Matters, Place, links_in};
use crate::{DEFAULT_SCHEMA, TableName};

#[derive(Debug)]
pub struct FolderOfTables {
    root: Address,
    storage: Storage,
    /// Whether the root was on a disk when the node started.
    was_on_disk: bool,
    /// The device of a root on a disk, if it has had tables since the start or the latest check.
    device_with_tables: Mutex<Option<u64>>,
}

impl FolderOfTables {
    /// A hidden folder among the tables is no table, so the engine's store may be in one.
    pub fn new(url: &str, storage: Storage, store: Option<&Address>) -> Result<Self> {
        let root = parse_address(url)?;
        let is_hidden = |way: Path| way.parts().next().is_some_and(|name| folder_name(name.as_ref()).is_none());
        if let Some(store) = store.filter(|store| !store.below(&root).is_some_and(is_hidden)) {
            refuse_overlap(&root, store)?;
        }
        let was_on_disk = root.volume == Volume::Disk && std::path::Path::new(&format!("/{}", root.path)).is_dir();
        let device_with_tables = Mutex::new(was_on_disk.then(|| device_if_used(&root)).flatten());
        Ok(Self { root, storage, was_on_disk, device_with_tables })
    }

    /// For a root whose first table has come since it was last checked.
    async fn note_device(&self) {
        if self.was_on_disk && self.device_with_tables.lock().is_none() {
            let root = self.root.clone();
            if let Ok(Some(device)) = tokio::task::spawn_blocking(move || device_if_used(&root)).await {
                self.device_with_tables.lock().get_or_insert(device);
            }
        }
    }

    /// Fails if the tables have gone and the root is on another device, as when only their disk's mount point is left.
    async fn check_same_disk(&self, has_tables: bool) -> Result<()> {
        let Ok(root) = tokio::fs::metadata(format!("/{}", self.root.path)).await else { return Ok(()) };
        let mut known = self.device_with_tables.lock();
        if !has_tables && known.is_some_and(|device| device != root.dev()) {
            return Err(corrupt(&self.root, "it is empty, and its tables were on another disk; is that mounted?"));
        }
        *known = has_tables.then_some(root.dev());
        Ok(())
    }

    /// Fails if the root has gone, or a table's link leads nowhere. A listing passes over both, and the disk may come back.
    async fn check_mounted(&self) -> Result<()> {
        let away =
            |path: &dyn Display| corrupt(path, "it is missing, or is a link that leads nowhere; is its disk mounted?");
        let Ok(mut entries) = tokio::fs::read_dir(format!("/{}", self.root.path)).await else {
            return if self.was_on_disk { Err(away(&self.root)) } else { Ok(()) };
        };
        while let Ok(Some(entry)) = entries.next_entry().await {
            if entry.file_name().to_str().and_then(folder_name).is_some()
                && entry.file_type().await.is_ok_and(|it| it.is_symlink())
                && matches!(tokio::fs::try_exists(entry.path()).await, Ok(false))
            {
                return Err(away(&entry.path().display()));
            }
        }
        Ok(())
    }
}

#[async_trait]
impl Metastore for FolderOfTables {
    fn kind(&self) -> &'static str {
        "folder"
    }

    async fn schemas(&self) -> Result<Vec<String>> {
        Ok(vec![DEFAULT_SCHEMA.to_owned()])
    }

    async fn table_names(&self, schema: &str) -> Result<Vec<String>> {
        if schema != DEFAULT_SCHEMA {
            return Ok(Vec::new());
        }
        let folders = self.storage.folders(&self.root).await?;
        self.note_device().await;
        let names = folders.iter().filter_map(|folder| folder.filename());
        Ok(names.filter(|name| folder_name(name).is_some()).map(str::to_owned).collect())
    }

    async fn all_tables(&self, schema: &str) -> Result<Vec<String>> {
        let names = self.table_names(schema).await?;
        if self.root.volume == Volume::Disk {
            self.check_mounted().await?;
            self.check_same_disk(!names.is_empty()).await?;
        }
        Ok(names)
    }

    async fn load(&self, schema: &str, name: &str) -> Result<Option<Definition>> {
        self.note_device().await;
        let name = folder_name(name).filter(|_| schema == DEFAULT_SCHEMA);
        Ok(name.map(|name| Definition::Folder(self.root.at(self.root.path.clone().join(name)))))
    }

    async fn locations(&self, schema: &str) -> Result<Vec<(String, Location)>> {
        let locate = |name: String| {
            let folder = self.root.at(self.root.path.clone().join(folder_name(&name)?));
            Some((name, Location::Folder(folder)))
        };
        Ok(self.table_names(schema).await?.into_iter().filter_map(locate).collect())
    }

    fn is_server(&self) -> bool {
        false
    }

    async fn tables_at<'p>(
        &self,
        catalog: &str,
        places: &[&'p Place],
        matters: Matters<'_>,
    ) -> Result<Vec<(&'p Place, Alias)>> {
        if places.iter().all(|place| place.address.volume != self.root.volume) {
            return Ok(Vec::new());
        }
        let alias = |name: &str, is_target| Alias { name: TableName::new(catalog, DEFAULT_SCHEMA, name), is_target };
        let is_wanted = |name: &str| folder_name(name).is_some() && matters(&alias(name, false));
        let (root, links) = (self.root.real(), links_in(&self.root, is_wanted).await?);
        let mut aliases = Vec::new();
        for &place in places {
            let linked = links.iter().filter(|(_, target)| place.overlaps(target));
            aliases.extend(linked.map(|(name, _)| (place, alias(name, false))));
            if !place.touches(&root) {
                continue;
            }
            let names = match place.address.path.prefix_match(&root.path).and_then(|mut way| way.next()) {
                Some(name) if place.overlaps(&root.at(root.path.clone().join(name.clone()))) => {
                    vec![name.as_ref().to_owned()]
                }
                Some(_) => Vec::new(),
                None => self.table_names(DEFAULT_SCHEMA).await?,
            };
            aliases.extend(
                names.iter().filter(|it| folder_name(it).is_some()).map(|it| (place, alias(it, place.is_linked))),
            );
        }
        Ok(aliases)
    }
}

/// The device of a folder on a disk, unless it is empty.
fn device_if_used(folder: &Address) -> Option<u64> {
    let path = format!("/{}", folder.path);
    std::fs::read_dir(&path).ok()?.next().and(std::fs::metadata(path).ok()).map(|it| it.dev())
}

/// A name is one path segment, and no hidden one, so it cannot lead out of the root.
fn folder_name(name: &str) -> Option<PathPart<'_>> {
    const LONGEST_FILE_NAME: usize = 255;
    let plausible = (1..=LONGEST_FILE_NAME).contains(&name.len()) && !name.starts_with('.') && !name.contains('\\');
    PathPart::parse(name).ok().filter(|_| plausible)
}
