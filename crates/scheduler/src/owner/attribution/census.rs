//! Whether the workers that this coordinator has are all that there are. A file is blamed only when every worker has refused it,
//! so those that are out of its sight, or are just being replaced, must be missed.

use std::time::Duration;

use holdfast_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::owner::Shared;
use crate::owner::health::Monitor;

/// How long workers take to find a coordinator that has just started.
const DISCOVERY: Duration = Duration::from_millis(1500);
/// A new coordinator waits on while workers keep arriving with no longer a gap than this,
const ARRIVAL_GAP: Duration = Duration::from_millis(350);
/// but not for ever, since on a large fleet some worker is always new.
const LONGEST_DISCOVERY: Duration = Duration::from_millis(4500);

/// How long workers that have left are expected to be replaced,
const LONGEST_REPLACEMENT: Duration = Duration::from_secs(30);
const REPLACEMENT_PARTS_OF_STALL: u32 = 3;
/// if they were one in so many. Of a large fleet, some have always just left.
const LEFT_PARTS: usize = 8;
/// A heartbeat must stay small.
const WORKERS_NAMED: usize = 16;

/// What a coordinator tells its peers of its workers, silent ones included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    workers: usize,
    /// Those with the lowest ids.
    named: Vec<NodeId>,
    misses_workers: bool,
}

impl Shared {
    pub fn census(&self) -> Census {
        let workers = || self.fleet.members().filter(|&it| self.fleet.is_staying(it));
        let named = workers().take(WORKERS_NAMED).collect();
        Census { workers: workers().count(), named, misses_workers: self.misses_workers() }
    }

    /// Whether the workers have had time to find this coordinator.
    pub fn is_discovered(&self) -> bool {
        let up_for = self.now - self.started;
        up_for >= DISCOVERY && (self.now - self.last_arrival >= ARRIVAL_GAP || up_for >= LONGEST_DISCOVERY)
    }

    /// Whether a peer has a worker that this coordinator has never met, or has given up.
    pub(super) fn peers_reach_others(&self) -> bool {
        let known = self.fleet.members().filter(|&it| !self.fleet.is_gone(it)).count();
        let mut censuses = self.pressure.peers.iter().map(|peer| &peer.census);
        censuses.any(|census| census.workers > known || census.named.iter().any(|&it| self.fleet.is_gone(it)))
    }

    /// A coordinator that has just started has this from its peers.
    pub(super) fn expects_replacements(&self) -> bool {
        self.misses_workers() || self.pressure.peers.iter().any(|peer| peer.census.misses_workers)
    }

    /// Replacements need time to work before a query is given up.
    pub(super) fn patience_with_replacements(&self) -> Duration {
        (self.settings.stall_timeout / REPLACEMENT_PARTS_OF_STALL).min(LONGEST_REPLACEMENT)
    }

    /// Whether many have lately left, or any while only some could read a file.
    fn misses_workers(&self) -> bool {
        let left = self.fleet.left_within(self.now, self.patience_with_replacements());
        let staying = self.fleet.members().filter(|&it| self.fleet.is_staying(it)).count();
        left > 0 && (left * LEFT_PARTS >= left + staying || Monitor::workers_disagree(self.now, &self.fleet))
    }
}
