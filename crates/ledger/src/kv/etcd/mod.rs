//! etcd v3. Every call is one transaction; leases, watches and old revisions are not used.

mod members;
mod tls;
mod wire;

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use members::Members;
pub use tls::tls;
use tonic::transport::ClientTlsConfig;
use wire::{CompactionRequest, Compare, DeleteRequest, Op, PutRequest, RangeRequest, RequestOp, TxnRequest};

use super::{Create, Created, Kv, Pair, Read, Write, numbered};
use crate::LedgerError;

pub struct Etcd {
    members: Arc<Members>,
    /// Starts every key, so that several clusters can share one etcd.
    root: String,
    /// The highest in any reply so far.
    revision: AtomicI64,
}

impl Etcd {
    /// Takes `host:port,host:port[/prefix]`.
    pub fn open(location: &str, tls: Option<ClientTlsConfig>) -> Option<Self> {
        if location.contains('?') {
            return None;
        }
        let (addresses, prefix) = location.split_once('/').unwrap_or((location, ""));
        let prefix = Some(prefix.trim_matches('/')).filter(|prefix| !prefix.is_empty()).unwrap_or("holdfast");
        Some(Self {
            members: Arc::new(Members::new(addresses, tls)?),
            root: format!("/{prefix}/"),
            revision: AtomicI64::new(0),
        })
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
                let value = Bytes::copy_from_slice(&mark.to_be_bytes());
                Op::Txn(TxnRequest {
                    compare: vec![Compare::above(self.key(&key), value.clone())],
                    success: Vec::new(),
                    failure: vec![self.write_op(Write::Put(key, value))],
                })
            }
            Write::Delete(key) => Op::Delete(DeleteRequest { key: self.key(&key), range_end: Bytes::new() }),
            Write::DeletePrefix(prefix) => {
                Op::Delete(DeleteRequest { key: self.key(&prefix), range_end: self.end_of(&prefix) })
            }
        };
        op.into()
    }

    fn pairs(&self, response: wire::ResponseOp) -> Vec<Pair> {
        let pair = |mut kv: wire::KeyValue| Pair { key: kv.key.split_off(self.root.len()), value: kv.value };
        response.range.into_iter().flat_map(|range| range.kvs).map(pair).collect()
    }

    async fn perform(&self, success: Vec<RequestOp>) -> Result<wire::TxnResponse, LedgerError> {
        self.transact(TxnRequest { success, ..Default::default() }).await
    }

    /// A linearizable reply shows all that was seen before its request was sent, unless etcd has gone back in time.
    async fn transact(&self, request: TxnRequest) -> Result<wire::TxnResponse, LedgerError> {
        // A member answers an empty transaction by itself, however far behind it is.
        let seen = if request.success.is_empty() { 0 } else { self.revision.load(Ordering::SeqCst) };
        let reply = self.members.call(wire::TXN, request).await?;
        self.revision.fetch_max(reply.header.revision, Ordering::SeqCst);
        if reply.header.revision < seen { Err(LedgerError::Rewound) } else { Ok(reply) }
    }
}

#[async_trait]
impl Kv for Etcd {
    async fn read(&self, reads: Vec<Read>) -> Result<Vec<Vec<Pair>>, LedgerError> {
        let reply = self.perform(reads.into_iter().map(|read| self.read_op(read)).collect()).await?;
        Ok(reply.responses.into_iter().map(|response| self.pairs(response)).collect())
    }

    async fn count(&self, prefix: String) -> Result<u64, LedgerError> {
        let (key, range_end) = (self.key(&prefix), self.end_of(&prefix));
        let request = RangeRequest { key, range_end, count_only: true, ..Default::default() };
        let reply = self.perform(vec![Op::Range(request).into()]).await?;
        Ok(reply.responses.iter().flat_map(|response| &response.range).map(|range| range.count).sum())
    }

    async fn create(&self, create: Create) -> Result<Created, LedgerError> {
        let Create { key, value, fence, then } = create;
        let obstacles = || std::iter::once(&key).chain(&fence);
        let writes = std::iter::once(Write::Put(key.clone(), value.clone())).chain(then);
        let request = TxnRequest {
            compare: obstacles().map(|key| Compare::absent(self.key(key))).collect(),
            success: writes.map(|write| self.write_op(write)).collect(),
            failure: obstacles().map(|key| self.read_op(Read::Get(key.clone()))).collect(),
        };
        let reply = self.transact(request).await?;
        let found: Vec<Pair> = reply.responses.into_iter().flat_map(|response| self.pairs(response)).collect();
        Ok(if reply.succeeded || found == [Pair { key, value }] { Created::Yes } else { Created::No })
    }

    async fn write(&self, writes: Vec<Write>) -> Result<(), LedgerError> {
        self.perform(writes.into_iter().map(|write| self.write_op(write)).collect()).await.map(drop)
    }

    async fn compact(&self) -> Result<(), LedgerError> {
        let revision = self.perform(Vec::new()).await?.header.revision;
        match self.members.call(wire::COMPACT, CompactionRequest { revision }).await {
            Err(LedgerError::Unavailable(reason)) if reason.contains("has been compacted") => Ok(()),
            other => other.map(drop),
        }
    }

    async fn location(&self) -> Result<String, LedgerError> {
        Ok(format!("{} in etcd cluster {:x}", self.root, self.members.cluster_id().await?))
    }
}
