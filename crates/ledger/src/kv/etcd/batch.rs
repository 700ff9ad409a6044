//! Joins calls into one etcd transaction, in which each keeps its own condition and outcome.
//!
//! ```text
//! writes:  Txn { if guard, then: [Txn { if a, then .., else .. }, Txn { if b, then .., else .. }] }
//! reads:   Txn { then: [a's ranges.., b's ranges..] }
//! ```
//!
//! Reads are not nested, because etcd takes any nested transaction for a write and puts it through its log.
//!
//! etcd evaluates all nested conditions before it applies any write. Two joined calls that each create one key would
//! both succeed. So writing calls are joined only if they have no key in common. The exceptions are the mark
//! `cluster/purged` and the vetoes, which all acceptances compare. They count as made before a call that writes those.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use prost::Message;
use tokio::sync::oneshot;

use super::wire::{Compare, Op, PutRequest, TxnRequest, TxnResponse};
use crate::LedgerError;
use crate::keys::{PURGED, VETO};
use crate::kv::{MAX_WRITES, REPLACED};

/// A third of the largest request that etcd takes by default.
const MAX_JOINED_BYTES: usize = 512 << 10;

pub type Answer = Result<TxnResponse, LedgerError>;

/// See [`Kv::guard_writes`](crate::kv::Kv::guard_writes).
pub struct Guard {
    pub condition: OnceLock<Compare>,
    /// A key that means nothing.
    pub spare_key: Bytes,
}

/// One caller's transaction.
pub struct Call {
    request: TxnRequest,
    bytes: usize,
    /// The disjoint ranges of keys that a writing call touches. A call that only reads has none.
    footprint: Vec<Range<Bytes>>,
    /// Equal calls in a batch are sent once, which is right because each may be repeated, and began before it is sent.
    callers: Vec<oneshot::Sender<Answer>>,
}

impl Call {
    pub fn new(request: TxnRequest) -> (Self, oneshot::Receiver<Answer>) {
        let mut footprint = Vec::new();
        if request.operations().any(|op| !matches!(op, Op::Range(_))) {
            add_keys(&request, &mut footprint);
        }
        footprint.sort_unstable_by(|a, b| a.start.cmp(&b.start));
        footprint.dedup_by(|next, kept| {
            let overlaps = next.start < kept.end;
            if overlaps && next.end > kept.end {
                kept.end = next.end.clone();
            }
            overlaps
        });
        let (caller, answer) = oneshot::channel();
        (Self { bytes: request.encoded_len(), request, footprint, callers: vec![caller] }, answer)
    }

    fn writes(&self) -> bool {
        !self.footprint.is_empty()
    }
}

fn add_keys(request: &TxnRequest, ranges: &mut Vec<Range<Bytes>>) {
    let one = |key: &Bytes| key.clone()..Bytes::from([&key[..], &[0]].concat());
    let some = |key: &Bytes, end: &Bytes| if end.is_empty() { one(key) } else { key.clone()..end.clone() };
    let is_veto = |key: &Bytes| key.split_inclusive(|byte| *byte == b'/').nth_back(1) == Some(VETO.as_bytes());
    let is_shared = |key: &Bytes| key.ends_with(PURGED.as_bytes()) || is_veto(key);
    ranges.extend(request.compare.iter().filter(|compare| !is_shared(&compare.key)).map(|compare| one(&compare.key)));
    for op in request.operations() {
        match op {
            Op::Range(range) if is_shared(&range.key) => {}
            Op::Range(range) => ranges.push(some(&range.key, &range.range_end)),
            Op::Put(put) => ranges.push(one(&put.key)),
            Op::Delete(delete) => ranges.push(some(&delete.key, &delete.range_end)),
            Op::Txn(nested) => add_keys(nested, ranges),
        }
    }
}

/// What a transaction counts for against etcd's `--max-txn-ops`: its longest list, and that of a nested one.
fn width(request: &TxnRequest) -> usize {
    let nested = request.operations().map(|op| if let Op::Txn(nested) = op { width(nested) } else { 0 });
    request.compare.len().max(request.success.len()).max(request.failure.len()) + nested.max().unwrap_or(0)
}

/// Whether some releases of etcd refuse the transaction when they are full.
fn has_nested_put(request: &TxnRequest) -> bool {
    request.operations().any(|op| matches!(op, Op::Txn(nested) if needs_space(nested) || has_nested_put(nested)))
}

/// Whether every full etcd refuses the transaction. Earlier releases do not look within nested transactions.
fn needs_space(request: &TxnRequest) -> bool {
    request.operations().any(|op| matches!(op, Op::Put(_)))
}

#[derive(Default)]
pub struct Batch {
    calls: Vec<Call>,
    bytes: usize,
    /// Of the joined transaction, and of the widest that is nested in it.
    operations: usize,
    nested_operations: usize,
    /// The end of each range in the calls' footprints, by its start.
    footprint: BTreeMap<Bytes, Bytes>,
}

impl holdfast_retry::Batch<Call> for Batch {
    fn offer(&mut self, call: Call) -> Option<Call> {
        if call.callers.iter().all(oneshot::Sender::is_closed) {
            return None;
        }
        if let Some(equal) = self.calls.iter_mut().find(|it| it.bytes == call.bytes && it.request == call.request) {
            equal.callers.extend(call.callers);
            return None;
        }
        let (operations, nested_operations) = match call.writes() {
            true => (self.operations + 1, self.nested_operations.max(width(&call.request))),
            false => (self.operations + width(&call.request), 0),
        };
        let bytes = self.bytes + call.bytes;
        let fits = operations + nested_operations <= MAX_WRITES && bytes <= MAX_JOINED_BYTES;
        // Deletions must get through when etcd is full, so they never share the fate of a put.
        let kind = |call: &Call| {
            (call.writes(), needs_space(&call.request), needs_space(&call.request) || has_nested_put(&call.request))
        };
        if self.calls.first().is_some_and(|first| !fits || kind(first) != kind(&call) || self.overlaps(&call)) {
            return Some(call);
        }
        (self.operations, self.nested_operations, self.bytes) = (operations, nested_operations, bytes);
        self.footprint.extend(call.footprint.iter().map(|range| (range.start.clone(), range.end.clone())));
        self.calls.push(call);
        None
    }

    fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }
}

impl Batch {
    fn overlaps(&self, call: &Call) -> bool {
        call.footprint.iter().any(|range| {
            self.footprint.range::<Bytes, _>(..&range.end).next_back().is_some_and(|(_, end)| *end > range.start)
        })
    }

    pub fn calls(&self) -> usize {
        self.calls.len()
    }

    pub fn request(&self, guard: &Guard) -> TxnRequest {
        let requests = self.calls.iter().map(|call| call.request.clone());
        match &self.calls[..] {
            [first, ..] if first.writes() => {
                // This put runs only if the guard fails. It is there to subject the nested puts to etcd's quota.
                let put = || Op::Put(PutRequest { key: guard.spare_key.clone(), value: Bytes::new() }).into();
                let failure = Vec::from_iter(needs_space(&first.request).then(put));
                let compare = Vec::from_iter(guard.condition.get().cloned());
                TxnRequest { compare, success: requests.map(|it| Op::Txn(it).into()).collect(), failure }
            }
            _ => TxnRequest { success: requests.flat_map(|request| request.success).collect(), ..Default::default() },
        }
    }

    /// Returns once no caller waits for an answer any more.
    pub async fn abandoned(&mut self) {
        for call in &mut self.calls {
            for caller in &mut call.callers {
                caller.closed().await;
            }
        }
    }

    /// Gives each caller its part of the reply. One whose part is missing finds its channel closed.
    pub fn answer(self, reply: TxnResponse) {
        let parts: Vec<Option<TxnResponse>> = match &self.calls[..] {
            [first, ..] if first.writes() && !reply.succeeded => {
                return self.fail(&LedgerError::Unavailable(REPLACED.into()));
            }
            [first, ..] if first.writes() => reply.responses.into_iter().map(|response| response.txn).collect(),
            [_] => vec![Some(reply)],
            reads => {
                let mut responses = reply.responses.into_iter();
                let part = |call: &Call| {
                    let wanted = call.request.success.len();
                    let responses = Vec::from_iter(responses.by_ref().take(wanted));
                    (responses.len() == wanted).then(|| TxnResponse { responses, ..Default::default() })
                };
                reads.iter().map(part).collect()
            }
        };
        for (call, part) in self.calls.into_iter().zip(parts) {
            let copies = std::iter::repeat_n(part, call.callers.len()).flatten();
            call.callers.into_iter().zip(copies).for_each(|(caller, part)| drop(caller.send(Ok(part))));
        }
    }

    pub fn fail(self, error: &LedgerError) {
        for caller in self.calls.into_iter().flat_map(|call| call.callers) {
            let _ = caller.send(Err(match error {
                LedgerError::Rewound => LedgerError::Rewound,
                LedgerError::Unavailable(reason) => LedgerError::Unavailable(reason.clone()),
                other => LedgerError::Unavailable(other.to_string()),
            }));
        }
    }
}
