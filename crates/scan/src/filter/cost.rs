//! What a filter has been measured to cost, and how many rows it drops.

use std::time::Duration;

/// Fewer rows than this say little about the share that passes, and their time is mostly the overhead of a call.
pub const LEAST_MEASURED_ROWS: usize = 256;

/// A thread that was preempted measures far too much, so one measurement raises the cost by at most this factor.
const MOST_RISE: f64 = 1.5;

#[derive(Clone, Copy, Debug)]
pub struct Cost {
    row_ns: f64,
    dropped_share: f64,
}

impl Cost {
    /// Adds a measurement to what is `known`. Recent ones count most, since rows may be clustered.
    pub fn observe(known: &mut Option<Self>, rows: usize, passed: usize, time: Duration) {
        if rows < LEAST_MEASURED_ROWS {
            return;
        }
        let (row_ns, dropped_share) = (time.as_nanos() as f64 / rows as f64, 1. - passed as f64 / rows as f64);
        *known = Some(known.map_or(Self { row_ns, dropped_share }, |old| Self {
            row_ns: row_ns.min(old.row_ns.max(0.01) * MOST_RISE),
            dropped_share: f64::midpoint(old.dropped_share, dropped_share),
        }));
    }

    /// The time for each row that is dropped. Independent filters cost least together in ascending order of this.
    pub fn rank(self) -> f64 {
        self.row_ns / self.dropped_share.max(1e-6)
    }
}
