//! Faults that strike an owner at the steps of a commit.

use crate::faults::{Fault, Harm, Victims};
use crate::moments::Moment;
use crate::random::Random;
use crate::world::World;

pub fn plan(world: &mut World, random: &mut Random) {
    for _ in 0..random.within(0..4) {
        let (frozen, replaced) = (random.seconds(0.5..30.0), random.seconds(0.1..5.0));
        let harm = random.one_of([Harm::Kill, Harm::Vanish, Harm::Freeze(frozen), Harm::Freeze(frozen)]);
        let fault = match random.chance(0.2) {
            true => Fault::CancelAll,
            false => Fault::Harm { victims: Victims::Actor, harm, replaced_after: Some(replaced..replaced) },
        };
        world.mischief.lying_in_wait.extend(random.pick(Moment::OF_COMMIT).map(|moment| (moment, vec![fault])));
    }
}
