//! What the fleet can do: now, and once the workers that can still come are there. Refusals and scaling both go by it.
//!
//! A slot is taken to do a second of work each second. Only a saturated fleet can show otherwise, and it then does so
//! whatever is short: cores, memory or the store. An outage shows nothing, and leaves every estimate as it was.

use std::collections::VecDeque;
use std::time::Duration;

use super::Settings;

/// The rest is room for recovery and for the next burst. Long queries get no such room, since they give way.
const BUSY_SHARE: f64 = 0.6;
/// A burst gets this many times the root of its load besides, as in square-root staffing: the smaller, the less even it is.
const BURST_MARGIN: f64 = 8.0;
/// Queued work is to be cleared in this part of the time that a new worker takes to come: a minute by default.
const CLEAR_WITHIN_STARTS: f64 = 2.0 / 3.0;
/// What a query has beyond the work of a short one, on the largest fleet, may take this many times as long. Machines
/// that were bought to end it in a minute would spend longer starting and waiting to be removed than working.
const BULK_PATIENCE: u64 = 4;
/// The cores to keep fall by this part each second while fewer are wanted, so that data does not move with every lull.
const KEPT_STEP: f64 = 0.03;
/// Light load is packed on no less than this part of the fleet.
const LEAST_KEPT_SHARE: f64 = 0.25;
/// The load is a mean over this part of that time, since that of one second swings widely.
const MEAN_OF_STARTS: f64 = 1.0 / 3.0;
/// A queue counts once it has stood for so many seconds, and if it holds as many seconds of work.
const STANDING_SECONDS: u32 = 3;
/// What each second counts for in the mean of what a slot does, once the first seconds of a queue have passed.
const LEAST_STEP: f64 = 0.1;
/// Slots that do less than this are held up by something that more of them will not mend.
const LEAST_EFFICIENCY: f64 = 0.25;
/// What a worker is taken to have until this coordinator has seen one.
const USUAL_SLOTS: f64 = 8.0;

/// The fleet and the work of all coordinators in one second. Work is in seconds of one core.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sample {
    /// Those that take tasks, so not those with a notice.
    pub workers: u32,
    pub slots: u32,
    pub attempts: u32,
    pub store_is_limit: bool,
    /// Queries wait for the store, and no worker gets a byte from it.
    pub store_is_silent: bool,
    pub served: f64,
    /// The long lane's part of that.
    pub served_long: f64,
    /// Each counts as a core even while it waits for a shuffle. Its worker's link is then at work, and must stay.
    pub long_attempts: f64,
    pub refused: f64,
    pub backlog: f64,
    /// The work that new workers would be for. See [`Capacity::urgent_us`].
    pub urgent: f64,
    /// The work each second of a burst that is about to come.
    pub foreseen: f64,
}

#[derive(Debug, Default)]
pub(super) struct Capacity {
    latest: Sample,
    /// When there last were workers.
    slots_per_worker: Option<f64>,
    /// How much less than a second of work a slot does each second. It is negative if slots do more.
    shortfall: f64,
    /// The most slots that the fleet has had lately, and how many seconds ago. Lost workers are replaced.
    peak: (u32, u32),
    /// For how many seconds work has been queuing for workers.
    saturated_s: u32,
    /// How much longer the fleet may take to catch up after an outage.
    grace_s: u32,
    /// For each of the latest seconds, the short lanes' work that was served or refused, and the long lane's.
    load: VecDeque<(f64, f64)>,
    /// The most cores that have been wanted lately.
    kept: f64,
    /// For how many seconds the fleet has had more than that, and has not shrunk.
    surplus_s: u32,
}

impl Capacity {
    /// Call once a second.
    pub fn observe(&mut self, sample: Sample, settings: &Settings) {
        let Sample { workers, slots, served, backlog, .. } = sample;
        let stall_s = settings.stall_timeout.as_secs() as u32;
        let has_surplus = f64::from(slots) > self.kept && slots >= self.latest.slots;
        self.surplus_s = if has_surplus || self.surplus_s >= stall_s { self.surplus_s + 1 } else { 0 };
        self.latest = sample;
        self.peak =
            if slots >= self.peak.0 || self.peak.1 >= stall_s { (slots, 0) } else { (self.peak.0, self.peak.1 + 1) };
        if workers > 0 {
            self.slots_per_worker = Some(f64::from(slots) / f64::from(workers));
        }
        if backlog > 0.0 && (slots == 0 || served == 0.0 || (sample.store_is_silent && served < self.rate() / 2.0)) {
            self.grace_s = (self.grace_s + 1).min(stall_s);
            return;
        }
        let has_queue = backlog > served * f64::from(STANDING_SECONDS);
        self.grace_s = if has_queue { self.grace_s.saturating_sub(1) } else { 0 };
        // New queries whose bytes say nothing of their work are hardly in the backlog, but they are in the urgent work.
        let has_queue = has_queue || sample.urgent > served * f64::from(STANDING_SECONDS);
        // While a slot is free, what is left of a query waits for its own earlier stages and not for a worker.
        let is_saturated = slots > 0 && has_queue && (sample.attempts >= slots || sample.store_is_limit);
        self.saturated_s = if is_saturated { self.saturated_s + 1 } else { 0 };
        // The fleet was not full for the whole of the first second. Without a queue, the estimate fades.
        let (shortfall, step) = match self.saturated_s {
            0 | 1 => (0.0, LEAST_STEP),
            seconds => (1.0 - served / f64::from(slots), LEAST_STEP.max(2.0 / f64::from(seconds + 3))),
        };
        self.shortfall += (shortfall - self.shortfall) * step;
        let long = sample.served_long.max(sample.long_attempts).min(slots.into());
        self.load.push_front((served - sample.served_long + sample.refused, long));
        self.load.truncate(seconds_of(MEAN_OF_STARTS, settings) as usize);
        self.kept = self.wanted_cores(settings).max(self.kept * (1.0 - KEPT_STEP));
        if self.kept >= f64::from(slots) {
            self.surplus_s = 0;
        }
    }

    /// The part of the fleet that an autoscaler will keep. One that leaves a surplus for the stall timeout is at its least.
    pub fn kept_share(&self, settings: &Settings) -> f64 {
        let will_shrink = settings.max_workers > 0 && u64::from(self.surplus_s) < settings.stall_timeout.as_secs();
        if will_shrink { (self.kept / f64::from(self.latest.slots.max(1))).clamp(LEAST_KEPT_SHARE, 1.0) } else { 1.0 }
    }

    /// How much of the work that one query has left is to be done within a minute.
    pub fn urgent_us(&self, work_us: u64, settings: &Settings) -> u64 {
        let most_slots = f64::from(settings.max_workers) * self.slots_per_worker();
        let short_us = (most_slots * settings.long_after.as_micros() as f64) as u64;
        let bulk_us = if settings.max_workers > 0 { work_us.saturating_sub(short_us) } else { 0 };
        work_us - bulk_us + bulk_us / BULK_PATIENCE
    }

    /// Takes in workers that have come since the last sample, so that a fleet which has just woken is not taken for empty.
    pub fn note_slots(&mut self, slots: u32) {
        self.latest.slots = self.latest.slots.max(slots);
        if slots > self.peak.0 {
            self.peak = (slots, 0);
        }
    }

    /// Whether there is an outage, or the fleet is catching up after one. It gets as long for that as the outage lasted.
    pub fn is_recovering(&self) -> bool {
        self.grace_s >= STANDING_SECONDS || self.latest.slots == 0
    }

    /// The work that the fleet can do each second.
    pub fn rate(&self) -> f64 {
        f64::from(self.latest.slots) * (1.0 - self.shortfall)
    }

    /// The same with the workers that can still come. Those that have not come within the stall timeout no longer count.
    pub fn expected_rate(&self, settings: &Settings) -> f64 {
        let may_grow = u64::from(self.saturated_s) < settings.stall_timeout.as_secs();
        let most_slots = if may_grow { f64::from(settings.max_workers) * self.slots_per_worker() } else { 0.0 };
        if self.latest.store_is_limit {
            self.rate()
        } else {
            most_slots.max(self.peak.0.into()) * (1.0 - self.shortfall)
        }
    }

    /// What is likely of a wait that was calculated at today's rate. A slowdown may be the start of an outage, which ends
    /// all at once. So it is expected to last as long again as it has, and at least `least`.
    pub fn likely_wait(&self, wait: Duration, least: Duration) -> Duration {
        let at_full_speed = wait.mul_f64((1.0 - self.shortfall).clamp(0.0, 1.0));
        wait.min(at_full_speed + Duration::from_secs(self.saturated_s.into()).max(least))
    }

    /// It follows a queue within seconds, and the load within half a minute.
    pub fn wanted_cores(&self, settings: &Settings) -> f64 {
        let Sample { slots, urgent, foreseen, store_is_limit, .. } = self.latest;
        // More workers would only wait for the store, and fewer might not keep it busy.
        if store_is_limit && slots > 0 {
            return slots.into();
        }
        let queued = if slots == 0 || self.saturated_s >= STANDING_SECONDS { urgent } else { 0.0 };
        let mean =
            |of: fn(&(f64, f64)) -> f64| self.load.iter().map(of).sum::<f64>() / seconds_of(MEAN_OF_STARTS, settings);
        let (short, long) = (mean(|it| it.0), mean(|it| it.1));
        let work = (short + foreseen) / BUSY_SHARE
            + BURST_MARGIN * foreseen.sqrt()
            + long.max(queued / seconds_of(CLEAR_WITHIN_STARTS, settings));
        work / (1.0 - self.shortfall).clamp(LEAST_EFFICIENCY, 1.0)
    }

    pub fn slots_per_worker(&self) -> f64 {
        self.slots_per_worker.unwrap_or(USUAL_SLOTS)
    }
}

fn seconds_of(starts: f64, settings: &Settings) -> f64 {
    (settings.worker_start.as_secs_f64() * starts).round().max(STANDING_SECONDS.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The wanted workers after each of these seconds.
    fn signal(seconds: impl IntoIterator<Item = Sample>) -> Vec<u32> {
        let mut capacity = Capacity::default();
        let wanted = |sample: Sample| {
            capacity.observe(Sample { urgent: sample.backlog, ..sample }, &Settings::default());
            (capacity.wanted_cores(&Settings::default()) / capacity.slots_per_worker()).ceil() as u32
        };
        seconds.into_iter().map(wanted).collect()
    }

    #[test]
    fn the_first_worker_counts_before_the_next_sample() {
        let (mut capacity, settings) = (Capacity::default(), Settings::default());
        capacity.observe(Sample::default(), &settings);
        assert!(capacity.is_recovering());
        capacity.note_slots(4);
        assert_eq!((capacity.is_recovering(), capacity.expected_rate(&settings)), (false, 4.0));
    }

    #[test]
    fn a_slowdown_is_expected_to_last_as_long_as_it_has() {
        let wait_after = |served: f64, seconds: usize| {
            let (mut capacity, sample) = (Capacity::default(), Sample { attempts: 80, served, ..steady() });
            (0..seconds).for_each(|_| capacity.observe(sample, &Settings::default()));
            let wait = Duration::from_secs_f64(sample.backlog / capacity.rate());
            capacity.likely_wait(wait, Duration::from_secs(30)).as_secs_f64().round()
        };
        // The backlog is a minute's work at full speed, and 20 minutes' at a twentieth of it.
        assert_eq!([wait_after(40.0, 20), wait_after(2.0, 20), wait_after(2.0, 200)], [60.0, 90.0, 260.0]);
        assert_eq!(wait_after(20.0, 200), 120.0);
    }

    #[test]
    fn a_queue_without_slots_says_nothing_of_the_rate() {
        let mut capacity = Capacity::default();
        for sample in [Sample { urgent: 5.0, ..Sample::default() }; 3].into_iter().chain([steady()]) {
            capacity.observe(sample, &Settings::default());
        }
        assert_eq!(capacity.rate(), 40.0);
    }

    fn steady() -> Sample {
        Sample { workers: 10, slots: 40, attempts: 24, served: 23.9, backlog: 2400.0, ..Sample::default() }
    }

    #[test]
    fn it_follows_queued_and_refused_work_unless_more_workers_would_not_help() {
        let idle = Sample { workers: 10, slots: 40, ..Sample::default() };
        let full = Sample { attempts: 80, served: 40.0, ..steady() };
        let loads = [idle, steady(), full, Sample { refused: 48.0, ..full }, Sample { store_is_limit: true, ..full }];
        assert_eq!(loads.map(|sample| signal([sample; 30])[29]), [0, 10, 27, 47, 10]);
    }

    #[test]
    fn it_is_steady_when_only_single_seconds_differ_and_follows_a_queue_that_stands() {
        let full = Sample { attempts: 80, served: 40.0, ..steady() };
        let lull = Sample { served: 0.0, backlog: 0.0, ..steady() };
        let uneven = [lull, lull, Sample { served: 3.0 * 23.9, ..full }];
        assert_eq!(signal(uneven.repeat(20))[30..], [10; 30]);
        assert_eq!(signal([steady(); 30].into_iter().chain([full; 3]))[30..], [11, 11, 21]);
    }

    #[test]
    fn long_queries_get_no_spare_room_and_the_bulk_of_one_may_wait() {
        assert_eq!(signal([Sample { served_long: 23.9, ..steady() }; 30])[29], 6);
        let settings = Settings { max_workers: 10, ..Settings::default() };
        let urgent = |seconds: u64| Capacity::default().urgent_us(seconds * 1_000_000, &settings) / 1_000_000;
        assert_eq!([30, 400, 4400].map(urgent), [30, 400, 1400]);
    }

    #[test]
    fn without_workers_it_asks_for_the_earlier_load_and_the_backlog() {
        let gone = Sample { backlog: 4800.0, ..Sample::default() };
        assert_eq!(signal([steady(); 30].into_iter().chain([gone; 60]))[30..], [30; 60]);
        assert_eq!(signal([gone]), [10]);
    }
}
