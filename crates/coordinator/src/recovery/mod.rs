//! Queries that have lost their owner, and writes that a restore or a copy of the cluster may have made already.

mod foreign_writes;
mod inherited;
mod orphan;

use std::sync::Arc;

pub use inherited::{BRIEF_LOOK, Inherited, Untold};
use orphan::{TooLarge, UnsettledSince};
pub use orphan::{retire, settle};
use tokio::sync::Notify;

use crate::context::NodeContext;

pub struct Recovery {
    node: Arc<NodeContext>,
    too_large: TooLarge,
    unsettled: UnsettledSince,
    alert: Notify,
}

impl Recovery {
    pub fn new(node: Arc<NodeContext>) -> Self {
        Self { node, too_large: TooLarge::default(), unsettled: UnsettledSince::default(), alert: Notify::new() }
    }

    /// Starts the next round of failure detection without waiting for its time.
    pub fn alert(&self) {
        self.alert.notify_one();
    }

    pub async fn alerted(&self) {
        self.alert.notified().await;
    }
}
