//! Lets the collector finish deleting the files of a table that its catalog has forgotten.
//!
//! No file may go before the catalog has dropped the table, since it may refuse. After that nothing leads to them. So they
//! are first listed in a file beside the table's metadata, which goes last.

use std::sync::Arc;

use holdfast_protocol::ErrorCode;
use holdfast_tables::error::{Result, decoding, internal};
use holdfast_tables::storage::Storage;

use crate::iceberg::TableMetadata;
use crate::write::gate::{Garbage, Gate, Subject};
use crate::write::{Files, Intent, will_pass};

pub struct PendingDeletion<'a> {
    files: Files<'a>,
    intent: &'a Intent,
    location: &'a str,
}

impl<'a> PendingDeletion<'a> {
    pub fn new(storage: &'a Storage, intent: &'a Intent, location: &'a str) -> Self {
        Self { files: Files { storage, grant: None }, intent, location }
    }

    fn path(&self) -> String {
        format!("{}/metadata/_dropped-{}.json", self.location.trim_end_matches('/'), self.intent.token)
    }

    /// Storage that refuses it does not hold up the drop.
    pub async fn record(&self, table: &TableMetadata, garbage: &Garbage) -> Result<()> {
        let listed = serde_json::to_vec(&(table, garbage.paths())).map_err(internal)?;
        match self.files.put(&self.path(), listed.into()).await {
            Err(error) if will_pass(&error) => Err(error),
            _ => Ok(()),
        }
    }

    pub async fn remove(&self) {
        self.files.remove(&self.path()).await;
    }

    /// For a table that has left its catalog. The gate is asked again, as another table may have taken the files since.
    pub async fn finish(&self, gate: Gate<'_>) -> Result<()> {
        let bytes = match self.files.read(&self.path()).await {
            Err(error) if error.code == ErrorCode::SnapshotGone || !will_pass(&error) => return Ok(()),
            read => read?,
        };
        let (table, paths): (TableMetadata, Vec<String>) = decoding(self.path(), || serde_json::from_slice(&bytes))?;
        let subject = Subject::Dropped { location: self.location.to_owned(), last: Some(Arc::new(table)) };
        let survey = gate.survey(self.intent, self.files, async { Ok(subject) }).await?;
        survey.sift_paths(&paths).await.delete(self.files.storage).await?;
        self.remove().await;
        Ok(())
    }
}
