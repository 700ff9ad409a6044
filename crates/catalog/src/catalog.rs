//! From a table's name to a snapshot of it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use holdfast_protocol::ErrorCode;
use holdfast_store::Address;
use holdfast_tables::error::Result;
use holdfast_tables::footer::Footers;
use holdfast_tables::storage::{Storage, parse_address};
use object_store::path::PathPart;

use crate::folder::Folders;
use crate::iceberg::{Iceberg, RestCatalog};
use crate::snapshot::{Origin, Snapshot};
use crate::table::Table;

const FOOTER_CACHE_BYTES: u64 = 256 << 20;

/// A client is waiting for the pin. It is better told soon that the store is down, and to send its query again.
const RETRY_FOR: Duration = Duration::from_secs(4);

/// A pin that meets a writer sees a file vanish or half written. It looks again after each of these pauses.
const PIN_PAUSES: [Duration; 3] = [Duration::from_millis(10), Duration::from_millis(50), Duration::from_millis(250)];

/// The tables of a cluster. Clones share their caches.
#[derive(Clone, Debug)]
pub struct Catalog {
    root: Root,
    storage: Storage,
    folders: Folders,
    iceberg: Iceberg,
}

#[derive(Clone, Debug)]
enum Root {
    Folder(Address),
    Rest(Arc<RestCatalog>),
}

impl Catalog {
    /// `tables` is the URL of an Iceberg REST catalog, or a folder, on disk or in S3, with a folder in it for each
    /// table. Nothing is read until it is needed.
    pub fn open(tables: &str) -> Result<Self> {
        let root = match tables.split_once("://") {
            Some(("http" | "https", _)) => Root::Rest(Arc::new(RestCatalog::new(tables)?)),
            _ => Root::Folder(parse_address(tables)?),
        };
        let storage = Storage::new(RETRY_FOR);
        let footers = Footers::new(storage.clone(), FOOTER_CACHE_BYTES);
        let folders = Folders::new(storage.clone(), footers.clone());
        Ok(Self { root, folders, iceberg: Iceberg::new(storage.clone(), footers), storage })
    }

    /// In order.
    pub async fn table_names(&self) -> Result<Vec<String>> {
        let mut names = match &self.root {
            Root::Rest(rest) => rest.table_names().await?,
            Root::Folder(root) => {
                let folders = self.storage.children(root).await?.common_prefixes;
                let names = folders.iter().filter_map(|folder| folder.filename());
                names.filter(|name| folder_name(name).is_some()).map(str::to_owned).collect()
            }
        };
        names.sort();
        Ok(names)
    }

    /// The table as it is now: every file and commit that was there before this call is in it. If no table has exactly
    /// this name, but just one differs from it only in case, that one is meant.
    pub async fn pin(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        let mut pauses = PIN_PAUSES.iter();
        loop {
            match (self.find(name).await, pauses.next()) {
                (Err(error), Some(pause)) if matches!(error.code, ErrorCode::SnapshotGone | ErrorCode::CorruptFile) => {
                    tokio::time::sleep(*pause).await;
                }
                (found, _) => {
                    let origin = Box::new(Entry { catalog: self.clone(), name: name.to_owned() });
                    return Ok(found?.map(|snapshot| Arc::new(Table::new(origin, name, snapshot)) as _));
                }
            }
        }
    }

    async fn find(&self, name: &str) -> Result<Option<Arc<dyn Snapshot>>> {
        if let Some(snapshot) = self.snapshot(name, false).await? {
            return Ok(Some(snapshot));
        }
        let names = self.table_names().await?;
        let alike: Vec<_> = names.iter().filter(|other| other.to_lowercase() == name.to_lowercase()).collect();
        match alike.as_slice() {
            [only] => self.snapshot(only, true).await,
            _ if names.iter().any(|other| other == name) => self.snapshot(name, true).await,
            _ => Ok(None),
        }
    }

    /// An empty listing is an empty table only if its folder is known to exist.
    async fn snapshot(&self, name: &str, exists: bool) -> Result<Option<Arc<dyn Snapshot>>> {
        let location = match (&self.root, folder_name(name)) {
            (Root::Folder(root), Some(name)) => root.at(root.path.clone().join(name)),
            (Root::Folder(_), None) => return Ok(None),
            (Root::Rest(rest), _) => {
                let Some(table) = rest.load_table(name).await? else { return Ok(None) };
                return Ok(Some(self.iceberg.pin_loaded(table).await?));
            }
        };
        let children = self.storage.children(&location).await?;
        if children.objects.is_empty() && children.common_prefixes.is_empty() && !exists {
            return Ok(None);
        }
        Ok(Some(match self.iceberg.pin_folder(&location, &children).await? {
            Some(snapshot) => snapshot,
            None => self.folders.pin(&location, children).await?,
        }))
    }
}

struct Entry {
    catalog: Catalog,
    name: String,
}

#[async_trait]
impl Origin for Entry {
    async fn is_current(&self, snapshot: &Arc<dyn Snapshot>) -> bool {
        matches!(self.catalog.find(&self.name).await, Ok(Some(current)) if Arc::ptr_eq(&current, snapshot))
    }
}

/// A name is one path segment, and no hidden one, so it cannot lead out of the root.
fn folder_name(name: &str) -> Option<PathPart<'_>> {
    const LONGEST_FILE_NAME: usize = 255;
    let plausible = (1..=LONGEST_FILE_NAME).contains(&name.len()) && !name.starts_with('.') && !name.contains('\\');
    PathPart::parse(name).ok().filter(|_| plausible)
}
