//! The memory for pages as JSON, which can be thousands of times their size: it repeats the names of a row's fields.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use holdfast_interrupt::{Budget, Interrupted, Scope};
use holdfast_protocol::{ErrorCode, QueryError};

/// A buffer that doubles needs up to three times what it ends up with.
const BYTES_OF_ONE: usize = 512 << 20;
const BYTES_OF_ALL: usize = 768 << 20;
/// Ample for an ordinary page, which is never refused for what others hold.
const FLOOR_BYTES: usize = 32 << 20;

static MEMORY: LazyLock<Arc<Budget>> = LazyLock::new(|| Budget::fixed(FLOOR_BYTES, BYTES_OF_ONE, BYTES_OF_ALL));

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
