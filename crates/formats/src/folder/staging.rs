//! Tells from Spark's staging folders that a listing has caught a job half-way.
//!
//! A job writes its files below `_temporary/` or `.spark-staging-ID/`, and publishes them by moving one after the other. One
//! that overwrites deletes the old files first. Its files have its UUID in their names:
//!
//! ```text
//! t/day=1/part-00000-UUID.parquet                      published
//! t/_temporary/0/task_1/day=1/part-00001-UUID.parquet  staged, so day=1 lacks rows
//! ```

use std::collections::{HashMap, HashSet};

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Address;
use holdfast_tables::error::Result;
use holdfast_tables::file::{PinnedFile, Version};
use itertools::Itertools;

use super::listing::within;

/// A file or an empty folder in a staging folder.
pub struct Staged {
    /// The URL of the folder that the job writes to, with its last slash.
    output: String,
    staging_folder: String,
    /// The URL that it will have once it is published.
    target: String,
    /// Whether its task has ended. A job may publish the files of each task as that ends, over hours.
    is_finished: bool,
    /// When a job last ended by writing `_SUCCESS` to the output, in milliseconds.
    succeeded_at: Option<i64>,
}

impl Staged {
    /// `path` is that of any object within the table.
    pub fn at(table: &Address, path: &str) -> Option<Self> {
        let is_staging = |name: &str| name == "_temporary" || name.starts_with(".spark-staging-");
        let depth = path.split('/').position(is_staging)?;
        let segments = path.split('/').collect_vec();
        let (above, below) = segments.split_at(depth);
        let output = format!("{}/", [&*table.to_string()].into_iter().chain(above.iter().copied()).join("/"));
        let kept = below.iter().enumerate().filter(|(at, name)| name.contains('=') || at + 1 == below.len());
        Some(Self {
            target: format!("{output}{}", kept.map(|(_, name)| name).join("/")),
            staging_folder: format!("{output}{}", below[0]),
            is_finished: !below.iter().any(|name| name.starts_with("attempt_")),
            succeeded_at: None,
            output,
        })
    }

    /// `successes` has the time of each `_SUCCESS`, by the URL of its folder.
    pub(super) fn note_success(&mut self, successes: &HashMap<String, i64>) {
        self.succeeded_at = successes.get(&self.output).copied();
    }
}

/// Of a file named like `part-00000-UUID-c000.snappy.parquet`.
fn job_of(url: &str) -> Option<&str> {
    let (_, rest) = url.rsplit('/').next()?.strip_prefix("part-")?.split_once('-')?;
    rest.get(..36).filter(|uuid| uuid.split('-').map(str::len).eq([8, 4, 4, 4, 12]))
}

/// Fails if a job is publishing its files, or is replacing all those of a folder. `files` are the published ones, in order.
/// `may_have_lost_files` tells an overwrite of a folder from the first write to it.
pub fn check(staged: &[Staged], files: &[PinnedFile], may_have_lost_files: impl Fn(&str) -> bool) -> Result<()> {
    for (output, staged) in staged.iter().into_group_map_by(|it| it.output.as_str()) {
        let published = within(files, output);
        // A speculative attempt can leave a second copy behind.
        let is_published = |it: &Staged| published.binary_search_by(|file| file.url.cmp(&it.target)).is_ok();
        let jobs = |is_wanted: fn(&Staged) -> bool| -> HashSet<&str> {
            staged.iter().filter(|it| is_wanted(it) && !is_published(it)).filter_map(|it| job_of(&it.target)).collect()
        };
        let (committing, writing) = (jobs(|it| it.is_finished), jobs(|_| true));
        // An attempt can outlive its job. A `_SUCCESS` that is older than a published file is an earlier job's.
        let precedes_success = |file: &PinnedFile| matches!((&file.version, staged[0].succeeded_at), (Version::ETag(_, written), Some(end)) if *written <= end);
        let has_ended = !published.is_empty() && published.iter().all(precedes_success);
        let mut owners = published.iter().map(|file| job_of(&file.url).unwrap_or_default());
        if owners.clone().any(|job| committing.contains(job))
            || owners.all(|job| writing.contains(job)) && !has_ended && may_have_lost_files(output)
        {
            let staging_folder = &staged[0].staging_folder;
            let message = format!(
                "a job is writing {output}, which lacks some of its rows; if that job has failed, run it again or remove {staging_folder}"
            );
            return Err(QueryError::new(ErrorCode::SnapshotGone, message));
        }
    }
    Ok(())
}
