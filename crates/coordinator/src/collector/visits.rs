//! Which writes' folders a sweep looks at.
//!
//! A write is looked at when it has ended, and again each time that it is half as old again. A collector remembers when
//! that is. For a write that it has not seen yet it goes by the age of the note, so that a new collector carries on at
//! its predecessor's pace, and does not begin with all the writes of the last day.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::time::{Duration, SystemTime};

use object_store::ObjectMeta;
use object_store::path::Path;
use parking_lot::Mutex;

/// A write is due whenever its age in seconds passes a power of this.
const AGE_RATIO: f64 = 1.5;
/// A collector makes up for the looks of at least so many periods before its sweep, which covers a change of collectors.
const PERIODS_MADE_UP: u32 = 3;

/// The time of one sweep.
pub struct Moment {
    pub ledger_us: i64,
    pub store_time: SystemTime,
    /// Between sweeps.
    pub period: Duration,
    /// Since the last sweep that any collector has finished. No look that fell due meanwhile can be counted on.
    pub unswept: Duration,
    /// An older note has most likely expired, and then the look at it is its last.
    pub retention: Duration,
}

#[derive(Default)]
pub struct Visits(Mutex<HashMap<Path, Visit>>);

#[derive(Clone, Copy)]
struct Visit {
    /// On the ledger's clock.
    due_us: i64,
    /// Whether this collector has not looked at the write yet.
    is_first: bool,
}

impl Visit {
    fn first(now: &Moment) -> Self {
        Self { due_us: now.ledger_us, is_first: true }
    }
}

impl Visits {
    /// Takes all notes. Those with a verdict have not been collected, and come first. First looks at these go latest
    /// first, so that the backlog of a burst holds up no later write. All others go longest overdue first.
    pub fn due(
        &self,
        mut notes: Vec<ObjectMeta>,
        now: &Moment,
        has_verdict: impl Fn(&ObjectMeta) -> bool,
    ) -> Vec<ObjectMeta> {
        let (mut visits, listed) = (self.0.lock(), HashSet::<_>::from_iter(notes.iter().map(|it| &it.location)));
        visits.retain(|note, _| listed.contains(note));
        notes.retain(|note| match visits.get(&note.location) {
            Some(visit) => visit.due_us <= now.ledger_us,
            None => has_verdict(note) || is_due_by_age(note, now),
        });
        notes.sort_by_cached_key(|note| {
            let Visit { due_us, is_first } = visits.get(&note.location).copied().unwrap_or(Visit::first(now));
            let has_verdict = has_verdict(note);
            (Reverse((has_verdict && is_first).then_some((due_us, note.last_modified))), !has_verdict, due_us)
        });
        notes
    }

    /// For a note that has been looked at. Without a time, it is treated like one that has not been seen.
    pub fn plan(&self, note: &ObjectMeta, due_us: Option<i64>) {
        match due_us {
            Some(due_us) => self.0.lock().insert(note.location.clone(), Visit { due_us, is_first: false }),
            None => self.0.lock().remove(&note.location),
        };
    }

    /// For one that a sweep had no time for. It keeps its place in the order.
    pub fn put_off(&self, note: &ObjectMeta, now: &Moment) {
        self.0.lock().entry(note.location.clone()).or_insert(Visit::first(now));
    }
}

/// So is a note whose age is not known.
fn is_due_by_age(note: &ObjectMeta, now: &Moment) -> bool {
    let Ok(age) = now.store_time.duration_since(note.last_modified.into()) else { return true };
    let power = |age: Duration| age.as_secs_f64().log(AGE_RATIO).floor();
    let made_up = now.unswept.max(now.period * PERIODS_MADE_UP);
    age > now.retention || power(age) > power(age.saturating_sub(made_up))
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 86_400;

    fn note(second: u64) -> ObjectMeta {
        let last_modified = (SystemTime::UNIX_EPOCH + Duration::from_secs(second)).into();
        ObjectMeta { location: second.to_string().into(), last_modified, size: 0, e_tag: None, version: None }
    }

    fn at(second: u64) -> Moment {
        let [since, period, retention] = [second, 60, DAY].map(Duration::from_secs);
        let (ledger_us, store_time) = (second as i64 * 1_000_000, SystemTime::UNIX_EPOCH + since);
        Moment { ledger_us, store_time, period, unswept: period, retention }
    }

    #[test]
    fn a_new_collector_looks_at_few_of_a_days_writes_and_first_at_those_with_a_verdict() {
        let due = Visits::default().due((0..DAY).map(note).collect(), &at(DAY), |it| *it == note(50_000));
        assert!(due[0] == note(50_000) && due.len() < DAY as usize / 20, "{}", due.len());
    }

    #[test]
    fn a_write_is_looked_at_again_though_each_sweep_has_a_new_collector() {
        let is_due = |second: &u64| !Visits::default().due(vec![note(0)], &at(*second), |_| false).is_empty();
        let looks = Vec::from_iter((150..=DAY + 150).step_by(150).filter(is_due));
        assert!(looks.windows(2).all(|pair| pair[1] <= 2 * pair[0]) && looks.len() < 25, "{looks:?}");
        assert_eq!(looks.last(), Some(&(DAY + 150)));
    }

    #[test]
    fn a_new_collector_makes_up_for_the_looks_of_sweeps_that_failed() {
        // A look fell due at the age of 16,834 s, and the next does at 25,251 s.
        let due = |unswept| {
            let now = Moment { unswept: Duration::from_secs(unswept), ..at(20_000) };
            Visits::default().due(vec![note(0)], &now, |_| false).len()
        };
        assert_eq!([due(3000), due(3200)], [0, 1]);
    }

    #[test]
    fn a_write_that_has_just_ended_goes_before_a_backlog_and_that_before_a_look_that_has_failed() {
        let visits = Visits::default();
        visits.put_off(&note(1), &at(100));
        visits.put_off(&note(2), &at(100));
        visits.plan(&note(3), Some(at(130).ledger_us));
        assert_eq!(visits.due((0..4).map(note).collect(), &at(160), |_| true), [0, 2, 1, 3].map(note));
    }

    #[test]
    fn what_was_put_off_goes_before_what_is_due_later() {
        let visits = Visits::default();
        visits.plan(&note(0), Some(at(70_000).ledger_us));
        visits.put_off(&note(1), &at(69_000));
        visits.put_off(&note(1), &at(71_000));
        assert_eq!(visits.due((0..3).map(note).collect(), &at(72_000), |_| false), [note(1), note(0)]);
    }
}
