//! A warehouse's log: numbered objects, each of which is created only if it is absent, and is never changed or removed.
//!
//! That one rule makes a commit atomic among any number of coordinators. And since a position is never free again, a
//! writer that has slept for any length of time can only lose.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Address;
use holdfast_tables::error::{Result, corrupt, decoding, from_store, internal};
use holdfast_tables::storage::Storage;
use moka::future::Cache;
use object_store::{ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::DEFAULT_SCHEMA;
use crate::write::{Identity, Verdict};

/// So often a record has the whole catalog too, so that a new coordinator reads only a few.
const CHECKPOINT_EVERY: u64 = 64;
const RECEIPTS_CACHED: u64 = 100_000;
const READS_AT_ONCE: usize = 16;

pub type Schemas = BTreeMap<String, BTreeMap<String, Pointer>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pointer {
    #[serde(flatten)]
    pub identity: Identity,
    pub metadata: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Edit {
    CreateSchema(String),
    DropSchema(String),
    /// Without a pointer, the name is removed.
    Set {
        schema: String,
        name: String,
        pointer: Option<Pointer>,
    },
}

/// What became of an intent. A refusal is recorded too, so that no other try of the same intent can succeed after it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    token: String,
    query: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    refusal: Option<QueryError>,
    pub edits: Vec<Edit>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    #[serde(flatten)]
    receipt: Receipt,
    /// As it is after the edits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    checkpoint: Option<Schemas>,
}

#[derive(Clone, Debug)]
pub struct State {
    /// Of the last record that it includes. They count from 1.
    pub position: u64,
    pub schemas: Schemas,
}

#[derive(Debug)]
pub struct Log {
    storage: Storage,
    folder: Address,
    latest: Mutex<Arc<State>>,
    receipts: Cache<u64, Arc<Receipt>>,
}

impl Receipt {
    pub fn new(token: &str, query: String, decision: Result<Vec<Edit>>) -> Self {
        Self { token: token.to_owned(), query, refusal: decision.clone().err(), edits: decision.unwrap_or_default() }
    }

    pub fn verdict(&self) -> Verdict {
        match &self.refusal {
            Some(error) => Verdict::Refused(error.clone()),
            None if self.edits.is_empty() => Verdict::Skipped,
            None => Verdict::Applied,
        }
    }
}

impl State {
    pub fn get(&self, schema: &str, name: &str) -> Option<&Pointer> {
        self.schemas.get(schema)?.get(name)
    }

    fn apply(&mut self, edits: &[Edit]) {
        self.position += 1;
        for edit in edits.iter().cloned() {
            match edit {
                Edit::CreateSchema(schema) => drop(self.schemas.entry(schema).or_default()),
                Edit::DropSchema(schema) => drop(self.schemas.remove(&schema)),
                Edit::Set { schema, name, pointer: Some(pointer) } => {
                    self.schemas.entry(schema).or_default().insert(name, pointer);
                }
                Edit::Set { schema, name, pointer: None } => {
                    self.schemas.entry(schema).or_default().remove(&name);
                }
            }
        }
    }
}

impl Log {
    pub fn new(storage: Storage, folder: Address) -> Self {
        let empty = State { position: 0, schemas: [(DEFAULT_SCHEMA.to_owned(), BTreeMap::new())].into() };
        Self { storage, folder, latest: Mutex::new(Arc::new(empty)), receipts: Cache::new(RECEIPTS_CACHED) }
    }

    /// Has every record that was written before this call. If there is none that is new, it takes one request.
    pub async fn state(&self) -> Result<Arc<State>> {
        let mut state = self.latest.lock().clone();
        while let Some(record) = self.read(state.position + 1).await? {
            Arc::make_mut(&mut state).apply(&record.receipt.edits);
            if state.position % CHECKPOINT_EVERY == 1 {
                state = self.leap(state).await?;
            }
        }
        let mut latest = self.latest.lock();
        if latest.position < state.position {
            *latest = state.clone();
        }
        Ok(state)
    }

    /// To a later checkpoint, by steps that double.
    async fn leap(&self, mut state: Arc<State>) -> Result<Arc<State>> {
        let mut step = CHECKPOINT_EVERY;
        loop {
            let position = state.position / CHECKPOINT_EVERY * CHECKPOINT_EVERY + step;
            match self.read(position).await?.and_then(|record| record.checkpoint) {
                Some(schemas) => (state, step) = (Arc::new(State { position, schemas }), step * 2),
                None => return Ok(state),
            }
        }
    }

    /// Of the intent with this token, if that is at one of these positions, all of which are taken.
    pub async fn receipt(&self, token: &str, positions: std::ops::RangeInclusive<u64>) -> Result<Option<Arc<Receipt>>> {
        let mut receipts = stream::iter(positions).map(|position| self.receipt_at(position)).buffered(READS_AT_ONCE);
        while let Some(receipt) = receipts.try_next().await? {
            if receipt.token == token {
                return Ok(Some(receipt));
            }
        }
        Ok(None)
    }

    async fn receipt_at(&self, position: u64) -> Result<Arc<Receipt>> {
        match self.receipts.get(&position).await {
            Some(receipt) => Ok(receipt),
            None => match self.read(position).await? {
                Some(record) => Ok(Arc::new(record.receipt)),
                None => Err(corrupt(self.address(position), "the catalog's log lacks it")),
            },
        }
    }

    /// Tries to write the record that follows `state`. Only reading the log can tell whose record got the position: a
    /// request that was repeated finds it taken by itself.
    pub async fn offer(&self, state: &State, receipt: Receipt) -> Result<()> {
        let checkpoint = (state.position + 1).is_multiple_of(CHECKPOINT_EVERY).then(|| {
            let mut next = state.clone();
            next.apply(&receipt.edits);
            next.schemas
        });
        let bytes = serde_json::to_vec(&Record { receipt, checkpoint }).map_err(internal)?;
        let address = self.address(state.position + 1);
        match self.storage.store(&address).await?.put_opts(&address.path, bytes.into(), PutMode::Create.into()).await {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. } | object_store::Error::Precondition { .. }) => Ok(()),
            Err(error) => Err(from_store(address, error)),
        }
    }

    async fn read(&self, position: u64) -> Result<Option<Record>> {
        let address = self.address(position);
        let bytes = match self.storage.store(&address).await?.get(&address.path).await {
            Ok(object) => object.bytes().await,
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            Err(error) => Err(error),
        };
        let unreadable = |error| match from_store(&address, error) {
            error if error.code == ErrorCode::PermissionDenied => error,
            error => QueryError { code: ErrorCode::CatalogUnavailable, ..error },
        };
        let bytes = bytes.map_err(unreadable)?;
        let record: Record = decoding(&address, || serde_json::from_slice(&bytes))?;
        self.receipts.insert(position, Arc::new(record.receipt.clone())).await;
        Ok(Some(record))
    }

    fn address(&self, position: u64) -> Address {
        self.folder.at(self.folder.path.clone().join(format!("{position:020}.json")))
    }
}
