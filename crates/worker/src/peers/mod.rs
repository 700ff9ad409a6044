//! Carries reads of outputs, and of cached table data, between workers, over HTTP.

pub mod cache;
mod client;
mod speed;

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
pub use client::Http;
use futures::{StreamExt, stream};
use holdfast_net::{ApiError, Peer};
use holdfast_protocol::ErrorCode;
use holdfast_protocol::codec::DecodeError;
use holdfast_shuffle::{Fetcher, Throttle};
use prometheus_client::metrics::counter::Counter;
pub use speed::LinkSpeed;

use crate::metrics::Metrics;

const PATH: &str = "/internal/outputs";
const RELAY_PATH: &str = "/internal/relay";
/// Under a cap, replies take turns in steps of this size, so that each reader sees that its holder is alive.
const CAPPED_STEP_BYTES: usize = 32 << 10;

pub fn routes(fetcher: Arc<Fetcher>, sending: Throttle, metrics: &Metrics) -> Router {
    let replies = |bytes: &Counter| Replies {
        requests: metrics.served_requests.clone(),
        bytes: bytes.clone(),
        sending: sending.clone(),
    };
    let (outputs, own, relayed) =
        (fetcher.outputs.clone(), replies(&metrics.served_bytes), replies(&metrics.relayed_bytes));
    let serve = async move |_: Peer, request: Bytes| own.send(holdfast_shuffle::serve(&outputs, &request).await);
    let relay = async move |_: Peer, request: Bytes| relayed.send(fetcher.serve_as_relay(&request).await);
    Router::new().route(PATH, post(serve)).route(RELAY_PATH, post(relay))
}

/// Counts and paces the replies of one route.
#[derive(Clone)]
struct Replies {
    requests: Counter,
    bytes: Counter,
    sending: Throttle,
}

impl Replies {
    fn send(self, reply: Result<Vec<Bytes>, DecodeError>) -> Result<Response, ApiError> {
        let chunks = reply.map_err(|error| ApiError::new(ErrorCode::BadRequest, error.to_string()))?;
        self.requests.inc();
        self.bytes.inc_by(chunks.iter().map(|chunk| chunk.len() as u64).sum());
        Ok(paced(chunks, self.sending))
    }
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
