//! Faults that coincide: two or three at one instant, which is any instant or a step of a takeover, a drain or a save.
//!
//! There are few of them, and most are short, so that the checkers can tell what each should have cost. The queries are
//! long enough to have something to lose.

use std::time::Duration;

use holdfast_protocol::{Repeatability, Sink, StageId};

use super::queries;
use super::scattered::{cut, death, harm, notice};
use crate::faults::{Fault, Harm, Victims};
use crate::model::network::Endpoint;
use crate::model::planner::{Pattern, Shape, StageShape, Work};
use crate::moments::Moment;
use crate::random::Random;
use crate::world::{self, World};
use crate::{Settings, client};

/// The second argument is whoever takes the step, or any busy worker if the faults wait for none.
const KINDS: &[fn(&mut Random, Victims) -> Fault] = &[
    |random, _| harm(Victims::Owner, death(random)),
    |random, _| harm(Victims::Owner, any_harm(random)),
    |random, _| harm(Victims::AllCoordinators, death(random)),
    |random, actor| harm(actor, any_harm(random)),
    |random, _| harm(holder(random), death(random)),
    |random, _| harm(holder(random), pause(random)),
    |random, _| harm(holder(random), notice(random)),
    |random, _| harm(Victims::Pool(0), any_harm(random)),
    |random, _| harm(Victims::AllWorkers, any_harm(random)),
    |random, actor| cut(actor, random.one_of([Victims::Owner, Victims::AllWorkers]), random),
    |random, _| cut(Victims::Owner, Victims::Node(Endpoint::Ledger), random),
    |random, _| Fault::LedgerSlow { delay: random.seconds(0.2..1.5), lasts: random.seconds(2.0..40.0) },
    |random, _| Fault::LedgerDown(random.seconds(1.0..50.0)),
    |random, _| Fault::StoreDown(random.seconds(0.2..8.0)),
    |_, _| Fault::CancelAll,
];

pub fn adjust(settings: &mut Settings, random: &mut Random) {
    if random.chance(0.2) {
        settings.ledger_delay = random.seconds(0.1..3.0);
    }
    settings.owner.stall_timeout = Duration::from_secs(random.one_of([30, 300]));
    settings.worker.orphan_timeout = Settings::default().worker.orphan_timeout;
}

/// Returns how long the queries might take on one core.
pub fn submit(world: &mut World, random: &mut Random, span: Duration) -> Duration {
    let mut work = Duration::ZERO;
    for _ in 0..random.within(1..4) {
        let after = random.between(Duration::ZERO..span / 4);
        let is_top_heavy = random.chance(0.25);
        let shape = if is_top_heavy { top_heavy(world, random) } else { lengthened(random) };
        let own: Duration =
            shape.stages.iter().map(|stage| Duration::from_micros(stage.work.cpu_us) * stage.tasks).sum();
        if is_top_heavy {
            // Late, when there is most to lose. Faults at random times seldom come so late.
            let lasts = own / (world.workers.len() as u32 * world.settings.slots);
            let mut faults = vec![harm(Victims::Holder(0), pause(random))];
            faults.extend(random.chance(0.5).then(|| harm(Victims::Owner, death(random))));
            world.plan_fault(after + random.between(lasts / 2..lasts), Fault::Together(faults));
        }
        work += own;
        world.submit(after, shape);
    }
    if random.chance(0.3) {
        let query = world.submit(random.between(Duration::ZERO..span / 4), endless(random));
        world.after(span, world::Event::Client(query, client::Event::Cancel));
    }
    work
}

fn lengthened(random: &mut Random) -> Shape {
    let (mut shape, factor) = (queries::any(random), random.magnitude(2.0..12.0));
    shape.stages.iter_mut().for_each(|stage| stage.work.cpu_us = (stage.work.cpu_us as f64 * factor) as u64);
    shape
}

/// A long scan that rests on a small volatile stage, as a join to an average of doubles does.
fn top_heavy(world: &World, random: &mut Random) -> Shape {
    let stage = |tasks, cpu_us, repeatability, input: Option<u32>, sink| StageShape {
        tasks,
        sink,
        repeatability,
        inputs: input.map(|input| (StageId(input), Pattern::Broadcast)).into_iter().collect(),
        awaits: Vec::new(),
        work: Work { cpu_us, spread: 0.1, output_bytes: 1 << 20, ..Work::default() },
    };
    let (shuffle, waves) = (Sink::Shuffle { partitions: 1 }, random.within(4..10));
    let stages = vec![
        stage(random.within(1..3), 10_000, Repeatability::Volatile, None, shuffle),
        stage(
            waves * world.workers.len() as u32 * world.settings.slots,
            4_000_000,
            Repeatability::Exact,
            Some(0),
            shuffle,
        ),
        stage(1, 10_000, Repeatability::Exact, Some(1), Sink::Result { ordered: false }),
    ];
    Shape { label: "top-heavy".into(), stages, ..Shape::default() }
}

/// Only a cancel stops its tasks.
fn endless(random: &mut Random) -> Shape {
    let mut shape = queries::any(random);
    (shape.stages[0].work.cpu_us, shape.stages[0].tasks) = (1 << 40, random.within(1..3));
    shape
}

pub fn plan(world: &mut World, random: &mut Random, span: Duration) {
    for _ in 0..random.within(1..4) {
        let step = |random: &mut Random, steps: &[Moment]| {
            let moment = random.pick(steps).expect("there are steps");
            Fault::At(moment, together(random, Victims::Actor))
        };
        let faults = match random.within(0..5) {
            0 | 1 => together(random, Victims::BusyWorker),
            2 => vec![step(random, Moment::OF_TAKEOVER), harm(Victims::Owner, any_harm(random))],
            3 => {
                let victims = random.one_of([Victims::BusyWorker, Victims::AllWorkers]);
                vec![step(random, Moment::OF_DRAIN), harm(victims, notice(random))]
            }
            _ => vec![step(random, Moment::OF_SAVE)],
        };
        world.plan_fault(random.between(span / 8..span), Fault::Together(faults));
    }
}

fn together(random: &mut Random, actor: Victims) -> Vec<Fault> {
    (0..random.within(2..4)).map(|_| random.pick(KINDS).expect("there are kinds")(random, actor)).collect()
}

fn holder(random: &mut Random) -> Victims {
    let stage = random.one_of([0, 0, 1, 2]);
    random.one_of([Victims::Holder(stage), Victims::BusyWorker])
}

/// Too short to be taken for a death.
fn pause(random: &mut Random) -> Harm {
    Harm::Freeze(random.seconds(1.0..6.0))
}

fn any_harm(random: &mut Random) -> Harm {
    let harms = [death(random), pause(random), notice(random)];
    random.one_of(harms)
}
