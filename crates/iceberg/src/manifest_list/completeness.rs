//! Checks that a manifest list has not been truncated.
//!
//! Avro has no mark at its end, and Iceberg records neither the length nor a checksum of a list. A list that is cut
//! between two blocks therefore still parses, as a list of fewer manifests. These rules apply, in order:
//!
//! 1. A list that ends in its writer's final block is complete.
//! 2. A list with fewer files than its snapshot's totals is truncated, unless its ancestors show the totals to be wrong.
//! 3. A list with just as many is complete.
//! 4. The list of an append is truncated if it has fewer files than its parent's list and its own additions.
//! 5. A list is [`Unverified`] if it ends in a full block, and nothing accounts for files of its parent's that it lacks.
//! 6. A list is accepted if it has a manifest of its own snapshot, or is not empty and has as many files as its parent's.
//! 7. Any other list is [`Unverified`].
//!
//! Rule 6 is no proof. It is there because DuckDB 1.4 records no totals, and nor do most writers that come after it.
//! See journal/truncated-manifest-lists.md.

use std::iter::successors;

use bytes::Bytes;
use futures::{StreamExt, stream};
use holdfast_protocol::ErrorCode::{CorruptFile, NotSupported, PermissionDenied, SnapshotGone, StoreUnavailable};
use holdfast_store::Address;
use holdfast_tables::error::{Parsed, Result, corrupt, decoding};
use holdfast_tables::off_thread::off_thread_for_a_while;
use holdfast_tables::storage::Storage;
use iceberg::spec::ManifestFile;

use super::{ListSource, ManifestList};
use crate::avro::Container;
use crate::{Snapshot, TableMetadata};

const CONCURRENT_ANCESTORS: usize = 8;
/// Half of the block of Avro's library for C, which is the smallest that any writer is known to use.
const BELOW_DUCKDBS_BLOCK_BYTES: usize = 8_000;

/// What to do with a manifest list that nothing shows to be either complete or truncated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Unverified {
    Refuse,
    Trust,
}

/// The names under which a snapshot's summary counts one kind of file.
#[derive(Clone, Copy)]
struct Counter {
    total: &'static str,
    added: &'static str,
    removed: &'static str,
}

const DATA: Counter = Counter { total: "total-data-files", added: "added-data-files", removed: "deleted-data-files" };
const DELETES: Counter =
    Counter { total: "total-delete-files", added: "added-delete-files", removed: "removed-delete-files" };

impl Counter {
    /// Applies the changes that a snapshot records to its parent's count.
    fn after(self, snapshot: &Snapshot, before: u64) -> u64 {
        let [added, removed] = [self.added, self.removed].map(|name| snapshot.count(name).unwrap_or(0));
        before.saturating_add(added).saturating_sub(removed)
    }
}

impl ManifestList {
    /// Reads a snapshot's list, and refuses one that is truncated or unverified.
    pub async fn read(
        storage: &Storage,
        table: &TableMetadata,
        snapshot: &Snapshot,
        locate: impl Fn(&str) -> Result<Address>,
    ) -> Result<Self> {
        Self::read_with(storage, table, snapshot, locate, Unverified::Refuse).await
    }

    /// Like [`Self::read`], for a caller that soon drops the list. It does not count against that caller's memory.
    pub async fn read_briefly(
        storage: &Storage,
        table: &TableMetadata,
        snapshot: &Snapshot,
        locate: impl Fn(&str) -> Result<Address>,
    ) -> Result<Self> {
        Self::verified(History { storage, table, snapshot, locate, is_kept: false }, Unverified::Refuse).await
    }

    /// Reads a snapshot's list, and refuses one that is truncated.
    pub async fn read_with(
        storage: &Storage,
        table: &TableMetadata,
        snapshot: &Snapshot,
        locate: impl Fn(&str) -> Result<Address>,
        unverified: Unverified,
    ) -> Result<Self> {
        Self::verified(History { storage, table, snapshot, locate, is_kept: true }, unverified).await
    }

    async fn verified(history: History<'_, impl Fn(&str) -> Result<Address>>, unverified: Unverified) -> Result<Self> {
        let snapshot = history.snapshot;
        let list = history.list_of(snapshot).await?;
        if list.ends_in_final_block {
            return Ok(list);
        }
        let url = (history.locate)(&snapshot.manifest_list)?.to_string();
        for counter in [DATA, DELETES] {
            if let Err(error) = list.require(counter, snapshot.count(counter.total).unwrap_or(0), &url)
                && !history.explains_shortfall(&list, counter).await?
            {
                return Err(error);
            }
        }
        if list.matches_totals(snapshot) {
            return Ok(list);
        }

        let parent = match history.parent_of(snapshot) {
            Some(parent) => history.surviving_list_of(parent).await,
            None => Ok(None),
        };
        let needs_parent = unverified == Unverified::Refuse
            && !list.manifests.iter().any(|manifest| manifest.added_snapshot_id == snapshot.snapshot_id);
        let may_be_cut = unverified == Unverified::Refuse && list.ends_in_full_block;
        let parent = match parent {
            Err(error) if error.code == StoreUnavailable && !needs_parent && !may_be_cut => None,
            other => other?,
        };
        let least =
            |counter: Counter| counter.after(snapshot, parent.as_ref().and_then(|it| it.count(counter)).unwrap_or(0));
        let has_parents_files = [DATA, DELETES].into_iter().try_for_each(|it| list.require(it, least(it), &url));
        if snapshot.summary.get("operation").is_some_and(|it| it == "append") {
            has_parents_files.clone()?;
        }
        let shows_cut = may_be_cut && parent.as_ref().is_some_and(|it| !list.accounts_for(it, snapshot));
        if shows_cut || needs_parent && (parent.is_none() || has_parents_files.is_err() || list.manifests.is_empty()) {
            let reason = "it may be cut short, as neither its snapshot's totals nor its parent show that it is complete; \
                          to read the table as it is, start the coordinators with --trust-manifest-lists CATALOG";
            return Err(corrupt(url, reason));
        }
        Ok(list)
    }

    /// Decodes a list, and checks it against its snapshot's totals alone.
    pub fn parse(file: &Bytes, snapshot: &Snapshot, url: &str) -> Result<Self> {
        let list = decoding(url, || Self::decode(file, snapshot))?;
        if !list.ends_in_final_block {
            for counter in [DATA, DELETES] {
                list.require(counter, snapshot.count(counter.total).unwrap_or(0), url)?;
            }
        }
        Ok(list)
    }

    /// The number of live files, which a list of version 1 need not record.
    fn count(&self, counter: Counter) -> Option<u64> {
        Self::totals(&self.manifests).find_map(|(total, count)| (total == counter.total).then_some(count))
    }

    /// Fails if the list is known to have fewer files than `expected`.
    fn require(&self, counter: Counter, expected: u64, url: &str) -> Result<()> {
        let Some(found) = self.count(counter).filter(|found| *found < expected) else { return Ok(()) };
        let (total, remedy) = (counter.total, "restore it, or roll the table back to an earlier snapshot");
        Err(corrupt(url, format!("it lists {found} of its snapshot's {expected} {total}; {remedy}")))
    }

    /// Whether each file of the parent's list may have been kept, marked as deleted, or counted as removed.
    fn accounts_for(&self, parent: &Self, snapshot: &Snapshot) -> bool {
        let sum = |counts: [Option<u32>; 2]| counts.into_iter().flatten().map(u64::from).sum::<u64>();
        let live = |it: &ManifestFile| sum([it.added_files_count, it.existing_files_count]);
        let inherited = |it: &ManifestFile| match it.added_snapshot_id == snapshot.snapshot_id {
            true => sum([it.existing_files_count, it.deleted_files_count]),
            false => live(it),
        };
        let removed = [DATA, DELETES].iter().filter_map(|it| snapshot.count(it.removed)).fold(0, u64::saturating_add);
        self.manifests.iter().map(inherited).fold(removed, u64::saturating_add)
            >= parent.manifests.iter().map(live).sum()
    }

    /// How many files the snapshot's total counts beyond those of the list.
    fn shortfall(&self, snapshot: &Snapshot, counter: Counter) -> Option<u64> {
        snapshot.count(counter.total)?.checked_sub(self.count(counter)?)
    }

    fn matches_totals(&self, snapshot: &Snapshot) -> bool {
        let matches = |counter| self.shortfall(snapshot, counter) == Some(0);
        // Version 1 has no delete files, and without data files they do not matter.
        let deletes_matter = snapshot.sequence_number.unwrap_or(0) > 0 && self.count(DATA) != Some(0);
        matches(DATA) && (matches(DELETES) || !deletes_matter)
    }
}

/// Reads the lists of a snapshot and of its ancestors.
struct History<'a, Locate> {
    storage: &'a Storage,
    table: &'a TableMetadata,
    snapshot: &'a Snapshot,
    locate: Locate,
    /// Whether the caller keeps the snapshot's own list.
    is_kept: bool,
}

impl<'a, Locate: Fn(&str) -> Result<Address>> History<'a, Locate> {
    fn parent_of(&self, snapshot: &Snapshot) -> Option<&'a Snapshot> {
        Some(self.table.snapshot_by_id(snapshot.parent_snapshot_id?)?)
    }

    async fn list_of(&self, snapshot: &Snapshot) -> Result<ManifestList> {
        if let ListSource::Inline(paths) = snapshot.list() {
            return ManifestList::of_inline(self.storage, paths, snapshot.snapshot_id, &self.locate).await;
        }
        let (address, owned) = ((self.locate)(&snapshot.manifest_list)?, snapshot.clone());
        let (file, store_clock) = self.storage.read_with_clock(&address).await?;
        let (list, charge) =
            off_thread_for_a_while(move || decoding(address, || ManifestList::decode(&file, &owned))).await?;
        // An ancestor's list is dropped at once, so it need not count against the memory for planning.
        if self.is_kept && snapshot.snapshot_id == self.snapshot.snapshot_id {
            charge.keep();
        }
        Ok(ManifestList { store_clock, ..list })
    }

    /// Reads an ancestor's list, unless it is gone or unreadable. A table is valid without it.
    async fn surviving_list_of(&self, ancestor: &Snapshot) -> Result<Option<ManifestList>> {
        match self.list_of(ancestor).await {
            Err(error) if matches!(error.code, SnapshotGone | CorruptFile | PermissionDenied | NotSupported) => {
                Ok(None)
            }
            other => other.map(Some),
        }
    }

    /// Whether the snapshot's total is too high by just the files that its list lacks.
    ///
    /// Writers compute a total from the parent's, so an error in one is inherited. That is proved by an ancestor whose
    /// list is complete and falls short by as much, if every snapshot since has carried the total forward. Equal
    /// shortfalls alone prove nothing, because a writer that appends to a truncated list carries the loss forward too.
    async fn explains_shortfall(&self, list: &ManifestList, counter: Counter) -> Result<bool> {
        let inherited_from = |child: &&'a Snapshot| {
            let parent = self.parent_of(child)?;
            (counter.after(child, parent.count(counter.total)?) == child.count(counter.total)?).then_some(parent)
        };
        // The bound ends a cycle of parents in damaged metadata.
        let ancestors =
            Vec::from_iter(successors(Some(self.snapshot), inherited_from).take(self.table.snapshots().len()).skip(1));
        let reads = Vec::from_iter(ancestors.iter().map(|ancestor| self.surviving_list_of(ancestor)));
        let mut lists = stream::iter(reads).buffered(CONCURRENT_ANCESTORS);
        for ancestor in &ancestors {
            let Some(earlier) = lists.next().await.transpose()?.flatten() else { break };
            if earlier.shortfall(ancestor, counter) != list.shortfall(self.snapshot, counter) {
                break;
            }
            if earlier.ends_in_final_block {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Whether the list's last block is shorter than its writer makes any but the final one.
///
/// Java's totals stay too high for good once it has deleted a file that was listed twice, and DuckDB's once it has
/// replaced a deletion vector. But they end a block early only at the end of the file. Java marks its files, and DuckDB
/// alone leaves out all of Iceberg's properties.
pub(super) fn ends_in_final_block(list: &Container, snapshot: &Snapshot) -> Parsed<bool> {
    const JAVAS_BLOCK_BYTES: usize = 64_000;
    /// DuckDB 1.5 writes a list as one block, and other Avro files as a block for each chunk of so many rows.
    const DUCKDBS_CHUNK_RECORDS: usize = 2048;
    let Some(part) = list.parts.last() else { return Ok(false) };
    let Some(last) = list.codec.expand(part)?.pop() else { return Ok(false) };
    if list.properties.contains_key("iceberg.schema") {
        return Ok(last.bytes.len() < JAVAS_BLOCK_BYTES);
    }
    let is_bare = snapshot.first_row_id.is_some() && list.properties.keys().all(|key| key.starts_with("avro."));
    let is_spelt_as_by_duckdb = (list.properties.get("avro.schema"))
        .is_some_and(|schema| String::from_utf8_lossy(schema).contains(r#""type":{"type":"string"}"#));
    let ends_in_no_chunk = is_spelt_as_by_duckdb && last.records != DUCKDBS_CHUNK_RECORDS;
    Ok(is_bare && (last.bytes.len() < BELOW_DUCKDBS_BLOCK_BYTES || ends_in_no_chunk))
}

/// Whether some writer would end a block at the size of the list's last.
pub(super) fn ends_in_full_block(list: &Container) -> Parsed<bool> {
    let Some(part) = list.parts.last() else { return Ok(false) };
    Ok(list.codec.expand(part)?.pop().is_some_and(|last| last.bytes.len() >= BELOW_DUCKDBS_BLOCK_BYTES))
}
