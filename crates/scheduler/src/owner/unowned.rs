//! Stopping the tasks of a query that has ended without an owner to say so.
//!
//! Whoever ends another's query tells every worker. That coordinator may be lost too, so a worker whose query has had
//! no owner for a while asks any coordinator, which looks in the ledger.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{QueryId, ToWorker};

use super::{Action, Scheduler};
use crate::{Event, Sabotage, Time};

/// However many workers ask, a log is read no more often than this.
const READ_EVERY: Duration = Duration::from_secs(2);
/// Longer than the slowest ledger takes to answer.
const FORGET_AFTER: Duration = Duration::from_secs(30);

/// The queries that workers have asked about, each with when its log was last asked for.
#[derive(Debug, Default)]
pub(super) struct Inquiries(BTreeMap<QueryId, Time>);

impl Inquiries {
    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, read| now - *read < FORGET_AFTER);
    }
}

impl Scheduler {
    /// The query's end is in the ledger, and it was not its owner who wrote it there.
    pub fn handle_ended_by_another(&mut self, now: Time, id: &QueryId) {
        self.set_time(now);
        if self.owns(id) {
            self.end(id);
        }
        if Sabotage::Orphans.is_on(self.shared.settings.sabotage) {
            return;
        }
        for worker in self.shared.fleet.linked() {
            self.shared.fleet.send(worker, ToWorker::End { query: id.clone() });
        }
    }

    pub(super) fn inquire(&mut self, queries: Vec<QueryId>) {
        let now = self.shared.now;
        for query in queries {
            if !self.owns(&query) && self.inquiries.0.get(&query).is_none_or(|&read| now - read >= READ_EVERY) {
                self.inquiries.0.insert(query.clone(), now);
                self.shared.act(Action::ReadLog { query });
            }
        }
    }

    /// A read of the ledger shows that the query has ended or expired.
    pub(super) fn answer_inquiry(&mut self, id: &QueryId) {
        if self.inquiries.0.remove(id).is_some() {
            self.shared.counters.count(Event::OrphanFoundEnded);
            self.handle_ended_by_another(self.shared.now, id);
        }
    }
}
