//! Which snapshot a table had at some time, or has under some name.

use std::sync::Arc;

use holdfast_connector::AsOf;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::Result;

use super::{Snapshot, TableMetadata};

pub fn snapshot_as_of<'a>(table: &'a TableMetadata, name: &str, as_of: &AsOf) -> Result<&'a Arc<Snapshot>> {
    let (found, wanted) = match as_of {
        AsOf::Snapshot(id) => (table.snapshot_by_id(*id), format!("snapshot {id}")),
        AsOf::Reference(reference) => (table.snapshot_for_ref(reference), format!("branch or tag '{reference:.100}'")),
        AsOf::Time(ms) => {
            let time = chrono::DateTime::from_timestamp_millis(*ms).map_or(ms.to_string(), |time| time.to_string());
            (current_at(table, *ms), format!("snapshot from {time} or before"))
        }
    };
    let message =
        || format!("the table {name} has no {wanted}; \"{name}$snapshots\" lists those that have not expired");
    found.ok_or_else(|| QueryError::new(ErrorCode::InvalidValue, message()))
}

/// It goes by the log and not by the snapshots' own times: one may have been rolled back, or be on another branch.
pub fn current_at(table: &TableMetadata, ms: i64) -> Option<&Arc<Snapshot>> {
    table.snapshot_by_id(table.history().iter().rfind(|entry| entry.timestamp_ms <= ms)?.snapshot_id)
}
