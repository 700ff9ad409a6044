//! The experiments of an examination. Each gives up after a second.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use futures::future::join_all;
use holdfast_protocol::keys::PAIRING;
use holdfast_protocol::{Examination, Findings, NodeId};
use holdfast_tables::storage::Storage;
use nix::time::ClockId;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::sync::{Mutex, oneshot};
use tokio::time::timeout;

use super::link::LinkProbe;
use super::tables::TableProbe;

const PATIENCE: Duration = Duration::from_secs(1);
/// Twice the period of a container's CPU quota.
const SPIN_FOR: Duration = Duration::from_millis(200);
const MOST_SPINNERS: u32 = 8;
const MAX_MESSAGE_CHARS: usize = 400;

pub struct Probes {
    store: Arc<dyn ObjectStore>,
    tables: TableProbe,
    client: reqwest::Client,
    link: LinkProbe,
    /// Held by the thread that probes it, so that a hung disk takes only one.
    file: Arc<Mutex<PathBuf>>,
    cores: u32,
}

impl Probes {
    pub fn new(
        store: Arc<dyn ObjectStore>,
        tables: Storage,
        client: reqwest::Client,
        link: LinkProbe,
        file: PathBuf,
        cores: u32,
    ) -> Self {
        Self { store, tables: TableProbe::new(tables), client, link, file: Arc::new(Mutex::new(file)), cores }
    }

    pub async fn examine(&self, examination: Examination) -> Findings {
        let speed = async {
            // In turn, or the probe of the cores would slow that of the link.
            let link = self.link.rates(&examination.link_partners).await;
            (link, if examination.speed { self.speed_percent().await } else { None })
        };
        let peers = join_all(examination.peers.iter().map(|(peer, url)| self.unreachable(*peer, url)));
        let tables = join_all(examination.samples.iter().map(|sample| self.tables.try_reading(sample, PATIENCE)));
        let (disk, store, (link, speed_percent), peers, tables) =
            tokio::join!(self.disk(), self.store(), speed, peers, tables);
        let unreachable = peers.into_iter().flatten().collect();
        Findings { round: examination.round, disk, store, speed_percent, link, unreachable, tables }
    }

    /// It does not sync: that would wait for all that tasks have spilled, on a sound disk too.
    pub async fn disk(&self) -> Option<String> {
        let probe = async {
            let file = self.file.clone().lock_owned().await;
            on_own_thread(move || {
                let written = [0xA5; 4096];
                let read = fs::write(&*file, written).and_then(|()| fs::read(&*file));
                let removed = fs::remove_file(&*file);
                if read? == written { removed } else { Err(io::Error::other("it gave back other bytes")) }
            })
            .await
        };
        match timeout(PATIENCE, probe).await {
            Ok(outcome) => outcome?.err().map(|error| format!("its --data-dir fails: {error}")),
            Err(_) => Some("its --data-dir does not answer".to_owned()),
        }
    }

    pub async fn store(&self) -> Option<String> {
        match timeout(PATIENCE, self.store.head(&PAIRING.into())).await {
            Ok(outcome) => {
                outcome.err().map(|error| format!("the store refuses: {:.MAX_MESSAGE_CHARS$}", error.to_string()))
            }
            Err(_) => Some("the store does not answer".to_owned()),
        }
    }

    async fn unreachable(&self, peer: NodeId, url: &str) -> Option<NodeId> {
        self.client.get(format!("{url}/v1/health")).timeout(PATIENCE).send().await.err().map(|_| peer)
    }

    /// The whole process's time counts, so that a worker does not look slow for being busy.
    async fn speed_percent(&self) -> Option<u8> {
        let cpu = || ClockId::CLOCK_PROCESS_CPUTIME_ID.now().ok().map(Duration::from);
        let (threads, started, before) = (self.cores.min(MOST_SPINNERS), Instant::now(), cpu()?);
        let spin = move || while started.elapsed() < SPIN_FOR {};
        join_all((0..threads).map(|_| on_own_thread(spin))).await;
        let share = cpu()?.saturating_sub(before).div_duration_f64(started.elapsed() * threads);
        Some((share.min(1.0) * 100.0) as u8)
    }
}

/// Not on the runtime's threads for blocking work, all of which may be waiting for a hung disk.
async fn on_own_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    let (done, outcome) = oneshot::channel();
    thread::Builder::new().name("probe".into()).spawn(move || drop(done.send(work()))).ok()?;
    outcome.await.ok()
}
