//! What can be tuned about a worker's decisions.

use std::time::Duration;

use crate::Sabotage;

#[derive(Clone, Debug)]
pub struct Settings {
    pub heartbeat: Duration,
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

impl Default for Settings {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(300),
            link_timeout: Duration::from_secs(10),
            orphan_timeout: Duration::from_secs(300),
            write_behind_after: Duration::from_secs(3),
            unsaved_cap_bytes: u64::MAX,
            inventory_part_bytes: 1 << 20,
            sabotage: None,
        }
    }
}
