//! Carries reads of outputs between workers, over HTTP.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::{CONNECTION, CONTENT_LENGTH};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_net::{ApiError, KEEP_IDLE_FOR, Peer};
use holdfast_protocol::ErrorCode;
use holdfast_shuffle::{Outputs, Reply, Throttle, Transport};
use parking_lot::Mutex;

const PATH: &str = "/internal/outputs";
/// Under a cap, replies take turns in steps of this size, so that each reader sees that its holder is alive.
const CAPPED_STEP_BYTES: usize = 32 << 10;
/// Connections are kept open to this many peers. A wide shuffle reads from the whole fleet, and would otherwise leave
/// a socket between every two workers.
const MOST_REGULARS: usize = 64;

pub fn routes(outputs: Arc<Outputs>, sending: Throttle) -> Router {
    Router::new().route(PATH, post(answer)).with_state((outputs, sending))
}

async fn answer(
    _: Peer,
    State((outputs, sending)): State<(Arc<Outputs>, Throttle)>,
    request: Bytes,
) -> Result<Response, ApiError> {
    let reply = holdfast_shuffle::serve(&outputs, &request).await;
    let mut chunks = reply.map_err(|error| ApiError::new(ErrorCode::BadRequest, error.to_string()))?;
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
    Ok(([(CONTENT_LENGTH, length)], Body::from_stream(body)).into_response())
}

pub struct Http {
    client: reqwest::Client,
    regulars: Mutex<Regulars>,
}

impl Http {
    pub fn new(client: reqwest::Client) -> Self {
        Self { client, regulars: Mutex::default() }
    }
}

/// The peers whose connections are kept, each with when it was last asked.
#[derive(Default)]
struct Regulars(HashMap<String, Instant>);

impl Regulars {
    /// A place falls vacant only when its connections have timed out, so those never pile up.
    fn admit(&mut self, url: &str, now: Instant) -> bool {
        if let Some(asked) = self.0.get_mut(url) {
            *asked = now;
            return true;
        }
        self.0.retain(|_, asked| now - *asked < KEEP_IDLE_FOR);
        let has_room = self.0.len() < MOST_REGULARS;
        self.0.extend(has_room.then(|| (url.to_owned(), now)));
        has_room
    }
}

#[async_trait]
impl Transport for Http {
    async fn request(&self, url: &str, body: Bytes) -> io::Result<Reply> {
        let mut request = self.client.post(format!("{url}{PATH}")).body(body);
        if !self.regulars.lock().admit(url, Instant::now()) {
            request = request.header(CONNECTION, "close");
        }
        let response = request.send().await.and_then(reqwest::Response::error_for_status).map_err(io::Error::other)?;
        let length = response.content_length().ok_or(io::ErrorKind::InvalidData)?;
        Ok(Reply { length, body: response.bytes_stream().map_err(io::Error::other).boxed() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_are_kept_to_a_few_peers_however_many_are_asked() {
        let (mut regulars, start) = (Regulars::default(), Instant::now());
        let mut kept = |peers: std::ops::Range<u32>, now| peers.filter(|n| regulars.admit(&n.to_string(), now)).count();
        assert_eq!(kept(0..2500, start), MOST_REGULARS);
        assert_eq!(kept(0..10, start + KEEP_IDLE_FOR / 2), 10);
        assert_eq!(kept(1000..2500, start + KEEP_IDLE_FOR), MOST_REGULARS - 10);
    }
}
