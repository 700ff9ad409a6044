//! What a `POST` starts: a query, or a change of the session, which the client is told to remember.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use holdfast_net::clock::wall_us;
use holdfast_net::{MAX_HEAD_BYTES, Sender};
use holdfast_protocol::{Class, ErrorCode, QueryError, QueryId};
use holdfast_sql::statement::session::{
    Command, TIME_ZONE, check_in_transaction, interpret, may_concern_session, writes,
};
use holdfast_sql::{CATALOG, check_schema};
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use super::kill_query::kill_query;
use super::retry_queue::TurnedAway;
use super::session::{Session, check_property, encode};
use super::wait::Wait;
use super::{ANSWER_WITHIN, Trino, longest_wait, repeated, transaction};
use crate::access::VisibleTables;
use crate::audit::Statement;
use crate::held::{Held, Kept, clock};
use crate::planning::crashed;
use crate::service::{Status, Submission, not_found, will_pass};

/// The least time between two tries at a link. Each may leave a line in the audit log.
const REPEAT_AFTER: Duration = Duration::from_secs(5);

/// When a statement arrived.
#[derive(Clone, Copy)]
struct Sent {
    at: Instant,
    wall_us: i64,
}

pub enum Started {
    Query(Box<Status>),
    /// A write, or a read that is slow to be accepted. It waits until its client asks at its link.
    Held(Wait),
    /// A statement of the session that is [tried again](repeated) when its client asks at its link.
    Repeated(String, Wait),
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

/// The client cannot repeat a submission under the same id, so that is done for it. `wait` is that of a statement
/// which has come back in a link.
pub async fn start(
    trino: &Arc<Trino>,
    session: &Session,
    id: &QueryId,
    text: String,
    wait: Option<Wait>,
) -> Result<Started, QueryError> {
    let (trino, session, id) = (trino.clone(), session.clone(), id.clone());
    let sent = Sent { at: Instant::now(), wall_us: wall_us() };
    to_the_end(|hung_up| async move {
        // What an `EXECUTE` stands for came in a header.
        let (executed, is_read, is_of_session) = (OnceLock::new(), OnceLock::new(), OnceLock::new());
        let waits_until = wait.unwrap_or_default().deadline(longest_wait(&trino));
        let attempt = || async {
            let command = command(&trino, &session, &id, text.clone()).await?;
            let has_effect = matches!(command, Command::Query(_) | Command::KillQuery(_));
            // Anybody can make up a link, and have another's browser follow it.
            if has_effect && wait.is_some() {
                return Err(not_found(id.as_str()));
            }
            is_of_session.get_or_init(|| !has_effect);
            if let Command::Query(sql) = &command {
                if *sql != text {
                    executed.get_or_init(|| sql.clone());
                }
                is_read.get_or_init(|| !writes(sql));
            }
            try_to_start(&trino, &session, &id, command, is_read.get() == Some(&true), sent).await
        };
        let outcome = trino.retry_queues.insist(session.sender.acts_as(), &hung_up, attempt).await;
        let mut outcome = outcome.unwrap_or_else(|TurnedAway(error)| Ok(Started::TurnedAway(error)));
        let (sql, sent_at_us) = (executed.get().unwrap_or(&text), sent.wall_us);
        if let Ok(Started::TurnedAway(error)) | Err(error) = &outcome
            && is_outage(error)
            && is_read.get() == Some(&true)
            && !hung_up.is_cancelled()
        {
            outcome = outwait(&trino, &session, &id, sql, sent, error.clone()).await;
        }
        let [catalog, schema] = ["x-trino-catalog", "x-trino-schema"].map(|name| session.header(name));
        let (catalog, schema) = (catalog.as_deref(), schema.as_deref());
        let (user, origin) = (session.sender.acts_as(), &trino.service.node.access.origin_of(&session.sender));
        let rights = &trino.service.node.access.rights_of(&session.sender);
        let statement = Statement { user, origin, rights, sent_at_us, id: id.as_str(), sql, catalog, schema };
        let (audit, ledger) = (&trino.service.node.audit, &trino.service.node.ledger);
        if let Ok(Started::Use { .. } | Started::Update { .. }) = &outcome
            && let Err(error) = audit.changed_session(ledger, statement).await
        {
            outcome = Err(error);
        }
        if let Ok(Started::TurnedAway(error)) | Err(error) = &outcome {
            let may_wait = is_outage(error) && is_of_session.get() == Some(&true) && Instant::now() < waits_until;
            if may_wait && let Some(encoded) = repeated::encode(&session, &text) {
                sleep_until(sent.at + REPEAT_AFTER).await;
                return Ok(Started::Repeated(encoded, Wait::default().until(waits_until)));
            }
            audit.refused(ledger, statement, error).await?;
            if may_wait {
                // Stock clients send a statement again after a 503.
                return Ok(Started::TurnedAway(error.clone()));
            }
        }
        outcome
    })
    .await
}

/// Overload is none: to let its statements wait would only add to it.
fn is_outage(error: &QueryError) -> bool {
    will_pass(error) && error.code != ErrorCode::Overloaded
}

/// Holds a read that an outage has kept from being accepted, unless it has waited long enough.
async fn outwait(
    trino: &Arc<Trino>,
    session: &Session,
    id: &QueryId,
    sql: &str,
    sent: Sent,
    outage: QueryError,
) -> Result<Started, QueryError> {
    let submission = session.submission(sql.to_owned())?;
    if Instant::now() >= deadline(trino, &session.sender, &submission, sent)? {
        return Err(outage);
    }
    // Stock clients send a statement again after a 503.
    Ok(hold(trino, &session.sender, id, submission, true, sent).await.unwrap_or(Started::TurnedAway(outage)))
}

/// When a statement has waited for `--stall-seconds`, or for longer than it may run.
fn deadline(trino: &Trino, sender: &Sender, submission: &Submission, sent: Sent) -> Result<Instant, QueryError> {
    let limits = trino.service.node.access.limits(sender.permitted()?, &submission.limits);
    let run_time = limits.ok().and_then(|limits| limits.run_ms).map_or(Duration::MAX, Duration::from_millis);
    Ok(sent.at + longest_wait(trino).min(run_time))
}

/// In a task of its own, so that a client that hangs up does not keep its statement out of the audit log.
pub async fn to_the_end<T: Send + 'static, F>(work: impl FnOnce(CancellationToken) -> F) -> Result<T, QueryError>
where
    F: Future<Output = Result<T, QueryError>> + Send + 'static,
{
    let hung_up = CancellationToken::new();
    let _on_drop = hung_up.drop_guard_ref();
    tokio::spawn(work(hung_up.clone())).await.unwrap_or_else(|panic| Err(crashed(&panic)))
}

async fn try_to_start(
    trino: &Arc<Trino>,
    session: &Session,
    id: &QueryId,
    command: Command,
    is_read: bool,
    sent: Sent,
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
        Command::Query(sql) if !is_read => {
            let submission = session.submission(sql)?;
            trino.service.submissions.check_write(user, id, &submission).await?;
            return hold(trino, &session.sender, id, submission, false, sent).await;
        }
        Command::Query(sql) => {
            let submission = session.submission(sql)?;
            let submitting =
                trino.service.submissions.submit_under_own_id(&session.sender, id.clone(), submission.clone());
            let Ok(submitted) = timeout_at(sent.at + ANSWER_WITHIN, submitting).await else {
                // Its planning goes on, and may end in an acceptance. The client learns this id, so it must keep it.
                trino.service.submissions.note_doubt(id);
                return hold(trino, &session.sender, id, submission, true, sent).await;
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
            let tables = VisibleTables::new(&trino.service.queries, user);
            let silent =
                |_| QueryError::new(ErrorCode::CatalogUnavailable, format!("the catalog {catalog} does not answer"));
            timeout_at(sent.at + ANSWER_WITHIN, check_schema(&catalog, &schema, &tables)).await.map_err(silent)??;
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

/// Leaves a statement in the store, where any coordinator finds it when the client asks for its first link. A read has
/// been submitted before, and a write has not.
async fn hold(
    trino: &Arc<Trino>,
    sender: &Sender,
    id: &QueryId,
    submission: Submission,
    reads: bool,
    sent: Sent,
) -> Result<Started, QueryError> {
    let (node, deadline) = (&trino.service.node, deadline(trino, sender, &submission, sent)?);
    let (user, origin, rights) =
        (&sender.permitted()?.name, node.access.origin_of(sender), node.access.rights_of(sender));
    let (ledger_time_us, timeline) = (Some(clock(node)?.now_us()), node.ledger.timeline()?);
    let held =
        Held { user: user.clone(), origin, rights, submission, sent_at_us: sent.wall_us, ledger_time_us, timeline };
    let charging = trino.held_quota.charge(node, user, id, Kept::Waiting(held.clone()).encode().len() as u64);
    let too_slow = |_| QueryError::new(ErrorCode::LedgerUnavailable, "too many of your statements are waiting");
    timeout_at(sent.at + ANSWER_WITHIN, charging).await.map_err(too_slow)??;
    let is_stored = trino.service.submissions.hold(sender, id, held, reads).await;
    Ok(Started::Held(Wait { left_ms: None, reads, holder: (!is_stored).then_some(node.id) }.until(deadline)))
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
