//! A table as it is read by a statement that changes its rows.

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use holdfast_connector::RowSource;
use holdfast_connector::table::with_columns;
use holdfast_iceberg::types::{self, Names};
use holdfast_tables::error::{Result, internal, unsupported};
use holdfast_tables::schema::{MetadataColumn, TableColumn};
use iceberg::spec::{FormatVersion, NestedField};

use crate::iceberg::{IcebergSnapshot, iceberg_snapshot_of};
use crate::write::layout::lineage_fields;
use crate::write::{Base, Intent, Operation, Plan};

impl Plan {
    /// Makes `pinned` the snapshot whose rows the statement changes. It was pinned before the write was planned, so the
    /// name may have changed hands since, or the table its columns.
    pub(crate) fn row_source(&mut self, pinned: &dyn TableProvider) -> Result<RowSource> {
        let intent = self.intent.clone();
        let (Operation::Write(write), Some(layout)) = (&mut self.intent.operation, &mut self.layout) else {
            return Err(internal("the statement writes no table"));
        };
        let Base::ChangeRows(change) = &mut write.base else { return Err(internal("the statement changes no rows")) };
        let table = pinned_target(&intent, pinned, change.format_version)?.metadata();
        change.snapshot = table.iceberg.current_snapshot_id();
        layout.spec.target = Some(Arc::new(table.as_target()?));

        let mut added = AddedColumns::to(pinned);
        let [file, position] = [MetadataColumn::Entry, MetadataColumn::Position].map(|it| added.add(it.column()));
        let row_ids = [stored_column(&lineage_fields()[0], "$row_id"), MetadataColumn::FirstRowId.column()];
        let row_ids = layout.has_row_ids.then(|| row_ids.map(|it| added.add(it)));
        Ok(RowSource { table: added.finish()?, file, position, row_ids })
    }
}

/// The snapshot of `pinned`, if that is the table which the write was planned on, and has the same columns and version.
pub fn pinned_target<'a>(
    intent: &Intent,
    pinned: &'a dyn TableProvider,
    version: FormatVersion,
) -> Result<&'a IcebergSnapshot> {
    let Operation::Write(write) = &intent.operation else { return Err(internal("the statement writes no table")) };
    let snapshot = iceberg_snapshot_of(pinned).filter(|it| it.metadata().iceberg.uuid() == write.uuid);
    let snapshot = snapshot.ok_or_else(|| intent.conflict("was dropped or renamed"))?;
    let table = snapshot.metadata();
    match table.schema.as_struct() == write.schema.as_struct() && table.iceberg.format_version() == version {
        true => Ok(snapshot),
        false => Err(intent.conflict("got other columns, or another format version,")),
    }
}

/// Columns for a table to have after its own. Adding one returns its position.
pub struct AddedColumns<'a> {
    table: &'a dyn TableProvider,
    added: Vec<(TableColumn, Option<usize>)>,
}

impl<'a> AddedColumns<'a> {
    pub fn to(table: &'a dyn TableProvider) -> Self {
        Self { table, added: Vec::new() }
    }

    pub fn add(&mut self, column: TableColumn) -> usize {
        self.added.push((column, None));
        self.table.schema().fields().len() + self.added.len() - 1
    }

    pub fn finish(self) -> Result<Arc<dyn TableProvider>> {
        let is_taken = || unsupported("the table has a column with a name that the engine needs, such as $pos");
        with_columns(self.table, self.added).ok_or_else(is_taken)
    }
}

/// Only its field id finds it, so a file that has no such ids lacks it.
pub fn stored_column(field: &NestedField, name: &str) -> TableColumn {
    let (mut column, _) = types::column(field, &Names::default());
    column.identity.names = Some(Vec::new());
    column.field.set_name(name);
    column
}
