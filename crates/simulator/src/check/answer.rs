//! What is published equals what one node would compute, with one execution of each volatile task.

use holdfast_protocol::{QueryLog, QueryState, Sink, Stage, TaskId};

use super::Promise::RightAnswer;
use super::Violation;
use crate::model::data::{self, Draws, Execution, Executions};
use crate::model::planner::Work;

/// Holds for the pages of a query that failed, too: its client may have read them.
pub fn published(log: &QueryLog, executions: &Executions) -> Result<(), Violation> {
    let stages: Vec<&Stage> = log.steps.iter().flat_map(|step| &step.stages).map(AsRef::as_ref).collect();
    let Some(result) = stages.last().filter(|stage| matches!(stage.sink, Sink::Result { .. })) else {
        let has_answer = log.state() == QueryState::Complete || !log.segments.is_empty();
        return RightAnswer.requires(!has_answer, || format!("{} has an answer and no result stage", log.id));
    };
    let mut published = vec![None; result.tasks.len()];
    let (mut draws, mut previous) = (Draws::default(), None);
    for (_, segment) in &log.segments {
        let (id, index) = (segment.output, segment.output.task.index);
        let execution = executions.get(id).filter(|it| it.finished.is_some() && id.task.stage == result.id);
        let execution = execution.ok_or_else(|| RightAnswer.broken(format!("{} published {id}, no result", log.id)))?;
        let repeated = published[index as usize].replace(execution).is_some();
        RightAnswer.requires(!repeated, || format!("{} published task {index} twice", log.id))?;
        let in_order = result.sink != Sink::Result { ordered: true } || previous.replace(index) < Some(index);
        RightAnswer.requires(in_order, || format!("{} published task {index} out of order", log.id))?;
        draws.merge(&execution.draws);
    }
    RightAnswer.requires(draws.mixed.is_none(), || format!("{} mixes executions of {:?}", log.id, draws.mixed))?;

    let expected = evaluate(&stages, &draws);
    for (index, execution) in (0..).zip(published) {
        let task = TaskId { stage: result.id, index };
        let right = match execution {
            Some(execution) => execution.value == expected[index as usize],
            None if log.state() == QueryState::Complete => {
                let is_right = |execution: &Execution| {
                    execution.value == expected[index as usize] || agrees(&stages, &draws, index, execution)
                };
                let has_no_rows = |it: &&Execution| it.finished.is_some() && data::page_count(it.value) == 0;
                executions.of(task).iter().filter(has_no_rows).any(is_right)
            }
            None => true,
        };
        RightAnswer.requires(right, || format!("{} has wrong or missing rows in result task {index}", log.id))?;
    }
    Ok(())
}

/// Whether an execution that was not published is right, in a history that the pages could be from.
fn agrees(stages: &[&Stage], published: &Draws, index: u32, execution: &Execution) -> bool {
    let mut draws = published.clone();
    draws.merge(&execution.draws);
    draws.mixed.is_none() && evaluate(stages, &draws)[index as usize] == execution.value
}

/// Runs the whole plan in one place, and returns what each task of the last stage makes.
fn evaluate(stages: &[&Stage], draws: &Draws) -> Vec<u64> {
    // For each stage, the sums of the values of its first 0, 1, 2, ... tasks.
    let mut running_sums: Vec<Vec<u64>> = Vec::new();
    let mut values = Vec::new();
    for stage in stages {
        let work = Work::of(&stage.body);
        let value = |(index, task): (u32, &holdfast_protocol::Task)| {
            let sums = stage.inputs.iter().zip(&task.reads).map(|(input, read)| {
                let sum_to = |end: u32| running_sums[input.index()][end as usize];
                data::piece(sum_to(read.producers.end).wrapping_sub(sum_to(read.producers.start)), &read.partitions)
            });
            data::value(work.salt, index, (task.division, None), sums, draws.get(TaskId { stage: stage.id, index }))
        };
        values = (0..).zip(&stage.tasks).map(value).collect();
        let sums = values.iter().scan(0u64, |sum, value| {
            *sum = sum.wrapping_add(*value);
            Some(*sum)
        });
        running_sums.push(std::iter::once(0).chain(sums).collect());
    }
    values
}
