//! Files that a `DROP` or an expiry has made garbage, and that are deleted later.
//!
//! Another engine may be importing them, which shows nowhere until it commits. So they wait, and the gate is then asked
//! again. Nothing leads to them meanwhile, so they are listed in a file beside the table's metadata, which goes last.
//! The statement's verdict stays in the ledger until then, and brings whichever coordinator collects back to that list.
//! See journal/delayed-deletion.md.

use std::sync::Arc;

use holdfast_protocol::ErrorCode;
use holdfast_store::Address;
use holdfast_tables::error::{Result, decoding, internal};

use super::{Gate, Subject, Survey};
use crate::iceberg::TableMetadata;
use crate::write::{Files, Intent, will_pass};

const DROPPED: &str = "_dropped-";
const EXPIRED: &str = "_expired-";

/// The list of one statement, which may not exist.
pub(crate) struct PendingDeletion<'a> {
    files: Files<'a>,
    path: String,
}

/// The table as the statement has left it, and the paths of the files.
type Contents = (TableMetadata, Vec<String>);

fn folder_of(location: &str) -> String {
    format!("{}/metadata", location.trim_end_matches('/'))
}

impl<'a> PendingDeletion<'a> {
    /// `location` is that of the table.
    pub fn of(intent: &Intent, files: Files<'a>, location: &str) -> Self {
        let prefix = if intent.drops() { DROPPED } else { EXPIRED };
        Self { files, path: format!("{}/{prefix}{}.json", folder_of(location), intent.token) }
    }

    /// `None` unless the file is such a list.
    pub fn at(files: Files<'a>, file: &Address) -> Option<Self> {
        let name = file.path.filename()?;
        (name.starts_with(DROPPED) || name.starts_with(EXPIRED)).then(|| Self { files, path: file.to_string() })
    }

    /// Those of all expiries of the table at `location`.
    pub async fn of_expiries(files: Files<'a>, location: &str) -> Result<Vec<Self>> {
        Self::list(files, location, EXPIRED).await
    }

    /// Whether the files in `location` only wait for their deletion, since the table with this UUID has been dropped.
    pub async fn shows_dropped(files: Files<'a>, location: &str, uuid: &str) -> Result<bool> {
        for pending in Self::list(files, location, DROPPED).await? {
            if pending.read().await?.is_some_and(|(table, _)| table.uuid().eq_ignore_ascii_case(uuid)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Where the folder may not be listed, each is left to the collector of its own statement.
    async fn list(files: Files<'a>, location: &str, prefix: &str) -> Result<Vec<Self>> {
        let folder = files.address(&folder_of(location))?;
        let listed = match files.listed_after(&folder, prefix).await {
            Err(error) if !will_pass(&error) => return Ok(Vec::new()),
            listed => listed?,
        };
        let lists = listed.into_iter().filter(|it| it.location.filename().is_some_and(|name| name.starts_with(prefix)));
        Ok(lists.filter_map(|it| Self::at(files, &folder.at(it.location))).collect())
    }

    /// Returns false if the storage refuses the list. The files cannot wait then.
    pub async fn record(&self, table: &TableMetadata, paths: &[String]) -> Result<bool> {
        let contents = serde_json::to_vec(&(table, paths)).map_err(internal)?;
        match self.files.put(&self.path, contents.into()).await {
            Err(error) if will_pass(&error) => Err(error),
            put => Ok(put.is_ok()),
        }
    }

    pub async fn remove(&self) {
        self.files.remove(&self.path).await;
    }

    async fn read(&self) -> Result<Option<Contents>> {
        match self.files.read(&self.path).await {
            Err(error) if error.code == ErrorCode::SnapshotGone || !will_pass(&error) => Ok(None),
            read => read.and_then(|bytes| decoding(&self.path, || serde_json::from_slice(&bytes))).map(Some),
        }
    }

    /// The files that wait, and the list itself.
    pub async fn paths(&self) -> Result<Vec<String>> {
        Ok(self.read().await?.into_iter().flat_map(|(_, paths)| paths).chain([self.path.clone()]).collect())
    }

    /// Deletes those of the files that still nobody needs, and returns their number. `load` is given the table as it was,
    /// and finds it as it is.
    pub async fn finish<F: Future<Output = Result<Subject>>>(
        &self,
        gate: Gate<'_>,
        intent: &Intent,
        load: impl Fn(Arc<TableMetadata>) -> F,
    ) -> Result<usize> {
        let Some((table, paths)) = self.read().await? else { return Ok(0) };
        self.delete(&gate.survey(intent, self.files, load(Arc::new(table))).await?, &paths).await
    }

    /// The same, for a survey that began after the list was found.
    pub async fn finish_by(&self, survey: &Survey<'_>) -> Result<usize> {
        let Some((_, paths)) = self.read().await? else { return Ok(0) };
        self.delete(survey, &paths).await
    }

    async fn delete(&self, survey: &Survey<'_>, paths: &[String]) -> Result<usize> {
        let count = survey.sift_paths(paths).await.delete(self.files.storage).await?;
        self.remove().await;
        Ok(count)
    }
}
