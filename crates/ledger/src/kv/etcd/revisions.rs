//! Tells a member of etcd that is behind from an etcd that has gone back in time.
//!
//! A linearizable reply shows all that was seen before its request was sent. One with a lower revision is never used.
//! But it proves something only of its own member, so the verdict on etcd takes a majority of the listed members.

use parking_lot::Mutex;

pub struct Revisions(Mutex<State>);

struct State {
    /// Of any reply that was believed.
    highest: i64,
    /// For each member, whether it has been behind since the last reply that was believed. The doubt stays when its
    /// revision rises, since new writes would take an old copy of etcd past any number.
    is_behind: Vec<bool>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Current,
    MemberIsBehind,
    MajorityIsBehind,
}

impl Revisions {
    pub fn new(members: usize) -> Self {
        Self(Mutex::new(State { highest: 0, is_behind: vec![false; members] }))
    }

    /// The least revision that the reply may have to a request which is sent now.
    pub fn highest(&self) -> i64 {
        self.0.lock().highest
    }

    /// Judges a member's linearizable reply. `least` is what [`Self::highest`] was before the request was sent.
    pub fn judge(&self, member: usize, revision: i64, least: i64) -> Verdict {
        let State { highest, is_behind } = &mut *self.0.lock();
        is_behind[member] |= revision < least;
        if is_behind.iter().filter(|it| **it).count() * 2 > is_behind.len() {
            return Verdict::MajorityIsBehind;
        }
        if is_behind[member] {
            return Verdict::MemberIsBehind;
        }
        is_behind.fill(false);
        *highest = revision.max(*highest);
        Verdict::Current
    }
}

#[test]
fn one_member_that_is_behind_is_doubted_until_another_answers_and_only_a_majority_condemns() {
    use Verdict::*;
    let revisions = Revisions::new(3);
    let reply = |member, revision| revisions.judge(member, revision, revisions.highest());
    assert_eq!([reply(0, 10), reply(1, 5), reply(1, 11)], [Current, MemberIsBehind, MemberIsBehind]);
    assert_eq!([reply(2, 10), reply(1, 11)], [Current, Current]);
    assert_eq!([reply(0, 5), reply(1, 6), reply(2, 12)], [MemberIsBehind, MajorityIsBehind, MajorityIsBehind]);
}
