//! Pages, as JSON or Arrow, and their acknowledgement.

use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use holdfast_net::{ApiError, JsonBody, Paid, User};
use holdfast_protocol::{ErrorCode, QueryError};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::{Id, Service};
use crate::json::{Spelling, bounded, in_background_unless, is_small_as_json, write_rows};
use crate::service::{NumberedPage, PageReply};

const ARROW: &str = "application/vnd.apache.arrow.stream";
const WAIT: Duration = Duration::from_secs(5);
/// So much of that is spent at the query's owner, which may have been deposed, before the ledger is read.
const WAIT_AT_OWNER: Duration = Duration::from_secs(2);

pub async fn page(
    State(service): Service,
    user: User,
    Id(query): Id,
    Path((_, number)): Path<(String, u64)>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let deadline = Instant::now() + WAIT;
    if number == 0 {
        service.own_ids.learn_from_owner(&query, WAIT_AT_OWNER).await;
    }
    let (page, charge) = match service.results.page(&user, &query, number, deadline - Instant::now()).await? {
        PageReply::Ready(page, charge) => (page, charge),
        PageReply::NotYet => return Ok((StatusCode::ACCEPTED, Json(json!({ "ready": false }))).into_response()),
        PageReply::Never(error) => return Err(ApiError::from(error).with_status(StatusCode::CONFLICT)),
    };
    let labels = [("holdfast-page", page.number.to_string()), ("holdfast-last", page.last.to_string())];
    if headers.get_all(ACCEPT).iter().any(|accepted| accepted.to_str().is_ok_and(|accepted| accepted.contains(ARROW))) {
        return Ok((labels, Extension(Paid), [(CONTENT_TYPE, ARROW)], charge.cover(page.page.ipc)?).into_response());
    }
    let is_small = is_small_as_json(&page.page, &page.log.acceptance.columns);
    let encode = move || charge.cover(bounded(|| to_json(&page))?);
    let body = in_background_unless(is_small, &user.name, encode).await?;
    Ok((labels, Extension(Paid), [(CONTENT_TYPE, "application/json")], body).into_response())
}

fn to_json(page: &NumberedPage) -> Result<Vec<u8>, QueryError> {
    let NumberedPage { number, last, page, log } = page;
    let columns = json!(log.acceptance.columns);
    let mut body = format!(r#"{{"page":{number},"last":{last},"columns":{columns},"rows":"#).into_bytes();
    page.batches()
        .and_then(|batches| write_rows(&mut body, &log.acceptance.columns, &batches, Spelling::Native))
        .map_err(|error| {
            QueryError::new(
                ErrorCode::InvalidValue,
                format!("page {number} has no JSON form; ask for {ARROW}: {error}"),
            )
        })?;
    body.push(b'}');
    Ok(body)
}

#[derive(Deserialize)]
pub struct Acknowledgement {
    page: u64,
}

pub async fn acknowledge(
    State(service): Service,
    user: User,
    Id(query): Id,
    JsonBody(Acknowledgement { page }): JsonBody<Acknowledgement>,
) -> Result<Json<Value>, ApiError> {
    Ok(Json(json!({ "acknowledged": service.results.acknowledge(&user, &query, page).await? })))
}
