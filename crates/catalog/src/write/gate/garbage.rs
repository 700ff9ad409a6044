//! The only code that deletes a table's files.

use std::error::Error;
use std::io::ErrorKind;
use std::iter::successors;

use futures::{StreamExt, stream};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Address;
use holdfast_tables::error::{Result, from_store};
use holdfast_tables::storage::Storage;
use itertools::Itertools;

/// Files that nobody needs.
#[must_use]
#[derive(Default)]
pub struct Garbage(pub(super) Vec<Address>);

/// Permission to ask a catalog to delete all that a table's metadata leads to.
pub struct Purge(pub(super) ());

impl Purge {
    /// For a table that has never had a public name, and never will.
    pub fn of_unpublished_table() -> Self {
        Self(())
    }
}

impl Garbage {
    /// For files that the engine has made and no table has ever had, so that nobody else can have learned of them: markers,
    /// probes, and the files of attempts and commits that lost.
    pub fn unpublished(files: impl IntoIterator<Item = Address>) -> Self {
        Self(files.into_iter().collect())
    }

    pub fn and(mut self, more: Self) -> Self {
        self.0.extend(more.0);
        self
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn paths(&self) -> Vec<String> {
        self.0.iter().map(Address::to_string).collect()
    }

    /// Returns their number. A file that cannot be deleted fails it, but does not keep the others.
    #[expect(clippy::disallowed_methods, reason = "this is the gate")]
    pub async fn delete(self, storage: &Storage) -> Result<usize> {
        let (count, mut refusal) = (self.0.len(), None);
        for files in self.0.into_iter().into_group_map_by(|file| file.volume.clone()).into_values() {
            let (store, volume) = (storage.store(&files[0]).await?, files[0].at(Default::default()));
            let mut deletions = store.delete_stream(stream::iter(files).map(|file| Ok(file.path)).boxed());
            while let Some(deletion) = deletions.next().await {
                match deletion {
                    Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                    Err(error) if is_refusal(&error) => refusal = refusal.or_else(|| Some(from_store(&volume, error))),
                    Err(error) => return Err(from_store(&volume, error)),
                }
            }
        }
        refusal.map_or(Ok(count), |error| Err(QueryError { code: ErrorCode::PermissionDenied, ..error }))
    }
}

/// `object_store` gives a disk's refusal, and a service's refusal of one key in a batch, the type that an outage has.
fn is_refusal(error: &object_store::Error) -> bool {
    let is_denial =
        |it: &std::io::Error| matches!(it.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem);
    let text = error.to_string();
    ["(code: AccessDenied)", "(code: 403)"].iter().any(|code| text.contains(code))
        || successors(error.source(), |&cause| cause.source()).filter_map(|cause| cause.downcast_ref()).any(is_denial)
}
