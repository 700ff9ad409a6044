//! What the queries that this coordinator owns take of its memory: their texts, plans, stages and tasks.
//!
//! A user may hold no more than is left free. So one alone gets half, the next a quarter, and there is always room for
//! one who holds little. An orphan's user may hold several times what is free, so takeovers go before new queries.

use std::collections::HashMap;
use std::sync::Arc;

use holdfast_protocol::{ErrorCode, Forecast, PlanStep, QueryError, QueryLog};
use parking_lot::Mutex;

/// How many times the free memory a user may hold.
const FOR_NEW_QUERY: usize = 1;
const FOR_ORPHAN: usize = 4;
/// What the scheduler keeps of any query, and of each task.
const QUERY_BYTES: usize = 16 << 10;
const TASK_BYTES: usize = 512;

#[derive(Clone)]
pub struct LiveMemory {
    limit_bytes: usize,
    held: Arc<Mutex<Held>>,
}

#[derive(Default)]
struct Held {
    all_bytes: usize,
    by_user: HashMap<String, usize>,
}

/// One query's part, until it is dropped.
pub struct Room {
    memory: LiveMemory,
    user: String,
    size: Size,
}

#[derive(Clone, Copy, Debug)]
pub struct Size {
    known_bytes: usize,
    /// For the stages that are yet to be defined. Between them they will have the plan's splits once more.
    reserved_bytes: usize,
}

impl Size {
    pub fn of(log: &QueryLog, forecasts: &[Forecast]) -> Self {
        let forecast = forecasts.iter().flat_map(|it| &it.tasks).map(|task| TASK_BYTES + task.splits.len());
        let tasks = log.steps.iter().flat_map(|step| &step.stages).map(|stage| stage.tasks.len() * TASK_BYTES);
        let defined_bytes = log.steps.iter().map(|step| step.memory_bytes()).sum();
        Self {
            known_bytes: QUERY_BYTES + log.memory_bytes() + tasks.chain(forecast).sum::<usize>(),
            reserved_bytes: log.acceptance.plan.len().saturating_sub(defined_bytes),
        }
    }

    pub fn bytes(self) -> usize {
        self.known_bytes + self.reserved_bytes
    }
}

impl LiveMemory {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, held: Arc::default() }
    }

    /// For a query that is about to be accepted.
    pub fn admit(&self, user: &str, size: Size) -> Result<Room, QueryError> {
        self.check_alone(size)?;
        let message = "running and queued queries fill your share of --live-query-memory until some of them end";
        self.take(user, size, FOR_NEW_QUERY).ok_or_else(|| QueryError::new(ErrorCode::Overloaded, message))
    }

    /// For an orphan that is about to be claimed.
    pub fn adopt(&self, user: &str, size: Size) -> Option<Room> {
        self.take(user, size, FOR_ORPHAN)
    }

    /// What one coordinator lets a query have, its successor can carry.
    fn check_alone(&self, size: Size) -> Result<(), QueryError> {
        let message = "the query's text, files and stages take more than half of --live-query-memory";
        let fits = size.bytes() <= self.limit_bytes / 2;
        fits.then_some(()).ok_or_else(|| QueryError::new(ErrorCode::QueryTooComplex, message))
    }

    fn take(&self, user: &str, size: Size, times_free: usize) -> Option<Room> {
        let mut held = self.held.lock();
        let free_bytes = self.limit_bytes.checked_sub(held.all_bytes + size.bytes())?;
        if held.by_user.get(user).unwrap_or(&0) + size.bytes() > free_bytes.saturating_mul(times_free) {
            return None;
        }
        held.replace(user, 0, size.bytes());
        Some(Room { memory: self.clone(), user: user.into(), size })
    }
}

impl Held {
    fn replace(&mut self, user: &str, before_bytes: usize, bytes: usize) {
        self.all_bytes = self.all_bytes - before_bytes + bytes;
        match self.by_user.get(user).unwrap_or(&0) - before_bytes + bytes {
            0 => self.by_user.remove(user),
            own_bytes => self.by_user.insert(user.into(), own_bytes),
        };
    }
}

impl Room {
    /// For the query's next stages, before they are logged. Those that outgrow what was reserved are refused
    /// once no memory at all is left, unless their user holds little.
    pub fn grow(&mut self, step: &PlanStep) -> Result<(), QueryError> {
        let added_bytes = step.memory_bytes() + step.stages.iter().map(|it| it.tasks.len() * TASK_BYTES).sum::<usize>();
        let size = Size {
            known_bytes: self.size.known_bytes + added_bytes,
            reserved_bytes: self.size.reserved_bytes.saturating_sub(added_bytes),
        };
        self.memory.check_alone(size)?;
        let (mut held, more_bytes) = (self.memory.held.lock(), size.bytes() - self.size.bytes());
        let limit_bytes = self.memory.limit_bytes;
        if more_bytes > 0 && held.all_bytes + more_bytes > limit_bytes && held.by_user[&self.user] > limit_bytes / 16 {
            let message = "the stages of your queries have outgrown the coordinator's --live-query-memory";
            return Err(QueryError::new(ErrorCode::OutOfMemory, message));
        }
        held.replace(&self.user, self.size.bytes(), size.bytes());
        self.size = size;
        Ok(())
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.memory.held.lock().replace(&self.user, self.size.bytes(), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn size(known_mib: usize, reserved_mib: usize) -> Size {
        Size { known_bytes: known_mib * MIB, reserved_bytes: reserved_mib * MIB }
    }

    fn step(mib: usize) -> PlanStep {
        PlanStep { stages: Vec::new(), open: Vec::new(), awaited: Vec::new(), progress: vec![0; mib * MIB].into() }
    }

    #[test]
    fn each_user_leaves_room_for_the_next_and_new_queries_leave_room_for_orphans() {
        let memory = LiveMemory::new(64 * MIB);
        let fill = |user| Vec::from_iter(std::iter::from_fn(|| memory.admit(user, size(1, 0)).ok()));
        let (ann, bob) = (fill("ann"), fill("bob"));
        assert_eq!((ann.len(), bob.len()), (32, 16));
        assert_eq!(memory.admit("bob", size(1, 0)).err().unwrap().code, ErrorCode::Overloaded);
        assert!(memory.adopt("bob", size(9, 0)).is_some() && memory.adopt("bob", size(10, 0)).is_none());
        drop((ann, bob));
        assert!(memory.held.lock().by_user.is_empty() && memory.admit("ann", size(16, 16)).is_ok());
        assert_eq!(memory.admit("ann", size(17, 16)).err().unwrap().code, ErrorCode::QueryTooComplex);
    }

    #[test]
    fn later_stages_use_what_was_reserved_and_cannot_outgrow_a_successor_or_their_owner() {
        let memory = LiveMemory::new(64 * MIB);
        let mut rooms = ["ann", "ann", "ann", "bob"].map(|user| memory.admit(user, size(1, 2)).unwrap());
        rooms[0].grow(&step(2)).unwrap();
        assert_eq!(memory.held.lock().all_bytes, 12 * MIB);
        assert_eq!(rooms[0].grow(&step(30)).unwrap_err().code, ErrorCode::QueryTooComplex);
        assert!(rooms[0].grow(&step(26)).is_ok() && rooms[1].grow(&step(28)).is_ok());
        assert_eq!(rooms[2].grow(&step(3)).unwrap_err().code, ErrorCode::OutOfMemory);
        assert!(rooms[2].grow(&step(2)).is_ok() && rooms[3].grow(&step(3)).is_ok());
    }
}
