//! The routes on a coordinator's port. docs/api.md describes those for clients.

mod audit;
mod base_url;
mod cluster;
mod internal;
mod login;
mod pages;
mod queries;
mod relay;

use std::sync::Arc;

use axum::Router;
use axum::extract::{FromRequestParts, RawPathParams, Request, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
pub use base_url::BaseUrl;
use holdfast_net::{ApiError, LINK_PATH};
use holdfast_protocol::{ErrorCode, QueryError, QueryId};

use crate::service::{QueryService, not_found};

const CLUSTER: &str = "holdfast-cluster";

type Service = State<Arc<QueryService>>;

pub fn router(service: Arc<QueryService>) -> Router {
    Router::new()
        .route("/v1/queries", get(queries::list))
        .route("/v1/queries/{id}", put(queries::submit).get(queries::status).delete(queries::cancel))
        .route("/v1/queries/{id}/profile", get(queries::profile))
        .route("/v1/queries/{id}/pages/{page}", get(pages::page))
        .route("/v1/queries/{id}/ack", post(pages::acknowledge))
        .route("/v1/audit/{day}", get(audit::day))
        .route("/v1/user", get(cluster::user))
        .route("/v1/health", get(cluster::health))
        .route("/v1/ready", get(cluster::ready))
        .route("/v1/cluster", get(cluster::nodes))
        .route("/v1/cluster/trends", get(cluster::trends))
        .route("/v1/coordinators", get(cluster::coordinators))
        .route_layer(from_fn_with_state(service.clone(), only_if_meant))
        .route("/internal/some-workers", get(cluster::some_workers))
        .route("/internal/turned-away", post(cluster::turned_away))
        .route("/metrics", get(cluster::metrics))
        .route(LINK_PATH, get(cluster::link))
        .merge(internal::router())
        .merge(crate::trino::router(service.clone()))
        .route_layer(from_fn_with_state(service.clone(), relay::to_better_peer))
        .route_layer(from_fn_with_state(service.clone(), login::challenge))
        .merge(login::router())
        .merge(crate::console::router())
        .with_state(service)
}

/// An address that a client has learnt may have passed to a coordinator of another cluster since, or of a copy of its own.
/// Each answer names its cluster too, since a query has other pages after a restore.
async fn only_if_meant(State(service): Service, request: Request, next: Next) -> Result<Response, ApiError> {
    let mut response = match request.headers().get(CLUSTER) {
        Some(meant) if *meant != service.node.ledger.cluster_id().map_err(QueryError::from)? => {
            let other = ApiError::new(ErrorCode::Overloaded, "another cluster has this address now");
            other.with_status(StatusCode::SERVICE_UNAVAILABLE).into_response()
        }
        _ => next.run(request).await,
    };
    if let Some(id) = service.node.ledger.cluster_id().ok().and_then(|id| id.parse().ok()) {
        response.headers_mut().insert(CLUSTER, id);
    }
    Ok(response)
}

/// The `{id}` of a query that should exist. One that is not valid was never accepted.
struct Id(QueryId);

impl<S: Send + Sync> FromRequestParts<S> for Id {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let parameters = RawPathParams::from_request_parts(parts, state).await.ok();
        let id = parameters.iter().flatten().find(|(name, _)| *name == "id").map_or("", |(_, id)| id);
        id.parse().map(Self).map_err(|_| not_found(id).into())
    }
}
