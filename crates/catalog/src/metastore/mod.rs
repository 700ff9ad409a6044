//! The metastores that take commits, and the choice among all kinds. `holdfast_metastore` has the trait and the others.

mod rest;
mod warehouse;

use std::sync::Arc;

pub use holdfast_formats::{Definition, refuse_overlap};
use holdfast_metastore::{FolderOfTables, Glue, HiveMetastore, vends_nothing};
pub use holdfast_metastore::{Listed, Metastore};
use holdfast_store::Address;
use holdfast_tables::error::Result;
use holdfast_tables::storage::{Storage, parse_address};
use itertools::Itertools;

pub use self::warehouse::WarehouseSetup;
pub(crate) use self::warehouse::{SCHEME as WAREHOUSE_SCHEME, Step, Witness};
use crate::CatalogUrl;
use crate::aliases::Source;
use crate::write::Writable;

/// A metastore, and the same one as it takes commits, if it does.
pub(crate) type Opened = (Arc<dyn Metastore>, Option<Arc<dyn Writable>>);

fn with_commits(metastore: impl Metastore + Writable + 'static) -> Opened {
    let metastore = Arc::new(metastore);
    (metastore.clone(), Some(metastore))
}

/// The URL's scheme says which kind it is. `all` are the catalogs of the cluster.
pub(crate) fn open(
    given: &CatalogUrl,
    all: &[CatalogUrl],
    storage: &Storage,
    store: Option<&Address>,
) -> Result<Opened> {
    if let Some(root) = given.url.strip_prefix(warehouse::SCHEME) {
        return Ok(with_commits(warehouse::Warehouse::new(root, storage.clone(), store)?));
    }
    Ok(match given.url.split_once("://").map(|(scheme, _)| scheme) {
        Some("http" | "https") => with_commits(rest::RestCatalog::new(given, all)?),
        Some("thrift") => (Arc::new(HiveMetastore::new(given)?), None),
        Some("glue") => (Arc::new(Glue::new(given)?), None),
        _ => (Arc::new(FolderOfTables::new(&given.url, storage.clone(), store)?), None),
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
