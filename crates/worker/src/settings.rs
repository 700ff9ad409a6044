//! Everything about a worker that can be set.

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use holdfast_net::{NodeSettings, parse_url};
use holdfast_protocol::parse_bytes;
use holdfast_scheduler::worker;
use holdfast_sharing::Shares;
use reqwest::Url;

use crate::peers::cache::PeerCacheUse;
use crate::pod::PodName;

const MIN_MEMORY_BYTES: u64 = 128 << 20;

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Settings {
    #[command(flatten)]
    pub node: NodeSettings,

    /// Coordinators to ask for the list of all of them. Any one that answers will do.
    #[arg(long, value_name = "URL", value_delimiter = ',', required = true, value_parser = parse_url)]
    pub join: Vec<Url>,

    /// Where saved outputs and pages go: s3://bucket/prefix or file:///path. The same on every node.
    #[arg(long, value_name = "URL")]
    pub store: String,

    /// A local folder for what does not fit in memory. Nothing in it outlives the worker that wrote it.
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,

    /// How many tasks compute at once. [default: this machine's cores]
    #[arg(long, value_name = "N", default_value_t = machine_cores(), hide_default_value = true)]
    pub cores: NonZero<u32>,

    /// Each lane's guaranteed part of the cores and of the store's bandwidth. What one does not use goes to the others.
    #[arg(long, value_name = "LANE=N,...", default_value_t)]
    pub shares: Shares,

    /// The memory of the whole process: tasks, outputs and caches.
    #[arg(long, value_name = "BYTES", default_value = "4GiB", value_parser = parse_memory)]
    pub memory: u64,

    /// The part of --memory for outputs. Those beyond it go to --data-dir. [default: about a fifth]
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes)]
    pub output_memory: Option<u64>,

    /// The most that a task's joins, groupings, sorts and windows hold before they spill to --data-dir. [default: an equal share for each core]
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes)]
    pub spill_bytes: Option<u64>,

    /// The part of --memory for caching table data. [default: from a seventh to a third]
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes)]
    pub cache_memory: Option<u64>,

    /// The part of --memory for table data that queries read ahead for their later stages, or keep for another scan of
    /// the same table. One query gets half at most. [default: a quarter of what is beyond 512MiB a core]
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes)]
    pub stash_memory: Option<u64>,

    /// The part of --memory for partial results that later queries may reuse. [default: 2 to 4% of --memory]
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes)]
    pub partials_memory: Option<u64>,

    /// The most table data from the store that is cached in --data-dir, up to a quarter of its free space. A new
    /// worker fills this cache with what its peers read most. 0 turns both off.
    #[arg(long, value_name = "BYTES", default_value = "16GiB", value_parser = parse_bytes)]
    pub cache_disk: u64,

    /// What one more request to the store is worth. A scan reads indexes first, or its predicates' columns before the
    /// others, only where it expects to skip more than this.
    #[arg(long, value_name = "BYTES", default_value = "256KiB", value_parser = parse_bytes)]
    pub round_trip_bytes: u64,

    /// Whose scans ask other workers for table data that is not in this one's cache, before they ask the store. That is
    /// faster and spares the store, but some clouds charge for traffic between zones.
    #[arg(long, value_name = "FOR", default_value = "all")]
    pub peer_cache: PeerCacheUse,

    /// The capacity pool of this machine. Machines of one pool tend to be reclaimed together.
    #[arg(long, value_name = "NAME", default_value = "default")]
    pub pool: String,

    // Keeps shuffles within a zone. Simulated in three zones, none of 2,400 GB crossed, where two thirds otherwise do
    // at $0.02 each. Off because a worker cannot tell its zone unaided. Turn it on when the fleet spans zones: a large
    // query then has one zone's cores. See journal/zones.md.
    /// This machine's availability zone. With --notice-source, the cloud is asked if it is not given.
    #[arg(long, value_name = "NAME")]
    pub zone: Option<String>,

    /// This machine is paid for on demand, so bills price its cores at --price-per-core-hour-on-demand. With --pod, the
    /// machine's label holdfast/capacity=on-demand says the same.
    #[arg(long)]
    pub on_demand: bool,

    // Makes a Deployment shrink by its idlest workers, and return to spot machines. Off because it needs Kubernetes and
    // rights there. The Helm chart turns it on. See journal/own-pod.md.
    /// This worker's pod on Kubernetes. The worker keeps the pod's deletion cost current, so that the workers with least
    /// to lose are removed first.
    #[arg(long, value_name = "NAMESPACE/NAME")]
    pub pod: Option<PodName>,

    /// For --pod: the folder with the service account's `token` and `ca.crt`.
    #[arg(long, value_name = "DIR", default_value = "/var/run/secrets/kubernetes.io/serviceaccount")]
    pub pod_credentials: PathBuf,

    /// For --pod, on an on-demand machine: about how often to look for spot machines. If there are any, the worker deletes
    /// its pod, so that the next one can run there. With 0 it stays.
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    pub return_to_spot_seconds: u32,

    // Leaves some of the link to whatever else runs on the machine. The gain was not measured. Off because it can only
    // slow queries, and --compression finds a slow link by itself. Turn it on for a shared link, or to try out a slow
    // one. See journal/shuffle-network.md.
    /// The most bytes a second of outputs and pages that the worker sends, and the most that it receives.
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes)]
    pub bandwidth: Option<u64>,

    /// When outputs are compressed. `auto` compresses if they are bound for the store, if reads from peers show that
    /// the network is slower than compressing, or if memory for outputs runs short.
    #[arg(long, value_name = "WHEN", default_value = "auto")]
    pub compression: CompressWhen,

    /// The least age, from the start of its task, at which an output is saved in the background.
    #[arg(long, value_name = "MS", default_value_t = defaults().write_behind_after.as_millis() as u64)]
    pub write_behind_after_ms: u64,

    // Bounds what a drain has to upload. That gain was not measured by itself. Off because tasks wait for uploads:
    // simulated, the earlier rule with its cap of 2 GiB took 90.3 s calm against 77.6, and 111 s under `harsh` against
    // 103. Turn it on only if every drain must fit its notice. See journal/insurance.md.
    /// The most that may be needed and unsaved, whatever the risk. Beyond it, tasks wait for uploads.
    #[arg(long, value_name = "BYTES", value_parser = parse_bytes)]
    pub unsaved_cap_bytes: Option<u64>,

    /// How long the outputs of a query without an owner are kept for the next one.
    #[arg(long, value_name = "SECONDS", default_value_t = defaults().orphan_timeout.as_secs())]
    pub orphan_seconds: u64,

    // Gains only proof that the checks can fail: with a rule off, 1 to 12 of 983 to 1,696 queries had wrong rows. That
    // is why it is off. Turn it on in tests alone. See journal/independent-check.md.
    /// Switches a safety rule off, to show that the tests notice: fencing, winner or volatile.
    #[cfg(feature = "sabotage")]
    #[arg(long, value_name = "RULE")]
    pub sabotage: Option<holdfast_scheduler::Sabotage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CompressWhen {
    Never,
    Auto,
    Always,
}

impl Settings {
    /// The threads that the runtime which calls [`run`](crate::run) should have.
    pub fn network_threads(&self) -> usize {
        (self.cores.get() as usize / 2).clamp(2, 16)
    }

    pub(crate) fn machine(&self) -> worker::Settings {
        worker::Settings {
            write_behind_after: Duration::from_millis(self.write_behind_after_ms),
            unsaved_cap_bytes: self.unsaved_cap_bytes.unwrap_or(defaults().unsaved_cap_bytes),
            orphan_timeout: Duration::from_secs(self.orphan_seconds),
            #[cfg(feature = "sabotage")]
            sabotage: self.sabotage,
            ..defaults()
        }
    }
}

fn defaults() -> worker::Settings {
    worker::Settings::default()
}

fn machine_cores() -> NonZero<u32> {
    std::thread::available_parallelism().ok().and_then(|cores| cores.try_into().ok()).unwrap_or(NonZero::<u32>::MIN)
}

fn parse_memory(text: &str) -> Result<u64, String> {
    let bytes = parse_bytes(text).map_err(|error| error.to_string())?;
    if bytes < MIN_MEMORY_BYTES {
        Err(format!("a worker needs at least {}MiB", MIN_MEMORY_BYTES >> 20))
    } else {
        Ok(bytes)
    }
}
