//! Queues every transaction behind a [`Window`], so that a backlog waits in this node and not in etcd.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use holdfast_retry::{Budget, Permit, Priority, Window};
use parking_lot::Mutex;
use tokio::time::{sleep_until, timeout};

use super::batch::{Answer, Batch, Call, Guard};
use super::members::{DEADLINE, Members};
use super::wire::TxnRequest;
use crate::LedgerError;
use crate::kv::MAX_WRITES;

/// etcd is behind once more calls are queued than one request takes, and the oldest has waited this long.
const BEHIND_AFTER: Duration = Duration::from_millis(500);

/// With so many calls, the cost of the transaction itself hardly counts any more.
const LARGE_BATCH: usize = 16;

/// A transaction costs etcd far more than a key does. So a busy node leaves this much time after a request that several
/// calls have shared, and the next gathers more. A lone client's calls share none, and never wait.
const SPACING: Duration = Duration::from_millis(10);
/// A node is busy once it has sent more shared requests than these. One dashboard's refresh takes fewer.
const UNSPACED_AT_ONCE: u32 = 32;
const UNSPACED_PER_SECOND: u32 = 16;

/// Each kind of call has a window of its own, because their usual latencies differ widely.
#[derive(Clone, Copy)]
pub enum Kind {
    Write,
    /// Reads a few keys of one query.
    Lookup,
    /// Reads any number of keys, or large values.
    Scan,
}

pub struct Queue {
    members: Arc<Members>,
    pub guard: Guard,
    windows: [Mutex<Window<Call>>; 3],
    /// For each window, when it may send again.
    spaced_until: [Mutex<Option<Instant>>; 3],
    unspaced: Budget,
}

impl Queue {
    pub fn new(members: Arc<Members>, guard: Guard) -> Self {
        // One request at a time makes the largest batches. But a long scan must not hold up the short ones.
        Self {
            members,
            guard,
            windows: [1..=8, 1..=8, 4..=8]
                .map(|bounds| Mutex::new(Window::new(bounds).sending_batches_of(LARGE_BATCH))),
            spaced_until: Default::default(),
            unspaced: Budget::new(UNSPACED_AT_ONCE, UNSPACED_PER_SECOND),
        }
    }

    /// Fails after [`DEADLINE`] if etcd has answered nobody meanwhile, and otherwise after twice that.
    pub async fn call(self: &Arc<Self>, kind: Kind, priority: Priority, request: TxnRequest) -> Answer {
        let unavailable = |reason: &str| LedgerError::Unavailable(reason.into());
        let ((call, mut answer), began) = (Call::new(request), Instant::now());
        let queued = self.windows[kind as usize].lock().push(call, priority, began);
        self.dispatch();
        queued.map_err(|_| unavailable("too many calls are waiting for etcd"))?;
        let answer = match timeout(DEADLINE, &mut answer).await {
            Err(_) if self.members.has_answered_since(began.into()) => timeout(DEADLINE, answer).await,
            answer => answer,
        };
        let answer = answer.map_err(|_| self.members.failure_since(began.into()))?;
        answer.map_err(|_| unavailable("etcd's reply is incomplete"))?
    }

    pub fn is_behind(&self) -> bool {
        self.windows.iter().any(|window| {
            let window = window.lock();
            window.waiting() > MAX_WRITES && window.longest_wait(Instant::now()) > BEHIND_AFTER
        })
    }

    /// Sends what the windows have room for. Room also comes with time, so all are polled whenever one has changed.
    fn dispatch(self: &Arc<Self>) {
        for kind in [Kind::Write, Kind::Lookup, Kind::Scan] {
            let mut spaced_until = self.spaced_until[kind as usize].lock();
            let poll = || self.windows[kind as usize].lock().poll::<Batch>(Instant::now());
            while spaced_until.is_none_or(|until| until <= Instant::now())
                && let Some((batch, permit)) = poll()
            {
                if batch.calls() > 1 && !matches!(kind, Kind::Scan) && !self.unspaced.try_spend(Instant::now()) {
                    let (queue, until) = (self.clone(), *spaced_until.insert(Instant::now() + SPACING));
                    tokio::spawn(sleep_until(until.into()).map(move |()| queue.dispatch()));
                }
                tokio::spawn(self.clone().send(kind, batch, permit));
            }
        }
    }

    async fn send(self: Arc<Self>, kind: Kind, mut batch: Batch, permit: Permit) {
        let request = batch.request(&self.guard);
        let reply = tokio::select! {
            reply = self.members.transact(request) => Some(reply),
            () = batch.abandoned() => None,
        };
        self.windows[kind as usize].lock().finish(permit, matches!(reply, Some(Ok(_))), Instant::now());
        self.dispatch();
        match reply {
            Some(Ok(reply)) => batch.answer(reply),
            Some(Err(error)) => batch.fail(&error),
            None => {}
        }
    }
}
