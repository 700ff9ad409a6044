//! `DELETE`, `UPDATE` and `MERGE`: a write that also deletes, and that checks what it read.
//!
//! `source` gives the statement its table's rows with their files and positions. `reads` records its scans in the
//! intent. At the commit, `validate` looks for conflicts with those, and `commit` lists the new deletes.

mod commit;
mod partition_filter;
mod reads;
mod source;
mod validate;

use std::sync::Arc;

use holdfast_iceberg::{Manifest, Metadata};
use holdfast_tables::error::Result;
use holdfast_tables::file::EntryId;
use iceberg::spec::{FormatVersion, ManifestFile};
use serde::{Deserialize, Serialize};

pub(super) use self::commit::RowCommitter;
use self::reads::RecordedRead;
pub(super) use self::source::{AddedColumns, pinned_target, stored_column};
pub(super) use self::validate::{Validator, may_apply};
use crate::iceberg::TableMetadata;

/// What a statement's changes rest on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RowChange {
    /// It decides between position delete files and deletion vectors.
    format_version: FormatVersion,
    /// The snapshot in which the statement finds the rows to change.
    pub snapshot: Option<i64>,
    reads: Vec<RecordedRead>,
}

impl RowChange {
    pub fn new(table: &TableMetadata) -> Self {
        Self { format_version: table.format_version(), snapshot: None, reads: Vec::new() }
    }

    /// Those of a manifest's files from which it may delete rows.
    pub fn may_change(
        &self,
        table: &Arc<Metadata>,
        listed: &ManifestFile,
        manifest: &Manifest,
    ) -> Result<Vec<EntryId>> {
        let mut found = Vec::new();
        for read in &self.reads {
            let kept = manifest.entries.iter().zip(read.scan(table).keep(listed, manifest)?);
            found.extend(kept.filter(|(_, keep)| *keep).map(|(entry, _)| entry.id));
        }
        Ok(found)
    }
}
