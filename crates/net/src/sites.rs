//! Keeps web pages from using a node through their visitors' browsers.
//!
//! Where there are no users, to reach the port is to be an admin. A page can reach it from its own site, or make its
//! own name resolve to the node's address, which is called DNS rebinding. Its requests then bear that name.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::header::{HOST, ORIGIN};
use holdfast_protocol::ErrorCode;
use reqwest::Url;

use crate::{ApiError, NodeSettings, matches_pattern};

/// Patterns for the names that a node is meant to have.
pub(crate) struct Names(Vec<String>);

impl Names {
    pub fn new(settings: &NodeSettings) -> Self {
        let listened = settings.listen.rsplit_once(':').map(|(host, _)| host);
        let own = [Some("localhost"), listened, settings.advertise.as_ref().and_then(Url::host_str)];
        let given = settings.allowed_hosts.iter().chain(&settings.tls_name).map(String::as_str);
        Self(own.into_iter().flatten().chain(given).map(str::to_lowercase).collect())
    }

    fn has(&self, url: &Url) -> bool {
        let host = url.host_str().unwrap_or_default().trim_end_matches('.');
        self.0.iter().any(|pattern| matches_pattern(pattern, host))
    }

    /// For a request that has shown neither a token nor the cluster secret, and needs none.
    pub fn check(&self, request: &Request) -> Result<(), ApiError> {
        let header = |name| request.headers().get(name).map(|value| String::from_utf8_lossy(value.as_bytes()));
        // A browser always names one.
        let Some(host) = header(HOST) else { return Ok(()) };
        // No page can have an address for its name, unless it is served from there.
        let is_address = |host: &str| host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
        let url = Url::parse(&format!("http://{host}")).ok();
        if !url.is_some_and(|url| self.has(&url) || url.host_str().is_some_and(is_address)) {
            let message = format!("without --users a node answers to {host:.100} only if --allowed-hosts names it");
            return Err(ApiError::new(ErrorCode::PermissionDenied, message));
        }
        // A proxy may have put another host in the place of the one that the browser named.
        let is_own = |origin: &str| {
            origin.split_once("://").is_some_and(|(_, origin)| origin.eq_ignore_ascii_case(&host))
                || Url::parse(origin).is_ok_and(|url| self.has(&url) && url.host_str() != Some("localhost"))
        };
        // Browsers send `Sec-Fetch-Site` only over TLS and to loopback.
        if !request.method().is_safe() && header(ORIGIN).is_some_and(|origin| !is_own(&origin)) {
            return Err(from_another_site());
        }
        Ok(())
    }
}

pub(crate) fn check_site(request: &Request) -> Result<(), ApiError> {
    let is_foreign = request.headers().get("sec-fetch-site").is_some_and(|site| site != "same-origin");
    if is_foreign && !request.method().is_safe() { Err(from_another_site()) } else { Ok(()) }
}

fn from_another_site() -> ApiError {
    ApiError::new(ErrorCode::PermissionDenied, "requests from other sites are refused")
}
