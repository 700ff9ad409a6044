//! A pinned snapshot as DataFusion sees it, whatever the table's format.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::sync::Arc;

use arrow::array::{StringViewArray, UInt64Array};
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{ColumnStatistics, DFSchema, Statistics};
use datafusion::error::Result as DataFusionResult;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::ExecutionPlan;
use holdfast_plan::scan::{ScanFacts, ScanSpec, TableScanExec};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::clustering::Clustering;
use holdfast_tables::error::{Result, external, unsupported};
use holdfast_tables::prune::{Bounds, Pruner};
use holdfast_tables::schema::{MetadataColumn, TableColumn, schema_of};

use crate::iceberg::TableMetadata;
use crate::snapshot::{Origin, Pruned, Snapshot};
use crate::{Declaration, View, statistics};

pub struct Table {
    origin: Arc<dyn Origin>,
    name: String,
    /// The snapshot's columns, and then `metadata_columns`.
    schema: SchemaRef,
    snapshot: Arc<dyn Snapshot>,
    metadata_columns: Vec<TableColumn>,
}

impl Table {
    pub fn new(origin: Box<dyn Origin>, name: &str, snapshot: Arc<dyn Snapshot>) -> Self {
        let schema = schema_of(snapshot.columns());
        Self { origin: origin.into(), name: name.to_owned(), schema, snapshot, metadata_columns: Vec::new() }
    }

    fn column(&self, position: usize) -> &TableColumn {
        let stored = self.snapshot.columns();
        stored.get(position).unwrap_or_else(|| &self.metadata_columns[position - stored.len()])
    }

    fn estimates(&self) -> Statistics {
        let mut estimates = self.snapshot.statistics().clone();
        estimates.column_statistics.resize(self.schema.fields().len(), ColumnStatistics::new_unknown());
        estimates
    }

    /// Metadata that is missing from an outdated snapshot has expired. From the current one, it is damage, and trying
    /// again will not help.
    async fn splits(&self, read: &[usize], pruner: &Pruner) -> Result<Pruned> {
        match self.snapshot.splits(read, pruner).await {
            Err(error) if error.code == ErrorCode::SnapshotGone && self.origin.is_current(&self.snapshot).await => {
                Err(QueryError { code: ErrorCode::CorruptFile, ..error })
            }
            other => other,
        }
    }
}

/// The same snapshot with these columns after its own. `None` if `pinned` is not a table of files, or if one of its own
/// columns has such a name.
pub fn with_metadata_columns(pinned: &dyn TableProvider, added: &[MetadataColumn]) -> Option<Arc<dyn TableProvider>> {
    let Table { origin, name, snapshot, .. } = pinned.downcast_ref()?;
    let is_namesake = |own: &TableColumn| added.iter().any(|it| own.field.name().eq_ignore_ascii_case(it.name()));
    if snapshot.columns().iter().any(is_namesake) {
        return None;
    }
    let metadata_columns: Vec<_> = added.iter().map(|it| it.column()).collect();
    let schema = schema_of(snapshot.columns().iter().chain(&metadata_columns));
    let (origin, name, snapshot) = (origin.clone(), name.clone(), snapshot.clone());
    Some(Arc::new(Table { origin, name, schema, snapshot, metadata_columns }))
}

/// Drops the files that a filter on their path rules out. `column` is the path's position in the pruner's schema.
fn prune_by_path(pruned: &mut Pruned, pruner: &Pruner, column: usize) {
    let paths = Arc::new(StringViewArray::from_iter_values(pruned.splits.iter().map(|split| split.file.path())));
    let bounds = Bounds { min: paths.clone(), max: paths, nulls: UInt64Array::from_value(0, pruned.splits.len()) };
    let keep = pruner.keep_by_column(&UInt64Array::new_null(pruned.splits.len()), column, &bounds);
    if keep.contains(&false) {
        let mut keep = keep.into_iter();
        pruned.splits.retain(|_| keep.next() == Some(true));
        // A clustering has an entry for each extent, so it no longer fits the splits.
        pruned.clusterings.fill(None);
    }
}

/// Of a table or a view that was pinned.
pub fn comment_of(pinned: &dyn TableProvider) -> Option<&str> {
    match pinned.downcast_ref::<Table>() {
        Some(table) => table.snapshot.comment(),
        None => pinned.downcast_ref::<View>()?.comment.as_deref(),
    }
}

/// Of an Iceberg table that was pinned.
pub fn declaration_of(pinned: &dyn TableProvider) -> Option<Declaration> {
    let table = pinned.downcast_ref::<Table>()?.snapshot.as_iceberg()?.metadata();
    Some(Declaration::of(&table.iceberg, &table.schema))
}

/// The metadata in which an Iceberg table was pinned.
pub(crate) fn iceberg_metadata_of(pinned: &dyn TableProvider) -> Option<&TableMetadata> {
    Some(&pinned.downcast_ref::<Table>()?.snapshot.as_iceberg()?.metadata().iceberg)
}

impl Debug for Table {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Table({})", self.name)
    }
}

/// A scan must give the same rows on every attempt, and from nothing but its files.
fn depends_on_row_alone(filter: &Expr) -> bool {
    let reaches_out = |expr: &Expr| {
        use Expr::*;
        Ok(matches!(expr, ScalarSubquery(_) | InSubquery(_) | Exists(_) | SetComparison(_) | OuterReferenceColumn(..)))
    };
    !filter.is_volatile() && matches!(filter.exists(reaches_out), Ok(false))
}

#[async_trait]
impl TableProvider for Table {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn statistics(&self) -> Option<Statistics> {
        Some(self.estimates())
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> DataFusionResult<Vec<TableProviderFilterPushDown>> {
        use TableProviderFilterPushDown::{Exact, Unsupported};
        Ok(filters.iter().map(|filter| if depends_on_row_alone(filter) { Exact } else { Unsupported }).collect())
    }

    async fn scan(
        &self,
        state: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> DataFusionResult<Arc<dyn ExecutionPlan>> {
        let output = projection.map_or_else(|| (0..self.schema.fields().len()).collect(), <[usize]>::to_vec);
        let mut read: BTreeSet<usize> = output.iter().copied().collect();
        for column in filters.iter().flat_map(Expr::column_refs) {
            read.insert(self.schema.index_of(&column.name)?);
        }
        let read: Vec<usize> = read.into_iter().collect();
        let stored = &read[..read.partition_point(|column| *column < self.snapshot.columns().len())];
        if let Some((column, reason)) = stored.iter().find_map(|column| Some((column, self.snapshot.refusal(*column)?)))
        {
            let (column, table) = (self.schema.field(*column).name(), &self.name);
            let message = format!("the column {column} of {table} has {reason}, which is not supported; leave it out");
            return Err(external(unsupported(message)));
        }
        let columns: Vec<_> = read.iter().map(|&column| self.column(column).clone()).collect();
        let read_schema = schema_of(&columns);
        let input = DFSchema::try_from(read_schema.clone())?;
        let physical = |filter: &Expr| state.create_physical_expr(unnormalize_col(filter.clone()), &input);
        let filters = filters.iter().map(physical).collect::<DataFusionResult<Vec<_>>>()?;

        let pruner = Pruner::new(&read_schema, &filters);
        let mut pruned = self.splits(stored, &pruner.of_first_columns(stored.len())).await.map_err(external)?;
        pruned.clusterings.resize(read.len(), None);
        if let Some(path) = columns.iter().position(|column| column.metadata == Some(MetadataColumn::Path)) {
            prune_by_path(&mut pruned, &pruner, path);
        }
        let mut clusterings = pruned.clusterings;
        clusterings.iter_mut().for_each(|found| *found = found.take().filter(Clustering::is_marked));
        // Pruning has already shown what a filter on a clustered column leaves.
        let is_unproven = |filter: &&_| collect_columns(filter).iter().any(|it| clusterings[it.index()].is_none());
        let unproven = filters.iter().filter(is_unproven).count();
        let output: Vec<usize> = output.iter().map(|column| read.partition_point(|other| other < column)).collect();
        let unfiltered = self.estimates().project(Some(&read));
        let estimates = unfiltered.column_statistics.iter().map(statistics::for_workers).collect();
        let facts = ScanFacts {
            statistics: Arc::new(
                statistics::after_filters(unfiltered, unproven, &pruned.splits).project(Some(&output)),
            ),
            clusterings: output.iter().map(|column| clusterings[*column].take()).collect(),
            share_of_columns: stored.len() as f32 / self.snapshot.columns().len().max(1) as f32,
        };
        let spec = ScanSpec::new(&self.name, columns, estimates, output, &filters)?;
        Ok(Arc::new(TableScanExec::new(spec, filters, pruned.splits, facts)))
    }
}
