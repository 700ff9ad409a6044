//! Where a query's time goes. Every moment of its age is put down to something, so the parts add up to the whole.
//!
//! While it has no attempt, the owner knows why. While it has, only the workers know what those do. So that time is
//! kept aside, and divided in proportion to what they report.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{TaskMetrics, Wait, Waits};

use crate::Time;

/// Long enough for each attempt to have reported.
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Activity {
    Waiting(Wait),
    /// `held_back` is the part of the cores that it could use and has no attempt for.
    Running {
        held_back: f64,
    },
    Over,
}

#[derive(Clone, Debug)]
pub(super) struct Latency {
    spent: BTreeMap<Wait, Duration>,
    activity: Activity,
    since: Time,
    undivided: Duration,
    /// What attempts have reported since the last division.
    reported_us: BTreeMap<Wait, u64>,
    /// What most of the last period went to.
    latest: Wait,
}

impl Latency {
    pub fn new(accepted: Time, cause: Wait) -> Self {
        Self {
            spent: BTreeMap::new(),
            activity: Activity::Waiting(cause),
            since: accepted,
            undivided: Duration::ZERO,
            reported_us: BTreeMap::new(),
            latest: Wait::Computing,
        }
    }

    pub fn turn_to(&mut self, now: Time, next: Activity) {
        let passed = now - self.since;
        match self.activity {
            Activity::Waiting(cause) => *self.spent.entry(cause).or_default() += passed,
            Activity::Running { held_back } => {
                let waited = passed.mul_f64(held_back).min(passed);
                *self.spent.entry(Wait::Slots).or_default() += waited;
                self.undivided += passed - waited;
            }
            Activity::Over => return,
        }
        (self.activity, self.since) = (next, now);
        if self.undivided >= PERIOD || !matches!(next, Activity::Running { .. }) {
            self.divide();
        }
    }

    /// What an attempt has done since it last reported.
    pub fn note(&mut self, more: TaskMetrics, is_rerun: bool) {
        let TaskMetrics { queued_us, run_us, cpu_us, core_wait_us, store_wait_us, blocked_us, paused_us, .. } = more;
        let parts = [
            (Wait::Slots, queued_us + core_wait_us),
            (Wait::Computing, cpu_us),
            (Wait::Store, store_wait_us),
            (Wait::Recovery, blocked_us),
            (Wait::Reader, paused_us),
            (Wait::Stages, run_us.saturating_sub(cpu_us + core_wait_us + store_wait_us + blocked_us + paused_us)),
        ];
        for (cause, us) in parts.into_iter().filter(|(_, us)| *us > 0) {
            // A rerun that waits for the store or a core would have the status name those, and not hide them.
            let is_rework = is_rerun && matches!(cause, Wait::Computing | Wait::Stages);
            *self.reported_us.entry(if is_rework { Wait::Recovery } else { cause }).or_default() += us;
        }
    }

    /// An attempt is gone, and this much of its time was never reported.
    pub fn note_lost(&mut self, unreported: Duration) {
        *self.reported_us.entry(Wait::Recovery).or_default() += unreported.as_micros() as u64;
    }

    pub fn waits(&self, now: Time) -> Waits {
        let mut ended = self.clone();
        ended.turn_to(now, Activity::Over);
        *ended.spent.entry(ended.latest).or_default() += ended.undivided;
        // Rounding the running total keeps the sum exact.
        let (mut waits, mut total) = (Waits::default(), Duration::ZERO);
        for (cause, time) in ended.spent {
            *waits.of(cause) = ((total + time).as_millis() - total.as_millis()) as u64;
            total += time;
        }
        waits
    }

    /// What it waits for now, if anything.
    pub fn cause(&self) -> Option<Wait> {
        let cause = match self.activity {
            Activity::Waiting(cause) => cause,
            Activity::Running { held_back } if held_back > 0.5 => Wait::Slots,
            Activity::Running { .. } => self.latest,
            Activity::Over => return None,
        };
        (cause != Wait::Computing).then_some(cause)
    }

    fn divide(&mut self) {
        let all_us: u64 = self.reported_us.values().sum();
        // A query may have as many attempts queued behind its own as it has started, and those wait for what these do.
        let weight = |&(&cause, &us): &(&Wait, &u64)| if cause == Wait::Slots { us / 2 } else { us };
        let Some((&most, _)) = self.reported_us.iter().max_by_key(weight).filter(|_| all_us > 0) else {
            return;
        };
        let whole = self.undivided;
        for (cause, us) in std::mem::take(&mut self.reported_us) {
            let part = whole.mul_f64(us as f64 / all_us as f64).min(self.undivided);
            *self.spent.entry(cause).or_default() += part;
            self.undivided -= part;
        }
        self.latest = most;
    }
}
