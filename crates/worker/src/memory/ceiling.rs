//! Refuses a task the allocation that would take the process beyond `--memory`.
//!
//! The guard looks at the process every few milliseconds, and so is too late for one request of many gigabytes, such as
//! for a copy of a long array in every row of a batch. This is asked before the memory is touched.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use holdfast_interrupt::{Demand, reserve};
use holdfast_scan::ReadMemory;
use parking_lot::Mutex;

use super::size::committed_bytes;
use super::{Budget, MIB, allocator};
use crate::Settings;

/// A read that holds no more never fails for what others hold.
const SMALL_READ_BYTES: usize = 4 << 20;
/// So much may be granted by the size that was last measured, which costs nothing.
const UNMEASURED_PERCENT: u64 = 1;
const PAUSE: Duration = Duration::from_millis(10);

/// The less somebody holds, the further they may take the process, and the longer they wait for outputs and caches to
/// give way. So the one that is refused is the one that took the memory.
#[derive(Clone, Copy)]
struct Claim {
    percent: u64,
    pauses: u32,
    /// After each so many pauses, the largest task has to go.
    evicts_after: Option<u32>,
}

const WITHIN_SHARE: Claim = Claim { percent: 99, pauses: 300, evicts_after: Some(100) };
const BEYOND_SHARE: Claim = Claim { percent: 97, pauses: 100, evicts_after: None };
/// Of tasks that hold far more than pools would give them.
const RUNAWAY: Claim = Claim { percent: 95, pauses: 30, evicts_after: None };

pub struct Ceiling {
    pub(super) memory_bytes: u64,
    operator_bytes: u64,
    share_bytes: u64,
    /// The size as it was last measured, with what was granted then, or more if the guard has seen more since.
    pub(super) known_bytes: AtomicU64,
    /// What tasks are waiting for, which the guard counts as if it were taken.
    pub(super) awaited_bytes: AtomicU64,
    pub(super) has_starved_task: AtomicBool,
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
            known_bytes: AtomicU64::new(0),
            awaited_bytes: AtomicU64::new(0),
            has_starved_task: AtomicBool::new(false),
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
            let claim = if demand.all_bytes as u64 <= ceiling.share_bytes { WITHIN_SHARE } else { RUNAWAY };
            demand.own_bytes <= SMALL_READ_BYTES || ceiling.has_room(demand.asked_bytes as u64, claim)
        };
        ReadMemory::new(allows, self.operator_bytes as usize)
    }

    fn allows(&self, demand: Demand) -> bool {
        let [own, all, asked] = [demand.own_bytes, demand.all_bytes, demand.asked_bytes].map(|bytes| bytes as u64);
        let has_run_away = all > (self.operator_bytes + self.memory_bytes) / 2;
        let beyond_share = if has_run_away { RUNAWAY } else { BEYOND_SHARE };
        self.has_room(asked, if own <= self.share_bytes { WITHIN_SHARE } else { beyond_share })
    }

    fn has_room(&self, asked: u64, claim: Claim) -> bool {
        let limit = self.memory_bytes / 100 * claim.percent;
        if asked > limit {
            return false;
        }
        // Up to a MiB of small allocations comes with each request.
        let unmeasured = self.unmeasured_bytes.fetch_add(asked + MIB, Relaxed) + asked + MIB;
        let is_minor = unmeasured <= self.memory_bytes / 100 * UNMEASURED_PERCENT;
        if (is_minor && self.known_bytes.load(Relaxed) + unmeasured <= limit) || self.take_room(asked, limit) {
            return true;
        }
        // The guard would too, but may not get its turn in time, and nobody is to wait for memory that is free.
        let take_freed_room = || {
            allocator::release();
            self.take_room(asked, limit)
        };
        if take_freed_room() {
            return true;
        }
        self.awaited_bytes.fetch_add(asked, Relaxed);
        self.guard.get().inspect(|guard| guard.unpark());
        let has_room = (1..claim.pauses).any(|pause| {
            if claim.evicts_after.is_some_and(|pauses| pause % pauses == 0) {
                self.has_starved_task.store(true, Relaxed);
            }
            thread::sleep(PAUSE);
            take_freed_room()
        });
        self.awaited_bytes.fetch_sub(asked, Relaxed);
        has_room
    }

    fn take_room(&self, asked: u64, limit: u64) -> bool {
        let _granting = self.granting.lock();
        let size = committed_bytes() + asked;
        if size <= limit {
            reserve(asked as usize);
            self.known_bytes.store(size, Relaxed);
            self.unmeasured_bytes.store(0, Relaxed);
        }
        size <= limit
    }
}
