//! How fast a worker's cores and links are, as the work that it does shows them.
//!
//! Every figure is a multiple of the fleet's median, so a fleet that is busy or slow everywhere has no slow worker. A figure
//! starts at 1, and returns there when the measurements behind it have grown old.

use std::time::Duration;

use holdfast_protocol::{LinkRates, Measurements, Transfer};

/// A gauge follows about this many seconds of measurement, so a resource that stalls soon looks slow.
const MEMORY_S: f64 = 2.0;
/// A gauge starts at the expected rate, with the weight of this many seconds of measurement.
const PRIOR_S: f64 = 0.2;
/// What workers have measured fades within about this many seconds. They measure again whenever they work.
const FADES_IN_S: f64 = 5.0;
/// Comparisons within a stage are rarer, and last longer.
const COMPARISON_FADES_IN_S: f64 = 60.0;
/// A gauge with fewer seconds has no say in the median.
const LEAST_FOR_MEDIAN_S: f64 = 0.001;
/// A resource that seems slower than this is examined.
const DOUBTED_UNDER: f64 = 0.5;
/// So are cores that get under this share of their time, in case all do.
const STARVED_UNDER: f64 = 0.125;
const SLOWEST: f64 = 0.001;
const FASTEST: f64 = 4.0;

/// A worker's speeds, as multiples of the fleet's median.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Speed {
    /// The speed of one of its cores.
    pub cpu: f64,
    pub sending: f64,
    /// The speed at which it receives from peers and from the store.
    pub receiving: f64,
}

impl Default for Speed {
    fn default() -> Self {
        Self { cpu: 1.0, sending: 1.0, receiving: 1.0 }
    }
}

impl Speed {
    pub(super) fn least(self) -> f64 {
        self.cpu.min(self.sending).min(self.receiving)
    }

    /// Returns these speeds, but for the resources that examinations have `found` slow.
    pub(super) fn at_most(self, found: Self) -> Self {
        let limit = |own: f64, found: f64| if found < 1.0 { own.min(found).max(SLOWEST) } else { own };
        Self {
            cpu: limit(self.cpu, found.cpu),
            sending: limit(self.sending, found.sending),
            receiving: limit(self.receiving, found.receiving),
        }
    }
}

/// What a resource has lately delivered, and the seconds for which it was waited for.
#[derive(Clone, Copy, Debug, Default)]
struct Gauge {
    amount: f64,
    seconds: f64,
}

impl Gauge {
    fn add(&mut self, amount: f64, seconds: f64) {
        (self.amount, self.seconds) = (self.amount + amount, self.seconds + seconds);
        self.fade(seconds, MEMORY_S);
    }

    fn fade(&mut self, seconds: f64, memory_s: f64) {
        let kept = memory_s / (memory_s + seconds);
        (self.amount, self.seconds) = (self.amount * kept, self.seconds * kept);
    }

    /// Returns its rate as a multiple of `usual`.
    fn relative(self, usual: f64) -> f64 {
        let prior_s = PRIOR_S * (1.0 - self.seconds / MEMORY_S).max(0.0);
        (self.amount / usual + prior_s) / (self.seconds + prior_s)
    }
}

/// The measurements of one worker.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gauges {
    /// CPU seconds, for the time in which attempts held a core. It shows a quota or a neighbour.
    cpu_share: Gauge,
    /// The CPU seconds that its tasks usually take, for those that they took here. It shows a slow processor.
    processor: Gauge,
    /// Bytes, for the time that its readers waited.
    sending: Gauge,
    /// Bytes, for the time that it waited for peers.
    fetching: Gauge,
    /// The seconds that its tasks' bytes usually take from the store, for those that they took here.
    store: Gauge,
    /// The bytes that it has sent and fetched, for the time that has passed. Many users of one link each get little, though
    /// the link delivers much.
    traffic: [Gauge; 2],
}

impl Gauges {
    pub fn note_own(&mut self, own: &Measurements) {
        self.cpu_share.add(own.cpu_us.min(own.held_us) as f64 / 1e6, own.held_us as f64 / 1e6);
        self.fetching.add(own.fetched.bytes as f64, own.fetched.us as f64 / 1e6);
        self.traffic[0].amount += own.sent_bytes as f64;
        self.traffic[1].amount += own.fetched.bytes as f64;
    }

    pub fn note_sent(&mut self, transfer: Transfer) {
        self.sending.add(transfer.bytes as f64, transfer.us as f64 / 1e6);
    }

    pub fn note_task_cpu(&mut self, usual: Duration, took: Duration) {
        self.processor.add(usual.as_secs_f64(), took.as_secs_f64());
    }

    pub fn note_store_wait(&mut self, usual: Duration, took: Duration) {
        self.store.add(usual.as_secs_f64(), took.as_secs_f64());
    }

    pub fn fade(&mut self, passed: Duration) {
        for gauge in [&mut self.cpu_share, &mut self.sending, &mut self.fetching] {
            gauge.fade(passed.as_secs_f64(), FADES_IN_S);
        }
        self.traffic.iter_mut().for_each(|gauge| gauge.add(0.0, passed.as_secs_f64()));
        for gauge in [&mut self.processor, &mut self.store] {
            gauge.fade(passed.as_secs_f64(), COMPARISON_FADES_IN_S);
        }
    }

    /// Returns what its link has lately carried, but for its tasks' use of the store.
    pub(super) fn traffic(&self) -> LinkRates {
        let [sending, receiving] = self.traffic.map(|it| (it.amount / (it.seconds + PRIOR_S)) as u64);
        LinkRates { sending, receiving }
    }

    /// Returns the CPU time that its attempts have lately got on their cores, in percent, if they have run long enough to tell.
    pub(super) fn cpu_percent(&self) -> Option<u8> {
        let Gauge { amount, seconds } = self.cpu_share;
        (seconds >= PRIOR_S).then(|| (100.0 * amount / seconds).round() as u8)
    }

    /// Whether its attempts get much less CPU time on their cores than others' do.
    pub fn lacks_cpu(&self, usual: &Medians) -> bool {
        self.cpu_share.relative(usual.cpu_share) < DOUBTED_UNDER
    }

    /// Whether its speed should be examined. A slow processor is no cause, as no probe would show it.
    pub fn seem_slow(&self, usual: &Medians) -> bool {
        let Speed { sending, receiving, .. } = self.speed(usual);
        self.lacks_cpu(usual) || self.cpu_share.relative(1.0) < STARVED_UNDER || sending.min(receiving) < DOUBTED_UNDER
    }

    pub(super) fn speed(&self, usual: &Medians) -> Speed {
        let served = self.traffic().sending as f64 / usual.sending;
        let receiving = Gauge {
            amount: self.fetching.amount / usual.fetching + self.store.amount,
            seconds: self.fetching.seconds + self.store.seconds,
        };
        let [cpu, sending, receiving] = [
            self.cpu_share.relative(usual.cpu_share) * self.processor.relative(1.0),
            self.sending.relative(usual.sending).max(served),
            receiving.relative(1.0),
        ]
        .map(|speed| speed.clamp(SLOWEST, FASTEST));
        Speed { cpu, sending, receiving }
    }
}

/// The fleet's median rates.
#[derive(Clone, Copy, Debug)]
pub struct Medians {
    cpu_share: f64,
    /// In bytes a second.
    pub sending: f64,
    fetching: f64,
}

impl Default for Medians {
    fn default() -> Self {
        Self { cpu_share: 1.0, sending: 125e6, fetching: 125e6 }
    }
}

impl Medians {
    /// Returns the CPU time that most workers' attempts get on their cores, in percent.
    pub fn cpu_percent(&self) -> u8 {
        (100.0 * self.cpu_share).round() as u8
    }

    /// A median that nobody has lately measured stays as it was.
    pub fn update<'a>(&mut self, workers: impl Iterator<Item = &'a Gauges> + Clone) {
        let median = |gauge: fn(&Gauges) -> Gauge| {
            let measured = workers.clone().map(gauge).filter(|it| it.seconds >= LEAST_FOR_MEDIAN_S && it.amount > 0.0);
            median(measured.map(|it| it.amount / it.seconds))
        };
        self.cpu_share = median(|it| it.cpu_share).unwrap_or(self.cpu_share);
        self.sending = median(|it| it.sending).unwrap_or(self.sending);
        self.fetching = median(|it| it.fetching).unwrap_or(self.fetching);
    }
}

/// Of two in the middle, returns the higher.
pub fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    let middle = values.len().checked_sub(1)?.div_ceil(2);
    Some(*values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    /// Returns the speeds of five workers, each of which is measured for some seconds.
    fn speeds(measure: impl Fn(usize, &mut Gauges)) -> [Speed; 5] {
        let (mut fleet, mut usual) = ([Gauges::default(); 5], Medians::default());
        (0..50).for_each(|n| measure(n % 5, &mut fleet[n % 5]));
        usual.update(fleet.iter());
        fleet.map(|gauges| gauges.speed(&usual))
    }

    #[test]
    fn a_worker_is_slow_only_beside_the_others() {
        let with = |percent: [u64; 5]| {
            let own = |n: usize| Measurements { held_us: 500_000, cpu_us: 5000 * percent[n], ..Default::default() };
            speeds(|n, gauges| gauges.note_own(&own(n))).map(|it| (it.cpu * 10.0).round())
        };
        assert_eq!(with([30, 100, 100, 100, 100]), [3.0, 10.0, 10.0, 10.0, 10.0]);
        assert_eq!(with([30; 5]), [10.0; 5]);
    }

    #[test]
    fn a_holder_with_many_readers_is_not_taken_for_one_on_a_thin_link() {
        let [thin, popular, ..] = speeds(|n, gauges| {
            let (each_mb, readers) = [(1, 5), (1, 50), (50, 1), (50, 1), (50, 1)][n];
            (0..readers).for_each(|_| gauges.note_sent(Transfer { bytes: each_mb * MB, us: 500_000 }));
            gauges.note_own(&Measurements { sent_bytes: each_mb * readers * MB, ..Default::default() });
            gauges.fade(Duration::from_millis(500));
        });
        assert!(thin.sending < 0.15 && popular.sending > 0.6, "{thin:?} {popular:?}");
    }

    #[test]
    fn old_measurements_fade() {
        let (mut gauges, usual) = (Gauges::default(), Medians::default());
        (0..4).for_each(|_| gauges.note_sent(Transfer { bytes: MB, us: 1_000_000 }));
        assert!(gauges.speed(&usual).sending < 0.1);
        (0..30).for_each(|_| gauges.fade(Duration::from_secs(1)));
        assert!(gauges.speed(&usual).sending > 0.9);
    }
}
