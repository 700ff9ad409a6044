//! The rows, time and memory of each of a task's operators.
//!
//! An operator polls its inputs, so polls nest. The thread keeps track of whose poll it is in: time and reservations
//! are put down to the innermost. Waiting happens between polls, and counts for nobody.

use std::cell::{Cell, RefCell};
use std::fmt;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use futures::{StreamExt, stream};
use holdfast_plan::template::Exec;
use holdfast_protocol::OperatorProfile;
use holdfast_scan::ScanExec;
use parking_lot::Mutex;

use super::encoded;
use super::stand_in::{self, original};

thread_local! {
    static CURRENT: RefCell<Option<Arc<Meter>>> = const { RefCell::new(None) };
    /// What the polls within the present one have taken.
    static NESTED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Of one task.
#[derive(Clone, Default)]
pub struct Profiler(Arc<Mutex<Vec<Arc<Meter>>>>);

#[derive(Debug, Default)]
struct Meter {
    name: String,
    rows: AtomicU64,
    time_ns: AtomicU64,
    held_bytes: AtomicU64,
    peak_bytes: AtomicU64,
}

impl Profiler {
    /// Call it for a plan's inputs first, which is the order that they are listed in.
    pub(crate) fn watch(&self, operator: Exec) -> Exec {
        let Some(name) = name_of(&operator) else { return operator };
        let meter = Arc::new(Meter { name, ..Meter::default() });
        self.0.lock().push(Arc::clone(&meter));
        stand_in::around(operator, move |operator, context, form| {
            let (mut batches, meter) =
                (meter.within(|| encoded::execute(operator, context, form))?, Arc::clone(&meter));
            let watched = stream::poll_fn(move |context| {
                let next = meter.within(|| batches.poll_next_unpin(context));
                if let Poll::Ready(Some(Ok(batch))) = &next {
                    meter.rows.fetch_add(batch.num_rows() as u64, Relaxed);
                }
                next
            });
            Ok(watched.boxed())
        })
    }

    /// For work that is no stream. It is listed when it ends, so after what it has read.
    pub async fn measure<T>(&self, name: &str, work: impl Future<Output = T>) -> T {
        let (meter, mut work) = (Arc::new(Meter { name: name.into(), ..Meter::default() }), pin!(work));
        let outcome = std::future::poll_fn(|context| meter.within(|| work.as_mut().poll(context))).await;
        self.0.lock().push(meter);
        outcome
    }

    pub fn operators(&self) -> Vec<OperatorProfile> {
        let profile = |meter: &Arc<Meter>| OperatorProfile {
            name: meter.name.clone(),
            rows: meter.rows.load(Relaxed),
            time_us: meter.time_ns.load(Relaxed) / 1000,
            peak_memory_bytes: meter.peak_bytes.load(Relaxed),
        };
        self.0.lock().iter().map(profile).collect()
    }
}

/// The present operator holds these rows in memory that no reservation of its task covers, as it does a broadcast.
pub fn note_shared(rows: usize, bytes: usize) {
    CURRENT.with_borrow(|current| {
        if let Some(meter) = current {
            meter.rows.fetch_add(rows as u64, Relaxed);
            meter.grow(bytes);
        }
    });
}

impl Meter {
    fn within<T>(self: &Arc<Self>, poll: impl FnOnce() -> T) -> T {
        /// A poll may unwind.
        struct Outer(Option<Arc<Meter>>);

        impl Drop for Outer {
            fn drop(&mut self) {
                CURRENT.set(self.0.take());
            }
        }

        let _outer = Outer(CURRENT.replace(Some(Arc::clone(self))));
        let (before, started) = (NESTED.take(), Instant::now());
        let outcome = poll();
        let took = started.elapsed();
        self.time_ns.fetch_add(took.saturating_sub(NESTED.replace(before + took)).as_nanos() as u64, Relaxed);
        outcome
    }

    fn grow(&self, bytes: usize) {
        self.peak_bytes.fetch_max(self.held_bytes.fetch_add(bytes as u64, Relaxed) + bytes as u64, Relaxed);
    }
}

/// `None` for one that only passes its input on.
fn name_of(operator: &Exec) -> Option<String> {
    let operator = original(operator);
    if let Some(scan) = operator.downcast_ref::<ScanExec>() {
        return Some(format!("Scan {}", scan.table()));
    }
    let is_partial = operator.downcast_ref().is_some_and(|it: &AggregateExec| *it.mode() == AggregateMode::Partial);
    let name = match operator.name().trim_end_matches("Exec") {
        _ if is_partial => "PartialAggregate",
        "Concat" if operator.children().len() == 1 => return None,
        "Concat" => "Union",
        "Probe" => "JoinProbe",
        "SortExec(TopK)" => "TopN",
        "WindowAgg" | "BoundedWindowAgg" => "Window",
        "GlobalLimit" | "LocalLimit" => "Limit",
        other => other,
    };
    Some(name.into())
}

/// A task's pool, which notes for whom each reservation is made.
#[derive(Debug)]
pub struct WatchedPool {
    pool: Arc<dyn MemoryPool>,
    /// By the id of the consumer.
    owners: Mutex<Vec<(usize, Arc<Meter>)>>,
}

impl WatchedPool {
    pub fn new(pool: Arc<dyn MemoryPool>) -> Self {
        Self { pool, owners: Mutex::default() }
    }

    fn book(&self, reservation: &MemoryReservation, change: impl FnOnce(&Meter)) {
        if let Some((_, meter)) = self.owners.lock().iter().find(|(id, _)| *id == reservation.consumer().id()) {
            change(meter);
        }
    }
}

impl MemoryPool for WatchedPool {
    fn name(&self) -> &str {
        self.pool.name()
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.owners.lock().extend(CURRENT.with_borrow(Clone::clone).map(|meter| (consumer.id(), meter)));
        self.pool.register(consumer);
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.owners.lock().retain(|(id, _)| *id != consumer.id());
        self.pool.unregister(consumer);
    }

    fn grow(&self, reservation: &MemoryReservation, more: usize) {
        self.pool.grow(reservation, more);
        self.book(reservation, |meter| meter.grow(more));
    }

    fn shrink(&self, reservation: &MemoryReservation, less: usize) {
        self.pool.shrink(reservation, less);
        self.book(reservation, |meter| _ = meter.held_bytes.fetch_sub(less as u64, Relaxed));
    }

    fn try_grow(&self, reservation: &MemoryReservation, more: usize) -> Result<()> {
        self.pool.try_grow(reservation, more).inspect(|()| self.book(reservation, |meter| meter.grow(more)))
    }

    fn reserved(&self) -> usize {
        self.pool.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.pool.memory_limit()
    }
}

impl fmt::Display for WatchedPool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.pool.fmt(f)
    }
}
