//! Hive's tables: a metastore has their columns and partitions, and each partition is a folder of Parquet or text files.

mod declaration;
mod definition;
mod moves;
mod parents;
mod serde;
mod snapshot;
mod sync;
mod types;

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::Field;
use async_trait::async_trait;
use datafusion::common::Statistics;
use holdfast_store::Address;
use holdfast_tables::error::Result;
use holdfast_tables::footer::Footers;
use moka::future::Cache;
use tokio::sync::Semaphore;

pub use self::declaration::{
    Declaration, DeclaredColumn, EXTERNAL_TABLE, TOKEN_PARAMETER, external_location, folder_url,
};
pub use self::definition::{Column, Description, Folder, HiveOptions, HiveTable};
use self::moves::Moves;
use self::snapshot::HiveSnapshot;

/// What Hive names a partition whose value is NULL or empty.
pub const DEFAULT_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

/// Listings and footers, over all tables. Each takes a connection.
const CONCURRENT_READS: usize = 256;
const REMEMBERED_ESTIMATES: u64 = 1_000;
const ESTIMATES_LAST: Duration = Duration::from_secs(300);

/// The partitions of one table.
#[async_trait]
pub trait Partitions: Send + Sync {
    /// All of them. A metastore for which it is much cheaper may leave out their folders.
    async fn list(&self) -> Result<Vec<Partition>>;

    /// Those that were left out, in the same order. `None` for a partition that has been dropped meanwhile.
    async fn folders(&self, partitions: &[&Partition]) -> Result<Vec<Option<Folder>>> {
        Ok(partitions.iter().map(|partition| partition.folder.clone()).collect())
    }

    /// Whether the name by which they are asked for still belongs to the table that was loaded.
    async fn is_same_table(&self) -> Result<bool>;
}

#[derive(Debug)]
pub struct Partition {
    /// Such as `day=2024-01-01/mode=air`.
    pub name: String,
    pub values: Vec<String>,
    pub folder: Option<Folder>,
}

/// Decides which files on a disk a table may have that SQL has declared. Links and files may come after its declaration.
pub trait DeclaredFiles: std::fmt::Debug + Send + Sync {
    /// Why a query may not read these, if so. It looks at the disk.
    fn objection(&self, files: &[Address]) -> Result<Option<&'static str>>;
}

#[derive(Clone, Debug)]
pub struct Hive {
    footers: Footers,
    reads: Arc<Semaphore>,
    moves: Moves,
    /// Where the engine writes and deletes, and so where no partition may be.
    store: Option<Address>,
    pub(crate) declared_files: Option<Arc<dyn DeclaredFiles>>,
    /// Of partitioned tables, by their folder, columns and number of partitions. They serve only for planning.
    estimates: Cache<(String, Vec<Field>, usize), Statistics>,
}

impl Hive {
    pub fn new(footers: Footers, store: Option<Address>) -> Self {
        let estimates = Cache::builder().max_capacity(REMEMBERED_ESTIMATES).time_to_live(ESTIMATES_LAST).build();
        Self {
            footers,
            reads: Arc::new(Semaphore::new(CONCURRENT_READS)),
            moves: Moves::new(),
            store,
            declared_files: None,
            estimates,
        }
    }

    pub async fn pin(&self, table: HiveTable) -> Result<Arc<HiveSnapshot>> {
        table.description.check()?;
        HiveSnapshot::load(self.clone(), table).await.map(Arc::new)
    }
}
