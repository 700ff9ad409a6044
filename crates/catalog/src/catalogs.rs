//! All the catalogs of a cluster, by name.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use futures::future::BoxFuture;
use holdfast_connector::{CatalogEntry, CatalogList, WritePlan, read_only};
use holdfast_formats::Readers;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Address;
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::storage::Storage;
use holdfast_tables::vended::{Vended, Vendor, Wanted};
use object_store::ObjectStore;

use crate::aliases::Source;
use crate::catalog::Catalog;
use crate::external_locations::ExternalLocations;
use crate::metastore::{self, Metastore};
use crate::uncommitted::Uncommitted;
use crate::write::gate::Neighbours;
use crate::write::unload::NoTables;
use crate::write::upkeep::Switches;
use crate::{CatalogUrl, Intent, Positions, Request, Selection, TableName};

/// A client is waiting for the pin. It is better told soon that the store is down, and to send its query again.
const RETRY_FOR: Duration = Duration::from_secs(4);

/// Clones share their caches, and so do the catalogs.
#[derive(Clone, Debug)]
pub struct Catalogs {
    pub(crate) by_name: BTreeMap<String, Catalog>,
    /// Carries out each `UNLOAD`. It has no name and no table.
    of_unloads: Catalog,
    pub(crate) external_locations: Arc<ExternalLocations>,
    pub(crate) sources: BTreeMap<String, Source>,
    metastores: Arc<Metastores>,
    storage: Storage,
}

#[derive(Debug)]
struct Metastores(BTreeMap<String, Arc<dyn Metastore>>);

/// The name of a grant begins with that of its catalog.
impl Vendor for Metastores {
    fn credentials(&self, wanted: Wanted) -> BoxFuture<'_, Result<Vended>> {
        Box::pin(async move {
            let name = wanted.grant.split('/').next().unwrap_or_default();
            let unknown = || QueryError::new(ErrorCode::CatalogUnavailable, format!("there is no catalog {name}"));
            self.0.get(name).ok_or_else(unknown)?.credentials(&wanted).await
        })
    }
}

impl Catalogs {
    /// Nothing is read until it is needed, so a catalog that is down keeps no node from starting.
    ///
    /// `store` is where the engine writes and deletes, and so where no table may be. A folder of tables that overlaps it
    /// is refused now, and any other table when it is pinned.
    pub fn open(urls: &[CatalogUrl], store: Option<&Address>) -> Result<Self> {
        let (storage, mut opened) = (Storage::new(RETRY_FOR).throttled(), BTreeMap::new());
        let (mut urls, mut switches) = (urls.to_vec(), BTreeMap::new());
        for given in &mut urls {
            let (url, upkeep) = Switches::split(&given.url).map_err(|error| given.blame(error))?;
            given.url = url;
            switches.insert(given.name.clone(), upkeep);
        }
        for given in &urls {
            let metastore = metastore::open(given, &urls, &storage, store).map_err(|error| given.blame(error))?;
            if switches[&given.name].upkeep && metastore.1.is_none() {
                return Err(given.blame(unsupported("auto_upkeep is for a warehouse or an Iceberg REST catalog")));
            }
            if opened.insert(given.name.clone(), metastore).is_some() {
                return Err(unsupported(format!("two catalogs are called {}", given.name)));
            }
        }
        let metastores =
            Arc::new(Metastores(opened.iter().map(|(name, (it, _))| (name.clone(), it.clone())).collect()));
        let readers = Readers::new(storage.vended_by(metastores.clone()), store.cloned());
        let uncommitted = Uncommitted::new(&metastores.0);
        let neighbours = Neighbours::new(metastores.0.clone(), readers.storage.clone());
        // The first by name, so that all coordinators choose the same.
        let witness = opened.values().find_map(|(_, writable)| writable.as_ref()?.witness()).map(Arc::new);
        let catalog = |metastore, upkeep| {
            Catalog::new(metastore, readers.clone(), neighbours.clone(), uncommitted.clone(), witness.clone(), upkeep)
        };
        let by_name = opened.into_iter().map(|(name, it)| (name.clone(), catalog(it, switches[&name])));
        let sources = urls.iter().map(|given| (given.name.clone(), metastore::source(&given.url))).collect();
        Ok(Self {
            by_name: by_name.collect(),
            of_unloads: catalog((Arc::new(NoTables), None), Switches::default()),
            external_locations: Arc::default(),
            sources,
            metastores,
            storage: readers.storage,
        })
    }

    /// Reads the files of any catalog's tables, with the credentials that it vends.
    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    /// Lets queries of these catalogs read an Iceberg snapshot whose manifest list cannot be verified.
    pub fn trusting_manifest_lists(mut self, names: &[String]) -> Result<Self> {
        for name in names {
            let unknown = || unsupported(format!("--trust-manifest-lists: there is no catalog {name}"));
            self.by_name.get_mut(&name.to_lowercase()).ok_or_else(unknown)?.readers.iceberg.trust_manifest_lists();
        }
        Ok(self)
    }

    /// Lets files be deleted without a look at these catalogs, schemas and tables.
    pub fn assuming_unshared(mut self, names: &[String]) -> Result<Self> {
        let mut catalogs = names.iter().filter_map(|name| name.split('.').next());
        if let Some(unknown) = catalogs.find(|name| !self.by_name.contains_key(&name.to_lowercase())) {
            return Err(unsupported(format!("--assume-unshared: there is no catalog {unknown}")));
        }
        self.by_name.values_mut().for_each(|catalog| catalog.neighbours.assume_unshared(names));
        Ok(self)
    }

    /// Makes the files that a `DROP` or an expiry frees wait so long before they are deleted.
    pub fn delaying_deletion(mut self, delay: Duration) -> Self {
        self.by_name.values_mut().for_each(|catalog| catalog.deletion_delay = delay);
        self
    }

    /// Without this, a table whose disk is not mounted is taken to have been removed.
    pub fn noting_mounts_in(self, store: &Arc<dyn ObjectStore>) -> Self {
        self.metastores.0.values().filter_map(|it| it.mounts()).for_each(|it| it.remember_in(store.clone()));
        self
    }

    /// Lets a long check of who shares a table's files outlive its coordinator.
    pub fn checkpointing_in(self, store: &Arc<dyn ObjectStore>) -> Self {
        self.by_name.values().for_each(|catalog| catalog.neighbours.checkpoint_in(store));
        self
    }

    /// Notes on which disk each table in a folder of tables is.
    pub async fn note_mounts(&self) -> Result<()> {
        for mounts in Vec::from_iter(self.metastores.0.values().filter_map(|it| it.mounts())) {
            mounts.note().await?;
        }
        Ok(())
    }

    /// Shares the footers of large tables with other coordinators, and with later ones.
    pub fn packing_footers_in(self, store: &Arc<dyn ObjectStore>) -> Self {
        let by_name = self.by_name.into_iter().map(|(name, catalog)| (name, catalog.packing_footers_in(store.clone())));
        Self { by_name: by_name.collect(), ..self }
    }

    /// Without this, a warehouse that has lost its last records, or all, is taken as it is found.
    pub fn remembering_in(self, positions: Arc<dyn Positions>) -> Self {
        for (name, catalog) in &self.by_name {
            catalog.writable.as_deref().inspect(|it| it.remember_in(name, positions.clone()));
        }
        self
    }

    /// For a worker that has a file to read.
    pub async fn credentials(&self, wanted: Wanted) -> Result<Vended> {
        self.metastores.credentials(wanted).await
    }

    pub fn get(&self, name: &str) -> Option<&Catalog> {
        self.by_name.get(name)
    }

    /// The catalog that commits the intent.
    pub fn of(&self, intent: &Intent) -> Option<&Catalog> {
        if intent.unloads() { Some(&self.of_unloads) } else { self.get(&intent.catalog) }
    }

    /// The catalog that a write to this name goes to.
    pub fn to_write(&self, name: &TableName) -> Result<&Catalog> {
        self.get(&name.catalog).ok_or_else(|| read_only(name))
    }

    /// In the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Catalog)> {
        self.by_name.iter().map(|(name, catalog)| (name.as_str(), catalog))
    }
}

#[async_trait]
impl CatalogList for Catalogs {
    fn catalogs(&self) -> Vec<CatalogEntry> {
        self.iter().map(|(name, catalog)| CatalogEntry { name: name.to_owned(), kind: catalog.kind() }).collect()
    }

    async fn schemas(&self, catalog: &str) -> Result<Vec<String>> {
        let Some(catalog) = self.get(catalog) else { return Ok(Vec::new()) };
        catalog.schemas().await
    }

    async fn table_names(&self, catalog: &str, schema: &str) -> Result<Vec<String>> {
        let Some(catalog) = self.get(catalog) else { return Ok(Vec::new()) };
        catalog.table_names(schema).await
    }

    async fn view_names(&self, catalog: &str, schema: &str) -> Result<Vec<String>> {
        let Some(catalog) = self.get(catalog) else { return Ok(Vec::new()) };
        catalog.view_names(schema).await
    }

    async fn plan_write(&self, name: &TableName, request: Request) -> Result<Box<dyn WritePlan>> {
        Ok(Box::new(self.to_write(name)?.plan_write(name, request, None).await?))
    }

    async fn pin(&self, name: &TableName, selection: &Selection) -> Result<Option<Arc<dyn TableProvider>>> {
        let Some(catalog) = self.get(&name.catalog) else { return Ok(None) };
        catalog.pin(&name.schema, &name.table, selection).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_catalog_has_one_plain_name_of_its_own() {
        let lake: CatalogUrl = "Lake=http://host?warehouse=w".parse().unwrap();
        assert_eq!((&*lake.name, &*lake.url), ("lake", "http://host?warehouse=w"));
        for text in ["lake", "lake=", "=/x", "a.b=/x", "SYSTEM=/x", "http://host?warehouse=w"] {
            assert!(text.parse::<CatalogUrl>().is_err(), "{text}");
        }
        assert!(Catalogs::open(&[lake.clone(), lake], None).is_err());
    }
}
