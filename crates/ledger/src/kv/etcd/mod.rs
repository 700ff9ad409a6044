//! etcd v3. Every call is one transaction, or part of one; leases, watches and old revisions are not used.

mod batch;
mod data_dir;
mod disk_check;
mod members;
mod queue;
mod revisions;
mod tls;
mod wire;

use std::sync::Arc;

use async_trait::async_trait;
use batch::Guard;
use bytes::Bytes;
pub use disk_check::{DiskCheck, DiskVerdict};
use holdfast_retry::Priority;
use members::Members;
use queue::{Kind, Queue};
use tonic::transport::ClientTlsConfig;
use wire::{CompactionRequest, Compare, DeleteRequest, Op, PutRequest, RangeRequest, RequestOp, TxnRequest};

use super::{Condition, Create, Created, Kv, Pair, Read, Write, numbered};
use crate::{LedgerError, keys};

const MOST_READS_IN_LOOKUP: usize = 9;

pub struct Etcd {
    members: Arc<Members>,
    /// Starts every key, so that several clusters can share one etcd.
    root: String,
    queue: Arc<Queue>,
}

impl Etcd {
    pub fn from_url(url: &str) -> Result<Self, LedgerError> {
        let etcd = match url.split_once("://") {
            Some(("etcd", location)) => Self::open(location, None),
            Some(("etcds", rest)) => {
                let (location, files) = rest.split_once('?').unwrap_or((rest, ""));
                Self::open(location, Some(tls::tls(files)?))
            }
            _ => None,
        };
        etcd.ok_or_else(|| LedgerError::BadUrl(url.into()))
    }

    /// Takes `host:port,host:port[/prefix]`.
    pub fn open(location: &str, tls: Option<ClientTlsConfig>) -> Option<Self> {
        if location.contains('?') {
            return None;
        }
        let (addresses, prefix) = location.split_once('/').unwrap_or((location, ""));
        let prefix = Some(prefix.trim_matches('/')).filter(|prefix| !prefix.is_empty()).unwrap_or("holdfast");
        let members = Arc::new(Members::new(addresses, tls)?);
        let root = format!("/{prefix}/");
        let guard = Guard { condition: Default::default(), spare_key: format!("{root}{}", keys::SPARE).into() };
        Some(Self { queue: Arc::new(Queue::new(members.clone(), guard)), members, root })
    }

    fn key(&self, key: &str) -> Bytes {
        format!("{}{key}", self.root).into()
    }

    /// Keys are ASCII, so this is above every key with the prefix.
    fn end_of(&self, prefix: &str) -> Bytes {
        self.key(&format!("{prefix}\x7f"))
    }

    fn read_op(&self, read: Read) -> RequestOp {
        let range = |from: &str, prefix: &str| RangeRequest {
            key: self.key(from),
            range_end: self.end_of(prefix),
            ..Default::default()
        };
        let request = match read {
            Read::Get(key) | Read::Mark(key) => RangeRequest { key: self.key(&key), ..Default::default() },
            Read::Has(key) => RangeRequest { key: self.key(&key), keys_only: true, ..Default::default() },
            Read::KeyRange { prefix, from, limit } => {
                RangeRequest { limit: limit.try_into().unwrap_or(0), keys_only: true, ..range(&from, &prefix) }
            }
            Read::Keys(prefix) => RangeRequest { keys_only: true, ..range(&prefix, &prefix) },
            Read::Range { prefix, from, limit } => {
                RangeRequest { limit: limit.try_into().unwrap_or(0), ..range(&from, &prefix) }
            }
            Read::Sequence { prefix, from } => range(&numbered(&prefix, from), &prefix),
        };
        Op::Range(request).into()
    }

    fn write_op(&self, write: Write) -> RequestOp {
        let op = match write {
            Write::Put(key, value) | Write::Hint(key, value) => Op::Put(PutRequest { key: self.key(&key), value }),
            Write::Raise(key, mark) => {
                let value = mark_value(mark);
                Op::Txn(TxnRequest {
                    compare: vec![Compare::above(self.key(&key), value.clone())],
                    success: Vec::new(),
                    failure: vec![self.write_op(Write::Put(key, value))],
                })
            }
            Write::RaiseIfSet(key, mark) => Op::Txn(TxnRequest {
                compare: vec![Compare::below(self.key(&key), mark_value(mark))],
                success: vec![self.write_op(Write::Put(key, mark_value(mark)))],
                failure: Vec::new(),
            }),
            Write::DeleteMark(key, most) => Op::Txn(TxnRequest {
                compare: vec![Compare::above(self.key(&key), mark_value(most))],
                success: Vec::new(),
                failure: vec![self.write_op(Write::Delete(key))],
            }),
            Write::Delete(key) => Op::Delete(DeleteRequest { key: self.key(&key), range_end: Bytes::new() }),
            Write::DeletePrefix(prefix) => {
                Op::Delete(DeleteRequest { key: self.key(&prefix), range_end: self.end_of(&prefix) })
            }
        };
        op.into()
    }

    fn compare(&self, condition: &Condition) -> Compare {
        match condition {
            Condition::Exists(key) => Compare::present(self.key(key)),
            Condition::MarkAtMost(key, 0) => Compare::absent(self.key(key)),
            Condition::MarkAtMost(key, most) => Compare::below(self.key(key), mark_value(most + 1)),
        }
    }

    fn pairs(&self, response: wire::ResponseOp) -> Vec<Pair> {
        let pair = |mut kv: wire::KeyValue| Pair { key: kv.key.split_off(self.root.len()), value: kv.value };
        response.range.into_iter().flat_map(|range| range.kvs).map(pair).collect()
    }
}

fn mark_value(mark: u64) -> Bytes {
    Bytes::copy_from_slice(&mark.to_be_bytes())
}

fn unconditional(operations: impl IntoIterator<Item = RequestOp>) -> TxnRequest {
    TxnRequest { success: operations.into_iter().collect(), ..Default::default() }
}

fn is_lookup(read: &Read) -> bool {
    match read {
        Read::Get(_) | Read::Has(_) | Read::Mark(_) => true,
        Read::Sequence { prefix, .. } => prefix.starts_with(keys::LOG),
        Read::Keys(_) | Read::Range { .. } | Read::KeyRange { .. } => false,
    }
}

/// The priority of a call that begins by putting this key.
fn priority_of_put(key: &str) -> Priority {
    match key.split_inclusive('/').next() {
        Some(keys::HEARTBEAT) => Priority::Heartbeat,
        Some(keys::LIVE | keys::ANNOUNCED) => Priority::New,
        _ => Priority::Accepted,
    }
}

#[async_trait]
impl Kv for Etcd {
    async fn read(&self, reads: Vec<Read>) -> Result<Vec<Vec<Pair>>, LedgerError> {
        let kind =
            if reads.len() <= MOST_READS_IN_LOOKUP && reads.iter().all(is_lookup) { Kind::Lookup } else { Kind::Scan };
        let reads_heartbeats = |read: &Read| matches!(read, Read::Range { prefix, .. } if prefix == keys::HEARTBEAT);
        let priority = if reads.iter().any(reads_heartbeats) { Priority::Heartbeat } else { Priority::Accepted };
        let request = unconditional(reads.into_iter().map(|read| self.read_op(read)));
        let reply = self.queue.call(kind, priority, request).await?;
        Ok(reply.responses.into_iter().map(|response| self.pairs(response)).collect())
    }

    async fn count(&self, prefix: String) -> Result<u64, LedgerError> {
        let (key, range_end) = (self.key(&prefix), self.end_of(&prefix));
        let request = RangeRequest { key, range_end, count_only: true, ..Default::default() };
        let reply = self.queue.call(Kind::Scan, Priority::Accepted, unconditional([Op::Range(request).into()])).await?;
        Ok(reply.responses.iter().flat_map(|response| &response.range).map(|range| range.count).sum())
    }

    async fn create(&self, create: Create) -> Result<Created, LedgerError> {
        let Create { key, value, fence, condition, vetoes, then } = create;
        let obstacles = || std::iter::once(&key).chain(&fence).chain(&vetoes);
        let writes = std::iter::once(Write::Put(key.clone(), value.clone())).chain(then);
        let mut request = TxnRequest {
            compare: obstacles().map(|key| Compare::absent(self.key(key))).collect(),
            success: writes.map(|write| self.write_op(write)).collect(),
            failure: obstacles().map(|key| self.read_op(Read::Get(key.clone()))).collect(),
        };
        request.compare.extend(condition.iter().map(|condition| self.compare(condition)));
        request.failure.extend(condition.iter().map(|condition| self.read_op(condition.read())));
        let reply = self.queue.call(Kind::Write, priority_of_put(&key), request).await?;
        if reply.succeeded {
            return Ok(Created::Yes);
        }
        let mut answers = reply.responses.into_iter().map(|response| self.pairs(response));
        let mut next = || answers.next().unwrap_or_default();
        let (found, is_fenced) = (next(), fence.is_some() && !next().is_empty());
        let is_vetoed = vetoes.iter().filter(|_| !next().is_empty()).count() > 0;
        Ok(match condition {
            _ if is_fenced => Created::No,
            _ if is_vetoed && found.is_empty() => return Err(LedgerError::Unavailable(super::VETOED.into())),
            Some(condition) if found.is_empty() || !condition.holds(&next()) => Created::Unmet,
            _ if found == [Pair { key, value }] => Created::Yes,
            _ => Created::No,
        })
    }

    async fn write(&self, writes: Vec<Write>) -> Result<(), LedgerError> {
        let priority = match writes.first() {
            Some(Write::Put(key, _) | Write::Hint(key, _)) => priority_of_put(key),
            _ => Priority::Accepted,
        };
        let request = unconditional(writes.into_iter().map(|write| self.write_op(write)));
        self.queue.call(Kind::Write, priority, request).await.map(drop)
    }

    fn guard_writes(&self, by: Pair) {
        self.queue.guard.condition.get_or_init(|| Compare::equal(self.key(&by.key), by.value));
    }

    fn is_atomic(&self) -> bool {
        true
    }

    fn is_behind(&self) -> bool {
        self.queue.is_behind()
    }

    async fn compact(&self) -> Result<(), LedgerError> {
        // A member that is killed in mid-compaction takes its revision from the keys that are left. If the newest was a
        // deletion and had been compacted away, it would seem to have gone back in time.
        let revision = self.members.transact(TxnRequest::default()).await?.header.revision - 1;
        match self.members.call(wire::COMPACT, CompactionRequest { revision }, None).await {
            Err(LedgerError::Unavailable(reason)) if reason.contains("has been compacted") => Ok(()),
            other => other.map(drop),
        }
    }

    async fn location(&self) -> Result<String, LedgerError> {
        Ok(format!("{} in etcd cluster {:x}", self.root, self.members.cluster_id().await?))
    }
}
