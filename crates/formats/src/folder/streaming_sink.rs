//! Folders that Spark's streaming sink writes. Its log names the committed files; any others are from failed attempts.
//!
//! The log has a file `N` for each batch, and now and then `N.compact` in its place, which stands for all batches so far.

use std::collections::{BTreeMap, HashMap, HashSet};

use futures::future::try_join_all;
use holdfast_store::Address;
use holdfast_tables::error::{Result, corrupt, decoding, unsupported};
use holdfast_tables::file::PinnedFile;
use holdfast_tables::storage::Storage;
use object_store::path::Path;
use percent_encoding::percent_decode_str;
use serde::Deserialize;

pub const LOG_FOLDER: &str = "_spark_metadata";

#[derive(Deserialize)]
struct Entry {
    /// An absolute URL, from when it was written.
    path: String,
    action: String,
}

/// The paths that a table's log has committed.
pub struct SinkLog {
    table: Address,
    paths: Vec<String>,
}

impl SinkLog {
    pub async fn read(storage: &Storage, table: &Address) -> Result<Self> {
        let log = storage.children(&table.at(table.path.clone().join(LOG_FOLDER))).await?.objects;
        let log: Vec<Path> = log.into_iter().map(|file| file.location).collect();
        let batches = live_batches(table, &log)?.into_iter().map(|path| table.at(path.clone()));
        let entries = try_join_all(batches.map(|batch| read(storage, batch))).await?;
        let path = |entry: &Entry| match &*entry.action {
            "add" => Ok(percent_decode_str(&entry.path).decode_utf8_lossy().into_owned()),
            action => Err(unsupported(format!("the log in {table}/{LOG_FOLDER} has the action {action}"))),
        };
        Ok(Self { table: table.clone(), paths: entries.iter().flatten().map(path).collect::<Result<_>>()? })
    }

    /// `files` are all those of `folder`, which is the table's or one of its partitions'.
    pub fn committed(&self, folder: &Address, mut files: Vec<PinnedFile>) -> Result<Vec<PinnedFile>> {
        let prefix = format!("{}/", self.table);
        let listed: HashMap<&str, usize> =
            files.iter().map(|file| file.url.strip_prefix(&prefix).unwrap_or_default()).zip(0..).collect();
        let partition = folder.to_string().strip_prefix(&prefix).map(|partition| format!("/{partition}/"));
        let mut kept = HashSet::new();
        // The table may have been moved since, and Spark has its own schemes for S3.
        for path in self.paths.iter().filter(|path| partition.as_ref().is_none_or(|it| path.contains(it))) {
            let found = path.match_indices('/').find_map(|(slash, _)| listed.get(&path[slash + 1..]));
            let missing = || corrupt(&self.table, format!("its log commits {path}, which is missing"));
            kept.insert(*found.ok_or_else(missing)?);
        }
        let mut positions = 0..;
        files.retain(|_| positions.next().is_some_and(|position| kept.contains(&position)));
        Ok(files)
    }
}

/// The last compacted batch and all after it.
fn live_batches<'a>(table: &Address, log: &'a [Path]) -> Result<Vec<&'a Path>> {
    let numbered = |path: &'a Path| {
        let name = path.filename()?;
        let compacted = name.strip_suffix(".compact");
        Some((compacted.unwrap_or(name).parse::<u64>().ok()?, (compacted.is_some(), path)))
    };
    let batches: BTreeMap<_, _> = log.iter().filter_map(numbered).collect();
    let first = batches.iter().rfind(|(_, (is_compacted, _))| *is_compacted).map_or(0, |(number, _)| *number);
    let in_turn = |(expected, (number, (_, path))): (u64, (&u64, &(bool, &'a Path)))| match expected == *number {
        true => Ok(*path),
        false => Err(corrupt(table, format!("batch {expected} is missing from {LOG_FOLDER}"))),
    };
    (first..).zip(batches.range(first..)).map(in_turn).collect()
}

async fn read(storage: &Storage, batch: Address) -> Result<Vec<Entry>> {
    let bytes = storage.read(&batch).await?;
    let mut lines = decoding(&batch, || str::from_utf8(&bytes))?.lines();
    match lines.next() {
        Some("v1") => decoding(&batch, || lines.map(serde_json::from_str).collect::<Result<_, _>>()),
        _ => Err(corrupt(&batch, "it is not in version 1 of the log of Spark's streaming sink")),
    }
}
