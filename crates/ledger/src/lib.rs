//! Durable query state, on etcd or in a folder.
//!
//! [`kv`] is the little that is asked of a back end. [`Ledger`] builds everything else on it, in these keys:
//!
//! | key | holds | lifetime |
//! |---|---|---|
//! | `announced/<query>.<time>.<random>` | The outline of a write that may be about to be accepted. | until that is known |
//! | `live/<query>` | The acceptance record. These keys are the index of live queries, so it cannot miss one. | until retired |
//! | `log/<query>.<position>` | Each later record. | until retired |
//! | `overflow/<query>.<checksum>.<part>` | A large record's value, if the store would not take it, and whose it is. | until retired |
//! | `owner/<query>` | A hint that spares a round of failure detection the reading of every log. | until retired |
//! | `lock/<query>.<token>`, and that with `.ticket` | The locks that a write's commit needs, and its place in their queue. | until retired |
//! | `ended/<query>` | What is left of the log once it is retired. Fences all appends. | until archived |
//! | `ack/<query>` | The acknowledged page. | until archived |
//! | `history/<age>.<query>` | A digest for listings, newest first. | until archived |
//! | `user-history/<user>.<age>.<query>` | The same digest, so that listing one user's queries reads no others. | until archived |
//! | `audit/<time>.<query>` | What the audit log is to say of a query that was retired without its log. | until that is in the store |
//! | `unaudited/<time>.<query>` | The same, as the previous release wrote it in a ledger's first seconds. | until that is in the store |
//! | `refused/<day>.<random>` | The audit log's line for a final refusal, if the store has not taken it in time. | until that is in the store |
//! | `verdict/<query>.<token>` | How a retired write ended, and which attempts it prepared. | until its files are collected |
//! | `manifest/<version>` | The runs of the archive, which has the retired queries that have left the ledger. | until `cluster/purged` is higher |
//! | `cluster/purged` | The latest manifest whose queries may have lost their keys here. | for ever, except while a manifest waits in the store (`archive/deferred.rs`) |
//! | `cluster/expired` | The time by which a query must have ended to have expired. | for ever |
//! | `heartbeat/<node>` | A coordinator's sign of life. | until a peer removes it |
//! | `veto/<node>.<period>[.rows]` | Nothing. That coordinator may accept no query, or no write of rows, which it began to plan in this period. | as long as its heartbeat, or its announcements |
//! | `cluster/id`, `cluster/pairing` | The ledger's name, and the marker of its store. | for ever |
//! | `cluster/sequence`, `cluster/time` | What shows that the ledger has not gone back in time. | for ever |
//! | `cluster/condemned`, `cluster/proven` | The finding that it has. | until `holdfast adopt` lifts it |
//! | `cluster/rewound` | What makes a coordinator of 0.2 exit. See `migration`. | for ever |
//! | `cluster/witnessed` | A sequence number that the store has taken, and that an older copy of it lacks. | until `holdfast adopt` accepts such a copy |
//! | `cluster/generation.<number>` | The id of an object that the store has taken, and that an older copy of it lacks. | until a few more coordinators have started |
//! | `cluster/identity` | The cluster's id, where its ledger and store are, and the writes that are its original's. | until `holdfast adopt` replaces it |
//! | `warehouse/<catalog>[.<position>...]` | The last record that a coordinator has seen in that warehouse's log, since it gave up those up to each position. With `.sample`, a late record's token. | for ever |
//! | `cluster/spare` | Nothing. It is all that a node of another cluster can write to etcd. | for ever |
//! | `binding/<table>.<name>`, `bound-name/<name>` | That the access rules have met this table under this name, with its columns; and which had the name last. | until a week after the table is dropped |
//! | `bound-folder/<folder>`, `cluster/bound-folders` | Which restricted table of a server was last seen in this folder; and a value that changes with any of those. | as long as its binding |
//! | `job-subject/<table>` | The name of a table whose property asks for jobs. | until that is off, or the name is gone |
//! | `node-file/<hash>` | The URL of a file with which a node was started, if it lies below an `--external-location`. | for ever |
//! | `cluster/swept.<duty>` | When the collector last did that. | for ever |
//!
//! `format` declares the values, in an encoding that every later version can read and add to. `guards` has what
//! notices a restore or a copy.
//!
//! The crate decides nothing: it does not know who should own a query, or when one should expire.

mod announcements;
mod archive;
mod audit;
mod bindings;
mod clock;
mod error;
mod expiry;
mod fence;
mod format;
mod guards;
mod heartbeats;
mod jobs;
mod keys;
pub mod kv;
mod locks;
mod log;
mod migration;
mod node_files;
mod outline;
mod overflow;
mod retire;
mod stored;
mod sweeps;
mod verdicts;
mod vetoes;

use std::sync::Arc;

pub use announcements::Announcement;
pub use archive::{ExpiredBatch, Summary};
pub use audit::{KeptRefusal, Unaudited};
pub use clock::{Clock, Steady};
pub use error::LedgerError;
pub use format::{decode_ended_log, encode_ended_log};
pub use guards::{Adopted, Adoption, Witness, forget_warehouse, has_seen_warehouse, pairing_file};
pub use heartbeats::Census;
pub use jobs::UnderWay;
pub use log::{Appended, Found, INLINE_RECORD_BYTES, LiveQuery, Reading, Share};
use object_store::ObjectStore;
pub use outline::{abridge, abridge_to};
pub use retire::{Digest, Footprint, History, shrink};
pub use stored::{RECORDS, names_a_record};
pub use sweeps::Sweeps;
pub use vetoes::Vetoed;

/// A handle on the ledger. Clones share their connections.
#[derive(Clone)]
pub struct Ledger {
    url: Arc<str>,
    /// The gate, as a back end.
    kv: Arc<dyn kv::Kv>,
    gate: Arc<guards::Gate>,
    /// Holds the values that are too large for the ledger.
    store: Arc<dyn ObjectStore>,
    archive: Arc<archive::Archive>,
    clock: Clock,
    sequence: Arc<guards::SequenceWriter>,
    unpacking: Arc<stored::Unpacking>,
}

impl Ledger {
    /// Opens `etcd://host:port,host:port[/prefix]` or `file:///path`. It serves once it is [paired](Self::pair).
    pub fn open(url: &str, store: Arc<dyn ObjectStore>) -> Result<Self, LedgerError> {
        Ok(Self::on(kv::open(url)?, url, store))
    }

    fn on(back_end: Arc<dyn kv::Kv>, url: &str, store: Arc<dyn ObjectStore>) -> Self {
        let gate = Arc::new(guards::Gate::new(back_end));
        Self {
            url: url.into(),
            kv: gate.clone(),
            gate,
            archive: Arc::new(archive::Archive::new(store.clone())),
            store,
            clock: Clock::default(),
            sequence: Arc::default(),
            unpacking: Arc::default(),
        }
    }

    /// Whether so many calls are waiting in this node that it should take no new queries.
    pub fn is_behind(&self) -> bool {
        self.kv.is_behind()
    }

    pub fn clock(&self) -> &Clock {
        &self.clock
    }
}
