//! Answers that their clients have yet to read. A status or a profile can be as large as a statement, and larger.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use holdfast_protocol::{ErrorCode, QueryError};
use hyper::body::Body;

use crate::allowance::SMALL_BYTES;
use crate::{Allowance, ApiError};

/// Marks an answer whose body is covered by an allowance of its own.
#[derive(Clone, Copy)]
pub struct Paid;

pub(crate) struct Answers(Allowance);

impl Answers {
    pub fn new() -> Self {
        Self(Allowance::of(holdfast_memory::UNREAD_ANSWERS))
    }

    /// The same answer if the user has room for it. One that is streamed is made only as fast as it is read.
    pub async fn cover(&self, user: &str, answer: Response) -> Response {
        let is_large = answer.body().size_hint().exact().is_some_and(|bytes| bytes > SMALL_BYTES as u64);
        if !is_large || answer.extensions().get::<Paid>().is_some() {
            return answer;
        }
        let (head, body) = answer.into_parts();
        let covered = match axum::body::to_bytes(body, usize::MAX).await {
            Ok(bytes) => self.0.charge(user, 0).await.and_then(|charge| charge.cover(bytes)),
            Err(error) => Err(QueryError::new(ErrorCode::Internal, error.to_string())),
        };
        match covered {
            Ok(bytes) => Response::from_parts(head, bytes.into()),
            // Not 429, which says that a query will not run. This may answer a submission that was accepted.
            Err(error) => ApiError::from(error).with_status(StatusCode::SERVICE_UNAVAILABLE).into_response(),
        }
    }
}
