//! Passes clients' requests on to a peer, while a stable coordinator has lost the ledger or the store and the peer has not.
//!
//! Trino's clients never move to another address, and a load balancer takes a while to notice. The peer gets the client's
//! own credentials and judges them itself. Bodies are streamed both ways, so none is held here.
//!
//! A submission by our own API is not passed on this way. A frozen peer could get to it after its client has been told 503
//! here and refused elsewhere. Its read is forwarded as always, and its client tries another coordinator for a write.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{ConnectInfo, FromRequestParts, Request, State};
use axum::http::header::{CONNECTION, EXPECT, HOST, ORIGIN, TE, TRANSFER_ENCODING, UPGRADE};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use holdfast_net::{ApiError, Sender};
use holdfast_protocol::{ErrorCode, NodeId};

use super::{BaseUrl, Service};
use crate::membership::{ADDRESSEE, Member, Membership};
use crate::service::QueryService;

/// These describe one connection.
const HOP_BY_HOP: [HeaderName; 5] = [CONNECTION, EXPECT, TE, TRANSFER_ENCODING, UPGRADE];
const RELAYED_PATHS: [&str; 4] = ["/v1/statement", "/v1/queries", "/v1/query/", "/v1/audit/"];

pub async fn to_better_peer(State(service): Service, request: Request, next: Next) -> Response {
    let is_for_any_coordinator = RELAYED_PATHS.iter().any(|path| request.uri().path().starts_with(path));
    match request.headers().get(ADDRESSEE) {
        _ if !is_for_any_coordinator => return next.run(request).await,
        Some(addressee) if *addressee != service.node.id.to_string() => return unanswered(),
        None if service.node.settings.stable && request.method() != Method::PUT => {}
        // A request is passed on only once.
        _ => return next.run(request).await,
    }
    let (readiness, (mut head, body)) = (&service.node.readiness, request.into_parts());
    match readiness.better_peer() {
        Some(peer) => match headers_for_peer(&service, &mut head).await {
            None => next.run(Request::from_parts(head, body)).await,
            Some(headers) if !body.is_end_stream() => {
                relay(&service, &peer, &head, headers, Some(body)).await.unwrap_or_else(unanswered)
            }
            Some(headers) => match relay(&service, &peer, &head, headers, None).await {
                Some(answer) => answer,
                None => next.run(Request::from_parts(head, body)).await,
            },
        },
        // One that is already waiting when the loss is noticed need not wait for its timeout.
        None if head.method == Method::GET => {
            let here = next.run(Request::from_parts(head.clone(), body));
            let elsewhere = async {
                let peer = readiness.await_better_peer().await;
                let headers = headers_for_peer(&service, &mut head).await?;
                relay(&service, &peer, &head, headers, None).await
            };
            tokio::select! {
                biased;
                answer = here => answer,
                Some(answer) = elsewhere => answer,
            }
        }
        None => next.run(Request::from_parts(head, body)).await,
    }
}

/// `None` for a stranger, who must not reach the peer on a connection that it trusts.
async fn headers_for_peer(service: &Arc<QueryService>, head: &mut Parts) -> Option<HeaderMap> {
    Sender::from_request_parts(head, service).await.ok()?;
    let BaseUrl(base_url) = BaseUrl::from_request_parts(head, service).await.ok()?;
    let ((scheme, host), mut headers) = (base_url.split_once("://")?, without_hop_by_hop(&head.headers));
    // This node has checked both, against the name by which the client knows it.
    for name in [HOST, ORIGIN] {
        headers.remove(name);
    }
    headers.insert("x-forwarded-proto", scheme.parse().ok()?);
    headers.insert("x-forwarded-host", host.parse().ok()?);
    let client = head.extensions.get::<ConnectInfo<SocketAddr>>()?.ip().to_string();
    headers.entry("x-forwarded-for").or_insert(client.parse::<HeaderValue>().ok()?);
    Some(headers)
}

/// `None` if the peer does not answer.
async fn relay(
    service: &QueryService,
    peer: &Member,
    head: &Parts,
    headers: HeaderMap,
    body: Option<Body>,
) -> Option<Response> {
    let membership = &service.node.membership;
    let mut request =
        membership.request(peer, head.method.clone(), head.uri.path_and_query()?.as_str()).headers(headers);
    if let Some(body) = body {
        request = request.body(reqwest::Body::wrap_stream(body.into_data_stream()));
    }
    let answer = membership.unless_silent(peer.id, request.send()).await?.ok()?;
    let (status, headers) = (answer.status(), without_hop_by_hop(answer.headers()));
    Some((status, headers, body_of(answer, membership.clone(), peer.id)).into_response())
}

/// It ends with an error if the peer is lost on the way, so that no client takes a part for the whole.
fn body_of(answer: reqwest::Response, membership: Arc<Membership>, peer: NodeId) -> Body {
    Body::from_stream(futures::stream::try_unfold((answer, membership), move |(mut answer, membership)| async move {
        let chunk = membership.unless_silent(peer, answer.chunk()).await.ok_or(io::ErrorKind::TimedOut)?;
        io::Result::Ok(chunk.map_err(io::Error::other)?.map(|chunk| (chunk, (answer, membership))))
    }))
}

fn without_hop_by_hop(headers: &HeaderMap) -> HeaderMap {
    let kept = headers.iter().filter(|(name, _)| !HOP_BY_HOP.contains(name));
    kept.map(|(name, value)| (name.clone(), value.clone())).collect()
}

fn unanswered() -> Response {
    let message =
        "this coordinator has lost the ledger or the store, and its peer did not answer; send the request again";
    ApiError::new(ErrorCode::LedgerUnavailable, message).into_response()
}
