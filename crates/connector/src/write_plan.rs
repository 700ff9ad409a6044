//! A write that its catalog has planned, as the statement's binder completes it. How it is committed is the catalog's affair.

use std::fmt::Display;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use datafusion::catalog::TableProvider;
use datafusion::logical_expr::Expr;
use holdfast_functions::Type;
use holdfast_functions::partition::Transform;
use holdfast_plan::write::WriteSpec;
use holdfast_tables::error::Result;

use crate::TableName;

/// It is displayed as the name of what it changes.
#[async_trait]
pub trait WritePlan: Display + Send + Sync {
    /// False if `IF EXISTS` or its like left nothing to do.
    fn changes_anything(&self) -> bool;

    /// Whether the catalog has already carried out the same request.
    fn is_repeat(&self) -> bool;

    /// The tables and views that a `DROP SCHEMA ... CASCADE` drops with its schema.
    fn cascades_to(&self) -> Vec<TableName>;

    /// Present if the commit takes files.
    fn layout(&self) -> Option<&Layout>;

    /// Like [`Self::layout`], which is `None` from then on.
    fn take_layout(&mut self) -> Option<Layout>;

    /// Makes `pinned` the snapshot whose rows a `DELETE`, an `UPDATE` or a `MERGE` changes.
    fn change_rows_of(&mut self, pinned: &dyn TableProvider) -> Result<RowSource>;

    /// Takes all the scans of a statement that changes rows, so that its commit can look for conflicts with them.
    fn record_scans(&mut self, scans: &[TableRead]);

    /// Records that the statement's query reads the current rows of a table, which matters if it replaces that table.
    fn record_read(&mut self, pinned: &dyn TableProvider, has_same_name: bool) -> Result<()>;

    /// Chooses the files that a compaction rewrites. `read` is the scan of `pinned` by its `WHERE`, unless that passes no
    /// row. If there is nothing to do it returns `None`, and the plan changes nothing.
    async fn choose_files(
        &mut self,
        pinned: &dyn TableProvider,
        read: Option<TableRead>,
    ) -> Result<Option<CompactionSource>>;

    /// The idempotency key by which the commit is recognized.
    fn token(&self) -> &str;

    /// The intent, as it is kept in the query's log.
    fn encode(&self) -> Result<Bytes>;
}

/// What the rows of a write must look like, and how their files are made.
#[derive(Clone, Debug)]
pub struct Layout {
    pub columns: Vec<StoredColumn>,
    /// Each with the position of its column.
    pub partitioning: Vec<(usize, Transform)>,
    /// Whether the files have each row's id after its `columns`, by which an updated row stays the same row.
    pub has_row_ids: bool,
    pub spec: WriteSpec,
}

#[derive(Clone, Debug)]
pub struct StoredColumn {
    pub name: String,
    pub ty: Type,
    /// Whether a row that leaves it out should get something other than NULL.
    pub has_default: bool,
}

/// A scan of any table.
pub struct TableRead {
    pub table: Arc<dyn TableProvider>,
    /// A row that fails one of these has no bearing on the statement.
    pub filters: Vec<Expr>,
    /// See [`holdfast_commit::validation::Read::needs_all_rows`].
    pub needs_all_rows: bool,
}

/// The numbers are positions among the columns of `table`.
pub struct RowSource {
    /// The pinned table, with more columns after those that it had.
    pub table: Arc<dyn TableProvider>,
    pub file: usize,
    pub position: usize,
    /// The id that a row's file stores for it, and the id of that file's first row. Present if the new files have ids.
    pub row_ids: Option<[usize; 2]>,
}

/// The numbers are positions among the columns of `table`.
pub struct CompactionSource {
    /// It has only the rows to copy.
    pub table: Arc<dyn TableProvider>,
    /// Present if the new files have these columns.
    pub lineage: Option<RowLineage>,
}

/// What gives a row's id and the sequence number of its last update. It inherits each that its file does not store.
pub struct RowLineage {
    pub stored_row_id: usize,
    pub first_row_id: usize,
    pub position: usize,
    pub stored_sequence_number: usize,
    pub sequence_number: usize,
}
