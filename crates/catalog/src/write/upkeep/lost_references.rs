//! Brings back a tag or a branch that a REST server has removed with an expired snapshot.
//!
//! The protocol has no condition against a reference that is made while the expiry's commit is on its way. The last version
//! of the table before that commit shows it. No file has been deleted by then, so its snapshot is added again, with its id
//! and its manifest list. Servers demand a new sequence number and time, which change no row: the list has the files' own.

use std::collections::HashSet;

use holdfast_commit::is_private;
use holdfast_iceberg::{ListSource, Reference};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::Result;

use super::gaps::{FIRST_COMMITTED, GAP_TAG, mark_gap};
use crate::iceberg::{ManifestList, Snapshot, TableMetadata, Update, read_metadata_for_a_while};
use crate::write::{Files, Intent, Operation, latest_writes};

pub struct LostReferences {
    references: Vec<(String, Reference, Snapshot)>,
    /// The last that has the first of them.
    metadata_file: String,
}

impl LostReferences {
    /// Those that the expiries among `writes`, and any later expiry, have cost `table`.
    pub async fn find(writes: &[&Intent], files: Files<'_>, table: &TableMetadata) -> Result<Option<Self>> {
        let is_through_rest = |it: &Intent| matches!(&it.operation, Operation::Write(write) if write.base.expires_snapshots() && write.base.adds_snapshot());
        let has_an_expiry = |version: &TableMetadata| writes.iter().any(|it| is_through_rest(it) && it.is_in(version));
        if !has_an_expiry(table) {
            return Ok(None);
        }
        let (mut later, mut found) = (table.clone(), None::<Self>);
        // A name that a later version has was given back, whatever has become of it since.
        let mut names: HashSet<_> = table.all_references().into_keys().chain([GAP_TAG.to_owned()]).collect();
        for entry in table.metadata_log().iter().rev() {
            let (earlier, _charge) =
                read_metadata_for_a_while(files.storage, &files.address(&entry.metadata_file)?).await?;
            // Other engines remove references on purpose, and no commit of ours does.
            let is_ours = latest_writes(&earlier).next() != latest_writes(&later).next();
            for (name, reference) in earlier.all_references() {
                let is_lost = names.insert(name.clone())
                    && is_ours
                    && !is_private(&name)
                    && later.snapshot_by_id(reference.snapshot_id).is_none();
                if let Some(snapshot) = earlier.snapshot_by_id(reference.snapshot_id).filter(|_| is_lost) {
                    let new = || Self { references: Vec::new(), metadata_file: entry.metadata_file.clone() };
                    found.get_or_insert_with(new).references.push((name, reference, Snapshot::clone(snapshot)));
                }
            }
            if !has_an_expiry(&earlier) {
                break;
            }
            later = earlier;
        }
        Ok(found)
    }

    pub fn lists(&self) -> Vec<ListSource> {
        self.references.iter().map(|(.., snapshot)| snapshot.list()).collect()
    }

    /// The updates that give them back to `table`.
    pub async fn updates(&self, files: Files<'_>, table: &TableMetadata) -> Result<Vec<Update>> {
        let timestamp_ms = files.now_ms(table).await?.max(table.last_updated_ms() + 1);
        let (mut updates, mut next) = (Vec::new(), table.clone());
        for (ref_name, reference, mut snapshot) in self.references.iter().cloned() {
            if next.snapshot_by_id(snapshot.snapshot_id).is_none() {
                snapshot.summary.entry(FIRST_COMMITTED.to_owned()).or_insert(snapshot.timestamp_ms.to_string());
                let (sequence_number, first_row_id) = (next.next_sequence_number(), next.next_row_id());
                let added_rows = first_row_id.map(|_| 0);
                snapshot = Snapshot { timestamp_ms, sequence_number, first_row_id, added_rows, ..snapshot };
                ManifestList::read_briefly(files.storage, table, &snapshot, |file| files.address(file)).await?;
                updates.push(Update::AddSnapshot { snapshot });
            }
            updates.push(Update::SetSnapshotRef { ref_name, reference });
            next = table.updated(&updates, None)?;
        }
        updates.extend(mark_gap(&next));
        Ok(updates)
    }

    /// For when they cannot be given back.
    pub fn error(&self) -> QueryError {
        let message = format!(
            "the catalog has removed the tag or branch '{}', which was made during the commit; \
             register {} as another table to read it",
            self.references[0].0, self.metadata_file
        );
        QueryError::new(ErrorCode::CommitConflict, message)
    }
}
