//! `rollback_to_snapshot`: gives a table the rows of any snapshot that it still has. Its columns stay as they are.

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::Result;
use iceberg::spec::{MAIN_BRANCH, NestedFieldRef, Schema};

use crate::iceberg::{ManifestList, Snapshot, TableMetadata, Update};
use crate::write::definition::invalid;
use crate::write::evolution::fields_within;
use crate::write::{Files, Intent};

pub fn check_target(intent: &Intent, table: &TableMetadata, id: i64) -> Result<()> {
    let snapshot = table.snapshot_by_id(id).ok_or_else(|| invalid(format!("'{intent}' has no snapshot {id}")))?;
    check_not_null(intent, table, snapshot)
}

/// A `CREATE OR REPLACE` may have made a column `NOT NULL` since the snapshot. Queries rely on that, and would answer wrongly.
fn check_not_null(intent: &Intent, table: &TableMetadata, snapshot: &Snapshot) -> Result<()> {
    let (then, now) = (snapshot.schema_id.and_then(|id| table.schema_by_id(id)), table.current_schema());
    let id = then.and_then(|then| newly_required(then, now.as_struct().fields()));
    match id.and_then(|id| now.name_by_field_id(id)) {
        Some(column) => Err(invalid(format!(
            "column '{column}' of '{intent}' is NOT NULL, and the rows of snapshot {} may lack it; \
            use ALTER COLUMN ... DROP NOT NULL first",
            snapshot.snapshot_id
        ))),
        None => Ok(()),
    }
}

/// The id of a required field, among or within `fields`, that may be NULL in rows which were written under `then`.
fn newly_required(then: &Schema, fields: &[NestedFieldRef]) -> Option<i32> {
    fields.iter().find_map(|field| match then.field_by_id(field.id) {
        None => (field.required && field.initial_default.is_none()).then_some(field.id),
        Some(earlier) if field.required && !earlier.required => Some(field.id),
        Some(_) => newly_required(then, &fields_within(&field.field_type)),
    })
}

/// The update that makes the snapshot current. It does not read the current one, which may be damaged.
pub async fn move_main(files: Files<'_>, intent: &Intent, table: &TableMetadata, id: i64) -> Result<Update> {
    let snapshot = table.snapshot_by_id(id).ok_or_else(|| intent.conflict("had that snapshot expired"))?;
    check_not_null(intent, table, snapshot)?;
    match ManifestList::read(files.storage, table, snapshot, |file| files.address(file)).await {
        Ok(_) => Ok(Update::SetSnapshotRef { ref_name: MAIN_BRANCH.into(), reference: table.main_at(id) }),
        // No later try would find it.
        Err(error) if error.code == ErrorCode::SnapshotGone => {
            Err(QueryError { code: ErrorCode::CorruptFile, ..error })
        }
        Err(error) => Err(error),
    }
}
