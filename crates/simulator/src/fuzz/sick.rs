//! Sick workers and poison tasks. A seed has the one, or the other, or both among faults of every other kind.

use std::time::Duration;

use super::{queries, scattered};
use crate::faults::{Fault, Victims};
use crate::model::network::Endpoint;
use crate::model::planner::Flaw;
use crate::node::illness::Illness;
use crate::random::Random;
use crate::world::World;

const LONGEST: Duration = Duration::from_secs(45);

/// Returns by when the faults will all be over.
pub fn plan(world: &mut World, random: &mut Random, span: Duration) -> Duration {
    let (has_illness, has_poison) = random.one_of([(true, false), (false, true), (true, true)]);
    world.mischief.is_single_kind = has_illness != has_poison;
    world.add_workers(3);
    let fragile = if world.mischief.is_single_kind { 2 } else { world.workers.len() };
    for _ in 0..random.within(2..12) {
        let mut shape = queries::any(random);
        if random.chance(0.3) {
            let stage = random.within(0..shape.stages.len() as u32) as usize;
            let flaw = if has_poison { random.one_of([Flaw::KillsWorker, Flaw::Forbidden]) } else { Flaw::Forbidden };
            shape.stages[stage].work.flaw = Some(flaw);
        }
        world.submit(random.between(Duration::ZERO..span), shape);
    }
    let share = if has_illness { random.one_of([0.5, 1.0]) } else { 0.0 };
    for worker in 0..fragile {
        if random.chance(share) {
            let illness = random.one_of([Illness::RefusedByStore, Illness::HungDisk, Illness::Slow]);
            let (victims, lasts) = (Victims::Node(Endpoint::Worker(worker)), random.between(Duration::ZERO..LONGEST));
            world.plan_fault(random.between(Duration::ZERO..span), Fault::Ill { victims, illness, lasts });
        }
    }
    // Only the tasks of sound workers can show these up, so those must not be taken away.
    if has_illness && world.mischief.is_single_kind && random.chance(0.5) {
        let illness = random.one_of([Illness::RefusedTables, Illness::HungTables, Illness::SmallDisk]);
        for worker in 0..fragile {
            let victims = Victims::Node(Endpoint::Worker(worker));
            world.plan_fault(Duration::ZERO, Fault::Ill { victims, illness, lasts: span });
        }
    }
    if world.mischief.is_single_kind { span + LONGEST } else { scattered::plan(world, random, span) }
}
