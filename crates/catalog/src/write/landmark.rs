//! A path that a worker must see before it writes to a disk. One that lacks the mount would write to its own.
//!
//! It is a folder that nobody removes while the write runs. A new table in another's catalog has none, so the write's own is made early.

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Volume};
use holdfast_tables::error::{Result, internal};
use holdfast_tables::storage::parse_address;

use super::{Base, Intent, Operation};
use crate::Catalog;

fn path_on_disk(place: &Address) -> Option<String> {
    (place.volume == Volume::Disk).then(|| format!("/{}", place.path))
}

impl Catalog {
    /// `metadata_folder` is that of a table which exists.
    pub(super) async fn landmark(&self, intent: &Intent, metadata_folder: Option<Address>) -> Result<Option<String>> {
        let Some(folder) = self.writable(&intent.catalog)?.landmark().or(metadata_folder) else {
            return Ok(self.own_landmark(intent));
        };
        let Some(path) = path_on_disk(&folder) else { return Ok(None) };
        Ok(tokio::fs::metadata(&path).await.ok().map(|_| path))
    }

    fn own_landmark(&self, intent: &Intent) -> Option<String> {
        let Operation::Write(write) = &intent.operation else { return None };
        let has_no_other = matches!(write.base, Base::New(_)) && self.writable.as_deref()?.landmark().is_none();
        path_on_disk(&parse_address(&write.folder).ok().filter(|_| has_no_other)?)
    }

    /// Before a write with rows is accepted.
    pub async fn make_landmark(&self, intent: &Intent) -> Result<()> {
        let Some(path) = self.own_landmark(intent) else { return Ok(()) };
        let make = move || {
            holdfast_store::create_durably(path.as_ref()).map_err(|error| {
                let is_denied = matches!(
                    error.kind(),
                    std::io::ErrorKind::PermissionDenied | std::io::ErrorKind::ReadOnlyFilesystem
                );
                let code = if is_denied { ErrorCode::PermissionDenied } else { ErrorCode::StoreUnavailable };
                QueryError::new(code, format!("cannot create the folder {path}: {error}"))
            })
        };
        tokio::task::spawn_blocking(make).await.map_err(internal)?
    }

    /// If no file was written there. With it go the table's `data` and the table's own folder, if they are empty too.
    pub async fn remove_landmark(&self, intent: &Intent) {
        let Operation::Write(write) = &intent.operation else { return };
        let (Some(path), Base::New(table)) = (self.own_landmark(intent), &write.base) else { return };
        let location = parse_address(table.location()).ok().as_ref().and_then(path_on_disk);
        let own = std::path::Path::new(&path);
        let above =
            own.ancestors().skip(1).take_while(|it| location.as_ref().is_some_and(|table| it.starts_with(table)));
        for folder in Vec::from_iter([own].into_iter().chain(above)) {
            if tokio::fs::remove_dir(folder).await.is_err() {
                return;
            }
        }
    }
}
