//! The numbers that owners and workers must agree on. Neither imports the other.

use std::time::Duration;

use holdfast_protocol::Class;

/// An attempt is never taken for a straggler before this age. A worker with a notice counts on one that is older
/// having a speculative attempt elsewhere.
pub(crate) const STRAGGLER_SLACK: Duration = Duration::from_secs(5);

/// What an upload is taken to cost, to set against the work that it insures: about a gigabit a second for each task.
pub(crate) const UPLOAD_BYTES_PER_US: u64 = 100;

/// Tasks of different queries may share a slot. They spend much of their time waiting for the store and for peers, and
/// a short query should not have to wait for a long one's task to end.
pub(crate) const TASKS_PER_SLOT: u32 = 2;

/// The foreground and the background together. This bounds the memory that a class's attempts can take.
pub(crate) fn attempts_per_slot(class: Class) -> u32 {
    match class {
        Class::Dashboard => TASKS_PER_SLOT,
        Class::Adhoc => 2 * TASKS_PER_SLOT,
    }
}
