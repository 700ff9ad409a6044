//! What can be tuned about a worker's decisions.

use std::time::Duration;

use crate::Sabotage;

/// A coordinator's heartbeats slow down with the worker's, and it is asked about orphans only if heard within `ASK_AFTER`.
const LONGEST_REST: Duration = Duration::from_secs(4);

#[derive(Clone, Debug)]
pub struct Settings {
    pub heartbeat: Duration,
    /// The heartbeats that a coordinator should get from all idle workers together. On a fleet that would send more, they rest.
    pub idle_beats_per_s: u32,
    /// Silence after which a coordinator's link is closed and dialled again.
    pub link_timeout: Duration,
    /// How long a query without an owner is kept for the next one.
    pub orphan_timeout: Duration,
    /// The least age, from the start of its attempt, at which an output is worth saving in the background.
    pub write_behind_after: Duration,
    /// The most that may be needed and unsaved. Beyond it, tasks wait for uploads.
    pub unsaved_cap_bytes: u64,
    /// An inventory is sent in parts of about this size.
    pub inventory_part_bytes: usize,
    pub sabotage: Option<Sabotage>,
}

impl Settings {
    /// The time between the heartbeats of an idle worker on a fleet of this size, or zero if it does not rest.
    pub fn rest_among(&self, workers: u32) -> Duration {
        let rest = (Duration::from_secs(workers.into()) / self.idle_beats_per_s).min(LONGEST_REST);
        if rest >= self.heartbeat * 2 { rest } else { Duration::ZERO }
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(300),
            idle_beats_per_s: 250,
            link_timeout: Duration::from_secs(10),
            orphan_timeout: Duration::from_secs(300),
            write_behind_after: Duration::from_secs(3),
            unsaved_cap_bytes: u64::MAX,
            inventory_part_bytes: 1 << 20,
            sabotage: None,
        }
    }
}
