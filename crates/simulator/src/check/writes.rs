//! A write is in its table once and whole, or not at all, and its query's final state says which.

use holdfast_protocol::{QueryLog, QueryState};

use super::Promise::ExactlyOnce;
use super::{Violation, answer};
use crate::world::{QueryIndex, World};

/// Must hold whenever the table or the log changes.
pub fn agree(world: &World, query: QueryIndex) -> Result<(), Violation> {
    let Some(log) = world.ledger.log(query).filter(|log| log.acceptance.change.is_some()) else { return Ok(()) };
    let (id, state, truth) = (&log.id, log.state(), &world.queries[query]);
    let files = match &truth.table.snapshots[..] {
        [] => {
            return ExactlyOnce
                .requires(state != QueryState::Complete, || format!("{id} is complete, but not in its table"));
        }
        [files] => files,
        _ => return Err(ExactlyOnce.broken(format!("{id} is in its table twice"))),
    };
    let has_failed = matches!(state, QueryState::Failed | QueryState::Cancelled);
    ExactlyOnce.requires(!has_failed, || format!("{id} is {state:?}, but in its table"))?;
    for file in files {
        let is_kept = !log.has_given_up_files_of(file.output);
        ExactlyOnce
            .requires(is_kept, || format!("the files of {} of {id} are committed and collected", file.output))?;
    }
    if state == QueryState::Complete {
        let as_result = QueryLog { segments: files.iter().map(|file| (0, file.clone())).collect(), ..log.clone() };
        answer::published(&as_result, &truth.executions).map_err(|wrong| ExactlyOnce.broken(wrong.detail))?;
    }
    Ok(())
}
