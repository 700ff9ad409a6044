//! `rollback_to_snapshot`: gives a table the rows of any snapshot that it still has. Its columns stay as they are.

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::Result;
use iceberg::spec::MAIN_BRANCH;

use crate::iceberg::{ManifestList, TableMetadata, Update};
use crate::write::definition::invalid;
use crate::write::{Files, Intent};

pub fn check_target(intent: &Intent, table: &TableMetadata, id: i64) -> Result<()> {
    table.snapshot_by_id(id).map(drop).ok_or_else(|| invalid(format!("'{intent}' has no snapshot {id}")))
}

/// The update that makes the snapshot current. It does not read the current one, which may be damaged.
pub async fn move_main(files: Files<'_>, intent: &Intent, table: &TableMetadata, id: i64) -> Result<Update> {
    let snapshot = table.snapshot_by_id(id).ok_or_else(|| intent.conflict("had that snapshot expired"))?;
    match ManifestList::read(files.storage, table, snapshot, |file| files.address(file)).await {
        Ok(_) => Ok(Update::SetSnapshotRef { ref_name: MAIN_BRANCH.into(), reference: table.main_at(id) }),
        // No later try would find it.
        Err(error) if error.code == ErrorCode::SnapshotGone => {
            Err(QueryError { code: ErrorCode::CorruptFile, ..error })
        }
        Err(error) => Err(error),
    }
}
