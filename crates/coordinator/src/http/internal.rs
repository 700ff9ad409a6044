//! Answers to the requests of other coordinators, which `membership` makes, and to workers that need credentials.

use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::HeaderMap;
use axum::routing::{MethodRouter, post};
use bytes::Bytes;
use holdfast_catalog::own_files;
use holdfast_net::{ApiError, CREDENTIALS_PATH, MAX_BODY_BYTES, Peer, Secret};
use holdfast_protocol::{ErrorCode, QueryId, codec};
use holdfast_store::shared_key;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::leftovers::unavailable;
use crate::membership::{ADDRESSEE, calls, path, route_of_every_version};
use crate::service::{QueryService, Request};

type Service = Arc<QueryService>;

pub fn router() -> Router<Service> {
    about_submissions()
        .route(
            &path(calls::VIEW),
            call(async |service: Service, query: QueryId| service.queries.view_here(&query).await),
        )
        .route(
            &path(calls::ENDED_LOG),
            call(async |service: Service, request| service.own_ids.ended_log(request).await),
        )
        .route(
            &path(calls::PROFILE),
            call(async |service: Service, query: QueryId| service.queries.profile_here(&query).await),
        )
        .route(
            &path(calls::CHANGED),
            call(async |service: Service, query: QueryId| service.node.log_changed(&query).await),
        )
        .route(
            &path(calls::RAISE_SEQUENCE),
            call(async |service: Service, (): ()| service.node.ledger.leave_copies_behind().await.is_ok()),
        )
        .route(
            &path(calls::INHERITED),
            call(async |service: Service, peer| service.recovery.inherited_for_peer(peer).await),
        )
        .route(&path(calls::SILENCES), call(async |service: Service, (): ()| crate::readiness::report(&service.node)))
        .route(&path(calls::DETECT), call(async |service: Service, (): ()| service.recovery.alert()))
        .route(
            &route_of_every_version(calls::READ),
            call(async |service: Service, (query, page)| service.node.driver.reader_at(query, page).await),
        )
        .route(&route_of_every_version(calls::WAIT), call(wait))
        .route(CREDENTIALS_PATH, post(credentials))
        .layer(DefaultBodyLimit::max(2 * MAX_BODY_BYTES))
}

/// The calls about queries that are not accepted yet, and the results that they may reuse.
fn about_submissions() -> Router<Service> {
    Router::new()
        .route(
            &path(calls::SUBMIT),
            call(async |service: Service, (request, peer)| service.submissions.submit_for_peer(request, peer).await),
        )
        .route(
            &path(calls::STORE_STATEMENT),
            call(async |service: Service, (id, json, was_submitted): (QueryId, Bytes, bool)| {
                service.submissions.store_statement(&id, json, was_submitted).await.is_ok()
            }),
        )
        .route(
            &path(calls::IS_STORING),
            call(async |service: Service, id: QueryId| service.submissions.is_storing(&id)),
        )
        .route(
            &path(calls::WITHDRAW),
            call(async |service: Service, (user, query)| service.queries.withdraw(&user, &query)),
        )
        .route(own_files::PATH, call(async |_: Service, ()| own_files::urls()))
        .route(
            &path(calls::DOUBT),
            call(async |service: Service, query: QueryId| service.submissions.note_doubt(&query)),
        )
        .route(
            &route_of_every_version(calls::MAY_ACCEPT),
            call(async |service: Service, query: QueryId| service.submissions.may_accept(&query)),
        )
        .route(
            &path(calls::CAN_PLAN),
            call(async |service: Service, (request, rules): (Request, u64)| {
                service.submissions.can_plan(&request, rules).await
            }),
        )
        .route(
            &path(calls::CAN_WRITE),
            call(async |service: Service, name: String| service.submissions.can_write(&name).await),
        )
        .route(
            &path(calls::AWAIT_SUBMISSIONS),
            call(async |service: Service, (): ()| service.node.being_planned.await_submissions(None).await),
        )
        .route(
            &path(calls::AWAIT_SUBMISSIONS_BEFORE),
            call(async |service: Service, deletion| service.node.being_planned.await_submissions(Some(deletion)).await),
        )
        .route(
            &path(calls::GAVE_UP_ON),
            call(async |service: Service, (peer, within)| service.node.being_planned.unreached.includes(peer, within)),
        )
        .route(
            &path(calls::RESULT),
            call(async |service: Service, question| service.reuse.result_for_peer(question).await),
        )
        .route(
            &path(calls::KEEP_RESULTS),
            call(async |service: Service, results| service.reuse.keep_results_of_peer(results)),
        )
}

async fn credentials(
    State(service): State<Service>,
    _: Peer,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Bytes, ApiError> {
    // Without a secret anybody passes for a peer, but credentials reach beyond the cluster.
    if service.node.settings.node.secret().is_none() {
        let Ok(key) = shared_key(&service.node.store).await.map_err(unavailable)?.parse::<Secret>();
        if !key.is_borne_by(&headers) {
            return Err(ApiError::new(ErrorCode::Unauthenticated, "credentials are for nodes that have the store"));
        }
    }
    let wanted = codec::decode(&body).map_err(|error| ApiError::new(ErrorCode::BadRequest, error.to_string()))?;
    Ok(codec::encode(&service.node.catalogs.credentials(wanted).await))
}

async fn wait(service: Service, (query, length, page): (QueryId, u32, u64)) -> bool {
    service
        .node
        .lifecycle
        .closing()
        .run_until_cancelled(service.results.stays_as_it_is(&query, length, page))
        .await
        .unwrap_or(false)
}

fn call<Q, F>(answer: impl FnOnce(Service, Q) -> F + Clone + Send + Sync + 'static) -> MethodRouter<Service>
where
    Q: DeserializeOwned + Send + 'static,
    F: Future<Output: Serialize> + Send + 'static,
{
    post(async move |State(service): State<Service>, _: Peer, headers: HeaderMap, body: Bytes| {
        if headers.get(ADDRESSEE).is_none_or(|addressee| *addressee != service.node.id.to_string()) {
            return Err(ApiError::new(ErrorCode::NotFound, format!("this is {}", service.node.id)));
        }
        let request = codec::decode(&body).map_err(|error| ApiError::new(ErrorCode::BadRequest, error.to_string()))?;
        Ok(codec::encode(&answer(service, request).await))
    })
}
