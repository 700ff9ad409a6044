//! Questions about a table's files that its metadata cannot answer. They are asked only before a refusal.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Fields};
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_iceberg::types::{self, Names};
use holdfast_iceberg::{Entry, Manifests, Metadata};
use holdfast_tables::error::Result;
use holdfast_tables::footer::{Footer, Footers};
use holdfast_tables::schema::{Identity, children, field_id};
use iceberg::spec::{ManifestContentType, Schema};

use crate::iceberg::{ManifestList, Snapshot, TableMetadata};
use crate::write::Files;

const READS_AT_ONCE: usize = 32;

#[derive(Clone, Copy)]
pub struct Contents<'a> {
    pub files: Files<'a>,
    pub table: &'a TableMetadata,
}

impl Contents<'_> {
    pub async fn keys_of_equality_deletes(self, snapshot: &Snapshot) -> Result<BTreeSet<i32>> {
        let (table, reader) = (self.open(Arc::new(self.table.clone()), snapshot).await?, self.reader());
        let (mut manifests, mut keys) =
            (table.manifests(&reader, ManifestContentType::Deletes, |_| true), BTreeSet::new());
        while let Some((_, manifest)) = manifests.try_next().await? {
            keys.extend(manifest.entries.iter().flat_map(|entry| &entry.equality_ids));
        }
        Ok(keys)
    }

    /// Whether any snapshot has a file without field ids, which is read by the name mapping.
    pub async fn has_imported_files(self) -> Result<bool> {
        let may_be_imported = |entry: &Entry| entry.may_be_imported(self.table.location());
        let lacks_ids = |footer: &Footer| footer.fields().iter().any(|field| field_id(field).is_none());
        self.any_footer(self.table.snapshots().map(Arc::as_ref).collect(), &may_be_imported, &lacks_ids).await
    }

    /// Whether a file stores the row that has this id, but none of the fields that it has in `schema`.
    pub async fn has_row_without_its_fields(self, snapshot: &Snapshot, schema: &Schema, row: i32) -> Result<bool> {
        let names = Names::of(self.table)?;
        let columns = Vec::from_iter(schema.as_struct().fields().iter().map(|it| types::column(it, &names).0.identity));
        self.any_footer(vec![snapshot], &|_| false, &|footer| is_hollow(row, &columns, footer.fields())).await
    }

    /// Reads the footer of one data file from each commit, and of any other that `may_differ` from it. A file of a format that
    /// we cannot read counts as passing the test.
    async fn any_footer(
        self,
        snapshots: Vec<&Snapshot>,
        may_differ: &(dyn Fn(&Entry) -> bool + Sync),
        test: &(dyn Fn(&Footer) -> bool + Sync),
    ) -> Result<bool> {
        let (reader, footers) = (self.reader(), Footers::new(self.files.storage.clone(), 0));
        let (shared, mut seen_manifests, mut seen_commits) =
            (Arc::new(self.table.clone()), HashSet::new(), HashSet::new());
        let opened = Vec::from_iter(snapshots.into_iter().map(|snapshot| self.open(shared.clone(), snapshot)));
        let (mut opened, mut samples) = (stream::iter(opened).buffered(READS_AT_ONCE), HashSet::new());
        while let Some(table) = opened.try_next().await? {
            let mut manifests =
                table.manifests(&reader, ManifestContentType::Data, |it| !seen_manifests.contains(&it.manifest_path));
            while let Some((listed, manifest)) = manifests.try_next().await? {
                seen_manifests.insert(listed.manifest_path.clone());
                for entry in
                    manifest.entries.iter().filter(|entry| seen_commits.insert(entry.provenance()) || may_differ(entry))
                {
                    let Ok(file) = entry.pin(&table.locator) else { return Ok(true) };
                    samples.insert(file);
                }
            }
        }
        let reads = Vec::from_iter(samples.iter().map(|file| footers.get(file)));
        let mut reads = stream::iter(reads).buffer_unordered(READS_AT_ONCE);
        while let Some(footer) = reads.try_next().await? {
            if test(&footer) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn open(self, table: Arc<TableMetadata>, snapshot: &Snapshot) -> Result<Arc<Metadata>> {
        let list =
            ManifestList::read(self.files.storage, self.table, snapshot, |file| self.files.address(file)).await?;
        self.files.snapshot(table, list.manifests)
    }

    fn reader(self) -> Manifests {
        Manifests::with_capacity(self.files.storage.clone(), 0)
    }
}

/// Whether `stored` has the struct with the id `row`, at any depth, and none of its wanted fields.
fn is_hollow(row: i32, wanted: &[Identity], stored: &Fields) -> bool {
    fn is_hollow_within(row: i32, field: &Identity, stored: &DataType) -> bool {
        match stored {
            DataType::Struct(stored) if field.id == Some(row) => {
                field.children.iter().all(|it| it.find(stored).is_none())
            }
            // The entries of a map have no id.
            DataType::Struct(stored) if field.id.is_some() => is_hollow(row, &field.children, stored),
            _ => field
                .children
                .iter()
                .zip(children(stored))
                .any(|(it, stored)| is_hollow_within(row, it, stored.data_type())),
        }
    }
    wanted.iter().any(|it| it.find(stored).is_some_and(|at| is_hollow_within(row, it, stored[at].data_type())))
}
