//! Lists of shuffle locations on a worker: those from the owner, and those that it fetches from other readers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{RelayedList, ShuffleLocations};
use holdfast_scheduler::Time;

use super::worker::Event;
use crate::measure::list_bytes;
use crate::world::{QueryIndex, World};

/// A real relay answers as soon as it has the list.
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// As on a real worker.
const MOST_KEPT: usize = 64;

/// What a worker has of one query. It goes when the query is forgotten there, which calls off the fetches.
#[derive(Debug, Default)]
pub(super) struct Lists {
    kept: VecDeque<Arc<ShuffleLocations>>,
    awaited: Vec<RelayedList>,
}

#[derive(Debug)]
pub struct ListFetch {
    query: QueryIndex,
    list: RelayedList,
    deadline: Time,
    arrived: Option<Arc<ShuffleLocations>>,
}

impl World {
    pub(super) fn apply_locations(&mut self, index: usize, query: QueryIndex, locations: &Arc<ShuffleLocations>) {
        let node = &mut self.workers[index];
        node.views.entry((query, locations.stage, locations.history)).or_default().apply(locations);
        let kept = &mut node.lists.entry(query).or_default().kept;
        kept.truncate(MOST_KEPT - 1);
        kept.push_front(locations.clone());
        self.show_patch_to_runs(index, query, locations);
    }

    pub(super) fn begin_list_fetch(&mut self, index: usize, query: QueryIndex, list: RelayedList) {
        self.workers[index].lists.entry(query).or_default().awaited.push(list.clone());
        let deadline = self.now + list.patience();
        self.fetch_list(index, ListFetch { query, list, deadline, arrived: None });
    }

    pub(super) fn fetch_list(&mut self, index: usize, mut fetch: ListFetch) {
        let (query, stage) = (fetch.query, fetch.list.stage);
        let relay = fetch.list.relay.id.number() as usize;
        let Some(Lists { awaited, .. }) = self.workers[index].lists.get_mut(&query) else { return };
        let Some(position) = awaited.iter().position(|it| *it == fetch.list) else { return };
        if fetch.arrived.is_some() || self.now >= fetch.deadline {
            awaited.remove(position);
            return match &fetch.arrived {
                Some(locations) => self.apply_locations(index, query, locations),
                None => self.feed(index, |machine, now| machine.handle_lacking_locations(now, &query.id(), stage)),
            };
        }
        let mut kept = self.workers[relay].lists.get(&query).into_iter().flat_map(|lists| &lists.kept);
        let kept = kept.find(|it| fetch.list.names(it)).filter(|_| self.answers(index, relay));
        let mut next = self.now + LOOK_EVERY;
        if let Some(locations) = kept.cloned() {
            let passed = self.request(index, relay).max(self.send(relay, index, list_bytes(&locations)));
            next = fetch.deadline.min(passed + self.settings.network_delay * 2);
            fetch.arrived = (next < fetch.deadline).then_some(locations);
        }
        self.tell_worker(index, next, Event::List(Box::new(fetch)));
    }
}
