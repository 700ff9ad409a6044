//! A pinned snapshot as DataFusion sees it, whatever the table's format.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{ColumnStatistics, DFSchema, ScalarValue, Statistics};
use datafusion::error::Result as DataFusionResult;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::ExecutionPlan;
use holdfast_plan::files::{Files, MostListedFiles};
use holdfast_plan::scan::{ScanFacts, ScanSpec, TableScanExec};
use holdfast_plan::split::{Splits, keep_by_path};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::clustering::Clustering;
use holdfast_tables::error::{Result, external, unsupported};
use holdfast_tables::prune::Pruner;
use holdfast_tables::schema::{MetadataColumn, TableColumn, schema_of};
use itertools::Itertools;

use crate::snapshot::{Found, Origin, Pruned, Search, Snapshot, SnapshotIdentity};
use crate::{Declaration, ExactStatistic, View, statistics, summaries};

#[derive(Clone)]
pub struct Table {
    origin: Arc<dyn Origin>,
    name: String,
    /// The snapshot's columns, and then `added`.
    schema: SchemaRef,
    snapshot: Arc<dyn Snapshot>,
    added: Vec<AddedColumn>,
    /// If present, summary rows may stand for rows that are equal in these, and that pass the same filters.
    summarized_by: Option<Vec<Expr>>,
    /// If present, these replace the snapshot's own. See [`with_all_statistics`].
    statistics: Option<Arc<Statistics>>,
    /// See [`with_statistics_ignored`].
    ignores_statistics: bool,
}

/// A metadata column or a subfield, which a query reads beside the snapshot's own columns.
#[derive(Clone)]
struct AddedColumn {
    column: TableColumn,
    /// The position of the snapshot's column that a subfield is part of.
    root: Option<usize>,
}

impl Table {
    pub fn new(origin: Box<dyn Origin>, name: &str, snapshot: Arc<dyn Snapshot>) -> Self {
        let schema = schema_of(snapshot.columns());
        Self {
            origin: origin.into(),
            name: name.to_owned(),
            schema,
            snapshot,
            added: Vec::new(),
            summarized_by: None,
            statistics: None,
            ignores_statistics: false,
        }
    }

    fn with_added(&self, added: Vec<AddedColumn>) -> Arc<dyn TableProvider> {
        Arc::new(self.extended(added))
    }

    fn extended(&self, added: Vec<AddedColumn>) -> Self {
        let schema = schema_of(self.snapshot.columns().iter().chain(added.iter().map(|it| &it.column)));
        Self { schema, added, summarized_by: None, ..self.clone() }
    }

    /// The snapshot's columns that these columns are, or are part of.
    fn roots(&self, columns: &[usize]) -> Vec<usize> {
        let root = |&column: &usize| match column.checked_sub(self.snapshot.columns().len()) {
            Some(added) => self.added[added].root,
            None => Some(column),
        };
        columns.iter().filter_map(root).unique().collect()
    }

    fn column(&self, position: usize) -> &TableColumn {
        let stored = self.snapshot.columns();
        stored.get(position).unwrap_or_else(|| &self.added[position - stored.len()].column)
    }

    fn estimates(&self) -> Statistics {
        let mut estimates = self.statistics.as_deref().unwrap_or(self.snapshot.statistics()).clone();
        for AddedColumn { column, root } in &self.added {
            let byte_size = match (root, column.field.data_type().primitive_width()) {
                (None, _) => Precision::Absent,
                (Some(_), Some(width)) => estimates.num_rows.map(|rows| rows.saturating_mul(width)),
                (Some(root), None) => estimates.column_statistics[*root].byte_size,
            };
            estimates.column_statistics.push(ColumnStatistics { byte_size, ..ColumnStatistics::new_unknown() });
        }
        estimates
    }

    /// Metadata that is missing from an outdated snapshot has expired. From the current one, it is damage, and trying
    /// again will not help.
    async fn files(&self, search: Search<'_>) -> Result<Found> {
        match self.snapshot.files(search).await {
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
    let table: &Table = pinned.downcast_ref()?;
    let is_namesake = |own: &TableColumn| added.iter().any(|it| own.field.name().eq_ignore_ascii_case(it.name()));
    if table.snapshot.columns().iter().any(is_namesake) {
        return None;
    }
    Some(table.with_added(added.iter().map(|it| AddedColumn { column: it.column(), root: None }).collect()))
}

/// The same table with a column for each of these subfields after its own. Each is given by the name of its column and
/// [its path](TableColumn::subfield). `None` if `pinned` is not a table of files, or if two columns would have one name.
pub fn with_subfields(pinned: &dyn TableProvider, subfields: &[(&str, &[usize])]) -> Option<Arc<dyn TableProvider>> {
    let table: &Table = pinned.downcast_ref()?;
    let mut added = Vec::new();
    for (name, path) in subfields {
        let root = table.snapshot.columns().iter().position(|column| column.field.name() == name)?;
        added.push((table.column(root).subfield(path)?, Some(root)));
    }
    with_columns(pinned, added)
}

/// The same table with these columns after those that it has. Each may come with the position of one of the snapshot's
/// columns, which it is another reading of. `None` as for [`with_subfields`].
pub fn with_columns(
    pinned: &dyn TableProvider,
    columns: impl IntoIterator<Item = (TableColumn, Option<usize>)>,
) -> Option<Arc<dyn TableProvider>> {
    let table: &Table = pinned.downcast_ref()?;
    let columns = columns.into_iter().map(|(column, root)| AddedColumn { column, root });
    let extended = table.with_added(table.added.iter().cloned().chain(columns).collect());
    extended.schema().fields().iter().map(|it| it.name()).all_unique().then_some(extended)
}

/// The same table with the column `$rows` after its own, for a scan of `columns` that may give summary rows. One stands for
/// rows that are equal in `alike`. `None` unless `pinned` is a table whose metadata promises many.
pub fn with_summary_rows(
    pinned: &dyn TableProvider,
    columns: &[usize],
    alike: Vec<Expr>,
) -> Option<Arc<dyn TableProvider>> {
    let table = pinned.downcast_ref::<Table>().filter(|table| table.added.is_empty() && !table.ignores_statistics)?;
    let column = TableColumn::summarized_rows();
    let names = columns.iter().map(|column| table.schema.field(*column).name().as_str()).collect_vec();
    let fits = table.schema.column_with_name(column.field.name()).is_none()
        && alike.iter().all(depends_on_row_alone)
        && table.snapshot.may_summarize(&names, &alike);
    let added = vec![AddedColumn { column, root: None }];
    fits.then(|| Arc::new(Table { summarized_by: Some(alike), ..table.extended(added) }) as _)
}

/// The same table, for one whose files have wrong statistics. Only its partition columns rule files out, and no value is
/// held to its bounds. Anything but a table of files stays as it is.
pub fn with_statistics_ignored(pinned: Arc<dyn TableProvider>) -> Arc<dyn TableProvider> {
    match pinned.downcast_ref::<Table>() {
        Some(table) => Arc::new(Table { ignores_statistics: true, ..table.clone() }),
        None => pinned,
    }
}

/// The same table, with the statistics that `SHOW STATS` gives. `None` if they are those that it has.
pub async fn with_all_statistics(pinned: &dyn TableProvider) -> Result<Option<Arc<dyn TableProvider>>> {
    let Some(table) = pinned.downcast_ref::<Table>() else { return Ok(None) };
    let Some(statistics) = table.snapshot.shown_statistics().await? else { return Ok(None) };
    Ok(Some(Arc::new(Table { statistics: Some(Arc::new(statistics)), ..table.extended(table.added.clone()) })))
}

/// Whether it is a table of files in which no stored value of these columns can fail a scan.
pub fn reads_every_value(pinned: &dyn TableProvider, columns: &[usize]) -> bool {
    let is_read = |table: &Table| columns.iter().all(|column| table.snapshot.reads_every_value(table.column(*column)));
    pinned.downcast_ref().is_some_and(is_read)
}

/// Whether both are one snapshot of a table of files, whatever columns have been added to either.
pub fn is_same_snapshot(one: &dyn TableProvider, other: &dyn TableProvider) -> bool {
    let both = one.downcast_ref::<Table>().zip(other.downcast_ref::<Table>());
    both.is_some_and(|(one, other)| Arc::ptr_eq(&one.snapshot, &other.snapshot))
}

/// The names of a table's partition columns, or none if one of the filters mentions any of them.
pub fn unfiltered_partition_columns(pinned: &dyn TableProvider, filters: &[Expr]) -> Vec<String> {
    let Some(table) = pinned.downcast_ref::<Table>() else { return Vec::new() };
    let mentioned = filters.iter().flat_map(Expr::column_refs).filter_map(|it| table.schema.index_of(&it.name).ok());
    let (filtered, columns) = (table.roots(&mentioned.collect_vec()), table.snapshot.partition_columns());
    if columns.iter().any(|column| filtered.contains(column)) {
        return Vec::new();
    }
    columns.into_iter().map(|column| table.schema.field(column).name().to_lowercase()).collect()
}

/// The same table with another snapshot of the same columns, which is made from its own.
pub fn with_snapshot(
    pinned: &dyn TableProvider,
    make: impl FnOnce(Arc<dyn Snapshot>) -> Arc<dyn Snapshot>,
) -> Option<Arc<dyn TableProvider>> {
    let table: &Table = pinned.downcast_ref()?;
    Some(Arc::new(Table { snapshot: make(table.snapshot.clone()), ..table.extended(Vec::new()) }))
}

/// Drops the files that a filter on their path rules out. `columns` are those of the pruner's schema.
fn prune_by_path(pruned: &mut Pruned, pruner: &Pruner, columns: &[TableColumn]) {
    let keep = keep_by_path(&pruned.splits, columns, pruner);
    if keep.contains(&false) {
        let mut keep = keep.into_iter();
        pruned.splits.retain(|_| keep.next() == Some(true));
        // A clustering has an entry for each extent, so it no longer fits the splits.
        pruned.clusterings.fill(None);
    }
}

/// The partition columns of a folder that are text only for their leading zeros, as `zip=007` is. Each has its name, and the
/// type that it would have as a number.
pub fn padded_numbers_of(pinned: &dyn TableProvider) -> Vec<(String, DataType)> {
    pinned.downcast_ref::<Table>().map_or_else(Vec::new, |table| table.snapshot.padded_numbers())
}

/// Of a table or a view that was pinned.
pub fn comment_of(pinned: &dyn TableProvider) -> Option<&str> {
    match pinned.downcast_ref::<Table>() {
        Some(table) => table.snapshot.comment(),
        None => pinned.downcast_ref::<View>()?.comment.as_deref(),
    }
}

/// Of a table that was pinned, if a later pin can be known to have given the same snapshot.
pub fn identity_of(pinned: &dyn TableProvider) -> Option<SnapshotIdentity> {
    // No plan is kept for a table whose statistics are ignored, since others must not get it.
    let snapshot = &pinned.downcast_ref::<Table>().filter(|table| !table.ignores_statistics)?.snapshot;
    snapshot.is_cached().then(|| SnapshotIdentity(Arc::downgrade(snapshot)))
}

/// Whether what was pinned is a table of files, and not a view or rows that the engine makes up.
pub fn has_files(pinned: &dyn TableProvider) -> bool {
    pinned.downcast_ref::<Table>().is_some()
}

/// Of a view that was pinned, or of a table whose format declares more than columns.
pub fn declaration_of(pinned: &dyn TableProvider) -> Option<Declaration> {
    if let Some(view) = pinned.downcast_ref::<View>() {
        return Some(Declaration::of_view(view));
    }
    snapshot_of(pinned)?.declaration()
}

/// The positions of the columns from which a pinned table's partitions are made.
pub(crate) fn partition_columns_of(pinned: &dyn TableProvider) -> Vec<usize> {
    pinned.downcast_ref::<Table>().map_or_else(Vec::new, |table| table.snapshot.partition_columns())
}

pub(crate) fn oldest_file_of(pinned: &dyn TableProvider) -> Option<u64> {
    snapshot_of(pinned)?.oldest_file()
}

/// `None` for a view, and for rows that the engine makes up.
pub fn snapshot_of(pinned: &dyn TableProvider) -> Option<&dyn Snapshot> {
    Some(pinned.downcast_ref::<Table>()?.snapshot.as_ref())
}

/// A figure of a table that was pinned, if its metadata gives that for certain.
pub fn exact_statistic(pinned: &dyn TableProvider, statistic: ExactStatistic) -> Option<ScalarValue> {
    pinned.downcast_ref::<Table>().filter(|table| !table.ignores_statistics)?.snapshot.exact_statistic(statistic)
}

/// The id of the snapshot that was pinned, if its format numbers them.
pub fn snapshot_id_of(pinned: &dyn TableProvider) -> Option<i64> {
    snapshot_of(pinned)?.id()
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
        // They begin with `stored`.
        let roots = self.roots(&read);
        if let Some((column, reason)) = roots.iter().find_map(|column| Some((column, self.snapshot.refusal(*column)?)))
        {
            let (column, table) = (self.schema.field(*column).name(), &self.name);
            let message = format!("the column {column} of {table} has {reason}, which is not supported; leave it out");
            return Err(external(unsupported(message)));
        }
        let columns: Vec<_> = read.iter().map(|&column| self.column(column).clone()).collect();
        let read_schema = schema_of(&columns);
        let input = DFSchema::try_from(read_schema.clone())?;
        let physical = |filter: &Expr| state.create_physical_expr(unnormalize_col(filter.clone()), &input);
        let keys = |alike: &Vec<Expr>| summaries::keys(alike.iter().chain(filters)).iter().map(physical).try_collect();
        let summary_keys: Option<Vec<_>> = self.summarized_by.as_ref().map(keys).transpose()?;
        let summary_keys = summary_keys.as_deref();
        let filters = filters.iter().map(physical).collect::<DataFusionResult<Vec<_>>>()?;

        let partitions = if self.ignores_statistics { self.snapshot.partition_columns() } else { Vec::new() };
        let may_prune = |filter: &&_| {
            !self.ignores_statistics || collect_columns(filter).iter().all(|it| partitions.contains(&read[it.index()]))
        };
        let pruner = Pruner::new(&read_schema, filters.iter().filter(may_prune));
        let most_files = state.config().get_extension::<MostListedFiles>().map_or(u64::MAX, |most| most.0);
        let search = Search { read: &roots, pruner: &pruner.of_first_columns(stored.len()), most_files, summary_keys };
        let found = self.files(search).await.map_err(external)?;
        let (files, mut clusterings, check) = match found {
            Found::Listed(mut pruned) => {
                prune_by_path(&mut pruned, &pruner, &columns);
                (Files::Listed(Splits(pruned.splits)), pruned.clusterings, None)
            }
            Found::Manifests(found) => (Files::Manifests(found.scan.into()), found.sampled_clusterings, found.check),
        };
        clusterings.truncate(if self.ignores_statistics { 0 } else { stored.len() });
        clusterings.resize(read.len(), None);
        clusterings.iter_mut().for_each(|found| *found = found.take().filter(Clustering::is_marked));
        // Pruning has already shown what a filter on a clustered column leaves.
        let is_unproven = |filter: &&_| {
            files.listed().is_none() || collect_columns(filter).iter().any(|it| clusterings[it.index()].is_none())
        };
        let unproven = filters.iter().filter(is_unproven).count();
        let output: Vec<usize> = output.iter().map(|column| read.partition_point(|other| other < column)).collect();
        let unfiltered = self.estimates().project(Some(&read));
        let estimates = unfiltered.column_statistics.iter().map(statistics::for_workers).collect();
        let facts = ScanFacts {
            statistics: Arc::new(statistics::after_filters(unfiltered, unproven, files.rows()).project(Some(&output))),
            clusterings: output.iter().map(|column| clusterings[*column].take()).collect(),
            share_of_columns: roots.len() as f32 / self.snapshot.columns().len().max(1) as f32,
        };
        let mut spec =
            ScanSpec::new(&self.name, columns, estimates, output, &filters)?.with_summary_keys(summary_keys)?;
        spec.ignores_statistics = self.ignores_statistics;
        spec.schema_check = check.map(Arc::new);
        spec.store_clock = self.snapshot.store_clock();
        Ok(Arc::new(TableScanExec::new(spec, filters, files, facts)))
    }
}
