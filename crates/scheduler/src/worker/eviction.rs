//! Makes room on a full disk, by evicting the outputs that the store has or can take.
//!
//! Spare outputs go first, of any query. Only if there are none do needed outputs go: those of the query that wants the room,
//! or else of the one that holds most. Their owner then has them restored elsewhere, or sends their readers to the store.

use holdfast_protocol::{AttemptId, QueryId};

use super::Worker;
use super::local_query::{Held, LocalQuery};
use crate::{Event, Time};

impl Worker {
    /// The disk was full for an attempt of this query that had begun at `started`.
    pub(super) fn make_room_for(&mut self, query: &QueryId, started: Time) {
        // Attempts that ran side by side fail together, and the room that was made for the first may do for all.
        if self.evict_spares() || started <= self.last_eviction {
            return;
        }
        let bytes = |local: &LocalQuery| local.outputs.values().map(Held::upload_bytes).sum::<u64>();
        let holders = self.queries.iter().filter(|(_, local)| bytes(local) > 0);
        let Some((victim, local)) = holders.max_by_key(|(of, local)| (*of == query, bytes(local))) else { return };
        let shuffles = local.outputs.iter().filter(|(_, held)| held.output.pages.is_none());
        for (victim, id) in Vec::from_iter(shuffles.map(|(&id, _)| (victim.clone(), id))) {
            self.evict_output(&victim, id);
        }
    }

    /// Returns whether there were any.
    pub(super) fn evict_spares(&mut self) -> bool {
        let mut spares = Vec::new();
        for (query, local) in &self.queries {
            spares.extend(local.outputs.keys().filter(|&&id| !local.is_needed(id)).map(|&id| (query.clone(), id)));
        }
        spares.iter().for_each(|(query, id)| self.evict_output(query, *id));
        !spares.is_empty()
    }

    /// Drops the output, or saves it first. One that is spare and can be made again does not wait for a store that fails,
    /// nor go to one against its query's durability.
    pub(super) fn evict_output(&mut self, query: &QueryId, id: AttemptId) {
        let Some(local) = self.queries.get_mut(query) else { return };
        let is_needed = local.is_needed(id);
        let Some(held) = local.outputs.get_mut(&id) else { return };
        let is_worth_saving = is_needed || held.is_volatile || (held.is_saved_by_drain() && !self.saver.is_failing());
        if is_worth_saving && !held.output.saved {
            (held.requested, held.awaits_eviction) = (true, true);
            self.saver.review();
        } else {
            self.counters.count(Event::OutputEvicted);
            self.last_eviction = self.now;
            self.handle_dropped(self.now, query, id);
        }
    }
}
