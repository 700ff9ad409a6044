//! A coordinator's requests to the store, for outputs that were saved without its hearing of it.

use holdfast_protocol::{AttemptId, Listing};

use super::coordinator::Event;
use crate::model::network::Endpoint;
use crate::model::store::Gets;
use crate::moments::Moment;
use crate::world::{QueryIndex, World};

/// As in S3.
const KEYS_PER_LISTING: usize = 1000;
/// As in the real coordinator.
const READS_AT_ONCE: u64 = 128;

impl World {
    pub(super) fn list_saved(&mut self, index: usize, query: QueryIndex) {
        self.reach(Moment::StoreSearched, Endpoint::Coordinator(index));
        let listed = self.queries[query].executions.all().filter(|it| it.find().is_some() || it.damaged);
        let outputs: Vec<_> = listed.filter_map(|it| Some(it.report.as_ref()?.id)).collect();
        let crashes = self.queries[query].recorded_crashes.clone();
        let gets = Gets { requests: (outputs.len() / KEYS_PER_LISTING) as u64 + 1, bytes: 0, at_once: 1 };
        self.answer_search(index, query, gets, Event::Listed(query, Listing { outputs, crashes }));
    }

    pub(super) fn read_saved(&mut self, index: usize, query: QueryIndex, outputs: Vec<AttemptId>) {
        let gets = Gets { requests: outputs.len() as u64, bytes: 0, at_once: READS_AT_ONCE };
        let read = |id| (id, self.queries[query].executions.get(id).and_then(|it| it.find().cloned()));
        self.answer_search(index, query, gets, Event::Read(query, outputs.into_iter().map(read).collect()));
    }

    fn answer_search(&mut self, index: usize, query: QueryIndex, gets: Gets, answer: Event) {
        let (at, answer) = match self.store.down_until <= self.now && !self.is_cut_off(index) {
            true => (self.store.get(self.now, &mut self.random, &mut self.queries[query].prefix, gets), answer),
            false => (self.now + self.random.seconds(0.01..20.0), Event::SearchFailed(query)),
        };
        self.queries[query].searches.push(self.now..at);
        self.tell_coordinator(index, at - self.now, answer);
    }
}
