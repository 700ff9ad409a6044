//! Everything that can be set on a coordinator.

use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;
use holdfast_catalog::CatalogUrl;
use holdfast_net::NodeSettings;
use holdfast_planner::PlannerSettings;
use holdfast_protocol::{Durability, parse_bytes};
use holdfast_scheduler::owner;
use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};

const MIN_MEMORY_BYTES: u64 = 128 << 20;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "coordinator")]
pub struct Settings {
    #[command(flatten)]
    pub node: NodeSettings,

    /// Where queries are recorded: etcd://HOST:PORT[,HOST:PORT...][/PREFIX] or file:///PATH. For TLS, write
    /// etcds:// and end with ?ca=FILE[&cert=FILE&key=FILE].
    #[allow(rustdoc::broken_intra_doc_links, reason = "this is the text of --help")]
    #[arg(long, value_name = "URL")]
    pub ledger: String,

    /// Where pages and saved outputs are kept: s3://BUCKET/PREFIX or file:///PATH.
    #[arg(long, value_name = "URL")]
    pub store: String,

    /// The catalog holdfast: a folder or S3 prefix with one folder for each table, or the URL of an Iceberg REST catalog.
    #[arg(long, value_name = "PATH|URL", required_unless_present = "catalog")]
    pub tables: Option<String>,

    /// One more catalog: a folder, an Iceberg REST catalog, thrift://HOST:PORT for a Hive Metastore, glue://REGION,
    /// or warehouse:PATH|URL for writable tables with no server. Repeat it, or put ; between several.
    #[arg(long, value_name = "NAME=URL", value_delimiter = ';')]
    pub catalog: Vec<CatalogUrl>,

    /// Like --catalog, but replaces none that a file or a variable gives. `up` sets it.
    #[arg(long, value_name = "NAME=URL", hide = true)]
    pub added_catalog: Option<CatalogUrl>,

    // Gains the rare valid snapshot that has no totals, adds no manifest and has no parent to compare with. Off because
    // a truncated list looks the same, and would lose rows silently. Turn it on for a catalog whose writer makes such
    // snapshots. See journal/truncated-manifest-lists.md.
    /// Read this catalog's Iceberg snapshots even if nothing shows that their manifest lists are complete.
    /// Repeat it, or put ; between several.
    #[arg(long, value_name = "CATALOG", value_delimiter = ';')]
    pub trust_manifest_lists: Vec<String>,

    // Lets files be deleted beside tables that cannot be read, and saves a request for each table. Off because such a table
    // loses any file that it does share. See journal/deletion-gate.md.
    /// Delete other tables' files without checking whether the tables of this catalog or schema, or this table, have them too.
    /// Repeat it, or put ; between several.
    #[arg(long, value_name = "CATALOG[.SCHEMA[.TABLE]]", value_delimiter = ';')]
    pub assume_unshared: Vec<String>,

    /// A folder or a prefix in a bucket, below which SQL may name the external_location of a table, or the place of an
    /// UNLOAD. By default it may name none. Repeat it, or put ; between several.
    #[arg(long, value_name = "URL", value_delimiter = ';', value_parser = holdfast_store::Address::parse)]
    pub external_location: Vec<holdfast_store::Address>,

    /// How long the files that a DROP or an expiry frees wait before they are deleted, in case another engine is importing
    /// them. An expiry waits no longer than its threshold. By default an hour, or a quarter of --retention-seconds if that is less.
    #[arg(long, value_name = "SECONDS")]
    pub deletion_delay_seconds: Option<u64>,

    /// The least retention_threshold that remove_orphan_files takes. No write of another engine or cluster may last as long.
    #[arg(long, value_name = "SECONDS", default_value_t = 86_400)]
    pub least_orphan_age_seconds: u64,

    // Gains an address that outlasts reclaims, for clients that never try a second one. With two spot coordinators it
    // spent 9 to 10 ms of CPU on a query, against 27 to 30 alone. Off because a node cannot know that its machine will
    // stay. Turn it on for those that do. See journal/trino-protocol.md.
    /// This machine is not reclaimable. It is a front door, and gives new queries to the other coordinators.
    #[arg(long)]
    pub stable: bool,

    /// What is spent in advance to make a loss cheap: restart, lineage, drain, write-through or adaptive.
    #[arg(long, value_name = "MODE", default_value = "adaptive", value_parser = durability)]
    pub durability: Durability,

    /// Whose earlier work a query may use: that of its own account; with shared, anybody's on tables that it may read
    /// whole; or, with off, none. Answers are the same in each mode.
    #[arg(long, value_name = "MODE", value_enum, default_value = "account", hide_possible_values = true)]
    pub reuse: crate::reuse::Reuse,

    /// The most rows in a page, for a query that does not say.
    #[arg(long, value_name = "N", default_value_t = 20_000, value_parser = value_parser!(u32).range(1..))]
    pub page_rows: u32,

    /// How long a query's status and pages are kept after it ends.
    #[arg(long, value_name = "SECONDS", default_value_t = 24 * 3600)]
    pub retention_seconds: u64,

    /// How long after that its id answers 410 and cannot be used again.
    #[arg(long, value_name = "DAYS", default_value_t = 30, value_parser = value_parser!(u32).range(1..))]
    pub tombstone_days: u32,

    /// How long the audit log keeps its record of a statement.
    #[arg(long, value_name = "DAYS", default_value_t = 400, value_parser = value_parser!(u32).range(1..))]
    pub audit_days: u32,

    /// How long a statement stays in `system.runtime.history`.
    #[arg(long, value_name = "DAYS", default_value_t = 30, value_parser = value_parser!(u32).range(1..))]
    pub history_days: u32,

    /// How often the store is searched for expired and unnamed pages, and the ledger compacted.
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    pub sweep_seconds: u64,

    /// A coordinator that is silent for this long loses its queries.
    #[arg(long, value_name = "MS", default_value_t = 2500, value_parser = value_parser!(u64).range(1500..))]
    pub takeover_after_ms: u64,

    /// How long a query waits for a coordinator of the engine version that accepted it, before it fails.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub version_wait_seconds: u64,

    /// A worker that is silent for this long has speculative attempts started for its tasks. Half of it is enough if its
    /// readers do not hear it either.
    #[arg(long, value_name = "MS", default_value_t = defaults().suspect_after.as_millis() as u64)]
    pub suspect_after_ms: u64,

    /// A worker that is silent for this long is dead, and nothing that it holds is used.
    #[arg(long, value_name = "SECONDS", default_value_t = defaults().dead_after.as_secs())]
    pub dead_after_seconds: u64,

    /// A query fails once it has finished no task for this long, while attempts fail or there are no workers.
    /// A commit waits as long for its catalog.
    #[arg(long, value_name = "SECONDS", default_value_t = defaults().stall_timeout.as_secs())]
    pub stall_seconds: u64,

    /// A query fails once it has run for this long, whatever --limits says.
    #[arg(long, value_name = "SECONDS", default_value_t = defaults().time_limit.as_secs())]
    pub time_limit_seconds: u64,

    /// Ad hoc queries that one coordinator runs at once. The rest are queued.
    #[arg(long, value_name = "N", default_value_t = defaults().max_running_adhoc)]
    pub max_running_adhoc: usize,

    /// A query that would need more than this on an idle fleet runs in the long lane, whatever its class.
    #[arg(long, value_name = "MS", default_value_t = defaults().long_after.as_millis() as u64)]
    pub long_after_ms: u64,

    /// For the dashboard, ad hoc and long lanes: under a lasting overload, a query that could not start within this is
    /// refused with 429. A burst may queue for six times as long, up to 45 s.
    #[arg(long, value_name = "D,A,L", default_value = "10,20,3600", value_parser = three_numbers)]
    pub longest_wait_seconds: [u64; 3],

    /// How many workers an autoscaler may bring the fleet to. Queries wait for them instead of being refused, for up to
    /// --stall-seconds.
    #[arg(long, value_name = "N", default_value_t = defaults().max_workers)]
    pub max_workers: u32,

    /// How long an autoscaler takes to add a worker. The wanted workers clear a queue in two thirds of this time, and
    /// those for a burst are asked for twice this time ahead.
    #[arg(long, value_name = "SECONDS", default_value_t = defaults().worker_start.as_secs() as u32)]
    pub worker_start_seconds: u32,

    /// A burst of dashboards is expected again after this time, and counts in the wanted workers. With 0 none is.
    #[arg(long, value_name = "SECONDS", default_value_t = defaults().burst_period.as_secs() as u32)]
    pub burst_period_seconds: u32,

    // Gains rights by table and column. That is no gain to measure, and its cost was measured only together with users
    // and TLS (journal/speed-until-0.2.md). Off because only the operator knows the rules. Turn it on when not every
    // user may read everything, or others than admins must write. See journal/access.md.
    /// A TOML file of rules on who may read and write what. It is read again when it changes. Without it, every user
    /// reads and only admins write.
    #[arg(long, value_name = "FILE", requires = "users")]
    pub access: Option<PathBuf>,

    // Keeps one user's runaway query from taking the fleet's time or the store's space. The gain was not measured. Off
    // because a query beyond a limit fails for good, and no figure suits everybody. Turn it on when users share a
    // fleet. See journal/paused-results.md.
    /// A TOML file of limits for queries, by user and group. It is read again when it changes.
    #[arg(long, value_name = "FILE")]
    pub limits: Option<PathBuf>,

    /// Queries of each class that may be queued on one coordinator. More are refused with 429, except that a quarter
    /// as many again are taken from users who have few queued.
    #[arg(long, value_name = "N", default_value_t = defaults().max_queued)]
    pub max_queued: usize,

    /// What one user's queries may take of the ledger, until they have ended and moved to the store. Further
    /// ones are refused with 429. Keep it well below etcd's quota.
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes, default_value = "1GiB")]
    pub user_ledger_bytes: u64,

    /// The whole fleet's budget for drains, rebuilds and write-behind.
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes, default_value_t = defaults().recovery_bytes_per_s)]
    pub recovery_bytes_per_s: u64,

    /// A query that is more work than its zone does in this time uses the other zones, and pays for that traffic. While they are
    /// busy, a setting under an hour counts 60 times, up to an hour. With 0 every query uses them all.
    #[arg(long, value_name = "SECONDS", default_value_t = defaults().span_zones_after.as_secs())]
    pub span_zones_after_seconds: u64,

    /// The readers of a stage may start before its last tasks have finished, if its tasks take this long on average.
    #[arg(long, value_name = "MS", default_value_t = defaults().overlap_after.as_millis() as u64)]
    pub overlap_after_ms: u64,

    /// A shuffle that more workers than this hold, each with little for a reader, is read through a few that merge it.
    /// A long list of its locations goes to only so many workers in each zone, and each passes it on to as many.
    #[arg(long, value_name = "N", default_value_t = defaults().merge_above_holders)]
    pub merge_above_holders: u32,

    /// A saved output whose worker has gone is downloaded and served by another, if this many tasks have yet to read it.
    #[arg(long, value_name = "N", default_value_t = defaults().restore_for_readers, value_parser = value_parser!(u32).range(1..))]
    pub restore_for_readers: u32,

    /// A result up to this size goes into the ledger without a round trip to the store.
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes, default_value_t = defaults().inline_result_bytes.into())]
    pub inline_result_bytes: u64,

    /// Threads that plan the queries of each class. A query that waits for a catalog holds none. One user gets three quarters of these, and of the queue.
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = value_parser!(u16).range(1..))]
    pub planning_threads: u16,

    /// Queries of each class that may wait to be planned, and as many for each catalog. More are refused with 429.
    #[arg(long, value_name = "N", default_value_t = 2048)]
    pub planning_queue: usize,

    /// The memory of the whole process, from which its limits and the sizes of its caches follow. No more counts than the
    /// machine or container has. Give all coordinators the same. [default: up to 8GiB]
    #[arg(long, value_name = "BYTES", value_parser = parse_memory)]
    pub memory: Option<u64>,

    /// Memory for the lists of files, the footers and the stages of all queries that are being planned. More are refused with 429. [default: half of --memory]
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes)]
    planning_memory: Option<u64>,

    /// Memory for the texts, plans and stages of the queries that one coordinator runs or has queued. A user gets up to
    /// half, and is then refused with 429. Give all coordinators the same. [default: a quarter of --memory]
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes)]
    live_query_memory: Option<u64>,

    /// Memory for the plans and the results that are kept for later queries. [default: 1/64 of --memory]
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes)]
    reuse_memory: Option<u64>,

    /// Memory for the logs of recently served queries. [default: 1/32 of --memory]
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes)]
    log_cache_bytes: Option<u64>,

    #[command(flatten)]
    pub planner: PlannerSettings,

    // Gains only proof that the checks can fail: with a rule off, 1 to 12 of 983 to 1,696 queries had wrong rows. That
    // is why it is off. Turn it on in tests alone. See journal/independent-check.md.
    /// Switches a safety rule off, to show that the tests notice: fencing, winner or volatile.
    #[cfg(feature = "sabotage")]
    #[arg(long, value_name = "RULE")]
    pub sabotage: Option<holdfast_scheduler::Sabotage>,

    #[command(flatten)]
    pub prices: crate::bill::Prices,
}

impl Settings {
    pub(crate) fn planning_memory(&self) -> u64 {
        self.planning_memory.unwrap_or(holdfast_memory::PLANNING.bytes())
    }

    pub(crate) fn live_query_memory(&self) -> u64 {
        self.live_query_memory.unwrap_or(holdfast_memory::LIVE_QUERIES.bytes())
    }

    pub(crate) fn reuse_memory(&self) -> u64 {
        self.reuse_memory.unwrap_or(holdfast_memory::REUSE.bytes())
    }

    pub(crate) fn log_cache_bytes(&self) -> u64 {
        self.log_cache_bytes.unwrap_or(holdfast_memory::LOGS.bytes())
    }

    pub(crate) fn deletion_delay(&self) -> Duration {
        Duration::from_secs(self.deletion_delay_seconds.unwrap_or((self.retention_seconds / 4).min(3600)))
    }

    /// For how long after a query's end its id cannot be used again.
    pub(crate) fn id_lifetime(&self) -> Duration {
        Duration::from_secs(self.retention_seconds.saturating_add(u64::from(self.tombstone_days) * 86_400))
    }

    pub fn catalog_urls(&self) -> Vec<CatalogUrl> {
        let named = self.added_catalog.iter().chain(&self.catalog).cloned();
        self.tables.iter().map(|url| CatalogUrl::of_tables(url)).chain(named).collect()
    }

    pub(crate) fn scheduler(&self) -> owner::Settings {
        owner::Settings {
            suspect_after: Duration::from_millis(self.suspect_after_ms),
            dead_after: Duration::from_secs(self.dead_after_seconds),
            stall_timeout: Duration::from_secs(self.stall_seconds),
            time_limit: Duration::from_secs(self.time_limit_seconds),
            max_running_adhoc: self.max_running_adhoc,
            long_after: Duration::from_millis(self.long_after_ms),
            longest_wait: self.longest_wait_seconds.map(Duration::from_secs),
            max_workers: self.max_workers,
            worker_start: Duration::from_secs(self.worker_start_seconds.into()),
            burst_period: Duration::from_secs(self.burst_period_seconds.into()),
            max_queued: self.max_queued,
            recovery_bytes_per_s: self.recovery_bytes_per_s,
            overlap_after: Duration::from_millis(self.overlap_after_ms),
            merge_above_holders: self.merge_above_holders,
            span_zones_after: Duration::from_secs(self.span_zones_after_seconds),
            restore_for_readers: self.restore_for_readers,
            inline_result_bytes: self.inline_result_bytes.try_into().unwrap_or(u32::MAX),
            #[cfg(feature = "sabotage")]
            sabotage: self.sabotage,
            ..defaults()
        }
    }
}

fn defaults() -> owner::Settings {
    owner::Settings::default()
}

fn parse_memory(text: &str) -> Result<u64, String> {
    match parse_bytes(text).map_err(|error| error.to_string())? {
        bytes if bytes < MIN_MEMORY_BYTES => Err(format!("a coordinator needs at least {}MiB", MIN_MEMORY_BYTES >> 20)),
        bytes => Ok(bytes),
    }
}

fn three_numbers(text: &str) -> Result<[u64; 3], &'static str> {
    let numbers = text.split(',').map(|number| number.trim().parse().ok()).collect::<Option<Vec<u64>>>();
    numbers.and_then(|numbers| numbers.try_into().ok()).ok_or("expected three numbers, such as 60,120,3600")
}

fn durability(text: &str) -> Result<Durability, Error> {
    Durability::deserialize(StrDeserializer::new(text))
}
