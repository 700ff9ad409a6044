//! When pages are published. They are durable once their task has finished; publishing gives them their numbers.

use std::time::Duration;

use holdfast_protocol::{Entry, Outcome, Output, Segment, Sink};

use super::{Phase, Query};
use crate::owner::Shared;
use crate::{Event, Time};

/// Finished pages wait this long for the rest, so that a quick query needs one write for its pages and its end.
const GATHER: Duration = Duration::from_millis(100);
/// An older query gathers for this part of its age, which nobody notices and which bounds its number of records.
const GATHER_PARTS_OF_AGE: u32 = 50;
const LONGEST_GATHER: Duration = Duration::from_secs(2);
/// They wait longer if publishing early would mean saving volatile outputs.
const GATHER_BEFORE_SEAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Publication {
    /// Some pages have gone to the ledger, so the history that they came from is final.
    begun: bool,
    /// When the oldest result task finished that has not been considered yet.
    waiting_since: Option<Time>,
    seal_requested: Option<Time>,
}

impl Publication {
    pub fn has_begun(&self) -> bool {
        self.begun
    }

    pub fn begin(&mut self) {
        self.begun = true;
    }

    pub fn note_finished(&mut self, now: Time) {
        self.waiting_since.get_or_insert(now);
    }
}

impl Query {
    pub(super) fn publish(&mut self, shared: &mut Shared) {
        let Some(result) = self.graph.result() else { return };
        if result.need().missing() == 0 {
            // With nothing left to do, there is no need to remember the tasks that had no rows.
            let segments: Vec<_> = self.take_segments().into_iter().filter(|segment| segment.pages > 0).collect();
            if !self.was_taken_over() {
                self.workload.teach(shared);
            }
            if self.writes() {
                return self.prepare(shared, segments);
            }
            self.writer.push(Entry::Published(segments));
            return self.conclude(shared, Outcome::Complete);
        }
        let Some(waited) = self.publication.waiting_since.map(|since| shared.now - since) else { return };
        let gather = (self.recorder.age(shared.now) / GATHER_PARTS_OF_AGE).clamp(GATHER, LONGEST_GATHER);
        if waited < gather || self.writes() || !self.writer.is_idle() {
            return;
        }
        if self.publishable().all(|output| output.rows == 0) {
            self.publication.waiting_since = None;
        } else if self.publication.begun || self.try_to_seal(shared, waited) {
            shared.counters.count(Event::PublishedEarly);
            let segments = self.take_segments();
            self.writer.push(Entry::Published(segments));
            // A successor learns the size of these pages nowhere else.
            self.writer.push(Entry::Progress(self.stats()));
            self.usages.record_published(&self.graph, &mut self.writer);
        }
    }

    /// If an output of the seal is gone already, this never succeeds, and the pages are published all at once.
    fn try_to_seal(&mut self, shared: &mut Shared, waited: Duration) -> bool {
        let seal = self.graph.seal();
        if seal.iter().all(|&stage| self.graph[stage].is_saved()) {
            self.record_saved(|_, winner| seal.contains(&winner.id().task.stage));
            return true;
        }
        let asked_lately = self.publication.seal_requested.is_some_and(|at| shared.now - at < LONGEST_GATHER);
        if waited >= GATHER_BEFORE_SEAL && !asked_lately {
            shared.counters.count(Event::SealRequested);
            self.publication.seal_requested = Some(shared.now);
            seal.into_iter().for_each(|stage| self.orders.save(&mut shared.fleet, self.graph[stage].winners()));
        }
        false
    }

    /// The winners that could take the next page numbers.
    fn publishable(&self) -> impl Iterator<Item = &Output> {
        self.graph.result().into_iter().flat_map(|result| {
            let ordered = result.definition().sink == Sink::Result { ordered: true };
            let unpublished = result.tasks().iter().filter(|task| !task.is_published());
            let in_turn = unpublished.take_while(move |task| !ordered || task.winner().is_some());
            in_turn.filter_map(|task| Some(task.winner()?.output()))
        })
    }

    fn take_segments(&mut self) -> Vec<Segment> {
        let segments: Vec<_> = self.publishable().filter_map(segment).collect();
        let figures = Vec::from_iter(self.publishable().map(|output| (output.bytes, output.metrics)));
        for (segment, (bytes, metrics)) in segments.iter().zip(figures) {
            self.usages.note_published(metrics);
            self.flow.note_published(segment.pages, bytes);
        }
        segments.iter().for_each(|segment| self.graph.note_published(segment.output.task));
        (self.publication.begun, self.publication.waiting_since) = (true, None);
        segments
    }

    /// What would happen without the winner rule. A winner that is reported twice is still published once.
    pub(super) fn publish_regardless(&mut self, output: &Output) {
        if self.phase == Phase::Running && !self.recorder.shows_win_of(output.id) {
            self.writer.push(Entry::Published(segment(output).into_iter().collect()));
        }
    }
}

fn segment(output: &Output) -> Option<Segment> {
    let pages = output.pages.as_ref()?;
    Some(Segment { output: output.id, pages: pages.count, rows: output.rows, inline: pages.inline.clone() })
}
