//! What workers measure while they work, and the examinations by which a coordinator tells a worker's own fault from one that
//! all share.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// What a worker has measured since its last report. Its size does not grow with the fleet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurements {
    /// How long attempts have held its cores, and the CPU time that they got meanwhile.
    pub held_us: u64,
    pub cpu_us: u64,
    /// The bytes of outputs that it has sent to readers and to the store.
    pub sent_bytes: u64,
    /// Its fetches from all peers together.
    pub fetched: Transfer,
    /// Its fetches from up to `MOST_PEERS` of them, which are chosen without regard to their speed.
    pub fetched_from: Vec<(NodeId, Transfer)>,
}

impl Measurements {
    pub const MOST_PEERS: usize = 8;
    /// The least time between two reports.
    pub const EVERY: Duration = Duration::from_millis(500);
}

/// Bytes that came over a link, and the time that they took. Fetches that overlap share the time equally.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    pub bytes: u64,
    pub us: u64,
}

impl Transfer {
    /// Each request counts as so many bytes more, or a peer with little to send would look slow for its round trips.
    pub const BYTES_PER_REQUEST: u64 = 128 << 10;

    pub fn add(&mut self, more: Self) {
        (self.bytes, self.us) = (self.bytes + more.bytes, self.us + more.us);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Symptom {
    /// It gets a small part of the CPU time that it should.
    Slow,
    /// It sends or receives a small part of what other workers can.
    Link,
    /// Its data folder hangs or fails.
    Disk,
    /// The store refuses it, or does not answer it.
    Store,
    /// It cannot read a table's files, and others can.
    Tables,
    /// It and some other workers cannot reach each other.
    Peers,
    /// No probe finds anything, but tasks keep failing on it that then succeed elsewhere.
    Tasks,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sickness {
    pub symptom: Symptom,
    /// For people. Nothing is decided by it.
    pub message: String,
}

/// Several workers get the same one at the same moment. Each probes its disk and the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Examination {
    pub round: u64,
    /// The workers to try to reach, with their URLs.
    pub peers: Vec<(NodeId, Arc<str>)>,
    /// Whether to measure its speed, which takes its cores for a moment.
    pub speed: bool,
    /// The workers to exchange a few megabytes with, to measure its link.
    pub link_partners: Vec<(NodeId, Arc<str>)>,
    /// The splits of tasks that have failed or hung. It tries to read a little of each one's files.
    pub samples: Vec<Bytes>,
    /// It showed a symptom last time, which the other coordinators should look into too.
    pub suspected: bool,
    /// Which of the samples that symptom was with, if any.
    pub failed_sample: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    pub round: u64,
    /// What is wrong with it, if anything.
    pub disk: Option<String>,
    pub store: Option<String>,
    /// The CPU time that it got, of what it asked for.
    pub speed_percent: Option<u8>,
    /// Absent unless a partner has answered.
    pub link: Option<LinkRates>,
    pub unreachable: Vec<NodeId>,
    /// One for each sample.
    pub tables: Vec<Reading>,
}

/// What a link carries each way, in bytes a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkRates {
    pub sending: u64,
    pub receiving: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reading {
    Done,
    Failed(String),
    /// Too many earlier ones hang, or the catalog gave it no credentials.
    NotTried,
}
