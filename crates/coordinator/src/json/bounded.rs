//! The memory for pages as JSON, which can be thousands of times their size: it repeats the names of a row's fields.

use std::sync::{Arc, LazyLock};

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use holdfast_interrupt::{Budget, Interrupted, Scope};
use holdfast_net::Allowance;
use holdfast_protocol::{ErrorCode, QueryError};
use serde_json::Value;

use crate::planning::crashed;

/// A buffer that doubles needs up to three times what it ends up with.
const BYTES_OF_ONE: usize = 512 << 20;
const BYTES_OF_ALL: usize = 768 << 20;
/// Ample for an ordinary page, which is never refused for what others hold.
const FLOOR_BYTES: usize = 32 << 20;

static MEMORY: LazyLock<Arc<Budget>> = LazyLock::new(|| Budget::fixed(FLOOR_BYTES, BYTES_OF_ONE, BYTES_OF_ALL));
/// The floors of those that are being made in the background, where threads are too many to bound them.
static FLOORS: LazyLock<Allowance> = LazyLock::new(|| Allowance::new(8 * FLOOR_BYTES, 16 * FLOOR_BYTES));

/// It counts until the client has read it.
struct Charged {
    json: Vec<u8>,
    _scope: Scope,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

pub fn bounded(encode: impl FnOnce() -> Result<Vec<u8>, QueryError>) -> Result<Bytes, QueryError> {
    let scope = Scope::new(MEMORY.clone());
    match scope.run(encode) {
        Ok(json) => Ok(Bytes::from_owner(Charged { json: json?, _scope: scope })),
        Err(Interrupted::OutOfMemory(demand)) if demand.own_bytes > BYTES_OF_ONE => {
            let message = "the page is too large as JSON; read it as Arrow, or ask for fewer rows in a page";
            Err(QueryError::new(ErrorCode::MemoryLimitExceeded, message))
        }
        Err(_) => Err(QueryError::new(ErrorCode::OutOfMemory, "too many large pages are being read; ask again")),
    }
}

/// Encodes on another thread, when it is the user's turn.
pub async fn in_background(
    user: &str,
    encode: impl FnOnce() -> Result<Bytes, QueryError> + Send + 'static,
) -> Result<Bytes, QueryError> {
    let floor = FLOORS.charge(user, FLOOR_BYTES).await?;
    let encoding = tokio::task::spawn_blocking(move || {
        let _floor = floor;
        encode()
    });
    encoding.await.map_err(|panic| crashed(&panic))?
}

/// For a document with a statement's text, which can be megabytes.
pub async fn answer_in_background(
    user: &str,
    describe: impl FnOnce() -> Value + Send + 'static,
) -> Result<Response, QueryError> {
    let json = in_background(user, || Ok(describe().to_string().into())).await?;
    Ok(([(CONTENT_TYPE, "application/json")], json).into_response())
}

#[tokio::test]
async fn only_a_few_of_one_users_pages_are_encoded_at_once() {
    use futures::FutureExt;

    let gate = Arc::new(tokio::sync::RwLock::new(()));
    let _shut = gate.write().await;
    for _ in 0..100 {
        let gate = gate.clone();
        let stuck = move || {
            drop(gate.blocking_read());
            Ok(Bytes::new())
        };
        assert!(tokio::task::unconstrained(in_background("ann", stuck)).now_or_never().is_none());
    }
    assert_eq!(Arc::strong_count(&gate) - 1, 8);
    in_background("bob", || Ok(Bytes::new())).await.unwrap();
}
