//! Refuses a task the allocation that would take the process beyond `--memory`.
//!
//! The guard looks at the process every few milliseconds, and so is too late for one request of many gigabytes, such as
//! for a copy of a long array in every row of a batch. This is asked before the memory is touched.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use holdfast_interrupt::{Demand, large_bytes, reserve};
use holdfast_scan::ReadMemory;
use parking_lot::Mutex;

use super::guard::{OVERRUN_PERCENT, resident_bytes};
use super::{Budget, FIXED_BYTES, MIB, allocator};
use crate::Settings;

/// Tasks that hold far more than pools would give them have run away, and are stopped short of the limit. Others may go
/// as far as the guard lets the process go.
const RUNAWAY_PERCENT: u64 = 95;
/// A read that holds no more never fails for what others hold.
const SMALL_READ_BYTES: usize = 4 << 20;
/// So much may be granted by the size that the guard last saw, which costs nothing but is old on a busy machine.
const UNMEASURED_PERCENT: u64 = 1;
/// How long a task waits for outputs and caches to give way, in so many pauses.
const PAUSES: u32 = 30;
const PAUSE: Duration = Duration::from_millis(10);

pub struct Ceiling {
    pub(super) memory_bytes: u64,
    operator_bytes: u64,
    share_bytes: u64,
    /// As the guard last saw it.
    pub(super) resident_bytes: AtomicU64,
    /// What tasks are waiting for, which the guard counts as if it were taken.
    pub(super) awaited_bytes: AtomicU64,
    pub(super) guard: OnceLock<Thread>,
    /// Held from measuring the room to reserving it, so that no two get the same.
    granting: Mutex<()>,
    /// Asked for since room was last measured and found.
    unmeasured_bytes: AtomicU64,
}

impl Ceiling {
    pub fn new(settings: &Settings, budget: &Budget) -> Arc<Self> {
        Arc::new(Self {
            memory_bytes: settings.memory,
            operator_bytes: budget.operator_bytes,
            share_bytes: budget.operator_bytes / u64::from(settings.cores.get()),
            resident_bytes: AtomicU64::new(0),
            awaited_bytes: AtomicU64::new(0),
            guard: OnceLock::new(),
            granting: Mutex::new(()),
            unmeasured_bytes: AtomicU64::new(0),
        })
    }

    pub fn allocations(self: &Arc<Self>) -> Arc<holdfast_interrupt::Budget> {
        let ceiling = self.clone();
        holdfast_interrupt::Budget::new(move |demand| ceiling.allows(demand))
    }

    /// For what scans allocate beside their tasks. The guard cannot see whose that is, so it all counts as one task's, and
    /// is stopped short of the limit.
    pub fn reads(self: &Arc<Self>) -> ReadMemory {
        let ceiling = self.clone();
        let allows = move |demand: Demand| {
            demand.all_bytes as u64 <= ceiling.share_bytes
                || demand.own_bytes <= SMALL_READ_BYTES
                || ceiling.has_room(demand.asked_bytes as u64, RUNAWAY_PERCENT)
        };
        ReadMemory::new(allows, self.operator_bytes as usize)
    }

    fn allows(&self, demand: Demand) -> bool {
        let [own, all, asked] = [demand.own_bytes, demand.all_bytes, demand.asked_bytes].map(|bytes| bytes as u64);
        let has_run_away = all > (self.operator_bytes + self.memory_bytes) / 2;
        own <= self.share_bytes || self.has_room(asked, if has_run_away { RUNAWAY_PERCENT } else { OVERRUN_PERCENT })
    }

    fn has_room(&self, asked: u64, percent: u64) -> bool {
        let limit = self.memory_bytes / 100 * percent;
        if asked > limit {
            return false;
        }
        let fits = |large: usize, resident: u64| resident.max(large as u64 + FIXED_BYTES / 2) + asked <= limit;
        let take_room = || {
            let _granting = self.granting.lock();
            // In this order, what is written and freed in between is in one of them: freed memory stays resident.
            let has_room = fits(large_bytes(), resident_bytes());
            if has_room {
                reserve(asked as usize);
                self.unmeasured_bytes.store(0, Relaxed);
            }
            has_room
        };
        // Up to a MiB of small allocations comes with each request.
        let unmeasured = self.unmeasured_bytes.fetch_add(asked + MIB, Relaxed) + asked + MIB;
        let is_minor = unmeasured <= self.memory_bytes / 100 * UNMEASURED_PERCENT;
        if (is_minor && fits(large_bytes(), self.resident_bytes.load(Relaxed))) || take_room() {
            return true;
        }
        self.awaited_bytes.fetch_add(asked, Relaxed);
        self.guard.get().inspect(|guard| guard.unpark());
        // The guard would too, but may not get its turn in time, and nobody is to fail for memory that is free.
        allocator::release();
        let has_room = (0..PAUSES).any(|_| {
            thread::sleep(PAUSE);
            take_room()
        });
        self.awaited_bytes.fetch_sub(asked, Relaxed);
        has_room
    }
}
