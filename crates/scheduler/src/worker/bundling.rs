//! Which outputs share one request to the store, and how long they wait for each other.
//!
//! A write costs as much as a second of a core, however small it is. So the outputs that are worth saving in the
//! background are gathered, query by query, until together they are worth a request, fill one, or have waited long. They
//! then go as one *bundle*. Urgent saves never wait, and are bundled only if there are more than can be sent at once.
//!
//! Nobody can guess an output's place in a bundle. So a worker that has no owner to tell saves each under its own name.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::{AttemptId, QueryId};

use super::Worker;
use super::local_query::Held;
use super::saving::{OWNER_SILENCE, Reason};
use crate::Time;
use crate::policy::upload_part_bytes;

/// Outputs wait for others for at most this many times the least age at which they are saved,
const LONGEST_WAIT_IN_AGES: u32 = 5;
/// and for at most this part of the time that the worker can be expected to last.
const WAIT_PARTS_OF_LIFE: u32 = 200;
/// The directory of so many outputs can be read in one request.
const MOST_OUTPUTS: usize = 256;
/// An upload that is cut short saves nothing, so an urgent bundle is small.
const MOST_URGENT_BYTES: u64 = 1 << 20;

/// What one query has that could be saved in the background now.
struct Gathered {
    bytes: u64,
    /// How many requests it is worth.
    worth: f64,
    since: Time,
}

impl Worker {
    /// Takes off the backlog the background saves that the premium does not cover, and those that do better to wait for
    /// more of their query. `life` is the mean time until the worker's outputs are lost.
    pub(super) fn put_off_small_saves(&mut self, life: Duration) {
        let (mut by_query, mut covered_bytes, mut is_spent) = (BTreeMap::new(), 0, false);
        let mut backlog = std::mem::take(&mut self.saver.backlog);
        backlog.reverse();
        backlog.retain(|(reason, query, id)| {
            let Some(held) = self.held(query, *id).filter(|_| !reason.is_urgent()) else { return true };
            is_spent |= *reason == Reason::Bargain && !self.saver.insurance.covers(covered_bytes, held.upload_bytes());
            if !is_spent {
                covered_bytes += held.upload_bytes();
                let all = by_query.entry(query.clone()).or_insert(Gathered { bytes: 0, worth: 0.0, since: self.now });
                all.bytes += held.upload_bytes();
                all.worth += held.worth_in_requests(self.now - held.since, life);
                all.since = all.since.min(held.since);
            }
            !is_spent
        });
        backlog.reverse();
        by_query.retain(|query, gathered| self.is_due(query, gathered, life));
        backlog.retain(|(reason, query, _)| reason.is_urgent() || by_query.contains_key(query));
        self.saver.backlog = backlog;
    }

    fn is_due(&self, query: &QueryId, gathered: &Gathered, life: Duration) -> bool {
        // The wait begins anew with each request, or outputs would trickle out one by one as the premium is earned.
        let since = self.saver.last_requests.get(query).map_or(gathered.since, |&last| last.max(gathered.since));
        let longest_wait = (self.settings.write_behind_after * LONGEST_WAIT_IN_AGES).min(life / WAIT_PARTS_OF_LIFE);
        gathered.worth >= 1.0
            || gathered.bytes >= upload_part_bytes(self.info.memory_bytes) / 2
            || self.now - since >= longest_wait
    }

    /// Takes the most pressing output off the backlog, with those that are to share its request. `free_requests` is how
    /// many more uploads may begin now.
    pub(super) fn take_bundle(&mut self, free_requests: usize) -> Option<(QueryId, Vec<(Reason, AttemptId)>)> {
        let urgent = self.saver.backlog.iter().rev().take_while(|(reason, ..)| reason.is_urgent()).count();
        let (reason, query, first) = self.saver.backlog.pop()?;
        let held = self.held(&query, first)?;
        let mut bundle = vec![(reason, first)];
        if !held.may_be_bundled() || self.unowned_for(&self.queries[&query]) >= OWNER_SILENCE {
            return Some((query, bundle));
        }
        let (most_outputs, most_bytes) = match reason.is_urgent() {
            true => (urgent.div_ceil(free_requests).min(MOST_OUTPUTS), MOST_URGENT_BYTES),
            // The rest is left for indexes and reports, so that one request is enough.
            false => (MOST_OUTPUTS, upload_part_bytes(self.info.memory_bytes) / 8 * 7),
        };
        let mut bytes = held.upload_bytes();
        let others = self.saver.backlog.iter().rev().take_while(|(other, ..)| other.is_urgent() == reason.is_urgent());
        for &(reason, _, id) in others.filter(|(_, of, _)| *of == query) {
            if bundle.len() >= most_outputs || bytes >= most_bytes {
                break;
            }
            if let Some(held) =
                self.held(&query, id).filter(|it| it.may_be_bundled() && bytes + it.upload_bytes() <= most_bytes)
            {
                bytes += held.upload_bytes();
                bundle.push((reason, id));
            }
        }
        if bundle.len() > 1 {
            let taken: BTreeSet<_> = bundle.iter().map(|&(_, id)| id).collect();
            self.saver.backlog.retain(|(_, of, id)| !taken.contains(id) || *of != query);
        }
        Some((query, bundle))
    }

    pub(super) fn held(&self, query: &QueryId, id: AttemptId) -> Option<&Held> {
        self.queries.get(query)?.outputs.get(&id)
    }
}

impl Held {
    /// An output that the store has lost is saved again under its own name, where its readers look without being told.
    fn may_be_bundled(&self) -> bool {
        self.output.pages.is_none() && !self.was_saved
    }
}
