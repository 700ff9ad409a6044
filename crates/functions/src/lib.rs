//! Scalar, aggregate and window functions: bound on coordinators, and found again by name on workers.

mod classify;
pub mod legacy;
mod session;

pub use classify::{causes, classify};
pub use session::{CATALOG, SCHEMA, session, session_builder};
