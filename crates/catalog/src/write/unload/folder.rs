//! What an `UNLOAD` reads, copies and deletes in its place. Each step may be repeated.

use std::future::ready;
use std::io::ErrorKind;
use std::time::SystemTime;

use futures::TryStreamExt;
use holdfast_metastore::places::path_of;
use holdfast_plan::write::WrittenFile;
use holdfast_protocol::{ErrorCode, QueryError, keys};
use holdfast_store::{Address, UnfinishedUploads, Volume};
use holdfast_tables::error::{Result, from_listing, from_store, internal};
use holdfast_tables::storage::{Storage, parse_address};
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStoreExt};
use serde::{Deserialize, Serialize};

use super::Export;
use crate::write::gate::Garbage;
use crate::write::{Files, Intent};

/// With a token, the name of a folder of staged files.
const STAGING: &str = "_holdfast-";
/// Hadoop's name for the file which says that a folder is complete.
const SUCCESS: &str = "_SUCCESS";
/// A larger [`SUCCESS`] is another program's.
const MOST_SUCCESS_BYTES: u64 = 1024;

#[derive(Serialize, Deserialize)]
struct Success {
    token: String,
    rows: u64,
}

impl Export {
    pub(super) fn staging(&self, intent: &Intent) -> String {
        format!("{}/{STAGING}{}", self.place, intent.token)
    }

    fn file(&self, name: &str) -> Result<Address> {
        parse_address(&format!("{}/{name}", self.place))
    }

    /// Staged files do not count, since a statement that has failed may have left some for the collector.
    pub(super) async fn check_empty(&self, storage: &Storage) -> Result<()> {
        let folder = parse_address(&self.place)?;
        // A bucket may have an empty object in the folder's own name.
        let counts = |file: ObjectMeta| ready(file.location != folder.path && !is_staged(&file.location));
        let listing = storage.store(&folder).await?.list(Some(&folder.path));
        if listing.try_any(counts).await.map_err(|error| from_listing(&folder, error))? {
            let message = format!("{} has files already; UNLOAD writes only to a new or an empty folder", self.place);
            return Err(QueryError::new(ErrorCode::AlreadyExists, message));
        }
        Ok(())
    }

    /// Gives a staged file its public name, under which it appears whole or not at all.
    pub(super) async fn publish(
        &self,
        intent: &Intent,
        file: &WrittenFile,
        name: &str,
        storage: &Storage,
    ) -> Result<()> {
        let (staged, public) = (parse_address(&format!("{}/{}", self.staging(intent), file.name))?, self.file(name)?);
        let store = storage.store(&public).await?;
        // So a try goes on where the last one stopped.
        match store.head(&public.path).await {
            Err(Error::NotFound { .. }) => {}
            found => return found.map(drop).map_err(|error| from_store(&public, error)),
        }
        let copied = match public.volume {
            // This is one hard link. A plain copy would go by a second name, which readers could see.
            Volume::Disk => store.copy_if_not_exists(&staged.path, &public.path).await,
            _ => store.copy(&staged.path, &public.path).await,
        };
        match copied {
            Ok(()) | Err(Error::AlreadyExists { .. }) => Ok(()),
            Err(Error::NotFound { .. }) => Err(intent.conflict("has lost a file that a worker wrote there")),
            Err(error) => Err(from_store(&public, error)),
        }
    }

    pub(super) async fn mark_success(&self, intent: &Intent, rows: u64, storage: &Storage) -> Result<()> {
        let success = serde_json::to_vec(&Success { token: intent.token.clone(), rows }).map_err(internal)?;
        Files { storage, grant: None }.put(&format!("{}/{SUCCESS}", self.place), success.into()).await
    }

    /// The count, if the place says that this very statement is complete.
    pub(in crate::write) async fn published_rows(&self, intent: &Intent, storage: &Storage) -> Result<Option<u64>> {
        let file = self.file(SUCCESS)?;
        let bytes = match storage.store(&file).await?.get(&file.path).await {
            Err(Error::NotFound { .. }) => return Ok(None),
            Ok(found) if found.meta.size > MOST_SUCCESS_BYTES => return Ok(None),
            found => async { found?.bytes().await }.await.map_err(|error| from_store(&file, error))?,
        };
        Ok(serde_json::from_slice::<Success>(&bytes).ok().filter(|it| it.token == intent.token).map(|it| it.rows))
    }

    /// For a statement that has ended. Returns the number of files that it has removed.
    pub(in crate::write) async fn collect(&self, intent: &Intent, storage: &Storage) -> Result<usize> {
        let (removed, staging) = (self.remove_staged(intent, storage).await?, self.staging(intent));
        // Not every service lists them.
        if let Err(error) =
            async { UnfinishedUploads::find(&staging, SystemTime::now()).await?.remove(|_| true).await }.await
        {
            tracing::debug!(%error, folder = staging, "unfinished uploads were not collected");
        }
        Ok(removed)
    }

    /// On a disk it does without the store, which would also remove each empty folder above, even the `--external-location`.
    pub(super) async fn remove_staged(&self, intent: &Intent, storage: &Storage) -> Result<usize> {
        let folder = parse_address(&self.staging(intent))?;
        let files = storage.descendants(&folder).await?;
        match path_of(&folder) {
            Some(path) => removed(&folder, tokio::fs::remove_dir_all(path).await).map(|()| files.len()),
            None => Garbage::unpublished(files.into_iter().map(|file| folder.at(file.location))).delete(storage).await,
        }
    }

    pub(super) async fn remove_published(&self, names: &[String], storage: &Storage) -> Result<()> {
        let mut objects = Vec::new();
        for name in names {
            let file = self.file(name)?;
            match path_of(&file) {
                Some(path) => removed(&file, tokio::fs::remove_file(path).await)?,
                None => objects.push(file),
            }
        }
        Garbage::unpublished(objects).delete(storage).await.map(drop)
    }
}

/// Whether it lies within any statement's folder of staged files.
pub(super) fn is_staged(path: &Path) -> bool {
    path.parts().any(|part| part.as_ref().strip_prefix(STAGING).is_some_and(keys::names_a_table))
}

fn removed(what: &Address, outcome: std::io::Result<()>) -> Result<()> {
    match outcome {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(QueryError::new(ErrorCode::StoreUnavailable, format!("cannot remove {what}: {error}")))
        }
        _ => Ok(()),
    }
}
