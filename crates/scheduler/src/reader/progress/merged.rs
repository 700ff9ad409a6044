//! A reader's requests to its mergers, and what becomes of their answers.

use holdfast_protocol::{Holder, Merger, NodeId};

use super::{Fetch, Mergers, Progress};
use crate::reader::{Locations, Source, Want};
use crate::{Sabotage, Time};

/// What came of one want of a request to a merger.
#[derive(Debug)]
pub enum FromMerger {
    /// Its rows have been taken, and this is what is left.
    Given(Want),
    /// The merger could not get the output, or what it sent was damaged.
    Lacking(Source),
    /// The reply was full before its turn.
    Unanswered(Source),
}

impl Progress {
    /// Reads through these mergers. It must be called before the first `follow`.
    pub fn use_mergers(&mut self, mergers: &[Merger], sabotage: Option<Sabotage>) {
        (self.queues.mergers, self.sabotage) = (Mergers::new(mergers), sabotage);
    }

    pub(super) fn next_merged_fetch(&mut self, now: Time) -> Option<Fetch> {
        let (merger, mut sources) = self.queues.mergers.pop(now, !self.lacking.is_empty())?;
        sources.sort_by_cached_key(|source| self.holder_of(source).id);
        let runs = sources.chunk_by(|a, b| self.holder_of(a).id == self.holder_of(b).id);
        let behind = runs.map(|run| (self.holder_of(&run[0]).clone(), run.len() as u32)).collect();
        Some(Fetch { behind, ..self.fetch(Some(merger), &sources) })
    }

    fn holder_of(&self, source: &Source) -> &Holder {
        let location = self.producers[source].location.as_ref();
        location.and_then(|it| it.holder.as_ref()).expect("a producer leaves its queue when it moves")
    }

    /// Takes the outcome of each want of the fetch.
    pub fn merger_answered(&mut self, merger: NodeId, outcomes: Vec<FromMerger>, locations: &Locations) {
        if outcomes.iter().any(|it| matches!(it, FromMerger::Unanswered(_))) {
            self.queues.mergers.ask_again_at_once(merger);
        }
        let forgets =
            Sabotage::MergeTwice.is_on(self.sabotage) && outcomes.iter().any(|it| matches!(it, FromMerger::Lacking(_)));
        for outcome in outcomes {
            match outcome {
                FromMerger::Given(want) if forgets => self.bypass_merger(want.source()),
                FromMerger::Given(want) => self.advanced(want, false, locations),
                FromMerger::Lacking(source) if Sabotage::MergeGap.is_on(self.sabotage) => {
                    self.producers.remove(&source);
                }
                FromMerger::Lacking(source) => self.bypass_merger(source),
                FromMerger::Unanswered(source) => self.resume(source),
            }
        }
    }

    /// The merger has not answered. Its whole group is read from the holders.
    pub fn merger_unreachable(&mut self, merger: NodeId, sources: impl Iterator<Item = Source>) {
        let waiting = self.queues.mergers.retire(merger);
        sources.chain(waiting).for_each(|source| self.resume(source));
    }

    fn bypass_merger(&mut self, source: Source) {
        self.queues.mergers.bypass(source);
        self.resume(source);
    }
}
