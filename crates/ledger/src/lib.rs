//! Durable query state, on etcd or in a folder.
//!
//! [`kv`] is the little that is asked of a back end. [`Ledger`] builds everything else on it, in these keys:
//!
//! | key | holds | lifetime |
//! |---|---|---|
//! | `live/<query>` | The acceptance record. These keys are the index of live queries, so it cannot miss one. | until retired |
//! | `log/<query>.<position>` | Each later record. | until retired |
//! | `owner/<query>` | A hint that spares a survey the reading of every log. | until retired |
//! | `ended/<query>` | What is left of the log once it is retired, and later a tombstone. Fences all appends. | until forgotten |
//! | `ack/<query>` | The acknowledged page. | until expired |
//! | `history/<age>.<query>` | A digest for listings, newest first. Read from the far end, the queue for expiry. | until expired |
//! | `user-history/<user>.<age>.<query>` | The same digest, so that listing one user's queries reads no others. | until expired |
//! | `graves/<time>.<query>` | The queries that expired together. The queue for forgetting. | until forgotten |
//! | `heartbeat/<node>` | A coordinator's sign of life. | until a peer removes it |
//!
//! `format` declares the values, in an encoding that every later version can read and add to.
//!
//! The crate decides nothing: it does not know who should own a query, or when one should expire.

mod error;
mod expiry;
mod format;
mod heartbeats;
mod keys;
pub mod kv;
mod log;
mod outline;
mod retire;
mod stored;

use std::sync::Arc;

pub use error::LedgerError;
pub use log::{Appended, Found, LiveQuery, Reading};
use object_store::ObjectStore;
pub use outline::abridge;
pub use retire::{Digest, shrink};
pub use stored::RECORDS;

/// A handle on the ledger. Clones share their connections.
#[derive(Clone)]
pub struct Ledger {
    kv: Arc<dyn kv::Kv>,
    /// Holds the values that are too large for the ledger.
    store: Arc<dyn ObjectStore>,
}

impl Ledger {
    /// Opens `etcd://host:port,host:port[/prefix]` or `file:///path`. It does not wait for etcd to answer.
    pub fn open(url: &str, store: Arc<dyn ObjectStore>) -> Result<Self, LedgerError> {
        Ok(Self { kv: kv::open(url)?, store })
    }
}
