//! The memory that operators ask for.
//!
//! Each slot has an equal share. An operator that can spill does so at its task's share. What cannot be spilled, such as
//! a broadcast or one huge group, may also borrow whatever the other tasks are not using. A task never fails within its
//! own share for what another has borrowed; if the total is then too much, the guard steps in.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use datafusion::common::{DataFusionError, Result, human_readable_size};
use datafusion::execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation};
use holdfast_interrupt::{Budget, Scope};

/// Any operator may have this fraction of a share whatever the others hold, or it could not even spill.
const FLOOR_DIVISOR: usize = 8;

pub struct TaskMemory {
    limit_bytes: usize,
    share_bytes: usize,
    /// At most a share.
    spill_at_bytes: usize,
    squeezed: AtomicBool,
    used_bytes: AtomicUsize,
    /// For all that tasks allocate, whether they tell a pool or not.
    allocations: Arc<Budget>,
}

impl TaskMemory {
    pub fn new(limit_bytes: u64, slots: u32, spill_at_bytes: Option<u64>, allocations: Arc<Budget>) -> Arc<Self> {
        let (limit_bytes, share_bytes) = (limit_bytes as usize, limit_bytes as usize / slots as usize);
        Arc::new(Self {
            limit_bytes,
            share_bytes,
            spill_at_bytes: spill_at_bytes.map_or(share_bytes, |bytes| share_bytes.min(bytes as usize)),
            squeezed: AtomicBool::new(false),
            used_bytes: AtomicUsize::new(0),
            allocations,
        })
    }

    /// Operators spill from within, so a task runs out only for what no pool sees, or what others hold. Each time that it
    /// has, which `spill_level` counts, it leaves more room for that, by spilling at half the size.
    pub fn pool(self: &Arc<Self>, spill_level: u8) -> Arc<TaskPool> {
        Arc::new(TaskPool {
            all: self.clone(),
            spill_at_bytes: self.spill_at_bytes.unbounded_shr(spill_level.into()),
            used_bytes: AtomicUsize::new(0),
            peak_bytes: AtomicUsize::new(0),
            scope: Scope::new(self.allocations.clone()),
        })
    }

    /// While squeezed, whatever can spill does.
    pub fn set_squeezed(&self, squeezed: bool) {
        self.squeezed.store(squeezed, Relaxed);
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Whether more tasks at once would only make each other spill.
    pub fn is_short(&self) -> bool {
        self.squeezed.load(Relaxed) || self.used_bytes() > self.limit_bytes / 4 * 3
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }
}

/// Of one attempt, or of what the attempts of one query share.
pub struct TaskPool {
    all: Arc<TaskMemory>,
    spill_at_bytes: usize,
    used_bytes: AtomicUsize,
    peak_bytes: AtomicUsize,
    /// Each step of the attempt runs in it.
    pub scope: Scope,
}

impl TaskPool {
    pub fn all(&self) -> &TaskMemory {
        &self.all
    }

    /// Not every operator tells its pool what it holds.
    pub fn footprint(&self) -> usize {
        self.reserved().max(self.scope.held_bytes())
    }

    /// The most that operators have reserved at once.
    pub fn peak_bytes(&self) -> usize {
        self.peak_bytes.load(Relaxed)
    }

    fn allows(&self, reservation: &MemoryReservation, more: usize) -> bool {
        let floor_bytes = self.all.spill_at_bytes.min(self.all.share_bytes / FLOOR_DIVISOR);
        let within_floor = reservation.size().saturating_add(more) <= floor_bytes;
        let total = self.reserved().saturating_add(more);
        let unused = self.all.used_bytes().saturating_add(more) <= self.all.limit_bytes;
        match reservation.consumer().can_spill() {
            true => within_floor || (total <= self.spill_at_bytes && unused && !self.all.squeezed.load(Relaxed)),
            false => within_floor || total <= self.all.share_bytes || unused,
        }
    }
}

impl MemoryPool for TaskPool {
    fn name(&self) -> &str {
        "task"
    }

    fn grow(&self, _: &MemoryReservation, more: usize) {
        self.peak_bytes.fetch_max(self.used_bytes.fetch_add(more, Relaxed) + more, Relaxed);
        self.all.used_bytes.fetch_add(more, Relaxed);
    }

    fn shrink(&self, _: &MemoryReservation, less: usize) {
        self.used_bytes.fetch_sub(less, Relaxed);
        self.all.used_bytes.fetch_sub(less, Relaxed);
    }

    fn try_grow(&self, reservation: &MemoryReservation, more: usize) -> Result<()> {
        if !self.allows(reservation, more) {
            let (operator, wanted) = (reservation.consumer().name(), reservation.size().saturating_add(more));
            let message = format!("{operator} needs at least {}, and {self}", human_readable_size(wanted));
            return Err(DataFusionError::ResourcesExhausted(message));
        }
        self.grow(reservation, more);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.spill_at_bytes)
    }
}

impl fmt::Debug for TaskPool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("TaskPool").field("used_bytes", &self.used_bytes).finish_non_exhaustive()
    }
}

impl fmt::Display for TaskPool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [used, limit] = [self.all.used_bytes(), self.all.limit_bytes].map(human_readable_size);
        write!(f, "the worker's tasks hold {used} of the {limit} that its --memory leaves them")
    }
}

#[cfg(test)]
mod tests {
    use datafusion::execution::memory_pool::MemoryConsumer;

    use super::*;

    fn operator(memory: &Arc<TaskMemory>, can_spill: bool) -> MemoryReservation {
        MemoryConsumer::new("operator").with_can_spill(can_spill).register(&(memory.pool(0) as Arc<dyn MemoryPool>))
    }

    #[test]
    fn a_sort_spills_at_its_share_and_a_broadcast_borrows_what_is_free() {
        let memory = TaskMemory::new(1600, 2, None, Budget::new(|_| true));
        let (sort, table) = (operator(&memory, true), operator(&memory, false));
        assert!(sort.try_grow(801).is_err() && sort.try_grow(300).is_ok());
        assert!(table.try_grow(1301).is_err() && table.try_grow(1300).is_ok());
        table.free();
        memory.set_squeezed(true);
        assert!(sort.try_grow(1).is_err() && table.try_grow(1300).is_ok());
        memory.set_squeezed(false);
        sort.free();
        table.try_grow(300).unwrap();
        assert!(sort.try_grow(101).is_err() && sort.try_grow(100).is_ok());
        assert!(operator(&memory, false).try_grow(801).is_err() && operator(&memory, false).try_grow(800).is_ok());
        drop((sort, table));
        assert_eq!(memory.used_bytes(), 0);
    }
}
