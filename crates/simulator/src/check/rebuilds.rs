//! No task runs again while an earlier execution would do.
//!
//! Pauses, cuts and lossy links can make a sound worker look lost, so work that starts during or soon after them is
//! excused. Kills, vanishings and takeovers excuse nothing. A notice excuses only making again what its worker holds unsaved
//! and might well not get saved: just before the deadline, or sooner if its readers have too much left to finish by then.
//! A thin link excuses making again what its worker holds unsaved.

use std::time::Duration;

use holdfast_protocol::{AttemptId, Durability, StageId};
use holdfast_scheduler::Time;

use super::Promise::NoNeedlessRebuilds;
use super::Violation;
use crate::model::data::Execution;
use crate::world::{QueryIndex, World};

/// Enough for late messages to arrive and silent links to be dialled again.
const CONFUSION_LINGERS: Duration = Duration::from_secs(30);
/// A speculative attempt beside one that is merely slow comes after this at the earliest.
const STRAGGLER_SLACK: Duration = Duration::from_secs(5);
/// Before a deadline, an output may be made again for this long, or for twice as long as it took.
const LEAD: Duration = Duration::from_millis(6500);
/// No drain is taken to be slower than this, unless all drains together may use less of the budget for recovery.
const SLOWEST_DRAIN_BYTES_PER_S: f64 = 5e6;
/// Of that budget, for all drains together.
const DRAINS_SHARE: f64 = 0.75;
/// What a worker keeps of its notice for saying goodbye.
const GOODBYE: Duration = Duration::from_millis(250);

/// It is judged as it finishes, by when any order to drop the earlier one has long arrived.
pub fn finish(world: &World, query: QueryIndex, id: AttemptId) -> Result<(), Violation> {
    let executions = &world.queries[query].executions;
    let Some(again) = executions.get(id) else { return Ok(()) };
    let is_current = world.ledger.log(query).is_some_and(|log| log.epoch == id.attempt.epoch && log.ending.is_none());
    if !is_current || again.launched < world.mischief.confusing_until + CONFUSION_LINGERS {
        return Ok(());
    }
    let would_do = |first: &&Execution| {
        let long_before = |at| again.launched - at > STRAGGLER_SLACK;
        let is_young = |end| end - first.launched < STRAGGLER_SLACK;
        // It may be deleted at any moment. Only a loss in the store excuses wanting it after that.
        let is_past_use = first.given_up && world.queries[query].history.store_lost_output;
        let saved_winner = !is_past_use
            && first.read
            && first.attempt.epoch == id.attempt.epoch
            && first.stored.is_some_and(long_before);
        first.attempt < id.attempt
            && first.basis == again.basis
            && match first.finished {
                None => first.running && is_young(again.launched),
                Some(at) if first.held => {
                    (is_young(at) || long_before(at))
                        && (first.stored.is_some_and(long_before) || !sends_slowly(world, first.worker))
                        && !was_doomed(world, (query, id.task.stage), first, again.launched)
                }
                Some(_) => saved_winner && world.settings.durability != Durability::Restart,
            }
    };
    let first = executions.substitute(id.task, again, would_do);
    NoNeedlessRebuilds.requires(first.is_none(), || format!("{} ran {id} in spite of {first:?}", query.id()))
}

/// Counts, in hindsight, the outputs that were made again long before a deadline, and then were saved or read to the end in time.
pub fn early_in_vain(world: &World) -> usize {
    let mut count = 0;
    for query in &world.queries {
        let tasks = |stage| query.executions.by_task(stage);
        for stage in 0..query.shape.stages.len() {
            let reads = |reader: &usize| query.shape.stages[*reader].inputs.iter().any(|it| it.0.index() == stage);
            let reading = (0..query.shape.stages.len()).filter(reads).flat_map(tasks);
            let read_until = reading.flatten().filter_map(|it| it.finished).max();
            let is_in_vain = |output: &Execution, again: &Execution| {
                let at = again.launched;
                let Some(left) = time_left(world, output.worker, at) else { return false };
                is_unsaved(output, at)
                    && again.finished.is_some()
                    && left > lead(output)
                    && (output.stored.is_some() || read_until.is_some_and(|end| end - at < left))
            };
            let outputs = |all: &[Execution]| {
                all.iter().filter(|output| all.iter().any(|again| is_in_vain(output, again))).count()
            };
            count += tasks(stage).map(outputs).sum::<usize>();
        }
    }
    count
}

/// Whether its link is thin for good, beside those of most live workers. A passing illness is excused like a cut.
fn sends_slowly(world: &World, worker: usize) -> bool {
    let rate = |index: usize| world.workers[index].host.sending.uncapped_rate();
    2 * world.live_workers().filter(|&it| rate(it) > 2.0 * rate(worker)).count() >= world.live_workers().count().max(1)
}

fn was_doomed(world: &World, (query, stage): (QueryIndex, StageId), output: &Execution, at: Time) -> bool {
    let Some(left) = time_left(world, output.worker, at) else { return false };
    let all = world.queries.iter().flat_map(|query| query.executions.all());
    let unsaved_bytes: u64 = all.filter(|it| it.worker == output.worker && is_unsaved(it, at)).map(|it| it.bytes).sum();
    let budget = world.settings.owner.recovery_bytes_per_s as f64 * DRAINS_SHARE;
    is_unsaved(output, at)
        && left <= lead(output).max(wanted_for(world, query, stage, at))
        && unsaved_bytes as f64 > left.saturating_sub(GOODBYE).as_secs_f64() * SLOWEST_DRAIN_BYTES_PER_S.min(budget)
}

/// Until the worker's deadline, if it had a notice at that time.
fn time_left(world: &World, worker: usize, at: Time) -> Option<Duration> {
    let known = world.workers[worker].deadlines.iter().filter(|(since, _)| *since <= at);
    known.map(|&(_, deadline)| deadline - at).min()
}

/// Whether its worker held it at that time, and the store did not.
fn is_unsaved(output: &Execution, at: Time) -> bool {
    output.finished.is_some_and(|end| end <= at)
        && output.dropped.is_none_or(|dropped| dropped > at)
        && output.stored.is_none_or(|saved| saved > at)
}

/// How long before a deadline it may be made again, however little its readers have left to do.
fn lead(output: &Execution) -> Duration {
    let took = Duration::from_micros(output.report.as_ref().map_or(0, |report| report.metrics.run_us));
    LEAD.max(2 * took + GOODBYE)
}

/// Returns how long half of the staying workers would need for what the stage and its readers had left to do at that time.
fn wanted_for(world: &World, query: QueryIndex, stage: StageId, at: Time) -> Duration {
    let query = &world.queries[query];
    let is_safe = |it: &Execution| {
        let is_held = it.dropped.is_none() && !world.workers[it.worker].noticed;
        it.finished.is_some_and(|end| end <= at) && (is_held || it.stored.is_some_and(|saved| saved <= at))
    };
    let mut work = Duration::ZERO;
    for (index, shape) in query.shape.stages.iter().enumerate() {
        if index == stage.index() || shape.inputs.iter().any(|(input, _)| *input == stage) {
            let tasks = || query.executions.by_task(index);
            let wholes = tasks().flatten().filter(|it| it.piece.is_none());
            let times: Vec<_> = wholes.filter_map(|it| Some(it.finished? - it.launched)).collect();
            let has = |all: &[Execution], piece| all.iter().any(|it| it.piece == piece && is_safe(it));
            let is_done = |all: &&[Execution]| {
                has(all, None) || (all[0].pieces > 0 && (0..all[0].pieces).all(|piece| has(all, Some(piece))))
            };
            let left = shape.tasks - tasks().filter(is_done).count() as u32;
            work += times.iter().sum::<Duration>() / times.len().max(1) as u32 * left;
        }
    }
    let staying = world.live_workers().filter(|&index| !world.workers[index].noticed).count() as u32;
    work / (staying * world.settings.slots / 2).max(1)
}
