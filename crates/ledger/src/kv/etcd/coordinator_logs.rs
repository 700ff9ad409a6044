//! An experiment: a log for each coordinator, in which one value has the writes of many queries.
//!
//! Every coordinator replays all logs, in the order of etcd's revisions, into a copy of the keys in its memory. So all
//! agree on whether a condition held. One transaction appends the waiting writes and reads what is new in every log.
//!
//! It is off unless `LEDGER_COORDINATOR_LOGS` is set, and only fit for measuring: logs are trimmed by age, with no
//! snapshot for a coordinator that starts late or was frozen. See journal/ledger-writes.md.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use holdfast_protocol::codec;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use super::{Etcd, unconditional};
use crate::LedgerError;
use crate::kv::{Create, Created, Kv, Pair, Read, Write, numbered};

const WRITERS: &str = "writers/";
const MOST_CALLS: usize = 200;
const KEPT_FOR: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
enum Change {
    Create(Create),
    Write(Vec<Write>),
}

enum Call {
    Change(Change, oneshot::Sender<Created>),
    Read(Vec<Read>, oneshot::Sender<Vec<Vec<Pair>>>),
}

pub struct CoordinatorLogs {
    etcd: Arc<Etcd>,
    calls: mpsc::UnboundedSender<Call>,
}

#[derive(Default)]
struct Replica {
    pairs: BTreeMap<String, Bytes>,
    /// By each log's prefix.
    next: BTreeMap<String, u32>,
    written: VecDeque<(Instant, String)>,
}

impl Replica {
    fn read(&self, read: Read) -> Vec<Pair> {
        let pair = |(key, value): (&String, &Bytes)| Pair { key: key.clone(), value: value.clone() };
        let range = |prefix: &str, from: String, limit| {
            self.pairs.range(from..).take_while(|(key, _)| key.starts_with(prefix)).take(limit).map(pair).collect()
        };
        match read {
            Read::Get(key) | Read::Has(key) | Read::Mark(key) => {
                Vec::from_iter(self.pairs.get_key_value(&key).map(pair))
            }
            Read::Keys(prefix) => range(&prefix, prefix.clone(), usize::MAX),
            Read::Range { prefix, from, limit } | Read::KeyRange { prefix, from, limit } => range(&prefix, from, limit),
            Read::Sequence { prefix, from } => range(&prefix, numbered(&prefix, from), usize::MAX),
        }
    }

    fn apply(&mut self, change: Change) -> Created {
        let writes = match change {
            Change::Write(writes) => writes,
            Change::Create(Create { key, value, fence, condition, then }) => match self.pairs.get(&key) {
                _ if fence.is_some_and(|fence| self.pairs.contains_key(&fence)) => return Created::No,
                _ if condition.is_some_and(|it| !it.holds(&self.read(it.read()))) => return Created::Unmet,
                Some(found) => return if *found == value { Created::Yes } else { Created::No },
                None => [Write::Put(key, value)].into_iter().chain(then).collect(),
            },
        };
        let mark = super::mark_value;
        for write in writes {
            match write {
                Write::Put(key, value) | Write::Hint(key, value) => drop(self.pairs.insert(key, value)),
                Write::Raise(key, to) if self.pairs.get(&key) < Some(&mark(to)) => {
                    drop(self.pairs.insert(key, mark(to)))
                }
                Write::DeleteMark(key, most) if self.pairs.get(&key) > Some(&mark(most)) => {}
                Write::Delete(key) | Write::DeleteMark(key, _) => drop(self.pairs.remove(&key)),
                Write::DeletePrefix(it) => {
                    self.read(Read::Keys(it)).iter().for_each(|it| drop(self.pairs.remove(&it.key)))
                }
                Write::Raise(..) => {}
            }
        }
        Created::Yes
    }

    async fn round(&mut self, etcd: &Etcd, own: &str, calls: Vec<Call>) -> Result<(), LedgerError> {
        let (mut changes, mut writers, mut readers) = (Vec::new(), Vec::new(), Vec::new());
        for call in calls {
            match call {
                Call::Change(change, caller) => {
                    changes.push(change);
                    writers.push(caller);
                }
                Call::Read(reads, caller) => readers.push((reads, caller)),
            }
        }
        let (key, mut writes) = (numbered(own, self.next[own]), Vec::new());
        if !changes.is_empty() {
            writes.push(Write::Put(key.clone(), codec::encode(&changes)));
            self.written.push_back((Instant::now(), key.clone()));
            let old = self.written.iter().take(50).take_while(|(at, _)| at.elapsed() > KEPT_FOR).count();
            writes.extend(self.written.drain(..old).map(|(_, key)| Write::Delete(key)));
        }
        let mut entries = loop {
            let tails = self.next.iter().map(|(prefix, from)| Read::Sequence { prefix: prefix.clone(), from: *from });
            let reads = tails.chain([Read::Keys(WRITERS.into())]).map(|read| etcd.read_op(read));
            let request = unconditional(writes.drain(..).map(|write| etcd.write_op(write)).chain(reads));
            let (mut responses, known) = (etcd.members.transact(request).await?.responses, self.next.len());
            for writer in responses.pop().into_iter().flat_map(|response| etcd.pairs(response)) {
                self.next.entry(writer.key[WRITERS.len()..].into()).or_default();
            }
            if self.next.len() == known {
                break Vec::from_iter(responses.into_iter().flat_map(|it| it.range).flat_map(|range| range.kvs));
            }
        };
        entries.sort_by_key(|entry| entry.mod_revision);
        let mut outcomes = HashMap::new();
        for entry in entries {
            let name = &entry.key[etcd.root.len()..];
            let changes: Vec<Change> = codec::decode(&entry.value).map_err(|_| LedgerError::Damaged(name.into()))?;
            *self.next.entry(name[..name.len() - 10].into()).or_default() += 1;
            outcomes.insert(name.to_owned(), Vec::from_iter(changes.into_iter().map(|change| self.apply(change))));
        }
        writers
            .into_iter()
            .zip(outcomes.remove(&key).unwrap_or_default())
            .for_each(|(it, outcome)| _ = it.send(outcome));
        for (reads, caller) in readers {
            let _ = caller.send(reads.into_iter().map(|read| self.read(read)).collect());
        }
        Ok(())
    }
}

impl CoordinatorLogs {
    pub fn new(etcd: Etcd) -> Self {
        let (etcd, (calls, mut waiting)) = (Arc::new(etcd), mpsc::unbounded_channel());
        let (own, back_end) = (format!("logs/{:016x}.", rand::random::<u64>()), etcd.clone());
        tokio::spawn(async move {
            while back_end.write(vec![Write::Put(format!("{WRITERS}{own}"), Bytes::new())]).await.is_err() {}
            let (mut replica, mut calls) =
                (Replica { next: [(own.clone(), 0)].into(), ..Replica::default() }, Vec::new());
            while waiting.recv_many(&mut calls, MOST_CALLS).await > 0 {
                let (next, is_busy) = (tokio::time::Instant::now() + super::queue::SPACING, calls.len() > 1);
                let _ = replica.round(&back_end, &own, std::mem::take(&mut calls)).await;
                if is_busy {
                    tokio::time::sleep_until(next).await;
                }
            }
        });
        Self { etcd, calls }
    }

    async fn call<T>(&self, call: impl FnOnce(oneshot::Sender<T>) -> Call) -> Result<T, LedgerError> {
        let (caller, answer) = oneshot::channel();
        let _ = self.calls.send(call(caller));
        answer.await.map_err(|_| LedgerError::Unavailable("the round has failed".into()))
    }
}

#[async_trait]
impl Kv for CoordinatorLogs {
    async fn read(&self, reads: Vec<Read>) -> Result<Vec<Vec<Pair>>, LedgerError> {
        self.call(|caller| Call::Read(reads, caller)).await
    }

    async fn count(&self, prefix: String) -> Result<u64, LedgerError> {
        Ok(self.read(vec![Read::Keys(prefix)]).await?.concat().len() as u64)
    }

    async fn create(&self, create: Create) -> Result<Created, LedgerError> {
        self.call(|caller| Call::Change(Change::Create(create), caller)).await
    }

    async fn write(&self, writes: Vec<Write>) -> Result<(), LedgerError> {
        self.call(|caller| Call::Change(Change::Write(writes), caller)).await.map(drop)
    }

    fn is_atomic(&self) -> bool {
        true
    }

    async fn compact(&self) -> Result<(), LedgerError> {
        self.etcd.compact().await
    }

    async fn location(&self) -> Result<String, LedgerError> {
        self.etcd.location().await
    }
}
