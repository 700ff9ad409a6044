//! How to call a service without adding to its trouble: how many requests to have under way, when to try again and how
//! often, and whom not to ask for a while.
//!
//! The crate only answers those questions. It neither sleeps nor reads a clock, and leaves it to the caller to say
//! which failures are worth another try.

mod backoff;
mod budget;
mod silent_peers;
mod unanswered;
mod window;

pub use backoff::{Backoff, Pauses};
pub use budget::Budget;
pub use silent_peers::SilentPeers;
pub use unanswered::{Pending, Unanswered};
pub use window::{Batch, Permit, Priority, Window};
