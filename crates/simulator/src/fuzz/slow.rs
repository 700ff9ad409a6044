//! Workers that turn slow for a while, so that they are set aside and their outputs are moved while the faults of any mix strike.

use std::time::Duration;

use holdfast_protocol::Sink;

use crate::faults::{Fault, Victims};
use crate::model::network::Endpoint;
use crate::node::illness::Illness::{LossyLink, Sluggish, ThinLink, ThinReceiving, ThinSending};
use crate::random::Random;
use crate::world::World;

pub(super) fn plan(world: &mut World, random: &mut Random, span: Duration) {
    // A slow worker may be needed, and so keep getting tasks.
    world.mischief.is_single_kind = false;
    for _ in 0..random.within(1..4) {
        let victims = Victims::Node(Endpoint::Worker(random.within(0..world.workers.len() as u32) as usize));
        let illness = random.one_of([ThinLink, ThinSending, ThinSending, ThinReceiving, LossyLink, Sluggish]);
        let begins = random.between(Duration::ZERO..span);
        world.plan_fault(begins, Fault::Ill { victims, illness, lasts: span - begins });
    }
    // Most queries have too little to send for a link to matter.
    for stage in world.queries.iter_mut().flat_map(|query| &mut query.shape.stages) {
        if matches!(stage.sink, Sink::Shuffle { .. }) {
            stage.work.output_bytes = stage.work.output_bytes.max(random.one_of([0, 4 << 20, 16 << 20]));
        }
    }
}
