//! Submitting, watching and cancelling queries.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::Response;
use holdfast_net::clock::wall_us;
use holdfast_net::{ApiError, JsonBody, Sender, User};
use holdfast_protocol::{ErrorCode, InvalidId, QueryError};
use holdfast_scheduler::owner::Shape;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Id, Service};
use crate::audit::Statement;
use crate::json::answer_in_background;
use crate::planning::crashed;
use crate::service::{QueryService, Status, Submission};

const DEFAULT_LISTED: usize = 100;
const MOST_LISTED: usize = 10_000;

pub async fn submit(
    State(service): Service,
    sender: Sender,
    Path(id): Path<String>,
    body: Result<JsonBody<Submission>, ApiError>,
) -> Result<(StatusCode, Json<Status>), ApiError> {
    let submission = match body {
        Ok(JsonBody(submission)) => submission,
        Err(refusal) => return Err(service.node.audit.unread(&service.node.ledger, &sender, &id, refusal).await),
    };
    // A task of its own, so that a client that hangs up does not keep its statement out of the audit log.
    tokio::spawn(accept_or_refuse(service, sender, id, submission)).await.map_err(|panic| crashed(&panic))?
}

async fn accept_or_refuse(
    service: Arc<QueryService>,
    sender: Sender,
    id: String,
    submission: Submission,
) -> Result<(StatusCode, Json<Status>), ApiError> {
    let sent_at_us = wall_us();
    let submitting = async {
        let query = id.parse().map_err(|error: InvalidId| QueryError::new(ErrorCode::BadRequest, error.to_string()))?;
        service.submissions.submit(&sender, query, submission.clone()).await
    };
    let error = match submitting.await {
        Ok(it) => return Ok((if it.created { StatusCode::CREATED } else { StatusCode::OK }, Json(it.status))),
        Err(error) => error,
    };
    let (sql, catalog, schema) = (&submission.sql, submission.catalog.as_deref(), submission.schema.as_deref());
    let access = &service.node.access;
    let (user, origin, rights) = (sender.acts_as(), &access.origin_of(&sender), &access.rights_of(&sender));
    let statement = Statement { user, origin, rights, sent_at_us, id: &id, sql, catalog, schema };
    service.node.audit.refused(&service.node.ledger, statement, &error).await?;
    if error.code != ErrorCode::Overloaded {
        return Err(error.into());
    }
    let user = sender.permitted()?;
    let (class, shape) = (submission.class.unwrap_or_default(), Shape::new(&user.name, sql));
    Err(ApiError { retry_after: service.submissions.retry_after(user, class, shape).await, ..error.into() })
}

pub async fn status(State(service): Service, user: User, Id(query): Id) -> Result<Json<Status>, ApiError> {
    Ok(Json(service.queries.status(&user, &query).await?))
}

pub async fn cancel(State(service): Service, user: User, Id(query): Id) -> Result<Json<Status>, ApiError> {
    Ok(Json(service.queries.cancel(&user, &query).await?))
}

pub async fn profile(State(service): Service, user: User, Id(query): Id) -> Result<Response, ApiError> {
    let (log, profile) =
        (service.results.hold_log(&user, &query).await?, service.queries.profile(&user, &query).await?);
    let describe = move || {
        let mut profile = json!(profile);
        profile["sql"] = json!(log.acceptance.sql);
        profile
    };
    Ok(answer_in_background(&user.name, describe).await?)
}

#[derive(Deserialize)]
pub struct Listing {
    limit: Option<usize>,
}

pub async fn list(
    State(service): Service,
    user: User,
    Query(listing): Query<Listing>,
) -> Result<Json<Value>, ApiError> {
    let (queries, is_whole) =
        service.queries.list(&user, listing.limit.unwrap_or(DEFAULT_LISTED).min(MOST_LISTED)).await?;
    Ok(Json(json!({ "queries": queries, "whole": is_whole })))
}
