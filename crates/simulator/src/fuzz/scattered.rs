//! Faults at random times. A seed leaves out most kinds, so that those that remain meet each other often.

use std::time::Duration;

use crate::faults::{Direction, Fault, Harm, Victims};
use crate::model::network::{Endpoint, Noise};
use crate::random::Random;
use crate::world::World;

/// No fault outlasts this, with the replacement of its victim.
const LONGEST: Duration = Duration::from_secs(50);

const KINDS: &[fn(&mut Random) -> Fault] = &[
    |random| harm(worker(random), notice(random)),
    |random| harm(worker(random), death(random)),
    |random| harm(worker(random), Harm::Freeze(spell(random))),
    |random| harm(Victims::Holders(random.within(0..4)), death(random)),
    |random| harm(Victims::Rebuilders, death(random)),
    |random| harm(Victims::Pool(random.within(0..3)), notice(random)),
    |random| harm(coordinator(random), notice(random)),
    |random| harm(coordinator(random), death(random)),
    |random| harm(coordinator(random), Harm::Freeze(spell(random))),
    |random| harm(Victims::AllCoordinators, death(random)),
    |random| cut(Victims::BusyWorker, random.one_of([Victims::AnyWorker, Victims::AllWorkers]), random),
    |random| cut(worker(random), random.one_of([Victims::Owner, Victims::AllCoordinators]), random),
    |random| cut(coordinator(random), random.one_of([Victims::AllWorkers, Victims::Node(Endpoint::Ledger)]), random),
    |random| cut(worker(random), Victims::Node(Endpoint::Store), random),
    noise,
    |random| Fault::LedgerDown(spell(random)),
    |random| Fault::LedgerShaky(spell(random)),
    |random| Fault::StoreDown(spell(random)),
    |random| Fault::StoreSlow(spell(random)),
    |_| Fault::StoreLosesOutput(None),
    |random| Fault::WorkerLosesOutput { noticed: random.chance(0.5) },
    |random| Fault::FlakyTasks(spell(random)),
    |random| Fault::Ambushes(spell(random)),
];

/// Begins faults all through `span`, and returns by when they will all be over.
pub fn plan(world: &mut World, random: &mut Random, span: Duration) -> Duration {
    let share = random.one_of([0.1, 0.2, 0.5]);
    let kinds: Vec<_> = KINDS.iter().filter(|_| random.chance(share)).collect();
    let mut last = Duration::ZERO;
    for _ in 0..random.magnitude(2.0..40.0) as u32 {
        let Some(kind) = random.pick(&kinds) else { break };
        // Faults come in bursts, since recovering from one is when the next hurts most.
        last =
            if random.chance(0.3) { last + random.seconds(0.001..3.0) } else { random.between(Duration::ZERO..span) };
        world.plan_fault(last.min(span), kind(random));
    }
    span + LONGEST
}

fn worker(random: &mut Random) -> Victims {
    random.one_of([Victims::AnyWorker, Victims::BusyWorker, Victims::BusyWorker])
}

fn coordinator(random: &mut Random) -> Victims {
    random.one_of([Victims::AnyCoordinator, Victims::Owner, Victims::Owner])
}

fn spell(random: &mut Random) -> Duration {
    random.seconds(0.5..25.0)
}

pub fn death(random: &mut Random) -> Harm {
    random.one_of([Harm::Kill, Harm::Vanish])
}

pub fn notice(random: &mut Random) -> Harm {
    let warning = random.seconds(0.2..30.0);
    Harm::Notice { warning, lasts: if random.chance(0.3) { random.between(Duration::ZERO..warning) } else { warning } }
}

pub fn harm(victims: Victims, harm: Harm) -> Fault {
    Fault::Harm { victims, harm, replaced_after: Some(Duration::ZERO..Duration::from_secs(6)) }
}

pub fn cut(victims: Victims, others: Victims, random: &mut Random) -> Fault {
    let direction = random.one_of([Direction::Outward, Direction::Inward, Direction::Both]);
    Fault::Cut { victims, others, direction, lasts: spell(random), loses: random.chance(0.5) }
}

fn noise(random: &mut Random) -> Fault {
    let mut rate = || if random.chance(0.5) { random.magnitude(0.001..0.2) } else { 0.0 };
    let noise = Noise { lost: rate(), repeated: rate(), overtaken: rate(), late: rate(), ..Noise::default() };
    Fault::Noise { noise, lasts: spell(random) }
}
