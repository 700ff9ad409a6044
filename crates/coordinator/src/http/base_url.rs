//! The address to which a client's further requests are sent.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::header::HOST;
use axum::http::request::Parts;
use holdfast_net::ApiError;
use holdfast_protocol::ErrorCode;

use crate::service::QueryService;

/// This coordinator as the client reached it, perhaps through a load balancer.
pub struct BaseUrl(pub String);

impl FromRequestParts<Arc<QueryService>> for BaseUrl {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, service: &Arc<QueryService>) -> Result<Self, ApiError> {
        let first = |name: &str| parts.headers.get(name)?.to_str().ok()?.split(',').next();
        let host = first("x-forwarded-host").or(first(HOST.as_str()));
        // In HTTP/2, which browsers prefer, the host is part of the URI.
        let host = host.or(parts.uri.authority().map(|authority| authority.as_str()));
        let host = host.ok_or_else(|| ApiError::new(ErrorCode::BadRequest, "the request names no host"))?;
        let is_tls =
            first("x-forwarded-proto").map_or(service.node.settings.node.tls_cert.is_some(), |name| name == "https");
        Ok(Self(format!("{}://{host}", if is_tls { "https" } else { "http" })))
    }
}
