//! The node that runs tasks: a shell round [`holdfast_scheduler::worker::Worker`], which makes all the decisions.
//!
//! Tasks compute on threads of their own. Everything that others wait for, which is heartbeats, peers' reads and
//! requests to the store, runs on the runtime that calls [`run`], and so never waits behind a task.

mod allowance;
mod attempt;
mod compression;
mod compute;
mod crash;
mod credentials;
mod data_dir;
mod directory;
mod discovery;
mod driver;
mod failure;
mod health;
mod link;
mod memory;
mod metrics;
mod pairing;
mod partials;
mod peers;
mod pod;
mod queries;
mod settings;
mod store_use;
mod warm_up;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::http::StatusCode;
use axum::routing::{any, get, post};
use axum::{Json, Router};
pub use data_dir::remove_abandoned_data;
use futures::FutureExt;
use holdfast_net::{ApiError, Directory, Listener, Peer, SetupError, User};
use holdfast_protocol::{ErrorCode, NodeId, Role, WorkerInfo, codec};
use holdfast_shuffle::Throttle;
use holdfast_tables::own_files;
pub use settings::Settings;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::attempt::Runner;
use crate::credentials::{CoordinatorVendor, Coordinators};
use crate::data_dir::DataDir;
use crate::discovery::Discovery;
use crate::driver::Driver;
use crate::health::{Health, Probes};
use crate::memory::{Budget, Guard};
use crate::metrics::Metrics;
use crate::pairing::Pairing;
use crate::partials::KeptPartials;

/// Beyond this, links stop reading and coordinators feel the backpressure.
const LINK_EVENTS: usize = 1024;

/// Why a worker cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Network(#[from] SetupError),
    #[error("--store: {0}")]
    Store(#[from] holdfast_store::OpenError),
    #[error("cannot use {0}; give --data-dir a folder that this process may write to")]
    DataDir(io::Error),
    #[error("cannot start a thread: {0}")]
    Threads(io::Error),
    #[error("`holdfast adopt` has changed the cluster since this worker started; start it again")]
    Adopted,
}

/// Returns once the worker has had a notice and has drained.
pub async fn run(settings: Settings) -> Result<(), StartError> {
    // Until the first task, when the guard turns them on: they would be a third of an idle worker.
    memory::use_huge_pages(false);
    crash::watch();
    let id = NodeId::new(Role::Worker, rand::random());
    let listener = Listener::bind(&settings.node).await?;
    let (notice_routes, notices) = holdfast_net::notices(&settings.node)?;
    let data_dir = DataDir::lock(&settings.data_dir, id).map_err(StartError::DataDir)?;
    let sending = Throttle::new(settings.bandwidth);
    let coordinators = Coordinators::default();
    let store = settings.node.secret().is_none().then(|| holdfast_store::open(&settings.store)).transpose()?;
    holdfast_tables::file::locate_store(holdfast_store::Address::parse(&settings.store)?);
    let vendor = Arc::new(CoordinatorVendor { client: listener.client(), coordinators: coordinators.clone(), store });
    let pushed = Arc::new(directory::Directory::new(settings.machine()));
    let partials_bytes = Budget::new(&settings).partials_bytes;
    let partials =
        Arc::new(KeptPartials::new(id, partials_bytes, listener.client(), sending.clone(), pushed.homes.subscribe()));
    let _keeping = AbortOnDropHandle::new(tokio::spawn(partials.clone().run()));
    let runner = Arc::new(Runner::new(id, &settings, &data_dir, &listener, sending.clone(), vendor, partials.clone())?);
    let metrics = Arc::new(Metrics::new(runner.clone()));

    let info = WorkerInfo {
        id,
        url: listener.url().into(),
        pool: settings.pool.as_str().into(),
        zone: settings.zone.as_deref().unwrap_or_default().into(),
        slots: settings.cores.get(),
        memory_bytes: settings.memory,
    };
    let (link_sender, link_events) = mpsc::channel(LINK_EVENTS);
    let pairing = Pairing::new(runner.store.store.clone());
    let adopted = pairing.adopted.clone();
    let discovery =
        Discovery::new(info.clone(), listener.client(), pairing, &settings.join, link_sender, coordinators, pushed);
    let link_probe = health::LinkProbe::new(listener.client(), sending.clone(), runner.fetcher.receiving.clone());
    let router = notice_routes
        .merge(link_probe.routes())
        .merge(peers::routes(runner.fetcher.clone(), sending.clone(), &metrics))
        .merge(peers::cache::routes(runner.scans.clone(), sending))
        .merge(partials.clone().routes())
        .merge(warm_up::routes(runner.scans.clone()))
        .merge(routes(id, metrics.clone(), listener.directory(), discovery.is_under_rules()));
    let warming = tokio::spawn(warm_up::warm(runner.clone(), listener.client(), settings.join.clone()));
    let squeezed = runner.clone();
    let guard = Guard::start(runner.ceiling.clone(), settings.cores.get(), move |on| squeezed.set_squeezed(on))
        .map_err(StartError::Threads)?;
    let probes = Probes::new(
        runner.store.store.clone(),
        runner.tables.clone(),
        listener.client(),
        link_probe,
        data_dir.probe(),
        settings.cores.get(),
    );
    let health = Health::new(probes, runner.compute.pace(), runner.fetcher.clone(), metrics.clone());
    let driver = Driver::new(info, &settings, runner, guard, health, metrics, warming);

    tracing::info!(%id, url = listener.url(), cores = settings.cores, memory_bytes = settings.memory, "worker ready");
    holdfast_net::announce(id, listener.url());
    let may_join = CancellationToken::new();
    let until_drained = async {
        tokio::select! {
            time_left = driver.run(link_events, notices, &may_join) => partials.hand_over(time_left).await,
            () = may_join.cancelled().then(|()| discovery.run()) => {}
            () = adopted.cancelled() => {}
        }
        // A reader whose answer is cut off asks again elsewhere.
        std::time::Duration::ZERO
    };
    listener.serve(router, until_drained).await;
    if adopted.is_cancelled() { Err(StartError::Adopted) } else { Ok(()) }
}

fn routes(id: NodeId, metrics: Arc<Metrics>, directory: Directory, is_under_rules: Arc<AtomicBool>) -> Router {
    // A rolling update must not count a worker that no coordinator lets in, or it would replace all that work.
    let links = metrics.links.clone();
    let linked = async move || match links.get() {
        0 => Err(ApiError::new(ErrorCode::Overloaded, "no coordinator has let this worker in")
            .with_status(StatusCode::SERVICE_UNAVAILABLE)),
        links => Ok(Json(serde_json::json!({ "links": links }))),
    };
    let figures = async move |user: User| {
        if is_under_rules.load(Relaxed) {
            directory.check_monitor(&user)?;
        }
        Ok::<_, ApiError>(metrics.response())
    };
    // A client may know this address as that of a coordinator that has gone, and would believe a 404.
    let elsewhere = any(async || {
        ApiError::new(ErrorCode::Overloaded, "this node is a worker; ask a coordinator")
            .with_status(StatusCode::SERVICE_UNAVAILABLE)
    });
    ["/v1/queries", "/v1/queries/{*rest}", "/v1/query/{*rest}", "/v1/statement", "/v1/statement/{*rest}"]
        .into_iter()
        .fold(Router::new(), |router, path| router.route(path, elsewhere.clone()))
        .route("/v1/linked", get(linked))
        .route(own_files::PATH, post(async |_: Peer| codec::encode(&own_files::urls())))
        .route("/v1/health", get(async move || Json(serde_json::json!({ "id": id.to_string() }))))
        .route("/metrics", get(figures))
}
