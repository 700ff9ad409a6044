//! An Iceberg file whose size in the store is not the one that its manifest records.
//!
//! Either its writer recorded a wrong size, or it was overwritten. The footer's figures rule out most overwrites.
//! One that keeps them is told by its time: a query refuses such a file if it changed after the query was accepted.

use chrono::{DateTime, Utc};
use holdfast_protocol::QueryError;

use crate::error::{Result, overwritten};
use crate::file::PinnedFile;

#[derive(Clone, Debug)]
pub struct Resized {
    pub file: PinnedFile,
    size: u64,
    /// The latest moment at which it may have been written, in microseconds since 1970.
    modified_by_us: i64,
}

impl Resized {
    pub(crate) fn new(file: PinnedFile, size: u64, modified: DateTime<Utc>) -> Self {
        // A bucket cuts its times down to whole seconds.
        let cut_off_us = if modified.timestamp_subsec_nanos() == 0 { 1_000_000 } else { 0 };
        Self { file, size, modified_by_us: modified.timestamp_micros() + cut_off_us }
    }

    /// Fails unless the file was already like this when the query was accepted.
    pub fn check(&self, accepted_at_us: i64) -> Result<()> {
        if self.modified_by_us <= accepted_at_us { Ok(()) } else { Err(resized(&self.file, self.size)) }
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
