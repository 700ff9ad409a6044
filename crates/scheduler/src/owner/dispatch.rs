//! Which query gets the next free slot.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use holdfast_protocol::Class;

use super::Scheduler;
use super::query::Query;

impl Scheduler {
    pub(super) fn admit_waiting(&mut self, class: Class) {
        let limit = match class {
            // Enough to keep every slot busy while others are between stages.
            Class::Dashboard => (self.shared.fleet.placement.slots() as usize * 4).max(64),
            Class::Adhoc => self.shared.settings.max_running_adhoc,
        };
        while let Some(id) = self.admissions[class as usize].admit_next(limit) {
            if let Some(query) = self.queries.get_mut(&id) {
                query.admit(&self.shared);
            }
        }
    }

    /// Hands out slots one at a time, each to the query with the best claim on it.
    pub(super) fn dispatch(&mut self, class: Class) {
        if !self.shared.fleet.placement.has_any_room(class) {
            return;
        }
        let admitted = self.admissions[class as usize].running();
        let mut user_attempts = BTreeMap::<&str, usize>::new();
        for query in admitted.iter().filter_map(|id| self.queries.get(id)) {
            *user_attempts.entry(&query.context().user).or_default() += query.attempts();
        }
        let mut claims: BinaryHeap<_> = (admitted.iter())
            .filter_map(|id| self.queries.get(id).filter(|query| query.has_launchable()).map(|query| (id, query)))
            .map(|(id, query)| Reverse((user_attempts[&*query.context().user], claim(query), id)))
            .collect();
        while let Some(Reverse((user_attempts, _, id))) = claims.pop() {
            let query = self.queries.get_mut(id).expect("the heap holds only owned queries");
            if query.launch_one(&mut self.shared) {
                claims.push(Reverse((user_attempts + 1, claim(query), id)));
            }
        }
    }
}

/// Lower is better. Dashboards are alike and short, so they go first come, first served, which is best for the
/// slowest of them. Ad hoc queries differ by orders of magnitude, so they share the slots evenly.
fn claim(query: &Query) -> (usize, i64) {
    let context = query.context();
    (if context.class == Class::Dashboard { 0 } else { query.attempts() }, context.accepted_at_us)
}
