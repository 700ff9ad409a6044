//! Keeps a write's files from being deleted while any cluster may still commit them.
//!
//! A ledger that says "this write has failed" speaks only for its own cluster. A clone may carry on the same write, and
//! neither knows of the other. They share only the table's storage, so the rule is kept there:
//!
//! **A manifest list is a lease on its write's files and private names. Nothing is deleted while one is held.**
//!
//! A lease ends [`LEASE`] after its list was written, by the storage's clock, and no commit is sent after half that
//! time. But a request can be held up for any time, so on a table that exists the lease also lasts until `main` has moved.
//! It ends sooner if the coordinator that holds it has itself ended the write. An earlier owner's does not, because
//! an owner that one ledger has given up may be alive in the other cluster.
//!
//! Taking a lease and deleting exclude each other as in Dekker's algorithm. Each side writes first and looks second:
//!
//! | | writes | then looks for | and if it finds one |
//! |---|---|---|---|
//! | A commit | its manifest list | a marker, or a missing file | fails with `COMMIT_CONFLICT` |
//! | A collector | a *marker*, an empty file in the write's folder | a lease | deletes nothing yet |

use std::time::{Instant, SystemTime};

use bytes::Bytes;
use chrono::{DateTime, Utc};
use holdfast_commit::LEASE;
use holdfast_protocol::{ErrorCode, NodeId, QueryError};
use holdfast_tables::error::Result;
use holdfast_tables::storage::Storage;
use itertools::Itertools;
use object_store::path::Path;
use xxhash_rust::xxh3::xxh3_128;

use super::{Base, Files, TableWrite, manifests};
use crate::iceberg::TableMetadata;

const MARKER: &str = "_collecting-";

pub(super) fn is_marker(file: &Path) -> bool {
    file.filename().is_some_and(|name| name.starts_with(MARKER))
}

/// The start of the name of each manifest list that this owner writes.
pub(super) fn list_stem(snapshot_id: i64, owner: NodeId) -> String {
    format!("snap-{snapshot_id}-{owner}")
}

/// Whether the file is a manifest list of this snapshot, other than one of the owner that has ended the write.
fn is_lease(name: &str, snapshot_id: i64, ended_by: Option<NodeId>) -> bool {
    name.starts_with(&format!("snap-{snapshot_id}-"))
        && ended_by.is_none_or(|owner| !name.starts_with(&format!("{}-", list_stem(snapshot_id, owner))))
}

/// A lease as its holder sees it. It has two clocks, as the monotonic one stands still while a machine is suspended.
#[derive(Clone, Copy)]
pub(crate) struct Lease(Instant, SystemTime);

impl Lease {
    /// Must be called before the manifest list is written.
    pub fn begin() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    /// Fails once half the lease is over. The next try takes a new one, and checks the files again.
    pub fn check(self) -> Result<()> {
        if self.0.elapsed().max(self.1.elapsed().unwrap_or_default()) < LEASE / 2 {
            return Ok(());
        }
        Err(QueryError::new(ErrorCode::CatalogUnavailable, "the commit was held up for too long to be sent"))
    }
}

/// What a collector finds of the leases on a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Leases {
    None,
    Held,
    /// Their holders can send no more commits, but may have made one.
    Expired,
}

impl TableWrite {
    /// The marker for deleting these files. Sweeps of the same files share it, so markers do not pile up.
    pub(crate) fn marker(&self, garbage: &[Path]) -> String {
        // The ending is for a bucket that takes only a table's kinds of file.
        format!("{}/{MARKER}{:032x}.parquet", self.folder, xxh3_128(garbage.iter().sorted().join(" ").as_bytes()))
    }

    /// Looks for leases. Unless one is held it has also written the marker, so that nobody can take a new one.
    pub(crate) async fn close_leases(
        &self,
        storage: &Storage,
        marker: &str,
        table: &TableMetadata,
        snapshot_id: i64,
        ended_by: Option<NodeId>,
    ) -> Result<Leases> {
        let files = self.files(storage);
        // A marker would make the holder's next try fail.
        if self.leases(files, table, snapshot_id, ended_by).await? == Leases::Held {
            return Ok(Leases::Held);
        }
        files.put(marker, Bytes::new()).await?;
        self.leases(files, table, snapshot_id, ended_by).await
    }

    async fn leases(
        &self,
        files: Files<'_>,
        table: &TableMetadata,
        snapshot_id: i64,
        ended_by: Option<NodeId>,
    ) -> Result<Leases> {
        let mut lists = files.manifest_lists_in(&files.address(&manifests::folder(table))?).await?;
        lists.retain(|file| file.location.filename().is_some_and(|name| is_lease(name, snapshot_id, ended_by)));
        let Some(latest) = lists.iter().map(|list| list.last_modified).max() else { return Ok(Leases::None) };
        // Storage tells its time only on what it has just stored. Another collector may be asking too.
        let probe = format!("{}/_clock-{:x}.parquet", self.folder, rand::random::<u64>());
        files.put(&probe, Bytes::new()).await?;
        let now = files.written_at(&probe).await;
        files.remove(&probe).await;
        let is_held = now? < latest + LEASE || self.could_still_apply(files, table, latest).await?;
        Ok(if is_held { Leases::Held } else { Leases::Expired })
    }

    /// Whether the table would take a commit that was made ready at this time, however late it came. Each is conditional
    /// on the snapshot that `main` was at.
    async fn could_still_apply(
        &self,
        files: Files<'_>,
        table: &TableMetadata,
        ready_at: DateTime<Utc>,
    ) -> Result<bool> {
        match table.current_snapshot().and_then(|it| it.list_file()) {
            _ if matches!(self.base, Base::New(_)) => Ok(false),
            Some(list) => Ok(files.written_at(list).await? <= ready_at),
            None => Ok(true),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_list_of_a_write_is_a_lease_but_those_of_the_owner_that_ended_it() {
        let [last, other] = [0xab, 0xabc].map(|number| NodeId::new(holdfast_protocol::Role::Coordinator, number));
        let stems = [list_stem(7, last), list_stem(7, other), "snap-7".to_owned(), list_stem(77, other)];
        let leases = |ended_by| stems.each_ref().map(|stem| is_lease(&format!("{stem}-c0ffee.avro"), 7, ended_by));
        assert_eq!(leases(None), [true, true, true, false]);
        assert_eq!(leases(Some(last)), [false, true, true, false]);
    }

    #[test]
    fn no_commit_is_sent_after_half_the_lease_though_the_machine_was_suspended() {
        let suspended_for = |time| Lease(Instant::now(), SystemTime::now() - time).check();
        assert!(suspended_for(LEASE / 4).is_ok());
        assert!(crate::write::will_pass(&suspended_for(LEASE / 2).unwrap_err()));
    }
}
