//! Which query gets the next free slot.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use holdfast_protocol::Class;

use super::Scheduler;
use super::query::Query;

/// Enough running dashboards to keep every slot busy while others are between stages.
const DASHBOARDS_PER_SLOT: usize = 4;
/// A small fleet runs this many all the same, since most of a dashboard's time goes to the ledger and the planner.
const FEWEST_DASHBOARDS: usize = 64;

type Precedence = (usize, i64);

impl Scheduler {
    pub(super) fn admit_waiting(&mut self, class: Class) {
        let limit = match class {
            Class::Dashboard => {
                (self.shared.fleet.placement.slots() as usize * DASHBOARDS_PER_SLOT).max(FEWEST_DASHBOARDS)
            }
            Class::Adhoc => self.shared.settings.max_running_adhoc,
        };
        while let Some(id) = self.admissions[class as usize].admit_next(limit) {
            if let Some(query) = self.queries.get_mut(&id) {
                query.admit(&self.shared);
            }
        }
    }

    /// Hands out slots one at a time, each to the user who has the fewest, and to the first of that user's queries.
    pub(super) fn dispatch(&mut self, class: Class) {
        if !self.shared.fleet.placement.has_any_room(class) {
            return;
        }
        let mut by_user = BTreeMap::<&str, (usize, BinaryHeap<_>)>::new();
        for id in self.admissions[class as usize].running() {
            let Some(query) = self.queries.get(id) else { continue };
            let (attempts, ranked) = by_user.entry(&query.context().user).or_default();
            *attempts += query.attempts();
            ranked.extend(query.has_launchable().then(|| Reverse((precedence(query), id))));
        }
        let mut users: Vec<_> = by_user.into_values().collect();
        let turn = |user: usize, (attempts, ranked): &(usize, BinaryHeap<Reverse<(Precedence, _)>>)| {
            ranked.peek().map(|Reverse((precedence, _))| Reverse((*attempts, *precedence, user)))
        };
        let mut turns: BinaryHeap<_> = users.iter().enumerate().filter_map(|(user, it)| turn(user, it)).collect();
        while let Some(Reverse((.., user))) = turns.pop() {
            let (attempts, ranked) = &mut users[user];
            let Reverse((_, id)) = ranked.pop().expect("a user with a turn has a query");
            let query = self.queries.get_mut(id).expect("the heap holds only owned queries");
            if query.launch_one(&mut self.shared) {
                *attempts += 1;
                ranked.push(Reverse((precedence(query), id)));
            }
            turns.extend(turn(user, &users[user]));
        }
    }
}

/// Lower is better. Dashboards are alike and short, so they go first come, first served, which is best for the
/// slowest of them. Ad hoc queries differ by orders of magnitude, so they share the slots evenly.
fn precedence(query: &Query) -> Precedence {
    let context = query.context();
    (if context.class == Class::Dashboard { 0 } else { query.attempts() }, context.ledger_time_us)
}
