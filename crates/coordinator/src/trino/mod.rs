//! Trino's client protocol, over the same durable pages as ours. docs/trino.md says what was tried with it.
//!
//! A `nextUri` names a query, a page and the cluster's timeline, so any coordinator can answer it, any number of times.
//! Trino's clients retry little (Python's for under a second) and never elsewhere. So trouble that will pass is never
//! reported at a link: they get a document without rows that points at the same page again.

mod ahead;
mod document;
mod held_quota;
mod held_statement;
mod kill_query;
mod outcome;
mod prepared;
mod repeated;
mod retry_queue;
mod session;
mod statement;
mod stats;
mod transaction;
mod types;
mod wait;

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{AppendHeaders, IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use bytes::Bytes;
use holdfast_net::clock::wall_us;
use holdfast_net::{ApiError, Paid, TextBody, User};
use holdfast_protocol::{ErrorCode, QueryError, QueryId, QueryLog, QueryState, QueryStats, Timeline, keys};
use holdfast_retry::Backoff;
use holdfast_shuffle::Page;
use holdfast_sql::statement::session::is_analyze;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use self::ahead::EncodedAhead;
use self::document::Document;
use self::held_quota::HeldQuota;
use self::held_statement::{Fate, find_held, withdraw};
use self::outcome::Outcome;
use self::retry_queue::RetryQueues;
use self::session::Session;
use self::statement::Started;
use self::wait::Wait;
use crate::held::{HeldStatements, not_started, not_stored, sent_on_another_timeline};
use crate::json::{answer_in_background, bounded, in_background_unless, is_small_as_json};
use crate::service::{NumberedPage, PageReply, QueryService, Status, will_pass};

/// The state of this front end, which no other part sees.
struct Trino {
    service: Arc<QueryService>,
    held: HeldStatements,
    held_quota: HeldQuota,
    encoded_ahead: EncodedAhead,
    retry_queues: RetryQueues,
}

/// Clients give up on a request after 30 seconds.
const GIVE_UP_AFTER: Duration = Duration::from_secs(20);
/// One try, such as the planning of a table with very many files, may last longer. The client then gets a link to wait at.
const ANSWER_WITHIN: Duration = Duration::from_secs(26);
const BACKOFF: Backoff = Backoff::steady(330);
/// Paces the clients of held statements, which may be thousands, while the store is down.
const HELD_BACKOFF: Backoff = Backoff::steady(1000);
/// How long a request waits for its page, and so how often a client hears of progress.
const WAIT: Duration = Duration::from_secs(1);
/// A page that is encoded ahead is wasted if the client asks another coordinator for it. So that is only tried for one
/// page in so many, and goes on for as long as the client comes back here.
const TRY_AHEAD_EVERY: u64 = 16;

pub fn router<S>(service: Arc<QueryService>) -> Router<S> {
    let (held_quota, encoded_ahead, retry_queues) = Default::default();
    let trino = Trino { held: HeldStatements::of(&service.node), service, held_quota, encoded_ahead, retry_queues };
    Router::new()
        .route("/v1/info", get(info))
        .route("/v1/statement", post(start).head(heartbeat))
        .route("/v1/statement/{id}/{page}", get(next).head(heartbeat).delete(cancel))
        .route("/v1/statement/{id}/start", get(start_held).head(heartbeat).delete(cancel_held))
        .route("/v1/statement/{id}/end", get(end).head(heartbeat).delete(close))
        .route(
            "/v1/statement/{id}/outcome/{outcome}",
            get(outcome).head(heartbeat).delete(async |_: User| StatusCode::NO_CONTENT),
        )
        .route(
            "/v1/statement/{id}/repeat/{statement}",
            get(repeat).head(heartbeat).delete(async |_: User| StatusCode::NO_CONTENT),
        )
        .route("/v1/query/{id}", get(query_info).delete(cancel))
        .with_state(Arc::new(trino))
}

async fn info() -> Json<Value> {
    let version = json!({ "version": holdfast_functions::DIALECT_VERSION });
    Json(json!({ "nodeVersion": version, "environment": "holdfast", "coordinator": true, "starting": false }))
}

/// A query does not need its client, so there is nothing to keep alive.
async fn heartbeat(_: User) {}

async fn start(State(trino): State<Arc<Trino>>, session: Session, body: Result<TextBody, ApiError>) -> Response {
    let id = keys::statement_id(wall_us(), trino.service.own_ids.number_for_id());
    let text = match body {
        Ok(TextBody(text)) => text,
        Err(refusal) => {
            return trino
                .service
                .node
                .audit
                .unread(&trino.service.node.ledger, &session.sender, id.as_str(), refusal)
                .await
                .into_response();
        }
    };
    answer(trino, session, id, text, None).await
}

async fn repeat(
    State(trino): State<Arc<Trino>>,
    mut session: Session,
    Path((id, encoded)): Path<(QueryId, String)>,
    Query(wait): Query<Wait>,
) -> Result<Response, ApiError> {
    // The id goes to the audit log, where it must not pass for that of a client's query.
    let text = repeated::decode(&encoded, &mut session).filter(|_| keys::is_statement_id(id.as_str()));
    Ok(answer(trino, session, id, text.ok_or_else(no_such_link)?, Some(wait)).await)
}

fn no_such_link() -> ApiError {
    ApiError::new(ErrorCode::NotFound, "this is no nextUri that a coordinator gave")
}

async fn answer(trino: Arc<Trino>, mut session: Session, id: QueryId, text: String, wait: Option<Wait>) -> Response {
    let started = statement::start(&trino, &session, &id, text, wait).await;
    // It is known once a statement has been accepted or held.
    session.timeline = trino.service.node.ledger.timeline().unwrap_or_default();
    let document = Document::new(&session, &id);
    match started {
        Ok(Started::Query(status)) => {
            with_status(Document::new(&session, &status.id), &status).continued_at(0).into_response()
        }
        Ok(Started::Held(wait)) => document.followed_by_start(wait).into_response(),
        Ok(Started::Repeated(encoded, wait)) => document.followed_by_repeat(&encoded, wait).into_response(),
        Ok(Started::TurnedAway(error)) => ApiError::from(error).into_response(),
        Ok(Started::Use { catalog, schema }) => {
            let outcome = Outcome::Used { catalog: catalog.clone(), schema: schema.clone() };
            used(catalog, schema, document.followed_by_outcome(&outcome))
        }
        Ok(Started::Update { kind, headers }) => {
            let document = document.update(kind).followed_by_outcome(&Outcome::Updated(kind.to_owned()));
            (AppendHeaders(headers), document).into_response()
        }
        Err(error) => document.followed_by_outcome(&Outcome::failed(error)).into_response(),
    }
}

async fn start_held(
    State(trino): State<Arc<Trino>>,
    session: Session,
    Path(id): Path<QueryId>,
    Query(wait): Query<Wait>,
) -> Result<Document, ApiError> {
    let (document, deadline) = (Document::new(&session, &id), wait.deadline(longest_wait(&trino)));
    let fate = held_statement::start(&trino, &session.sender, &id, wait.holder, deadline).await;
    Ok(match fate.and_then(|fate| if_sent_on(session.timeline, fate, &trino)) {
        Ok(Fate::Accepted(status)) => with_status(document, &status).continued_at(0),
        Ok(Fate::NeverStarts(error)) => document.failed(&error),
        // Neither says what became of the write.
        Err(error) if !will_pass(&error) => return Err(error.into()),
        Err(error) if wait.reads && Instant::now() >= deadline => document.failed(&error),
        Ok(Fate::Unsettled) | Err(_) => {
            sleep(HELD_BACKOFF.pauses().draw()).await;
            document.followed_by_start(wait.until(deadline))
        }
    })
}

/// How long a statement waits for an outage to end. The bound only keeps a deadline from overflowing.
fn longest_wait(trino: &Trino) -> Duration {
    Duration::from_secs(trino.service.node.settings.stall_seconds.min(u32::MAX.into()))
}

/// That a backup lacks a statement does not show that it never started.
fn if_sent_on(timeline: Timeline, fate: Fate, trino: &Arc<Trino>) -> Result<Fate, QueryError> {
    Ok(match fate {
        Fate::NeverStarts(error)
            if (error.code == ErrorCode::Cancelled || error == not_stored())
                && timeline != trino.service.node.ledger.timeline()? =>
        {
            Fate::NeverStarts(sent_on_another_timeline())
        }
        fate => fate,
    })
}

async fn outcome(session: Session, Path((id, encoded)): Path<(QueryId, String)>) -> Result<Response, ApiError> {
    let document = Document::new(&session, &id);
    match Outcome::decode(&encoded) {
        Some(Outcome::Updated(kind)) => Ok(document.update(&kind).into_response()),
        Some(Outcome::Used { catalog, schema }) => Ok(used(catalog, schema, document)),
        Some(Outcome::Failed(error)) => Ok(document.failed(&error).into_response()),
        None => Err(no_such_link()),
    }
}

fn used(catalog: String, schema: String, document: Document) -> Response {
    ([("x-trino-set-catalog", catalog), ("x-trino-set-schema", schema)], document.update("USE")).into_response()
}

/// The document after the last page.
async fn end(State(trino): State<Arc<Trino>>, session: Session, Path(id): Path<QueryId>) -> Result<Response, ApiError> {
    let (user, document) = (session.sender.permitted()?, || Document::new(&session, &id));
    trino.service.own_ids.learn_from_owner(&id, Duration::ZERO).await;
    match timeout(GIVE_UP_AFTER, trino.service.results.hold_log(user, &id)).await {
        Ok(Ok(log)) => {
            // JDBC takes the count from the last document.
            let count = match log.acceptance.change {
                Some(_) => trino.service.results.reader().read(&log, 0).await?.batches().unwrap_or_default(),
                None => Vec::new(),
            };
            let blank = document();
            let without_rows = Page { ipc: log.acceptance.schema.clone(), rows: 0 };
            let is_small = is_small_as_json(&without_rows, &log.acceptance.columns);
            let describe = move || {
                let document = with_log(blank, &log).rows(&log.acceptance.columns, &[])?;
                Ok(match &log.acceptance.change {
                    Some(change) => document.written(change, &count).into_json(),
                    None => document.into_json(),
                })
            };
            match in_background_unless(is_small, &user.name, || bounded(describe)).await {
                Ok(json) => return Ok(document::json_response(json)),
                Err(error) if matches!(error.code, ErrorCode::OutOfMemory | ErrorCode::Overloaded) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(Err(error)) if !will_pass(&error) => return Err(error.into()),
        _ => {}
    }
    sleep(BACKOFF.pauses().draw()).await;
    Ok(document().followed_by_end().into_response())
}

async fn query_info(
    State(trino): State<Arc<Trino>>,
    session: Session,
    Path(id): Path<QueryId>,
) -> Result<Response, ApiError> {
    let user = session.sender.permitted()?;
    let log = trino.service.results.hold_log(user, &id).await?;
    let mut document = with_log(Document::new(&session, &id), &log);
    if let Some(error) = log.error() {
        document = document.failed(&error);
    }
    Ok(answer_in_background(&user.name, move || document.into_query_info(&log.acceptance.sql)).await?)
}

async fn next(
    State(trino): State<Arc<Trino>>,
    mut session: Session,
    Path((id, number)): Path<(QueryId, u64)>,
) -> Result<Response, ApiError> {
    let timeline = trino.service.node.ledger.timeline().map_err(QueryError::from);
    // A client that has read no page can begin on any timeline.
    if let (0, Ok(timeline)) = (number, &timeline) {
        session.timeline = *timeline;
    }
    let user = session.sender.permitted()?;
    let document = || Document::new(&session, &id);
    let try_again = || document().continued_at(number);
    let deadline = Instant::now() + WAIT;
    let page = async {
        // After a restore, a query that was live in the backup publishes other pages under the same numbers.
        if timeline? != session.timeline {
            let message = "the cluster has been restored or copied since the earlier pages were read";
            return Ok(PageReply::Never(QueryError::new(ErrorCode::OutputLost, message)));
        }
        if number == 0 {
            trino.service.own_ids.learn_from_owner(&id, WAIT).await;
        }
        match trino.service.results.owner_has_no_news(user, &id, number).await {
            true => Ok(PageReply::NotYet),
            false => trino.service.results.page(user, &id, number, deadline - Instant::now()).await,
        }
    };
    let Ok(reply) = timeout(GIVE_UP_AFTER, page).await else {
        return Ok(try_again().into_response());
    };
    let without_rows = match reply {
        Ok(PageReply::Ready(page, charge)) => {
            let blank = document();
            let encoded = trino.encoded_ahead.take(&page, session.knows_precisions).await;
            if encoded.is_some() || number.is_multiple_of(TRY_AHEAD_EVERY) {
                ahead::encode_next(&trino, &user.name, &page, session.knows_precisions);
            }
            let is_small = is_small_as_json(&page.page, &page.log.acceptance.columns);
            let encode = move || charge.cover(bounded(|| with_page(blank, &page, encoded).map(Document::into_json))?);
            match in_background_unless(is_small, &user.name, encode).await {
                Ok(json) => return Ok((Extension(Paid), document::json_response(json)).into_response()),
                Err(error) if matches!(error.code, ErrorCode::OutOfMemory | ErrorCode::Overloaded) => {
                    sleep(BACKOFF.pauses().draw()).await;
                    try_again()
                }
                Err(error) => document().failed(&error),
            }
        }
        Ok(PageReply::NotYet) => match timeout(WAIT, trino.service.queries.progress(user, &id)).await {
            Ok(Ok(status)) => with_status(document(), &status).continued_at(number),
            _ => try_again(),
        },
        Ok(PageReply::Never(error)) => document().failed(&error),
        Err(error) if will_pass(&error) => {
            sleep(BACKOFF.pauses().draw()).await;
            try_again()
        }
        Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::Expired) => return Err(error.into()),
        // The request has failed, and not the query, which may be a write that takes effect.
        Err(error) if !trino.service.queries.log(user, &id).await.is_ok_and(|log| log.acceptance.change.is_none()) => {
            return Err(error.into());
        }
        Err(error) => document().failed(&error),
    };
    Ok(without_rows.into_response())
}

fn with_page(
    document: Document,
    NumberedPage { number, last, page, log }: &NumberedPage,
    encoded: Option<Bytes>,
) -> Result<Document, QueryError> {
    let (document, columns) = (with_log(document, log), &log.acceptance.columns);
    let document = match (&log.acceptance.change, encoded) {
        (None, Some(rows)) => document.encoded_rows(columns, rows)?,
        (None, None) => document.rows(columns, &batches_of(page, *number)?)?,
        (Some(change), _) => {
            let count = batches_of(page, *number)?;
            document.rows(columns, &count)?.written(change, &count)
        }
    };
    Ok(if *last { document.followed_by_end() } else { document.continued_at(number + 1) })
}

fn batches_of(page: &Page, number: u64) -> Result<Vec<RecordBatch>, QueryError> {
    page.batches()
        .map_err(|error| QueryError::new(ErrorCode::Internal, format!("page {number} cannot be read: {error}")))
}

fn with_log(document: Document, log: &QueryLog) -> Document {
    let elapsed_ms =
        log.ending.as_ref().map_or_else(|| since_ms(log.acceptance.context.accepted_at_us), |end| end.duration_ms());
    let document = if is_analyze(&log.acceptance.sql) { document.update_type("ANALYZE") } else { document };
    document.progress(log.state(), &log.stats, 0, elapsed_ms)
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
    State(trino): State<Arc<Trino>>,
    user: User,
    Path(Named { id }): Path<Named>,
) -> Result<StatusCode, ApiError> {
    match trino.service.queries.cancel(&user, &id).await {
        Err(error) if error.code == ErrorCode::NotFound && find_held(&trino, &user, &id).await?.is_some() => {
            let fate = withdraw(&trino, &user, &id, not_started()).await?;
            answer_to_withdrawal(fate, &trino, &user, &id).await
        }
        status => answer_to_cancel(&status?),
    }
}

/// The client has had the whole result, so it knows what became of a write.
async fn close(State(trino): State<Arc<Trino>>, user: User, Path(id): Path<QueryId>) -> Result<StatusCode, ApiError> {
    trino.service.queries.cancel(&user, &id).await?;
    Ok(StatusCode::NO_CONTENT)
}

fn answer_to_cancel(status: &Status) -> Result<StatusCode, ApiError> {
    let is_unknown = status.error.as_ref().is_some_and(|error| error.code == ErrorCode::CommitUnknown.name());
    let may_take_effect = status.committing || status.state == QueryState::Complete || is_unknown;
    if status.writes && may_take_effect { Err(too_late()) } else { Ok(StatusCode::NO_CONTENT) }
}

fn too_late() -> ApiError {
    ApiError::new(ErrorCode::TooLateToCancel, "it is too late to cancel: the write may take effect, or has")
}

async fn cancel_held(
    trino: State<Arc<Trino>>,
    session: Session,
    Path(id): Path<QueryId>,
    Query(wait): Query<Wait>,
) -> Result<StatusCode, ApiError> {
    let user = session.sender.permitted()?;
    if wait.holder.is_some() && find_held(&trino, user, &id).await?.is_none() {
        held_statement::withdraw_unstored(&trino, &id, not_started()).await?;
    }
    let fate = withdraw(&trino, user, &id, not_started()).await?;
    answer_to_withdrawal(if_sent_on(session.timeline, fate, &trino)?, &trino, user, &id).await
}

async fn answer_to_withdrawal(
    fate: Fate,
    trino: &Arc<Trino>,
    user: &User,
    id: &QueryId,
) -> Result<StatusCode, ApiError> {
    match fate {
        Fate::Accepted(_) => answer_to_cancel(&trino.service.queries.cancel(user, id).await?),
        Fate::NeverStarts(error) if error.code != ErrorCode::CommitUnknown => Ok(StatusCode::NO_CONTENT),
        Fate::NeverStarts(_) | Fate::Unsettled => Err(too_late()),
    }
}
