//! A write takes effect once and whole, or not at all. Its query's final state says which, or says that it is unknown.

use holdfast_commit::{Change, Delivery, Note};
use holdfast_protocol::{ErrorCode, QueryLog, QueryState};

use super::Promise::ExactlyOnce;
use super::{Violation, answer};
use crate::model::catalog::{Catalog, Truth};
use crate::world::{QueryIndex, World};

/// Must hold whenever the catalog or the log changes, also after the query has ended.
pub fn agree(world: &World, query: QueryIndex) -> Result<(), Violation> {
    let Some(log) = world.ledger.log(query).filter(|log| log.acceptance.change.is_some()) else { return Ok(()) };
    let (id, state, query) = (&log.id, log.state(), &world.queries[query]);
    let (truth, is_complete) = (&query.catalog.truth, state == QueryState::Complete);
    let has_failed = log.error().is_some_and(|error| error.code != ErrorCode::CommitUnknown);

    let (change, lacks_condition) = (&query.catalog.statement.change, query.catalog.lacks_condition());

    // Never twice.
    ExactlyOnce.requires(truth.effects.len() <= 1, || format!("{id} has taken effect twice"))?;

    // Never told wrongly.
    let is_made = !truth.effects.is_empty();
    // Without a key's answer, a rival's equal change passes for the statement's: journal/bugs/writes-complete-for-anothers-change.md.
    let may_be_complete = is_made || (truth.was_matched && !is_told_by_key(&query.catalog)) || truth.was_replayed;
    ExactlyOnce.requires(may_be_complete || !is_complete, || format!("{id} is complete, but has not taken effect"))?;
    // What is left of journal/bugs/writes-refused-commit-is-replayed.md. Its files must still be there.
    let is_unfenced = truth.was_replayed && truth.was_fence_denied;
    // What is left of journal/bugs/writes-refusal-of-a-second-copy.md: rivals have made the refusal true.
    let is_explained = |code| matches!(code, ErrorCode::AlreadyExists | ErrorCode::SchemaNotEmpty);
    let is_overtaken = truth.was_repeated
        && lacks_condition
        && !query.catalog.keeps_keys()
        && log.error().is_some_and(|it| is_explained(it.code));
    let may_be_made = !has_failed || is_unfenced || is_overtaken;
    ExactlyOnce.requires(may_be_made || !is_made, || format!("{id} is {state:?}, but has taken effect"))?;

    // Never lost: neither another's relation, nor a file, nor a row.
    let must_be_back = has_failed || is_complete;
    let is_back = truth.displaced.is_empty();
    ExactlyOnce.requires(is_back || !must_be_back, || format!("{id} is {state:?}, but has moved another relation"))?;
    let is_serializable = query.catalog.rows().is_none_or(|rows| rows.is_serializable);
    ExactlyOnce.requires(is_serializable, || format!("{id} has left rows that no serial order would"))?;
    let Some(files) = truth.effects.first() else { return Ok(()) };
    // The collector asks the catalog before it deletes, which spares the files of a table that has a private name.
    let is_spared = note(log).replayable_on.is_some() || !matches!(change, Change::Snapshot { .. });
    for file in files {
        let is_kept = !log.has_given_up_files_of(file.output) || (is_unfenced && is_spared);
        ExactlyOnce
            .requires(is_kept, || format!("the files of {} of {id} are committed and collected", file.output))?;
    }
    if is_complete {
        let as_result = QueryLog { segments: files.iter().map(|file| (0, file.clone())).collect(), ..log.clone() };
        answer::published(&as_result, &query.executions).map_err(|wrong| ExactlyOnce.broken(wrong.detail))?;
    }
    Ok(())
}

/// Whether a request has asked for the change, or an owner was lost at a step from which it could have. No other write
/// may end with `COMMIT_UNKNOWN`.
pub fn may_have_asked(log: &QueryLog, catalog: &Catalog) -> bool {
    let was_ready = match catalog.statement.change {
        Change::Snapshot { .. } => true,
        Change::Create(_) | Change::Drop { .. } => note(log).holding.is_some(),
        _ => note(log).delivery != Delivery::NotSent,
    };
    catalog.truth.was_asked || catalog.truth.may_be_restored || (was_ready && !log.epoch.is_first())
}

/// Whether the catalog would tell a repeat of the request what became of the first copy.
fn is_told_by_key(catalog: &Catalog) -> bool {
    let Truth { was_denied, was_broken, may_be_restored, .. } = catalog.truth;
    catalog.keeps_keys() && !was_denied && !was_broken && !may_be_restored
}

fn note(log: &QueryLog) -> Note {
    Note::decode(&log.note).expect("the machine wrote it")
}

/// Whether `COMMIT_UNKNOWN` is deserved though the catalog answers. A lost answer alone never deserves it, and nor
/// does the expiry of snapshots.
pub fn cannot_be_told(log: &QueryLog, catalog: &Catalog) -> bool {
    let truth = &catalog.truth;
    if truth.was_made_before_last_try && catalog.shows_snapshot() {
        return false;
    }
    let is_unaccounted = !truth.was_made_before_last_try && note(log).delivery == Delivery::Sent;
    match catalog.statement.change {
        Change::Create(_) => truth.may_be_restored && truth.was_disturbed && !catalog.shows_created(),
        Change::Drop { .. } => truth.may_be_restored && (truth.was_moved || !truth.effects.is_empty()),
        Change::Snapshot { .. } => catalog.meant().is_none() || truth.was_erased || truth.was_barred,
        // A throttled request is not in doubt, so nobody asks its key about a replay.
        _ if is_told_by_key(catalog) && !truth.was_replayed => truth.was_disturbed,
        // The second copy is refused, and neither a dropped schema nor an unsigned relation shows who came first.
        Change::DropSchema if truth.was_repeated || truth.is_forgotten => true,
        // The same, if the change was made by the replay of a request that had been refused.
        Change::DropSchema if truth.was_replayed && truth.effects.is_empty() => true,
        Change::Rename { .. } if truth.was_replayed && truth.effects.is_empty() && truth.was_denied => true,
        Change::Rename { .. } if truth.was_repeated && truth.was_denied => true,
        _ => is_unaccounted || truth.was_disturbed,
    }
}
