//! The faults that are in force, and how much the world has been disturbed.

use std::ops::Range;
use std::time::Duration;

use holdfast_protocol::{ErrorCode, Failure, QueryError};
use holdfast_scheduler::Time;

use crate::faults::Fault;
use crate::moments::Moment;
use crate::random::Random;

/// After a fault is over: until a death has been declared, or a link has been dialled again.
const AFTERMATH: Duration = Duration::from_secs(11);

#[derive(Debug)]
pub struct Mischief {
    pub random: Random,
    /// The only faults are either illnesses or poison tasks.
    pub is_single_kind: bool,
    pub flaky_until: Time,
    pub ambush_until: Time,
    pub lying_in_wait: Vec<(Moment, Vec<Fault>)>,
    /// Until then an owner may be wrong about a worker that is alive, through no fault of its own.
    pub confusing_until: Time,
    confusing_since: Time,
    /// When the last fault ends, or the last replacement comes.
    pub disturbed_until: Time,
    /// Since when every worker is gone or has a notice.
    pub no_workers_since: Option<Time>,
    /// The latest such time that is over, until a worker links to a coordinator.
    pub last_gap: Option<Range<Time>>,
    /// Since when every coordinator is cut off from the store and the catalog.
    pub all_cut_off_since: Option<Time>,
}

impl Mischief {
    pub fn new(random: Random) -> Self {
        let (flaky_until, ambush_until, lying_in_wait) = Default::default();
        let (confusing_until, confusing_since, disturbed_until, no_workers_since) = Default::default();
        Self {
            random,
            is_single_kind: false,
            flaky_until,
            ambush_until,
            lying_in_wait,
            confusing_until,
            confusing_since,
            disturbed_until,
            no_workers_since,
            last_gap: None,
            all_cut_off_since: None,
        }
    }

    pub fn disturb(&mut self, now: Time, lasts: Duration) {
        self.disturbed_until = self.disturbed_until.max(now + lasts);
    }

    pub fn confuse(&mut self, now: Time, until: Time) {
        if now > self.confusing_until + AFTERMATH {
            self.confusing_since = now;
        }
        self.confusing_until = self.confusing_until.max(until);
    }

    /// The length of the latest spell of pauses, cuts and lossy links.
    pub fn confusion(&self) -> Duration {
        self.confusing_until - self.confusing_since
    }

    pub fn task_failure(&mut self, now: Time) -> Option<Failure> {
        let error = |code| QueryError::new(code, "injected");
        (now < self.flaky_until && self.random.chance(0.05)).then(|| match self.random.within(0..6) {
            0 => Failure::Crashed(error(ErrorCode::Internal)),
            1 => Failure::OutOfMemory(error(ErrorCode::OutOfMemory)),
            2 | 3 => Failure::Transient(error(ErrorCode::DiskFull)),
            _ => Failure::Returned,
        })
    }

    pub fn task_delay(&mut self, now: Time) -> Duration {
        let dawdles = now < self.flaky_until && self.random.chance(0.05);
        if dawdles { self.random.seconds(1.0..30.0) } else { Duration::ZERO }
    }
}
