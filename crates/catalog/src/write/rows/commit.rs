//! What a change of rows does to a table's manifests, apart from adding its data files.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use holdfast_commit::validation::Conflict;
use holdfast_iceberg::{Entry, Metadata, Target, manifest_id};
use holdfast_plan::write::WrittenFile;
use holdfast_protocol::ErrorCode;
use holdfast_tables::error::{Result, internal};
use holdfast_tables::file::EntryId;
use holdfast_tables::storage::Storage;
use iceberg::spec::{DataContentType, ManifestContentType, ManifestFile, PartitionSpec};
use itertools::Itertools;

use super::RowChange;
use super::validate::Validator;
use crate::iceberg::TableMetadata;
use crate::write::manifests::{self, Format};
use crate::write::partitions::PartitionColumn;
use crate::write::removal::Remover;
use crate::write::summary::Summary;
use crate::write::{Files, Intent, TableWrite};

/// Lasts for all the rounds of one try.
pub struct RowCommitter<'a> {
    storage: Files<'a>,
    intent: &'a Intent,
    write: &'a TableWrite,
    validator: Option<Validator<'a>>,
    targets: BTreeMap<EntryId, Target>,
    /// Those of the write's delete files.
    manifests: Vec<ManifestFile>,
}

impl<'a> RowCommitter<'a> {
    pub fn new(storage: &'a Storage, intent: &'a Intent, write: &'a TableWrite) -> Self {
        let (validator, targets, manifests) = Default::default();
        Self { storage: write.files(storage), intent, write, validator, targets, manifests }
    }

    /// Fails if the change conflicts with another. Otherwise it returns the manifests that `current` has afterwards.
    pub async fn apply(
        &mut self,
        change: &RowChange,
        current: Arc<Metadata>,
        files: &[WrittenFile],
        remover: &mut Remover<'_>,
        summary: &mut Summary,
    ) -> Result<Vec<ManifestFile>> {
        // A statement that changes nothing is serialized at the moment of its reading.
        if !files.is_empty() {
            self.validate(change, &current, files).await.map_err(|error| match error.code {
                ErrorCode::SnapshotGone => self.intent.conflict("had the snapshot that was read expired"),
                _ => error,
            })?;
        }
        if self.targets.is_empty() {
            return Ok(current.listed.clone());
        }
        if self.manifests.is_empty() {
            self.manifests = self.write_manifests(&current.iceberg, files).await?;
        }
        let kept = self.remove_replaced(&current, files, remover, summary).await?;
        Ok(self.manifests.iter().cloned().chain(kept).collect())
    }

    async fn validate(&mut self, change: &RowChange, current: &Arc<Metadata>, files: &[WrittenFile]) -> Result<()> {
        if current.iceberg.format_version() != change.format_version {
            return Err(self.intent.conflict("got another format version"));
        }
        let ids = Vec::from_iter(files.iter().filter_map(data_file));
        if !ids.iter().all_unique() {
            return Err(internal("two tasks have deleted from one file, and each would replace the other's deletes"));
        }
        let validator = self.validator.get_or_insert_with(|| Validator::new(self.storage));
        if self.targets.len() < ids.len() {
            let read = validator.snapshot(current, change.snapshot).await?;
            self.targets = read.targets(&validator.reader, &ids).await?;
        }
        let Some(conflict) = validator.find_conflict(change, &self.targets, current).await? else { return Ok(()) };
        Err(self.intent.conflict(match conflict {
            Conflict::TargetRemoved => "had a file with rows to change removed or rewritten by another writer",
            Conflict::TargetDeletesChanged => "had rows of the same file changed by another writer",
            Conflict::Added(_) => "got rows from another writer that the statement may have had to read,",
            Conflict::Removed(_) | Conflict::DeletesChanged(_) => "had rows that were read changed by another writer",
        }))
    }

    /// A delete file is listed under the partition of its data file, which may be of an earlier partition spec.
    async fn write_manifests(&self, table: &TableMetadata, files: &[WrittenFile]) -> Result<Vec<ManifestFile>> {
        let mut by_spec = BTreeMap::<_, Vec<_>>::new();
        for file in files.iter().filter(|file| file.is_stored()) {
            let Some(target) = data_file(file).map(|id| &self.targets[&id]) else { continue };
            by_spec.entry(target.spec.spec_id()).or_default().push((file, target));
        }
        let mut written = Vec::new();
        for deletes in by_spec.into_values() {
            let paths = deletes.iter().map(|(_, target)| (target.entry.id, target.entry.path.clone())).collect();
            let (format, mut files) = (self.format(table, &deletes[0].1.spec, paths)?, Vec::new());
            for (file, target) in deletes {
                let values = format.partition.iter().zip(&target.entry.partition);
                let partition =
                    values.map(|(column, value)| value.as_ref().map(|it| column.binary_form(it)).transpose());
                files.push(WrittenFile { partition: partition.try_collect()?, ..file.clone() });
            }
            written.extend(manifests::write_as(format, self.storage, table, &files.into()).await?);
        }
        Ok(written)
    }

    /// It takes the latest schema that has the spec's columns.
    fn format(&self, table: &TableMetadata, spec: &PartitionSpec, paths: HashMap<EntryId, String>) -> Result<Format> {
        let schemas = [table.current_schema()].into_iter().chain(table.schemas().rev());
        let fitting = schemas.map(|schema| PartitionColumn::all(spec, spec, schema).map(|it| (schema.clone(), it)));
        let (schema, partition) = fitting.find_or_first(Result::is_ok).expect("a table has a schema")?;
        let (snapshot_id, folder) = (self.intent.snapshot_id(), self.write.folder.clone());
        let (version, spec) = (table.format_version(), spec.clone());
        Ok(Format {
            version,
            schema,
            spec,
            partition,
            snapshot_id,
            folder,
            data_files: Some(paths),
            sequence_number: None,
        })
    }

    /// Removes the data files that have no row left, and the delete files that speak of nothing but a target. The new
    /// deletes include those.
    async fn remove_replaced(
        &self,
        current: &Metadata,
        files: &[WrittenFile],
        remover: &mut Remover<'_>,
        summary: &mut Summary,
    ) -> Result<Vec<ManifestFile>> {
        let emptied = Vec::from_iter(files.iter().filter(|file| !file.is_stored()).filter_map(data_file));
        let emptied_paths: HashSet<_> = emptied.iter().map(|id| &self.targets[id].entry.path).collect();
        let all_paths: HashSet<_> = self.targets.values().map(|target| &target.entry.path).collect();
        let is_removed = |entry: &Entry| match entry.content {
            DataContentType::Data => emptied_paths.contains(&entry.path),
            DataContentType::PositionDeletes => entry.target.as_ref().is_some_and(|path| all_paths.contains(path)),
            DataContentType::EqualityDeletes => false,
        };
        // If another writer has rewritten a file's manifest, any may list it now.
        let were_in: HashSet<_> = emptied.iter().map(|id| id.manifest).collect();
        let have_moved = !were_in.is_subset(&current.listed.iter().map(manifest_id).collect());
        let may_list = |listed: &ManifestFile| {
            listed.content == ManifestContentType::Deletes || have_moved || were_in.contains(&manifest_id(listed))
        };
        remover.remove(current, &may_list, &is_removed, summary).await
    }

    /// Forgets the manifests that it has written, and returns them.
    pub fn take_manifests(&mut self) -> Vec<ManifestFile> {
        std::mem::take(&mut self.manifests)
    }
}

/// The data file that this one deletes from, if it deletes.
fn data_file(file: &WrittenFile) -> Option<EntryId> {
    file.deletes.as_ref().map(|deletes| deletes.data_file)
}
