//! Where a query's tables come from.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use holdfast_catalog::Catalog;
use holdfast_protocol::QueryError;

#[async_trait]
pub trait Tables: Send + Sync {
    async fn table_names(&self) -> Result<Vec<String>, QueryError>;

    /// The table's current snapshot. A query asks once per table, however often it names it.
    async fn pin(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>, QueryError>;

    /// The rows of `system.runtime.<name>`, which only a coordinator knows.
    async fn runtime_table(&self, _name: &str) -> Result<Option<RecordBatch>, QueryError> {
        Ok(None)
    }
}

#[async_trait]
impl Tables for Catalog {
    async fn table_names(&self) -> Result<Vec<String>, QueryError> {
        Catalog::table_names(self).await
    }

    async fn pin(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
        Catalog::pin(self, name).await
    }
}

/// Tables that are already pinned.
#[derive(Clone, Debug, Default)]
pub struct MemoryTables(pub BTreeMap<String, Arc<dyn TableProvider>>);

#[async_trait]
impl Tables for MemoryTables {
    async fn table_names(&self) -> Result<Vec<String>, QueryError> {
        Ok(self.0.keys().cloned().collect())
    }

    async fn pin(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
        Ok(self.0.get(name).cloned())
    }
}
