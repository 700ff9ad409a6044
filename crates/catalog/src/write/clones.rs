//! Keeps a cluster and its undeclared clone from deleting the files that the other is committing.
//!
//! A clone that has the same location, or was adopted as a move, carries on its original's writes. The two share only the
//! table's storage, so they exclude each other there, as in Dekker's algorithm. Each writes first and looks second:
//!
//! | | writes | then looks for | and if it finds one |
//! |---|---|---|---|
//! | A commit | its manifest list | a marker | fails with `COMMIT_CONFLICT` |
//! | A collector | a *marker*, an empty file in the write's folder | a list of the other cluster's | deletes nothing |
//!
//! A list is named for the coordinator that prepared the write. So this cannot tell apart clones that were made later than that.

use bytes::Bytes;
use holdfast_protocol::NodeId;
use holdfast_tables::error::Result;
use itertools::Itertools;
use object_store::path::Path;
use xxhash_rust::xxh3::xxh3_128;

use super::{Base, Intent, TableWrite, Whereabouts, manifests};
use crate::Catalog;

const MARKER: &str = "_collecting-";

pub(super) fn is_marker(file: &Path) -> bool {
    file.filename().is_some_and(|name| name.starts_with(MARKER))
}

/// The start of the name of each manifest list that a commit writes.
pub(super) fn list_stem(snapshot_id: i64, prepared_by: Option<NodeId>) -> String {
    format!("snap-{snapshot_id}{}", prepared_by.map(|node| format!("-{node}")).unwrap_or_default())
}

/// Which of a write's manifest lists this cluster can have written, according to its ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnLists {
    /// The write was never prepared.
    None,
    PreparedBy(NodeId),
    /// The write has been made, so that no clone can commit it, or the ledger does not say who prepared it.
    All,
}

impl OwnLists {
    /// Whether the file is a list of this snapshot that another cluster has written.
    fn excludes(self, snapshot_id: i64, name: &str) -> bool {
        let after = |prepared_by| name.strip_prefix(&list_stem(snapshot_id, prepared_by))?.strip_prefix('-');
        after(None).is_some_and(|rest| match self {
            Self::None => true,
            // Some stored lists name no node.
            Self::PreparedBy(node) => rest.contains('-') && after(Some(node)).is_none(),
            Self::All => false,
        })
    }
}

impl Catalog {
    /// Whether a clone may be about to commit the write. If not, none can while the marker stands, which is added to `markers`.
    pub(super) async fn may_clone_commit(
        &self,
        intent: &Intent,
        write: &TableWrite,
        own: OwnLists,
        garbage: &[Path],
        markers: &mut Vec<Path>,
    ) -> Result<bool> {
        if garbage.is_empty() || own == OwnLists::All {
            return Ok(false);
        }
        let storage = &self.readers.storage;
        let table = match (self.writable(&intent.catalog)?.whereabouts(intent, write, storage).await?, &write.base) {
            (Whereabouts::Here(table), _) if !intent.is_in(&table) => table,
            (Whereabouts::Nowhere, Base::New(staged)) => staged.clone(),
            _ => return Ok(false),
        };
        // Sweeps of the same files share a marker. Its ending is for a bucket that takes only a table's kinds of file.
        let digest = xxh3_128(garbage.iter().sorted().join(" ").as_bytes());
        let (files, marker) = (write.files(storage), format!("{}/{MARKER}{digest:032x}.parquet", write.folder));
        let path = files.address(&marker)?.path;
        if !markers.contains(&path) {
            markers.push(path);
            // Storage that is full must still be collected, and takes no commit either.
            if let Err(error) = files.put(&marker, Bytes::new()).await {
                tracing::debug!(%error, folder = write.folder, "files are collected without a marker");
            }
        }
        let found = storage.descendants(&files.address(&manifests::folder(&table))?).await?;
        Ok(found
            .iter()
            .filter_map(|file| file.location.filename())
            .any(|name| own.excludes(intent.snapshot_id(), name)))
    }
}

#[test]
fn a_list_is_a_clones_unless_this_cluster_may_have_written_it() {
    let [ours, theirs] = [0xab, 0xabc].map(|number| NodeId::new(holdfast_protocol::Role::Coordinator, number));
    let lists = [(7, Some(ours)), (7, Some(theirs)), (7, None), (77, Some(theirs))];
    let names = lists.map(|(snapshot_id, node)| format!("{}-c0ffee.avro", list_stem(snapshot_id, node)));
    let excluded = |own: OwnLists| names.each_ref().map(|name| own.excludes(7, name));
    assert_eq!(excluded(OwnLists::None), [true, true, true, false]);
    assert_eq!(excluded(OwnLists::PreparedBy(ours)), [false, true, false, false]);
}
