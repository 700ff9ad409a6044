//! Request bodies, bounded in size and in time.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use futures::StreamExt;
use holdfast_protocol::{ErrorCode, QueryError};
use hyper::body::Body;
use serde::de::DeserializeOwned;

use crate::{Allowance, ApiError, Charge};

pub const MAX_BODY_BYTES: usize = 4 << 20;
/// A client that is still sending when the connection closes sees a reset instead of our answer, so a body that is
/// too large is read and thrown away, up to this size.
const MAX_DISCARDED_BYTES: usize = 64 << 20;
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// What a request takes besides its text.
const OVERHEAD_BYTES: usize = 16 << 10;

pub(crate) fn allowance() -> Arc<Allowance> {
    Arc::new(Allowance::of(holdfast_memory::BODIES))
}

/// Who pays for a request's body. The charge lasts as long as any copy of the request's sender does.
pub(crate) struct Payer {
    allowance: Arc<Allowance>,
    user: String,
    charge: OnceLock<Charge>,
}

impl Payer {
    pub fn new(allowance: Arc<Allowance>, user: String) -> Arc<Self> {
        Arc::new(Self { allowance, user, charge: OnceLock::new() })
    }

    async fn pay(&self, bytes: usize) -> Result<(), ApiError> {
        let _ = self.charge.set(self.allowance.charge(&self.user, bytes).await.map_err(unread)?);
        Ok(())
    }
}

/// A JSON body, whatever the request's content type says.
pub struct JsonBody<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        let value = serde_json::from_slice(&read(request).await?);
        value.map(Self).map_err(|error| bad(format!("the body is not the JSON expected: {:.300}", error.to_string())))
    }
}

pub struct TextBody(pub String);

impl<S: Sync> FromRequest<S> for TextBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        String::from_utf8(read(request).await?).map(Self).map_err(|_| bad("the body is not UTF-8"))
    }
}

async fn read(request: Request) -> Result<Vec<u8>, ApiError> {
    let payer = request.extensions().get::<Arc<Payer>>().cloned();
    if let Some(payer) = &payer {
        let declared = request.body().size_hint().upper().map_or(MAX_BODY_BYTES, |bytes| bytes as usize);
        let head: usize = request.headers().values().map(|value| value.len()).sum();
        payer.pay(OVERHEAD_BYTES + head + declared.min(MAX_BODY_BYTES)).await?;
    }
    let deadline = tokio::time::Instant::now() + READ_TIMEOUT;
    let mut chunks = request.into_body().into_data_stream();
    let incomplete = |why: &str| unread(QueryError::new(ErrorCode::Overloaded, format!("{why}; send it again")));
    let (mut body, mut seen_bytes) = (Vec::new(), 0);
    while seen_bytes <= MAX_DISCARDED_BYTES {
        let next = tokio::time::timeout_at(deadline, chunks.next()).await;
        let Some(chunk) = next.map_err(|_| incomplete("the body took too long to arrive"))? else { break };
        let chunk = chunk.map_err(|error| incomplete(&format!("the body was cut short: {error}")))?;
        seen_bytes += chunk.len();
        if seen_bytes <= MAX_BODY_BYTES {
            body.extend_from_slice(&chunk);
        }
    }
    if seen_bytes > MAX_BODY_BYTES {
        return Err(ApiError::new(ErrorCode::BodyTooLarge, "a request body may hold at most 4 MiB"));
    }
    Ok(body)
}

/// A request that was not read may repeat a submission that was accepted. A 400 or a 429 would say that it will not run.
fn unread(error: QueryError) -> ApiError {
    ApiError::from(error).with_status(StatusCode::SERVICE_UNAVAILABLE)
}

fn bad(message: impl Into<String>) -> ApiError {
    ApiError::new(ErrorCode::BadRequest, message)
}
