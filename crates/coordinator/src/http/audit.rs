//! The audit log, for admins.

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use chrono::NaiveDate;
use holdfast_net::{Admin, ApiError};
use holdfast_protocol::ErrorCode;

use super::Service;

pub async fn day(State(service): Service, _: Admin, Path(day): Path<NaiveDate>) -> Result<Response, ApiError> {
    let unavailable = |error: object_store::Error| ApiError::new(ErrorCode::StoreUnavailable, error.to_string());
    let lines = service.node.audit.files.read(day).await.map_err(unavailable)?;
    Ok(([(CONTENT_TYPE, "application/jsonl")], Body::from_stream(lines)).into_response())
}
