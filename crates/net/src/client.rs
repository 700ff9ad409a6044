//! HTTP clients that carry their credentials.

use std::path::Path;
use std::time::Duration;

use reqwest::header::{AUTHORIZATION, HeaderMap};
use reqwest::{Client, ClientBuilder};

use crate::auth::SECRET_HEADER;
use crate::{NodeSettings, Secret, SetupError, tls};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Shorter than the listener's, so that the client is the one to close and never sends into a closing connection.
pub const KEEP_IDLE_FOR: Duration = Duration::from_secs(20);
const IDLE_CONNECTIONS_PER_HOST: usize = 16;
/// A burst's queries are answered in batches, as etcd takes them. A small pool would close most connections after each
/// batch, and open them again for the next.
const IDLE_CONNECTIONS_PER_COORDINATOR: usize = 512;

/// The client of one node for the others.
pub fn node_client(settings: &NodeSettings) -> Result<Client, SetupError> {
    node_builder(settings)?.build().map_err(SetupError::Client)
}

/// The client of one coordinator for the others, which are few and get many requests at once.
pub fn coordinator_client(settings: &NodeSettings) -> Result<Client, SetupError> {
    node_builder(settings)?.pool_max_idle_per_host(IDLE_CONNECTIONS_PER_COORDINATOR).build().map_err(SetupError::Client)
}

fn node_builder(settings: &NodeSettings) -> Result<ClientBuilder, SetupError> {
    let mut headers = HeaderMap::new();
    if let Some(secret) = settings.secret() {
        headers.insert(SECRET_HEADER, secret.header("").ok_or(SetupError::UnprintableSecret)?);
    }
    Ok(match (&settings.tls_ca, &settings.tls_cert) {
        (Some(ca), _) => match &settings.tls_name {
            Some(name) => builder(headers).tls_backend_preconfigured(tls::expecting(name, ca)?),
            None => builder(headers).tls_certs_only(tls::roots("--tls-ca", ca)?),
        },
        (None, Some(cert)) => builder(headers).tls_certs_merge(tls::roots("--tls-cert", cert)?),
        (None, None) => builder(headers).tls_certs_only([]),
    })
}

/// The client of a user for the nodes at `urls`. Without `ca`, it trusts the system's certificates.
pub fn user_client(urls: &[String], token: Option<&Secret>, ca: Option<&Path>) -> Result<Client, SetupError> {
    let mut headers = HeaderMap::new();
    if let Some(token) = token {
        headers.insert(AUTHORIZATION, token.header("Bearer ").ok_or(SetupError::UnprintableSecret)?);
    }
    let builder = match ca {
        Some(ca) => builder(headers).tls_certs_only(tls::roots("--tls-ca", ca)?),
        None if urls.iter().any(|url| url.starts_with("https:")) => builder(headers),
        // Loading the system's certificates takes longer than a small query, and fails where there are none.
        None => builder(headers).tls_certs_only([]),
    };
    builder.build().map_err(SetupError::Client)
}

/// No proxy and no redirect: credentials go to the address that was asked for, and nowhere else.
fn builder(headers: HeaderMap) -> ClientBuilder {
    Client::builder()
        .default_headers(headers)
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .http1_only()
        .tcp_nodelay(true)
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_idle_timeout(KEEP_IDLE_FOR)
        .pool_max_idle_per_host(IDLE_CONNECTIONS_PER_HOST)
}
