//! Seeded races between moving queries to the archive and all else that is done to them.
//!
//! The real ledger runs on one thread, over a back end in memory that stalls and fails by a seed. Half of the seeds
//! make each call atomic, as etcd does, and the others stall within calls, as a folder can. Every node submits, ends,
//! retires, acknowledges and reads the same few ids, and also archives and merges.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use holdfast_protocol::*;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::clock::ORIGIN;
use crate::error::ETCD_IS_FULL;
use crate::kv::{Condition, Create, Created, Kv, Pair, Read, Write, numbered};
use crate::{Appended, Footprint, Found, Ledger, LedgerError, Summary, keys};

const QUERIES: u64 = 12;
const NODES: u64 = 3;

/// A rule that the back end can break, to show that the checks notice.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sabotage {
    /// An acceptance lands though its id has been purged since it was looked up.
    Repeat,
    /// A later record lands though its log is gone.
    Zombie,
    /// An acknowledgement is purged though it has been raised since it was archived.
    Acknowledgement,
    /// A late raise of `cluster/purged` ends a freeze.
    Thaw,
}

struct Model {
    pairs: Mutex<BTreeMap<String, Bytes>>,
    /// `None` once the faults are over.
    random: Mutex<Option<StdRng>>,
    is_atomic: bool,
    /// Whether it takes no puts just now. `None` if it never fills up.
    is_full: Option<AtomicBool>,
    sabotage: Option<Sabotage>,
}

impl Model {
    fn draw(&self, below: u64) -> u64 {
        self.random.lock().as_mut().map_or(0, |random| random.random_range(0..below))
    }

    /// A few stalls last as long as several rounds of the archive. A failure leaves the call done in part or in whole.
    async fn stall(&self) -> Result<(), LedgerError> {
        for _ in 0..self.draw(if self.draw(12) == 1 { 600 } else { 3 }) {
            tokio::task::yield_now().await;
        }
        if self.draw(300) == 1 { Err(LedgerError::Unavailable("by the seed".into())) } else { Ok(()) }
    }

    fn take_put(&self) -> Result<(), LedgerError> {
        let Some(is_full) = self.is_full.as_ref().filter(|_| self.random.lock().is_some()) else { return Ok(()) };
        let was_full = is_full.fetch_xor(self.draw(12) == 1, Relaxed);
        if was_full { Err(LedgerError::Unavailable(ETCD_IS_FULL.into())) } else { Ok(()) }
    }

    async fn stall_within_call(&self) -> Result<(), LedgerError> {
        if self.is_atomic || self.draw(3) > 0 { Ok(()) } else { self.stall().await }
    }

    fn get(&self, read: Read) -> Vec<Pair> {
        let pairs = self.pairs.lock();
        let one = |key: String| Some(Pair { value: pairs.get(&key)?.clone(), key });
        let range = |prefix: String, from: String, limit| {
            let keys = pairs.range(from..).map(|(key, _)| key.clone()).take_while(|key| key.starts_with(&prefix));
            keys.take(limit).filter_map(one).collect()
        };
        match read {
            Read::Get(key) | Read::Has(key) | Read::Mark(key) => Vec::from_iter(one(key)),
            Read::Keys(prefix) => range(prefix.clone(), prefix, usize::MAX),
            Read::Range { prefix, from, limit } | Read::KeyRange { prefix, from, limit } => range(prefix, from, limit),
            Read::Sequence { prefix, from } => (from..).map_while(|number| one(numbered(&prefix, number))).collect(),
        }
    }

    fn apply(&self, write: Write) {
        let (mut pairs, mark) = (self.pairs.lock(), |mark: u64| Bytes::copy_from_slice(&mark.to_be_bytes()));
        match write {
            Write::Put(key, value) | Write::Hint(key, value) => drop(pairs.insert(key, value)),
            Write::RaiseIfSet(key, _) if !pairs.contains_key(&key) && self.sabotage != Some(Sabotage::Thaw) => {}
            Write::Raise(key, to) | Write::RaiseIfSet(key, to) if pairs.get(&key) < Some(&mark(to)) => {
                drop(pairs.insert(key, mark(to)))
            }
            Write::DeleteMark(key, most) if pairs.get(&key) <= Some(&mark(most)) => drop(pairs.remove(&key)),
            Write::DeleteMark(key, _) if self.sabotage == Some(Sabotage::Acknowledgement) => drop(pairs.remove(&key)),
            Write::Delete(key) => drop(pairs.remove(&key)),
            Write::DeletePrefix(prefix) => pairs.retain(|key, _| !key.starts_with(&prefix)),
            Write::Raise(..) | Write::RaiseIfSet(..) | Write::DeleteMark(..) => {}
        }
    }

    async fn apply_all(&self, writes: Vec<Write>) -> Result<(), LedgerError> {
        for write in writes {
            self.stall_within_call().await?;
            self.apply(write);
        }
        self.stall().await
    }

    fn is_met(&self, key: &str, condition: &Condition) -> bool {
        match self.sabotage {
            Some(Sabotage::Repeat) if key.starts_with(keys::LIVE) => true,
            Some(Sabotage::Zombie) if key.starts_with(keys::LOG) => true,
            _ => condition.holds(&self.get(condition.read())),
        }
    }
}

#[async_trait]
impl Kv for Model {
    async fn read(&self, reads: Vec<Read>) -> Result<Vec<Vec<Pair>>, LedgerError> {
        self.stall().await?;
        let mut answers = Vec::new();
        for read in reads {
            answers.push(self.get(read));
            self.stall_within_call().await?;
        }
        Ok(answers)
    }

    async fn count(&self, prefix: String) -> Result<u64, LedgerError> {
        Ok(self.get(Read::Keys(prefix)).len() as u64)
    }

    /// Like a folder, it puts the key first and checks afterwards.
    async fn create(&self, Create { key, value, fence, condition, then, .. }: Create) -> Result<Created, LedgerError> {
        self.stall().await?;
        self.take_put()?;
        let is_new = !self.pairs.lock().contains_key(&key);
        let holds_value = *self.pairs.lock().entry(key.clone()).or_insert(value.clone()) == value;
        self.stall_within_call().await?;
        let is_fenced = fence.is_some_and(|fence| self.pairs.lock().contains_key(&fence));
        self.stall_within_call().await?;
        let refusal = match condition {
            _ if is_fenced => Created::No,
            Some(condition) if !self.is_met(&key, &condition) => Created::Unmet,
            _ if !holds_value => Created::No,
            _ if self.is_atomic && !is_new => return Ok(Created::Yes),
            _ => return self.apply_all(then).await.map(|()| Created::Yes),
        };
        if if self.is_atomic { is_new } else { is_fenced && holds_value } {
            self.apply(Write::Delete(key));
        }
        Ok(refusal)
    }

    async fn write(&self, writes: Vec<Write>) -> Result<(), LedgerError> {
        self.stall().await?;
        if !writes.iter().all(|it| matches!(it, Write::Delete(_) | Write::DeletePrefix(_) | Write::DeleteMark(..))) {
            self.take_put()?;
        }
        self.apply_all(writes).await
    }

    fn is_atomic(&self) -> bool {
        self.is_atomic
    }

    async fn compact(&self) -> Result<(), LedgerError> {
        Ok(())
    }

    async fn location(&self) -> Result<String, LedgerError> {
        Ok("model".into())
    }
}

/// What some node has been told of a query.
#[derive(Clone, Copy, Default)]
struct Told {
    accepted_by: Option<NodeId>,
    /// Each ending has a time of its own.
    elapsed_ms: Option<u64>,
    acknowledged: Option<u64>,
}

struct World {
    model: Arc<Model>,
    told: RefCell<BTreeMap<QueryId, Told>>,
    audited: RefCell<BTreeSet<QueryId>>,
    broken: RefCell<BTreeSet<&'static str>>,
}

impl World {
    fn check(&self, holds: bool, promise: &'static str) {
        self.broken.borrow_mut().extend((!holds).then_some(promise));
    }

    fn told<T>(&self, query: &QueryId, change: impl FnOnce(&mut Told) -> T) -> T {
        change(self.told.borrow_mut().entry(query.clone()).or_default())
    }

    async fn submit(&self, ledger: &Ledger, query: &QueryId, serial: u64) -> Result<(), LedgerError> {
        let context = QueryContext { ledger_time_us: ORIGIN.as_micros() as i64, ..QueryContext::default() }.into();
        let (origin, sql, engine_version, columns, schema, plan, change, access) = Default::default();
        let acceptance =
            Acceptance { scan_bytes: 0, origin, sql, context, engine_version, columns, schema, plan, change, access };
        let writer = NodeId::new(Role::Coordinator, serial);
        let record = Record { writer, entries: vec![Entry::Accepted(acceptance.into())] };
        if ledger.append(query, 0, &record).await? == Appended::Written {
            self.check(
                self.told(query, |it| *it.accepted_by.get_or_insert(writer)) == writer,
                "an id is accepted once",
            );
        }
        Ok(())
    }

    /// Ends the query if it is live, and retires it if it has ended.
    async fn advance(&self, ledger: &Ledger, query: &QueryId, serial: u64) -> Result<(), LedgerError> {
        let Some(log) = self.read(ledger, query).await? else { return Ok(()) };
        if log.ending.is_some() {
            return ledger.retire(&log, None, Footprint::Ample).await;
        }
        let ending =
            Ending { outcome: Outcome::Complete, stats: log.stats, elapsed_ms: serial, outage_ms: 0, details: None };
        let record = Record { writer: log.owner, entries: vec![Entry::Ended(ending)] };
        if ledger.append(query, 1, &record).await? == Appended::Written {
            self.check(self.told(query, |it| *it.elapsed_ms.get_or_insert(serial)) == serial, "a query ends once");
        }
        Ok(())
    }

    async fn acknowledge(&self, ledger: &Ledger, query: &QueryId) -> Result<(), LedgerError> {
        let Told { accepted_by: Some(_), acknowledged, .. } = self.told(query, |it| *it) else { return Ok(()) };
        let page = acknowledged.map_or(0, |page| page + 1);
        ledger.acknowledge(query, page).await?;
        self.told(query, |it| it.acknowledged = it.acknowledged.max(Some(page)));
        Ok(())
    }

    /// A read must agree with all that anybody had been told before it began.
    async fn read(&self, ledger: &Ledger, query: &QueryId) -> Result<Option<Arc<QueryLog>>, LedgerError> {
        let before = self.told(query, |it| *it);
        let Found::Query(reading) = ledger.read(query, None).await? else {
            self.check(before.accepted_by.is_none(), "an accepted query is found");
            return Ok(None);
        };
        let (owner, elapsed_ms) = (reading.log.owner, reading.log.ending.as_ref().map(|ending| ending.elapsed_ms));
        self.check(self.told(query, |it| *it.accepted_by.get_or_insert(owner)) == owner, "an id shows one query");
        self.check(before.elapsed_ms.is_none() || before.elapsed_ms == elapsed_ms, "an ending never changes");
        self.check(before.acknowledged <= reading.acknowledged, "an acknowledgement holds");
        self.told(query, |it| it.elapsed_ms = it.elapsed_ms.or(elapsed_ms));
        Ok(Some(reading.log))
    }

    async fn collect(&self, ledger: &Ledger) -> Result<(), LedgerError> {
        let audit = |batch: Vec<Summary>| {
            self.audited.borrow_mut().extend(batch.into_iter().map(|summary| summary.query.digest.id));
            self.model.stall()
        };
        ledger.archive(Duration::ZERO, audit).await?;
        ledger.merge_archive().await
    }

    async fn act(&self, ledger: &Ledger, actor: u64) {
        for step in 0..4 * QUERIES {
            let number = (step / 4).saturating_sub(self.model.draw(3));
            let (query, serial) = (&format!("q{number}").parse().unwrap(), 1000 * actor + step + 1);
            let _ = match self.model.draw(11) {
                0 | 1 => self.submit(ledger, query, serial).await,
                2..=5 => self.advance(ledger, query, serial).await,
                6 => self.acknowledge(ledger, query).await,
                7 => ledger.follow_archive().await.and(ledger.tidy().await),
                _ => self.collect(ledger).await,
            };
        }
    }

    /// With the faults over, a new node must be able to move every query out, and then find each.
    async fn settle(&self, ledger: &Ledger) -> Result<(), LedgerError> {
        *self.model.random.lock() = None;
        ledger.follow_archive().await?;
        let queries = Vec::from_iter(self.told.borrow().keys().cloned());
        for _ in 0..5 {
            for query in &queries {
                self.advance(ledger, query, 0).await?;
            }
            self.collect(ledger).await?;
            ledger.forget(0, Duration::ZERO).await?;
        }
        ledger.tidy().await?;
        for table in [keys::LIVE, keys::LOG, keys::OWNER, keys::ENDED, keys::ACK] {
            self.check(self.model.count(table.into()).await? == 0, "ended queries leave the ledger");
        }
        let listed = BTreeSet::from_iter(ledger.history(None, 100).await?.digests.into_iter().map(|it| it.id));
        let accepted =
            BTreeSet::from_iter(queries.into_iter().filter(|id| self.told(id, |it| it.accepted_by.is_some())));
        self.check(listed == accepted, "every query is listed");
        self.check(*self.audited.borrow() == accepted, "every query is audited");
        Ok(())
    }
}

/// Returns the promises that were broken.
async fn run(seed: u64, sabotage: Option<Sabotage>) -> BTreeSet<&'static str> {
    run_on(seed, seed.is_multiple_of(2), None, sabotage).await
}

async fn run_on_etcd_that_fills_up(seed: u64, sabotage: Option<Sabotage>) -> BTreeSet<&'static str> {
    run_on(seed, true, Some(AtomicBool::new(false)), sabotage).await
}

async fn run_on(
    seed: u64,
    is_atomic: bool,
    is_full: Option<AtomicBool>,
    sabotage: Option<Sabotage>,
) -> BTreeSet<&'static str> {
    let random = Mutex::new(Some(StdRng::seed_from_u64(seed)));
    let model = Arc::new(Model { pairs: Mutex::default(), random, is_atomic, is_full, sabotage });
    let store = Arc::new(InMemory::new());
    let node = |_| {
        let ledger = Ledger::on(model.clone(), "model", store.clone());
        ledger.gate.open(String::new(), Default::default());
        ledger
    };
    let (nodes, (told, audited, broken)) = (Vec::from_iter((0..NODES).map(node)), Default::default());
    let world = World { model: model.clone(), told, audited, broken };
    while nodes[0].migrate().await.is_err() {}
    join_all((0..3 * NODES).map(|actor| world.act(&nodes[(actor % NODES) as usize], actor))).await;
    world.settle(&node(NODES)).await.unwrap();
    world.broken.take()
}

#[tokio::test]
async fn the_promises_hold_while_queries_move_to_the_archive() {
    let seeds = std::env::var("HOLDFAST_ARCHIVE_SEEDS").map_or(100, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        assert_eq!(run(seed, None).await, BTreeSet::new(), "seed {seed}");
        assert_eq!(run_on_etcd_that_fills_up(seed, None).await, BTreeSet::new(), "seed {seed}, with a quota");
    }
}

#[tokio::test]
async fn a_late_raise_that_ends_a_freeze_breaks_a_promise() {
    // Few seeds show it, so the search begins at one that did.
    let mut seed = 286;
    while run_on_etcd_that_fills_up(seed, Some(Sabotage::Thaw)).await.is_empty() {
        seed += 1;
        assert!(seed < 3000, "it goes unnoticed");
    }
    println!("it is noticed at seed {seed}");
}

#[tokio::test]
async fn each_sabotage_breaks_its_promise_on_both_kinds_of_back_end() {
    for (sabotage, promise) in [
        (Sabotage::Repeat, "an id is accepted once"),
        (Sabotage::Zombie, "a query ends once"),
        (Sabotage::Acknowledgement, "an acknowledgement holds"),
    ] {
        for mut seed in 0..2 {
            while !run(seed, Some(sabotage)).await.contains(promise) {
                seed += 2;
                assert!(seed < 200, "{sabotage:?} goes unnoticed up to seed {seed}");
            }
            println!("{sabotage:?} is noticed at seed {seed}");
        }
    }
}
