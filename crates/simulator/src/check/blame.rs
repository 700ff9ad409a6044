//! The right party is blamed, and soon: a worker that fails its probes gets no more tasks, a sound one is never set aside, and a task
//! that crashes workers crashes three at most. Other faults can delay or hide the evidence, so these hold only without.

use std::time::Duration;

use super::Promise::RightBlame;
use super::Violation;
use crate::node::worker;
use crate::world::{QueryIndex, World};

/// For a round that has to end first, the news to reach every coordinator, and their own rounds.
const GRACE: Duration = Duration::from_secs(10);
const MOST_CRASHES: u32 = 3;

pub fn launch(world: &World, worker: usize) -> Result<(), Violation> {
    let bout = world.bout(worker).filter(|bout| bout.illness.shows_in_probes());
    let felt_for = bout.and_then(|bout| bout.felt_since).map(|since| world.now - since);
    RightBlame.requires(!world.mischief.is_single_kind || felt_for.is_none_or(|it| it < GRACE), || {
        format!("{} is sent a task after {felt_for:?} of illness", worker::id(worker))
    })
}

pub fn crash(world: &World, query: QueryIndex) -> Result<(), Violation> {
    let crashes = world.queries[query].history.workers_killed;
    RightBlame.requires(!world.mischief.is_single_kind || crashes <= MOST_CRASHES, || {
        format!("{} has crashed {crashes} workers", query.id())
    })
}

pub fn set_aside(world: &World) -> Result<(), Violation> {
    let schedulers = world.coordinators.iter().filter_map(|coordinator| coordinator.scheduler.as_ref());
    let mut set_aside = schedulers.flat_map(|scheduler| scheduler.workers()).filter(|view| view.set_aside.is_some());
    let sound = set_aside.find(|view| world.workers[view.info.id.number() as usize].bout.is_none());
    RightBlame.requires(!world.mischief.is_single_kind || sound.is_none(), || format!("{sound:?} was never ill"))
}
