//! What the ledger asks of a back end.
//!
//! Each operation on one key is linearizable, and what a read returns is durable. Operations that are passed together
//! take effect in order but not necessarily at once: etcd makes them one transaction to save round trips, while a
//! folder cannot. Every operation may safely be repeated, so one of unknown outcome is simply sent again.
//!
//! A key is `table/name`, with one slash.

mod etcd;
mod folder;
mod folder_fence;

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
pub use etcd::{DiskCheck, DiskVerdict};

use crate::LedgerError;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pair {
    pub key: String,
    pub value: Bytes,
}

#[derive(Clone, Debug)]
pub enum Read {
    Get(String),
    /// Like `Get`, without the value.
    Has(String),
    /// A key that is written by [`Write::Raise`]. The value is a big-endian `u64`.
    Mark(String),
    /// The keys with this prefix, in order and without their values.
    Keys(String),
    /// Up to `limit` pairs with the prefix, in order, from the key `from` on.
    Range {
        prefix: String,
        from: String,
        limit: usize,
    },
    /// Like `Range`, without the values.
    KeyRange {
        prefix: String,
        from: String,
        limit: usize,
    },
    /// The pairs [`numbered`] `from`, `from + 1` and so on, which must have been created in that order.
    Sequence {
        prefix: String,
        from: u32,
    },
}

impl Read {
    pub fn all(prefix: &str) -> Self {
        Self::Range { prefix: prefix.into(), from: prefix.into(), limit: usize::MAX }
    }
}

#[derive(Clone, Debug)]
pub enum Write {
    Put(String, Bytes),
    /// A put that a power cut may undo or leave empty.
    Hint(String, Bytes),
    /// Sets a mark, unless it is already higher.
    Raise(String, u64),
    /// Like `Raise`, but a mark that has been deleted stays so. Only an [atomic](Kv::is_atomic) back end is sure of that.
    RaiseIfSet(String, u64),
    /// A power cut may undo a deletion.
    Delete(String),
    DeletePrefix(String),
    /// Deletes a mark, unless it is higher than this.
    DeleteMark(String, u64),
}

/// Creates `key` if it is absent.
#[derive(Clone, Debug, Default)]
pub struct Create {
    pub key: String,
    pub value: Bytes,
    /// Refuses the creation if this key exists. A refused key may be seen for a while, but never before the fence is.
    pub fence: Option<String>,
    /// Is checked after the fence. If it fails on a back end that is not [atomic](Kv::is_atomic), the key may stay.
    pub condition: Option<Condition>,
    /// The call fails if any of these exists and `key` does not. A back end that is not atomic checks that only beforehand.
    pub vetoes: Vec<String>,
    /// Have been made, once or more, by the time that the answer is `Yes`.
    pub then: Vec<Write>,
}

#[derive(Clone, Debug)]
pub enum Condition {
    Exists(String),
    /// The mark must have been set, and be no higher. For 0 it must not have been set.
    MarkAtMost(String, u64),
}

impl Condition {
    pub fn read(&self) -> Read {
        match self {
            Self::Exists(key) => Read::Has(key.clone()),
            Self::MarkAtMost(key, _) => Read::Mark(key.clone()),
        }
    }

    /// Judges the answer to [`Self::read`].
    pub fn holds(&self, found: &[Pair]) -> bool {
        match self {
            Self::Exists(_) => !found.is_empty(),
            Self::MarkAtMost(_, 0) => found.is_empty(),
            Self::MarkAtMost(_, most) => found.first().is_some_and(|mark| mark.value[..] <= most.to_be_bytes()[..]),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Created {
    /// The key holds this very value, whichever call put it there.
    Yes,
    /// The key holds another value, or the fence exists.
    No,
    /// The fence does not exist, but the condition has failed.
    Unmet,
}

/// The most writes that one call may carry, which is a little under etcd's default limit.
pub const MAX_WRITES: usize = 120;

/// Why a write has failed its [guard](Kv::guard_writes).
const REPLACED: &str = "it has been replaced or adopted since this node started";

/// Why a creation has failed its [vetoes](Create::vetoes).
const VETOED: &str = "this coordinator has been silent for too long; send the request again";

#[async_trait]
pub trait Kv: Send + Sync {
    /// Answers each read in turn.
    async fn read(&self, reads: Vec<Read>) -> Result<Vec<Vec<Pair>>, LedgerError>;

    /// How many keys have this prefix.
    async fn count(&self, prefix: String) -> Result<u64, LedgerError>;

    async fn create(&self, create: Create) -> Result<Created, LedgerError>;

    async fn write(&self, writes: Vec<Write>) -> Result<(), LedgerError>;

    /// From now on, every write fails unless the key still holds this value. So a node that wakes from a pause changes
    /// nothing in a ledger that has taken the place of its own. Only the first call counts.
    fn guard_writes(&self, _by: Pair) {}

    /// Fails the writes that have passed their guard and are not made yet. Call after changing the guard's key.
    /// An [atomic](Self::is_atomic) back end has none.
    async fn fence_writers(&self) -> Result<(), LedgerError> {
        Ok(())
    }

    /// Whether the operations of one call take effect at once, so that a refused key is never seen.
    fn is_atomic(&self) -> bool {
        false
    }

    /// Whether so many calls are waiting in this node that it should take no new work.
    fn is_behind(&self) -> bool {
        false
    }

    /// Gives back the space of overwritten and deleted values.
    async fn compact(&self) -> Result<(), LedgerError>;

    /// Names where the keys are kept, however they are reached: a folder by its real path, and etcd by its cluster id,
    /// which outlasts any change of members or addresses. The text is stored and compared, so its form must not change.
    async fn location(&self) -> Result<String, LedgerError>;
}

impl dyn Kv {
    pub async fn read_each<const N: usize>(&self, reads: [Read; N]) -> Result<[Vec<Pair>; N], LedgerError> {
        let answers = self.read(reads.into()).await?;
        answers.try_into().map_err(|_| LedgerError::Unavailable("some reads were not answered".into()))
    }
}

pub fn numbered(prefix: &str, number: u32) -> String {
    format!("{prefix}{number:010}")
}

pub fn open(url: &str) -> Result<Arc<dyn Kv>, LedgerError> {
    match url.split_once("://") {
        Some(("file", path)) if path.starts_with('/') => Ok(Arc::new(folder::Folder::open(path.into())?)),
        _ => Ok(Arc::new(etcd::Etcd::from_url(url)?)),
    }
}
