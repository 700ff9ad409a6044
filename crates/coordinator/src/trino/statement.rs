//! What a `POST` starts: a query, or a change of the session, which the client is told to remember.

use holdfast_net::{Sender, User};
use holdfast_protocol::{Class, ErrorCode, QueryError, QueryId};
use holdfast_sql::statement::session::{Command, TIME_ZONE, interpret, may_concern_session, writes};
use holdfast_sql::{CATALOG, check_schema};
use tokio::time::{Instant, sleep};

use super::held::{Held, Kept};
use super::session::{Session, check_property, encode};
use super::{BACKOFF, GIVE_UP_AFTER, Service, will_pass};
use crate::access::VisibleTables;
use crate::audit::Statement;
use crate::service::{Request, Status};

pub enum Started {
    Query(Box<Status>),
    /// A write, which waits for [`start_held`].
    Held,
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
    let outcome = insist(|| try_to_start(service, session, id, text.clone())).await;
    let [catalog, schema] = ["x-trino-catalog", "x-trino-schema"].map(|name| session.header(name));
    let (catalog, schema) = (catalog.as_deref(), schema.as_deref());
    let statement = Statement { sender: &session.sender, id: id.as_str(), sql: &text, catalog, schema };
    match &outcome {
        Ok(Started::Query(_) | Started::Held) => {}
        Ok(Started::Use { .. } | Started::Update { .. }) => service.audit.changed_session(statement),
        Err(error) => service.audit.refused(statement, error).await,
    }
    outcome
}

pub enum Fate {
    Accepted(Box<Status>),
    NeverStarts(QueryError),
    Unsettled,
}

pub async fn start_held(service: &Service, sender: &Sender, id: &QueryId) -> Result<Fate, QueryError> {
    let user = sender.permitted()?;
    let Some((held, mark)) = service.held_writes.take_up(user, id).await? else {
        return withdraw(service, user, id, not_started()).await;
    };
    let (mut sender, submission) = (sender.clone(), held.submission);
    sender.origin = held.origin;
    let outcome = insist(|| service.submit(&sender, id.clone(), submission.clone())).await;
    if !outcome.as_ref().is_err_and(|error| error.code.retryable()) {
        service.held_writes.settle(mark).await;
    }
    let refusal = match outcome {
        Ok(submitted) => return Ok(Fate::Accepted(submitted.status.into())),
        // A catalog that is down may be so for good.
        Err(error) if will_pass(&error) && error.code != ErrorCode::CatalogUnavailable => return Ok(Fate::Unsettled),
        Err(refusal) => refusal,
    };
    let fate = withdraw(service, user, id, refusal).await?;
    if let Fate::NeverStarts(error) = &fate {
        let (catalog, schema) = (submission.catalog.as_deref(), submission.schema.as_deref());
        let statement = Statement { sender: &sender, id: id.as_str(), sql: &submission.sql, catalog, schema };
        service.audit.refused(statement, error).await;
    }
    Ok(fate)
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
    let (statement, error, is_withdrawn) = match held.find(user, id).await? {
        Some(Kept::Waiting(statement)) => {
            let withdrawn = Kept::Withdrawn { statement: statement.clone(), error: error.clone() };
            (Some(statement), error, held.keep(id, &withdrawn).await.is_ok())
        }
        Some(Kept::Withdrawn { statement, error }) => (Some(statement), error, true),
        None => (None, error, true),
    };
    let may_yet_start = !is_withdrawn || held.may_yet_start(id).await?;
    if let Some(Held { user: name, origin, submission }) = statement.filter(|_| may_yet_start) {
        let submitter = if name == user.name { user.clone() } else { User { groups: None, ..User::named(name) } };
        let request = Request { user: submitter, origin, query: id.clone(), submission };
        service.forestall(&request, &error).await?;
    }
    match service.status(user, id).await {
        Ok(status) => Ok(Fate::Accepted(status.into())),
        Err(failure) if failure.code != ErrorCode::NotFound => Err(failure),
        Err(_) => Ok(if may_yet_start { Fate::Unsettled } else { Fate::NeverStarts(error) }),
    }
}

async fn insist<T, F: Future<Output = Result<T, QueryError>>>(attempt: impl Fn() -> F) -> Result<T, QueryError> {
    let (deadline, mut pauses) = (Instant::now() + GIVE_UP_AFTER, BACKOFF.pauses());
    loop {
        match attempt().await {
            Err(error) if will_pass(&error) && Instant::now() < deadline => {}
            outcome => return outcome,
        }
        sleep(pauses.draw()).await;
    }
}

async fn try_to_start(service: &Service, session: &Session, id: &QueryId, text: String) -> Result<Started, QueryError> {
    let user = session.sender.permitted()?;
    let set = |name: &str, value: &str| vec![("x-trino-set-session", format!("{name}={}", encode(value)))];
    let clear = |name: &str| vec![("x-trino-clear-session", encode(name))];
    let (kind, headers) = match command(service, session, text).await? {
        Command::Query(sql) if writes(&sql) => {
            let (user, origin) = (user.name.clone(), session.sender.origin.clone());
            let held = Held { user, origin, submission: session.submission(sql)? };
            service.held_writes.keep(id, &Kept::Waiting(held)).await?;
            return Ok(Started::Held);
        }
        Command::Query(sql) => {
            let submitted = service.submit(&session.sender, id.clone(), session.submission(sql)?).await?;
            return Ok(Started::Query(Box::new(submitted.status)));
        }
        Command::Prepare { name, sql } => {
            ("PREPARE", vec![("x-trino-added-prepare", format!("{}={}", encode(&name), encode(&sql)))])
        }
        Command::Deallocate { name } => ("DEALLOCATE", vec![("x-trino-deallocated-prepare", encode(&name))]),
        Command::SetProperty { name, value } => {
            check_property(&name, &value)?;
            ("SET SESSION", set(&name, &value))
        }
        Command::ResetProperty { name } => ("RESET SESSION", clear(&name)),
        Command::SetTimeZone(Some(zone)) => ("SET TIME ZONE", set(TIME_ZONE, zone.name())),
        Command::SetTimeZone(None) => ("SET TIME ZONE", clear(TIME_ZONE)),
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
    Ok(Started::Update { kind, headers })
}

async fn command(service: &Service, session: &Session, text: String) -> Result<Command, QueryError> {
    if !may_concern_session(&text) {
        return Ok(Command::Query(text));
    }
    let class: Class = session.submission(String::new())?.class.unwrap_or_default();
    let (session, bytes) = (session.clone(), text.len());
    service.planning[class as usize].run(bytes, async move { interpret(&text, &session) }).await
}
