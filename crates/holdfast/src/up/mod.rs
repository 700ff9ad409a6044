//! `holdfast up`: a whole cluster on one machine, each node a process of its own.
//!
//! It stops nodes by killing them. They must survive that anyway, and so every restart exercises recovery.

mod folder;
mod forward;
mod ledger_guard;
mod ready;
mod scaling;
mod supervisor;
mod warehouse;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use holdfast_protocol::Role;
use holdfast_retry::Backoff;
use itertools::Itertools;
use tokio::net::TcpSocket;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, watch};

use self::folder::Folder;
pub use self::folder::Node;
pub use self::forward::{NodeArguments, with_node_settings};
use self::ledger_guard::LedgerGuard;
use self::scaling::{Quota, Scaler};
use self::supervisor::{Event, Supervisor};

/// How long an `up` that is just stopping, or its nodes, may keep the folder and the port.
const PREDECESSOR_GOES_WITHIN: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Settings {
    /// Where the cluster keeps cluster.json, logs, workers' data and the catalog local; by default also its ledger, store and tables.
    #[arg(long)]
    dir: PathBuf,

    /// A folder or an s3:// URL with one table in each folder below it, or an Iceberg REST catalog. [default: DIR/tables]
    #[arg(long, value_name = "PATH|URL")]
    tables: Option<String>,

    /// Where query state is kept: etcd://HOST:PORT,... or file:///PATH. [default: DIR/ledger]
    #[arg(long, value_name = "URL")]
    ledger: Option<String>,

    /// Where saved outputs and pages are kept: s3://BUCKET/PREFIX or file:///PATH. [default: DIR/store]
    #[arg(long, value_name = "URL")]
    store: Option<String>,

    /// How many workers to run.
    #[arg(long, value_name = "N", default_value_t = 4)]
    workers: usize,

    // Clears a queue sooner. The gain was not measured, and the rule is not tuned on real traffic. Off because all
    // these workers share one machine. Turn it on if that has cores and memory to spare, or to try out scaling. See
    // journal/wanted-workers.md.
    /// Add workers while the coordinators want more, up to this many. [default: --workers]
    #[arg(long, value_name = "N")]
    max_workers: Option<usize>,

    /// Workers beyond --workers are drained once they have not been wanted for this long.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    shrink_after_seconds: u64,

    /// How many coordinators to run.
    #[arg(long, value_name = "N", default_value = "2")]
    coordinators: NonZero<usize>,

    // The gain is that of a coordinator's --stable. Off because no node of one machine is safer than another. Turn it
    // on to rehearse a fleet's layout. See journal/trino-protocol.md.
    /// How many of the coordinators, from the first, are --stable.
    #[arg(long, value_name = "N", default_value_t = 0)]
    stable_coordinators: usize,

    /// The cores of each worker. [default: an equal share of this machine's]
    #[arg(long, value_name = "N")]
    worker_cores: Option<NonZero<usize>>,

    /// The memory of each coordinator. [default: up to 8GiB]
    #[arg(long, value_name = "BYTES")]
    coordinator_memory: Option<String>,

    /// The memory of each worker.
    #[arg(long, value_name = "BYTES", default_value = "4GiB")]
    worker_memory: String,

    /// How long after a node exits a fresh one starts.
    #[arg(long, value_name = "SECONDS|never", default_value = "5")]
    replace_after: ReplaceAfter,

    /// The address that every node listens on.
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    host: IpAddr,

    /// The first coordinator's port, or 0 for a free one. The other nodes always take free ones.
    #[arg(long, default_value_t = 8080)]
    port: u16,
}

impl Settings {
    fn most_workers(&self) -> usize {
        self.max_workers.unwrap_or_default().max(self.workers)
    }
}

#[derive(Clone, Copy)]
struct ReplaceAfter(Option<Duration>);

impl FromStr for ReplaceAfter {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let delay = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
        if delay.is_some() || text == "never" { Ok(Self(delay)) } else { Err("give a number of seconds, or 'never'") }
    }
}

pub async fn run(settings: Settings, arguments: NodeArguments) -> anyhow::Result<ExitCode> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    crate::node::raise_open_file_limit();
    let folder = Folder::open(&settings.dir).await?;
    let arguments = arguments.with_cluster_secret(&folder)?;
    let ports = reserve_ports(&settings).await?;
    let addresses: Vec<SocketAddr> = ports.iter().map(TcpSocket::local_addr).try_collect()?;
    let tables = settings.tables.clone().map_or_else(|| folder.tables(), Ok)?;
    let supervisors = supervisors(&settings, &arguments, &folder, &tables, &addresses).await?;

    let quota = Quota::new(settings.workers);
    let scaler = Scaler {
        quota: &quota,
        bounds: settings.workers..=settings.most_workers(),
        shrink_after: Duration::from_secs(settings.shrink_after_seconds),
        coordinators: addresses.iter().map(|address| format!("{}://{address}", arguments.scheme())).collect(),
        client: arguments.client()?,
    };

    let (events, mut inbox) = mpsc::channel(supervisors.len());
    let (stop, stopped) = watch::channel(());
    let supervising =
        supervisors.iter().map(|supervisor| supervisor.keep_running(&folder, &quota, events.clone(), stopped.clone()));
    let supervise = async {
        let outcome = tokio::select! {
            outcome = publish(&mut inbox, addresses.len() + settings.workers, &folder, &tables, &arguments) => outcome,
            () = scaler.run() => Ok(()),
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        };
        drop((stop, inbox));
        outcome
    };
    let (outcome, _) = tokio::join!(supervise, futures::future::join_all(supervising.collect_vec()));
    outcome.map(|()| ExitCode::SUCCESS)
}

/// Binds each coordinator's port without listening on it, which keeps it from everyone but a node that asks for it by
/// number. So a replacement has the address of the coordinator before it, and `--join` never goes stale.
async fn reserve_ports(settings: &Settings) -> anyhow::Result<Vec<TcpSocket>> {
    let (mut sockets, started) = (Vec::new(), Instant::now());
    while sockets.len() < settings.coordinators.get() {
        let address = SocketAddr::new(settings.host, if sockets.is_empty() { settings.port } else { 0 });
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        match socket.bind(address) {
            Ok(()) => sockets.push(socket),
            Err(error) if error.kind() == ErrorKind::AddrInUse && started.elapsed() < PREDECESSOR_GOES_WITHIN => {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            Err(error) => return Err(error).context(format!("cannot use {address}; choose another --port, or 0")),
        }
    }
    Ok(sockets)
}

async fn supervisors(
    settings: &Settings,
    arguments: &NodeArguments,
    folder: &Folder,
    tables: &str,
    addresses: &[SocketAddr],
) -> anyhow::Result<Vec<Supervisor>> {
    let store = settings.store.clone().map_or_else(|| folder.url("store"), Ok)?;
    let ledger = settings.ledger.clone().map_or_else(|| folder.url("ledger"), Ok)?;
    warehouse::begin_if_new(&folder.warehouse(), &ledger).await?;
    let coordinators = addresses.iter().enumerate().map(|(index, address)| {
        let own = [("listen", &*address.to_string()), ("ledger", &ledger), ("store", &store), ("tables", tables)]
            .map(|(name, value)| format!("--{name}={value}"));
        let mut own = own.to_vec();
        own.push(format!("--added-catalog={}={}", warehouse::CATALOG, warehouse::url(&folder.warehouse())));
        own.extend(settings.coordinator_memory.iter().map(|bytes| format!("--memory={bytes}")));
        own.extend((index < settings.stable_coordinators).then(|| "--stable".into()));
        own.extend(settings.max_workers.map(|most| format!("--max-workers={most}")));
        (Role::Coordinator, own)
    });

    let share =
        || (std::thread::available_parallelism().map_or(1, NonZero::get) / settings.most_workers().max(1)).max(1);
    let worker = vec![
        format!("--listen={}", SocketAddr::new(settings.host, 0)),
        format!("--join={}", addresses.iter().map(|address| format!("{}://{address}", arguments.scheme())).join(",")),
        format!("--store={store}"),
        format!("--cores={}", settings.worker_cores.map_or_else(share, NonZero::get)),
        format!("--memory={}", settings.worker_memory),
    ];
    let workers = std::iter::repeat_n((Role::Worker, worker), settings.most_workers());

    let guard = Arc::new(LedgerGuard::new(&ledger));
    let supervisor = |(number, (role, own)): (usize, (Role, Vec<String>))| Supervisor {
        number,
        role,
        arguments: own.into_iter().map(Into::into).chain(arguments.for_role(role).iter().cloned()).collect(),
        cluster_secret: arguments.cluster_secret().cloned(),
        replace_after: settings.replace_after.0,
        ledger: guard.clone(),
    };
    Ok(coordinators.chain(workers).enumerate().map(supervisor).collect())
}

/// Keeps cluster.json current, from the moment that every node has started. Ends only on an error.
async fn publish(
    inbox: &mut mpsc::Receiver<(usize, Event)>,
    supervisors: usize,
    folder: &Folder,
    tables: &str,
    arguments: &NodeArguments,
) -> anyhow::Result<()> {
    let mut nodes = BTreeMap::new();
    let mut ready = false;
    while let Some((supervisor, event)) = inbox.recv().await {
        match event {
            Event::Started(node) => {
                if ready {
                    say(format_args!("{} started at {}", node.id, node.url));
                }
                nodes.insert(supervisor, node);
            }
            Event::Exited(status) => match nodes.remove(&supervisor) {
                Some(node) if ready => say(format_args!("{} has gone ({status})", node.id)),
                _ => bail!("a node exited at once ({status}); see {}", folder.logs().display()),
            },
            Event::FailedToStart(error) if ready => say(format_args!("{error:#}")),
            Event::FailedToStart(error) => return Err(error),
        }
        if ready {
            republish(folder, &nodes).await;
        } else if nodes.len() == supervisors {
            ready = true;
            let client = arguments.client()?;
            ready::until_acquainted(&nodes.values().collect_vec(), &client).await;
            folder.publish(nodes.values()).context("cannot write cluster.json")?;
            say(format_args!("{supervisors} nodes are up, with logs in {}", folder.logs().display()));
            tokio::spawn(ready::greet(nodes[&0].url.clone(), tables.into(), client));
        }
    }
    Ok(())
}

/// A disk that is full for a moment is no reason to stop the cluster.
async fn republish(folder: &Folder, nodes: &BTreeMap<usize, Node>) {
    let mut pauses = Backoff::steady(1300).pauses();
    while let Err(error) = folder.publish(nodes.values()) {
        say(format_args!("cannot write cluster.json yet: {error}"));
        tokio::time::sleep(pauses.draw()).await;
    }
}

/// A closed terminal is no reason to stop the cluster, and `eprintln!` would panic.
fn say(line: std::fmt::Arguments) {
    use std::io::Write;
    let _ = writeln!(std::io::stderr(), "{line}");
}
