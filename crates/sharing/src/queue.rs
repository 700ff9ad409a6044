//! The queue that applies the rule.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_protocol::Lane;

use crate::split::Split;
use crate::{Priority, Shares, User};

/// A user's oldest query gets one in so many of that user's turns, however many smaller ones wait.
pub const OLDEST_PARTS: usize = 4;

/// When its query was accepted, its position in the query, and when it was queued.
type Age = (i64, (u32, u32), u64);

/// Names an item for as long as it is queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key {
    lane: Lane,
    user: User,
    age: Age,
}

/// On whose account an item was served.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    lane: Lane,
    user: User,
    as_oldest: bool,
    is_guaranteed: bool,
}

impl Turn {
    /// Whether it goes ahead of a shorter lane or a smaller query, because of a guaranteed share.
    pub fn is_guaranteed(self) -> bool {
        self.is_guaranteed
    }

    /// For an item whose query proves long while it is being served.
    #[must_use]
    pub fn in_lane(self, lane: Lane) -> Self {
        Self { lane, ..self }
    }
}

#[derive(Debug)]
pub struct FairQueue<T> {
    lanes: [Users<T>; 3],
    long: Split,
    adhoc: Split,
    credit: f64,
    pushed: u64,
    len: usize,
}

impl<T> FairQueue<T> {
    /// A lane or a user that has been idle is served ahead of the busy ones until it has cost `credit`. That should be
    /// a few times the cost of one item, or more: enough for a small query to pass as if it were alone.
    pub fn new(shares: Shares, credit: u64) -> Self {
        let credit = credit as f64;
        Self {
            lanes: [(); 3].map(|()| Users { accounts: BTreeMap::new(), level: 0.0, len: 0 }),
            long: Split::new(shares.against_shorter(Lane::Long), credit),
            adhoc: Split::new(shares.against_shorter(Lane::Adhoc), credit),
            credit,
            pushed: 0,
            len: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Of those in which anything waits.
    pub fn shortest_lane(&self) -> Option<Lane> {
        Lane::ALL.into_iter().find(|&lane| self.lanes[lane as usize].len > 0)
    }

    pub fn push(&mut self, priority: Priority, item: T) -> Key {
        let Priority { lane, user, size, accepted_us, position } = priority;
        (self.pushed, self.len) = (self.pushed + 1, self.len + 1);
        let (users, age) = (&mut self.lanes[lane as usize], (accepted_us, position, self.pushed));
        users.len += 1;
        let account = users.account(user, self.credit);
        account.note_arrival(accepted_us, self.credit);
        account.by_size.insert((size, age));
        account.by_age.insert(age, (size, item));
        Key { lane, user, age }
    }

    /// `None` if it has left the queue already.
    pub fn remove(&mut self, key: Key) -> Option<T> {
        let users = &mut self.lanes[key.lane as usize];
        let account = users.accounts.get_mut(&key.user)?;
        let (size, item) = account.by_age.remove(&key.age)?;
        account.by_size.remove(&(size, key.age));
        (users.len, self.len) = (users.len - 1, self.len - 1);
        Some(item)
    }

    /// What `pop` would give.
    pub fn peek(&self) -> Option<(Turn, &T)> {
        let (turn @ Turn { lane, user, .. }, age) = self.next()?;
        Some((turn, &self.lanes[lane as usize].accounts[&user].by_age[&age].1))
    }

    /// Its cost must be given to `charge`, at once or as soon as it is known.
    pub fn pop(&mut self) -> Option<(Turn, T)> {
        let (turn @ Turn { lane, user, .. }, age) = self.next()?;
        self.lanes[lane as usize].raise_level(user, self.credit);
        Some((turn, self.remove(Key { lane, user, age })?))
    }

    pub fn charge(&mut self, Turn { lane, user, as_oldest, .. }: Turn, cost: u64) {
        let cost = cost as f64;
        self.long.charge(lane == Lane::Long, cost);
        if lane != Lane::Long {
            self.adhoc.charge(lane == Lane::Adhoc, cost);
        }
        let account = self.lanes[lane as usize].account(user, self.credit);
        account.served += cost;
        account.oldest.charge(as_oldest, cost);
    }

    /// Whether `one` would now be served before `other`, if they belong to different queries. Neither need be queued.
    pub fn prefers(&self, one: Priority, other: Priority) -> bool {
        let users = &self.lanes[one.lane as usize];
        let served = |user| users.accounts.get(&user).map_or(f64::MIN, |account| account.served);
        if one.lane != other.lane {
            self.lanes_in_turn().find(|lane| [one.lane, other.lane].contains(lane)) == Some(one.lane)
        } else if one.user != other.user {
            served(one.user) < served(other.user)
        } else if users.accounts.get(&one.user).is_some_and(|account| account.oldest.is_owed()) {
            one.accepted_us < other.accepted_us
        } else {
            one.accepted_us != other.accepted_us && one.rank() < other.rank()
        }
    }

    fn lanes_in_turn(&self) -> impl Iterator<Item = Lane> {
        let owed = [self.long.is_owed().then_some(Lane::Long), self.adhoc.is_owed().then_some(Lane::Adhoc)];
        owed.into_iter().flatten().chain(Lane::ALL)
    }

    fn next(&self) -> Option<(Turn, Age)> {
        let lane = self.lanes_in_turn().find(|&lane| self.lanes[lane as usize].len > 0)?;
        let waiting = self.lanes[lane as usize].accounts.iter().filter(|(_, account)| !account.by_age.is_empty());
        let (&user, account) = waiting.min_by(|(_, a), (_, b)| a.served.total_cmp(&b.served))?;
        let (&oldest, &(_, smallest)) = (account.by_age.first_key_value()?.0, account.by_size.first()?);
        let age = if account.oldest.is_owed() { oldest } else { smallest };
        let is_guaranteed = age != smallest || self.shortest_lane() != Some(lane);
        Some((Turn { lane, user, as_oldest: age.0 == oldest.0, is_guaranteed }, age))
    }
}

/// Those of one lane. The user who has been served least goes next.
#[derive(Debug)]
struct Users<T> {
    accounts: BTreeMap<User, Account<T>>,
    /// How much the users who keep the lane busy have been served. Nobody counts as far below it, so that a user
    /// cannot save up by being absent.
    level: f64,
    len: usize,
}

#[derive(Debug)]
struct Account<T> {
    served: f64,
    oldest: Split,
    /// When the oldest query was accepted that has lately been here, and `served` when it last was.
    eldest: (i64, f64),
    by_size: BTreeSet<(u8, Age)>,
    by_age: BTreeMap<Age, (u8, T)>,
}

impl<T> Account<T> {
    /// Each query of a flood is the oldest in its turn, and runs the oldest's part into debt. An older one that comes
    /// afterwards must not have to pay that off.
    fn note_arrival(&mut self, accepted_us: i64, credit: f64) {
        let (eldest_us, seen_at) = self.eldest;
        if accepted_us < eldest_us {
            self.oldest.forgive();
        }
        if accepted_us <= eldest_us || self.served - seen_at > credit {
            let queued_us = self.by_age.first_key_value().map_or(accepted_us, |(age, _)| age.0);
            self.eldest = (accepted_us.min(queued_us), self.served);
        }
    }
}

impl<T> Users<T> {
    fn account(&mut self, user: User, credit: f64) -> &mut Account<T> {
        let account = self.accounts.entry(user).or_insert_with(|| Account {
            served: f64::MIN,
            oldest: Split::new(1.0 / OLDEST_PARTS as f64, credit),
            eldest: (i64::MAX, f64::MIN),
            by_size: BTreeSet::new(),
            by_age: BTreeMap::new(),
        });
        account.served = account.served.max(self.level - credit);
        account
    }

    /// Also forgets the idle users who are no different from new ones.
    fn raise_level(&mut self, next: User, credit: f64) {
        self.level = self.level.max(self.accounts[&next].served);
        self.accounts.retain(|_, account| !account.by_age.is_empty() || account.served > self.level - credit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn query(lane: Lane, user: &str, size: u8, accepted_us: i64) -> Priority {
        Priority { lane, user: User::named(user), size, accepted_us, position: (0, 0) }
    }

    /// Each query always has an item waiting, of the given cost. Returns the percentage that each is served.
    fn parts(shares: Shares, queries: &[(Priority, u64)]) -> Vec<u64> {
        let (mut queue, mut served) = (FairQueue::new(shares, 100), vec![0; queries.len()]);
        for (index, (priority, _)) in queries.iter().enumerate() {
            queue.push(*priority, index);
        }
        for _ in 0..100_000 {
            let (turn, index) = queue.pop().unwrap();
            let (priority, cost) = queries[index];
            queue.charge(turn, cost);
            served[index] += cost;
            queue.push(priority, index);
        }
        let all: u64 = served.iter().sum();
        served.iter().map(|part| (part * 100 + all / 2) / all).collect()
    }

    #[test]
    fn each_lane_keeps_its_share_whatever_its_items_cost_and_the_shortest_gets_the_rest() {
        let [dashboard, adhoc, long] = Lane::ALL.map(|lane| query(lane, "ann", 0, 0));
        assert_eq!(parts(Shares::default(), &[(dashboard, 1), (adhoc, 9), (long, 4)]), [55, 20, 25]);
        assert_eq!(parts(Shares::default(), &[(adhoc, 9), (long, 1)]), [75, 25]);
        let shares = "long=1, adhoc=1, dashboard=2".parse().unwrap();
        assert_eq!(parts(shares, &[(dashboard, 1), (adhoc, 1), (long, 1)]), [50, 25, 25]);
    }

    #[test]
    fn users_get_equal_parts_and_a_users_smallest_query_gets_all_but_the_oldest_ones_quarter() {
        let of = |user, size, accepted_us| (query(Lane::Adhoc, user, size, accepted_us), 2);
        let queries = [of("ann", 9, 1), of("ann", 5, 2), of("ann", 3, 3), of("ann", 3, 4)];
        assert_eq!(parts(Shares::default(), &queries), [25, 0, 75, 0]);
        assert_eq!(parts(Shares::default(), &[of("ann", 1, 1), of("ann", 1, 2), of("bob", 9, 3)]), [50, 0, 50]);
    }

    #[test]
    fn a_newcomer_goes_first_for_its_credit_and_no_longer() {
        for newcomer in [query(Lane::Long, "bob", 0, 1), query(Lane::Dashboard, "ann", 0, 1)] {
            let (mut queue, busy) = (FairQueue::new(Shares::default(), 100), query(Lane::Long, "ann", 0, 0));
            let serve = |queue: &mut FairQueue<Priority>| {
                let (turn, priority) = queue.pop().unwrap();
                queue.charge(turn, 1);
                queue.push(priority, priority);
                priority
            };
            queue.push(busy, busy);
            (0..10_000).for_each(|_| assert_eq!(serve(&mut queue), busy));
            queue.push(newcomer, newcomer);
            let ahead = (0..10_000).take_while(|_| serve(&mut queue) == newcomer).count();
            assert!((100..=102).contains(&ahead), "{ahead}");
        }
    }

    #[test]
    fn an_older_query_does_not_pay_for_the_turns_that_a_flood_has_had_as_the_oldest() {
        let mut queue = FairQueue::new(Shares::default(), 100);
        let serve_one_more = |queue: &mut FairQueue<i64>, accepted_us| {
            queue.push(query(Lane::Adhoc, "ann", 1, accepted_us), accepted_us);
            let (turn, served) = queue.pop().unwrap();
            queue.charge(turn, 1);
            served
        };
        (1..1000).for_each(|accepted_us| assert_eq!(serve_one_more(&mut queue, accepted_us), accepted_us));
        queue.push(query(Lane::Adhoc, "ann", 9, 0), 0);
        let passed_over = (1000..2000).take_while(|&accepted_us| serve_one_more(&mut queue, accepted_us) != 0).count();
        assert!(passed_over < OLDEST_PARTS, "{passed_over}");
    }

    #[test]
    fn an_item_can_be_taken_out_once() {
        let mut queue = FairQueue::new(Shares::default(), 1);
        let [first, _] = ["first", "second"].map(|item| queue.push(Priority::default(), item));
        assert_eq!([queue.remove(first), queue.remove(first)], [Some("first"), None]);
        assert_eq!((queue.len(), queue.peek().map(|(_, item)| item)), (1, Some(&"second")));
    }
}
