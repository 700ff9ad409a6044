//! Whether the probes of a worker's cores and link show it to be slow, beside those of a panel.

use holdfast_protocol::{Findings, LinkRates, Sickness, Symptom};

use super::speeds::{Speed, median};

/// Cores are slow under this share of the others' CPU time,
const SLOW_CPU: f64 = 0.5;
/// or under this one if the others are themselves short of it, since workers on crowded machines differ more by chance.
/// That does not hold for one whose work has shown the same over seconds.
const SLOW_CPU_IF_CROWDED: f64 = 0.25;
const CROWDED_PERCENT: f64 = 70.0;
const SLOW_LINK: f64 = 1.0 / 3.0;
/// A slow resource must reach this multiple of the threshold to be well, since a probe is short, and the next may be luckier.
const CURE_FACTOR: f64 = 2.0;
const MOST_FOR_CURE: f64 = 0.7;
/// A link that gives each core a gigabit a second keeps it busy, however much more the other links carry.
const ENOUGH_BYTES_PER_SLOT_S: f64 = 125e6;

/// What is known of a worker beside its probes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Record {
    /// Its speeds as they were last found. Only a resource that was slow has to reach the threshold of a cure.
    pub found: Speed,
    /// Its tasks have lately had under half of the CPU time that others' have.
    pub lacks_cpu: bool,
    /// What its probe alone got. A worker has little traffic to show while it is set aside, or while its large replies are
    /// under way. So a link is also well if its probe gets what the others' probes do.
    pub probe: Option<LinkRates>,
}

/// The medians of the last panel whose speed was measured.
#[derive(Clone, Copy, Debug)]
pub struct Usual {
    cpu_percent: f64,
    bytes_per_s: f64,
    /// The part of that which a probe gets beside their other traffic.
    spare_bytes_per_s: f64,
    slots: f64,
}

impl Default for Usual {
    fn default() -> Self {
        Self { cpu_percent: 100.0, bytes_per_s: f64::INFINITY, spare_bytes_per_s: f64::INFINITY, slots: 1.0 }
    }
}

impl Usual {
    /// Takes each panelist's findings, with its slots, and what their probes alone got of their links.
    pub fn update<'a>(&mut self, panel: impl Iterator<Item = (&'a Findings, u32)> + Clone, probes: &[LinkRates]) {
        let links: Vec<_> = panel.clone().filter_map(|(findings, _)| findings.link).collect();
        let cpu = median(panel.clone().filter_map(|(findings, _)| findings.speed_percent.map(f64::from)));
        self.cpu_percent = cpu.unwrap_or(self.cpu_percent).max(1.0);
        self.bytes_per_s = lower_median(&links).unwrap_or(self.bytes_per_s);
        self.spare_bytes_per_s = lower_median(probes).unwrap_or(self.spare_bytes_per_s);
        self.slots = median(panel.map(|(_, slots)| slots.into())).unwrap_or(self.slots);
    }

    /// Whether the panel itself got so little CPU time that each of its workers [`needs_comparison`].
    pub fn is_crowded(&self) -> bool {
        needs_comparison(self.cpu_percent as u8)
    }

    /// Returns the fault that all share, if the panel gets little CPU time.
    pub fn shared_fault(&self) -> Option<Sickness> {
        let message = format!("the workers get {}% of their cores' time", self.cpu_percent);
        (self.cpu_percent < 100.0 * SLOW_CPU_IF_CROWDED).then_some(Sickness { symptom: Symptom::Slow, message })
    }

    /// If the worker is slow, returns why, and its speeds. Those that are not slow count as 1.
    ///
    /// Until a panel's links have been measured, a link is judged by its cores alone, which only calls for a comparison. A panel
    /// of two cannot measure its links, so a round that `compares` with such a panel blames no link.
    pub fn judge(
        &self,
        findings: &Findings,
        slots: u32,
        compares: bool,
        Record { found, lacks_cpu, probe }: Record,
    ) -> Option<(Sickness, Speed)> {
        let if_under = |threshold: f64, was_slow: bool, speed: f64| {
            let threshold = if was_slow { MOST_FOR_CURE.min(threshold * CURE_FACTOR) } else { threshold };
            if speed < threshold { speed } else { 1.0 }
        };
        // A small machine may have a small link. A large one need not have a large link.
        let (slots, percent) = (f64::from(slots), findings.speed_percent.map_or(self.cpu_percent, f64::from));
        let due = |others: f64| (others * (slots / self.slots).min(1.0)).min(slots * ENOUGH_BYTES_PER_SLOT_S);
        let rates = findings.link.filter(|_| !compares || self.bytes_per_s.is_finite());
        let link = |own: fn(LinkRates) -> u64, found: f64| {
            let alone = probe.map_or(0.0, |probe| own(probe) as f64 / due(self.spare_bytes_per_s));
            let speed = |link| (own(link) as f64 / due(self.bytes_per_s)).max(alone);
            rates.map_or(1.0, |link| if_under(SLOW_LINK, found < 1.0, speed(link)))
        };
        let slow_cpu = if self.cpu_percent < CROWDED_PERCENT && !lacks_cpu { SLOW_CPU_IF_CROWDED } else { SLOW_CPU };
        let speed = Speed {
            cpu: if_under(slow_cpu, found.cpu < 1.0, percent / self.cpu_percent),
            sending: link(|it| it.sending, found.sending),
            receiving: link(|it| it.receiving, found.receiving),
        };
        let sickness = if speed.cpu < 1.0 {
            let message = format!("it gets {percent}% of its cores' time, where others get {}%", self.cpu_percent);
            Sickness { symptom: Symptom::Slow, message }
        } else {
            let LinkRates { sending, receiving } = findings.link.filter(|_| speed.least() < 1.0)?;
            let (verb, own) =
                if speed.sending < speed.receiving { ("sends", sending) } else { ("receives", receiving) };
            let (own, others) = (own as f64 / 1e6, self.bytes_per_s / 1e6);
            let message = format!("it {verb} {own:.1} MB/s, where others reach {others:.0}");
            Sickness { symptom: Symptom::Link, message }
        };
        Some((sickness, speed))
    }
}

/// Returns the lower of the two directions' medians, since a probe sends no faster than its partners receive.
fn lower_median(links: &[LinkRates]) -> Option<f64> {
    let of = |direction: fn(&LinkRates) -> u64| median(links.iter().map(|it| direction(it) as f64));
    Some(of(|it| it.sending)?.min(of(|it| it.receiving)?).max(1.0))
}

/// Whether so little CPU time may be slow beside what the others get now, whatever the last panel got.
pub fn needs_comparison(cpu_percent: u8) -> bool {
    f64::from(cpu_percent) < 100.0 * SLOW_CPU
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each worker has its CPU time in percent, its link in MB/s, and its slots. Returns the symptom of the first.
    fn symptom(workers: [(u8, u64, u32); 4], record: Record) -> Option<Symptom> {
        let fleet = workers.map(|(percent, mb, slots)| {
            let link = Some(LinkRates { sending: mb * 1_000_000, receiving: 1_000_000_000 });
            (Findings { speed_percent: Some(percent), link, ..Findings::default() }, slots)
        });
        let mut usual = Usual::default();
        let links: Vec<_> = fleet.iter().filter_map(|(findings, _)| findings.link).collect();
        usual.update(fleet.iter().map(|(findings, slots)| (findings, *slots)), &links);
        usual.judge(&fleet[0].0, fleet[0].1, true, record).map(|(sickness, _)| sickness.symptom)
    }

    #[test]
    fn cores_are_judged_against_the_others_and_more_leniently_on_crowded_machines() {
        let beside = |own, others, record| symptom([own, others, others, others].map(|it| (it, 1000, 4)), record);
        let (blank, slow) = (Record::default(), Some(Symptom::Slow));
        assert_eq!(beside(30, 100, blank), slow);
        let after = |cpu, sending| Record { found: Speed { cpu, sending, receiving: 1.0 }, ..blank };
        assert_eq!([beside(60, 100, blank), beside(60, 100, after(0.3, 1.0))], [None, slow]);
        assert_eq!(beside(60, 100, after(1.0, 0.1)), None, "only its link was slow");
        assert_eq!([beside(15, 40, blank), beside(15, 40, Record { lacks_cpu: true, ..blank })], [None, slow]);
        assert_eq!(beside(5, 6, blank), None);
    }

    #[test]
    fn only_the_direction_that_was_slow_has_to_reach_the_threshold_of_a_cure() {
        let half_as_fast = |sending, receiving| {
            let record = Record { found: Speed { cpu: 1.0, sending, receiving }, ..Record::default() };
            symptom([50, 100, 100, 100].map(|mb| (100, mb, 4)), record)
        };
        assert_eq!([half_as_fast(0.1, 1.0), half_as_fast(1.0, 0.1)], [Some(Symptom::Link), None]);
    }

    #[test]
    fn a_link_is_judged_against_the_others_and_by_the_size_of_its_machine() {
        let beside = |own: (u64, u32), others| {
            symptom([own, others, others, others].map(|(mb, slots)| (100, mb, slots)), Record::default())
        };
        assert_eq!(beside((6, 4), (1000, 4)), Some(Symptom::Link));
        assert_eq!(beside((6, 4), (7, 4)), None, "all links are thin");
        assert_eq!(beside((60, 2), (1000, 32)), None, "a small machine");
        assert_eq!(beside((200, 32), (200, 2)), None, "a large machine");
        assert_eq!(beside((500, 4), (5000, 4)), None, "enough for its cores");
    }
}
