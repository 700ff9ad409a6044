//! Starting and withdrawing a [held](crate::held) statement, for a client that asks at its link.

use std::sync::Arc;

use holdfast_net::{Sender, User};
use holdfast_protocol::keys::is_statement_id;
use holdfast_protocol::{ErrorCode, NodeId, QueryError, QueryId};
use holdfast_sql::statement::session::writes;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::retry_queue::TurnedAway;
use super::statement::to_the_end;
use super::{ANSWER_WITHIN, GIVE_UP_AFTER, Trino};
use crate::held::{Held, Kept, clock, not_started, not_stored};
use crate::service::{Request, Status, not_found, will_pass};

pub enum Fate {
    Accepted(Box<Status>),
    NeverStarts(QueryError),
    Unsettled,
}

/// Submits the statement. An error that will pass leaves it waiting, and at `deadline` it is withdrawn instead.
///
/// A start that outlasts [`ANSWER_WITHIN`] goes on, and the client's next request learns what became of it.
pub async fn start(
    trino: &Arc<Trino>,
    sender: &Sender,
    id: &QueryId,
    holder: Option<NodeId>,
    deadline: Instant,
) -> Result<Fate, QueryError> {
    let (trino, sender, id) = (trino.clone(), sender.clone(), id.clone());
    let start =
        to_the_end(move |hung_up| async move { submit(&trino, &sender, &id, holder, deadline, &hung_up).await });
    let mut start = Box::pin(start);
    timeout(ANSWER_WITHIN, &mut start).await.unwrap_or_else(|_| {
        tokio::spawn(start);
        Ok(Fate::Unsettled)
    })
}

async fn submit(
    trino: &Arc<Trino>,
    sender: &Sender,
    id: &QueryId,
    holder: Option<NodeId>,
    deadline: Instant,
    hung_up: &CancellationToken,
) -> Result<Fate, QueryError> {
    let user = sender.permitted()?;
    // The holder is asked first, so that a statement which it has just stored is not taken for lost.
    let is_storing = match holder {
        Some(holder) => trino.service.submissions.is_storing_at(holder, id).await,
        None => Some(false),
    };
    if is_storing == Some(true) {
        return Err(store_is_down());
    }
    let held = match timeout(GIVE_UP_AFTER, find_held(trino, user, id)).await.map_err(|_| store_is_down())?? {
        Some(Kept::Waiting(held)) => held,
        None if is_storing.is_none() => return Err(store_is_down()),
        None if holder.is_some() => {
            withdraw_unstored(trino, id, not_stored()).await?;
            return match withdraw(trino, user, id, not_stored()).await? {
                Fate::Unsettled => Err(not_stored()),
                fate => Ok(fate),
            };
        }
        _ => return withdraw(trino, user, id, not_started()).await,
    };
    // It runs with the rights of this request, and the audit log names the principal that sent it.
    if held.user != user.name || held.origin.principal != sender.origin.principal {
        return Err(not_found(id.as_str()));
    }
    let Some(mark) = trino.held.take_up(id, &held, clock(&trino.service.node)?).await? else {
        return withdraw(trino, user, id, not_started()).await;
    };
    let (mut sender, submission) = (sender.clone(), held.submission);
    sender.origin = held.origin;
    let attempt = || trino.service.submissions.submit(&sender, id.clone(), submission.clone());
    let outcome = trino.retry_queues.insist(&user.name, hung_up, attempt).await;
    let outcome = outcome.unwrap_or_else(|TurnedAway(error)| Err(error));
    if !outcome.as_ref().is_err_and(|error| error.code.retryable()) {
        trino.held.settle(mark).await;
    }
    // A catalog or a table's bucket may be down for good. A write outwaits the cluster's own trouble, as its withdrawal must.
    let may_give_up = |error: &QueryError| {
        matches!(error.code, ErrorCode::CatalogUnavailable | ErrorCode::StoreUnavailable) || !writes(&submission.sql)
    };
    match outcome {
        Ok(submitted) => Ok(Fate::Accepted(submitted.status.into())),
        Err(error) if will_pass(&error) && (Instant::now() < deadline || !may_give_up(&error)) => Err(error),
        Err(refusal) => withdraw(trino, user, id, refusal).await,
    }
}

fn store_is_down() -> QueryError {
    QueryError::new(ErrorCode::StoreUnavailable, "the store, where the statement waits, does not answer")
}

/// Must precede the [`withdraw`] of a statement that may still be on its way to the store.
pub async fn withdraw_unstored(trino: &Trino, id: &QueryId, error: QueryError) -> Result<(), QueryError> {
    if !is_statement_id(id.as_str()) {
        return Err(not_found(id.as_str()));
    }
    trino.held.withdraw_unstored(id, error, clock(&trino.service.node)?).await
}

/// Like a query, it does not exist for a request with fewer rights than it was sent with.
pub async fn find_held(trino: &Arc<Trino>, user: &User, id: &QueryId) -> Result<Option<Kept>, QueryError> {
    match trino.held.read(id).await? {
        Some(Kept::Waiting(held) | Kept::Withdrawn { statement: held, .. })
            if !trino.service.node.access.may_read_statement(user, &held.user, &held.rights) =>
        {
            Err(not_found(id.as_str()))
        }
        kept => Ok(kept),
    }
}

/// Sees to it that a statement is accepted already or never will be, though other requests may be starting it. It ends
/// with `error`, unless it has been withdrawn before.
pub async fn withdraw(trino: &Arc<Trino>, user: &User, id: &QueryId, error: QueryError) -> Result<Fate, QueryError> {
    let held = &trino.held;
    let (statement, error, is_withdrawn) = match find_held(trino, user, id).await? {
        Some(Kept::Waiting(statement)) => {
            let is_withdrawn = held.withdraw(id, statement.clone(), error.clone()).await.is_ok();
            (Some(statement), error, is_withdrawn)
        }
        Some(Kept::Withdrawn { statement, error }) => (Some(statement), error, true),
        None => (None, error, true),
    };
    let may_yet_start = match statement {
        Some(_) => !is_withdrawn || held.may_yet_start(id).await?,
        None => held.is_marked(id).await?,
    };
    if let Some(Held { user: name, origin, rights, submission, .. }) = statement.clone().filter(|_| may_yet_start) {
        let request = Request { user: User::named(name), origin, query: id.clone(), submission, alias: None };
        trino.service.submissions.forestall_held(&request, rights, &error).await?;
    }
    match trino.service.queries.status(user, id).await {
        Ok(status) => Ok(Fate::Accepted(status.into())),
        Err(failure) if failure.code != ErrorCode::NotFound => Err(failure),
        Err(_) if may_yet_start => Ok(Fate::Unsettled),
        Err(_) => {
            if let Some(statement) = statement {
                trino.service.node.audit.refused(&trino.service.node.ledger, statement.for_audit(id), &error).await?;
            }
            Ok(Fate::NeverStarts(error))
        }
    }
}
