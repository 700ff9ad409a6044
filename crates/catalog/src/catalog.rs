//! From a table's name to a snapshot of it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use holdfast_protocol::ErrorCode;
use holdfast_retry::Backoff;
use holdfast_store::Address;
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::footer::Footers;
use holdfast_tables::storage::{Storage, parse_address};
use itertools::Itertools;
use object_store::ObjectStore;
use object_store::path::{Path, PathPart};

use crate::DEFAULT_SCHEMA;
use crate::folder::Folders;
use crate::iceberg::{Iceberg, RestCatalog};
use crate::snapshot::{Origin, Snapshot};
use crate::table::Table;

const FOOTER_CACHE_BYTES: u64 = 256 << 20;

/// A client is waiting for the pin. It is better told soon that the store is down, and to send its query again.
const RETRY_FOR: Duration = Duration::from_secs(4);

/// A pin that meets a writer sees a file vanish or half written. It looks again a few times.
const PIN_BACKOFF: Backoff = Backoff::from_millis(90, 360);
const PIN_RETRIES: usize = 3;

/// The tables of a cluster. Clones share their caches.
#[derive(Clone, Debug)]
pub struct Catalog {
    root: Root,
    storage: Storage,
    folders: Folders,
    iceberg: Iceberg,
    /// Where the engine writes and deletes, and so where no table may be.
    store: Option<Address>,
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
        let folders = Folders::new(storage.clone());
        Ok(Self { root, folders, iceberg: Iceberg::new(storage.clone(), footers), storage, store: None })
    }

    /// Refuses a folder of tables that overlaps the engine's store, and from then on any table of a REST catalog that
    /// does. A hidden folder among the tables is no table, so the store may be in one.
    pub fn apart_from(self, store: Address) -> Result<Self> {
        if let Root::Folder(root) = &self.root {
            let is_hidden = |way: Path| way.parts().next().is_some_and(|name| folder_name(name.as_ref()).is_none());
            if !store.below(root).is_some_and(is_hidden) {
                refuse_overlap(root, &store)?;
            }
        }
        Ok(Self { store: Some(store), ..self })
    }

    /// Shares the footers of large tables with other coordinators, and with later ones.
    pub fn packing_footers_in(self, store: Arc<dyn ObjectStore>) -> Self {
        Self { folders: self.folders.packing_footers_in(store), ..self }
    }

    /// In order. A folder has only [`DEFAULT_SCHEMA`], and a REST catalog has one for each of its namespaces.
    pub async fn schemas(&self) -> Result<Vec<String>> {
        let mut names = match &self.root {
            Root::Rest(rest) => rest.schemas().await?,
            Root::Folder(_) => vec![DEFAULT_SCHEMA.to_owned()],
        };
        names.sort();
        Ok(names)
    }

    /// In order. A schema that does not exist has none.
    pub async fn table_names(&self, schema: &str) -> Result<Vec<String>> {
        Ok(self.list(schema).await?.map(|(_, names)| names).unwrap_or_default())
    }

    /// The table as it is now: every file and commit that was there before this call is in it. If no schema or table
    /// has exactly this name, but just one differs from it only in case, that one is meant. No other schema is tried.
    pub async fn pin(&self, schema: &str, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        let mut pauses = PIN_BACKOFF.pauses().take(PIN_RETRIES);
        loop {
            match (self.find(schema, name).await, pauses.next()) {
                (Err(error), Some(pause)) if matches!(error.code, ErrorCode::SnapshotGone | ErrorCode::CorruptFile) => {
                    tokio::time::sleep(pause).await;
                }
                (found, _) => {
                    let origin =
                        Box::new(Entry { catalog: self.clone(), schema: schema.to_owned(), name: name.to_owned() });
                    return Ok(found?.map(|snapshot| Arc::new(Table::new(origin, name, snapshot)) as _));
                }
            }
        }
    }

    async fn find(&self, schema: &str, name: &str) -> Result<Option<Arc<dyn Snapshot>>> {
        if let Some(snapshot) = self.snapshot(schema, name, false).await? {
            return Ok(Some(snapshot));
        }
        let Some((schema, names)) = self.list(schema).await? else { return Ok(None) };
        match meant(name, &names) {
            Some(name) => self.snapshot(&schema, name, true).await,
            None => Ok(None),
        }
    }

    /// The schema's own spelling of its name, and its tables in order.
    async fn list(&self, schema: &str) -> Result<Option<(String, Vec<String>)>> {
        let schemas = self.schemas().await?;
        // A namespace within another is not listed, but is found by its exact name.
        let schema = meant(schema, &schemas).unwrap_or(schema);
        let mut names = match &self.root {
            Root::Rest(rest) => rest.table_names(schema).await?,
            Root::Folder(_) if schema != DEFAULT_SCHEMA => return Ok(None),
            Root::Folder(root) => {
                let folders = self.storage.children(root).await?.common_prefixes;
                let names = folders.iter().filter_map(|folder| folder.filename());
                names.filter(|name| folder_name(name).is_some()).map(str::to_owned).collect()
            }
        };
        names.sort();
        Ok(Some((schema.to_owned(), names)))
    }

    /// An empty listing is an empty table only if its folder is known to exist.
    async fn snapshot(&self, schema: &str, name: &str, exists: bool) -> Result<Option<Arc<dyn Snapshot>>> {
        let location = match (&self.root, folder_name(name)) {
            (Root::Folder(root), Some(name)) if schema == DEFAULT_SCHEMA => root.at(root.path.clone().join(name)),
            (Root::Folder(_), _) => return Ok(None),
            (Root::Rest(rest), _) => {
                let Some(table) = rest.load_table(schema, name).await? else { return Ok(None) };
                if let Some((store, location)) = self.store.as_ref().zip(table.location()) {
                    refuse_overlap(&location, store)?;
                }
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
    schema: String,
    name: String,
}

#[async_trait]
impl Origin for Entry {
    async fn is_current(&self, snapshot: &Arc<dyn Snapshot>) -> bool {
        matches!(self.catalog.find(&self.schema, &self.name).await, Ok(Some(current)) if Arc::ptr_eq(&current, snapshot))
    }
}

/// `wanted` itself, or else the only one of `names` that differs from it in nothing but case.
fn meant<'a>(wanted: &str, names: &'a [String]) -> Option<&'a str> {
    let alike = names.iter().filter(|name| name.to_lowercase() == wanted.to_lowercase());
    names.iter().find(|name| *name == wanted).or(alike.exactly_one().ok()).map(String::as_str)
}

/// A name is one path segment, and no hidden one, so it cannot lead out of the root.
fn folder_name(name: &str) -> Option<PathPart<'_>> {
    const LONGEST_FILE_NAME: usize = 255;
    let plausible = (1..=LONGEST_FILE_NAME).contains(&name.len()) && !name.starts_with('.') && !name.contains('\\');
    PathPart::parse(name).ok().filter(|_| plausible)
}

fn refuse_overlap(tables: &Address, store: &Address) -> Result<()> {
    match tables.below(store).or_else(|| store.below(tables)) {
        Some(_) => Err(unsupported(format!("{tables} overlaps the store, {store}; give --store a place of its own"))),
        None => Ok(()),
    }
}
