//! The names of things in the ledger. The crate's front page says what each holds.

use std::str::FromStr;

use holdfast_protocol::{NodeId, QueryId};
use sha2::{Digest, Sha256};

use crate::kv::numbered;

pub const ANNOUNCED: &str = "announced/";
pub const LIVE: &str = "live/";
pub const LOG: &str = "log/";
pub const LOCK: &str = "lock/";
/// After the key of a write's locks.
pub const TICKET: &str = ".ticket";
pub const OVERFLOW: &str = "overflow/";
pub const OWNER: &str = "owner/";
pub const HISTORY: &str = "history/";
pub const AUDIT: &str = "audit/";
pub const UNAUDITED: &str = "unaudited/";
pub const REFUSED: &str = "refused/";
pub const VERDICT: &str = "verdict/";
pub const ENDED: &str = "ended/";
pub const ACK: &str = "ack/";
pub const MANIFEST: &str = "manifest/";
pub const JOB_SUBJECT: &str = "job-subject/";
pub const NODE_FILE: &str = "node-file/";
pub const HEARTBEAT: &str = "heartbeat/";
pub const VETO: &str = "veto/";
pub const ID: &str = "cluster/id";
pub const PAIRING: &str = "cluster/pairing";
pub const IDENTITY: &str = "cluster/identity";
pub const SEQUENCE: &str = "cluster/sequence";
pub const WITNESSED: &str = "cluster/witnessed";
pub const GENERATION: &str = "cluster/generation.";
pub const SPARE: &str = "cluster/spare";
pub const TIME: &str = "cluster/time";
pub const PURGED: &str = "cluster/purged";
pub const EXPIRED: &str = "cluster/expired";
pub const CONDEMNED: &str = "cluster/condemned";
pub const PROVEN: &str = "cluster/proven";

pub fn announced(query: &QueryId) -> String {
    format!("{ANNOUNCED}{query}.")
}

pub fn record(query: &QueryId, position: u32) -> String {
    if position == 0 { format!("{LIVE}{query}") } else { numbered(&log(query), position) }
}

/// The prefix of every record but the first. No id contains a dot, so it is no prefix of another query's.
pub fn log(query: &QueryId) -> String {
    format!("{LOG}{query}.")
}

pub fn lock(query: &QueryId, token: &str) -> String {
    format!("{LOCK}{query}.{token}")
}

pub fn warehouse(catalog: &str) -> String {
    format!("warehouse/{catalog}")
}

pub fn warehouse_sample(catalog: &str) -> String {
    format!("{}.sample", warehouse(catalog))
}

pub fn overflow(query: &QueryId) -> String {
    format!("{OVERFLOW}{query}.")
}

/// The prefix of one value's parts.
pub fn overflow_value(query: &QueryId, checksum: &[u8]) -> String {
    format!("{}{}.", overflow(query), hex::encode(checksum))
}

/// What follows a value's prefix in the key that says whose it is. It sorts before the parts.
pub fn overflow_owner(user: &str) -> String {
    format!("+{}", hex::encode(&Sha256::digest(user)[..8]))
}

pub fn owner(query: &QueryId) -> String {
    format!("{OWNER}{query}")
}

pub fn ended(query: &QueryId) -> String {
    format!("{ENDED}{query}")
}

pub fn ack(query: &QueryId) -> String {
    format!("{ACK}{query}")
}

/// Sorts newest first, because etcd reads a whole range into memory to return its end.
pub fn history_at(prefix: &str, ended_at_us: i64) -> String {
    format!("{prefix}{:016x}.", i64::MAX - ended_at_us.max(0))
}

/// Hashed, because a name may hold any character.
pub fn user_history(user: &str) -> String {
    format!("user-history/{}.", hex::encode(&Sha256::digest(user)[..16]))
}

/// A retired query is listed in the history of all and in its user's.
pub fn digests(query: &QueryId, user: &str, ended_at_us: i64) -> [String; 2] {
    [&user_history(user), HISTORY].map(|prefix| format!("{}{query}", history_at(prefix, ended_at_us)))
}

/// An id can be used again once it is forgotten.
pub fn audit(queue: &str, query: &QueryId, accepted_at_us: i64) -> String {
    format!("{queue}{accepted_at_us:016x}.{query}")
}

pub fn verdict(query: &QueryId, token: &str) -> String {
    format!("{VERDICT}{query}.{token}")
}

pub fn swept(duty: &str) -> String {
    format!("cluster/swept.{duty}")
}

pub fn heartbeat(node: NodeId) -> String {
    format!("{HEARTBEAT}{node}")
}

pub fn vetoes(node: NodeId) -> String {
    format!("{VETO}{node}.")
}

pub fn veto(node: NodeId, period: u64) -> String {
    format!("{}{period}", vetoes(node))
}

/// The id that follows `prefix` in a key.
pub fn id_in<T: FromStr>(key: &str, prefix: &str) -> Option<T> {
    key.strip_prefix(prefix)?.split('.').next()?.parse().ok()
}
