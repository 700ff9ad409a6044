//! Moves lines from the inbox into the table, and lets the table's files expire.

use std::collections::{BTreeMap, HashSet};
use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectMeta;
use object_store::path::Path;
use tokio::task::spawn_blocking;

use super::manifest::{File, Manifest, Period, version_in};
use super::row::Row;
use super::{History, INBOX, PARQUET, Result, internal, parquet_files, unavailable};
use crate::audit::names_lines;

pub(super) const HOUR_US: i64 = 3_600_000_000;
/// A file that has left the table stays this long for the queries that have pinned it.
const GRACE_US: i64 = HOUR_US;
/// A round takes no more objects from the inbox once it has so many, or this much.
const ROUND_OBJECTS: usize = 4000;
const ROUND_BYTES: u64 = 32 << 20;
const READS_AT_ONCE: usize = 32;
/// A file of fewer bytes of lines is merged with any new rows of its hour. So a quiet hour has one file.
const SMALL_LINE_BYTES: u64 = 8 << 20;
/// These bound the files that one merge reads, and so its memory.
const MOST_MERGED_LINE_BYTES: u64 = 256 << 20;
const MOST_MERGED_BYTES: u64 = 32 << 20;

/// By [`Row::identity`], and so in the order in which they ended.
type NewRows = BTreeMap<(i64, i64), Box<Row>>;

impl History {
    /// Empties the inbox, and drops the files that were written before `cutoff_us`. Both times are the ledger's.
    pub async fn maintain(&self, now_us: impl Fn() -> i64, cutoff_us: i64) -> Result<()> {
        self.clean(now_us(), cutoff_us).await?;
        while self.fold(now_us()).await? {}
        Ok(())
    }

    /// Does one round. Returns whether it has left more for this coordinator to do.
    async fn fold(&self, now_us: i64) -> Result<bool> {
        let (objects, has_more) = self.next_in_inbox().await?;
        if objects.is_empty() {
            return Ok(false);
        }
        let rows = self.read_lines(&objects).await?;
        let mut manifest = self.latest_manifest().await?;
        let rows = self.without_known(rows, &manifest).await?;
        if !rows.is_empty() {
            for (hour, rows) in rows.into_values().map(|row| (row.created_us() / HOUR_US, *row)).into_group_map() {
                self.append(&mut manifest, hour, rows, now_us).await?;
            }
            if !self.commit(&mut manifest).await? {
                return Ok(false);
            }
        }
        self.delete(objects).await.map(|()| has_more)
    }

    /// Returns the objects for one round, and whether there may be others.
    async fn next_in_inbox(&self) -> Result<(Vec<Path>, bool)> {
        let listing = self.0.list(Some(&INBOX.into())).try_filter(|object| ready(names_lines(&object.location)));
        let listed: Vec<ObjectMeta> = listing.take(ROUND_OBJECTS).try_collect().await.map_err(unavailable)?;
        let (mut taken, mut bytes) = (Vec::new(), 0);
        for object in listed.into_iter().sorted_by(|a, b| a.location.cmp(&b.location)) {
            taken.push(object.location);
            bytes += object.size;
            if bytes >= ROUND_BYTES || taken.len() == ROUND_OBJECTS {
                return Ok((taken, true));
            }
        }
        Ok((taken, false))
    }

    async fn read_lines(&self, objects: &[Path]) -> Result<NewRows> {
        let reads = stream::iter(objects.iter().map(|object| self.read(object)).collect_vec());
        let texts: Vec<_> = reads.buffered(READS_AT_ONCE).try_collect().await?;
        let parse = move || {
            let mut rows = NewRows::new();
            for text in texts.into_iter().flatten() {
                for row in text.split(|byte| *byte == b'\n').filter_map(Row::parse) {
                    rows.entry(row.identity()).or_insert_with(|| Box::new(row));
                }
            }
            rows
        };
        spawn_blocking(parse).await.map_err(internal)
    }

    /// Lines come about in the order of their ends, so this seldom reads more than the latest file.
    async fn without_known(&self, mut rows: NewRows, manifest: &Manifest) -> Result<NewRows> {
        for file in &manifest.files {
            if rows.range((file.end.0, i64::MIN)..=(file.end.1, i64::MAX)).next().is_some()
                && let Some(bytes) = self.read(&file.path()).await?
            {
                let subtract =
                    move || parquet_files::for_each_identity(bytes, |known| drop(rows.remove(&known))).map(|()| rows);
                let damaged = |error| internal(format_args!("{} is damaged, so delete it: {error}", file.path()));
                rows = spawn_blocking(subtract).await.map_err(internal)?.map_err(damaged)?;
            }
        }
        Ok(rows)
    }

    /// Writes a file of rows that were created in one hour, and merges the latest files of that hour into it.
    async fn append(&self, manifest: &mut Manifest, hour: i64, rows: Vec<Row>, now_us: i64) -> Result<()> {
        let mut new = File {
            name: manifest.new_name(),
            rows: rows.len() as u64,
            bytes: 0,
            line_bytes: rows.iter().map(|row| row.line_bytes).sum(),
            created: Period::of(rows.iter().map(Row::created_us)),
            end: Period::of(rows.iter().map(Row::end_us)),
            written_at_us: now_us,
        };
        let mut merged = Vec::new();
        while let Some(position) = manifest.files.iter().rposition(|file| file.created.0 / HOUR_US == hour)
            && is_worth_merging(&manifest.files[position], &new)
        {
            // One answer is no proof that the file is lost. `clean` drops it if a listing lacks it too.
            let Some(bytes) = self.read(&manifest.files[position].path()).await? else { break };
            let old = manifest.files.remove(position);
            merged.insert(0, bytes);
            absorb(&mut new, &old);
            manifest.removed.push((old.name, now_us));
        }
        let file = spawn_blocking(move || parquet_files::write(merged, &rows));
        let file = file.await.map_err(internal)?.map_err(internal)?;
        new.bytes = file.len() as u64;
        self.0.put_opts(&new.path(), file.into(), Default::default()).await.map_err(unavailable)?;
        manifest.files.push(new);
        Ok(())
    }

    /// Once an hour, drops the files that have expired or that the store has lost, and deletes the garbage.
    async fn clean(&self, now_us: i64, cutoff_us: i64) -> Result<()> {
        let mut manifest = self.latest_manifest().await?;
        if self.lacks_manifest(&manifest).await? {
            return self.fit_to_store(now_us).await.map(drop);
        }
        if manifest.version == 0 || (now_us - manifest.cleaned_at_us).abs() < GRACE_US {
            return Ok(());
        }
        let mut stored: HashSet<Path> = self.list(PARQUET).await?.into_iter().map(|it| it.location).collect();
        for lost in manifest.files.extract_if(.., |file| !stored.remove(&file.path())) {
            tracing::warn!(file = %lost.path(), rows = lost.rows, "the store has lost a part of the history");
        }
        manifest.cleaned_at_us = now_us;
        // A history that was copied from another cluster has times by another ledger's clock.
        let written = manifest.files.iter_mut().map(|file| &mut file.written_at_us);
        for time_us in written.chain(manifest.removed.iter_mut().map(|(_, at_us)| at_us)) {
            *time_us = now_us.min(*time_us);
        }
        manifest.removed.retain(|(_, at_us)| now_us - at_us < GRACE_US);
        let expired = manifest.files.extract_if(.., |file| file.written_at_us < cutoff_us);
        manifest.removed.extend(expired.map(|file| (file.name, now_us)));
        if !self.commit(&mut manifest).await? {
            return Ok(());
        }
        let spared: HashSet<_> = manifest.removed.iter().map(|(name, _)| Some(name.as_str())).collect();
        stored.retain(|it| !spared.contains(&it.filename()) && version_in(it).is_some_and(|it| it <= manifest.version));
        self.delete(stored.into_iter().collect()).await
    }
}

/// A file is rewritten only as part of one that is half as large again, so each row is rewritten only a few times.
fn is_worth_merging(old: &File, new: &File) -> bool {
    old.line_bytes <= SMALL_LINE_BYTES.max(2 * new.line_bytes)
        && old.line_bytes + new.line_bytes <= MOST_MERGED_LINE_BYTES
        && old.bytes + new.bytes <= MOST_MERGED_BYTES
}

fn absorb(new: &mut File, old: &File) {
    let union = |a: Period, b: Period| Period(a.0.min(b.0), a.1.max(b.1));
    (new.created, new.end) = (union(new.created, old.created), union(new.end, old.end));
    new.rows += old.rows;
    new.bytes += old.bytes;
    new.line_bytes += old.line_bytes;
}
