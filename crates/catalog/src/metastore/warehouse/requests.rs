//! An index from a request's [`Fingerprint`] to its receipt, for a ledger that has forgotten the request's id.
//!
//! An entry is written before the statement's first offer. So it only says where to look, and the log says whether the
//! statement was made. A later run of the same request replaces it.

use holdfast_protocol::ErrorCode;
use holdfast_store::{Address, Hedging};
use holdfast_tables::error::{Result, decoding, from_store, internal};
use object_store::ObjectStoreExt;
use serde::{Deserialize, Serialize};

use super::Warehouse;
use super::objects::unavailable;
use crate::write::{Commit, Fingerprint, Verdict};

#[derive(Serialize, Deserialize)]
struct Entry {
    /// On the ledger's clock.
    accepted_us: i64,
    count: u64,
    /// `None` if planning found nothing to do, which leaves no receipt.
    token: Option<String>,
    /// The position and the token of a record that is earlier than the receipt.
    position: u64,
    previous: Option<String>,
}

impl Warehouse {
    fn entry_of(&self, digest: &str) -> Address {
        self.root.at(self.root.path.clone().join("_requests").join(format!("{digest}.json")))
    }

    pub(super) async fn index_request(&self, commit: &Commit<'_>) -> Result<()> {
        let intent = commit.intent;
        let (Some((digest, accepted_us)), Ok(files)) = (intent.request(), &commit.files) else { return Ok(()) };
        if self.other_root(intent).is_some() {
            return Ok(());
        }
        let entry = Entry {
            accepted_us,
            count: files.iter().map(|file| file.changed_rows()).sum(),
            token: intent.changes_anything().then(|| intent.token.clone()),
            position: intent.position,
            previous: intent.previous.clone(),
        };
        let (address, json) = (self.entry_of(digest), serde_json::to_vec(&entry).map_err(internal)?);
        let hold = self.log.hold().await?;
        // Every try of the statement writes the same entry, and a late copy is like that of a deposed owner.
        let put = Hedging::Writes.scope(self.storage.store(&address).await?.put(&address.path, json.into())).await;
        put.map_err(|error| unavailable(from_store(&address, error)))?;
        hold.check().await
    }

    /// The count of the same request, if it has been completed before.
    pub(super) async fn count_of_request(&self, request: &Fingerprint) -> Result<Option<u64>> {
        let Some(entry) = self.read_entry(&request.digest).await? else { return Ok(None) };
        if entry.accepted_us < request.free_before_us {
            return Ok(None);
        }
        let Some(token) = &entry.token else { return Ok(Some(0)) };
        let (state, verdict) = self.verdict_after(entry.position, entry.previous.as_ref(), token).await?;
        match verdict {
            Some(Verdict::Applied) => self.confirm(&state).await.map(|()| Some(entry.count)),
            Some(Verdict::Skipped) => Ok(Some(0)),
            Some(Verdict::Refused(_)) | None => Ok(None),
        }
    }

    /// A bucket's policy may allow only the log and the tables. The warehouse then works without an index.
    async fn read_entry(&self, digest: &str) -> Result<Option<Entry>> {
        let address = self.entry_of(digest);
        let store = self.storage.store(&address).await?;
        match async { store.get(&address.path).await?.bytes().await }.await {
            Ok(json) => decoding(&address, || serde_json::from_slice(&json)).map(Some),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => match unavailable(from_store(&address, error)) {
                error if error.code == ErrorCode::PermissionDenied => Ok(None),
                error => Err(error),
            },
        }
    }
}
