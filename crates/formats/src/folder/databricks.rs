//! Folders that Databricks writes. Each job marks every folder that it writes to with `_started_ID` and then
//! `_committed_ID`, which names the files that it added and those that it replaced. Its files have `-tid-ID-` in their
//! names. Those of failed jobs, and those that were replaced, stay until a vacuum.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_store::Address;
use holdfast_tables::error::{Result, decoding};
use holdfast_tables::file::PinnedFile;
use holdfast_tables::storage::Storage;
use serde::Deserialize;

const STARTED: &str = "_started_";
const COMMITTED: &str = "_committed_";
const CONCURRENT_MARKS: usize = 64;

#[derive(Deserialize)]
struct Commit {
    added: Vec<String>,
    removed: Vec<String>,
}

/// The id of the job that a file of this name is a mark of.
pub fn job_of_mark(name: &str) -> Option<&str> {
    let job = name.strip_prefix(STARTED).or(name.strip_prefix(COMMITTED))?;
    let number = job.strip_prefix("vacuum").unwrap_or(job);
    (!number.is_empty() && number.bytes().all(|byte| byte.is_ascii_digit())).then_some(job)
}

/// A file whose job has no mark left has outlived a vacuum, and counts.
pub async fn committed(storage: &Storage, marks: &[Address], mut files: Vec<PinnedFile>) -> Result<Vec<PinnedFile>> {
    let (mut jobs, mut commits) = (HashSet::new(), Vec::new());
    for mark in marks {
        let url = mark.to_string();
        let (folder, name) = url.rsplit_once('/').unwrap_or_default();
        jobs.extend(job_of_mark(name).map(|job| format!("{folder}/{job}")));
        commits.extend(name.starts_with(COMMITTED).then(|| read(storage, mark, folder.to_owned())));
    }
    let commits: Vec<Commit> = stream::iter(commits).buffer_unordered(CONCURRENT_MARKS).try_collect().await?;
    let added: HashSet<_> = commits.iter().flat_map(|commit| &commit.added).collect();
    let removed: HashSet<_> = commits.iter().flat_map(|commit| &commit.removed).collect();
    files.retain(|file| {
        let (folder, name) = file.url.rsplit_once('/').unwrap_or_default();
        let job = name.split_once("-tid-").and_then(|(_, rest)| rest.split('-').next());
        let is_marked = job.is_some_and(|job| jobs.contains(&format!("{folder}/{job}")));
        !removed.contains(&file.url) && (!is_marked || added.contains(&file.url))
    });
    Ok(files)
}

/// With URLs in place of its names.
async fn read(storage: &Storage, mark: &Address, folder: String) -> Result<Commit> {
    let bytes = storage.read(mark).await?;
    let mut commit: Commit = decoding(mark, || serde_json::from_slice(&bytes))?;
    commit.added.iter_mut().chain(&mut commit.removed).for_each(|name| *name = format!("{folder}/{name}"));
    Ok(commit)
}
