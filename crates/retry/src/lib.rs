//! How long to wait before trying again, and whom not to ask for a while.
//!
//! The crate only answers those two questions. It neither sleeps nor reads a clock, and leaves it to the caller to say
//! which failures are worth another try.

mod backoff;
mod silent_peers;
mod unanswered;

pub use backoff::{Backoff, Pauses};
pub use silent_peers::SilentPeers;
pub use unanswered::{Pending, Unanswered};
