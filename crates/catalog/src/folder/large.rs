//! One listing of a folder that has too many files for a coordinator to read their footers.
//!
//! Its columns come from a sample of the footers and from all the paths. A worker refuses a file whose schema was not in
//! the sample, so no value is ever left out or taken for another type.

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::common::Statistics;
use holdfast_plan::split::keep_by_constants;
use holdfast_tables::error::Result;
use holdfast_tables::file::{DataFile, Format, PinnedFile};
use holdfast_tables::footer::Footer;
use holdfast_tables::schema::TableColumn;
use holdfast_tables::schema_check::SchemaCheck;
use itertools::Itertools;

use super::snapshot::{self, FolderSnapshot};
use crate::off_thread::off_thread;
use crate::snapshot::{Found, Search, Snapshot};
use crate::{listings, statistics};

const SAMPLED_FOOTERS: usize = 1024;

#[derive(Debug)]
pub struct LargeFolder {
    files: Arc<[Arc<DataFile>]>,
    sample: Arc<FolderSnapshot>,
    statistics: Statistics,
}

impl LargeFolder {
    /// The positions of the files whose footers are needed, in order.
    pub fn sample(files: &[PinnedFile]) -> Vec<usize> {
        // Only its writer tells whether a folder of this name holds NULLs.
        let is_doubtful = |position: &usize| files[*position].url.contains("=NULL/");
        let doubtful = (0..files.len()).filter(is_doubtful).dedup_by(|a, b| are_siblings(&files[*a], &files[*b]));
        listings::spread(files.len(), SAMPLED_FOOTERS).merge(doubtful).dedup().collect()
    }

    /// `prefix` is what the files' URLs have in common. `footers` are of the files at the positions in `sampled`.
    pub fn new(prefix: &str, files: Vec<PinnedFile>, sampled: &[usize], footers: Vec<Arc<Footer>>) -> Result<Self> {
        // Neighbours in one folder have the same partitions, and count as written like the last sampled file.
        let (mut folders, mut start) = (Vec::new(), 0);
        for siblings in files.chunk_by(are_siblings) {
            let footer = &footers[sampled.partition_point(|position| *position <= start) - 1];
            folders.push((&siblings[0], siblings.len(), footer));
            start += siblings.len();
        }
        let mut partitions =
            folders.iter().map(|(first, _, like)| snapshot::partitions(prefix, first, like)).collect_vec();
        let columns = snapshot::columns(prefix, &footers, &mut partitions)?;
        let mut constants = Vec::new();
        for ((first, count, like), partitions) in folders.into_iter().zip(&partitions) {
            constants.push(std::iter::repeat_n(snapshot::constants(first, like, partitions, &columns)?, count));
        }
        let data = |(file, constants)| Arc::new(DataFile { constants, ..DataFile::new(file, Format::Parquet) });
        let files: Arc<[_]> = files.into_iter().zip(constants.into_iter().flatten()).map(data).collect();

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

    fn statistics(&self) -> &Statistics {
        &self.statistics
    }

    async fn files(&self, Search { read, pruner, .. }: Search<'_>) -> Result<Found> {
        let (files, sample, read, pruner) = (self.files.clone(), self.sample.clone(), read.to_vec(), pruner.clone());
        off_thread(move || {
            let columns = read.iter().map(|column| sample.columns()[*column].clone()).collect_vec();
            let kept = files.iter().zip(keep_by_constants(&files, &columns, &pruner));
            let kept = kept.filter(|(_, keep)| *keep).map(|(file, _)| file.clone()).collect_vec();
            listings::packed(&kept, &sample, &read, SchemaCheck::one_of(sample.footers().map(AsRef::as_ref)))
        })
        .await
    }
}
