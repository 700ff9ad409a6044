//! Where things live in the store. Every key can be derived from the ids that a reader is told, so it never lists a
//! folder. An owner does, to find saves that it has not heard of.

use crate::{AttemptId, QueryId};

/// Holds one folder for each query, of saved shuffle outputs. A folder is garbage once its query has ended,
/// and a stage's outputs are once the log has released them.
pub const OUTPUTS: &str = "outputs";
/// Holds one folder for each query, of page objects. A folder is garbage once its query has expired.
pub const PAGES: &str = "pages";
/// Holds a note for each write of where it may leave files behind, from before it is accepted until they are collected.
pub const WRITES: &str = "writes";
/// Holds a folder for each write that came by Trino's protocol, from before it is accepted until an hour later.
pub const STATEMENTS: &str = "statements";
/// Holds a copy of each large table's Parquet footers. It is only a cache.
pub const FOOTERS: &str = "footers";
/// Holds one folder for each day, of the statements that ended or were refused then.
pub const AUDIT: &str = "audit";
/// Holds the encrypted token of each login by browser, until its client has fetched it.
pub const LOGINS: &str = "logins";
/// Holds what ties the store to its ledger.
pub const CLUSTER: &str = "cluster";
/// Names the ledger that the store belongs to.
pub const PAIRING: &str = "cluster/pairing";
/// Holds empty objects whose names say how far that ledger is known to have got.
pub const SEQUENCES: &str = "cluster/sequences";
/// Holds an empty object that the ledger names, and that an older copy of the store lacks.
pub const GENERATIONS: &str = "cluster/generations";
/// Is shown by a worker that asks for vended credentials, in a cluster that has no secret.
pub const SHARED_KEY: &str = "cluster/key";
/// Is rewritten to learn the time by the store's own clock.
pub const CLOCK: &str = "cluster/clock";

pub fn output(query: &QueryId, id: AttemptId) -> String {
    format!("{OUTPUTS}/{query}/{id}")
}

pub fn bundle(query: &QueryId, bundle: u64) -> String {
    format!("{OUTPUTS}/{query}/{bundle:016x}.bundle")
}

/// The bundle for which [`bundle`] made a key with this last part, if it did.
pub fn bundle_named(name: &str) -> Option<u64> {
    let digits = name.strip_suffix(".bundle")?;
    u64::from_str_radix(digits, 16).ok().filter(|bundle| format!("{bundle:016x}") == digits)
}

/// An empty object, by which any later owner learns that this attempt has crashed its worker.
pub fn crash(query: &QueryId, id: AttemptId) -> String {
    format!("{OUTPUTS}/{query}/{id}.crashed")
}

/// The attempt for which [`crash`] made a key with this last part, if it did.
pub fn crashed_attempt(name: &str) -> Option<AttemptId> {
    name.strip_suffix(".crashed")?.parse().ok()
}

pub fn pages(query: &QueryId, id: AttemptId) -> String {
    format!("{PAGES}/{query}/{id}")
}

pub fn write(query: &QueryId, token: &str) -> String {
    format!("{WRITES}/{query}/{token}")
}

pub fn statement(query: &QueryId) -> String {
    format!("{STATEMENTS}/{query}/sql")
}

pub fn withdrawal_of_statement(query: &QueryId) -> String {
    format!("{STATEMENTS}/{query}/withdrawal")
}

pub fn start_of_statement(query: &QueryId, number: u64) -> String {
    format!("{STATEMENTS}/{query}/{number}")
}

/// The id of a statement that came by Trino's protocol. It begins with the time, so that the archive can tell from
/// little memory that it is new. Nothing else depends on that clock.
pub fn statement_id(wall_us: i64, random: u64) -> QueryId {
    format!("trino_{:08x}{random:016x}", (wall_us / 1_000_000) as u32).parse().expect("a valid id")
}

/// Whether [`statement_id`] could have made it.
pub fn is_statement_id(query: &str) -> bool {
    let is_random = |hex: &str| hex.len() == 24 && hex.bytes().all(|byte| byte.is_ascii_hexdigit());
    query.strip_prefix("trino_").is_some_and(is_random)
}

/// Whether [`statement`], [`withdrawal_of_statement`] or [`start_of_statement`] could have made a key with these parts.
pub fn names_a_statement(query: &str, name: &str) -> bool {
    is_statement_id(query) && (matches!(name, "sql" | "withdrawal") || name.parse::<u64>().is_ok())
}

/// The name of a table's file within its write's own folder.
pub fn data_file(id: AttemptId, number: u32) -> String {
    format!("{id}_{number}.parquet")
}

/// Likewise for a file of deletion vectors.
pub fn puffin_file(id: AttemptId, number: u32) -> String {
    format!("{id}_{number}.puffin")
}

/// The attempt for which [`data_file`] or [`puffin_file`] made this name, if it did.
pub fn writer_of(name: &str) -> Option<AttemptId> {
    let (attempt, number) = name.strip_suffix(".parquet").or(name.strip_suffix(".puffin"))?.split_once('_')?;
    number.parse::<u32>().ok().and(attempt.parse().ok())
}

pub fn footers(table_hash: u128) -> String {
    format!("{FOOTERS}/{table_hash:032x}")
}

/// Whether the last part of a key is one that [`footers`] could have made.
pub fn names_a_table(name: &str) -> bool {
    name.len() == 32 && name.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// Whether the last part of a key is one that [`output`] or [`pages`] could have made.
pub fn names_an_attempt(name: &str) -> bool {
    let numbered = |(part, letter): (&str, char)| part.strip_prefix(letter).is_some_and(|n| n.parse::<u32>().is_ok());
    name.split('-').count() == 4 && name.split('-').zip(['s', 't', 'e', 'a']).all(numbered)
}
