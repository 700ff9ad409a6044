//! Starts the parts of a coordinator, and stops them after a notice.

use std::sync::Arc;
use std::time::Duration;

use holdfast_catalog::Catalogs;
use holdfast_ledger::{Ledger, LedgerError};
use holdfast_net::{Listener, Notices, SetupError, machine};
use holdfast_protocol::{ENGINE_VERSION, NodeId, QueryError, Role};
use holdfast_scheduler::owner::{NodeState, Scheduler};
use holdfast_store::Address;
use object_store::ObjectStore;
use tokio::task::{JoinError, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::access::AccessControl;
use crate::audit::AuditLog;
use crate::being_planned::BeingPlanned;
use crate::collector::Collector;
use crate::confirmed::Confirmed;
use crate::context::NodeContext;
use crate::driver::{Commits, Driver, Effects, Engine, StepMemory, StoreSearch, watch_for_crashes};
use crate::failure_detector::FailureDetector;
use crate::heartbeat::HeartbeatWriter;
use crate::jobs::{Jobs, tend_tables};
use crate::ledger_quota::LedgerQuota;
use crate::live_memory::LiveMemory;
use crate::logs::Logs;
use crate::membership::{Member, Membership};
use crate::metrics::Metrics;
use crate::planning::Planning;
use crate::positions::WarehousePositions;
use crate::recovery::Recovery;
use crate::reuse::ResultReuse;
use crate::service::{Deferred, OwnIds, PageReader, Queries, QueryService, Results, Submissions};
use crate::{Settings, fleet_log, http, ledger_watch, positions, trends};

/// Time for peers and workers to learn of the notice, and so to stop sending work here.
const LINGER: Duration = Duration::from_millis(700);
const LONGEST_WAIT_FOR_WORKERS: Duration = Duration::from_secs(3);
const LONGEST_WAIT_FOR_PAIRING: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Node(#[from] SetupError),
    #[error("--store: {0}")]
    Store(#[from] holdfast_store::OpenError),
    #[error("--ledger: {0}")]
    Ledger(#[from] LedgerError),
    #[error("--ledger and --store are one folder, in which each would overwrite the other; give each its own")]
    SharedFolder,
    #[error("{}", .0.message)]
    Catalogs(QueryError),
    #[error("cannot start its threads: {0}")]
    Threads(#[from] std::io::Error),
    #[error("a part of the coordinator stopped: {0}")]
    Crashed(#[from] JoinError),
}

/// Runs a coordinator until it has drained after a notice.
pub async fn run(settings: Settings) -> Result<(), StartError> {
    holdfast_memory::set_total(holdfast_memory::total_for(settings.memory, machine::memory_bytes()));
    let listener = Listener::bind(&settings.node).await?;
    let (notice_routes, mut notices) = holdfast_net::notices(&settings.node)?;
    if !notices.may_join().await {
        return Ok(());
    }
    let address = Address::parse(&settings.store)?;
    if Address::parse(&settings.ledger).is_ok_and(|it| it.below(&address).is_some_and(|way| way.as_ref().is_empty())) {
        return Err(StartError::SharedFolder);
    }
    // Before the store is opened, which would make its folder among the tables.
    let catalogs = Catalogs::open(&settings.catalog_urls(), Some(&address))
        .and_then(|catalogs| catalogs.trusting_manifest_lists(&settings.trust_manifest_lists))
        .and_then(|catalogs| catalogs.assuming_unshared(&settings.assume_unshared))
        .map(|catalogs| catalogs.delaying_deletion(settings.deletion_delay()))
        .map_err(StartError::Catalogs)?;
    let store = holdfast_store::open(&settings.store)?;
    let ledger = Ledger::open(&settings.ledger, store.clone())?;
    let catalogs = catalogs
        .packing_footers_in(&store)
        .noting_mounts_in(&store)
        .checkpointing_in(&store)
        .opening_to_sql(&settings.external_location, &settings.ledger)
        .remembering_in(Arc::new(WarehousePositions::new(ledger.clone())));

    // If the ledger or the store is down the node starts anyway, and answers 503 until it has checked them.
    let tried = CancellationToken::new();
    let watch = ledger_watch::run(ledger.clone(), address, listener.client(), tried.clone());
    let mut refusal = AbortOnDropHandle::new(tokio::spawn(watch));
    tokio::select! {
        refusal = &mut refusal => return Err(refusal?.into()),
        _ = timeout(LONGEST_WAIT_FOR_PAIRING, tried.cancelled()) => {}
    }

    let (node, engine) = connect(Arc::new(settings), &listener, ledger, catalogs, store)?;
    let (deferred, confirmed) = (Deferred::default(), Arc::new(Confirmed::default()));
    let service = Arc::new(assemble(node.clone(), deferred.clone(), confirmed.clone())?);
    let effects = Arc::new(effects_of(&node, deferred)?);
    watch_for_crashes(effects.clone())?;

    let mut parts = JoinSet::new();
    parts.spawn(engine.run(effects));
    let mut heartbeats = HeartbeatWriter::new(node.clone(), listener.url());
    let mut detector = FailureDetector::new(node.clone(), service.recovery.clone(), confirmed);
    // Peers should know of this node, and it of them, before it takes a query.
    heartbeats.write().await;
    let _ = detector.meet_peers().await;
    service.recovery.ask_peers_about_inherited();
    parts.spawn(heartbeats.run());
    parts.spawn(detector.run());
    parts.spawn(crate::readiness::run(node.clone()));
    parts.spawn(Collector::new(node.clone()).run());
    parts.spawn(tend_tables(Jobs::new(node.clone(), service.submissions.clone())));
    parts.spawn(ledger_watch::follow_archive(node.ledger.clone()));
    parts.spawn(positions::note_all(node.catalogs.clone()));
    parts.spawn(crate::node_files::watch(node.clone()));
    parts.spawn(crate::access::survey(service.clone()));
    parts.spawn(node.audit.clone().run());
    parts.spawn(crate::directory::list_coordinators(node.clone()));
    parts.spawn(crate::partials::list_homes(node.driver.clone(), node.partials.clone()));
    parts.spawn(fleet_log::run(node.driver.clone()));
    parts.spawn(trends::sample(node.driver.clone(), node.metrics.clone()));

    parts.spawn(become_ready(node.clone(), listener.url().into()));
    let router = http::router(service.clone()).merge(notice_routes);
    tokio::select! {
        () = listener.serve(router, drain(&service, notices)) => {}
        // A coordinator with a part missing would hold its queries for ever. One that has exited is taken over.
        crash = first_crash(&mut parts) => return Err(crash.into()),
        refusal = refusal => return Err(refusal?.into()),
    }
    node.audit.flush().await;
    parts.shutdown().await;
    let _ = timeout(LINGER, node.ledger.remove_heartbeat(node.id)).await;
    tracing::info!("drained");
    Ok(())
}

fn effects_of(node: &NodeContext, deferred: Deferred) -> Result<Effects, StartError> {
    Ok(Effects {
        id: node.id,
        settings: node.settings.clone(),
        steps: Planning::new(node.settings.planning_threads.into(), 0, 0)?,
        step_memory: StepMemory::new(node.settings.planning_memory()),
        ledger: node.ledger.clone(),
        membership: node.membership.clone(),
        quota: node.quota.clone(),
        logs: node.logs.clone(),
        metrics: node.metrics.clone(),
        driver: node.driver.clone(),
        locks: node.locks.clone(),
        deferred,
        being_planned: node.being_planned.clone(),
        search: StoreSearch::new(node.store.clone()),
        catalogs: node.catalogs.clone(),
        commits: node.commits.clone(),
    })
}

fn connect(
    settings: Arc<Settings>,
    listener: &Listener,
    ledger: Ledger,
    catalogs: Catalogs,
    store: Arc<dyn ObjectStore>,
) -> Result<(Arc<NodeContext>, Engine), StartError> {
    let id = NodeId::new(Role::Coordinator, rand::random());
    let clock = ledger.clock().clone();
    let (driver, engine) = Driver::new(Scheduler::new(id, settings.scheduler(), clock.steady().now.into()), clock);
    let me = Member {
        id,
        url: listener.url().into(),
        stable: settings.stable,
        engine_version: ENGINE_VERSION,
        workers: 0,
        state: NodeState::Active,
        has_a_pulse: true,
    };
    let node = NodeContext {
        id,
        lifecycle: Default::default(),
        readiness: Default::default(),
        access: AccessControl::watch(&settings, listener.directory())?,
        audit: Arc::new(AuditLog::new(store.clone())),
        metrics: Arc::new(Metrics::default()),
        logs: Arc::new(Logs::new(ledger.clone(), settings.log_cache_bytes())),
        commits: Commits::new(catalogs.clone(), store.clone(), settings.planning_memory() as usize),
        membership: Arc::new(Membership::new(me, holdfast_net::coordinator_client(&settings.node)?)),
        partials: Arc::new(holdfast_partials::Client::new(listener.client())),
        being_planned: BeingPlanned::new(settings.planning_memory() as usize),
        live_memory: LiveMemory::new(settings.live_query_memory() as usize),
        quota: Arc::new(LedgerQuota::new(ledger.clone(), settings.user_ledger_bytes)),
        locks: Default::default(),
        asked_for_files: Default::default(),
        settings,
        ledger,
        store,
        catalogs,
        driver,
    };
    Ok((Arc::new(node), engine))
}

/// Each part is given those that it calls, so no two call each other.
fn assemble(node: Arc<NodeContext>, deferred: Deferred, confirmed: Arc<Confirmed>) -> Result<QueryService, StartError> {
    let pages = Arc::new(PageReader::new(node.store.clone()));
    let own_ids = Arc::new(OwnIds::new(node.clone()));
    let recovery = Arc::new(Recovery::new(node.clone()));
    let queries = Arc::new(Queries::new(node.clone(), recovery.clone()));
    let results = Results::new(node.clone(), queries.clone(), pages.clone(), confirmed);
    let reuse = Arc::new(ResultReuse::new(node.clone(), queries.clone(), pages));
    let submissions = Submissions::new(node.clone(), queries.clone(), own_ids.clone(), reuse.clone(), deferred)?;
    Ok(QueryService { node, submissions: Arc::new(submissions), queries, results, own_ids, reuse, recovery })
}

async fn first_crash(parts: &mut JoinSet<()>) -> JoinError {
    loop {
        match parts.join_next().await {
            Some(Err(crash)) => return crash,
            Some(Ok(())) => {}
            None => std::future::pending().await,
        }
    }
}

/// Workers learn of a coordinator only from its peers. If the peers were replaced before that, as they are once this
/// node says that it is ready, the fleet would be left knowing nobody.
async fn become_ready(node: Arc<NodeContext>, url: String) {
    let peers_workers = || node.membership.active_peers().iter().map(|peer| peer.workers).max().unwrap_or(0);
    let found_by_workers = async {
        while node.driver.inspect(|scheduler, _| scheduler.active_workers()).await < peers_workers() {
            sleep(POLL_INTERVAL).await;
        }
    };
    let _ = timeout(LONGEST_WAIT_FOR_WORKERS, found_by_workers).await;
    node.lifecycle.become_ready();
    tracing::info!(id = %node.id, url, "ready");
    holdfast_net::announce(node.id, &url);
}

/// Waits for a notice, and then until the peers have taken every query or the time is up. Returns how
/// long answers may still be sent.
async fn drain(QueryService { node, reuse, .. }: &QueryService, mut notices: Notices) -> Duration {
    let remaining = notices.next().await;
    let noticed = std::time::Instant::now();
    tracing::info!(?remaining, "draining");
    node.driver.notice().await;
    node.lifecycle.draining().cancel();

    let handed_off = async {
        tokio::join!(sleep(LINGER), reuse.hand_over_results());
        while node.driver.inspect(|scheduler, _| scheduler.owned().len() > 0).await || !node.locks.is_empty() {
            sleep(POLL_INTERVAL).await;
        }
    };
    if timeout(remaining, handed_off).await.is_err() {
        tracing::warn!("the notice ran out; any queries still here wait in the ledger for another coordinator");
    }
    node.lifecycle.closing().cancel();
    remaining.saturating_sub(noticed.elapsed() + LINGER)
}
