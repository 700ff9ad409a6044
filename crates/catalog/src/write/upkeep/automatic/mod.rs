//! The procedures as the cluster's jobs run them: `optimize(automatic => true)` and the like.
//!
//! Such a statement takes its parameters from its table, and does nothing unless upkeep is turned on for that very table.
//! So whoever submits it need not be right about the table, and a stale job deletes nothing. See journal/automatic-upkeep.md.

mod due;
mod rivals;
mod switches;
pub(super) mod tiers;

use std::time::Duration;

use holdfast_connector::Automatic;
use itertools::Itertools;

pub use self::due::Assessment;
pub(crate) use self::switches::{AUTO_EXPIRY, AUTO_UPKEEP, Switches};
use super::MAX_SNAPSHOT_AGE;
use crate::iceberg::TableMetadata;
use crate::write::gate::allows_deletion;

/// For a table that names no age.
const USUAL_AGE: Duration = Duration::from_hours(7 * 24);
/// Every commit writes all snapshots again, so such a table keeps no more than this many for longer than [`LEAST_AGE`].
const MOST_SNAPSHOTS: usize = 1000;
const LEAST_AGE: Duration = Duration::from_hours(1);
/// An age of zero would ask for erasure, which deletes at once.
const SHORTEST_AGE: Duration = Duration::from_secs(1);

impl Switches {
    pub(super) fn allow(self, procedure: Automatic, table: &TableMetadata) -> bool {
        self.is_on(table) && (procedure != Automatic::Expiry || self.snapshot_age(table).is_some())
    }

    /// How old a snapshot must be for a job to expire it. `None` if no job may, as when the table's age is no number.
    pub(super) fn snapshot_age(self, table: &TableMetadata) -> Option<Duration> {
        if !self.expires(table) || !allows_deletion(table) {
            return None;
        }
        if let Some(ms) = table.property(MAX_SNAPSHOT_AGE) {
            return Some(Duration::from_millis(ms.parse().ok()?).max(SHORTEST_AGE));
        }
        let last_kept_ms =
            table.snapshots().map(|it| it.timestamp_ms).k_largest(MOST_SNAPSHOTS).nth(MOST_SNAPSHOTS - 1);
        let span = last_kept_ms.map(|ms| Duration::from_millis(table.last_updated_ms().abs_diff(ms)));
        Some(span.unwrap_or(USUAL_AGE).clamp(LEAST_AGE, USUAL_AGE))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// One line of snapshots, a commit every so many seconds.
    pub fn table(snapshots: i64, every_s: i64, properties: Value) -> TableMetadata {
        let snapshot = |id: i64| json!({"snapshot-id": id, "parent-snapshot-id": id - 1, "sequence-number": id, "timestamp-ms": id * every_s * 1000, "manifest-list": "list"});
        let table = json!({
            "format-version": 2, "table-uuid": "t", "location": "/t", "last-updated-ms": snapshots * every_s * 1000,
            "last-sequence-number": snapshots, "last-column-id": 0, "current-schema-id": 0, "default-spec-id": 0,
            "schemas": [{"type": "struct", "schema-id": 0, "fields": []}],
            "partition-specs": [{"spec-id": 0, "fields": []}], "properties": properties,
            "snapshots": Vec::from_iter((1..=snapshots).map(snapshot)), "current-snapshot-id": snapshots,
        });
        serde_json::from_str(&table.to_string()).unwrap()
    }

    #[test]
    fn a_table_without_an_age_keeps_a_week_or_a_thousand_snapshots_but_at_least_an_hour() {
        let age = |snapshots, every_s, properties| {
            let (_, switches) = Switches::split("warehouse:/w?auto_upkeep=true").unwrap();
            switches.snapshot_age(&table(snapshots, every_s, properties)).map(|it| it.as_secs())
        };
        assert_eq!(age(999, 5, json!({})), Some(7 * 86_400));
        assert_eq!(age(2000, 5, json!({})), Some(999 * 5));
        assert_eq!(age(2000, 1, json!({})), Some(3600));
        assert_eq!(age(2000, 1000, json!({})), Some(7 * 86_400));
        assert_eq!(age(2000, 5, json!({MAX_SNAPSHOT_AGE: "2592000000"})), Some(30 * 86_400));
        assert_eq!(age(2, 5, json!({MAX_SNAPSHOT_AGE: "10000"})), Some(10));
        for off in [json!({MAX_SNAPSHOT_AGE: "10s"}), json!({"gc.enabled": "false"}), json!({AUTO_UPKEEP: "false"})] {
            assert_eq!(age(2, 5, off), None);
        }
    }
}
