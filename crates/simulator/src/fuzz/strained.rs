//! A store that is throttled or partly down, and disks that fill, while the faults of any mix strike.

use std::time::Duration;

use crate::faults::Fault;
use crate::model::store::Strain;
use crate::random::Random;
use crate::world::World;

/// Each disk has room for a few of the largest outputs, so every task fits.
pub(super) fn plan(world: &mut World, random: &mut Random, span: Duration) {
    let stages = world.queries.iter().flat_map(|query| &query.shape.stages);
    let largest_bytes = stages.map(|stage| stage.work.output_bytes).max().unwrap_or(0);
    world.settings.disk_bytes = largest_bytes.saturating_mul(random.one_of([3, 10, u64::MAX]));
    // A worker whose disk keeps filling may rightly be set aside.
    world.mischief.is_single_kind = false;
    for _ in 0..random.within(1..4) {
        let throttled = Strain::Throttled { requests_per_s: random.magnitude(1.0..100.0) };
        let partly_down = Strain::PartlyDown { share: random.one_of([0.1, 0.5, 1.0]) };
        let fault = Fault::StoreStrained(random.one_of([throttled, partly_down]), random.seconds(5.0..25.0));
        world.plan_fault(random.between(Duration::ZERO..span), fault);
    }
}
