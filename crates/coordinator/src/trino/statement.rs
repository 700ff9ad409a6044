//! What a `POST` starts: a query, or a change of the session, which the client is told to remember.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use holdfast_net::clock::wall_us;
use holdfast_net::{MAX_HEAD_BYTES, Sender, User};
use holdfast_protocol::{Class, ErrorCode, QueryError, QueryId};
use holdfast_sql::statement::session::{
    Command, TIME_ZONE, check_in_transaction, interpret, may_concern_session, writes,
};
use holdfast_sql::{CATALOG, check_schema};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::kill_query::kill_query;
use super::retry_queue::TurnedAway;
use super::session::{Session, check_property, encode};
use super::{ANSWER_WITHIN, Trino, transaction};
use crate::access::VisibleTables;
use crate::audit::Statement;
use crate::held::{Held, Kept, clock, not_started};
use crate::planning::crashed;
use crate::service::{Request, Status, Submission, not_found, will_pass};

pub enum Started {
    Query(Box<Status>),
    /// A write, or a read that is slow to be accepted. It waits for [`start_held`].
    Held,
    /// Refused at once for trouble that will pass, because too many statements are waiting for that already.
    TurnedAway(QueryError),
    Use {
        catalog: String,
        schema: String,
    },
    Update {
        kind: &'static str,
        headers: Vec<(&'static str, String)>,
    },
}

/// The client cannot repeat a submission under the same id, so that is done for it.
pub async fn start(trino: &Arc<Trino>, session: &Session, id: &QueryId, text: String) -> Result<Started, QueryError> {
    let (trino, session, id, sent_at_us) = (trino.clone(), session.clone(), id.clone(), wall_us());
    let answer_by = Instant::now() + ANSWER_WITHIN;
    to_the_end(|hung_up| async move {
        // What an `EXECUTE` stands for came in a header.
        let executed = OnceLock::new();
        let attempt = || async {
            let command = command(&trino, &session, &id, text.clone()).await?;
            if let Command::Query(sql) = &command
                && *sql != text
            {
                executed.get_or_init(|| sql.clone());
            }
            try_to_start(&trino, &session, &id, command, sent_at_us, answer_by).await
        };
        let outcome = trino.retry_queues.insist(session.sender.acts_as(), &hung_up, attempt).await;
        let outcome = outcome.unwrap_or_else(|TurnedAway(error)| Ok(Started::TurnedAway(error)));
        let sql = executed.get().unwrap_or(&text);
        let [catalog, schema] = ["x-trino-catalog", "x-trino-schema"].map(|name| session.header(name));
        let (catalog, schema) = (catalog.as_deref(), schema.as_deref());
        let (user, origin) = (session.sender.acts_as(), &session.sender.origin);
        let rights = &trino.service.node.access.rights_of(&session.sender);
        let statement = Statement { user, origin, rights, sent_at_us, id: id.as_str(), sql, catalog, schema };
        match &outcome {
            Ok(Started::Query(_) | Started::Held) => {}
            Ok(Started::Use { .. } | Started::Update { .. }) => {
                trino.service.node.audit.changed_session(&trino.service.node.ledger, statement).await?
            }
            Ok(Started::TurnedAway(error)) | Err(error) => {
                trino.service.node.audit.refused(&trino.service.node.ledger, statement, error).await?
            }
        }
        outcome
    })
    .await
}

/// In a task of its own, so that a client that hangs up does not keep its statement out of the audit log.
async fn to_the_end<T: Send + 'static, F>(work: impl FnOnce(CancellationToken) -> F) -> Result<T, QueryError>
where
    F: Future<Output = Result<T, QueryError>> + Send + 'static,
{
    let hung_up = CancellationToken::new();
    let _on_drop = hung_up.drop_guard_ref();
    tokio::spawn(work(hung_up.clone())).await.unwrap_or_else(|panic| Err(crashed(&panic)))
}

pub enum Fate {
    Accepted(Box<Status>),
    NeverStarts(QueryError),
    Unsettled,
}

/// A start that outlasts [`ANSWER_WITHIN`] goes on, and the client's next request learns what became of it.
pub async fn start_held(trino: &Arc<Trino>, sender: &Sender, id: &QueryId) -> Result<Fate, QueryError> {
    let (trino, sender, id) = (trino.clone(), sender.clone(), id.clone());
    let start = to_the_end(|hung_up| async move { submit_held(&trino, &sender, &id, &hung_up).await });
    let mut start = Box::pin(start);
    timeout(ANSWER_WITHIN, &mut start).await.unwrap_or_else(|_| {
        tokio::spawn(start);
        Ok(Fate::Unsettled)
    })
}

async fn submit_held(
    trino: &Arc<Trino>,
    sender: &Sender,
    id: &QueryId,
    hung_up: &CancellationToken,
) -> Result<Fate, QueryError> {
    let user = sender.permitted()?;
    let Some(Kept::Waiting(held)) = find_held(trino, user, id).await? else {
        return withdraw(trino, user, id, not_started()).await;
    };
    // It runs with the rights of this request, and the audit log names the principal that sent it.
    if held.user != user.name || held.origin.principal != sender.origin.principal {
        return Err(not_found(id.as_str()));
    }
    let Some(mark) = trino.held_writes.take_up(id, &held, clock(&trino.service.node)?).await? else {
        return withdraw(trino, user, id, not_started()).await;
    };
    let (mut sender, submission) = (sender.clone(), held.submission);
    sender.origin = held.origin;
    let attempt = || trino.service.submissions.submit(&sender, id.clone(), submission.clone());
    let Ok(outcome) = trino.retry_queues.insist(&user.name, hung_up, attempt).await else {
        return Ok(Fate::Unsettled);
    };
    if !outcome.as_ref().is_err_and(|error| error.code.retryable()) {
        trino.held_writes.settle(mark).await;
    }
    let refusal = match outcome {
        Ok(submitted) => return Ok(Fate::Accepted(submitted.status.into())),
        // It may be a table's bucket that is down. If it is the cluster's store, the withdrawal waits for that.
        Err(error)
            if error.code == ErrorCode::StoreUnavailable
                && is_past_run_time(trino, user, &submission, held.ledger_time_us)? =>
        {
            error
        }
        // A catalog that is down may be so for good. But after a hang-up it has not been waited for.
        Err(error) if will_pass(&error) && (error.code != ErrorCode::CatalogUnavailable || hung_up.is_cancelled()) => {
            return Ok(Fate::Unsettled);
        }
        Err(refusal) => refusal,
    };
    withdraw(trino, user, id, refusal).await
}

/// Whether a statement that was sent at this time of the ledger's clock has waited for longer than it may run.
fn is_past_run_time(
    trino: &Arc<Trino>,
    user: &User,
    submission: &Submission,
    sent_us: Option<i64>,
) -> Result<bool, QueryError> {
    let limits = trino.service.node.access.limits(user, &submission.limits);
    let Some((run_ms, sent_us)) = limits.ok().and_then(|limits| limits.run_ms).zip(sent_us) else { return Ok(false) };
    Ok(sent_us <= clock(&trino.service.node)?.us_before(Duration::from_millis(run_ms)))
}

/// Like a query, it does not exist for a request with fewer rights than it was sent with.
pub async fn find_held(trino: &Arc<Trino>, user: &User, id: &QueryId) -> Result<Option<Kept>, QueryError> {
    match trino.held_writes.read(id).await? {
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
    let held = &trino.held_writes;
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

async fn try_to_start(
    trino: &Arc<Trino>,
    session: &Session,
    id: &QueryId,
    command: Command,
    sent_at_us: i64,
    answer_by: Instant,
) -> Result<Started, QueryError> {
    let user = session.sender.permitted()?;
    let set = |name: &str, value: &str| vec![("x-trino-set-session", format!("{name}={}", encode(value)))];
    let clear = |name: &str| vec![("x-trino-clear-session", encode(name))];
    if let Command::Query(sql) = &command
        && transaction::is_open(session)
    {
        check_in_transaction(sql)?;
    }
    let (kind, headers) = match command {
        Command::Query(sql) if writes(&sql) => {
            let submission = session.submission(sql)?;
            trino.service.submissions.check_write(user, id, &submission).await?;
            return hold(trino, &session.sender, id, submission, sent_at_us).await;
        }
        Command::Query(sql) => {
            let submission = session.submission(sql)?;
            let submitting =
                trino.service.submissions.submit_under_own_id(&session.sender, id.clone(), submission.clone());
            let Ok(submitted) = timeout_at(answer_by, submitting).await else {
                // Its planning goes on, and may end in an acceptance. The client learns this id, so it must keep it.
                trino.service.submissions.note_doubt(id);
                trino.held_writes.mark(id).await?;
                return hold(trino, &session.sender, id, submission, sent_at_us).await;
            };
            return Ok(Started::Query(Box::new(submitted?.status)));
        }
        Command::Prepare { name, sql } => (
            "PREPARE",
            vec![("x-trino-added-prepare", format!("{}={}", encode(&name), super::prepared::to_header(&sql)))],
        ),
        Command::Deallocate { name } => ("DEALLOCATE", vec![("x-trino-deallocated-prepare", encode(&name))]),
        Command::SetProperty { name, value } => {
            check_property(&name, &value, VisibleTables::new(&trino.service.queries, user))?;
            ("SET SESSION", set(&name, &value))
        }
        Command::ResetProperty { name } => ("RESET SESSION", clear(&name)),
        Command::SetAuthorization(Some(name)) => {
            trino.service.node.access.directory().check_impersonation(&session.sender.origin.principal, &name)?;
            ("SET SESSION AUTHORIZATION", vec![("x-trino-set-authorization-user", name)])
        }
        Command::SetAuthorization(None) => {
            ("RESET SESSION AUTHORIZATION", vec![("x-trino-reset-authorization-user", "true".to_owned())])
        }
        Command::SetTimeZone(Some(zone)) => ("SET TIME ZONE", set(TIME_ZONE, zone.name())),
        Command::SetTimeZone(None) => ("SET TIME ZONE", clear(TIME_ZONE)),
        Command::StartTransaction => ("START TRANSACTION", transaction::start(session, id)?),
        Command::EndTransaction { kind } => (kind, transaction::end(session)?),
        Command::KillQuery(query) => kill_query(trino, user, &query).await.map(|()| ("CALL", Vec::new()))?,
        Command::Use { catalog, schema } => {
            let catalog = catalog.or_else(|| session.header("x-trino-catalog")).unwrap_or_else(|| CATALOG.to_owned());
            check_schema(&catalog, &schema, &VisibleTables::new(&trino.service.queries, user)).await?;
            if !schema.is_ascii() || schema.contains(char::is_control) {
                let message = "USE of a schema whose name cannot be a header is not supported; name it in each query";
                return Err(QueryError::new(ErrorCode::NotSupported, message));
            }
            return Ok(Started::Use { catalog, schema });
        }
    };
    if headers.iter().any(|(_, value)| value.len() > MAX_HEAD_BYTES) {
        let message = format!("a client keeps its session in headers, which may hold {} KiB", MAX_HEAD_BYTES >> 10);
        return Err(QueryError::new(ErrorCode::QueryTooComplex, message));
    }
    Ok(Started::Update { kind, headers })
}

/// Leaves a statement in the store, where any coordinator finds it when the client asks for its first link.
async fn hold(
    trino: &Arc<Trino>,
    sender: &Sender,
    id: &QueryId,
    submission: Submission,
    sent_at_us: i64,
) -> Result<Started, QueryError> {
    let (user, origin, rights) =
        (&sender.permitted()?.name, sender.origin.clone(), trino.service.node.access.rights_of(sender));
    let (ledger_time_us, timeline) =
        (Some(clock(&trino.service.node)?.now_us()), trino.service.node.ledger.timeline()?);
    let held =
        Kept::Waiting(Held { user: user.clone(), origin, rights, submission, sent_at_us, ledger_time_us, timeline });
    trino.held_quota.charge(&trino.service.node, user, id, held.encode().len() as u64).await?;
    trino.held_writes.keep(id, &held).await?;
    Ok(Started::Held)
}

async fn command(trino: &Arc<Trino>, session: &Session, id: &QueryId, text: String) -> Result<Command, QueryError> {
    if !may_concern_session(&text) {
        return Ok(Command::Query(text));
    }
    let class: Class = session.submission(String::new())?.class.unwrap_or_default();
    let (user, bytes) = (session.sender.permitted()?, text.len());
    let interpreting = |_| {
        let (text, session) = (text.clone(), session.clone());
        async move { interpret(&text, &session) }
    };
    trino.service.submissions.within_budget(user, id, class, bytes, interpreting).await
}
