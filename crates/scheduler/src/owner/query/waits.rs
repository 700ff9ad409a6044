//! Keeps in the log how long a query has waited, so that its waits end although none of its owners lasts as long.

use std::time::Duration;

use holdfast_protocol::{Entry, Epoch, Waited};

use super::writer::Writer;
use crate::Time;

/// A shorter wait is not worth a record, since thousands of queries may be waiting alike,
const LEAST_GROWTH: Duration = Duration::from_secs(10);
/// unless the query has been taken over so often.
pub(super) const MANY_TAKEOVERS: u32 = 2;
const LEAST_GROWTH_UNDER_TAKEOVERS: Duration = Duration::from_secs(1);
/// Nor is one that is less than this part of the time that its owner has lasted, which keeps the log short.
const PARTS_OF_TENURE: u32 = 8;
/// But a wait that has ended must not be held against the query for much.
const MOST_OVERSTATED: Duration = Duration::from_secs(1);

/// What the log says, and since when this owner has had the query.
#[derive(Debug)]
pub(super) struct RecordedWaits {
    waited: Waited,
    owned_since: Time,
    least_growth: Duration,
}

impl RecordedWaits {
    pub fn new(now: Time, waited: Waited, epoch: Epoch) -> Self {
        let least_growth =
            if epoch.takeovers() >= MANY_TAKEOVERS { LEAST_GROWTH_UNDER_TAKEOVERS } else { LEAST_GROWTH };
        Self { waited, owned_since: now, least_growth }
    }

    /// Adds the waits to the next record if they have changed enough, and then returns its position.
    pub fn record(&mut self, now: Time, waited: Waited, writer: &mut Writer) -> Option<u32> {
        let least_growth = self.least_growth.max((now - self.owned_since) / PARTS_OF_TENURE);
        let has_changed = times(waited)
            .into_iter()
            .zip(times(self.waited))
            .any(|(time, recorded)| time >= recorded + least_growth || time + MOST_OVERSTATED <= recorded);
        has_changed.then(|| {
            self.waited = waited;
            writer.push(Entry::Waited(waited))
        })
    }
}

fn times(Waited { stalled_ms, without_workers_ms, committing_ms, put_off_ms }: Waited) -> [Duration; 4] {
    [stalled_ms, without_workers_ms, committing_ms, put_off_ms].map(Duration::from_millis)
}
