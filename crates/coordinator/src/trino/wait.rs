//! What the link of a held statement says of its wait.
//!
//! The time that is left travels in the link, and each coordinator that answers subtracts what it has spent. No shared
//! clock could measure it, since the ledger's stands still while the ledger is down.

use std::time::Duration;

use holdfast_protocol::NodeId;
use serde::Deserialize;
use tokio::time::Instant;

/// A client that alters it can only lengthen or shorten its own wait.
#[derive(Clone, Copy, Default, Deserialize)]
pub struct Wait {
    /// How much longer the statement waits for an outage to end. A link of an earlier release does not say.
    pub left_ms: Option<u64>,
    /// A read may be reported as failed without proof that it will never start.
    #[serde(default)]
    pub reads: bool,
    /// The coordinator that had the statement only in its memory when it gave the link.
    pub holder: Option<NodeId>,
}

impl Wait {
    /// When the wait is over, for a request that arrives now.
    pub fn deadline(self, longest: Duration) -> Instant {
        Instant::now() + self.left_ms.map_or(longest, Duration::from_millis).min(longest)
    }

    pub fn until(self, deadline: Instant) -> Self {
        Self { left_ms: Some((deadline - Instant::now()).as_millis() as u64), ..self }
    }

    pub fn parameters(self) -> impl Iterator<Item = String> {
        let (left, holder) =
            (self.left_ms.map(|ms| format!("left_ms={ms}")), self.holder.map(|node| format!("holder={node}")));
        [left, self.reads.then(|| "reads=true".into()), holder].into_iter().flatten()
    }
}
