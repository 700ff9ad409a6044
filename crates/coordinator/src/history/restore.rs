//! Makes a history whole that was copied while it was in use.
//!
//! Such a copy may have no manifest, or one that names files which came too late for it. But it has the files that those
//! were merged from. So the rows that the table lacks are taken from whatever files there are.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use holdfast_net::clock::wall_us;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use tokio::task::spawn_blocking;

use super::fold::HOUR_US;
use super::manifest::{File, Manifest, version_in};
use super::{History, PARQUET, Result, internal, parquet_files, unavailable};

/// Of rows, by [`Row::identity`](super::row::Row::identity).
type Identities = HashSet<(i64, i64)>;

impl History {
    /// Changes nothing unless the manifest or one of its files is missing. Returns those files, whose latest rows are
    /// lost. The time is the ledger's.
    pub async fn fit_to_store(&self, now_us: i64) -> Result<Vec<Path>> {
        let mut manifest = self.latest_manifest().await?;
        let mut others = self.stored_files().await?;
        let latest_version = others.iter().filter_map(version_in).max().unwrap_or(0);
        let lost = Vec::from_iter(manifest.files.extract_if(.., |it| !others.remove(&it.path())).map(|it| it.path()));
        if lost.is_empty() && (manifest.version > 0 || others.is_empty()) {
            return Ok(lost);
        }
        if manifest.version == 0 {
            manifest.version = latest_version;
        }
        let mut hours = BTreeMap::<i64, Vec<Path>>::new();
        for path in others {
            if let Some(Ok(created)) = self.read(&path).await?.map(parquet_files::created_in) {
                hours.entry(created.0 / HOUR_US).or_default().push(path);
            }
        }
        for (hour, paths) in hours {
            self.recover_hour(&mut manifest, hour, paths, now_us).await?;
        }
        self.commit(&mut manifest).await.map(|_| lost)
    }

    /// Whether there are files which show that there has been a manifest, and yet there is none.
    pub(super) async fn lacks_manifest(&self, latest: &Manifest) -> Result<bool> {
        Ok(latest.version == 0
            && self.stored_files().await?.iter().any(|file| version_in(file) > Some(1))
            && self.latest_manifest().await?.version == 0)
    }

    async fn stored_files(&self) -> Result<HashSet<Path>> {
        Ok(self.list(PARQUET).await?.into_iter().map(|it| it.location).filter(|it| version_in(it).is_some()).collect())
    }

    /// Adds those rows of an hour's `others` that the manifest lacks. The latest file has most, so it goes first.
    async fn recover_hour(&self, manifest: &mut Manifest, hour: i64, mut others: Vec<Path>, now_us: i64) -> Result<()> {
        let mut known = Identities::new();
        for file in manifest.files.iter().filter(|file| file.created.0 / HOUR_US == hour) {
            let bytes = self.read(&file.path()).await?.unwrap_or_default();
            parquet_files::for_each_identity(bytes, |row| _ = known.insert(row)).map_err(internal)?;
        }
        others.sort_by_key(|path| Reverse(version_in(path)));
        for path in others {
            let bytes: Bytes = self.read(&path).await?.unwrap_or_default();
            let copy = spawn_blocking(move || (parquet_files::copy_rows(bytes, |row| known.insert(row)), known));
            let copied;
            (copied, known) = copy.await.map_err(internal)?;
            let damaged = |error| internal(format_args!("{path} is damaged, so delete it: {error}"));
            let Some((bytes, file)) = copied.map_err(damaged)? else { continue };
            // So that its rows expire about when they would have.
            let written_at_us = now_us - (wall_us() - file.end.1).max(0);
            let file = File { name: manifest.new_name(), written_at_us, ..file };
            self.0.put(&file.path(), bytes.into()).await.map_err(unavailable)?;
            manifest.files.push(file);
        }
        Ok(())
    }
}
