//! The outputs that a notice is too short to save.
//!
//! Saving some of them is little use: every reader needs them all, and would stand still until the last had been made
//! again. So the worker says at once which are *doomed*. Their owner has those that it will miss made again
//! while this worker still serves them, and what they are made from.
//! That takes the whole fleet's links, where a drain has only one. If there proves to be time after all, they are still saved.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{AttemptId, QueryId, ToCoordinator};

use super::Worker;
use super::local_query::Held;
use super::saving::Reason;

/// An upload that would end this close to the deadline may well miss it. It goes ahead, but its output counts as doomed too.
const MARGIN: Duration = Duration::from_secs(3);

impl Worker {
    /// The size of the needed outputs whose uploads have yet to begin.
    pub(super) fn needed_upload_bytes(&self) -> u64 {
        let needed = self.saver.backlog.iter().filter(|(reason, ..)| *reason <= Reason::Drain);
        needed.filter_map(|(_, query, id)| self.held(query, *id)).map(Held::upload_bytes).sum()
    }

    /// Takes what will not be saved off the backlog, and tells the owners of what they still need.
    pub(super) fn give_up_saves(&mut self) {
        let Some(left) = self.drain.map(|drain| drain.time_left(self.now)) else { return };
        let held = |query: &QueryId, id: AttemptId| self.queries.get(query)?.outputs.get(&id);
        let bytes = |query: &QueryId, id| held(query, id).map_or(0, Held::upload_bytes);
        // On average, half of what is under way has been sent.
        let under_way = self.saver.uploading().map(|(query, id)| bytes(query, *id)).sum::<u64>() / 2;
        let mut room = self.saver.bytes_within(left).saturating_sub(under_way);
        let margin = self.saver.bytes_within(MARGIN.min(left / 2));
        let all_fits = self.needed_upload_bytes() <= room;

        let (mut kept, mut doomed) = (Vec::new(), BTreeMap::<QueryId, Vec<_>>::new());
        for (reason, query, id) in std::mem::take(&mut self.saver.backlog).into_iter().rev() {
            let Some(held) = self.queries.get_mut(&query).and_then(|it| it.outputs.get_mut(&id)) else { continue };
            let has_room = held.upload_bytes() <= room && (all_fits || self.saver.is_dear_to_make(held));
            let is_sure = held.upload_bytes() == 0 || (has_room && held.upload_bytes() + margin <= room);
            if has_room || reason == Reason::Requested || held.upload_bytes() == 0 {
                room = room.saturating_sub(held.upload_bytes());
                kept.push((reason, query.clone(), id));
            }
            if reason == Reason::Drain && !is_sure && !held.doomed {
                held.doomed = true;
                doomed.entry(query).or_default().push(id);
            }
        }
        self.saver.backlog = kept.into_iter().rev().collect();
        for (query, outputs) in doomed {
            self.report(&query, |query| ToCoordinator::Doomed {
                query,
                outputs,
                remaining_ms: left.as_millis() as u64,
            });
        }
    }
}
