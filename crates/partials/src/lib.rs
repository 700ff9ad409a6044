//! Partial results that are kept between queries.
//!
//! An [`Entry`] holds what a subplan made of some extents of a table. Files never change, so an entry is never stale and
//! is never invalidated: a query may use it if it has the same subplan and reads all of those extents. A missing, late or
//! damaged entry is only a miss.
//!
//! The entries of one [`Shard`] of a subplan live in the [`Cache`]s of two workers, its [`Homes`]. So one request finds them,
//! wherever the tasks run. The crate knows nothing of plans, files or rows, which come to it as hashes and bytes.

mod cache;
mod client;
mod demand;
mod entry;
mod homes;
mod request;
mod shard;

use std::sync::Arc;

use async_trait::async_trait;

pub use cache::Cache;
pub use client::{Client, path};
pub use demand::Demand;
pub use entry::{Contents, Coverage, Entry, ExtentId, Hit, Lookup, MOST_ENTRY_BYTES, Threshold, Validity};
pub use homes::Homes;
pub use request::{MOST_FOUND_BYTES, Request, within};
pub use shard::{Shard, Shards};

/// The place where tasks find and keep entries.
#[async_trait]
pub trait Partials: Send + Sync {
    /// Returns entries that may serve the lookup. The caller checks them with [`Lookup::verify`].
    async fn find(&self, lookup: &Lookup) -> Vec<Arc<Entry>>;

    /// Returns at once, and may drop the entry.
    fn keep(&self, entry: Entry);
}

/// Tells the planner which extents have entries. The answer only steers how a scan is cut into tasks.
#[async_trait]
pub trait Survey: Send + Sync {
    async fn survey(&self, lookup: &Lookup) -> Vec<Coverage>;
}
