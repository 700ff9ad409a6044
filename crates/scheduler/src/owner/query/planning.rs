//! Defining stages step by step, as the sizes of earlier ones become known.

use std::collections::BTreeSet;
use std::sync::Arc;

use holdfast_protocol::{
    Acceptance, Entry, ErrorCode, PlanStep, QueryError, QueryId, Repeatability, Sink, Stage, StageId,
};

use super::graph::Graph;
use super::writer::Writer;
use crate::Sabotage;
use crate::owner::{Action, Shared};

#[derive(Debug, Default)]
pub(super) struct Planning {
    steps: u32,
    latest: Option<Arc<PlanStep>>,
    /// While the planner works: the finished stages that it was told of.
    told: Option<Vec<StageId>>,
    /// The stages of whose sizes it has had an estimate. Each is worth one step at most.
    estimated: BTreeSet<StageId>,
}

impl Planning {
    /// Returns a request for the next step, if a stage that the planner waits for has finished or `can_estimate` its sizes.
    pub fn ask(
        &mut self,
        (query, acceptance): (&QueryId, &Acceptance),
        graph: &Graph,
        can_estimate: impl Fn(StageId) -> bool,
    ) -> Option<Action> {
        let latest = self.latest.clone().filter(|_| !self.is_under_way())?;
        let has_finished = |stage: &StageId| graph[*stage].tally().has_finished();
        let is_news = |stage: &StageId| !self.estimated.contains(stage) && can_estimate(*stage);
        let estimated: Vec<_> = latest.awaited.iter().copied().filter(is_news).collect();
        if estimated.is_empty() && !latest.awaited.iter().any(has_finished) {
            return None;
        }
        let told = Vec::from_iter(BTreeSet::from_iter(self.open().filter(has_finished)));
        let finished = told.iter().chain(&estimated).map(|&stage| graph[stage].sizes()).collect();
        self.told = Some(told);
        self.estimated.extend(estimated);
        let (plan, progress) = (acceptance.plan.clone(), latest.progress.clone());
        Some(Action::Plan { query: query.clone(), step: self.steps, plan, progress, finished })
    }

    pub fn is_under_way(&self) -> bool {
        self.told.is_some()
    }

    pub fn open(&self) -> impl Iterator<Item = StageId> {
        self.latest.iter().flat_map(|step| step.open.iter().chain(&step.awaited)).copied()
    }

    /// Takes the steps that are in the log.
    pub fn replay(&mut self, shared: &Shared, steps: &[Arc<PlanStep>], graph: &mut Graph) -> Result<(), QueryError> {
        for step in steps {
            check_step(step, graph)?;
            self.add_step(shared, step.clone(), 0, graph);
        }
        Ok(())
    }

    pub fn handle_answer(
        &mut self,
        shared: &Shared,
        number: u32,
        answer: Result<PlanStep, QueryError>,
        graph: &mut Graph,
        writer: &mut Writer,
    ) -> Result<(), QueryError> {
        let Some(told) = self.told.take_if(|_| number == self.steps) else { return Ok(()) };
        let step = Arc::new(answer?);
        if step.stages.is_empty() && step.awaited.iter().any(|stage| told.contains(stage)) {
            return Err(bad_plan("it waits for a stage that has finished"));
        }
        check_step(&step, graph)?;
        let entry = Entry::Planned(step.clone());
        let position = if step.stages.is_empty() { writer.push_lazily(entry) } else { writer.push(entry) };
        self.add_step(shared, step, position, graph);
        Ok(())
    }

    fn add_step(&mut self, shared: &Shared, step: Arc<PlanStep>, position: u32, graph: &mut Graph) {
        // A result task is published once, from one attempt, so there is nothing to mix.
        graph.add_stages(&step.stages, position, |stage| {
            stage.repeatability == Repeatability::Volatile
                && matches!(stage.sink, Sink::Shuffle { .. })
                && !Sabotage::Volatile.is_on(shared.settings.sabotage)
        });
        self.steps += 1;
        self.latest = Some(step);
    }
}

/// A planner's mistake must fail its query, not the coordinator and then every successor in turn.
fn check_step(step: &PlanStep, graph: &Graph) -> Result<(), QueryError> {
    let known = graph.stages().iter().map(|stage| &**stage.definition());
    let all: Vec<&Stage> = known.chain(step.stages.iter().map(Arc::as_ref)).collect();
    for (index, stage) in all.iter().enumerate().skip(graph.stages().len()) {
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

fn bad_plan(why: &str) -> QueryError {
    QueryError::new(ErrorCode::Internal, format!("the planner made an impossible step: {why}"))
}
