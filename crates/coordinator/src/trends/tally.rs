//! What is known of one stretch of time, in a form that adds up to a longer one.

use holdfast_protocol::Class;
use serde::Serialize;

use super::latencies::Latencies;
use crate::bill::Prices;

macro_rules! summable {
    ($(#[$about:meta])* $name:ident of $type:ty { $($(#[$doc:meta])* $field:ident,)* }) => {
        $(#[$about])*
        #[derive(Clone, Copy, Debug, Default, Serialize)]
        pub struct $name { $($(#[$doc])* pub $field: $type,)* }

        impl $name {
            pub fn zip(self, other: Self, combine: impl Fn($type, $type) -> $type) -> Self {
                Self { $($field: combine(self.$field, other.$field),)* }
            }
        }
    };
}

summable! {
    /// What has a value at each moment. All but the last are of the whole fleet.
    Levels of f64 {
        /// Those that take tasks.
        workers,
        wanted_workers,
        slots,
        busy_slots,
        /// Also those of workers that are draining, silent or set aside.
        paid_slots,
        /// Those of them on machines that are paid for on demand.
        on_demand_slots,
        /// Sent to a worker that has no slot free for them.
        waiting_tasks,
        dashboard_backlog_s,
        adhoc_backlog_s,
        long_backlog_s,
        saved_bytes_per_s,
        /// The part of it that is from workers with a notice.
        drained_bytes_per_s,
        unsaved_bytes,
        store_bytes_per_s,
        /// 1 while most workers are waiting for the store to give more.
        store_is_limit,
        /// 1 while the store fails all the workers that were asked to try it.
        store_is_failing,
        /// Queued or running, of those that this coordinator owns.
        live_queries,
    }
}

summable! {
    /// What happens so many times.
    Counts of u64 {
        notices,
        /// Workers that went without saying goodbye.
        losses,
        /// The rest are this coordinator's own: its requests to the store, its queries, and submissions to it.
        store_failures,
        failed,
        refused,
    }
}

#[derive(Clone, Debug, Default)]
pub struct Tally {
    seconds: f64,
    /// Each level times the seconds for which it held.
    integrals: Levels,
    pub counts: Counts,
    /// Of complete queries, by class.
    pub latencies: [Latencies; 2],
}

/// A tally as clients see it.
#[derive(Debug, Serialize)]
pub struct Figures {
    observed_seconds: f64,
    #[serde(flatten)]
    means: Option<Levels>,
    #[serde(flatten)]
    counts: Counts,
    dashboard: ClassFigures,
    adhoc: ClassFigures,
    cost: f64,
    cost_on_demand: f64,
}

#[derive(Debug, Serialize)]
struct ClassFigures {
    complete: u64,
    p95_ms: Option<u64>,
}

impl Tally {
    pub fn lasting(seconds: f64, levels: Levels) -> Self {
        Self { seconds, integrals: levels.zip(levels, |level, _| level * seconds), ..Self::default() }
    }

    pub fn add(&mut self, other: &Self) {
        self.seconds += other.seconds;
        self.integrals = self.integrals.zip(other.integrals, |a, b| a + b);
        self.counts = self.counts.zip(other.counts, |a, b| a + b);
        self.latencies.iter_mut().zip(&other.latencies).for_each(|(mine, theirs)| mine.add(theirs));
    }

    pub fn figures(&self, prices: &Prices) -> Figures {
        let mean = |integral: f64, _| (integral / self.seconds * 100.0).round() / 100.0;
        let of = |class: Class| {
            let latencies = &self.latencies[class as usize];
            ClassFigures { complete: latencies.count(), p95_ms: latencies.p95_ms() }
        };
        let core_hours = self.integrals.paid_slots / 3600.0;
        Figures {
            observed_seconds: self.seconds,
            means: (self.seconds > 0.0).then(|| self.integrals.zip(self.integrals, mean)),
            counts: self.counts,
            dashboard: of(Class::Dashboard),
            adhoc: of(Class::Adhoc),
            cost: core_hours * prices.price_per_core_hour + prices.surcharge(self.integrals.on_demand_slots / 3600.0),
            cost_on_demand: core_hours * prices.price_per_core_hour_on_demand,
        }
    }
}
