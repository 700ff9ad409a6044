//! A warehouse as the witness of other catalogs' statements. It is not restored with the ledger, and a clone shares it.
//!
//! A REST catalog keeps no record of a `DROP`, a rename, a view or a schema. So the witness keeps each statement's latest
//! [`Step`] in `_requests/DIGEST-other.json`, by the [`Fingerprint`] of its request.
//!
//! **No statement depends on the witness.** One that does not answer is passed over. So an entry is proof of its step, and
//! the lack of one proves nothing.

use std::time::{Duration, Instant};

use holdfast_store::Address;
use holdfast_tables::error::{Result, decoding, from_store, internal};
use holdfast_tables::storage::Storage;
use object_store::{ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Warehouse;
use super::hold::Hold;
use crate::write::{Fingerprint, Intent};

const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// A witness that has kept a statement waiting is not asked for this long, so that few others wait too.
const PASSED_OVER_FOR: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub struct Witness {
    root: Address,
    first_record: Address,
    storage: Storage,
    silent_at: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// A request to commit may have been sent.
    Committing,
    Committed {
        rows: Option<u64>,
    },
    /// It is complete, and has found nothing to do.
    Skipped,
    /// A ledger has ended it without a commit.
    GivenUp,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    /// Tells this run of the request from a later one.
    token: String,
    /// On the ledger's clock.
    accepted_us: i64,
    step: Step,
}

impl Witness {
    pub(super) fn new(warehouse: &Warehouse) -> Self {
        let (root, storage) = (warehouse.root.clone(), warehouse.storage.clone());
        Self { root, first_record: warehouse.log.objects.record(1), storage, silent_at: Mutex::default() }
    }

    /// The step of the latest run of the request, unless its id has become free since.
    pub async fn step_of_request(&self, request: &Fingerprint) -> Option<Step> {
        let entry = self.unless_down(self.read(&request.digest)).await??;
        (entry.accepted_us >= request.free_before_us).then_some(entry.step)
    }

    pub async fn step_of(&self, intent: &Intent) -> Option<Step> {
        let entry = self.unless_down(self.read(intent.request()?.0)).await??;
        (entry.token == intent.token).then_some(entry.step)
    }

    /// Records [`Step::Committing`], unless the intent has a step already, which is then returned.
    pub async fn begin(&self, intent: &Intent) -> Option<Step> {
        if self.unless_down(self.write(intent, Step::Committing, PutMode::Create)).await? {
            return None;
        }
        match self.unless_down(self.read(intent.request()?.0)).await? {
            Some(entry) if entry.token == intent.token => return Some(entry.step),
            _ => self.record(intent, Step::Committing).await,
        }
        None
    }

    pub async fn record(&self, intent: &Intent, step: Step) {
        self.unless_down(self.write(intent, step, PutMode::Overwrite)).await;
    }

    async fn unless_down<T>(&self, request: impl Future<Output = Result<T>>) -> Option<T> {
        if self.silent_at.lock().is_some_and(|at| at.elapsed() < PASSED_OVER_FOR) {
            return None;
        }
        let cause = match tokio::time::timeout(LONGEST_WAIT, request).await {
            Ok(Ok(answer)) => return Some(answer),
            Ok(Err(error)) => error.message,
            Err(silence) => {
                *self.silent_at.lock() = Some(Instant::now());
                silence.to_string()
            }
        };
        tracing::warn!(witness = %self.root, cause, "the witness is passed over; after a restore, a repeat may be made again");
        None
    }

    fn entry_of(&self, digest: &str) -> Address {
        self.root.at(self.root.path.clone().join("_requests").join(format!("{digest}-other.json")))
    }

    async fn read(&self, digest: &str) -> Result<Option<Entry>> {
        let address = self.entry_of(digest);
        let store = self.storage.store(&address).await?;
        match async { store.get(&address.path).await?.bytes().await }.await {
            Ok(json) => decoding(&address, || serde_json::from_slice(&json)).map(Some),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(from_store(&address, error)),
        }
    }

    /// Returns false if the entry was to be created, and is there already.
    async fn write(&self, intent: &Intent, step: Step, mode: PutMode) -> Result<bool> {
        let Some((digest, accepted_us)) = intent.request() else { return Ok(true) };
        let json = serde_json::to_vec(&Entry { token: intent.token.clone(), accepted_us, step }).map_err(internal)?;
        // Nothing may be written beneath the mount point of a disk that is missing.
        let (address, _hold) = (self.entry_of(digest), Hold::take(&self.root, self.first_record.clone()).await?);
        match self.storage.store(&address).await?.put_opts(&address.path, json.into(), mode.into()).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. } | object_store::Error::Precondition { .. }) => Ok(false),
            Err(error) => Err(from_store(&address, error)),
        }
    }
}
