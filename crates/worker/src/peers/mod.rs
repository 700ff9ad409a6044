//! Carries reads of outputs, and of cached table data, between workers, over HTTP.

pub mod cache;
mod client;
mod speed;

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
pub use client::Http;
use futures::{StreamExt, stream};
use holdfast_net::{ApiError, Peer};
use holdfast_protocol::ErrorCode;
use holdfast_shuffle::{Outputs, Throttle};
pub use speed::LinkSpeed;

const PATH: &str = "/internal/outputs";
/// Under a cap, replies take turns in steps of this size, so that each reader sees that its holder is alive.
const CAPPED_STEP_BYTES: usize = 32 << 10;

pub fn routes(outputs: Arc<Outputs>, sending: Throttle) -> Router {
    Router::new().route(PATH, post(answer)).with_state((outputs, sending))
}

async fn answer(
    _: Peer,
    State((outputs, sending)): State<(Arc<Outputs>, Throttle)>,
    request: Bytes,
) -> Result<Response, ApiError> {
    let reply = holdfast_shuffle::serve(&outputs, &request).await;
    Ok(paced(reply.map_err(|error| ApiError::new(ErrorCode::BadRequest, error.to_string()))?, sending))
}

fn paced(mut chunks: Vec<Bytes>, sending: Throttle) -> Response {
    let length: usize = chunks.iter().map(Bytes::len).sum();
    if sending.is_capped() {
        chunks =
            chunks.iter().flat_map(|chunk| chunk.chunks(CAPPED_STEP_BYTES).map(|step| chunk.slice_ref(step))).collect();
    }
    let body = stream::iter(chunks).then(move |chunk| {
        let sending = sending.clone();
        async move {
            sending.pass(chunk.len()).await;
            Ok::<_, Infallible>(chunk)
        }
    });
    ([(CONTENT_LENGTH, length)], Body::from_stream(body)).into_response()
}
