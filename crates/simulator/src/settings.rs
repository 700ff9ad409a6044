//! The simulated machines and services, and how the engine on them is set.

use std::time::Duration;

use holdfast_protocol::Durability;
use holdfast_scheduler::{owner, worker};
use holdfast_sharing::Shares;

use crate::model::network::Links;

#[derive(Clone, Debug)]
pub struct Settings {
    pub durability: Durability,
    pub owner: owner::Settings,
    pub worker: worker::Settings,
    pub shares: Shares,
    /// Whether every query is a write.
    pub writes: bool,
    /// Whether requests to a catalog are also denied, and its other writers also drop, rename and expire.
    pub hostile_catalogs: bool,
    /// Whether some takeovers of a commit follow a restore of the ledger that nobody has declared.
    pub restores: bool,
    pub commit_sabotage: Option<holdfast_commit::Sabotage>,
    /// How far a result may get ahead of its reader.
    pub unread_bytes: Option<u64>,
    pub execution_limit: Option<Duration>,
    /// Whether each query has a limit on scans.
    pub scan_limit: bool,
    /// Whether each has one on memory. Tasks report none, so it only changes which of them start.
    pub memory_limit: bool,
    /// Of all users together.
    pub queries_at_once: Option<u32>,
    /// How long a coordinator's beat may stand still before it loses its queries.
    pub takeover_after: Duration,
    /// The cores of each worker.
    pub slots: u32,
    /// The room that each worker has for the outputs of shuffles.
    pub disk_bytes: u64,
    /// Whether a query may fail because, for as long as it may stall, no worker lasts for one of its tasks.
    pub endless_tasks: bool,
    /// Workers are dealt out over this many capacity pools.
    pub pools: u32,
    /// And the pools over this many zones.
    pub zones: u32,
    /// For each node.
    pub links: Links,
    /// An output goes to or from the store in steps of this size, between which others get their share of the link.
    /// Taken whole it holds up every reader of its worker, which matters only where links are the limit.
    pub transfer_step_bytes: u64,
    /// One way, between any two nodes.
    pub network_delay: Duration,
    pub ledger_delay: Duration,
    /// The median time to the first byte. One request in a hundred takes eight times as long.
    pub store_delay: Duration,
    /// For the whole fleet.
    pub store_bytes_per_s: f64,
    /// Over how many partitions of the store's keys the saved outputs of queries are spread. Each query's are in one.
    pub store_partitions: usize,
    /// For each partition.
    pub store_gets_per_s: f64,
    pub store_puts_per_s: f64,
    /// From SQL to the first stages.
    pub planning: Duration,
    /// What every attempt costs before it does any work.
    pub task_overhead: Duration,
    /// How often a worker is ticked while nothing happens to it. Ticks are most of the cost of a large run.
    pub quiet_tick: Duration,
    pub clock_skew: Duration,
    /// How likely one coordinator is to hear from another that a query has moved or was cancelled. No promise
    /// depends on such hints.
    pub hint_chance: f64,
    /// Whether a node's invariants are checked after each of its events. That is a pass over all its tasks, so the
    /// experiments on large fleets do without.
    pub check_invariants: bool,
}

impl Settings {
    /// Of each worker.
    pub fn memory_bytes(&self) -> u64 {
        u64::from(self.slots) << 32
    }
}

/// Small cloud machines, etcd in the same region, and the limits that S3 documents for one prefix.
impl Default for Settings {
    fn default() -> Self {
        Self {
            durability: Durability::default(),
            owner: owner::Settings::default(),
            worker: worker::Settings::default(),
            writes: false,
            hostile_catalogs: false,
            restores: false,
            commit_sabotage: None,
            unread_bytes: Some(1 << 30),
            execution_limit: None,
            scan_limit: true,
            memory_limit: false,
            queries_at_once: None,
            shares: Shares::default(),
            takeover_after: Duration::from_millis(2500),
            slots: 4,
            disk_bytes: u64::MAX,
            endless_tasks: false,
            pools: 5,
            zones: 1,
            links: Links { network: 3_125_000_000 / 8, store_reads: u64::MAX, store_writes: u64::MAX },
            transfer_step_bytes: u64::MAX,
            network_delay: Duration::from_micros(250),
            ledger_delay: Duration::from_millis(4),
            store_delay: Duration::from_millis(25),
            store_bytes_per_s: 400e9,
            store_partitions: usize::MAX,
            store_gets_per_s: 5500.0,
            store_puts_per_s: 3500.0,
            planning: Duration::from_millis(15),
            task_overhead: Duration::from_millis(2),
            quiet_tick: Duration::from_millis(50),
            clock_skew: Duration::ZERO,
            hint_chance: 1.0,
            check_invariants: true,
        }
    }
}
