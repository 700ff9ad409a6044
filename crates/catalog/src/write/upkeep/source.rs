//! The files that a compaction rewrites, as a table for its query to scan.

use std::collections::HashSet;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use datafusion::common::Statistics;
use holdfast_connector::snapshot::{Found, Pruned, Search, Snapshot};
use holdfast_connector::table::with_snapshot;
use holdfast_connector::{CompactionSource, RowLineage};
use holdfast_functions::classify;
use holdfast_plan::scan::TableScanExec;
use holdfast_plan::split::Split;
use holdfast_tables::error::{Result, internal};
use holdfast_tables::file::{Constant, EntryId};
use holdfast_tables::schema::{MetadataColumn, TableColumn};
use iceberg::spec::{NestedField, PrimitiveType};

use super::Upkeep;
use super::selection::{Chosen, select};
use crate::write::layout::lineage_fields;
use crate::write::removal::may_show_deleted_rows;
use crate::write::rows::{AddedColumns, pinned_target, stored_column};
use crate::write::{Base, Operation, Plan, TableRead};

impl Plan {
    /// Completes a compaction's intent. `read` is the scan of `pinned` by its `WHERE`, unless that passes no row.
    /// If there is nothing to do it returns `None`, and the intent changes nothing.
    pub(crate) async fn compaction_source(
        &mut self,
        pinned: &dyn TableProvider,
        read: Option<TableRead>,
    ) -> Result<Option<CompactionSource>> {
        let intent = self.intent.clone();
        let (Operation::Write(write), Some(layout)) = (&mut self.intent.operation, &mut self.layout) else {
            return Err(internal("the statement writes no table"));
        };
        let Base::Upkeep(Upkeep::Compaction(compaction)) = &mut write.base else {
            return Err(internal("the statement is no compaction"));
        };
        let snapshot = pinned_target(&intent, pinned, compaction.format_version)?;
        let (table, reader) = snapshot.with_reader();
        if *table.iceberg.default_partition_spec() != write.spec {
            return Err(intent.conflict("got another partitioning"));
        }
        let allowed = match read {
            Some(read) if read.filters.is_empty() => None,
            Some(read) => Some(files_of(read).await?),
            None => Some(HashSet::new()),
        };
        let selection = select(table, reader, allowed.as_ref(), compaction.rule()).await?;
        let has_rows_to_erase =
            !compaction.is_automatic && table.listed.iter().any(|it| may_show_deleted_rows(&table.iceberg, it));
        if selection.partitions.is_empty() && selection.obsolete.is_empty() && !has_rows_to_erase {
            (self.intent.operation, self.layout) = (Operation::Nothing, None);
            return Ok(None);
        }
        compaction.record(&table.iceberg, &selection);
        if !selection.partitions.iter().flatten().any(|file| file.is_repartitioned) {
            layout.spec.splits_in_partitions = selection.partitions.iter().map(Vec::len).collect();
        }

        let splits = selection.partitions.into_iter().flatten().map(with_sequence_number).collect();
        let chosen = with_snapshot(pinned, |whole| Arc::new(Part { whole, splits }));
        let chosen = chosen.ok_or_else(|| internal("the table has no files"))?;
        let mut added = AddedColumns::to(chosen.as_ref());
        let [row_id, last_update] = lineage_fields();
        let lineage = layout.has_row_ids.then(|| RowLineage {
            stored_row_id: added.add(stored_column(&row_id, "$row_id")),
            first_row_id: added.add(MetadataColumn::FirstRowId.column()),
            position: added.add(MetadataColumn::Position.column()),
            stored_sequence_number: added.add(stored_column(&last_update, "$last_updated_sequence_number")),
            sequence_number: added.add(sequence_number_column()),
        });
        Ok(Some(CompactionSource { table: added.finish()?, lineage }))
    }
}

/// The files that the scan's filters cannot rule out.
async fn files_of(TableRead { table, filters, .. }: TableRead) -> Result<HashSet<EntryId>> {
    let scan = table.scan(holdfast_functions::session(), Some(&[]), &filters, None).await;
    let scan = scan.map_err(|error| classify(&error))?;
    let splits = scan.downcast_ref::<TableScanExec>().and_then(|scan| scan.files().listed());
    let splits = splits.ok_or_else(|| internal("the files of a compaction were not listed"))?;
    Ok(splits.iter().filter_map(|split| Some(split.file.entry?.id)).collect())
}

/// No file stores this column. Its key is among the field ids that Iceberg reserves.
const SEQUENCE_NUMBER: i32 = i32::MAX - 197;

fn sequence_number_column() -> TableColumn {
    let name = "$sequence_number";
    stored_column(&NestedField::optional(SEQUENCE_NUMBER, name, PrimitiveType::Long.into()), name)
}

/// The rows of a file that has no first row id yet inherit nothing.
fn with_sequence_number(Chosen { mut split, sequence, .. }: Chosen) -> Split {
    let file = Arc::get_mut(&mut split.file).expect("the split is new");
    if file.entry.is_some_and(|entry| entry.first_row_id.is_some()) {
        file.constants.push(Constant { column: SEQUENCE_NUMBER, value: sequence.into() });
    }
    split
}

/// Some whole files of a snapshot.
#[derive(Debug)]
struct Part {
    whole: Arc<dyn Snapshot>,
    splits: Vec<Split>,
}

#[async_trait]
impl Snapshot for Part {
    fn columns(&self) -> &[TableColumn] {
        self.whole.columns()
    }

    fn statistics(&self) -> &Statistics {
        self.whole.statistics()
    }

    /// None, since its files have been chosen already, and no filter could be asked of its scan.
    fn partition_columns(&self) -> Vec<usize> {
        Vec::new()
    }

    fn refusal(&self, column: usize) -> Option<&str> {
        self.whole.refusal(column)
    }

    async fn files(&self, search: Search<'_>) -> Result<Found> {
        Ok(Found::Listed(Pruned { splits: self.splits.clone(), clusterings: vec![None; search.read.len()] }))
    }
}
