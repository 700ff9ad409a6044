//! What every table format provides.

use std::any::Any;
use std::fmt::Debug;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Weak};

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use arrow::datatypes::Fields;
use async_trait::async_trait;
use datafusion::common::{ScalarValue, Statistics};
use datafusion::logical_expr::Expr as LogicalExpr;
use holdfast_plan::files::ManifestScan;
use holdfast_plan::split::Split;
use holdfast_plan::template::Expr;
use holdfast_store::Address;
use holdfast_tables::clustering::Clustering;
use holdfast_tables::error::Result;
use holdfast_tables::overwrites::StoreClock;
use holdfast_tables::prune::Pruner;
use holdfast_tables::schema::TableColumn;
use holdfast_tables::schema_check::SchemaCheck;
use holdfast_tables::storage::Storage;

use crate::lineage::SchemaHistory;
use crate::{Declaration, ExactStatistic, MetadataTable};

/// One state of a table, which later writes do not change.
///
/// A format needs only the four methods without a default. Each of the others adds a feature, and no reader asks which
/// format it has. A write does, by downcasting to the one that it can commit to.
#[async_trait]
pub trait Snapshot: Any + Debug + Send + Sync {
    fn columns(&self) -> &[TableColumn];

    /// Estimates only. Nothing is marked exact, so the optimizer can never answer a query from them.
    fn statistics(&self) -> &Statistics;

    /// Estimates for a user to see, if they are to be newer or from more files than those for planning.
    async fn shown_statistics(&self) -> Result<Option<Statistics>> {
        Ok(None)
    }

    /// `None` unless the figure is certain, and known without a read.
    fn exact_statistic(&self, _statistic: ExactStatistic) -> Option<ScalarValue> {
        None
    }

    /// The files that a scan's filters cannot rule out.
    async fn files(&self, search: Search<'_>) -> Result<Found>;

    /// Why a query may not read this column, if it may not. Its type is then only a stand-in.
    fn refusal(&self, _column: usize) -> Option<&str> {
        None
    }

    /// Whether no stored value of this column or subfield can fail a scan, as a time of 24:00 or a huge integer among
    /// doubles does.
    fn reads_every_value(&self, _column: &TableColumn) -> bool {
        false
    }

    /// The positions of the columns from which its partitions are made.
    fn partition_columns(&self) -> Vec<usize>;

    /// See [`crate::padded_numbers_of`].
    fn padded_numbers(&self) -> Vec<(String, DataType)> {
        Vec::new()
    }

    /// A hash that names the version of its oldest file, if it is a folder.
    fn oldest_file(&self) -> Option<u64> {
        None
    }

    /// The schemas that its files have, if it is a folder, whose columns are those of any file.
    fn file_schemas(&self) -> Vec<FileSchema> {
        Vec::new()
    }

    /// Files and folders of the table that lie outside its own folder, and so may be another table's.
    async fn outside_places(&self, _storage: &Storage) -> Result<Vec<Address>> {
        Ok(Vec::new())
    }

    /// The rows of `"t$partitions"` or its like. `None` if the format has no such table.
    async fn metadata_table(&self, _kind: MetadataTable) -> Result<Option<RecordBatch>> {
        Ok(None)
    }

    /// Whether later pins give this very object for as long as the table stays the same, and all its files are fixed.
    fn is_cached(&self) -> bool {
        false
    }

    fn comment(&self) -> Option<&str> {
        None
    }

    /// What identifies the table under any name, if its format gives it that.
    fn table_uuid(&self) -> Option<&str> {
        None
    }

    /// The number by which `FOR VERSION AS OF` names this snapshot.
    fn id(&self) -> Option<i64> {
        None
    }

    fn declaration(&self) -> Option<Declaration> {
        None
    }

    /// Present if the format numbers its columns, and keeps their earlier names.
    fn schema_history(&self) -> Option<&dyn SchemaHistory> {
        None
    }

    /// Whether summary rows are likely to stand for most files, in a scan of `columns` that may merge the rows that are
    /// equal in `alike`.
    fn may_summarize(&self, _columns: &[&str], _alike: &[LogicalExpr]) -> bool {
        false
    }

    /// The store's clock, if workers must tell by it whether a file has been overwritten.
    fn store_clock(&self) -> Option<StoreClock> {
        None
    }
}

/// The columns of some files, with those in their paths, and when the first and the last of those files were written.
pub struct FileSchema {
    pub fields: Fields,
    pub first_ms: i64,
    pub last_ms: i64,
}

/// Tells one snapshot from all others in this process. It keeps the snapshot's address taken, but not its contents.
#[derive(Clone, Debug)]
pub struct SnapshotIdentity(pub(crate) Weak<dyn Snapshot>);

impl Hash for SnapshotIdentity {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.as_ptr().addr().hash(state);
    }
}

/// What a scan asks of a snapshot.
#[derive(Clone, Copy)]
pub struct Search<'a> {
    /// The positions in the table of the columns of the pruner's schema.
    pub read: &'a [usize],
    pub pruner: &'a Pruner,
    /// The most files that should be listed in the plan.
    pub most_files: u64,
    /// Present if summary rows may stand for files. See [`crate::summaries`].
    pub summary_keys: Option<&'a [Expr]>,
}

pub enum Found {
    Listed(Pruned),
    /// The files are too many to list here.
    Manifests(Unlisted),
}

pub struct Unlisted {
    pub scan: ManifestScan,
    /// As in [`Pruned`], but for a sample of the files.
    pub sampled_clusterings: Vec<Option<Clustering>>,
    /// What workers must check of each file.
    pub check: Option<SchemaCheck>,
}

pub struct Pruned {
    pub splits: Vec<Split>,
    /// For each column that is read, if its bounds are known in every extent.
    pub clusterings: Vec<Option<Clustering>>,
}

/// Where a snapshot was found.
#[async_trait]
pub trait Origin: Send + Sync {
    /// Whether the snapshot is still its table's current one, as far as can be told.
    async fn is_current(&self, snapshot: &Arc<dyn Snapshot>) -> bool;
}
