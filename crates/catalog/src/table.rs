//! A pinned snapshot as DataFusion sees it, whatever the table's format.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Statistics};
use datafusion::error::Result as DataFusionResult;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::ExecutionPlan;
use holdfast_plan::scan::{ScanFacts, ScanSpec, TableScanExec};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::clustering::Clustering;
use holdfast_tables::error::{Result, external, unsupported};
use holdfast_tables::prune::Pruner;
use holdfast_tables::schema::schema_of;

use crate::snapshot::{Origin, Pruned, Snapshot};
use crate::{Declaration, View, statistics};

pub struct Table {
    origin: Box<dyn Origin>,
    name: String,
    schema: SchemaRef,
    snapshot: Arc<dyn Snapshot>,
}

impl Table {
    pub fn new(origin: Box<dyn Origin>, name: &str, snapshot: Arc<dyn Snapshot>) -> Self {
        Self { origin, name: name.to_owned(), schema: schema_of(snapshot.columns()), snapshot }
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
        Some(self.snapshot.statistics().clone())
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
        if let Some((column, reason)) = read.iter().find_map(|column| Some((column, self.snapshot.refusal(*column)?))) {
            let (column, table) = (self.schema.field(*column).name(), &self.name);
            let message = format!("the column {column} of {table} has {reason}, which is not supported; leave it out");
            return Err(external(unsupported(message)));
        }
        let columns: Vec<_> = read.iter().map(|&column| self.snapshot.columns()[column].clone()).collect();
        let read_schema = schema_of(&columns);
        let input = DFSchema::try_from(read_schema.clone())?;
        let physical = |filter: &Expr| state.create_physical_expr(unnormalize_col(filter.clone()), &input);
        let filters = filters.iter().map(physical).collect::<DataFusionResult<Vec<_>>>()?;

        let pruned = self.splits(&read, &Pruner::new(&read_schema, &filters)).await.map_err(external)?;
        let mut clusterings = pruned.clusterings;
        clusterings.iter_mut().for_each(|found| *found = found.take().filter(Clustering::is_marked));
        // Pruning has already shown what a filter on a clustered column leaves.
        let is_unproven = |filter: &&_| collect_columns(filter).iter().any(|it| clusterings[it.index()].is_none());
        let unproven = filters.iter().filter(is_unproven).count();
        let output: Vec<usize> = output.iter().map(|column| read.partition_point(|other| other < column)).collect();
        let unfiltered = self.snapshot.statistics().clone().project(Some(&read));
        let estimates = unfiltered.column_statistics.iter().map(statistics::for_workers).collect();
        let facts = ScanFacts {
            statistics: Arc::new(
                statistics::after_filters(unfiltered, unproven, &pruned.splits).project(Some(&output)),
            ),
            clusterings: output.iter().map(|column| clusterings[*column].take()).collect(),
            share_of_columns: read.len() as f32 / self.schema.fields().len().max(1) as f32,
        };
        let spec = ScanSpec::new(&self.name, columns, estimates, output, &filters)?;
        Ok(Arc::new(TableScanExec::new(spec, filters, pruned.splits, facts)))
    }
}
