//! What steers the choice between correct plans.

use holdfast_protocol::parse_bytes;

const MIB: u64 = 1 << 20;

/// Sizes that decide how widely a query is spread. Any values give right answers.
#[derive(Clone, Debug, clap::Args)]
pub struct PlannerSettings {
    /// The most table data, as stored, that one task scans.
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes, default_value_t = Self::default().split_bytes)]
    pub split_bytes: u64,
    /// The most shuffled data that one task should read.
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes, default_value_t = Self::default().partition_bytes)]
    pub partition_bytes: u64,
    /// The largest side of a join that may be sent to every worker.
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes, default_value_t = Self::default().broadcast_bytes)]
    pub broadcast_bytes: u64,
    /// The most that each worker may fetch for one runtime filter, as keys or as a Bloom filter's bits. 0 turns runtime filters off.
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes, default_value_t = Self::default().filter_bytes)]
    pub filter_bytes: u64,
    /// A query, or a part of one, that reads no more table data than this runs as one task.
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes, default_value_t = Self::default().single_task_bytes)]
    pub single_task_bytes: u64,
    /// The most files of an Iceberg or Hive table that a coordinator plans one scan of. Workers plan a scan of more.
    #[arg(long, value_name = "COUNT", default_value_t = Self::default().listed_files)]
    pub listed_files: u64,
}

impl Default for PlannerSettings {
    fn default() -> Self {
        Self {
            split_bytes: 256 * MIB,
            partition_bytes: 64 * MIB,
            broadcast_bytes: 64 * MIB,
            filter_bytes: 1024 * MIB,
            single_task_bytes: 8 * MIB,
            listed_files: 10_000,
        }
    }
}

/// The workers that could run the query now. All zero if there are none yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Fleet {
    pub workers: u32,
    /// Of all workers together.
    pub slots: u32,
    pub slot_memory_bytes: u64,
    /// Several queries are running, and the store has lately given all that it can.
    pub store_is_contended: bool,
}
