//! A warehouse's log: numbered objects, each of which is created only if it is absent, and is never changed or removed.
//!
//! That one rule makes a commit atomic among any number of coordinators. And since a position is never free again, a
//! writer that has slept for any length of time can only lose.
//!
//! The storage is not taken on trust. It must refuse to create an object twice, and the log's end is where a listing
//! agrees that it is. Each record names the one before it, so that those of two histories are never joined. And the
//! ledger says how many there must be.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Volume};
use holdfast_tables::error::{Result, corrupt, decoding, from_listing, from_store, internal, unsupported};
use holdfast_tables::storage::{Storage, parse_address, same_e_tag};
use moka::future::Cache;
use object_store::{ObjectMeta, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::hold::Hold;
use super::tip::{Tip, Tips};
use crate::DEFAULT_SCHEMA;
use crate::write::{Identity, Intent, Unsettled, Verdict};

/// So often a record has the whole catalog too, so that a new coordinator reads only a few.
const CHECKPOINT_EVERY: u64 = 64;
const RECEIPTS_CACHED: u64 = 100_000;
const READS_AT_ONCE: usize = 16;
/// After so many the ledger is told, so that a long check goes on where it was stopped.
const CHECKED_AT_A_TIME: u64 = 1024;
const RESTORE: &str = "restore the folder _catalog from a backup";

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
    /// The token of the record before it. Earlier releases do not write it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    previous: Option<String>,
    #[serde(skip)]
    e_tag: Option<String>,
}

#[derive(Clone, Debug)]
pub struct State {
    /// Of the last record that it includes. They count from 1.
    pub position: u64,
    pub schemas: Schemas,
    /// Both of that record.
    pub token: Option<String>,
    e_tag: Option<String>,
    /// The checkpoint that it has leapt to, until the records before that are known to be of one history.
    leapt_to: u64,
}

#[derive(Debug)]
pub struct Log {
    storage: Storage,
    /// It repeats no request, so the answer that it gets is to the only one that was sent.
    for_offers: Storage,
    pub folder: Address,
    probed: OnceCell<()>,
    latest: Mutex<Arc<State>>,
    receipts: Cache<u64, Arc<Receipt>>,
    /// Held while records that the ledger has not seen are checked. It says when the last check that failed began, and why.
    checking: tokio::sync::Mutex<Option<(Instant, QueryError)>>,
    pub tips: Tips,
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

    fn apply(&mut self, record: &Record) {
        self.position += 1;
        (self.token, self.e_tag) = (Some(record.receipt.token.clone()), record.e_tag.clone());
        for edit in record.receipt.edits.iter().cloned() {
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
        let schemas = [(DEFAULT_SCHEMA.to_owned(), BTreeMap::new())].into();
        Self {
            storage,
            for_offers: Storage::new(Duration::ZERO),
            folder,
            probed: OnceCell::new(),
            latest: Mutex::new(Arc::new(State { position: 0, schemas, token: None, e_tag: None, leapt_to: 0 })),
            receipts: Cache::new(RECEIPTS_CACHED),
            checking: tokio::sync::Mutex::default(),
            tips: Tips::default(),
        }
    }

    /// Has every record that was written before this call. If there is none that is new, it takes two requests, and two of the ledger.
    pub async fn state(&self) -> Result<Arc<State>> {
        Ok(self.held_state().await?.0)
    }

    /// The same, for a caller that goes on to use the warehouse.
    pub async fn held_state(&self) -> Result<(Arc<State>, Hold)> {
        let known = self.latest.lock().clone();
        let mut hold = Hold::take(self.address(1)).await?;
        if hold.lacks_record() && known.position == 0 {
            // The first record may be written at any moment.
            let state = self.look(known.clone(), &hold).await;
            let later = Hold::take(self.address(1)).await?;
            if later.lacks_record() {
                return Ok((state?, hold));
            }
            hold = later;
        }
        if hold.lacks_record() {
            return Err(hold.lost());
        }
        let state = self.look(known, &hold).await;
        if let Err(error) = &state {
            self.check_hold(&hold).await?;
            if error.code == ErrorCode::CorruptFile {
                self.receipts.invalidate_all();
            }
        }
        Ok((state?, hold))
    }

    /// If it fails, the receipts that were read may be another folder's.
    pub async fn check_hold(&self, hold: &Hold) -> Result<()> {
        hold.check().await.inspect_err(|_| self.receipts.invalidate_all())
    }

    async fn look(&self, known: Arc<State>, hold: &Hold) -> Result<Arc<State>> {
        let tip = self.tips.latest().await?;
        let mut state = self.read_on(known.clone()).await?;
        let listed = self.list_from(state.position).await?;
        if !state.e_tag.as_ref().zip(listed.get(&state.position)).is_some_and(|(ours, it)| same_e_tag(ours, it)) {
            state = self.find_again(state).await?;
        }
        if let Some(last) = listed.keys().next_back().filter(|last| **last > state.position) {
            state = self.read_on(state).await?;
            if state.position < *last {
                return Err(self.gap(state.position + 1).await?);
            }
        }
        if state.position > 0 && hold.lacks_record() {
            return Err(hold.lost());
        }
        self.check_hold(hold).await?;
        let seen = if state.position < tip.position || !self.has_sample(&tip, &state).await? {
            self.branch_off(&tip, state.position).await?;
            0
        } else {
            self.tips.follow(tip.branch);
            tip.position
        };
        if seen < state.leapt_to {
            self.check_in_turn(state.leapt_to).await?;
        }
        if state.leapt_to > 0 {
            Arc::make_mut(&mut state).leapt_to = 0;
        }
        if state.position > known.position {
            self.make_durable().await?;
            self.tips.raise(state.position, state.token.as_deref()).await?;
        }
        let mut latest = self.latest.lock();
        if latest.position <= state.position {
            *latest = state.clone();
        }
        Ok(state)
    }

    async fn has_sample(&self, tip: &Tip, state: &State) -> Result<bool> {
        Ok(match &tip.sample {
            None => true,
            Some((position, token)) if *position == state.position => state.token.as_ref() == Some(token),
            Some((position, token)) => self.read(*position).await?.is_some_and(|it| it.receipt.token == *token),
        })
    }

    /// The operator's word is kept in the warehouse, so it does not count for a folder that is found in its place.
    async fn branch_off(&self, tip: &Tip, found: u64) -> Result<()> {
        let (expected, branch) = (tip.position, tip.next_branch());
        let waiver = parse_address(&format!("{}.lost-{}", self.folder, &branch[1..]))?;
        match self.storage.store(&waiver).await?.head(&waiver.path).await {
            Ok(_) => {
                self.tips.follow(branch);
                return Ok(());
            }
            Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => return Err(unavailable(from_store(&waiver, error))),
        }
        let (code, remedy) = match found {
            0 => (ErrorCode::CatalogUnavailable, "mount the warehouse's disk, or correct its URL"),
            _ => (ErrorCode::CorruptFile, &*format!("unless another coordinator has the wrong folder, {RESTORE}")),
        };
        let seen = if found < expected { expected.to_string() } else { "others".to_owned() };
        let message = format!(
            "{} has {found} records, but this cluster has seen {seen} in that catalog; {remedy}. To go on without \
            the writes that are lost, create the empty file {waiver}",
            self.folder
        );
        Err(QueryError::new(code, message))
    }

    /// As far as the first position that seems free.
    async fn read_on(&self, mut state: Arc<State>) -> Result<Arc<State>> {
        while let Some(record) = self.read(state.position + 1).await? {
            self.check_follows(&record, state.position, state.token.as_ref())?;
            Arc::make_mut(&mut state).apply(&record);
            if state.position % CHECKPOINT_EVERY == 1 {
                state = self.leap(state).await?;
            }
        }
        Ok(state)
    }

    fn check_follows(&self, record: &Record, position: u64, token: Option<&String>) -> Result<()> {
        if record.previous.is_some() && record.previous.as_ref() != token {
            let reason = "it does not follow from the record before it, so the catalog's log has two histories";
            return Err(corrupt(self.address(position + 1), format!("{reason}; {RESTORE}")));
        }
        Ok(())
    }

    /// One failure serves all who were waiting when its check began.
    async fn check_in_turn(&self, last: u64) -> Result<()> {
        let asked = Instant::now();
        let mut failure = self.checking.lock().await;
        if let Some((_, error)) = failure.as_ref().filter(|(began, _)| *began > asked) {
            return Err(error.clone());
        }
        let began = Instant::now();
        self.check_unseen(last).await.inspect_err(|error| *failure = Some((began, error.clone())))
    }

    /// Records that were lost and are put back may begin at any that the ledger has not seen, and a leap passes over that.
    async fn check_unseen(&self, last: u64) -> Result<()> {
        let mut checked = 0;
        loop {
            let seen = self.tips.position().await?.max(checked);
            if seen >= last {
                return Ok(());
            }
            checked = last.min(seen + CHECKED_AT_A_TIME);
            let read = |position| async move { (position, self.read(position).await) };
            let (mut records, mut token) =
                (stream::iter(seen.max(1)..=checked).map(read).buffered(READS_AT_ONCE), None);
            while let Some((position, record)) = records.next().await {
                let Some(record) = record? else { return Err(self.gap(position).await?) };
                if position > seen {
                    self.check_follows(&record, position - 1, token.as_ref())?;
                }
                token = Some(record.receipt.token);
            }
            self.make_durable().await?;
            self.tips.raise(checked, token.as_deref()).await?;
        }
    }

    /// To a later checkpoint, by steps that double.
    async fn leap(&self, mut state: Arc<State>) -> Result<Arc<State>> {
        let mut step = CHECKPOINT_EVERY;
        loop {
            let position = state.position / CHECKPOINT_EVERY * CHECKPOINT_EVERY + step;
            let Some(Record { checkpoint: Some(schemas), receipt, e_tag, .. }) = self.read(position).await? else {
                return Ok(state);
            };
            state = Arc::new(State { position, schemas, token: Some(receipt.token), e_tag, leapt_to: position });
            step *= 2;
        }
    }

    async fn list_from(&self, position: u64) -> Result<BTreeMap<u64, ObjectMeta>> {
        let (store, before) = (self.storage.store(&self.folder).await?, self.address(position.saturating_sub(1)));
        let files: Vec<_> = (store.list_with_offset(Some(&self.folder.path), &before.path).try_collect().await)
            .map_err(|error| unavailable(from_listing(&self.folder, error)))?;
        let position = |file: &ObjectMeta| file.location.filename()?.strip_suffix(".json")?.parse().ok();
        let records = files.into_iter().filter_map(|file| Some((position(&file)?, file)));
        Ok(records.filter(|(position, file)| file.location == self.address(*position).path).collect())
    }

    /// For when the last record of `state` may be gone, or may have been replaced. A copy of it will do.
    async fn find_again(&self, mut state: Arc<State>) -> Result<Arc<State>> {
        if state.position == 0 {
            return Ok(state);
        }
        let Some(record) =
            self.read(state.position).await?.filter(|it| Some(&it.receipt.token) == state.token.as_ref())
        else {
            let reason = "this coordinator has read it, and it has since been removed or replaced";
            let remedy = format!("{RESTORE}, or restart every coordinator to go on without the writes that are lost");
            return Err(corrupt(self.address(state.position), format!("{reason}; {remedy}")));
        };
        Arc::make_mut(&mut state).e_tag = record.e_tag;
        Ok(state)
    }

    /// Why a record that later ones follow could not be read.
    async fn gap(&self, position: u64) -> Result<QueryError> {
        let address = self.address(position);
        Ok(match self.list_from(position).await?.contains_key(&position) {
            true => QueryError::new(ErrorCode::CatalogUnavailable, format!("the store lists {address}, but hides it")),
            false => corrupt(address, format!("it is missing from the catalog's log, which has later ones; {RESTORE}")),
        })
    }

    /// On a disk a record can be read before its writer has synced its name, and a power cut would then take it back.
    async fn make_durable(&self) -> Result<()> {
        if self.folder.volume != Volume::Disk {
            return Ok(());
        }
        let path = format!("/{}", self.folder.path);
        let synced = tokio::task::spawn_blocking(|| std::fs::File::open(path)?.sync_all()).await.map_err(internal)?;
        match synced {
            // A file system that cannot be written may say that it cannot be synced.
            Err(error) if !matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem) => {
                Err(QueryError::new(ErrorCode::CatalogUnavailable, format!("cannot sync {}: {error}", self.folder)))
            }
            _ => Ok(()),
        }
    }

    /// How many records cannot be the intent's: those that it has seen, unless the log has since been rewound.
    pub async fn before(&self, intent: &Intent, state: &State) -> Result<u64> {
        let is_same = match &intent.previous {
            _ if state.position < intent.position => false,
            Some(token) => self.receipt_at(intent.position).await?.token == *token,
            None => true,
        };
        Ok(if is_same { intent.position } else { 0 })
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

    /// Tries to write the record that follows `state`. Only reading the log can tell whose record got the position, even
    /// after an error. `NotSent` means that the log will not change any more by this call.
    pub async fn offer(&self, state: &State, receipt: Receipt) -> Result<(), Unsettled> {
        self.probed.get_or_try_init(|| self.probe()).await?;
        let mut record = Record { receipt, checkpoint: None, previous: state.token.clone(), e_tag: None };
        if (state.position + 1).is_multiple_of(CHECKPOINT_EVERY) {
            let mut next = state.clone();
            next.apply(&record);
            record.checkpoint = Some(next.schemas);
        }
        let (address, bytes) = (self.address(state.position + 1), serde_json::to_vec(&record).map_err(internal)?);
        create(&self.for_offers, &address, bytes).await.map(drop)
    }

    /// Offers the last record again, which changes nothing, but needs the same right as a new one.
    pub async fn try_writing(&self) -> Result<()> {
        let (state, hold) = self.held_state().await?;
        let position = state.position;
        self.probe().await?;
        if position > 0 {
            let address = self.address(position);
            let read = async { self.storage.store(&address).await?.get(&address.path).await.map_err(internal) };
            let bytes = read.await?.bytes().await.map_err(internal)?;
            hold.check().await?;
            create(&self.for_offers, &address, bytes.into()).await.map_err(Unsettled::into_error)?;
        }
        Ok(())
    }

    /// Some services that speak S3 ignore the condition, and would let two writers have one position.
    async fn probe(&self) -> Result<()> {
        let address = parse_address(&format!("{}.probe", self.folder))?;
        let is_created = async || create(&self.storage, &address, b"probe".into()).await.map_err(Unsettled::into_error);
        if is_created().await? && is_created().await? {
            let remedy = "keep the warehouse on one that honours it, or use an Iceberg REST catalog";
            return Err(unsupported(format!("the store of {} ignores If-None-Match; {remedy}", self.folder)));
        }
        Ok(())
    }

    async fn read(&self, position: u64) -> Result<Option<Record>> {
        let address = self.address(position);
        let unreadable = |error| unavailable(from_store(&address, error));
        let object = match self.storage.store(&address).await?.get(&address.path).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            object => object.map_err(unreadable)?,
        };
        let (e_tag, bytes) = (object.meta.e_tag.clone(), object.bytes().await.map_err(unreadable)?);
        let record = Record { e_tag, ..decoding(&address, || serde_json::from_slice(&bytes))? };
        self.receipts.insert(position, Arc::new(record.receipt.clone())).await;
        Ok(Some(record))
    }

    fn address(&self, position: u64) -> Address {
        self.folder.at(self.folder.path.clone().join(format!("{position:020}.json")))
    }
}

/// False if it is there already.
async fn create(storage: &Storage, address: &Address, bytes: Vec<u8>) -> Result<bool, Unsettled> {
    match storage.store(address).await?.put_opts(&address.path, bytes.into(), PutMode::Create.into()).await {
        Ok(_) => Ok(true),
        Err(object_store::Error::AlreadyExists { .. } | object_store::Error::Precondition { .. }) => Ok(false),
        Err(error) => {
            // A refusal without the store's error code may be a gateway's, which may have passed the request on.
            let has_code = error.to_string().contains("<Code>");
            let error = unavailable(from_store(address, error));
            let is_over = address.volume == Volume::Disk || (has_code && error.code == ErrorCode::PermissionDenied);
            Err(if is_over { Unsettled::NotSent(error) } else { Unsettled::InDoubt(error) })
        }
    }
}

fn unavailable(error: QueryError) -> QueryError {
    match error.code {
        ErrorCode::PermissionDenied => error,
        _ => QueryError { code: ErrorCode::CatalogUnavailable, ..error },
    }
}

#[tokio::test]
async fn those_who_wait_for_a_check_share_its_failure() {
    let folder = tempfile::tempdir().unwrap();
    let log = Log::new(Storage::new(Duration::ZERO), parse_address(folder.path().to_str().unwrap()).unwrap());
    let turn = log.checking.lock().await;
    let (mut first, mut second) = (Box::pin(log.check_in_turn(1)), Box::pin(log.check_in_turn(1)));
    assert!(futures::poll!(&mut first).is_pending() && futures::poll!(&mut second).is_pending());
    drop(turn);
    let error = first.await.unwrap_err();
    std::fs::write(format!("/{}", log.address(1).path), r#"{"token": "t", "query": "q", "edits": []}"#).unwrap();
    assert_eq!(second.await, Err(error));
    assert_eq!(log.check_in_turn(1).await, Ok(()));
}
