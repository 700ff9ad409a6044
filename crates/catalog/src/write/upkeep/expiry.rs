//! `expire_snapshots`: which snapshots leave the table.
//!
//! The intent names the *candidates*, which were old enough when the statement was planned. So the snapshot that was
//! current then, and all later ones, are safe, and whoever takes the statement over knows whose files to purge. Each round
//! of the commit removes those candidates that nothing needs by then.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use holdfast_commit::is_private;
use holdfast_iceberg::ListSource;
use holdfast_protocol::ErrorCode;
use holdfast_tables::error::Result;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Switches;
use super::gaps::GAP_TAG;
use crate::iceberg::{ManifestList, Snapshot, TableMetadata, Update};
use crate::write::gate::{InUse, LiveWrite};
use crate::write::{Files, Operation};

const LEAST_KEPT: &str = "history.expire.min-snapshots-to-keep";
/// An older receipt has been left behind for good, and is removed with its snapshot.
const RECEIPT_LIFE: Duration = Duration::from_hours(24);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Expiry {
    pub retention: Duration,
    retain_last: Option<usize>,
    /// That of the table, where the files that wait for their deletion are listed. Empty if an earlier release planned it.
    #[serde(default)]
    pub(super) location: String,
    pub(super) candidates: Vec<Candidate>,
    /// For an automatic one, the options of its catalog.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    switches: Option<Switches>,
    /// Each try finds this out anew.
    #[serde(skip)]
    pub(super) in_use: Option<Arc<InUse>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Candidate {
    pub id: i64,
    pub manifest_list: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub manifests: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub statistics: Vec<String>,
}

impl Candidate {
    pub fn list(&self) -> ListSource {
        ListSource::of(&self.manifest_list, self.manifests.as_deref())
    }
}

impl Expiry {
    /// `None` if no snapshot is old enough.
    pub(super) fn new(table: &TableMetadata, retention: Duration, retain_last: Option<usize>) -> Option<Self> {
        let location = table.location().to_owned();
        let mut expiry =
            Self { retention, retain_last, location, candidates: Vec::new(), switches: None, in_use: None };
        // This clock only proposes, and may be behind the table's last commit. The commit decides by that of the storage.
        let retained = expiry.retained(table, chrono::Utc::now().timestamp_millis().max(table.last_updated_ms()));
        for snapshot in table.snapshots().filter(|it| !retained.contains(&it.snapshot_id)) {
            let (id, manifest_list) = (snapshot.snapshot_id, snapshot.manifest_list.clone());
            let statistics = table.statistics_files().filter(|it| it.0 == id).map(|it| it.1.to_owned()).collect();
            expiry.candidates.push(Candidate { id, manifest_list, manifests: snapshot.manifests.clone(), statistics });
        }
        (!expiry.candidates.is_empty()).then_some(expiry)
    }

    pub(super) fn automatic(table: &TableMetadata, switches: Switches) -> Option<Self> {
        Some(Self { switches: Some(switches), ..Self::new(table, switches.snapshot_age(table)?, None)? })
    }

    pub fn is_automatic(&self) -> bool {
        self.switches.is_some()
    }

    /// An automatic one heeds its table's properties as they are at the commit. `None` if those have turned it off.
    pub(super) fn retention_in(&self, table: &TableMetadata) -> Option<Duration> {
        self.switches.map_or(Some(self.retention), |it| Some(it.snapshot_age(table)?.max(self.retention)))
    }

    pub(super) async fn snapshots_to_remove(
        &self,
        files: Files<'_>,
        table: &TableMetadata,
        now_ms: i64,
    ) -> Result<BTreeSet<i64>> {
        spare_witnesses(files, table, self.unneeded(table, now_ms)).await
    }

    fn unneeded(&self, table: &TableMetadata, now_ms: i64) -> BTreeSet<i64> {
        let mut needed = self.retained(table, now_ms);
        let in_use = self.in_use.clone().unwrap_or_default();
        let of_writes = in_use.writes.iter().flat_map(|write| history_of(write, table));
        needed.extend(with_descendants(table, of_writes.chain(in_use.snapshots.iter().copied()).collect()));
        let candidates = self.candidates.iter().map(|candidate| candidate.id);
        candidates.filter(|id| table.snapshot_by_id(*id).is_some() && !needed.contains(id)).collect()
    }

    /// What Iceberg's rules keep: young snapshots, those of tags, and the latest of each branch. A tag that is a write's
    /// receipt is about to be removed, so its descendants stay too.
    fn retained(&self, table: &TableMetadata, now_ms: i64) -> HashSet<i64> {
        let is_younger =
            |it: &Snapshot, age_ms: u128| i128::from(now_ms) - i128::from(it.timestamp_ms) < age_ms as i128;
        let retention_ms = self.retention_in(table).map_or(u64::MAX.into(), |it| it.as_millis());
        let young = table.snapshots().filter(|it| is_younger(it, retention_ms));
        let mut retained: HashSet<_> = young.map(|it| it.snapshot_id).collect();
        if self.is_automatic() {
            let is_recent = |at_ms: i64| i128::from(now_ms) - i128::from(at_ms) < retention_ms as i128;
            retained.extend(superseded_ms(table).into_iter().filter(|(_, at_ms)| is_recent(*at_ms)).map(|it| it.0));
        }
        let receipts = table.references().filter(|(name, _)| is_private(name)).map(|(_, it)| it.snapshot_id);
        let is_recent = |id: &i64| table.snapshot_by_id(*id).is_some_and(|it| is_younger(it, RECEIPT_LIFE.as_millis()));
        retained.extend(with_descendants(table, receipts.filter(is_recent).collect()));
        let default_least = self.retain_last.or_else(|| table.property(LEAST_KEPT)?.parse().ok()).unwrap_or(1);
        let main = table.current_snapshot_id().map(|id| table.main_at(id));
        let of_users = table.references().filter(|(name, _)| !is_private(name) && *name != GAP_TAG);
        for reference in of_users.map(|(_, it)| it).chain(&main) {
            retained.insert(reference.snapshot_id);
            if reference.is_branch() {
                let least = reference.limit("min-snapshots-to-keep").map_or(default_least, |it| it as usize);
                let age_ms = reference.limit("max-snapshot-age-ms").unwrap_or(0);
                let ancestors = table.ancestors(reference.snapshot_id).enumerate();
                let kept = ancestors.take_while(|(newer, it)| *newer < least || is_younger(it, age_ms.into()));
                retained.extend(kept.map(|(_, it)| it.snapshot_id));
            }
        }
        retained
    }
}

/// When each snapshot last ceased to be the current one. A job counts its age from then. By the time of its commit, the last
/// state of a table that had been idle would go seconds after a `DELETE`, and nobody could look at it or roll back.
pub(super) fn superseded_ms(table: &TableMetadata) -> HashMap<i64, i64> {
    table.history().iter().tuple_windows().map(|(it, next)| (it.snapshot_id, next.timestamp_ms)).collect()
}

/// A snapshot that is spared for a short while stays an ancestor of the current one, so that it leaves no [gap](super::gaps).
fn with_descendants(table: &TableMetadata, mut ids: HashSet<i64>) -> HashSet<i64> {
    let children = table.snapshots().filter_map(|it| Some((it.parent_snapshot_id?, it.snapshot_id))).into_group_map();
    let mut unvisited = Vec::from_iter(ids.iter().copied().filter(|id| table.snapshot_by_id(*id).is_some()));
    while let Some(id) = unvisited.pop() {
        unvisited.extend(children.get(&id).into_iter().flatten().filter(|child| ids.insert(**child)));
    }
    ids
}

/// The snapshots from the earliest that a write has seen on. It validates against those, its own receipt may be among them,
/// and if one is missing it cannot prove that it was never made.
fn history_of(live: &LiveWrite, table: &TableMetadata) -> Vec<i64> {
    let Operation::Write(write) = &live.intent.operation else { return Vec::new() };
    let order = |it: &Arc<Snapshot>| (it.sequence_number.unwrap_or(0), it.timestamp_ms);
    let pinned = live.snapshots.iter().filter_map(|id| table.snapshot_by_id(*id)).map(Some);
    // `None` comes before all snapshots.
    let planned_on = write.main.and_then(|id| table.snapshot_by_id(id));
    let earliest = pinned.chain([planned_on]).map(|it| it.map(order)).min().flatten();
    let since = table.snapshots().filter(|it| Some(order(it)) >= earliest);
    since.map(|it| it.snapshot_id).chain(write.base.restored_snapshot()).collect()
}

/// Some manifest lists can be shown to be complete only by their ancestors' lists. Those ancestors stay, or the snapshot
/// could no longer be read.
async fn spare_witnesses(files: Files<'_>, table: &TableMetadata, mut ids: BTreeSet<i64>) -> Result<BTreeSet<i64>> {
    let after = table.updated(&[Update::RemoveSnapshots { snapshot_ids: ids.clone() }], None)?;
    for snapshot in after.snapshots() {
        if !snapshot.parent_snapshot_id.is_some_and(|parent| ids.contains(&parent)) {
            continue;
        }
        let is_readable =
            async |table| match ManifestList::read_briefly(files.storage, table, snapshot, |file| files.address(file))
                .await
            {
                Err(error) if matches!(error.code, ErrorCode::CorruptFile | ErrorCode::SnapshotGone) => Ok(false),
                read => read.map(|_| true),
            };
        if !is_readable(&after).await? && is_readable(table).await? {
            table.ancestors(snapshot.snapshot_id).for_each(|ancestor| _ = ids.remove(&ancestor.snapshot_id));
        }
    }
    Ok(ids)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// One line of the snapshots 1 to 9, each made at the time of its number.
    fn table(refs: Value) -> TableMetadata {
        let snapshot = |id: i64| json!({"snapshot-id": id, "parent-snapshot-id": id - 1, "sequence-number": id, "timestamp-ms": id, "manifest-list": "list"});
        let table = json!({
            "format-version": 2, "table-uuid": "t", "location": "/t", "last-updated-ms": 9,
            "last-sequence-number": 9, "last-column-id": 0, "current-schema-id": 0, "default-spec-id": 0,
            "schemas": [{"type": "struct", "schema-id": 0, "fields": []}],
            "partition-specs": [{"spec-id": 0, "fields": []}],
            "snapshots": Vec::from_iter((1..=9).map(snapshot)), "current-snapshot-id": 9, "refs": refs,
        });
        serde_json::from_str(&table.to_string()).unwrap()
    }

    fn kept(table: &TableMetadata, retention_ms: u64, retain_last: Option<usize>, in_use: InUse) -> Vec<i64> {
        let expiry = Expiry::new(table, Duration::from_millis(retention_ms), retain_last).unwrap();
        let removed = Expiry { in_use: Some(in_use.into()), ..expiry }.unneeded(table, 10);
        (1..=9).filter(|id| !removed.contains(id)).collect()
    }

    #[test]
    fn young_snapshots_tags_and_the_ends_of_branches_stay() {
        assert_eq!(kept(&table(json!({})), 0, None, InUse::default()), [9]);
        assert_eq!(kept(&table(json!({})), 3, None, InUse::default()), [8, 9]);
        let refs = json!({"tag": {"snapshot-id": 2, "type": "tag"}, "branch": {"snapshot-id": 5, "type": "branch"}});
        assert_eq!(kept(&table(refs), 0, Some(2), InUse::default()), [2, 4, 5, 8, 9]);
        let refs = json!({
            "main": {"snapshot-id": 9, "type": "branch", "max-snapshot-age-ms": 4},
            "branch": {"snapshot-id": 3, "type": "branch", "min-snapshots-to-keep": 2},
        });
        assert_eq!(kept(&table(refs), 0, None, InUse::default()), [2, 3, 7, 8, 9]);
    }

    #[test]
    fn what_is_spared_for_a_reader_or_a_receipt_stays_an_ancestor() {
        let in_use = InUse { snapshots: [0, 6].into(), writes: Vec::new() };
        assert_eq!(kept(&table(json!({})), 0, None, in_use), [6, 7, 8, 9]);
        let refs = json!({holdfast_commit::private_mark(&"0".repeat(32)): {"snapshot-id": 7, "type": "tag"}});
        let table = table(refs);
        assert_eq!(kept(&table, 0, None, InUse::default()), [7, 8, 9]);
        let expiry = Expiry::new(&table, Duration::ZERO, None).unwrap();
        assert_eq!(expiry.retained(&table, 10 + RECEIPT_LIFE.as_millis() as i64), [9].into());
    }

    #[test]
    fn a_writer_keeps_all_snapshots_since_the_first_that_it_saw() {
        let intent = json!({
            "token": "", "catalog": "", "schema": "", "name": "", "position": 0, "is_lenient": false,
            "operation": {"Write": {
                "uuid": "t", "base": "Append", "folder": "", "main": 7,
                "schema": {"type": "struct", "schema-id": 0, "fields": []}, "spec": {"spec-id": 0, "fields": []},
            }},
        });
        for (snapshots, expected) in [(vec![], vec![7, 8, 9]), (vec![6, 77], vec![6, 7, 8, 9])] {
            let intent = serde_json::from_value(intent.clone()).unwrap();
            let writes = vec![LiveWrite { intent, snapshots, age: Duration::ZERO }];
            assert_eq!(kept(&table(json!({})), 0, None, InUse { snapshots: [].into(), writes }), expected);
        }
    }
}
