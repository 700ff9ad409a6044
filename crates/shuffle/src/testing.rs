//! What the tests of several modules share.

use std::sync::Arc;

use holdfast_protocol::{Attempt, AttemptId, Epoch, QueryId, StageId, TaskId};
use object_store::memory::InMemory;
use tokio::runtime::Handle;

use crate::{StoreAccess, Throttle};

pub fn query() -> QueryId {
    "q".parse().unwrap()
}

pub fn attempt(task: u32, number: u32) -> AttemptId {
    AttemptId { task: TaskId { stage: StageId(0), index: task }, attempt: Attempt { epoch: Epoch::FIRST, number } }
}

pub fn memory_store() -> StoreAccess {
    StoreAccess {
        store: Arc::new(InMemory::new()),
        io: Handle::current(),
        sending: Throttle::default(),
        turn: None,
        part_bytes: 8 << 20,
    }
}
