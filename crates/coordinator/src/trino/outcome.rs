//! How a statement ended before it became a query.
//!
//! Trino never ends a statement in its answer to the `POST`, and some clients lose whatever that answer holds. No
//! coordinator remembers such a statement, so its outcome travels in the `nextUri`.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use holdfast_protocol::{QueryError, codec};
use serde::{Deserialize, Serialize};

/// Proxies refuse long URLs.
const MAX_MESSAGE_BYTES: usize = 2_000;

#[derive(Serialize, Deserialize)]
pub enum Outcome {
    /// The session changed, by a statement of this kind.
    Updated(String),
    Failed(QueryError),
    /// Java's clients take their catalog and schema from the last answer alone.
    Used {
        catalog: String,
        schema: String,
    },
}

impl Outcome {
    pub fn failed(mut error: QueryError) -> Self {
        error.message.truncate(error.message.floor_char_boundary(MAX_MESSAGE_BYTES));
        Self::Failed(error)
    }

    pub fn encode(&self) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(codec::encode(self))
    }

    pub fn decode(text: &str) -> Option<Self> {
        codec::decode(&BASE64_URL_SAFE_NO_PAD.decode(text).ok()?).ok()
    }
}
