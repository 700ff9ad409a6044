//! Folders of CSV or JSON files. Their columns are inferred from the start of every file.
//!
//! How much is read of each depends only on how many there are. So all coordinators give one listing the same columns.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_tables::description::FileDescription;
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::file::PinnedFile;
use holdfast_tables::storage::Storage;
use holdfast_tables::text::{Compression, TextFile};
use holdfast_text::infer::{Kind, Sample, formats, stranger};
use moka::future::Cache;
use tokio::sync::Semaphore;

use super::MOST_FOOTERS;
use super::names::text_kind;
use crate::off_thread::off_thread;

const SAMPLED_BYTES_OF_TABLE: usize = 16 << 20;
const SAMPLED_BYTES_OF_FILE: std::ops::RangeInclusive<usize> = 32 << 10..=4 << 20;
/// Over all tables. A sample may have to grow to the longest record.
const CONCURRENT_SAMPLES: usize = 32;
/// No record that is within the limit is stored in more.
const MOST_STORED_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug)]
pub struct Sampler {
    storage: Storage,
    turns: Arc<Semaphore>,
    /// By file, and by how much of it was asked for.
    samples: Cache<(PinnedFile, usize), Arc<Sample>>,
}

impl Sampler {
    pub fn new(storage: Storage) -> Self {
        let weigh = |(file, _): &(PinnedFile, _), sample: &Arc<Sample>| {
            (file.url.len() + sample.memory_bytes()).try_into().unwrap_or(u32::MAX)
        };
        let samples = Cache::builder().max_capacity(holdfast_memory::TEXT_SAMPLES.bytes()).weigher(weigh).build();
        Self { storage, turns: Arc::new(Semaphore::new(CONCURRENT_SAMPLES)), samples }
    }

    /// One for each file, all of which are named as text.
    pub async fn describe(&self, files: Vec<PinnedFile>) -> Result<Vec<Arc<dyn FileDescription>>> {
        if let Some(file) = files.get(MOST_FOOTERS) {
            let remedy = "declare it in a metastore, where its columns need not be inferred";
            return Err(unsupported(format!(
                "the table of {file} has more than {MOST_FOOTERS} files of text; {remedy}"
            )));
        }
        let share = SAMPLED_BYTES_OF_TABLE / files.len().next_power_of_two();
        let bytes = share.clamp(*SAMPLED_BYTES_OF_FILE.start(), *SAMPLED_BYTES_OF_FILE.end());
        let samples = Vec::from_iter(files.iter().map(|file| self.sample(file, bytes)));
        let samples: Vec<_> = stream::iter(samples).buffered(CONCURRENT_SAMPLES).try_collect().await?;
        off_thread(move || {
            if let Some((position, error)) = stranger(&samples) {
                return Err(error.in_file(&files[position], Some(0)));
            }
            let files = files.into_iter().zip(formats(&samples)).zip(&samples);
            Ok(files
                .map(|((file, format), sample)| Arc::new(TextFile::new(file, format, sample.row_bytes)) as _)
                .collect())
        })
        .await
    }

    async fn sample(&self, file: &PinnedFile, bytes: usize) -> Result<Arc<Sample>> {
        let compression = Compression::of(file)?;
        // A small file keeps its sample when the table gains files.
        let bytes = if compression.is_none() { bytes.min(file.size as usize + 1) } else { bytes };
        let sample = self.samples.try_get_with((file.clone(), bytes), self.read(file, compression, bytes));
        sample.await.map_err(Arc::unwrap_or_clone)
    }

    async fn read(&self, file: &PinnedFile, compression: Option<Compression>, bytes: usize) -> Result<Arc<Sample>> {
        let (_turn, kind) = (self.turns.acquire().await, text_kind(&file.url).unwrap_or(Kind::Csv));
        let (address, (e_tag, _), mut wanted) = (file.address()?, file.listed_version()?, bytes as u64);
        while wanted <= MOST_STORED_BYTES {
            let stored: Bytes = self.storage.read_range(&address, Some(e_tag), 0..wanted.min(file.size)).await?;
            let (is_whole, url) = (wanted >= file.size, file.url.clone());
            let look =
                move || Sample::of(kind, compression, stored, is_whole, bytes).map_err(|it| it.in_file(url, Some(0)));
            if let Some(sample) = off_thread(look).await? {
                return Ok(Arc::new(sample));
            }
            wanted *= 4;
        }
        Err(unsupported(format!("{file} has no row in its first {} MiB", MOST_STORED_BYTES >> 22)))
    }
}
