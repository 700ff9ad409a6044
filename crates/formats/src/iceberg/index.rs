//! An index of a snapshot's files, in which runs of small manifests are merged.
//!
//! Each append adds a manifest of a file or two, and it costs a scan as much to prune that as one of hundreds. A run
//! ends at a manifest that is picked by the hash of its name, so an append changes only the run that it joins. Merged
//! runs are cached by their members, and so a snapshot takes all the others from its parent.

use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use holdfast_iceberg::{Manifest, Metadata};
use holdfast_tables::error::Result;
use iceberg::spec::{ManifestContentType, ManifestFile};
use moka::future::Cache;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// Each append supersedes a run, and nothing else says so.
const FORGET_AFTER: Duration = Duration::from_mins(5);
const SMALL_MANIFEST_BYTES: i64 = 32 << 10;
const MEAN_RUN_LENGTH: u64 = 32;
const LONGEST_RUN: usize = 128;

/// The merged runs of all snapshots.
#[derive(Clone, Debug)]
pub struct MergedRuns(Cache<u128, Arc<Manifest>>);

#[derive(Debug)]
pub struct FileIndex {
    /// In the order of the list.
    runs: Vec<Run>,
    merged: MergedRuns,
}

/// Small manifests of data, of one partition spec, that are neighbours in the list.
#[derive(Debug)]
pub struct Run {
    pub positions: Range<usize>,
    /// A hash of all that the merged manifest depends on.
    key: u128,
}

/// Some of the manifests that a scan reads.
pub enum Part<'a> {
    Merged(&'a Run),
    /// By their positions in the list.
    Single(Vec<usize>),
}

impl Default for MergedRuns {
    fn default() -> Self {
        let weigh = |_: &_, manifest: &Arc<Manifest>| manifest.memory_bytes().try_into().unwrap_or(u32::MAX);
        Self(
            Cache::builder()
                .max_capacity(holdfast_memory::MERGED_MANIFESTS.bytes())
                .weigher(weigh)
                .time_to_idle(FORGET_AFTER)
                .eviction_policy(moka::policy::EvictionPolicy::lru())
                .build(),
        )
    }
}

impl FileIndex {
    /// It reads no manifest.
    pub fn new(table: &Metadata, merged: MergedRuns) -> Self {
        let (mut runs, mut start) = (Vec::new(), 0);
        for members in table.listed.chunk_by(are_of_one_run).flat_map(|run| run.chunks(LONGEST_RUN)) {
            let positions = start..start + members.len();
            start = positions.end;
            // A path that is at fault is left for the scan that needs it to report.
            if members.len() > 1
                && let Ok(key) = key_of(table, members)
            {
                runs.push(Run { positions, key });
            }
        }
        Self { runs, merged }
    }

    /// Covers exactly the manifests at `chosen`, which must be in order. So a run is used only if all of it is chosen.
    pub fn parts(&self, mut chosen: &[usize]) -> Vec<Part<'_>> {
        let mut parts = Vec::new();
        for run in &self.runs {
            let [start, end] = [run.positions.start, run.positions.end].map(|at| chosen.partition_point(|it| *it < at));
            if end - start == run.positions.len() {
                parts.extend((start > 0).then(|| Part::Single(chosen[..start].to_vec())));
                parts.push(Part::Merged(run));
                chosen = &chosen[end..];
            }
        }
        parts.push(Part::Single(chosen.to_vec()));
        parts
    }

    /// `members` is awaited only if no scan of this snapshot or another has merged them yet.
    pub async fn merged(
        &self,
        run: &Run,
        table: &Metadata,
        members: impl Future<Output = Result<Vec<Arc<Manifest>>>>,
    ) -> Result<Arc<Manifest>> {
        let merge = async { Ok(Arc::new(Manifest::merge(&members.await?, &table.columns))) };
        self.merged.0.try_get_with(run.key, merge).await.map_err(Arc::unwrap_or_clone)
    }
}

fn are_of_one_run(first: &ManifestFile, next: &ManifestFile) -> bool {
    let is_small = |it: &ManifestFile| {
        it.content == ManifestContentType::Data
            && it.manifest_length <= SMALL_MANIFEST_BYTES
            && it.key_metadata.is_none()
    };
    is_small(first)
        && is_small(next)
        && first.partition_spec_id == next.partition_spec_id
        && !xxh3_64(first.manifest_path.as_bytes()).is_multiple_of(MEAN_RUN_LENGTH)
}

fn key_of(table: &Metadata, members: &[ManifestFile]) -> Result<u128> {
    let mut hasher = Xxh3::new();
    table.schema.schema_id().hash(&mut hasher);
    for listed in members {
        Manifest::identity(listed, table)?.hash(&mut hasher);
    }
    Ok(hasher.digest128())
}
