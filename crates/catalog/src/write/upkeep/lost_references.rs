//! Brings back a tag or a branch that a REST server has removed with an expired snapshot.
//!
//! The protocol has no condition against a reference that is made while the expiry's commit is on its way. The last version
//! of the table before that commit shows it. No file has been deleted by then, so its snapshot is added again, with its id
//! and its manifest list. Servers demand a new sequence number and time, which change no row: the list has the files' own.

use holdfast_commit::is_private;
use holdfast_iceberg::Reference;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::Result;

use super::gaps::{FIRST_COMMITTED, GAP_TAG, mark_gap};
use crate::iceberg::{ManifestList, Snapshot, TableMetadata, Update, read_metadata_for_a_while};
use crate::write::{Files, Intent};

pub(super) struct LostReferences {
    references: Vec<(String, Reference, Snapshot)>,
    /// The last that has them.
    metadata_file: String,
}

impl LostReferences {
    /// `table` has the commit of the expiry `intent`.
    pub async fn find(intent: &Intent, files: Files<'_>, table: &TableMetadata) -> Result<Option<Self>> {
        let mut later = table.all_references();
        for entry in table.metadata_log().iter().rev() {
            let metadata_file = entry.metadata_file.clone();
            let (earlier, _charge) = read_metadata_for_a_while(files.storage, &files.address(&metadata_file)?).await?;
            if intent.is_in(&earlier) {
                later = earlier.all_references();
                continue;
            }
            let mut lost = earlier.all_references();
            lost.retain(|name, _| !is_private(name) && name != GAP_TAG);
            lost.retain(|name, _| !later.contains_key(name) && table.reference(name).is_none());
            let with_snapshot = |(name, it): (String, Reference)| {
                earlier.snapshot_by_id(it.snapshot_id).map(|snapshot| (name, it, Snapshot::clone(snapshot)))
            };
            let references = Vec::from_iter(lost.into_iter().filter_map(with_snapshot));
            return Ok((!references.is_empty()).then_some(Self { references, metadata_file }));
        }
        Ok(None)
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
