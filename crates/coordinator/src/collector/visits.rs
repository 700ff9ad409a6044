//! Which writes' folders a sweep looks at.
//!
//! A write is looked at when it has ended, and again each time that it is half as old again. A collector remembers when
//! that is. For a write that it has not seen yet it goes by the age of the note, so that a new collector carries on at
//! its predecessor's pace, and does not begin with all the writes of the last day.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, SystemTime};

use object_store::ObjectMeta;
use object_store::path::Path;
use parking_lot::Mutex;

/// A write is due whenever its age in seconds passes a power of this.
const AGE_RATIO: f64 = 1.5;
/// A collector makes up for the looks of so many periods before its sweep, which covers a change of collectors.
const PERIODS_MADE_UP: u32 = 3;

/// The time of one sweep.
pub struct Moment {
    pub ledger_us: i64,
    pub store_time: SystemTime,
    /// Between sweeps.
    pub period: Duration,
    /// An older note has most likely expired, and then the look at it is its last.
    pub retention: Duration,
}

#[derive(Default)]
pub struct Visits {
    /// On the ledger's clock.
    due_us: Mutex<HashMap<Path, i64>>,
}

impl Visits {
    /// Takes all notes. Those with a verdict have not been collected, and come first. Then come the longest overdue.
    pub fn due(
        &self,
        mut notes: Vec<ObjectMeta>,
        now: &Moment,
        has_verdict: impl Fn(&ObjectMeta) -> bool,
    ) -> Vec<ObjectMeta> {
        let (mut due_us, listed) = (self.due_us.lock(), HashSet::<_>::from_iter(notes.iter().map(|it| &it.location)));
        due_us.retain(|note, _| listed.contains(note));
        notes.retain(|note| match due_us.get(&note.location) {
            Some(due_us) => *due_us <= now.ledger_us,
            None => has_verdict(note) || is_due_by_age(note, now),
        });
        notes.sort_by_cached_key(|note| (!has_verdict(note), *due_us.get(&note.location).unwrap_or(&now.ledger_us)));
        notes
    }

    /// For a note that has been looked at. Without a time, it is treated like one that has not been seen.
    pub fn plan(&self, note: &ObjectMeta, due_us: Option<i64>) {
        match due_us {
            Some(due_us) => self.due_us.lock().insert(note.location.clone(), due_us),
            None => self.due_us.lock().remove(&note.location),
        };
    }

    /// For one that a sweep had no time for. It keeps its place in the order.
    pub fn put_off(&self, note: &ObjectMeta, now: &Moment) {
        self.due_us.lock().entry(note.location.clone()).or_insert(now.ledger_us);
    }
}

/// So is a note whose age is not known.
fn is_due_by_age(note: &ObjectMeta, now: &Moment) -> bool {
    let Ok(age) = now.store_time.duration_since(note.last_modified.into()) else { return true };
    let power = |age: Duration| age.as_secs_f64().log(AGE_RATIO).floor();
    age > now.retention || power(age) > power(age.saturating_sub(now.period * PERIODS_MADE_UP))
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
        Moment { ledger_us: second as i64 * 1_000_000, store_time: SystemTime::UNIX_EPOCH + since, period, retention }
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
    fn what_was_put_off_goes_before_what_is_due_later() {
        let visits = Visits::default();
        visits.plan(&note(0), Some(at(70_000).ledger_us));
        visits.put_off(&note(1), &at(69_000));
        visits.put_off(&note(1), &at(71_000));
        assert_eq!(visits.due((0..3).map(note).collect(), &at(72_000), |_| false), [note(1), note(0)]);
    }
}
