//! Who knows a catalog's tables, and where each is. There is a module for each kind.
//!
//! A metastore deals in names and pointers, in its own spelling. It never reads a table's files.

mod aws;
mod breaker;
mod folder;
mod glue;
mod hive;
mod mounts;
mod options;
mod rest;
mod warehouse;

use std::fmt::Debug;
use std::sync::Arc;

use async_trait::async_trait;
pub use holdfast_formats::{Definition, refuse_overlap};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Address;
use holdfast_tables::error::Result;
use holdfast_tables::storage::{Storage, parse_address};
use holdfast_tables::vended::{Vended, Wanted};
use itertools::Itertools;

use self::mounts::Mounts;
pub use self::warehouse::WarehouseSetup;
pub(crate) use self::warehouse::{Step, Witness};
use crate::aliases::{Alias, Location, Matters, Place, Source};
use crate::write::Writable;
use crate::{CatalogUrl, View};

#[async_trait]
pub trait Metastore: Debug + Send + Sync {
    /// As `system.metadata.catalogs` gives it.
    fn kind(&self) -> &'static str;

    async fn schemas(&self) -> Result<Vec<String>>;

    /// A schema that does not exist has none.
    async fn table_names(&self, schema: &str) -> Result<Vec<String>>;

    /// What has exactly this name now. It is asked for each table of each query, and so should take one request.
    async fn load(&self, schema: &str, name: &str) -> Result<Option<Definition>>;

    /// Every schema that the server has, also one that SQL does not show. Only the next two methods take these names.
    async fn all_schemas(&self) -> Result<Vec<String>> {
        self.schemas().await
    }

    async fn all_tables(&self, schema: &str) -> Result<Vec<String>> {
        self.table_names(schema).await
    }

    /// Loads one of [`Self::all_tables`].
    async fn load_listed(&self, schema: &str, name: &str) -> Result<Listed> {
        match self.load(schema, name).await {
            Err(error) if error.code == ErrorCode::NotSupported => Ok(Listed::OutOfScope),
            loaded => Ok(loaded?.map_or(Listed::Gone, Listed::Table)),
        }
    }

    async fn view_names(&self, _schema: &str) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    /// It is asked only if there is no such table.
    async fn load_view(&self, _schema: &str, _name: &str) -> Result<Option<View>> {
        Ok(None)
    }

    /// Of the schema's tables, if that takes no request for each.
    async fn locations(&self, _schema: &str) -> Result<Vec<(String, Location)>> {
        Ok(Vec::new())
    }

    /// Its root, if only Holdfast writes its tables. Holdfast imports no file, so each has only what lies in its own location.
    fn closed_root(&self) -> Option<&Address> {
        None
    }

    /// For a folder of tables on a disk.
    fn mounts(&self) -> Option<&Mounts> {
        None
    }

    /// A server cannot answer `tables_at`.
    fn is_server(&self) -> bool {
        true
    }

    /// Its tables that have files in these places, if it can tell. `catalog` is its own name.
    async fn tables_at<'p>(
        &self,
        _catalog: &str,
        _places: &[&'p Place],
        _matters: Matters<'_>,
    ) -> Result<Vec<(&'p Place, Alias)>> {
        Ok(Vec::new())
    }

    fn writable(&self) -> Option<&dyn Writable> {
        None
    }

    /// For a grant that came with one of its tables, perhaps to another coordinator.
    async fn credentials(&self, _wanted: &Wanted) -> Result<Vended> {
        Err(vends_nothing())
    }
}

/// What stands behind a name that a metastore has listed.
pub enum Listed {
    Table(Definition),
    /// It has been dropped or renamed since.
    Gone,
    /// It is none of the cluster's tables: a view, a table of another format, or one outside the configured namespace.
    OutOfScope,
}

/// The URL's scheme says which kind it is. `all` are the catalogs of the cluster.
pub fn open(
    given: &CatalogUrl,
    all: &[CatalogUrl],
    storage: &Storage,
    store: Option<&Address>,
) -> Result<Arc<dyn Metastore>> {
    if let Some(root) = given.url.strip_prefix(warehouse::SCHEME) {
        return Ok(Arc::new(warehouse::Warehouse::new(root, storage.clone(), store)?));
    }
    Ok(match given.url.split_once("://").map(|(scheme, _)| scheme) {
        Some("http" | "https") => Arc::new(rest::RestCatalog::new(given, all)?),
        Some("thrift") => Arc::new(hive::HiveMetastore::new(given)?),
        Some("glue") => Arc::new(glue::Glue::new(given)?),
        _ => Arc::new(folder::FolderOfTables::new(&given.url, storage.clone(), store)?),
    })
}

/// What of a catalog's URL says which tables it has.
pub fn source(url: &str) -> Source {
    let real = |root: &str| parse_address(root).map_or_else(|_| root.to_owned(), |root| root.real().to_string());
    if let Some(root) = url.strip_prefix(warehouse::SCHEME) {
        return Source { id: format!("{}{}", warehouse::SCHEME, real(root)), namespace: None };
    }
    if !matches!(url.split_once("://"), Some(("http" | "https" | "thrift" | "glue", _))) {
        return Source { id: real(url), namespace: None };
    }
    let (servers, query) = url.split_once('?').unwrap_or((url, ""));
    let option = |name| url::form_urlencoded::parse(query.as_bytes()).find(|it| it.0 == name).map(|it| it.1);
    let servers = servers.split(',').map(|server| server.trim_end_matches('/').to_lowercase()).sorted().join(",");
    let id = format!("{servers} {:?}", ["warehouse", "catalog-id", "endpoint"].map(option));
    Source { id, namespace: option("namespace").map(|namespace| namespace.to_lowercase()) }
}

/// Other coordinators may have been set up otherwise, so it is worth asking them.
fn vends_nothing() -> QueryError {
    QueryError::new(ErrorCode::CatalogUnavailable, "this coordinator asks that catalog for no credentials")
}
