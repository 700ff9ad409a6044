//! A warehouse's log: numbered records, each of which is created only if it is absent, and is never changed or removed.
//!
//! That one rule makes a commit atomic among any number of coordinators. And since a position is never free again, a
//! writer that has slept for any length of time can only lose.
//!
//! A missing mount or a restore breaks the rule from outside. These invariants make that an error, not a second history:
//!
//! 1. Only `holdfast init` writes the first record. A folder without it is not a warehouse.
//! 2. Each record names the one before it.
//! 3. Before a write is acknowledged, its record or a later one gets a *head*: an empty object that is named for it. The
//!    ledger keeps a copy of the latest, for when the whole folder is exchanged.
//! 4. A look succeeds only if every head is in the history that it has read.
//! 5. A head is removed only by a writer that has found it in the history of a later head.
//!
//! So where two histories meet in one folder, each has left a head, and no look succeeds. No object is ever rewritten.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Address;
use holdfast_tables::error::{Result, corrupt};
use holdfast_tables::storage::{Storage, same_e_tag};
use itertools::Itertools;
use moka::future::Cache;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::SCHEME;
use super::hold::{Hold, no_warehouse};
use super::objects::{Listing, Objects};
use super::record::{CHECKPOINT_EVERY, Receipt, Record, RecordId, State};
use crate::Positions;
use crate::write::{Intent, Unsettled};

const RECEIPTS_CACHED: u64 = 100_000;
const READS_AT_ONCE: usize = 16;
/// How many of the latest records a state remembers. A new head that is further behind is checked by reading.
const HISTORY_KEPT: u64 = 64;
const RESTORE: &str = "restore the folder _catalog from a backup";

#[derive(Debug)]
pub struct Log {
    root: Address,
    pub objects: Objects,
    probed: OnceCell<()>,
    latest: Mutex<Arc<State>>,
    receipts: Cache<u64, Arc<Receipt>>,
    /// Held during the first look, which may be long. It says when the last one that failed began, and why it failed.
    first_look: tokio::sync::Mutex<Option<(Instant, QueryError)>>,
    /// The ledger, with the name that the catalog has there.
    ledger: OnceLock<(String, Arc<dyn Positions>)>,
}

impl Log {
    pub fn new(storage: Storage, root: Address) -> Self {
        Self {
            objects: Objects::new(storage, &root),
            root,
            probed: OnceCell::new(),
            latest: Mutex::new(Arc::new(State::empty())),
            receipts: Cache::new(RECEIPTS_CACHED),
            first_look: tokio::sync::Mutex::default(),
            ledger: OnceLock::new(),
        }
    }

    pub fn remember_in(&self, catalog: &str, positions: Arc<dyn Positions>) {
        self.ledger.get_or_init(|| (catalog.to_owned(), positions));
    }

    /// Tells the ledger that the log has reached this position.
    pub async fn remember(&self, position: u64, token: Option<&str>) -> Result<()> {
        let Some((catalog, positions)) = self.ledger.get() else { return Ok(()) };
        positions.raise(catalog, position, token).await
    }

    /// The highest position that the ledger has been told, and its copy of a head.
    async fn remembered(&self) -> Result<(u64, Option<RecordId>)> {
        let Some((catalog, positions)) = self.ledger.get() else { return Ok((0, None)) };
        let (highest, head) = positions.highest(catalog).await?;
        Ok((highest, head.map(|(position, token)| RecordId { position, token })))
    }

    /// The state with every record that was written before this call. If none is new, it takes two requests to the
    /// storage and one to the ledger, all at once.
    pub async fn state(&self) -> Result<Arc<State>> {
        Ok(self.held_state().await?.0)
    }

    /// The same, for a caller that goes on to use the warehouse.
    pub async fn held_state(&self) -> Result<(Arc<State>, Hold)> {
        let hold = self.hold().await?;
        let known = self.latest.lock().clone();
        let state = if known.position == 0 { self.look_first(&hold).await } else { self.look(known, &hold).await };
        if let Err(error) = &state {
            self.check_hold(&hold).await?;
            if error.code == ErrorCode::CorruptFile {
                self.receipts.invalidate_all();
            }
        }
        Ok((state?, hold))
    }

    pub async fn hold(&self) -> Result<Hold> {
        Hold::take(&self.root, self.objects.record(1)).await
    }

    /// If it fails, the receipts that were read may be another folder's.
    pub async fn check_hold(&self, hold: &Hold) -> Result<()> {
        hold.check().await.inspect_err(|_| self.receipts.invalidate_all())
    }

    /// Callers take turns, so that one does the reading for all. A failure serves all who were waiting when it began.
    async fn look_first(&self, hold: &Hold) -> Result<Arc<State>> {
        let asked = Instant::now();
        let mut failure = self.first_look.lock().await;
        let known = self.latest.lock().clone();
        if known.position > 0 {
            drop(failure);
            return self.look(known, hold).await;
        }
        if let Some((_, error)) = failure.as_ref().filter(|(began, _)| *began > asked) {
            return Err(error.clone());
        }
        let began = Instant::now();
        // Reading comes first, or the listing would be of the whole log.
        let look = async { self.look(self.read_on(known).await?, hold).await };
        look.await.inspect_err(|error| *failure = Some((began, error.clone())))
    }

    /// Reads from `known` to the end of the log, and checks that against the heads and the ledger.
    async fn look(&self, known: Arc<State>, hold: &Hold) -> Result<Arc<State>> {
        let is_listed = !self.objects.may_skip_listing();
        let ((highest, ledgers_head), (Listing { records, heads }, mut state)) =
            tokio::try_join!(self.remembered(), self.find_end(&known, is_listed))?;
        let required = BTreeSet::from_iter(heads.iter().chain(&ledgers_head).cloned());

        // A record may have been written since it was asked for. If not, it is lost, or the store has given a false 404.
        let listed = records.keys().next_back().copied().unwrap_or(0);
        let expected = required.last().map_or(0, |head| head.position).max(highest).max(listed);
        if state.position < expected {
            state = self.read_on(state).await?;
        }
        match state.position {
            found if found < listed => return Err(self.gap(found + 1).await?),
            0 => return Err(no_warehouse(&self.root)),
            found if found < expected => return Err(self.loss(&format!("has {found} records, but has had {expected}"))),
            _ => {}
        }

        // The log may have been rewound under this coordinator, and have grown to the same length again.
        let is_same = state.e_tag.as_ref().zip(records.get(&state.position)).is_some_and(|(a, b)| same_e_tag(a, b));
        if state.position == known.position && !is_same {
            state = self.find_again(state).await?;
        }

        // Two histories may have been mixed. In a log without any head, as earlier releases wrote, that can be anywhere.
        let accepted = self.latest.lock().position;
        let unchecked = required.difference(&state.history).next().map(|head| head.position);
        if let Some(from) = unchecked.or((required.is_empty() && accepted == 0).then_some(1)) {
            self.check_history(from, &state, &required).await?;
        }
        if unchecked.is_some() || state.position > accepted || state.heads != heads {
            let state = Arc::make_mut(&mut state);
            state.history.retain(|record| record.position + HISTORY_KEPT > state.position);
            state.history.extend(required);
            state.heads = heads;
        }

        self.check_hold(hold).await?;
        if state.position > accepted {
            self.objects.make_durable().await?;
        }
        // A warehouse that has only been begun has nothing to lose, so another may still take its name.
        let is_news = state.position > highest || ledgers_head.is_none_or(|head| head.position < state.position);
        if is_news && !state.is_unused() {
            self.remember(state.position, state.token.as_deref()).await?;
        }
        if is_listed {
            self.objects.note_sound_listing(state.position);
        }
        let mut latest = self.latest.lock();
        if latest.position <= state.position {
            *latest = state.clone();
        }
        Ok(state)
    }

    /// Reads the records after `known`, and finds the heads. Without a listing it finds only those of this history. The
    /// ledger's copy still shows a lost write, and a stray head is found by a later look.
    async fn find_end(&self, known: &Arc<State>, is_listed: bool) -> Result<(Listing, Arc<State>)> {
        if is_listed {
            return tokio::try_join!(self.objects.list_from(known.position), self.read_on(known.clone()));
        }
        let state = self.read_on(known.clone()).await?;
        let newer = state.history.iter().filter(|record| Some(*record) > known.heads.last());
        let heads = known.heads.iter().chain(newer).cloned().collect();
        Ok((self.objects.look_up(state.position, heads).await?, state))
    }

    /// Reads the records from the position `from` on. They must be one chain, which has all `heads` and ends in `state`.
    pub async fn check_history(&self, from: u64, state: &State, heads: &BTreeSet<RecordId>) -> Result<()> {
        let read = |position| async move { (position, self.read(position).await) };
        let mut records = stream::iter(from..=state.position).map(read).buffered(READS_AT_ONCE);
        let tokens =
            heads.iter().cloned().chain(state.last_record()).map(|it| (it.position, it.token)).into_group_map();
        let mut previous = None;
        while let Some((position, record)) = records.next().await {
            let Some(record) = record? else { return Err(self.gap(position).await?) };
            if position > from {
                self.check_follows(&record, position - 1, previous.as_ref())?;
            }
            if tokens.get(&position).into_iter().flatten().any(|token| *token != record.receipt.token) {
                return Err(self.loss(&format!("has had another record {position}, so there are two histories")));
            }
            previous = Some(record.receipt.token);
        }
        Ok(())
    }

    /// The error for a log that is sound in itself, but lacks a record that it has had.
    pub fn loss(&self, finding: &str) -> QueryError {
        let (root, catalog) = (&self.root, self.ledger.get().map_or("CATALOG", |(catalog, _)| catalog));
        let message = format!(
            "the catalog's log in {root} {finding}; unless a coordinator has the wrong folder, {RESTORE}. To go on \
            without the writes that are lost, stop every coordinator, and run \
            `holdfast init {SCHEME}{root} --accept-loss {catalog} --ledger URL`"
        );
        QueryError::new(ErrorCode::CorruptFile, message)
    }

    /// Gives the last record of `state` a head, before a receipt in it is acknowledged.
    ///
    /// The newest of the earlier heads stays, so the removals need not wait.
    pub async fn advance_head(&self, state: &State) -> Result<()> {
        let Some(head) = state.last_record().filter(|last| !state.heads.contains(last)) else { return Ok(()) };
        let outdated = state.heads.iter().rev().skip(1).collect();
        let (added, removed) = tokio::join!(self.objects.add_head(&head), self.objects.remove_heads(outdated));
        if let Err(error) = removed {
            tracing::warn!(%error, "could not remove the earlier heads of a warehouse");
        }
        added
    }

    /// Reads as far as the first position that seems free.
    pub async fn read_on(&self, mut state: Arc<State>) -> Result<Arc<State>> {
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
            return Err(corrupt(self.objects.record(position + 1), format!("{reason}; {RESTORE}")));
        }
        Ok(())
    }

    /// Skips to a later checkpoint, by steps that double.
    async fn leap(&self, mut state: Arc<State>) -> Result<Arc<State>> {
        let mut step = CHECKPOINT_EVERY;
        loop {
            let position = state.position / CHECKPOINT_EVERY * CHECKPOINT_EVERY + step;
            match self.read(position).await?.and_then(|record| State::from_checkpoint(position, record)) {
                Some(later) => (state, step) = (Arc::new(later), step * 2),
                None => return Ok(state),
            }
        }
    }

    /// For when the last record of `state` may be gone, or may have been replaced. A copy of it will do.
    async fn find_again(&self, mut state: Arc<State>) -> Result<Arc<State>> {
        let Some(record) =
            self.read(state.position).await?.filter(|it| Some(&it.receipt.token) == state.token.as_ref())
        else {
            return Err(self.loss(&format!("has had a record {} that is now removed or replaced", state.position)));
        };
        Arc::make_mut(&mut state).e_tag = record.e_tag;
        Ok(state)
    }

    /// Why a record that later ones follow could not be read.
    pub async fn gap(&self, position: u64) -> Result<QueryError> {
        let address = self.objects.record(position);
        Ok(match self.objects.list_from(position).await?.records.contains_key(&position) {
            true => QueryError::new(ErrorCode::CatalogUnavailable, format!("the store lists {address}, but hides it")),
            false => corrupt(address, format!("it is missing from the catalog's log, which has later ones; {RESTORE}")),
        })
    }

    /// How many records cannot be the intent's: those that it has seen, unless the log has since been rewound.
    pub async fn before(&self, intent: &Intent, state: &State) -> Result<u64> {
        self.seen(intent.position, intent.previous.as_ref(), state).await
    }

    /// The position, if this history has that token there, and otherwise 0.
    pub async fn seen(&self, position: u64, token: Option<&String>, state: &State) -> Result<u64> {
        let is_same = match token {
            _ if state.position < position => false,
            Some(token) => self.receipt_at(position).await?.token == *token,
            None => true,
        };
        Ok(if is_same { position } else { 0 })
    }

    /// Of the intent with this token, if that is at one of these positions, all of which are taken.
    pub async fn receipt(&self, token: &str, positions: std::ops::RangeInclusive<u64>) -> Result<Option<Arc<Receipt>>> {
        let mut receipts = stream::iter(positions).map(|position| self.receipt_at(position)).buffered(READS_AT_ONCE);
        while let Some(receipt) = receipts.try_next().await? {
            if receipt.is_for(token) {
                return Ok(Some(receipt));
            }
        }
        Ok(None)
    }

    /// The metadata file that a relation had when it was dropped, if it was there at one of these positions, all of which are taken.
    pub async fn last_metadata_file(
        &self,
        uuid: &str,
        positions: std::ops::RangeInclusive<u64>,
    ) -> Result<Option<String>> {
        let start = positions.start() / CHECKPOINT_EVERY * CHECKPOINT_EVERY;
        let checkpoint = self.objects.read(start).await?.and_then(|record| State::from_checkpoint(start, record));
        let (mut state, mut last) = (checkpoint.unwrap_or_else(State::empty), None);
        while state.position < *positions.end() {
            match state.schemas.values().flatten().find(|(_, it)| it.identity.uuid == uuid) {
                Some((_, pointer)) => last = Some(pointer.metadata.clone()),
                None if last.is_some() => break,
                None => {}
            }
            match self.objects.read(state.position + 1).await? {
                Some(record) => state.apply(&record),
                None => return Err(self.gap(state.position + 1).await?),
            }
        }
        Ok(last)
    }

    async fn read(&self, position: u64) -> Result<Option<Record>> {
        let record = self.objects.read(position).await?;
        if let Some(record) = &record {
            self.receipts.insert(position, Arc::new(record.receipt.clone())).await;
        }
        Ok(record)
    }

    /// After a takeover many writes search the same records at once, so they share each read.
    async fn receipt_at(&self, position: u64) -> Result<Arc<Receipt>> {
        let read = async {
            match self.objects.read(position).await? {
                Some(record) => Ok(Arc::new(record.receipt)),
                None => Err(corrupt(self.objects.record(position), "the catalog's log lacks it")),
            }
        };
        self.receipts.try_get_with(position, read).await.map_err(Arc::unwrap_or_clone)
    }

    /// Tries to write the record that follows `state`. Only reading the log can tell whose record got the position, even
    /// after an error. `NotSent` means that the log will not change any more by this call.
    pub async fn offer(&self, state: &State, receipt: Receipt) -> Result<(), Unsettled> {
        self.probed.get_or_try_init(|| self.objects.probe()).await?;
        // A bucket's policy may allow only records. That must show before a change is made that cannot be acknowledged.
        if state.heads.is_empty() {
            self.advance_head(state).await?;
        }
        self.objects.offer(state.position + 1, &state.next_record(receipt)).await
    }

    /// Fails unless this coordinator could write a record. It changes nothing.
    pub async fn try_writing(&self) -> Result<()> {
        let (state, hold) = self.held_state().await?;
        self.objects.probe().await?;
        self.objects.offer_again(state.position, &hold).await
    }
}

#[tokio::test]
async fn those_who_wait_for_a_check_share_its_failure() {
    let folder = tempfile::tempdir().unwrap();
    let root = holdfast_tables::storage::parse_address(folder.path().to_str().unwrap()).unwrap();
    let log = Log::new(Storage::new(std::time::Duration::ZERO), root);
    let write = |text| std::fs::write(format!("/{}", log.objects.record(1).path), text).unwrap();
    std::fs::create_dir(folder.path().join("_catalog")).unwrap();
    write("damaged");
    let hold = Hold::take(&log.root, log.objects.record(1)).await.unwrap();
    let turn = log.first_look.lock().await;
    let (mut first, mut second) = (Box::pin(log.look_first(&hold)), Box::pin(log.look_first(&hold)));
    assert!(futures::poll!(&mut first).is_pending() && futures::poll!(&mut second).is_pending());
    drop(turn);
    let error = first.await.unwrap_err();
    write(r#"{"token": "t", "query": "q", "edits": []}"#);
    assert_eq!(second.await.unwrap_err(), error);
    assert_eq!(log.look_first(&hold).await.unwrap().position, 1);
}

#[tokio::test]
async fn searches_at_once_read_a_record_once() {
    let folder = tempfile::tempdir().unwrap();
    let root = holdfast_tables::storage::parse_address(folder.path().to_str().unwrap()).unwrap();
    let log = Log::new(Storage::new(std::time::Duration::ZERO), root);
    std::fs::create_dir(folder.path().join("_catalog")).unwrap();
    assert!(log.receipt_at(1).await.is_err());
    std::fs::write(format!("/{}", log.objects.record(1).path), r#"{"token": "t", "query": "q", "edits": []}"#).unwrap();
    let (first, second) = tokio::try_join!(log.receipt_at(1), log.receipt_at(1)).unwrap();
    assert!(Arc::ptr_eq(&first, &second));
}

#[tokio::test]
async fn a_long_log_on_a_disk_is_listed_only_now_and_then_and_damage_still_shows() {
    let folder = tempfile::tempdir().unwrap();
    let root = holdfast_tables::storage::parse_address(folder.path().to_str().unwrap()).unwrap();
    let log = Log::new(Storage::new(std::time::Duration::ZERO), root);
    let [record, head] = [&(|position| log.objects.record(position)) as &dyn Fn(u64) -> Address, &|position| {
        log.objects.head(&RecordId { position, token: "t".into() })
    }];
    let file = |address: Address| format!("/{}", address.path);
    let write = |address| std::fs::write(file(address), r#"{"token": "t", "query": "q", "edits": []}"#).unwrap();
    let look = async || log.state().await.ok().map(|state| (state.position, state.heads.len()));
    std::fs::create_dir(folder.path().join("_catalog")).unwrap();
    (1..=3000).map(record).chain([head(3000)]).for_each(write);
    assert_eq!(look().await, Some((3000, 1)));

    // Only a listing can find the last of these, and the next three looks make none.
    let stray = log.objects.head(&RecordId { position: 2999, token: "other".into() });
    [record(3001), head(3001), stray].into_iter().for_each(write);
    assert_eq!([look().await, look().await], [Some((3001, 2)); 2]);
    std::fs::rename(file(record(3001)), folder.path().join("away")).unwrap();
    assert_eq!(look().await, None);
    write(record(3001));
    assert_eq!([look().await, look().await], [None; 2]);
}
