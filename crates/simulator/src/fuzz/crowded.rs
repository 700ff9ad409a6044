//! A flood of small queries that asks for more than the store or the cores can give, over larger ones that read much the
//! same bytes. Half of the seeds meet faults of every kind as well.

use std::time::Duration;

use holdfast_protocol::{Class, Repeatability, Sink};

use super::{queries, scattered};
use crate::Settings;
use crate::model::planner::{Shape, StageShape, Work};
use crate::random::Random;
use crate::world::World;

/// Well over what the checker lets a query wait.
const FLOOD: Duration = Duration::from_secs(40);
const FLOOD_QUERIES: u32 = 100;
const OVERLOAD: f64 = 1.4;

pub fn adjust(settings: &mut Settings, random: &mut Random) {
    settings.store_bytes_per_s = random.magnitude(2e7..2e8);
    settings.slots = random.within(1..3);
    (settings.owner.max_running_adhoc, settings.owner.max_queued) = (1024, 4096);
    settings.owner.longest_wait = [Duration::from_secs(3600); 3];
}

/// Returns by when the faults will all be over, and how long the work would take on one core or on the store.
pub fn plan(world: &mut World, random: &mut Random, span: Duration) -> (Duration, Duration) {
    let each = FLOOD.mul_f64(OVERLOAD) / FLOOD_QUERIES;
    let (slots, scan_bytes) =
        (world.workers.len() as u32 * world.settings.slots, world.settings.store_bytes_per_s * each.as_secs_f64());
    let work = match random.chance(0.7) {
        true => Work { cpu_us: 20_000, scan_bytes: scan_bytes as u64, ..Work::default() },
        false => Work { cpu_us: (each * slots).as_micros() as u64, ..Work::default() },
    };
    let (sink, repeatability) = (Sink::Result { ordered: false }, Repeatability::Exact);
    let stages = vec![StageShape { tasks: 1, sink, repeatability, inputs: Vec::new(), awaits: Vec::new(), work }];
    let small =
        Shape { label: "flood".into(), class: random.one_of([Class::Dashboard, Class::Adhoc]), user: 0, stages };
    for number in 0..FLOOD_QUERIES {
        world.submit(FLOOD * number / FLOOD_QUERIES, small.clone());
    }
    for _ in 0..random.within(2..8) {
        let mut shape = queries::any(random);
        for stage in shape.stages.iter_mut().filter(|stage| stage.work.scan_bytes > 0) {
            (stage.work.scan_bytes, stage.work.shares_scan) = (scan_bytes as u64 / 2, true);
        }
        world.submit(random.between(Duration::ZERO..FLOOD / 4), shape);
    }
    let healed = if random.chance(0.5) { scattered::plan(world, random, span) } else { Duration::ZERO };
    (healed, FLOOD * 2)
}
