//! What a `POST` starts: a query, or a change of the session, which the client is told to remember.

use std::sync::OnceLock;
use std::time::Duration;

use holdfast_ledger::{Clock, Found};
use holdfast_net::clock::wall_us;
use holdfast_net::{MAX_HEAD_BYTES, Sender, User};
use holdfast_protocol::{Class, ErrorCode, QueryError, QueryId, keys};
use holdfast_sql::statement::session::{
    Command, TIME_ZONE, check_in_transaction, interpret, may_concern_session, writes,
};
use holdfast_sql::{CATALOG, check_schema};
use object_store::path::Path;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::held::{Held, Kept};
use super::kill_query::kill_query;
use super::retry_queue::TurnedAway;
use super::session::{Session, check_property, encode};
use super::{ANSWER_WITHIN, Service, transaction, will_pass};
use crate::access::VisibleTables;
use crate::audit::Statement;
use crate::leftovers::unavailable;
use crate::planning::crashed;
use crate::service::{QueryService, Request, Status, Submission, not_found};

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
pub async fn start(service: &Service, session: &Session, id: &QueryId, text: String) -> Result<Started, QueryError> {
    let (service, session, id, sent_at_us) = (service.clone(), session.clone(), id.clone(), wall_us());
    let answer_by = Instant::now() + ANSWER_WITHIN;
    to_the_end(|hung_up| async move {
        // What an `EXECUTE` stands for came in a header.
        let executed = OnceLock::new();
        let attempt = || async {
            let command = command(&service, &session, &id, text.clone()).await?;
            if let Command::Query(sql) = &command
                && *sql != text
            {
                executed.get_or_init(|| sql.clone());
            }
            try_to_start(&service, &session, &id, command, sent_at_us, answer_by).await
        };
        let outcome = service.retry_queues.insist(session.sender.acts_as(), &hung_up, attempt).await;
        let outcome = outcome.unwrap_or_else(|TurnedAway(error)| Ok(Started::TurnedAway(error)));
        let sql = executed.get().unwrap_or(&text);
        let [catalog, schema] = ["x-trino-catalog", "x-trino-schema"].map(|name| session.header(name));
        let (catalog, schema) = (catalog.as_deref(), schema.as_deref());
        let (user, origin) = (session.sender.acts_as(), &session.sender.origin);
        let rights = &service.rights_of(&session.sender);
        let statement = Statement { user, origin, rights, sent_at_us, id: id.as_str(), sql, catalog, schema };
        match &outcome {
            Ok(Started::Query(_) | Started::Held) => {}
            Ok(Started::Use { .. } | Started::Update { .. }) => {
                service.audit.changed_session(&service.ledger, statement).await?
            }
            Ok(Started::TurnedAway(error)) | Err(error) => {
                service.audit.refused(&service.ledger, statement, error).await?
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
pub async fn start_held(service: &Service, sender: &Sender, id: &QueryId) -> Result<Fate, QueryError> {
    let (service, sender, id) = (service.clone(), sender.clone(), id.clone());
    let start = to_the_end(|hung_up| async move { submit_held(&service, &sender, &id, &hung_up).await });
    let mut start = Box::pin(start);
    timeout(ANSWER_WITHIN, &mut start).await.unwrap_or_else(|_| {
        tokio::spawn(start);
        Ok(Fate::Unsettled)
    })
}

async fn submit_held(
    service: &Service,
    sender: &Sender,
    id: &QueryId,
    hung_up: &CancellationToken,
) -> Result<Fate, QueryError> {
    let user = sender.permitted()?;
    let Some(Kept::Waiting(held)) = find_held(service, user, id).await? else {
        return withdraw(service, user, id, not_started()).await;
    };
    // It runs with the rights of this request, and the audit log names the principal that sent it.
    if held.user != user.name || held.origin.principal != sender.origin.principal {
        return Err(not_found(id.as_str()));
    }
    let Some(mark) = service.held_writes.take_up(id, &held, clock(service)?).await? else {
        return withdraw(service, user, id, not_started()).await;
    };
    let (mut sender, submission) = (sender.clone(), held.submission);
    sender.origin = held.origin;
    let attempt = || service.submit(&sender, id.clone(), submission.clone());
    let Ok(outcome) = service.retry_queues.insist(&user.name, hung_up, attempt).await else {
        return Ok(Fate::Unsettled);
    };
    if !outcome.as_ref().is_err_and(|error| error.code.retryable()) {
        service.held_writes.settle(mark).await;
    }
    let refusal = match outcome {
        Ok(submitted) => return Ok(Fate::Accepted(submitted.status.into())),
        // It may be a table's bucket that is down. If it is the cluster's store, the withdrawal waits for that.
        Err(error)
            if error.code == ErrorCode::StoreUnavailable
                && is_past_run_time(service, user, &submission, held.ledger_time_us)? =>
        {
            error
        }
        // A catalog that is down may be so for good. But after a hang-up it has not been waited for.
        Err(error) if will_pass(&error) && (error.code != ErrorCode::CatalogUnavailable || hung_up.is_cancelled()) => {
            return Ok(Fate::Unsettled);
        }
        Err(refusal) => refusal,
    };
    withdraw(service, user, id, refusal).await
}

/// Whether a statement that was sent at this time of the ledger's clock has waited for longer than it may run.
fn is_past_run_time(
    service: &QueryService,
    user: &User,
    submission: &Submission,
    sent_us: Option<i64>,
) -> Result<bool, QueryError> {
    let limits = service.rules.borrow().limits(user, &submission.limits);
    let Some((run_ms, sent_us)) = limits.ok().and_then(|limits| limits.run_ms).zip(sent_us) else { return Ok(false) };
    Ok(sent_us <= clock(service)?.us_before(Duration::from_millis(run_ms)))
}

/// Like a query, it does not exist for a request with fewer rights than it was sent with.
pub async fn find_held(service: &QueryService, user: &User, id: &QueryId) -> Result<Option<Kept>, QueryError> {
    match service.held_writes.read(id).await? {
        Some(Kept::Waiting(held) | Kept::Withdrawn { statement: held, .. })
            if !service.may_read_statement(user, &held.user, &held.rights) =>
        {
            Err(not_found(id.as_str()))
        }
        kept => Ok(kept),
    }
}

/// It has not been read until the ledger is paired.
fn clock(service: &QueryService) -> Result<&Clock, QueryError> {
    service.ledger.pairing()?;
    Ok(service.ledger.clock())
}

/// Whether the collector may remove this old object of a statement. One that never became a query gets its line in the
/// audit log first. If it has a line already, that is the one that is read.
pub async fn release(service: &QueryService, id: &QueryId, key: &Path) -> Result<bool, QueryError> {
    if key.as_ref() == keys::withdrawal_of_statement(id) {
        return match service.held_writes.needs_withdrawal(id, clock(service)?).await {
            Err(error) if will_pass(&error) => Err(error),
            is_needed => Ok(is_needed != Ok(true)),
        };
    }
    let Found::Nothing = service.logs.read(id).await? else { return Ok(true) };
    let (statement, error) = match service.held_writes.read(id).await {
        Ok(Some(Kept::Waiting(statement))) => {
            service.held_writes.abandon(id, &statement, &not_started(), clock(service)?).await?;
            (statement, not_started())
        }
        Ok(Some(Kept::Withdrawn { statement, error })) => (statement, error),
        Err(error) if will_pass(&error) => return Err(error),
        Ok(None) | Err(_) => return Ok(true),
    };
    service.audit.abandoned(statement.for_audit(id), &error).await.map(|()| true).map_err(unavailable)
}

pub fn not_started() -> QueryError {
    QueryError::new(
        ErrorCode::Cancelled,
        "the statement was cancelled before it started, or not started within an hour",
    )
}

/// Sees to it that a statement is accepted already or never will be, though other requests may be starting it. It ends
/// with `error`, unless it has been withdrawn before.
pub async fn withdraw(service: &Service, user: &User, id: &QueryId, error: QueryError) -> Result<Fate, QueryError> {
    let held = &service.held_writes;
    let (statement, error, is_withdrawn) = match find_held(service, user, id).await? {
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
        service.forestall_held(&request, rights, &error).await?;
    }
    match service.status(user, id).await {
        Ok(status) => Ok(Fate::Accepted(status.into())),
        Err(failure) if failure.code != ErrorCode::NotFound => Err(failure),
        Err(_) if may_yet_start => Ok(Fate::Unsettled),
        Err(_) => {
            if let Some(statement) = statement {
                service.audit.refused(&service.ledger, statement.for_audit(id), &error).await?;
            }
            Ok(Fate::NeverStarts(error))
        }
    }
}

async fn try_to_start(
    service: &Service,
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
            service.check_write(user, id, &submission).await?;
            return hold(service, &session.sender, id, submission, sent_at_us).await;
        }
        Command::Query(sql) => {
            let submission = session.submission(sql)?;
            let submitting = service.submit_under_own_id(&session.sender, id.clone(), submission.clone());
            let Ok(submitted) = timeout_at(answer_by, submitting).await else {
                // Its planning goes on, and may end in an acceptance. The client learns this id, so it must keep it.
                service.in_doubt.note(id);
                service.held_writes.mark(id).await?;
                return hold(service, &session.sender, id, submission, sent_at_us).await;
            };
            return Ok(Started::Query(Box::new(submitted?.status)));
        }
        Command::Prepare { name, sql } => (
            "PREPARE",
            vec![("x-trino-added-prepare", format!("{}={}", encode(&name), super::prepared::to_header(&sql)))],
        ),
        Command::Deallocate { name } => ("DEALLOCATE", vec![("x-trino-deallocated-prepare", encode(&name))]),
        Command::SetProperty { name, value } => {
            check_property(&name, &value, VisibleTables::new(service, user))?;
            ("SET SESSION", set(&name, &value))
        }
        Command::ResetProperty { name } => ("RESET SESSION", clear(&name)),
        Command::SetAuthorization(Some(name)) => {
            service.directory.check_impersonation(&session.sender.origin.principal, &name)?;
            ("SET SESSION AUTHORIZATION", vec![("x-trino-set-authorization-user", name)])
        }
        Command::SetAuthorization(None) => {
            ("RESET SESSION AUTHORIZATION", vec![("x-trino-reset-authorization-user", "true".to_owned())])
        }
        Command::SetTimeZone(Some(zone)) => ("SET TIME ZONE", set(TIME_ZONE, zone.name())),
        Command::SetTimeZone(None) => ("SET TIME ZONE", clear(TIME_ZONE)),
        Command::StartTransaction => ("START TRANSACTION", transaction::start(session, id)?),
        Command::EndTransaction { kind } => (kind, transaction::end(session)?),
        Command::KillQuery(query) => kill_query(service, user, &query).await.map(|()| ("CALL", Vec::new()))?,
        Command::Use { catalog, schema } => {
            let catalog = catalog.or_else(|| session.header("x-trino-catalog")).unwrap_or_else(|| CATALOG.to_owned());
            check_schema(&catalog, &schema, &VisibleTables::new(service, user)).await?;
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
    service: &Service,
    sender: &Sender,
    id: &QueryId,
    submission: Submission,
    sent_at_us: i64,
) -> Result<Started, QueryError> {
    let (user, origin, rights) = (&sender.permitted()?.name, sender.origin.clone(), service.rights_of(sender));
    let (ledger_time_us, timeline) = (Some(clock(service)?.now_us()), service.ledger.timeline()?);
    let held =
        Kept::Waiting(Held { user: user.clone(), origin, rights, submission, sent_at_us, ledger_time_us, timeline });
    service.held_quota.charge(service, user, id, held.encode().len() as u64).await?;
    service.held_writes.keep(id, &held).await?;
    Ok(Started::Held)
}

async fn command(service: &Service, session: &Session, id: &QueryId, text: String) -> Result<Command, QueryError> {
    if !may_concern_session(&text) {
        return Ok(Command::Query(text));
    }
    let class: Class = session.submission(String::new())?.class.unwrap_or_default();
    let (user, bytes) = (session.sender.permitted()?, text.len());
    let interpreting = |_| {
        let (text, session) = (text.clone(), session.clone());
        async move { interpret(&text, &session) }
    };
    service.within_budget(user, id, class, bytes, interpreting).await
}
