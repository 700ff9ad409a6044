//! Reuse of plans and whole results. Workers reuse partial aggregates; docs/reuse.md tells the whole story.
//!
//! ```text
//! parse, pin, check rights ── plan key ── a kept plan, or a new one ── result key ─┬─ a kept result: copy it
//!                                                                                  ├─ an equal run: follow it
//!                                                                                  └─ neither: run, as a leader
//! ```
//!
//! - Every query pins its own snapshots with its own user's rights, before any lookup. A key names all that the work
//!   depends on, so nothing is ever invalidated, and a missing entry is only a miss.
//! - A result is copied into the pages of the query that reuses it. No query's log refers to another's.
//! - A *follower* waits for the result of a *leader*. It is accepted with its whole plan, and runs that if the leader gives
//!   it nothing, or if it is taken over.

mod copy;
mod follow;
mod lead;
mod peers;
mod plans;
mod ranked;
mod results;
mod scope;

use std::sync::Arc;

pub use plans::{NewPlan, Plans};
use results::KeptResults;
pub use results::Source;
pub use scope::Reuse;

use crate::context::NodeContext;
use crate::service::{PageReader, Queries};

/// The results that this coordinator keeps, and the runs that others may follow.
pub struct ResultReuse {
    node: Arc<NodeContext>,
    queries: Arc<Queries>,
    pages: Arc<PageReader>,
    results: Arc<KeptResults>,
}

impl ResultReuse {
    pub fn new(node: Arc<NodeContext>, queries: Arc<Queries>, pages: Arc<PageReader>) -> Self {
        Self { results: KeptResults::new(node.settings.reuse_memory() / 2), node, queries, pages }
    }
}
