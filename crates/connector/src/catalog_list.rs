//! Catalogs by name, without any user's rights.

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use holdfast_protocol::QueryError;
use holdfast_tables::error::{Result, unsupported};

use crate::{Request, Selection, TableName, WritePlan};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CatalogEntry {
    pub name: String,
    /// What Trino calls its connector.
    pub kind: &'static str,
}

/// A catalog or a schema that does not exist has nothing in it. Names are listed in order.
#[async_trait]
pub trait CatalogList: Send + Sync {
    fn catalogs(&self) -> Vec<CatalogEntry>;

    async fn schemas(&self, catalog: &str) -> Result<Vec<String>>;

    async fn table_names(&self, catalog: &str, schema: &str) -> Result<Vec<String>>;

    async fn view_names(&self, catalog: &str, schema: &str) -> Result<Vec<String>>;

    /// A snapshot of the table as it is now, or a [`crate::View`].
    async fn pin(&self, name: &TableName, selection: &Selection) -> Result<Option<Arc<dyn TableProvider>>>;

    /// Looks at the catalog, and changes nothing. For a schema, `name.table` is empty.
    async fn plan_write(&self, name: &TableName, request: Request) -> Result<Box<dyn WritePlan>>;
}

/// The error for a write to a catalog that takes none.
pub fn read_only(name: &TableName) -> QueryError {
    unsupported(format!("the catalog {} is read-only", name.catalog))
}
