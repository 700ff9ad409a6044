//! Once every query has ended and the timeouts have passed, no node has anything left.

use holdfast_protocol::Symptom;
use holdfast_scheduler::owner::WorkerView;

use super::Promise::NoLeaks;
use super::Violation;
use crate::world::World;

pub fn at_rest(world: &World) -> Result<(), Violation> {
    for (index, worker) in world.workers.iter().enumerate() {
        let known = worker.machine.as_ref().map_or((0, 0), |machine| machine.inventory_size());
        let left = (known, worker.runs.len(), worker.outputs.len(), worker.views.len());
        NoLeaks.requires(left == Default::default(), || {
            format!("worker {index} has (known attempts and outputs, runs, outputs, locations) = {left:?}")
        })?;
    }
    for (id, scheduler) in world.coordinators.iter().filter_map(|it| Some((it.id, it.scheduler.as_ref()?))) {
        NoLeaks.requires(scheduler.owned().len() == 0, || format!("{id} still has a query"))?;
        let (workers, alive) = (scheduler.workers(), world.live_workers().count());
        let counted =
            workers.iter().find(|it| it.attempts > 0 && world.workers[it.info.id.number() as usize].host.is_up());
        NoLeaks.requires(counted.is_none(), || format!("{id} still counts attempts on {counted:?}"))?;
        let active = scheduler.active_workers() as usize;
        let spared = workers.iter().filter(|it| is_set_aside_for_a_thin_link(world, &workers, it)).count();
        NoLeaks
            .requires(active + spared == alive, || format!("{id} uses {active} workers, of {alive} that are alive"))?;
    }
    Ok(())
}

/// A link that is thin for good, and not only during a fault, keeps its worker out while most that are in use have much better ones.
fn is_set_aside_for_a_thin_link(world: &World, workers: &[WorkerView], view: &WorkerView) -> bool {
    let rate = |index: usize| {
        let host = &world.workers[index].host;
        host.sending.uncapped_rate().min(host.receiving.uncapped_rate())
    };
    let index = |view: &WorkerView| view.info.id.number() as usize;
    let in_use = || workers.iter().filter(|it| it.set_aside.is_none()).map(index);
    let better = in_use().filter(|&it| rate(it) > 2.0 * rate(index(view))).count();
    view.set_aside.as_ref().is_some_and(|it| it.symptom == Symptom::Link)
        && world.live_workers().any(|it| it == index(view))
        && 2 * better >= in_use().count().max(1)
}
