//! Prevents lost updates: a statement that replaces a table by rows computed from that same table commits only if the
//! table's rows are still those that it read.

use std::iter::successors;

use datafusion::catalog::TableProvider;
use holdfast_tables::error::Result;

use super::alter::ALTERED;
use super::{Base, Intent, Operation};
use crate::iceberg::iceberg_metadata_of;
use crate::iceberg::{Snapshot, TableMetadata};

impl Intent {
    /// Records that the statement's query reads the current rows of a table, which matters if it replaces that table.
    /// Tables are compared by identity, so any name or catalog may lead to it.
    ///
    /// The query's tables are pinned before the target is looked up. If one `has_same_name` as the target and yet is
    /// another table, the name has changed hands in between, which is a conflict.
    pub fn record_read(&mut self, pinned: &dyn TableProvider, has_same_name: bool) -> Result<()> {
        let (Operation::Write(write), Some(table)) = (&mut self.operation, iceberg_metadata_of(pinned)) else {
            return Ok(());
        };
        let (is_target, snapshot_id) = (table.uuid() == write.uuid, table.current_snapshot_id());
        match &mut write.base {
            Base::Replace(replacement) if is_target => {
                write.base = Base::Rewrite { replacement: replacement.clone(), snapshots_read: vec![snapshot_id] };
            }
            Base::Rewrite { snapshots_read, .. } if is_target => snapshots_read.push(snapshot_id),
            _ if has_same_name && !is_target => return Err(self.conflict("was dropped or renamed")),
            _ => {}
        }
        Ok(())
    }
}

impl Base {
    /// Whether committing to `table` would undo a change of its rows that the statement has not seen.
    pub(super) fn is_outdated_by(&self, table: &TableMetadata) -> bool {
        let Self::Rewrite { snapshots_read, .. } = self else { return false };
        !snapshots_read.iter().all(|read| has_rows_of(table, *read))
    }
}

/// Whether the table's metadata proves that it has the same rows as at snapshot `read`. Expired history proves nothing.
fn has_rows_of(table: &TableMetadata, read: Option<i64>) -> bool {
    let Some(read) = read else {
        // Some writers count their totals from zero after a snapshot without any, so only our own show a table to be empty.
        let is_ours = |it: &Snapshot| it.summary.get("engine-name").is_some_and(|name| name == "holdfast");
        return table.current_snapshot().is_none_or(|it| is_ours(it) && it.count("total-data-files") == Some(0));
    };
    let ancestors = successors(table.current_snapshot(), |it| table.snapshot_by_id(it.parent_snapshot_id?));
    // The bound is for damaged metadata whose parents form a cycle.
    let mut harmless = ancestors.take(table.snapshots().len()).take_while(|it| keeps_rows(table, it));
    table.current_snapshot_id() == Some(read) || harmless.any(|it| it.parent_snapshot_id == Some(read))
}

/// Whether a snapshot has the rows of its parent: it is a compaction, which Iceberg calls `replace`, or appends no file.
/// An alteration counts as a change, since a replacement would undo it too.
fn keeps_rows(table: &TableMetadata, snapshot: &Snapshot) -> bool {
    match snapshot.summary.get("operation").map(String::as_str) {
        _ if snapshot.summary.contains_key(ALTERED) => false,
        Some("replace") => true,
        Some("append") if let Some(added) = snapshot.count("added-data-files") => added == 0,
        // Other engines leave out a count of zero, but so may a writer that counts nothing.
        Some("append") => {
            let parent = snapshot.parent_snapshot_id.and_then(|id| table.snapshot_by_id(id));
            let before = parent.and_then(|parent| parent.count("total-data-files"));
            before.is_some() && before == snapshot.count("total-data-files")
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Each snapshot is given by its id, its parent's, its operation and how many files it adds. The last is current.
    fn table(snapshots: &[(i64, Option<i64>, &str, u64)]) -> TableMetadata {
        let snapshot = |(id, parent, operation, files): &(i64, Option<i64>, &str, u64)| {
            json!({
                "snapshot-id": id, "parent-snapshot-id": parent, "sequence-number": id, "timestamp-ms": 1,
                "manifest-list": "/t/list", "summary": {"operation": operation, "added-data-files": files.to_string()},
            })
        };
        let table = json!({
            "format-version": 2, "table-uuid": "t", "location": "/t", "last-updated-ms": 1,
            "last-sequence-number": 9, "last-column-id": 0, "current-schema-id": 0, "default-spec-id": 0,
            "schemas": [{"type": "struct", "schema-id": 0, "fields": []}],
            "partition-specs": [{"spec-id": 0, "fields": []}],
            "snapshots": Vec::from_iter(snapshots.iter().map(snapshot)),
            "current-snapshot-id": snapshots.last().map(|it| it.0),
        });
        serde_json::from_str(&table.to_string()).unwrap()
    }

    #[test]
    fn only_an_unbroken_line_of_compactions_and_empty_appends_keeps_the_rows() {
        let first = (1, None, "append", 1);
        for (snapshots, read, is_same) in [
            (&[][..], None, true),
            (&[first], None, false),
            (&[first], Some(1), true),
            (&[first, (2, Some(1), "replace", 1), (3, Some(2), "append", 0)], Some(1), true),
            (&[first, (2, Some(1), "append", 1), (3, Some(2), "replace", 1)], Some(1), false),
            (&[first, (2, Some(1), "delete", 0)], Some(1), false),
            (&[first, (2, Some(1), "overwrite", 0)], Some(1), false),
            // A rollback, an expired step, and a cycle.
            (&[first], Some(2), false),
            (&[first, (3, Some(2), "replace", 1)], Some(1), false),
            (&[first, (2, Some(2), "replace", 1)], Some(1), false),
        ] {
            assert_eq!(has_rows_of(&table(snapshots), read), is_same, "{snapshots:?} since {read:?}");
        }
    }
}
