//! Lets an automatic compaction commit the partitions that still hold, when others have conflicts.
//!
//! A partition's new files have the rows of its targets and no others, so it can be left out by itself. A user's `optimize`
//! never does that: erasure relies on a `complete` one having rewritten every file with deletes.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use holdfast_iceberg::{Manifests, Metadata, Target, manifest_id};
use holdfast_plan::write::WrittenFile;
use holdfast_tables::error::Result;
use holdfast_tables::file::EntryId;
use iceberg::spec::ManifestContentType;

use super::compaction::Replaced;
use super::selection::deleted_rows_by_path;
use crate::write::partitions::PartitionColumn;
use crate::write::{Base, Intent, Operation, TableWrite};

/// As a [`WrittenFile`] has it.
type Partition = Vec<Option<Bytes>>;
pub type GivenUp = HashSet<Partition>;

pub fn without(files: &[WrittenFile], given_up: &GivenUp) -> Vec<WrittenFile> {
    files.iter().filter(|file| !given_up.contains(&file.partition)).cloned().collect()
}

/// The targets that these live writes may change. `read` is the snapshot that the compaction has read.
pub async fn wanted_by(
    rivals: &[Intent],
    replaced: &Replaced,
    read: &Arc<Metadata>,
    reader: &Manifests,
) -> Result<Vec<EntryId>> {
    let (listing, mut wanted) = (HashSet::<_>::from_iter(replaced.targets.keys().map(|id| id.manifest)), Vec::new());
    for rival in rivals {
        let Operation::Write(write) = &rival.operation else { continue };
        let Base::ChangeRows(change) = &write.base else { return Ok(replaced.targets.keys().copied().collect()) };
        let mut manifests = read.manifests(reader, ManifestContentType::Data, |it| listing.contains(&manifest_id(it)));
        while let Some((listed, manifest)) = manifests.try_next().await? {
            let ids = change.may_change(read, listed, &manifest)?.into_iter();
            wanted.extend(ids.filter(|id| replaced.targets.contains_key(id)));
        }
    }
    Ok(wanted)
}

/// Takes the partitions of the `touched` targets out of `replaced`, and returns them. `None` if nothing would be left, or if the
/// counts of rows do not show that `files` have kept each row in its partition.
pub fn give_up(
    write: &TableWrite,
    replaced: &mut Replaced,
    files: &[WrittenFile],
    touched: impl Iterator<Item = EntryId>,
) -> Option<GivenUp> {
    let columns = PartitionColumn::all(&write.spec, &write.spec, &write.schema).ok()?;
    let partition_of = |Target { spec, entry }: &Target| -> Option<Partition> {
        let values = columns.iter().zip(&entry.partition);
        let values = values.map(|(column, value)| value.as_ref().map(|it| column.binary_form(it)).transpose().ok());
        values.collect::<Option<_>>().filter(|_| spec.spec_id() == write.spec.spec_id() && !entry.is_partition_lost)
    };
    let partitions: HashMap<_, _> =
        replaced.targets.iter().map(|(id, target)| Some((*id, partition_of(target)?))).collect::<Option<_>>()?;

    let (deleted_rows, mut surplus) = (deleted_rows_by_path(&replaced.obsolete), HashMap::<_, i128>::new());
    for (id, Target { entry, .. }) in &replaced.targets {
        let deleted = deleted_rows.get(&entry.path).copied().unwrap_or(0);
        *surplus.entry(&partitions[id]).or_default() += i128::from(entry.rows) - i128::from(deleted);
    }
    files.iter().for_each(|file| *surplus.entry(&file.partition).or_default() -= i128::from(file.rows));
    let given_up: GivenUp = touched.map(|id| partitions[&id].clone()).collect();
    if surplus.values().any(|rows| *rows != 0) || partitions.values().all(|it| given_up.contains(it)) {
        return None;
    }

    let staying = replaced.targets.extract_if(.., |id, _| given_up.contains(&partitions[id]));
    let staying: HashSet<_> = staying.map(|(_, target)| target.entry.path).collect();
    // A delete file that speaks of several data files may be needed by one that stays now.
    replaced.obsolete.retain(|it| it.only_data_file().is_some_and(|path| !staying.contains(path)));
    Some(given_up)
}
