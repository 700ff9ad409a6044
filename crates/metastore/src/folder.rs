//! A folder, on disk or in a bucket, with a folder in it for each table. It has one schema.

use std::fmt::Display;

use async_trait::async_trait;
use holdfast_connector::{DEFAULT_SCHEMA, TableName};
use holdfast_store::{Address, Volume};
use holdfast_tables::error::{Result, corrupt};
use holdfast_tables::storage::{Storage, parse_address};
use object_store::path::{Path, PathPart};

use super::{Definition, Location, Metastore, Mounts, refuse_overlap};
use crate::places::{Alias, Matters, Place, links_in};

#[derive(Debug)]
pub struct FolderOfTables {
    root: Address,
    storage: Storage,
    /// Whether the root was on a disk when the node started.
    was_on_disk: bool,
    /// For a root on a disk.
    mounts: Option<Mounts>,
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
        let mounts = (root.volume == Volume::Disk).then(|| Mounts::new(format!("/{}", root.path).into()));
        Ok(Self { root, storage, was_on_disk, mounts })
    }

    async fn see_first_table(&self) {
        if let Some(mounts) = &self.mounts {
            mounts.see_first_table().await;
        }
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
        self.see_first_table().await;
        let names = folders.iter().filter_map(|folder| folder.filename());
        Ok(names.filter(|name| folder_name(name).is_some()).map(str::to_owned).collect())
    }

    async fn all_tables(&self, schema: &str) -> Result<Vec<String>> {
        let names = self.table_names(schema).await?;
        if let Some(mounts) = &self.mounts {
            self.check_mounted().await?;
            mounts.check().await?;
        }
        Ok(names)
    }

    async fn load(&self, schema: &str, name: &str) -> Result<Option<Definition>> {
        self.see_first_table().await;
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

    fn mounts(&self) -> Option<&Mounts> {
        self.mounts.as_ref()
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

/// A name is one path segment, and no hidden one, so it cannot lead out of the root.
pub(super) fn folder_name(name: &str) -> Option<PathPart<'_>> {
    const LONGEST_FILE_NAME: usize = 255;
    let plausible = (1..=LONGEST_FILE_NAME).contains(&name.len()) && !name.starts_with('.') && !name.contains('\\');
    PathPart::parse(name).ok().filter(|_| plausible)
}
