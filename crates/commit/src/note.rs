//! What a try writes to the query's log for later tries and for the collector.
//!
//! Notes are stored as JSON and read by every later release, so a new field needs a default.

use std::time::Duration;

use holdfast_protocol::{ErrorCode, QueryError};
use serde::{Deserialize, Serialize};

use crate::{LoggedKey, Place, Result, Settled, Statement, Version};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Note {
    /// The private name from which a new relation is renamed, or to which a dropped one is. For a snapshot, it is
    /// where the table with the tag was last seen.
    pub holding: Option<Place>,
    /// Whether the holding was made through a URL that may be another catalog's. Only stored notes have it set.
    pub is_held_elsewhere: bool,
    /// Whether the schema of a new relation has no properties, and could be given none.
    pub has_bare_schema: bool,
    /// Whether a rename has signed its relation, so that any other signature there is a later one.
    pub is_signed: bool,
    pub delivery: Delivery,
    /// How long the commit had [lasted](crate::Try::lasted) at the try that sent that request.
    pub sent_after: Duration,
    /// The idempotency key of the latest request that a later try may have to repeat.
    pub key: Option<LoggedKey>,
    /// The statement whose request without a condition may be on its way.
    pub outstanding: Option<Statement>,
    /// Whether that request was refused for the state that it would itself have left, as a gateway's second copy is.
    pub may_be_repeated: bool,
    /// The version of the table on which the write's latest request was built, until `main` is seen to have left it.
    /// A replay of that request can succeed for as long, so its files must stay.
    pub replayable_on: Option<Version>,
    /// The latest version of the table that was proved to lack the write.
    pub absent_from: Option<Version>,
    pub settled: Option<Settled>,
    /// Whether the receipt could not be removed, and is left to the collector.
    pub is_untidy: bool,
    /// For a query that commits several statements in turn: the one that this note is about, counted from 0.
    pub step: usize,
}

/// How far the statement's one request without a condition has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delivery {
    #[default]
    NotSent,
    /// It may have been sent, and so is sent again only under its key.
    Sent,
    /// The catalog itself has turned it down, so it is no longer on its way.
    Declined,
}

impl Note {
    /// Decodes a note. A log without one gives no bytes.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        if bytes.is_empty() { Ok(Self::default()) } else { serde_json::from_slice(bytes).map_err(malformed) }
    }

    pub fn encode(&self) -> Result<Vec<u8>> {
        serde_json::to_vec(self).map_err(malformed)
    }
}

fn malformed(error: serde_json::Error) -> QueryError {
    QueryError::new(ErrorCode::Internal, format!("a commit's note is malformed: {error}"))
}

#[test]
fn a_stored_note_without_the_newer_fields_is_read() {
    let stored = br#"{"holding":{"namespace":"s","name":"t"},"is_held_elsewhere":false,"has_bare_schema":false,
        "is_signed":true,"settled":{"verdict":"Applied","is_certain":true},"is_untidy":false}"#;
    let note = Note::decode(stored).unwrap();
    assert_eq!((note.holding.unwrap().name.as_str(), note.is_signed), ("t", true));
    assert_eq!(note.settled.unwrap().verdict, crate::Verdict::Applied);
}
