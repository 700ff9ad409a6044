//! Task outputs: how rows are partitioned, laid out, held, served, fetched and saved.
//!
//! The crate knows Arrow but not DataFusion, and decides nothing: which attempt won, and when an output is saved or
//! dropped, is the scheduler's business.

mod compact;
mod error;
mod hash;
mod index;
mod name;
mod pages;
mod route;
#[cfg(test)]
mod testing;
mod throttle;
mod upload;

pub use error::{Corrupt, ShuffleError};
pub use hash::hash_rows;
pub use pages::{Page, PageLimits, PageObject, PageWriter, WrittenPages};
pub use route::{Route, Routed};
pub use throttle::Throttle;
pub use upload::StoreAccess;
