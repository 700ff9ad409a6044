//! One listing of a folder that has too many files for a coordinator to keep their footers.
//!
//! Any file may add a column or widen a type, so each footer is still read once. Only a hash of its layout is remembered,
//! and the first file of each layout stands for the others.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use async_trait::async_trait;
use datafusion::common::Statistics;
use holdfast_connector::snapshot::{FileSchema, Found, Search, Snapshot};
use holdfast_plan::split::keep_by_constants;
use holdfast_protocol::codec;
use holdfast_tables::description::FileDescription;
use holdfast_tables::error::Result;
use holdfast_tables::file::{DataFile, PinnedFile};
use holdfast_tables::schema::TableColumn;
use holdfast_tables::schema_check::spark_schema;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_128;

use super::snapshot::{self, FolderSnapshot};
use crate::off_thread::off_thread;
use crate::{listings, statistics};

/// For the planner's estimates.
const SAMPLED_FOOTERS: usize = 1024;

/// A hash of all that a footer adds to its table's definition: its schema, and its writer, which decides how paths are read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Layout(u128);

impl Layout {
    pub fn of(footer: &dyn FileDescription) -> Self {
        Self(xxh3_128(format!("{:?}", (footer.table_fields(), spark_schema(footer), footer.writer())).as_bytes()))
    }
}

/// Stands for one version of a file, in less memory.
pub fn fingerprint(file: &PinnedFile) -> u128 {
    xxh3_128(&codec::encode(file))
}

#[derive(Debug)]
pub struct LargeFolder {
    files: Arc<[Arc<DataFile>]>,
    sample: Arc<FolderSnapshot>,
    statistics: Statistics,
}

impl LargeFolder {
    /// The positions of the files whose footers are needed, in order. `layouts` has one item for each file.
    pub fn sample(layouts: &[Layout]) -> Vec<usize> {
        let firsts = (0..layouts.len()).unique_by(|position| layouts[*position]);
        listings::spread(layouts.len(), SAMPLED_FOOTERS).merge(firsts).dedup().collect()
    }

    /// `prefix` is what the files' URLs have in common. `footers` are of the files at the positions in `sampled`.
    pub fn new(
        prefix: &str,
        files: Vec<PinnedFile>,
        layouts: &[Layout],
        sampled: &[usize],
        footers: Vec<Arc<dyn FileDescription>>,
    ) -> Result<Self> {
        let examples: HashMap<_, _> = sampled.iter().map(|position| layouts[*position]).zip(&footers).collect();
        // Neighbours of one layout in one folder have the same partitions.
        let runs = files.iter().zip(layouts).dedup_by_with_count(|a, b| a.1 == b.1 && are_siblings(a.0, b.0));
        let folders = runs.map(|(count, (first, layout))| (first, count, examples[layout].as_ref())).collect_vec();
        let mut partitions =
            folders.iter().map(|(first, _, like)| snapshot::partitions(prefix, first, *like)).collect_vec();
        let columns = snapshot::columns(prefix, &footers, &mut partitions)?;
        let mut shared = Vec::new();
        for ((first, count, like), partitions) in folders.into_iter().zip(&partitions) {
            let of_folder = snapshot::constants(first, like, partitions, &columns)?;
            shared.push(std::iter::repeat_n((of_folder, like.format()), count));
        }
        let data = |(file, (constants, format))| Arc::new(DataFile { constants, ..DataFile::new(file, format) });
        let files: Arc<[_]> = files.into_iter().zip(shared.into_iter().flatten()).map(data).collect();

        let sample = sampled.iter().map(|position| files[*position].clone()).zip(footers).collect();
        let sample = Arc::new(FolderSnapshot::of_files(columns, sample));
        let rows = files.iter().map(|file| file.pinned.size as f64).sum::<f64>() / sample.row_bytes();
        Ok(Self { statistics: statistics::of_table(rows as u64, sample.estimates_for(rows as u64)), files, sample })
    }
}

fn are_siblings(a: &PinnedFile, b: &PinnedFile) -> bool {
    a.url.rsplit_once('/').map(|(folder, _)| folder) == b.url.rsplit_once('/').map(|(folder, _)| folder)
}

#[async_trait]
impl Snapshot for LargeFolder {
    fn columns(&self) -> &[TableColumn] {
        self.sample.columns()
    }

    fn oldest_file(&self) -> Option<u64> {
        self.sample.oldest_file()
    }

    fn file_schemas(&self) -> Vec<FileSchema> {
        self.sample.file_schemas()
    }

    fn padded_numbers(&self) -> Vec<(String, DataType)> {
        self.sample.padded_numbers_in(self.files.iter())
    }

    fn partition_columns(&self) -> Vec<usize> {
        self.sample.partition_columns()
    }

    fn statistics(&self) -> &Statistics {
        &self.statistics
    }

    async fn files(&self, Search { read, pruner, .. }: Search<'_>) -> Result<Found> {
        let (files, sample, read, pruner) = (self.files.clone(), self.sample.clone(), read.to_vec(), pruner.clone());
        off_thread(move || {
            let columns = read.iter().map(|column| sample.columns()[*column].clone()).collect_vec();
            let kept = files.iter().zip(keep_by_constants(&files, &columns, &pruner));
            let kept = kept.filter(|(_, keep)| *keep).map(|(file, _)| file.clone()).collect_vec();
            listings::packed(&kept, &sample, &read, None)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use arrow::array::{RecordBatch, record_batch};
    use holdfast_tables::storage::{Storage, parse_address};
    use parquet::arrow::ArrowWriter;

    use super::*;
    use crate::folder::{Folders, data_files};

    #[tokio::test]
    async fn any_file_of_a_large_folder_may_add_a_column_or_widen_one() {
        let folder = tempfile::tempdir().unwrap();
        let write = |number: usize, rows: RecordBatch| {
            let file = std::fs::File::create(folder.path().join(format!("{number:04}.parquet"))).unwrap();
            let mut writer = ArrowWriter::try_new(file, rows.schema(), None).unwrap();
            writer.write(&rows).unwrap();
            writer.close().unwrap();
        };
        let count = SAMPLED_FOOTERS + 1;
        (0..count).for_each(|number| write(number, record_batch!(("id", Int32, [1])).unwrap()));
        let odd = (0..count).find(|it| !listings::spread(count, SAMPLED_FOOTERS).contains(it)).unwrap();

        let storage = Storage::new(Duration::ZERO);
        let (folders, location) =
            (Folders::new(storage.clone()), parse_address(folder.path().to_str().unwrap()).unwrap());
        for name in ["added", "rewritten"] {
            write(odd, record_batch!(("id", Int64, [1]), (name, Boolean, [true])).unwrap());
            let children = storage.children(&location).await.unwrap();
            let files =
                data_files(&storage, &location, children, true, crate::folder::Strays::PassedOver).await.unwrap().files;
            let large = folders.pin_with_sample(&location, files.clone()).await.unwrap();
            assert_eq!(large.columns(), folders.pin_with_footers(&location, files).await.unwrap().columns());
            assert_eq!(large.columns()[1].field.name(), name);
        }
    }
}
