//! The records of a warehouse's log, and the state of the catalog that they add up to.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_protocol::QueryError;
use holdfast_tables::error::Result;
use serde::{Deserialize, Serialize};

use crate::DEFAULT_SCHEMA;
use crate::write::{Identity, Verdict};

/// So often a record has the whole catalog too, so that a new coordinator reads only a few.
pub const CHECKPOINT_EVERY: u64 = 64;

pub type Schemas = BTreeMap<String, BTreeMap<String, Pointer>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pointer {
    #[serde(flatten)]
    pub identity: Identity,
    pub metadata: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Edit {
    CreateSchema(String),
    DropSchema(String),
    /// Without a pointer, the name is removed.
    Set {
        schema: String,
        name: String,
        pointer: Option<Pointer>,
    },
}

/// What became of an intent. A refusal is recorded too, so that no other try of the same intent can succeed after it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub token: String,
    query: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    refusal: Option<QueryError>,
    pub edits: Vec<Edit>,
    /// The other appends that the edits have made: the id of each one's query, by its token.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub followers: BTreeMap<String, String>,
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    #[serde(flatten)]
    pub receipt: Receipt,
    /// The whole catalog, as it is after the edits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<Schemas>,
    /// The token of the record before it. The first record has none, and nor have those of the first release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous: Option<String>,
    #[serde(skip)]
    pub e_tag: Option<String>,
}

/// Identifies one record. Another history has another token at the same position.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecordId {
    pub position: u64,
    pub token: String,
}

/// The catalog as of one record.
#[derive(Clone, Debug, Default)]
pub struct State {
    /// The position of that record. Positions count from 1.
    pub position: u64,
    pub token: Option<String>,
    pub e_tag: Option<String>,
    pub schemas: Schemas,
    /// Some records that are known to be in this history, so that a head which names one costs no request.
    pub history: BTreeSet<RecordId>,
    /// The heads that the look found. All are in this history.
    pub heads: BTreeSet<RecordId>,
}

impl Receipt {
    pub fn new(token: &str, query: String, decision: Result<Vec<Edit>>) -> Self {
        let (refusal, edits) = (decision.clone().err(), decision.unwrap_or_default());
        Self { token: token.to_owned(), query, refusal, edits, followers: BTreeMap::new() }
    }

    pub fn is_for(&self, token: &str) -> bool {
        self.token == token || self.followers.contains_key(token)
    }

    pub fn verdict(&self) -> Verdict {
        match &self.refusal {
            Some(error) => Verdict::Refused(error.clone()),
            None if self.edits.is_empty() => Verdict::Skipped,
            None => Verdict::Applied,
        }
    }
}

impl State {
    /// The state before the first record.
    pub fn empty() -> Self {
        Self { schemas: [(DEFAULT_SCHEMA.to_owned(), BTreeMap::new())].into(), ..Self::default() }
    }

    /// The state as of this record, if it has a checkpoint.
    pub fn from_checkpoint(position: u64, mut record: Record) -> Option<Self> {
        let mut state = Self { schemas: record.checkpoint.take()?, ..Self::default() };
        state.move_to(position, &record);
        Some(state)
    }

    /// The record that would add this receipt to the log.
    pub fn next_record(&self, receipt: Receipt) -> Record {
        let mut record = Record { receipt, checkpoint: None, previous: self.token.clone(), e_tag: None };
        if (self.position + 1).is_multiple_of(CHECKPOINT_EVERY) {
            let mut next = self.clone();
            next.apply(&record);
            record.checkpoint = Some(next.schemas);
        }
        record
    }

    /// Whether there is only a first record, which has changed nothing.
    pub fn is_unused(&self) -> bool {
        self.position == 1 && self.schemas == Self::empty().schemas
    }

    pub fn last_record(&self) -> Option<RecordId> {
        Some(RecordId { position: self.position, token: self.token.clone()? })
    }

    fn move_to(&mut self, position: u64, record: &Record) {
        (self.position, self.token, self.e_tag) = (position, Some(record.receipt.token.clone()), record.e_tag.clone());
        self.history.extend(self.last_record());
    }

    pub fn get(&self, schema: &str, name: &str) -> Option<&Pointer> {
        self.schemas.get(schema)?.get(name)
    }

    pub fn apply(&mut self, record: &Record) {
        self.move_to(self.position + 1, record);
        for edit in record.receipt.edits.iter().cloned() {
            match edit {
                Edit::CreateSchema(schema) => drop(self.schemas.entry(schema).or_default()),
                Edit::DropSchema(schema) => drop(self.schemas.remove(&schema)),
                Edit::Set { schema, name, pointer: Some(pointer) } => {
                    self.schemas.entry(schema).or_default().insert(name, pointer);
                }
                Edit::Set { schema, name, pointer: None } => {
                    self.schemas.entry(schema).or_default().remove(&name);
                }
            }
        }
    }
}
