//! Workers of uneven speeds, so that tasks are stolen and raced while the faults of any mix strike.

use crate::model::pipe::Pipe;
use crate::random::Random;
use crate::world::World;

/// Gives some of the workers slower cores, and some a slower link. Their replacements have the usual speed.
pub(super) fn slow_some_workers(world: &mut World, random: &mut Random) {
    for worker in &mut world.workers {
        worker.slowdown = random.one_of([1.0, 1.0, 1.5, 4.0]);
        worker.host.receiving = Pipe::new(world.settings.links.network as f64 / random.one_of([1.0, 1.0, 5.0, 50.0]));
    }
}
