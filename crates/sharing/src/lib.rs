//! Who goes next, wherever attempts compete: for a core, for the store's bandwidth, or for a place on a worker.
//!
//! One rule serves for all, in three steps.
//!
//! 1. Each lane has a guaranteed share ([`Shares`]). What a lane leaves unused goes to the shortest that wants it.
//! 2. Within a lane, users get equal parts.
//! 3. Of one user's queries, the one with the least work left goes first. The oldest keeps a part all the same, so none is
//!    passed over for ever.
//!
//! The crate reads no clock and does no I/O. It does not know what it shares out: costs are in the caller's unit.

mod priority;
mod queue;
mod shares;
mod split;
mod ticket;

pub use priority::{Priority, User};
pub use queue::{FairQueue, Key, OLDEST_PARTS, Turn};
pub use shares::{InvalidShares, Shares};
pub use ticket::{StoreWait, Ticket};

/// For each core of a worker. A query that needs no more than this is not slowed by those of other lanes and users.
pub const CORE_CREDIT_US: u64 = 250_000;
