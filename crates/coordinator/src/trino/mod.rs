//! Trino's client protocol, over the same durable pages as ours. docs/trino.md says what was tried with it.
//!
//! A `nextUri` names a query and a page and nothing else, so any coordinator can answer it, any number of times.
//! Trino's clients retry little (Python's for under a second) and never elsewhere. So trouble that will pass is never
//! reported to them: they get a document without rows that points at the same page again.

mod describe;
mod document;
mod session;
mod statement;
mod types;
mod values;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{AppendHeaders, IntoResponse, Response};
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use holdfast_net::clock::wall_us;
use holdfast_net::{ApiError, TextBody, User};
use holdfast_protocol::{ErrorCode, QueryError, QueryId, QueryStats};
use holdfast_retry::Backoff;
use holdfast_sql::{CATALOG, SCHEMA};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use self::document::Document;
use self::session::{Session, check_property, encode};
use self::statement::Statement;
use crate::planning::crashed;
use crate::service::{NumberedPage, PageReply, QueryService, Status};

type Service = Arc<QueryService>;

/// Clients give up on a request after 30 seconds.
const GIVE_UP_AFTER: Duration = Duration::from_secs(20);
const BACKOFF: Backoff = Backoff::steady(330);
/// How long a request waits for its page, and so how often a client hears of progress.
const WAIT: Duration = Duration::from_secs(1);

pub fn router() -> Router<Service> {
    Router::new()
        .route("/v1/info", get(info))
        .route("/v1/statement", post(start).head(heartbeat))
        .route("/v1/statement/{id}/{page}", get(next).head(heartbeat).delete(cancel))
        .route("/v1/query/{id}", delete(cancel))
}

async fn info() -> Json<Value> {
    let version = json!({ "version": env!("CARGO_PKG_VERSION") });
    Json(json!({ "nodeVersion": version, "environment": "holdfast", "coordinator": true, "starting": false }))
}

/// A query does not need its client, so there is nothing to keep alive.
async fn heartbeat(_: User) {}

async fn start(State(service): State<Service>, session: Session, TextBody(text): TextBody) -> Response {
    let id: QueryId = format!("trino_{:024x}", rand::random::<u128>() >> 32).parse().expect("a valid id");
    let failure = Document::new(&session.base_url, &id);
    run(&service, session, &id, text).await.unwrap_or_else(|error| failure.failed(&error).into_response())
}

async fn run(service: &Service, session: Session, id: &QueryId, text: String) -> Result<Response, QueryError> {
    // Megabytes of text take too long to read on a thread that others are waiting for.
    let parse = move || (statement::parse(&text, |name| session.prepared(name)), session);
    let (statement, session) = tokio::task::spawn_blocking(parse).await.map_err(|panic| crashed(&panic))?;
    let document = Document::new(&session.base_url, id);
    let (kind, headers) = match statement? {
        Statement::Query(sql) => {
            let status = submit(service, &session, id, sql).await?;
            return Ok(with_status(document, &status).continued_at(0).into_response());
        }
        Statement::DescribeInput { parameters } => return Ok(describe::input(document, parameters)?.into_response()),
        Statement::DescribeOutput(sql) => {
            return Ok(describe::output(document, service, &session.user, sql).await?.into_response());
        }
        Statement::Prepare { name, sql } => {
            ("PREPARE", vec![("x-trino-added-prepare", format!("{}={}", encode(&name), encode(&sql)))])
        }
        Statement::Deallocate { name } => ("DEALLOCATE", vec![("x-trino-deallocated-prepare", encode(&name))]),
        Statement::SetSession { name, value } => {
            let name = name.to_lowercase();
            check_property(&name, &value)?;
            ("SET SESSION", vec![("x-trino-set-session", format!("{name}={}", encode(&value)))])
        }
        Statement::ResetSession { name } => {
            ("RESET SESSION", vec![("x-trino-clear-session", encode(&name.to_lowercase()))])
        }
        Statement::Use { names } if names == [SCHEMA] || names == [CATALOG, SCHEMA] => {
            ("USE", vec![("x-trino-set-catalog", CATALOG.into()), ("x-trino-set-schema", SCHEMA.into())])
        }
        Statement::Use { .. } => {
            return Err(QueryError::new(ErrorCode::NotSupported, format!("every table is in {CATALOG}.{SCHEMA}")));
        }
    };
    Ok((AppendHeaders(headers), document.update(kind)).into_response())
}

/// The client cannot repeat a submission under the same id, so that is done for it.
async fn submit(service: &Service, session: &Session, id: &QueryId, sql: String) -> Result<Status, QueryError> {
    let submission = session.submission(sql)?;
    let (deadline, mut pauses) = (Instant::now() + GIVE_UP_AFTER, BACKOFF.pauses());
    loop {
        match service.submit(&session.user, id.clone(), submission.clone()).await {
            Err(error) if will_pass(&error) && Instant::now() < deadline => sleep(pauses.draw()).await,
            outcome => return outcome.map(|submitted| submitted.status),
        }
    }
}

async fn next(
    State(service): State<Service>,
    session: Session,
    Path((id, number)): Path<(QueryId, u64)>,
) -> Result<Document, ApiError> {
    let document = || Document::new(&session.base_url, &id);
    let try_again = || document().continued_at(number);
    let Ok(reply) = timeout(GIVE_UP_AFTER, service.page(&session.user, &id, number, WAIT)).await else {
        return Ok(try_again());
    };
    Ok(match reply {
        Ok(PageReply::Ready(page)) => {
            acknowledge_before(&service, &session.user, &page);
            let blank = document();
            let encoded = tokio::task::spawn_blocking(move || with_page(blank, &page)).await;
            encoded.unwrap_or_else(|panic| Err(crashed(&panic))).unwrap_or_else(|error| document().failed(&error))
        }
        Ok(PageReply::NotYet) => match timeout(WAIT, service.status(&session.user, &id)).await {
            Ok(Ok(status)) => with_status(document(), &status).continued_at(number),
            _ => try_again(),
        },
        Ok(PageReply::Never(error)) => document().failed(&error),
        Err(error) if will_pass(&error) => {
            sleep(BACKOFF.pauses().draw()).await;
            try_again()
        }
        Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::Expired) => return Err(error.into()),
        Err(error) => document().failed(&error),
    })
}

/// Asking for a page says that the one before has arrived. Nothing waits for the mark: it serves only `attach`.
fn acknowledge_before(service: &Service, user: &User, page: &NumberedPage) {
    if let Some(previous) = page.number.checked_sub(1) {
        let (service, user, id) = (service.clone(), user.clone(), page.log.id.clone());
        tokio::spawn(async move { timeout(WAIT, service.acknowledge(&user, &id, previous)).await });
    }
}

fn will_pass(error: &QueryError) -> bool {
    use ErrorCode::{CatalogUnavailable, LedgerUnavailable, Overloaded, StoreUnavailable};
    matches!(error.code, LedgerUnavailable | StoreUnavailable | CatalogUnavailable | Overloaded)
}

fn with_page(
    document: Document,
    NumberedPage { number, last, page, log }: &NumberedPage,
) -> Result<Document, QueryError> {
    let unreadable = |error| QueryError::new(ErrorCode::Internal, format!("page {number} cannot be read: {error}"));
    let reader = arrow::ipc::reader::StreamReader::try_new(log.acceptance.schema.as_ref(), None).map_err(unreadable)?;
    let elapsed_ms =
        log.ending.as_ref().map_or_else(|| since_ms(log.acceptance.context.accepted_at_us), |end| end.elapsed_ms);
    let document = document.progress(log.state(), &log.stats, 0, elapsed_ms);
    let document = document.rows(&reader.schema(), &page.batches().map_err(unreadable)?)?;
    Ok(if *last { document } else { document.continued_at(number + 1) })
}

fn with_status(document: Document, Status { state, stats, accepted_at_us, .. }: &Status) -> Document {
    let totals = QueryStats {
        tasks: stats.tasks,
        tasks_finished: stats.tasks_finished,
        cpu_ms: stats.cpu_ms,
        scanned_bytes: stats.scanned_bytes,
        shuffled_bytes: stats.shuffled_bytes,
        ..QueryStats::default()
    };
    document.progress(*state, &totals, stats.workers.len(), since_ms(*accepted_at_us))
}

fn since_ms(moment_us: i64) -> u64 {
    u64::try_from((wall_us() - moment_us) / 1000).unwrap_or(0)
}

#[derive(serde::Deserialize)]
struct Named {
    id: QueryId,
}

async fn cancel(
    State(service): State<Service>,
    user: User,
    Path(Named { id }): Path<Named>,
) -> Result<StatusCode, ApiError> {
    service.cancel(&user, &id).await?;
    Ok(StatusCode::NO_CONTENT)
}
