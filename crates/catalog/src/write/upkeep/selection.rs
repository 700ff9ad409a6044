//! Chooses the files that a compaction replaces, by Trino's rule. An automatic one takes [only some of those](tiers).
//!
//! A data file is a candidate if it is small or has deletes. A partition's candidates are rewritten, unless there is just
//! one and rewriting it would change nothing. A delete file is removed if it applies to no data file that stays.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::TryStreamExt;
use holdfast_iceberg::{DeleteFiles, DeleteIndex, Entry, Manifests, Metadata, Scan};
use holdfast_plan::split::Split;
use holdfast_tables::error::Result;
use holdfast_tables::file::{Deletes, EntryId};
use holdfast_tables::prune::Pruner;
use holdfast_tables::schema::schema_of;
use iceberg::spec::{ManifestContentType, PartitionSpec};
use itertools::Itertools;

use super::automatic::tiers::{self, Budget};
use crate::iceberg::TableMetadata;
use crate::write::layout::FILE_BYTES;
use crate::write::transition::has_grown_row;

#[derive(Clone, Copy)]
pub struct Rule {
    /// A file is small if it is under this.
    pub threshold_bytes: u64,
    pub is_automatic: bool,
}

impl Rule {
    /// A compaction writes files of a quarter of the target size or more, which the next must not take for small.
    pub fn automatic(table: &TableMetadata) -> Self {
        let target_bytes = table.property(FILE_BYTES.0).and_then(|it| it.parse().ok()).unwrap_or(FILE_BYTES.1);
        Self { threshold_bytes: target_bytes / 16 * 3, is_automatic: true }
    }
}

pub struct Selection {
    /// The files to rewrite, by partition. Within each the oldest comes first, so that rows stay in their order of arrival.
    pub partitions: Vec<Vec<Chosen>>,
    /// The delete files that will apply to nothing.
    pub obsolete: Vec<EntryId>,
    /// For an automatic one: whether a file has so many deleted rows that it is worth a compaction by itself.
    pub has_wasteful_file: bool,
}

impl Selection {
    /// Of data files and delete files, if each partition's make one.
    pub fn files_saved(&self) -> usize {
        self.partitions.iter().map(|files| files.len() - 1).sum::<usize>() + self.obsolete.len()
    }
}

pub struct Chosen {
    pub id: EntryId,
    pub sequence: i64,
    pub split: Split,
    /// Whether it is of an earlier partition spec, so that its rows may go to several partitions.
    pub is_repartitioned: bool,
}

/// `allowed` are the files that the statement's `WHERE` leaves, if it has one.
pub async fn select(
    table: &Arc<Metadata>,
    reader: &Manifests,
    allowed: Option<&HashSet<EntryId>>,
    Rule { threshold_bytes, is_automatic }: Rule,
) -> Result<Selection> {
    let (deletes, mut needs) = read_deletes(table, reader).await?;
    let pruner = Pruner::new(&schema_of([]), []);
    let scan = Scan { table: table.clone(), read: Vec::new(), pruner, deletes, summary_keys: None };
    let (current, mut candidates) = (table.iceberg.default_partition_spec(), HashMap::<_, Vec<_>>::new());
    let has_deletes = |spec, entry: &Entry| !scan.deletes.applying_to(spec, entry).is_ok_and(|it| it.is_empty());

    // Even a manifest without candidates may have a file that needs a delete file.
    let wanted = allowed.filter(|_| needs.entries.is_empty());
    let wanted: Option<HashSet<_>> = wanted.map(|allowed| allowed.iter().map(|id| id.manifest).collect());
    let is_wanted = |listed: &_| wanted.as_ref().is_none_or(|it| it.contains(&holdfast_iceberg::manifest_id(listed)));
    let mut manifests = table.manifests(reader, ManifestContentType::Data, is_wanted);
    while let Some((listed, manifest)) = manifests.try_next().await? {
        let spec = table.spec(listed)?;
        manifest.check_types(table, &table.columns)?;
        for entry in &manifest.entries {
            let is_allowed = allowed.is_none_or(|it| it.contains(&entry.id));
            if is_allowed && (entry.size < threshold_bytes || has_deletes(spec, entry)) {
                let partition = (!current.is_unpartitioned()).then(|| (spec.spec_id(), entry.partition.clone()));
                candidates.entry(partition).or_default().push((spec, entry.clone()));
            } else {
                needs.keep(spec, entry);
            }
        }
        tokio::task::yield_now().await;
    }

    let leaves = table.schema.field_id_to_fields().values().filter(|it| it.field_type.is_primitive()).count() as u32;
    let has_grown_row = has_grown_row(&table.iceberg);
    let may_lack_subfields = |entry: &Entry| {
        let (added_by, columns) = entry.provenance();
        let written_under = table.iceberg.snapshot_by_id(added_by).and_then(|it| it.schema_id);
        let has_other_schema = written_under.map(|id| id != table.schema.schema_id());
        has_grown_row && has_other_schema.unwrap_or(columns != leaves)
    };
    let deleted_rows = deleted_rows_by_path(&needs.entries);
    let weigh = |(spec, entry): &(&PartitionSpec, Entry)| tiers::File {
        bytes: entry.size,
        rows: entry.rows,
        delete_files: scan.deletes.applying_to(spec, entry).iter().flatten().map(|it| it.files().len() as u64).sum(),
        deleted_rows: deleted_rows.get(&entry.path).copied().unwrap_or(0),
    };
    let (mut partitions, mut budget, mut has_wasteful_file) = (Vec::<Vec<Chosen>>::new(), Budget::new(), false);
    for mut files in candidates.into_values() {
        if is_automatic {
            files.sort_by_key(|(_, entry)| (entry.size, entry.id));
            let weighed = files.iter().map(weigh).collect_vec();
            has_wasteful_file |= weighed.iter().any(tiers::File::is_wasteful);
            let mut verdicts = budget.choose(&weighed, threshold_bytes).into_iter();
            files.extract_if(.., |_| verdicts.next() != Some(true)).for_each(|(spec, entry)| needs.keep(spec, &entry));
            if files.is_empty() {
                continue;
            }
        }
        if let [(spec, only)] = &files[..]
            && spec.spec_id() == current.spec_id()
            && !has_deletes(spec, only)
            && !may_lack_subfields(only)
        {
            needs.keep(spec, only);
            continue;
        }
        files.sort_by_key(|(_, entry)| (entry.sequence, entry.id));
        let choose = |(spec, entry): (&PartitionSpec, Entry)| {
            let is_repartitioned = spec.spec_id() != current.spec_id() && !current.is_unpartitioned();
            let split = scan.split(spec, &entry, &scan.deletes);
            split.map(|split| Chosen { id: entry.id, sequence: entry.sequence, split, is_repartitioned })
        };
        partitions.push(files.into_iter().map(choose).try_collect()?);
    }
    partitions.sort_by_key(|files| (files[0].sequence, files[0].id));
    Ok(Selection { partitions, obsolete: needs.obsolete(table), has_wasteful_file })
}

/// How many rows these delete files take from each data file, as far as they speak of one alone.
pub fn deleted_rows_by_path(deletes: &[Entry]) -> HashMap<String, u64> {
    deletes.iter().filter_map(|it| Some((it.only_data_file()?.to_owned(), it.rows))).into_grouping_map().sum()
}

async fn read_deletes(table: &Metadata, reader: &Manifests) -> Result<(DeleteIndex, Needs)> {
    let (mut all, mut shared, mut entries) = (DeleteFiles::default(), DeleteFiles::default(), Vec::new());
    let mut manifests = table.manifests(reader, ManifestContentType::Deletes, |_| true);
    while let Some((listed, manifest)) = manifests.try_next().await? {
        let spec = table.spec(listed)?;
        for entry in &manifest.entries {
            all.add(table, spec, entry)?;
            if entry.only_data_file().is_none() {
                shared.add(table, spec, entry)?;
            }
            entries.push(entry.clone());
        }
    }
    let unneeded_paths = entries.iter().filter_map(Entry::only_data_file).map(str::to_owned).collect();
    let needs = Needs { entries, unneeded_paths, shared: shared.into_index(), lists: HashMap::new(), is_unsure: false };
    Ok((all.into_index(), needs))
}

/// Which delete files the data files that stay have need of.
struct Needs {
    entries: Vec<Entry>,
    /// The data files that have a delete file of their own, and are not known to stay.
    unneeded_paths: HashSet<String>,
    /// The delete files that may apply to several data files.
    shared: DeleteIndex,
    /// The part of each of its lists that is needed, by the list's address.
    lists: HashMap<usize, Deletes>,
    /// Whether a file that stays has a delete file that we cannot read. All shared ones then stay.
    is_unsure: bool,
}

impl Needs {
    fn keep(&mut self, spec: &PartitionSpec, data: &Entry) {
        self.unneeded_paths.remove(&data.path);
        let applying = self.shared.applying_to(spec, data);
        self.is_unsure |= applying.is_err();
        for deletes in applying.into_iter().flatten() {
            let first = deletes.first;
            let needed = self.lists.entry(Arc::as_ptr(&deletes.list).addr()).or_insert(deletes);
            needed.first = needed.first.min(first);
        }
    }

    fn obsolete(&self, table: &Metadata) -> Vec<EntryId> {
        let files = self.lists.values().flat_map(|it| &it.list.files[it.first..]);
        let needed: HashSet<_> = files.map(|file| &file.url).collect();
        let is_obsolete = |entry: &&Entry| match entry.only_data_file() {
            Some(path) => self.unneeded_paths.contains(path),
            None => !self.is_unsure && entry.pin(&table.locator).is_ok_and(|file| !needed.contains(&file.url)),
        };
        self.entries.iter().filter(is_obsolete).map(|entry| entry.id).collect()
    }
}
