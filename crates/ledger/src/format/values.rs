//! The stored forms of the values around the logs: wrappers, digests, hints and heartbeats.

use bytes::Bytes;
use holdfast_protocol::{self as live, NodeId};
use prost::Message;

use super::ids::Code;
use super::log::Origin;
use super::mapping::missing;
use super::profile::QueryStats;
use super::{Field, Format};
use crate::{LedgerError, archive, audit, retire, stored};

impl Format for stored::Stored {
    type Message = Stored;
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Stored {
    #[prost(bytes = "bytes", optional, tag = "1")]
    inline: Option<Bytes>,
    #[prost(bytes = "vec", tag = "2")]
    checksum: Vec<u8>,
    #[prost(bytes = "bytes", tag = "3")]
    outline: Bytes,
}

impl Field<Stored> for stored::Stored {
    fn store(&self) -> Stored {
        match self {
            Self::Inline(packed) => Stored { inline: Some(packed.clone()), ..Stored::default() },
            Self::Object { checksum, outline } => {
                Stored { inline: None, checksum: checksum.to_vec(), outline: outline.clone() }
            }
        }
    }

    fn load(Stored { inline, checksum, outline }: Stored) -> Result<Self, LedgerError> {
        Ok(match inline {
            Some(packed) => Self::Inline(packed),
            None => Self::Object { checksum: checksum.try_into().map_err(|_| missing("checksum"))?, outline },
        })
    }
}

impl Format for retire::Remains {
    type Message = Remains;
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Remains {
    #[prost(message, optional, tag = "1")]
    log: Option<Stored>,
    #[prost(message, optional, tag = "2")]
    profile: Option<Stored>,
    #[prost(string, optional, tag = "3")]
    tombstone_user: Option<String>,
}

impl Field<Remains> for retire::Remains {
    fn store(&self) -> Remains {
        match self {
            Self::Retired { log, profile } => {
                Remains { log: Some(log.store()), profile: profile.store(), tombstone_user: None }
            }
            Self::Tombstone { user } => Remains { tombstone_user: Some(user.clone()), ..Remains::default() },
        }
    }

    fn load(stored: Remains) -> Result<Self, LedgerError> {
        match (stored.log, stored.tombstone_user) {
            (Some(log), _) => Ok(Self::Retired { log: Field::load(log)?, profile: Field::load(stored.profile)? }),
            (None, Some(user)) => Ok(Self::Tombstone { user }),
            (None, None) => Err(missing("log or tombstone")),
        }
    }
}

impl Format for retire::Digest {
    type Message = Digest;
}

message!(Digest for retire::Digest {
    id: String = (string, tag = "1"),
    user: String = (string, tag = "2"),
    class: u32 = (uint32, tag = "3"),
    sql: String = (string, tag = "4"),
    state: u32 = (uint32, tag = "5"),
    error: Option<Code> = (message, optional, tag = "6"),
    owner: String = (string, tag = "7"),
    accepted_at_us: i64 = (int64, tag = "8"),
    elapsed_ms: Option<u64> = (uint64, optional, tag = "9"),
    rows: u64 = (uint64, tag = "10"),
    stats: QueryStats = (message, required, tag = "11"),
    clearance: u32 = (uint32, tag = "30"),
    has_barrier: bool = (bool, tag = "31"),
    credential: Option<u64> = (fixed64, optional, tag = "32"),
    groups: Vec<u64> = (fixed64, repeated, tag = "33"),
    source: Option<String> = (string, optional, tag = "46"),
});

impl Format for audit::Unaudited {
    type Message = Unaudited;
}

message!(Unaudited for audit::Unaudited {
    digest: Digest = (message, required, tag = "1"),
    catalog: String = (string, tag = "2"),
    schema: String = (string, tag = "3"),
    origin: Option<Origin> = (message, optional, tag = "4"),
    tables: Vec<String> = (string, repeated, tag = "5"),
    target: Option<String> = (string, optional, tag = "6"),
});

enumeration!(live::QueryState { Queued = 1, Running = 2, Complete = 3, Failed = 4, Cancelled = 5, } unknown: Failed);

impl Format for live::Heartbeat {
    type Message = Heartbeat;
}

message!(Heartbeat for live::Heartbeat {
    id: String = (string, tag = "1"),
    url: String = (string, tag = "2"),
    count: u64 = (uint64, tag = "3"),
    engine_version: u32 = (uint32, tag = "4"),
    stable: bool = (bool, tag = "5"),
    draining: bool = (bool, tag = "6"),
    workers: u32 = (uint32, tag = "7"),
    ledger_time_us: i64 = (int64, tag = "8"),
    demand: Bytes = (bytes = "bytes", tag = "9"),
    short_of_memory: bool = (bool, tag = "10"),
});

/// The hint of a query's owner. To `prost`, a string is a message with that one field, under tag 1.
impl Format for NodeId {
    type Message = String;
}

impl Format for Vec<archive::Summary> {
    type Message = Summaries;
}

message!(Summary for archive::Summary {
    query: Unaudited = (message, required, tag = "1"),
    has_objects: bool = (bool, tag = "2"),
    acknowledged: Option<u64> = (uint64, optional, tag = "3"),
});

/// Those of one batch of the archive.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Summaries {
    #[prost(message, repeated, tag = "1")]
    queries: Vec<Summary>,
}

impl Field<Summaries> for Vec<archive::Summary> {
    fn store(&self) -> Summaries {
        Summaries { queries: self.store() }
    }

    fn load(stored: Summaries) -> Result<Self, LedgerError> {
        Field::load(stored.queries)
    }
}
