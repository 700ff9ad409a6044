//! A table as it is read by a statement that changes its rows.

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use holdfast_iceberg::types::{self, Names};
use holdfast_tables::error::{Result, internal, unsupported};
use holdfast_tables::invalid_text::bytes_column;
use holdfast_tables::schema::{MetadataColumn, TableColumn};

use crate::table::{iceberg_snapshot_of, with_columns};
use crate::write::layout::row_id_field;
use crate::write::{Base, Operation, Plan};

/// The numbers are positions among the columns of `table`.
pub struct RowSource {
    /// The pinned table, with more columns after those that it had.
    pub table: Arc<dyn TableProvider>,
    pub file: usize,
    pub position: usize,
    /// The id that a row's file stores for it, and the id of that file's first row. Present if the new files have ids.
    pub row_ids: Option<[usize; 2]>,
    /// For each of the layout's columns that has text: the same with the stored bytes, which need not be UTF-8.
    pub bytes: Vec<Option<usize>>,
}

impl Plan {
    /// Makes `pinned` the snapshot whose rows the statement changes. It was pinned before the write was planned, so the
    /// name may have changed hands since, or the table its columns.
    pub fn change_rows_of(&mut self, pinned: &dyn TableProvider) -> Result<RowSource> {
        let (Operation::Write(write), Some(layout)) = (&mut self.intent.operation, &mut self.layout) else {
            return Err(internal("the statement writes no table"));
        };
        let Base::ChangeRows(change) = &mut write.base else { return Err(internal("the statement changes no rows")) };
        let Some(table) =
            iceberg_snapshot_of(pinned).map(|it| it.metadata()).filter(|it| it.iceberg.uuid() == write.uuid)
        else {
            return Err(self.intent.conflict("was dropped or renamed"));
        };
        if table.schema.as_struct() != write.schema.as_struct()
            || table.iceberg.format_version() != change.format_version
        {
            return Err(self.intent.conflict("got other columns, or another format version,"));
        }
        change.snapshot = table.iceberg.current_snapshot_id();
        layout.spec.target = Some(Arc::new(table.as_target()?));

        let (first, mut added) = (pinned.schema().fields().len(), Vec::new());
        let mut add = |column: TableColumn, root: Option<usize>| {
            added.push((column, root));
            first + added.len() - 1
        };
        let [file, position] = [MetadataColumn::Entry, MetadataColumn::Position].map(|it| add(it.column(), None));
        let row_ids =
            layout.has_row_ids.then(|| [stored_row_id(), MetadataColumn::FirstRowId.column()].map(|it| add(it, None)));
        let mut bytes = Vec::new();
        for (root, column) in table.columns.iter().enumerate().take(layout.columns.len()) {
            let stored = bytes_column(column);
            let has_text = stored.field != column.field;
            let field = stored.field.clone().with_name(format!("{}$bytes", column.field.name()));
            bytes.push(has_text.then(|| add(TableColumn { field, ..stored }, Some(root))));
        }
        let is_taken = || unsupported("the table has a column with a name that the engine needs, such as $pos");
        Ok(RowSource { table: with_columns(pinned, added).ok_or_else(is_taken)?, file, position, row_ids, bytes })
    }
}

/// Only its field id finds it, so a file that has no such ids lacks it.
fn stored_row_id() -> TableColumn {
    let (mut column, _) = types::column(&row_id_field(), &Names::default());
    column.identity.names = Some(Vec::new());
    column.field.set_name("$row_id");
    column
}
