//! Keeps a gap in a table's history from misleading another engine's expiry.
//!
//! ```text
//! 1 (tagged) ── 2 (expired) ── 3 (current)
//! ```
//!
//! Before release 1.10, Iceberg's Java library takes snapshot 1 for one that was rolled back. Once the tag is dropped, it
//! deletes the files that 1 added, though 3 has them. It reasons so only in a table whose one reference is `main`, and
//! otherwise looks at what is reachable. So a table with a gap gets a tag of ours, for as long as the gap lasts.

use holdfast_iceberg::Reference;
use itertools::Itertools;

use crate::iceberg::{Snapshot, TableMetadata, Update};

/// It keeps no snapshot from our own expiry.
pub(super) const GAP_TAG: &str = "holdfast_history_gap";
/// In the summary of a snapshot that was added again after its expiry: the time that it had at first.
pub(super) const FIRST_COMMITTED: &str = "holdfast.first-committed-ms";

/// The update that sets, moves or removes the tag, if the table needs one.
pub(super) fn mark_gap(table: &TableMetadata) -> Option<Update> {
    let ref_name = GAP_TAG.to_owned();
    match snapshot_before_a_gap(table) {
        wanted if wanted == table.reference(GAP_TAG).map(|it| it.snapshot_id) => None,
        Some(id) => Some(Update::SetSnapshotRef { ref_name, reference: Reference::tag(id) }),
        None => Some(Update::RemoveSnapshotRef { ref_name }),
    }
}

/// The oldest snapshot, if a later one has lost its parent. One that never had a parent has inherited no file.
fn snapshot_before_a_gap(table: &TableMetadata) -> Option<i64> {
    let order = |it: &Snapshot| (!it.summary.contains_key(FIRST_COMMITTED), it.sequence_number, it.timestamp_ms);
    let roots =
        table.snapshots().filter(|it| it.parent_snapshot_id.is_none_or(|id| table.snapshot_by_id(id).is_none()));
    let mut roots = roots.sorted_by_key(|it| order(it));
    let oldest = roots.next()?;
    // Nothing says where in the history one that was added again belongs.
    let is_out_of_order = oldest.summary.contains_key(FIRST_COMMITTED);
    roots.any(|it| is_out_of_order || it.parent_snapshot_id.is_some()).then_some(oldest.snapshot_id)
}
