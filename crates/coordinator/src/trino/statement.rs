//! What a `POST` starts: a query, or a change of the session, which the client is told to remember.

use holdfast_protocol::{Class, ErrorCode, QueryError, QueryId};
use holdfast_sql::statement::session::{Command, TIME_ZONE, interpret, may_concern_session};
use holdfast_sql::{CATALOG, check_schema};
use tokio::time::{Instant, sleep};

use super::session::{Session, check_property, encode};
use super::{BACKOFF, GIVE_UP_AFTER, Service, will_pass};
use crate::access::VisibleTables;
use crate::audit::Statement;
use crate::service::Status;

pub enum Started {
    Query(Box<Status>),
    Update { kind: &'static str, headers: Vec<(&'static str, String)> },
}

/// The client cannot repeat a submission under the same id, so that is done for it.
pub async fn start(service: &Service, session: &Session, id: &QueryId, text: String) -> Result<Started, QueryError> {
    let (deadline, mut pauses) = (Instant::now() + GIVE_UP_AFTER, BACKOFF.pauses());
    let outcome = loop {
        match try_to_start(service, session, id, text.clone()).await {
            Err(error) if will_pass(&error) && Instant::now() < deadline => sleep(pauses.draw()).await,
            outcome => break outcome,
        }
    };
    let [catalog, schema] = ["x-trino-catalog", "x-trino-schema"].map(|name| session.header(name));
    let (catalog, schema) = (catalog.as_deref(), schema.as_deref());
    let statement = Statement { sender: &session.sender, id: id.as_str(), sql: &text, catalog, schema };
    match &outcome {
        Ok(Started::Query(_)) => {}
        Ok(Started::Update { .. }) => service.audit.changed_session(statement),
        Err(error) => service.audit.refused(statement, error).await,
    }
    outcome
}

async fn try_to_start(service: &Service, session: &Session, id: &QueryId, text: String) -> Result<Started, QueryError> {
    let user = session.sender.permitted()?;
    let set = |name: &str, value: &str| vec![("x-trino-set-session", format!("{name}={}", encode(value)))];
    let clear = |name: &str| vec![("x-trino-clear-session", encode(name))];
    let (kind, headers) = match command(service, session, text).await? {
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
            ("USE", vec![("x-trino-set-catalog", catalog), ("x-trino-set-schema", schema)])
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
