//! How a coordinator's `--memory` is divided. Each limit and each large cache has its line here.
//!
//! A size is given for [`DEFAULT_BYTES`], and is in proportion on any other total. The total belongs to the process, as
//! memory does, so no constructor has to pass it on. A process that sets none, such as a worker, has the sizes as written.
//!
//! The limits of queries and the caches together fit the total. What is on its way to or from clients comes on top,
//! since all are seldom full at once.

use std::sync::OnceLock;

pub const DEFAULT_BYTES: u64 = 8 << 30;

static TOTAL_BYTES: OnceLock<u64> = OnceLock::new();

/// Sets the process's total. It must come before any size is used, and only the first call counts.
pub fn set_total(bytes: u64) {
    TOTAL_BYTES.get_or_init(|| bytes);
}

/// The total for a process that was given `wanted` bytes, on a machine or in a container that has `available`.
///
/// A larger machine is not used unasked, since other nodes may share it.
pub fn total_for(wanted: Option<u64>, available: Option<u64>) -> u64 {
    wanted.unwrap_or(DEFAULT_BYTES).min(available.unwrap_or(u64::MAX))
}

/// A fixed fraction of the total.
#[derive(Clone, Copy)]
pub struct Part {
    default_mebibytes: u64,
}

impl Part {
    pub fn bytes(self) -> u64 {
        self.of(*TOTAL_BYTES.get().unwrap_or(&DEFAULT_BYTES))
    }

    fn of(self, total_bytes: u64) -> u64 {
        total_bytes / (DEFAULT_BYTES >> 20) * self.default_mebibytes
    }
}

/// A part of which one user may have only so much.
#[derive(Clone, Copy)]
pub struct SharedPart {
    pub per_user: Part,
    pub all: Part,
}

const fn mebibytes(default_mebibytes: u64) -> Part {
    Part { default_mebibytes }
}

const fn shared(per_user: u64, all: u64) -> SharedPart {
    SharedPart { per_user: mebibytes(per_user), all: mebibytes(all) }
}

// The limits of queries.

/// The default of `--planning-memory`.
pub const PLANNING: Part = mebibytes(4096);
/// The default of `--live-query-memory`.
pub const LIVE_QUERIES: Part = mebibytes(2048);

// Caches.

/// The default of `--log-cache-bytes`.
pub const LOGS: Part = mebibytes(256);
/// The default of `--reuse-memory`.
pub const REUSE: Part = mebibytes(128);
/// The footers of the files of Iceberg and Hive tables.
pub const FOOTERS: Part = mebibytes(256);
pub const FOLDER_SNAPSHOTS: Part = mebibytes(256);
/// The footers of folders that belong to no snapshot yet.
pub const LOADING_FOLDERS: Part = mebibytes(192);
/// What the starts of folders' CSV and JSON files have shown.
pub const TEXT_SAMPLES: Part = mebibytes(64);
pub const ICEBERG_SNAPSHOTS: Part = mebibytes(128);
pub const MANIFESTS: Part = mebibytes(256);
/// Runs of small manifests, each merged into one.
pub const MERGED_MANIFESTS: Part = mebibytes(64);
pub const MANIFESTS_OF_COMMITS: Part = mebibytes(64);
/// The indexes and filters of the archive. As written, that is enough for 100 million random ids.
pub const ARCHIVE_FOOTERS: Part = mebibytes(256);
pub const ARCHIVE_BLOCKS: Part = mebibytes(8);
/// The results of archived queries. As written, that is several hundred of the largest pieces.
pub const ARCHIVE_RESULTS: Part = mebibytes(16);

// What is on its way to or from clients.

/// Requests with a body that have not been dealt with. A node holds several copies of each.
pub const BODIES: SharedPart = shared(64, 256);
/// Pages that have been asked for, and that their clients have not read yet.
pub const UNREAD_PAGES: SharedPart = shared(256, 640);
/// Large answers other than pages, until they are read.
pub const UNREAD_ANSWERS: SharedPart = shared(64, 256);
/// The logs of ended queries that requests are holding.
pub const HELD_LOGS: SharedPart = shared(128, 384);
/// The objects from which pages are being read.
pub const OPEN_PAGE_OBJECTS: Part = mebibytes(256);
/// Pages that are fetched ahead of their readers.
pub const PAGES_AHEAD: Part = mebibytes(96);
/// Kept results that are being copied through the store.
pub const COPIED_RESULTS: Part = mebibytes(128);

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    #[test]
    fn a_small_machine_bounds_the_total_and_a_large_one_is_used_only_when_asked() {
        assert_eq!(total_for(None, Some(GIB)), GIB);
        assert_eq!(total_for(Some(32 * GIB), Some(GIB)), GIB);
        assert_eq!([total_for(None, Some(256 * GIB)), total_for(None, None)], [8 * GIB; 2]);
        assert_eq!(total_for(Some(32 * GIB), Some(256 * GIB)), 32 * GIB);
    }

    #[test]
    fn the_limits_and_the_caches_fit_any_total() {
        let of_tables = [FOOTERS, FOLDER_SNAPSHOTS, LOADING_FOLDERS, TEXT_SAMPLES, ICEBERG_SNAPSHOTS];
        let of_manifests = [MANIFESTS, MERGED_MANIFESTS, MANIFESTS_OF_COMMITS];
        let others = [PLANNING, LIVE_QUERIES, LOGS, REUSE, ARCHIVE_FOOTERS, ARCHIVE_BLOCKS, ARCHIVE_RESULTS];
        for total in [GIB / 8, GIB, 7_900_000_000, 1024 * GIB] {
            let sum: u64 = of_tables.iter().chain(&of_manifests).chain(&others).map(|part| part.of(total)).sum();
            assert!((total / 10 * 9..=total).contains(&sum), "{sum} of {total}");
        }
        assert_eq!([PLANNING.of(GIB), LIVE_QUERIES.of(8 * GIB)], [GIB / 2, 2 * GIB]);
    }
}
