//! Tiered compaction: eight runs of one level become one of the next, so that a lookup has few runs to ask.

use std::cmp::Reverse;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};

use super::manifest::{Manifest, RunInfo};
use super::objects;
use super::run::{Entry, Run};
use super::run_writer::RunWriter;
use crate::{Ledger, LedgerError};

const MERGED_AT_ONCE: usize = if cfg!(test) { 3 } else { 8 };
/// A run of this level has 4,096 batches, which is two hours of a busy cluster. It stays until all its ids are forgotten.
pub const TOP_LEVEL: u32 = 4;

impl Ledger {
    /// Merges until no level has too many runs.
    pub async fn merge_archive(&self) -> Result<(), LedgerError> {
        loop {
            let view = self.latest_view().await?;
            let level = |level| view.runs.iter().filter(move |run| run.info.level == level).take(MERGED_AT_ONCE);
            let Some(full) = (0..TOP_LEVEL).find(|it| level(*it).count() == MERGED_AT_ONCE) else { return Ok(()) };
            let inputs = Vec::from_iter(level(full).cloned());
            let merged = self.merge(&inputs, view.manifest.forgotten_by_us).await?;
            let replace = |mut manifest: Manifest, _| {
                let before = manifest.runs.len();
                manifest.runs.retain(|run| inputs.iter().all(|input| input.info.name != run.name));
                // Otherwise a peer has merged them.
                (manifest.runs.len() + inputs.len() == before).then(|| manifest.with_run(merged.clone()))?
            };
            if self.publish(replace).await?.is_none() {
                return Ok(());
            }
        }
    }

    async fn merge(&self, inputs: &[Arc<Run>], forgotten_by_us: i64) -> Result<RunInfo, LedgerError> {
        let info = RunInfo {
            name: objects::new_name(self.clock.now_us()),
            level: inputs[0].info.level + 1,
            first_version: inputs.iter().map(|run| run.info.first_version).min().unwrap_or(0),
            last_ended_at_us: 0,
        };
        let (mut writer, mut sources, mut heads) = (RunWriter::new(&self.store, info), Vec::new(), Vec::new());
        for run in inputs {
            let mut entries = self.archive.reader.entries(run).await?.boxed();
            heads.push(entries.try_next().await?);
            sources.push(entries);
        }
        let mut last_key = String::new();
        while let Some(next) = first_of(&heads) {
            let entry = std::mem::replace(&mut heads[next], sources[next].try_next().await?).expect("it was chosen");
            if entry.key != last_key && entry.ended_at_us > forgotten_by_us {
                last_key.clone_from(&entry.key);
                writer.push(entry).await?;
            }
        }
        writer.finish().await
    }
}

/// The place of the lowest key, and among equal keys, of the entry that counts.
fn first_of(heads: &[Option<Entry>]) -> Option<usize> {
    let present = heads.iter().enumerate().filter_map(|(at, head)| Some((at, head.as_ref()?)));
    present.min_by_key(|(_, entry)| (&entry.key, Reverse(entry.precedence()))).map(|(at, _)| at)
}
