//! A coordinator's requests to the store: for outputs that were saved without its hearing of it, and for a task's files.

use std::time::Duration;

use holdfast_protocol::{AttemptId, Listing, Output, Save};

use super::coordinator::Event;
use crate::model::network::Endpoint;
use crate::model::planner::Flaw;
use crate::model::store::Gets;
use crate::moments::Moment;
use crate::world::{QueryIndex, World};

/// As in S3.
const KEYS_PER_LISTING: usize = 1000;
/// As in the real coordinator.
const READS_AT_ONCE: u64 = 128;
const DIRECTORIES_AT_ONCE: usize = 64;

impl World {
    pub(super) fn list_saved(&mut self, index: usize, query: QueryIndex) {
        self.reach(Moment::StoreSearched, Endpoint::Coordinator(index));
        let listed = self.queries[query].executions.all().filter(|it| it.find().is_some() || it.damaged);
        let mut outputs: Vec<_> =
            listed.filter_map(|it| Some(Save { id: it.report.as_ref()?.id, bundled: it.bundled })).collect();
        outputs.sort_by_key(|save| save.bundled.map(|it| it.bundle));
        let objects = || outputs.chunk_by(Save::shares_object_with);
        // The directories of the bundles are read after the listing, many at a time.
        let rounds = objects().filter(|saves| saves[0].bundled.is_some()).count().div_ceil(DIRECTORIES_AT_ONCE);
        let crashes = self.queries[query].recorded_crashes.clone();
        let gets = Gets { requests: (objects().count() / KEYS_PER_LISTING + rounds) as u64 + 1, bytes: 0, at_once: 1 };
        self.answer_search(index, query, gets, Event::Listed(query, Listing { outputs, crashes }));
    }

    pub(super) fn read_saved(&mut self, index: usize, query: QueryIndex, outputs: Vec<Save>) {
        let gets = Gets { requests: outputs.len() as u64, bytes: 0, at_once: READS_AT_ONCE };
        let read = |Save { id, bundled }| {
            let report =
                self.queries[query].executions.get(id).filter(|it| it.bundled == bundled).and_then(|it| it.find());
            (id, report.map(|report| Output { bundled, ..report.clone() }))
        };
        self.answer_search(index, query, gets, Event::Read(query, outputs.into_iter().map(read).collect()));
    }

    pub(super) fn try_files(&mut self, index: usize, query: QueryIndex, attempt: AttemptId) {
        let work = &self.queries[query].shape.stages[attempt.task.stage.index()].work;
        let is_forbidden = work.flaw == Some(Flaw::Forbidden) && attempt.task.index == 0;
        let gets_answer = work.scan_bytes == 0 || (self.store.down_until <= self.now && !self.is_cut_off(index));
        let delay = Duration::from_millis(if gets_answer { 30 } else { 10_000 });
        self.tell_coordinator(index, delay, Event::FilesTried(query, attempt, gets_answer && !is_forbidden));
    }

    fn answer_search(&mut self, index: usize, query: QueryIndex, gets: Gets, answer: Event) {
        let (at, answer) = match self.store.down_until <= self.now && !self.is_cut_off(index) {
            true => (self.store.get(self.now, &mut self.random, query, gets), answer),
            false => (self.now + self.random.seconds(0.01..20.0), Event::SearchFailed(query)),
        };
        self.queries[query].searches.push(self.now..at);
        self.tell_coordinator(index, at - self.now, answer);
    }
}
