//! Defining stages step by step, as the sizes of earlier ones become known.

use std::sync::Arc;

use holdfast_protocol::{Entry, ErrorCode, PlanStep, QueryError, Repeatability, Sink, Stage, StageId};

use super::stage::StageState;
use super::{Phase, Query};
use crate::Sabotage;
use crate::owner::{Action, Shared};

#[derive(Debug, Default)]
pub(super) struct Planning {
    steps: u32,
    latest: Option<Arc<PlanStep>>,
    /// While the planner works: the finished stages that it was told of.
    told: Option<Vec<StageId>>,
}

impl Planning {
    pub fn is_under_way(&self) -> bool {
        self.told.is_some()
    }

    pub fn open(&self) -> impl Iterator<Item = StageId> {
        self.latest.iter().flat_map(|step| step.open.iter().chain(&step.awaited)).copied()
    }
}

impl Query {
    pub(super) fn ask_planner(&mut self, shared: &mut Shared) {
        let Some(latest) = self.planning.latest.as_ref().filter(|_| !self.planning.is_under_way()) else { return };
        if !latest.awaited.iter().any(|stage| self.stages[stage.index()].has_finished()) {
            return;
        }
        let mut told: Vec<_> = self.planning.open().filter(|stage| self.stages[stage.index()].has_finished()).collect();
        told.sort_unstable();
        told.dedup();
        shared.act(Action::Plan {
            query: self.id.clone(),
            step: self.planning.steps,
            plan: self.acceptance.plan.clone(),
            progress: latest.progress.clone(),
            finished: told.iter().map(|stage| self.stages[stage.index()].sizes()).collect(),
        });
        self.planning.told = Some(told);
    }

    pub fn handle_planned(&mut self, shared: &Shared, number: u32, result: Result<PlanStep, QueryError>) {
        if self.phase != Phase::Running || number != self.planning.steps {
            return;
        }
        let Some(told) = self.planning.told.take() else { return };
        let added = result.and_then(|step| {
            if step.stages.is_empty() && step.awaited.iter().any(|stage| told.contains(stage)) {
                return Err(bad_plan("it waits for a stage that has finished"));
            }
            self.check_step(&step)?;
            let (entry, step) = (Entry::Planned, Arc::new(step));
            let position = match step.stages.is_empty() {
                true => self.writer.push_lazily(entry(step.clone())),
                false => self.writer.push(entry(step.clone())),
            };
            self.add_step(shared, step, position)
        });
        if let Err(error) = added {
            self.fail(shared, error);
        }
    }

    pub(super) fn add_step(&mut self, shared: &Shared, step: Arc<PlanStep>, position: u32) -> Result<(), QueryError> {
        self.check_step(&step)?;
        for stage in &step.stages {
            let depth = stage.inputs.iter().map(|input| self.stages[input.index()].depth + 1).max().unwrap_or(0);
            // A result task is published once, from one attempt, so there is nothing to mix.
            let volatile = stage.repeatability == Repeatability::Volatile
                && matches!(stage.sink, Sink::Shuffle { .. })
                && !Sabotage::Volatile.is_on(shared.settings.sabotage);
            self.stages.push(StageState::new(stage.clone(), position, depth, volatile));
        }
        self.planning.steps += 1;
        self.planning.latest = Some(step);
        self.update_bases();
        self.stale = true;
        Ok(())
    }

    /// A planner's mistake must fail its query, not the coordinator and then every successor in turn.
    fn check_step(&self, step: &PlanStep) -> Result<(), QueryError> {
        let known = self.stages.iter().map(|stage| &*stage.definition);
        let all: Vec<&Stage> = known.chain(step.stages.iter().map(Arc::as_ref)).collect();
        for (index, stage) in all.iter().enumerate().skip(self.stages.len()) {
            if stage.id.index() != index || stage.tasks.is_empty() {
                return Err(bad_plan("a stage is misnumbered or has no tasks"));
            }
            if !stage.tasks.iter().all(|task| task.reads.len() == stage.inputs.len()) {
                return Err(bad_plan("a task's reads do not match its stage's inputs"));
            }
            for (at, input) in stage.inputs.iter().enumerate() {
                let Some(&Stage { ref tasks, sink: Sink::Shuffle { partitions }, .. }) =
                    all[..index].get(input.index()).copied()
                else {
                    return Err(bad_plan("a stage reads something that is not an earlier shuffle"));
                };
                let mut reads = stage.tasks.iter().map(|task| &task.reads[at]);
                if reads.any(|read| read.producers.end as usize > tasks.len() || read.partitions.end > partitions) {
                    return Err(bad_plan("a task reads past the end of its input"));
                }
            }
        }
        if step.open.iter().chain(&step.awaited).any(|stage| stage.index() >= all.len()) {
            return Err(bad_plan("it waits for a stage that does not exist"));
        }
        if step.awaited.is_empty() != all.last().is_some_and(|stage| matches!(stage.sink, Sink::Result { .. })) {
            return Err(bad_plan("it must either wait for a stage or end with the result"));
        }
        Ok(())
    }
}

fn bad_plan(why: &str) -> QueryError {
    QueryError::new(ErrorCode::Internal, format!("the planner made an impossible step: {why}"))
}
