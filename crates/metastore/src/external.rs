//! The changes that a Hive Metastore and Glue take: external tables and their partitions. None of them touches a file.

use async_trait::async_trait;
use holdfast_formats::hive::{Declaration, Description, Partition};
use holdfast_tables::error::Result;

/// Each request is sent once. After an error that is retryable it may have been carried out, or may yet be.
#[async_trait]
pub trait ExternalTables: Send + Sync {
    /// It fails if the name is taken.
    async fn create_table(&self, schema: &str, name: &str, table: &Declaration) -> Result<()>;

    async fn drop_table(&self, schema: &str, name: &str) -> Result<()>;

    /// Each has its folder. Those that are there already stay as they are.
    async fn add_partitions(&self, schema: &str, name: &str, table: &Description, new: &[Partition]) -> Result<()>;

    /// Those that are gone already are passed over.
    async fn drop_partitions(&self, schema: &str, name: &str, old: &[Partition]) -> Result<()>;
}
