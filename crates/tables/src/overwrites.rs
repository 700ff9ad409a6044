//! Tells whether an Iceberg file was overwritten after a query's acceptance.
//!
//! A manifest records no version of a file, and its size may be wrong. So the time of writing decides, and every time
//! that it is compared with is by the clock of the table's own store. See journal/overwritten-iceberg-files.md.

use std::time::Instant;

use chrono::{DateTime, TimeDelta, Utc};
use holdfast_protocol::QueryError;
use serde::{Deserialize, Serialize};

use crate::error::{Result, overwritten};
use crate::file::PinnedFile;

/// The property in which a Parquet file of ours has its own name. No other contents were ever written under that name.
pub const FILE_NAME_PROPERTY: &str = "holdfast.file-name";

/// A bucket cuts its times down to whole seconds.
const SECOND: TimeDelta = TimeDelta::seconds(1);

/// What the store of a snapshot's manifest list showed of its clock, when this node read that list.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    clock: StoreClock,
    taken: (DateTime<Utc>, Instant),
}

impl ClockReading {
    /// `answered` is the time that the store gave for its answer, to a request of the moment `asked`. A disk gives none.
    /// Its clock is then taken for this node's, unless the list lies in the future.
    pub(crate) fn new(listed: DateTime<Utc>, asked: DateTime<Utc>, answered: Option<DateTime<Utc>>) -> Option<Self> {
        let now = Utc::now();
        let lead = match answered {
            Some(answered) if answered > now || answered + SECOND < asked => answered + SECOND - asked,
            None if listed > now => return None,
            _ => TimeDelta::zero(),
        };
        let clock = StoreClock { listed_at_us: listed.timestamp_micros(), lead_us: lead.num_microseconds()? };
        Some(Self { clock, taken: (now, Instant::now()) })
    }

    /// `None` if this node's clock has jumped since.
    pub fn clock(&self) -> Option<StoreClock> {
        let (wall, steady) = self.taken;
        ((Utc::now() - wall - TimeDelta::from_std(steady.elapsed()).ok()?).abs() < SECOND).then_some(self.clock)
    }
}

/// Times are in microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreClock {
    /// When the manifest list was written. Its files were written before it.
    listed_at_us: i64,
    /// The most by which the store's clock is ahead of that of the coordinator which accepts the query.
    lead_us: i64,
}

/// When a query was accepted. Without the clock of a table's store, none of its files counts as later.
#[derive(Clone, Copy, Debug, Default)]
pub struct Accepted {
    pub at_us: i64,
    pub store_clock: Option<StoreClock>,
}

/// An Iceberg file, as its store had it when its footer was read.
#[derive(Clone, Debug)]
pub struct Written {
    pub file: PinnedFile,
    size: u64,
    /// On a disk, the last change of its inode.
    at: DateTime<Utc>,
}

impl Written {
    /// `None` for a file of ours that has its own name. If that is late, an upload of the same bytes was delayed.
    pub(crate) fn new(file: &PinnedFile, size: u64, at: DateTime<Utc>, own_name: Option<&str>) -> Option<Self> {
        let is_original = size == file.size && own_name.is_some_and(|name| file.url.ends_with(name));
        (!is_original).then(|| Self { file: file.clone(), size, at })
    }

    /// Fails if the file was written after the query was accepted.
    pub fn check(&self, accepted: Accepted) -> Result<()> {
        let Some(StoreClock { listed_at_us, lead_us }) = accepted.store_clock else { return Ok(()) };
        // The disk's clock is ahead of this node's, so its times say nothing.
        if self.file.url.starts_with("file:") && self.at > Utc::now() + SECOND {
            return Ok(());
        }
        let accepted_at_us = accepted.at_us.saturating_add(lead_us);
        // Within the second of the acceptance, only a file whose size is suspect is taken to be later.
        let at_the_latest = if self.at.timestamp_subsec_nanos() == 0 { self.at + SECOND } else { self.at };
        if self.size != self.file.size && at_the_latest.timestamp_micros() > accepted_at_us {
            Err(resized(&self.file, self.size))
        } else if self.at.timestamp_micros() > accepted_at_us.max(listed_at_us) {
            Err(overwritten(&self.file))
        } else {
            Ok(())
        }
    }
}

/// The error for an Iceberg file whose other size shows that it was overwritten.
pub(crate) fn resized(file: &PinnedFile, size: u64) -> QueryError {
    let error = overwritten(file);
    QueryError {
        message: format!("{}: it has {size} bytes, and its manifest says {}", error.message, file.size),
        ..error
    }
}
