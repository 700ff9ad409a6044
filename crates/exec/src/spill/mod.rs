//! What operators do with rows that they must keep: hold them while their memory lasts, and then put them on the disk.

mod files;
mod hoard;
mod pages;
mod rows;

use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
pub use files::{Folder, spill_to};
pub use hoard::{Hoard, joined};
pub use pages::PageFile;
pub use rows::{Buckets, Spilled, SpilledBytes, Spiller};

/// For an operator that spills when it is refused.
pub fn reservation(operator: &str, context: &TaskContext) -> MemoryReservation {
    MemoryConsumer::new(operator).with_can_spill(true).register(context.memory_pool())
}

/// About what the task's operators may hold together.
pub fn share_bytes(context: &TaskContext) -> usize {
    match context.memory_pool().memory_limit() {
        MemoryLimit::Finite(bytes) => bytes,
        _ => usize::MAX,
    }
}
