//! Who knows a catalog's tables, and where each is: the trait, and the kinds that take no commits.
//!
//! A metastore deals in names and pointers, in its own spelling. It never reads a table's files. The kinds that take commits,
//! REST catalogs and warehouses, are in `holdfast_catalog`.

pub mod aws;
pub mod breaker;
mod catalog_url;
mod external;
mod folder;
mod glue;
mod hive;
mod mounts;
pub mod options;
pub mod places;

use std::fmt::Debug;

use async_trait::async_trait;
use holdfast_connector::View;
use holdfast_formats::{Definition, Location, refuse_overlap};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Address;
use holdfast_tables::error::Result;
use holdfast_tables::vended::{Vended, Wanted};

pub use self::catalog_url::CatalogUrl;
pub use self::external::ExternalTables;
pub use self::folder::FolderOfTables;
pub use self::glue::Glue;
pub use self::hive::HiveMetastore;
pub use self::mounts::Mounts;
use self::places::{Alias, Matters, Place};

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

    /// Present if SQL may declare tables in it over files that are there.
    fn external_tables(&self) -> Option<&dyn ExternalTables> {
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

/// Other coordinators may have been set up otherwise, so it is worth asking them.
pub fn vends_nothing() -> QueryError {
    QueryError::new(ErrorCode::CatalogUnavailable, "this coordinator asks that catalog for no credentials")
}
