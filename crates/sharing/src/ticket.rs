//! What the parts of a worker share about one running attempt.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use holdfast_protocol::{Lane, Standing};

use crate::Priority;

/// An attempt's claim on cores and on the store. Whoever serves the attempt notes here what it has had, which lowers its
/// priority everywhere. Clones are the same ticket. The default one is for work that belongs to no attempt.
#[derive(Clone, Debug, Default)]
pub struct Ticket(Arc<Account>);

#[derive(Debug, Default)]
struct Account {
    launched: Priority,
    standing: Standing,
    demoted: AtomicBool,
    cpu_us: AtomicU64,
    scanned_bytes: AtomicU64,
    store_bytes: AtomicU64,
    read_ahead_bytes: AtomicU64,
    store_gets: AtomicU64,
    store_puts: AtomicU64,
    store_waits: AtomicU64,
}

impl Ticket {
    pub fn new(launched: Priority, standing: Standing) -> Self {
        Self(Arc::new(Account { launched, standing, ..Account::default() }))
    }

    pub fn priority(&self) -> Priority {
        let priority = self.0.launched.after(self.0.standing, self.cpu_us(), self.store_bytes());
        if self.0.demoted.load(Relaxed) { Priority { lane: Lane::Long, ..priority } } else { priority }
    }

    /// Its query has proved long elsewhere.
    pub fn demote(&self) {
        self.0.demoted.store(true, Relaxed);
    }

    /// Whether anybody else still has the ticket.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub fn add_cpu(&self, us: u64) {
        self.0.cpu_us.fetch_add(us, Relaxed);
    }

    /// Table data, from the store or from a cache.
    pub fn add_scanned(&self, bytes: u64) {
        self.0.scanned_bytes.fetch_add(bytes, Relaxed);
    }

    /// Read from the store, or written to it.
    pub fn add_store_bytes(&self, bytes: u64) {
        self.0.store_bytes.fetch_add(bytes, Relaxed);
    }

    /// What was fetched for the attempt before it began.
    pub fn add_read_ahead(&self, bytes: u64, gets: u64) {
        self.0.read_ahead_bytes.fetch_add(bytes, Relaxed);
        self.0.store_gets.fetch_add(gets, Relaxed);
    }

    pub fn add_store_get(&self) {
        self.0.store_gets.fetch_add(1, Relaxed);
    }

    pub fn add_store_put(&self) {
        self.0.store_puts.fetch_add(1, Relaxed);
    }

    pub fn store_gets(&self) -> u64 {
        self.0.store_gets.load(Relaxed)
    }

    pub fn store_puts(&self) -> u64 {
        self.0.store_puts.load(Relaxed)
    }

    pub fn cpu_us(&self) -> u64 {
        self.0.cpu_us.load(Relaxed)
    }

    pub fn scanned_bytes(&self) -> u64 {
        self.0.scanned_bytes.load(Relaxed)
    }

    pub fn store_bytes(&self) -> u64 {
        self.own_store_bytes() + self.0.read_ahead_bytes.load(Relaxed)
    }

    /// Without what was read ahead, which was counted on another ticket when it came.
    pub fn own_store_bytes(&self) -> u64 {
        self.0.store_bytes.load(Relaxed)
    }

    /// Hold this while a request to the store is queued or in flight. The attempt's idle time is then put down to the store.
    pub fn awaits_store(&self) -> StoreWait {
        self.0.store_waits.fetch_add(1, Relaxed);
        StoreWait(self.clone())
    }

    pub fn is_awaiting_store(&self) -> bool {
        self.0.store_waits.load(Relaxed) > 0
    }
}

#[derive(Debug)]
pub struct StoreWait(Ticket);

impl Drop for StoreWait {
    fn drop(&mut self) {
        self.0.0.store_waits.fetch_sub(1, Relaxed);
    }
}
