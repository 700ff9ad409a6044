//! Where a query's tables come from.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use holdfast_catalog::Catalog;
use holdfast_protocol::QueryError;

use crate::SCHEMA;

#[async_trait]
pub trait Tables: Send + Sync {
    async fn schemas(&self) -> Result<Vec<String>, QueryError>;

    async fn table_names(&self, schema: &str) -> Result<Vec<String>, QueryError>;

    /// The table's current snapshot. A query asks once per table, however often it names it.
    async fn pin(&self, schema: &str, name: &str) -> Result<Option<Arc<dyn TableProvider>>, QueryError>;

    /// The rows of `system.runtime.<name>`, which only a coordinator knows.
    async fn runtime_table(&self, _name: &str) -> Result<Option<RecordBatch>, QueryError> {
        Ok(None)
    }
}

#[async_trait]
impl Tables for Catalog {
    async fn schemas(&self) -> Result<Vec<String>, QueryError> {
        Catalog::schemas(self).await
    }

    async fn table_names(&self, schema: &str) -> Result<Vec<String>, QueryError> {
        Catalog::table_names(self, schema).await
    }

    async fn pin(&self, schema: &str, name: &str) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
        Catalog::pin(self, schema, name).await
    }
}

/// Tables that are already pinned, all in the default schema.
#[derive(Clone, Debug, Default)]
pub struct MemoryTables(pub BTreeMap<String, Arc<dyn TableProvider>>);

#[async_trait]
impl Tables for MemoryTables {
    async fn schemas(&self) -> Result<Vec<String>, QueryError> {
        Ok(vec![SCHEMA.to_owned()])
    }

    async fn table_names(&self, schema: &str) -> Result<Vec<String>, QueryError> {
        Ok(self.0.keys().filter(|_| schema == SCHEMA).cloned().collect())
    }

    async fn pin(&self, schema: &str, name: &str) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
        Ok(self.0.get(name).filter(|_| schema == SCHEMA).cloned())
    }
}
