//! The customer's traffic, and the ways in which its fleet is reclaimed.

use std::ops::Range;
use std::time::Duration;

use holdfast_protocol::{Class, Repeatability, Sink, StageId};

use crate::faults::{Fault, Harm, Victims};
use crate::model::network::Endpoint;
use crate::model::planner::{Pattern, Shape, StageShape, Work};
use crate::random::Random;
use crate::world::World;

const HOUR: Duration = Duration::from_secs(3600);
/// 9,000 a day, all within eight working hours.
const ADHOC_PER_HOUR: f64 = 1125.0;
const DASHBOARDS_PER_HOUR: u32 = 1200;
const SPLIT_BYTES: u64 = 250_000_000;

fn seconds(range: Range<u64>) -> Range<Duration> {
    Duration::from_secs(range.start)..Duration::from_secs(range.end)
}

/// Working hours, which keep 10,000 cores about 60% busy. The dashboards come at half past, so that
/// a short run meets them with the fleet already under load. A task of a join reads `join_bytes`, or more if that
/// would take over 2,000 tasks.
pub fn traffic(world: &mut World, random: &mut Random, lasts: Duration, join_bytes: u64) {
    let sizes = Sizes { scale: 1.0, join_bytes };
    adhoc(world, random, Duration::ZERO..lasts, ADHOC_PER_HOUR, sizes);
    for at in (0..).map(|hour| HOUR * hour + lasts.min(HOUR) / 2).take_while(|at| *at < lasts) {
        dashboards(world, random, at, sizes);
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// For a fleet that is this part of the customer's. Ad hoc queries have fewer tasks and a burst has fewer
    /// dashboards, so each takes about as long, and the fleet is as busy.
    pub scale: f64,
    pub join_bytes: u64,
}

/// These hours of the whole day, from now. The dashboards come at half past each, by night too.
pub fn day(world: &mut World, random: &mut Random, hours: Range<u32>, sizes: Sizes) {
    for (nth, hour) in (0..).zip(hours) {
        let share = match hour % 24 {
            9..17 => 0.115,
            8 | 17 => 0.025,
            _ => 0.03 / 14.0,
        };
        let per_hour = ADHOC_PER_HOUR * 8.0 * share;
        let first = HOUR * nth + random.gap(HOUR.div_f64(per_hour));
        adhoc(world, random, first..HOUR * (nth + 1), per_hour, sizes);
        dashboards(world, random, HOUR * nth + HOUR / 2, sizes);
    }
}

fn adhoc(world: &mut World, random: &mut Random, during: Range<Duration>, per_hour: f64, sizes: Sizes) {
    let mut at = during.start;
    while at < during.end {
        let (label, scans, cpu) = match random.fraction() {
            ..0.7 => ("adhoc", 1.0..200.0, Duration::from_secs(1)),
            ..0.97 => ("adhoc", 200.0..5000.0, Duration::from_secs(4)),
            _ => ("long", 5000.0..80_000.0, Duration::from_secs(15)),
        };
        let scans = ((random.magnitude(scans) * sizes.scale) as u32).max(1);
        let (stages, user) = (join(scans, cpu, sizes, random), random.within(0..600));
        world.submit(at, Shape { label: label.into(), class: Class::Adhoc, user, stages });
        at += random.gap(HOUR.div_f64(per_hour));
    }
}

fn dashboards(world: &mut World, random: &mut Random, at: Duration, sizes: Sizes) {
    for _ in 0..(f64::from(DASHBOARDS_PER_HOUR) * sizes.scale) as u32 {
        let (stages, user) = (tile(random.magnitude(1.0..33.0) as u32), 600 + random.within(0..20));
        let shape = Shape { label: "dashboard".into(), class: Class::Dashboard, user, stages };
        world.submit(at + random.between(seconds(0..10)), shape);
    }
}

fn stage(tasks: u32, sink: Sink, inputs: &[(u32, Pattern)], cpu: Duration, bytes: (u64, u64)) -> StageShape {
    let inputs: Vec<_> = inputs.iter().map(|&(stage, pattern)| (StageId(stage), pattern)).collect();
    let (cpu_us, (scan_bytes, output_bytes)) = (cpu.as_micros() as u64, bytes);
    let work = Work { cpu_us, spread: 0.3, scan_bytes, output_bytes, ..Work::default() };
    let awaits = inputs.iter().map(|(stage, _)| *stage).collect();
    StageShape { tasks, sink, repeatability: Repeatability::Exact, inputs, awaits, work }
}

/// A scan and an aggregation.
fn tile(scans: u32) -> Vec<StageShape> {
    let (cpu, result) = (Duration::from_millis(120), Sink::Result { ordered: true });
    match scans {
        1 => vec![stage(1, result, &[], cpu, (16 << 20, 4000))],
        _ => vec![
            stage(scans, Sink::Shuffle { partitions: 1 }, &[], cpu, (16 << 20, 50_000)),
            stage(1, result, &[(0, Pattern::Partitioned)], cpu / 10, (0, 4000)),
        ],
    }
}

/// A dimension is broadcast to a scan, a quarter of whose bytes are shuffled into a join and on into an aggregation.
/// One query in five sums floats, which makes the aggregation volatile.
fn join(scans: u32, cpu: Duration, sizes: Sizes, random: &mut Random) -> Vec<StageShape> {
    let joins =
        (u64::from(scans) * SPLIT_BYTES / 4).div_ceil(sizes.join_bytes).min((2000.0 * sizes.scale) as u64).max(1)
            as u32;
    let aggregations = scans.div_ceil(400);
    let (into, from) = (|partitions| Sink::Shuffle { partitions }, |stage| [(stage, Pattern::Partitioned)]);
    let mut stages = vec![
        stage(1, into(1), &[], Duration::from_millis(100), (16 << 20, 100_000)),
        stage(scans, into(joins), &[(0, Pattern::Broadcast)], cpu, (SPLIT_BYTES, SPLIT_BYTES / 4)),
        stage(
            joins,
            into(aggregations),
            &from(1),
            cpu * scans / joins / 8,
            (0, SPLIT_BYTES / 160 * u64::from(scans) / u64::from(joins)),
        ),
        stage(aggregations, into(1), &from(2), cpu / 2, (0, 1 << 20)),
        stage(1, Sink::Result { ordered: true }, &from(3), Duration::from_millis(50), (0, 1 << 20)),
    ];
    if random.chance(0.2) {
        stages[3].repeatability = Repeatability::Volatile;
    }
    stages
}

/// Plans a profile's faults from now on, `times` as many of them as its name says. `None` if there is no such profile.
pub fn churn(world: &mut World, profile: &str, lasts: Duration, times: f64) -> Option<()> {
    match profile {
        "calm" => {}
        "brief" => steady(world, lasts, Duration::from_secs(600).div_f64(times), seconds(30..120), seconds(45..240)),
        "harsh" => steady(world, lasts, Duration::from_secs(30).div_f64(times), seconds(2..6), seconds(2..6)),
        "large-fleet" => large_fleet(world, lasts, Duration::from_secs(12).div_f64(times)),
        "storm" => storm(world, lasts, times),
        "dry-pool" => dry_pool(world, lasts, times),
        _ => return None,
    }
    Some(())
}

/// A tenth of the workers and of the reclaimable coordinators go in each `period`, one in five without a notice.
fn steady(world: &mut World, lasts: Duration, period: Duration, warning: Range<Duration>, refill: Range<Duration>) {
    let workers = world.live_workers().count();
    let coordinators = world.live_coordinators().filter(|&index| !world.coordinators[index].stable).count();
    for (victims, count) in [(Victims::AnyWorker, workers), (Victims::AnyCoordinator, coordinators)] {
        let Some(mean) = (period * 10).checked_div(count as u32) else { continue };
        let mut at = world.mischief.random.gap(mean);
        while at < lasts {
            let random = &mut world.mischief.random;
            let harm = reclaim(random, warning.clone());
            let gap = random.gap(mean);
            world.plan_fault(at, Fault::Harm { victims, harm, replaced_after: Some(refill.clone()) });
            at += gap;
        }
    }
}

pub fn reclaim(random: &mut Random, warning: Range<Duration>) -> Harm {
    let warning = random.between(warning);
    if random.chance(0.8) { Harm::Notice { warning, lasts: warning } } else { Harm::Vanish }
}

/// What a query on 2,500 workers meets under `brief`: in each `period` one worker vanishes, and another gets a notice.
fn large_fleet(world: &mut World, lasts: Duration, period: Duration) {
    let warning = Duration::from_secs(30);
    for at in (0..).map(|number| period / 2 + period * number).take_while(|&at| at < lasts) {
        for harm in [Harm::Vanish, Harm::Notice { warning, lasts: warning }] {
            let replaced_after = Some(seconds(2..6));
            world.plan_fault(at, Fault::Harm { victims: Victims::AnyWorker, harm, replaced_after });
        }
    }
}

/// 12% of the workers get a notice of 30 s. They are all of one pool, if that is large enough.
fn storm(world: &mut World, within: Duration, times: f64) {
    let mut workers: Vec<_> = world.live_workers().collect();
    workers.sort_by_key(|&index| world.workers[index].pool);
    workers.truncate((workers.len() as f64 * 0.12 * times).round() as usize);
    let warning = Duration::from_secs(30);
    for victims in workers.into_iter().map(|index| Victims::Node(Endpoint::Worker(index))) {
        let (at, harm) =
            (world.mischief.random.between(Duration::ZERO..within), Harm::Notice { warning, lasts: warning });
        world.plan_fault(at, Fault::Harm { victims, harm, replaced_after: Some(seconds(45..240)) });
    }
}

/// Pools with 40% of the workers go. A quarter of the notices are cut short, and nothing comes back for 8 minutes.
fn dry_pool(world: &mut World, within: Duration, times: f64) {
    let pools = (f64::from(world.settings.pools) * 0.4 * times).round() as u32;
    for index in world.live_workers().filter(|&index| world.workers[index].pool < pools).collect::<Vec<_>>() {
        let random = &mut world.mischief.random;
        let (at, warning) = (random.between(Duration::ZERO..within), random.between(seconds(30..120)));
        let lasts = if random.chance(0.25) { random.between(Duration::ZERO..warning / 4) } else { warning };
        let (victims, harm) = (Victims::Node(Endpoint::Worker(index)), Harm::Notice { warning, lasts });
        world.plan_fault(at, Fault::Harm { victims, harm, replaced_after: Some(seconds(480..540)) });
    }
}
