//! What a coordinator shows of itself and the cluster, and the door for workers.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::Response;
use holdfast_net::{ApiError, Greeting, JsonBody, LinkRequest, Peer, User};
use holdfast_protocol::{ErrorCode, QueryError, Sickness, WorkerInfo};
use holdfast_scheduler::owner::NodeState;
use rand::seq::IteratorRandom;
use serde_json::{Value, json};

use super::Service;
use crate::membership::BRIEFLY;

/// A link waits this long for a ledger or a store that is slow, and only briefly once they are known to be down.
const LONGEST_WAIT_FOR_WITNESS: Duration = Duration::from_secs(2);

/// `None` for a peer.
pub struct UserOrPeer(Option<User>);

impl<S: Sync> FromRequestParts<S> for UserOrPeer {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let is_peer = Peer::from_request_parts(parts, state).await.is_ok();
        Ok(Self(if is_peer { None } else { Some(User::from_request_parts(parts, state).await?) }))
    }
}

pub async fn health(State(service): Service) -> Result<Json<Value>, ApiError> {
    if !service.node.lifecycle.is_ready() {
        let starting = ApiError::new(ErrorCode::Overloaded, "the workers are still connecting");
        return Err(starting.with_status(StatusCode::SERVICE_UNAVAILABLE));
    }
    Ok(Json(json!({ "id": service.node.id })))
}

/// For a load balancer. Unlike [`health`], a failure is no reason to restart the node.
pub async fn ready(State(service): Service) -> Result<Json<Value>, ApiError> {
    let unready = |error| ApiError::from(error).with_status(StatusCode::SERVICE_UNAVAILABLE);
    crate::readiness::check(&service.node).map_err(unready)?;
    Ok(Json(json!({ "id": service.node.id })))
}

/// Tells a client whose token it has.
pub async fn user(user: User) -> Json<Value> {
    Json(json!({ "name": user.name }))
}

pub async fn nodes(State(service): Service, UserOrPeer(user): UserOrPeer) -> Json<Value> {
    if let Some(user) = user.filter(|user| service.node.access.check_monitor(user).is_err()) {
        return Json(
            json!({ "nodes": service.queries.nodes_for(&user).await, "shared_faults": [], "wanted_workers": 0 }),
        );
    }
    let (shared_faults, wanted) =
        service.node.driver.inspect(|scheduler, _| (scheduler.shared_faults(), scheduler.wanted_workers())).await;
    Json(json!({ "nodes": service.queries.nodes().await, "shared_faults": shared_faults, "wanted_workers": wanted }))
}

/// Like the metrics, they name no user and no query.
pub async fn trends(State(service): Service, user: User) -> Result<Json<Value>, ApiError> {
    service.node.access.check_monitor(&user)?;
    let periods = service.node.metrics.trends.periods(&service.node.settings.prices);
    let shared_faults = service.node.driver.inspect(|scheduler, _| scheduler.shared_faults()).await;
    Ok(Json(json!({
        "coordinator": service.node.id,
        "peers": service.node.membership.active_peers().len(),
        "shared_faults": shared_faults,
        "periods": periods,
    })))
}

pub async fn turned_away(State(service): Service, _: Peer, JsonBody((worker, why)): JsonBody<(WorkerInfo, Sickness)>) {
    service.queries.note_turned_away(worker, why);
}

/// Those that a worker without a link should dial, and that a client may move to.
pub async fn coordinators(State(service): Service, _: UserOrPeer) -> Json<Value> {
    let members = service.node.membership.members().into_iter().filter(|member| member.state != NodeState::Gone);
    let coordinators: Vec<Value> = members.map(|member| json!({ "id": member.id, "url": member.url })).collect();
    Json(json!({ "coordinators": coordinators, "cluster": service.node.ledger.cluster_id().ok() }))
}

/// The URLs of a few workers at random, which a new one asks what to cache.
pub async fn some_workers(State(service): Service, _: Peer) -> Json<Vec<Arc<str>>> {
    const HOW_MANY: usize = 6;
    let urls = service.node.driver.inspect(|scheduler, _| {
        let active = scheduler.workers().into_iter().filter(|worker| worker.state == NodeState::Active);
        active.map(|worker| worker.info.url).choose_multiple(&mut rand::rng(), HOW_MANY)
    });
    Json(urls.await)
}

pub async fn metrics(State(service): Service, user: User) -> Result<Response, ApiError> {
    service.node.access.check_monitor(&user)?;
    let snapshot = service.node.driver.inspect(|scheduler, _| crate::metrics::Snapshot::of(scheduler)).await;
    Ok(holdfast_net::metrics_response(&service.node.metrics.registry(snapshot)))
}

pub async fn link(State(service): Service, request: LinkRequest) -> Result<Response, ApiError> {
    let pairing = service.node.ledger.pairing().map_err(QueryError::from)?;
    let patience = LONGEST_WAIT_FOR_WITNESS.saturating_sub(service.node.ledger.unwitnessed_for()).max(BRIEFLY);
    // A copy of the store lacks the new number. If the store takes none, the worker is asked for the last that it took.
    let _ = service.node.ledger.witness_now(patience).await;
    let driver = service.node.driver.clone();
    let greeting = Greeting {
        pairing: pairing.into(),
        cluster_id: service.node.ledger.cluster_id().map_err(QueryError::from)?.into(),
        store: service.node.ledger.store_fingerprint().map_err(QueryError::from)?,
        sequence: service.node.ledger.sequence_in_store(),
        has_access_rules: service.node.settings.access.is_some(),
    };
    Ok(request.accept(service.node.id, greeting, |link| driver.serve_link(link)))
}
