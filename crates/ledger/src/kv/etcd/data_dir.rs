//! Reads a mark, or the end of the log, from the files of a member of etcd that is not running.
//!
//! The write-ahead log has every write that the member has confirmed, and the database may lag behind it. So the
//! database is searched only if the log no longer has the mark.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use bytes::{Buf, Bytes};
use prost::Message;

use super::wire::{KeyValue, Op, TxnRequest};

const DATABASE: &str = "member/snap/db";
const CHUNK_BYTES: u64 = 4 << 20;
/// What follows the key in the database's record of a mark: three numbers and the value, each with its tag.
const MOST_BYTES_AFTER_KEY: usize = 43;
/// The kind of a [`WalRecord`] that holds a [`RaftEntry`].
const ENTRY: i64 = 2;
/// The kind of one that holds a [`WalSnapshot`].
const SNAPSHOT: i64 = 5;

/// etcd's `walpb.Record`.
#[derive(Message)]
struct WalRecord {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(bytes = "bytes", tag = "3")]
    data: Bytes,
}

/// etcd's `raftpb.Entry`.
#[derive(Message)]
struct RaftEntry {
    #[prost(message, optional, tag = "4")]
    request: Option<RaftRequest>,
}

/// The place of a `raftpb.Entry`, whatever it holds.
#[derive(Message)]
struct RaftEntryPlace {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
}

/// etcd's `walpb.Snapshot`.
#[derive(Message)]
struct WalSnapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

/// The last entry of a member's log. The order is the one by which Raft votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogEnd {
    term: u64,
    index: u64,
}

impl LogEnd {
    pub fn parse(text: &[u8]) -> Option<Self> {
        let (term, index) = str::from_utf8(text).ok()?.split_once(' ')?;
        Some(Self { term: term.parse().ok()?, index: index.parse().ok()? })
    }
}

impl std::fmt::Display for LogEnd {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {}", self.term, self.index)
    }
}

/// etcd's `InternalRaftRequest`.
#[derive(Message)]
struct RaftRequest {
    #[prost(message, optional, tag = "6")]
    transaction: Option<TxnRequest>,
}

/// The highest value that the member's disk has of the mark with this key, or 0.
pub fn highest_mark(data_dir: &Path, key: &[u8]) -> io::Result<u64> {
    for segment in segments(data_dir)?.iter().rev() {
        let transactions = records(std::fs::read(segment)?.into()).filter_map(transaction_in);
        if let Some(mark) = transactions.filter_map(|it| highest_put(&it, key)).max() {
            return Ok(mark);
        }
    }
    search_database(File::open(data_dir.join(DATABASE))?, key)
}

/// Where the member's log ends: at the entry that was written last, or at a later snapshot that a leader has sent.
pub fn end_of_log(data_dir: &Path) -> io::Result<Option<LogEnd>> {
    let (mut last_entry, mut snapshot) = (None, None);
    for segment in segments(data_dir)?.iter().rev() {
        for WalRecord { kind, data } in records(std::fs::read(segment)?.into()) {
            if kind == ENTRY
                && let Ok(RaftEntryPlace { term, index }) = Message::decode(&data[..])
            {
                last_entry = Some(LogEnd { term, index });
            } else if kind == SNAPSHOT
                && let Ok(WalSnapshot { term, index }) = Message::decode(&data[..])
            {
                snapshot = snapshot.max(Some(LogEnd { term, index }));
            }
        }
        if last_entry.is_some() {
            break;
        }
    }
    Ok(last_entry.max(snapshot))
}

/// Whether the member has ever stored these bytes, and still has them.
pub fn contains(data_dir: &Path, value: &[u8]) -> io::Result<bool> {
    for file in [data_dir.join(DATABASE)].into_iter().chain(segments(data_dir)?) {
        let (mut file, mut window) = (File::open(file)?, Vec::new());
        while read_on(&mut file, &mut window, value.len())? {
            if memchr::memmem::find(&window, value).is_some() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The files of the write-ahead log, oldest first.
fn segments(data_dir: &Path) -> io::Result<Vec<PathBuf>> {
    let files = std::fs::read_dir(data_dir.join("member/wal"))?.map(|file| Ok(file?.path()));
    let mut segments = files.collect::<io::Result<Vec<_>>>()?;
    segments.retain(|path| path.extension().is_some_and(|it| it == "wal"));
    segments.sort();
    Ok(segments)
}

/// Moves the window to the file's next chunk, and keeps the `overlap` before that. False at the end.
fn read_on(file: impl Read, window: &mut Vec<u8>, overlap: usize) -> io::Result<bool> {
    window.drain(..window.len().saturating_sub(overlap));
    Ok(file.take(CHUNK_BYTES).read_to_end(window)? > 0)
}

/// Each record follows a word with its length in the low seven bytes, and that of its padding in the highest.
fn records(mut segment: Bytes) -> impl Iterator<Item = WalRecord> {
    std::iter::from_fn(move || {
        let word = segment.try_get_u64_le().ok().filter(|word| *word != 0)?;
        let (length, padding) = ((word << 8 >> 8) as usize, (word >> 56 & 7) as usize);
        let frame = (length + padding <= segment.len()).then(|| segment.split_to(length + padding))?;
        WalRecord::decode(frame.slice(..length)).ok()
    })
}

fn transaction_in(record: WalRecord) -> Option<TxnRequest> {
    RaftEntry::decode(record.data).ok().filter(|_| record.kind == ENTRY)?.request?.transaction
}

fn highest_put(transaction: &TxnRequest, key: &[u8]) -> Option<u64> {
    let marks = transaction.operations().filter_map(|operation| match operation {
        Op::Put(put) if put.key == key => mark_in(&put.value),
        Op::Txn(inner) => highest_put(inner, key),
        _ => None,
    });
    marks.max()
}

fn mark_in(value: &[u8]) -> Option<u64> {
    value.try_into().ok().map(u64::from_be_bytes)
}

/// The pages need not be followed, since a free one has only older values and a mark never falls.
fn search_database(mut database: impl Read, key: &[u8]) -> io::Result<u64> {
    let (mut highest, mut window) = (0, Vec::new());
    while read_on(&mut database, &mut window, key.len() + MOST_BYTES_AFTER_KEY)? {
        for start in memchr::memmem::find_iter(&window, key) {
            let fields = &window[start + key.len()..];
            let mark = |length| mark_in(&KeyValue::decode(fields.get(..length)?).ok()?.value);
            highest = highest.max((1..=MOST_BYTES_AFTER_KEY).find_map(mark).unwrap_or(0));
        }
    }
    Ok(highest)
}

#[test]
fn a_mark_is_found_in_the_database_wherever_a_chunk_ends() {
    let record = |key: &str, mark| KeyValue { key: key.into(), value: super::mark_value(mark) }.encode_to_vec();
    for before_end in 0..20 {
        let padding = vec![0; CHUNK_BYTES as usize - before_end];
        let database = [padding, record("/mark", 7), record("/mark", 6), record("/marks", 9)].concat();
        assert_eq!(search_database(&database[..], b"/mark").unwrap(), 7);
    }
}
