//! A node's one port.

use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, Request, State};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use holdfast_protocol::{ErrorCode, NodeId};
use holdfast_retry::Backoff;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::auth::{Directory, Gate};
use crate::connections::{Caller, Connections, EVICTION_INTERVAL, MAX_HEAD_BYTES, Metered};
use crate::{ApiError, NodeSettings, SetupError, api_error, client, sites, tls};

/// A whole fleet dials a new coordinator at once.
const BACKLOG: u32 = 4096;
/// Trino's Java clients send a header for each prepared statement that is open.
const MAX_HEADERS: usize = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection may go without sending a whole request head. Longer than load balancers keep theirs idle.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
const ACCEPT_BACKOFF: Backoff = Backoff::steady(130);
const SHUTDOWN_GRACE: Duration = Duration::from_secs(2);

pub struct Listener {
    socket: TcpListener,
    url: String,
    tls: Option<TlsAcceptor>,
    gate: Arc<Gate>,
    client: reqwest::Client,
    max_connections: u32,
}

impl Listener {
    /// Checks every setting before it opens the port.
    pub async fn bind(settings: &NodeSettings) -> Result<Self, SetupError> {
        let failed = |reason| SetupError::Listen { address: settings.listen.clone(), reason };
        let address = resolve(&settings.listen).await.map_err(failed)?;
        if !address.ip().is_loopback() && settings.users.is_none() && !settings.allow_unauthenticated {
            return Err(SetupError::Exposed(settings.listen.clone()));
        }
        let gate = Arc::new(Gate::new(settings)?);
        let tls = settings.tls_cert.as_deref().zip(settings.tls_key.as_deref());
        let tls = tls.map(|(cert, key)| tls::acceptor(cert, key)).transpose()?;
        let client = client::node_client(settings)?;
        let socket = listen(address).map_err(failed)?;
        let url = advertised_url(settings, socket.local_addr().map_err(failed)?)?;
        Ok(Self { socket, url, tls, gate, client, max_connections: settings.max_connections })
    }

    /// How others reach this node. It has no trailing slash.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// If so, only this machine reaches the node.
    pub fn is_on_loopback(&self) -> bool {
        self.socket.local_addr().is_ok_and(|address| address.ip().is_loopback())
    }

    /// For requests to other nodes. It sets no deadline on a request: the caller knows what is too long.
    pub fn client(&self) -> reqwest::Client {
        self.client.clone()
    }

    pub fn directory(&self) -> Directory {
        self.gate.directory()
    }

    /// Serves until `shutdown`, then gives the requests in progress a moment to finish. An answer that is on its way may
    /// take as long as `shutdown` returns: some clients repeat a request that got no answer, but not one that got half.
    pub async fn serve(self, router: Router, shutdown: impl Future<Output = Duration>) {
        let router = router.layer(middleware::from_fn_with_state(self.gate, guard));
        let permits = Arc::new(Semaphore::new(self.max_connections as usize));
        let closing = CancellationToken::new();
        let connections = Connections::default();
        let accept = async {
            loop {
                let (stream, address) = accept(&self.socket, &connections).await;
                let (permit, caller) = (make_room(&permits, &connections).await, connections.admit(address));
                let connection =
                    serve_stream(stream, self.tls.clone(), router.clone(), caller.clone(), closing.clone());
                let closing = closing.clone();
                tokio::spawn(async move {
                    tokio::select! {
                        () = connection => {}
                        () = caller.evicted.cancelled() => {}
                        () = outstays_shutdown(&caller, &closing) => {}
                    }
                    drop(permit);
                });
            }
        };
        let time_left: Duration = tokio::select! {
            never = accept => never,
            time_left = shutdown => time_left,
        };
        drop(self.socket);
        closing.cancel();
        let _ = timeout(time_left.max(SHUTDOWN_GRACE), permits.acquire_many(self.max_connections)).await;
    }
}

async fn outstays_shutdown(caller: &Caller, closing: &CancellationToken) {
    closing.cancelled().await;
    tokio::time::sleep(SHUTDOWN_GRACE).await;
    while caller.is_sending.load(Ordering::Relaxed) {
        tokio::time::sleep(SHUTDOWN_GRACE).await;
    }
}

/// Tells whoever started the node that it is ready. Nothing else is ever written to standard output.
pub fn announce(id: NodeId, url: &str) {
    // Nobody need be listening.
    let _ = writeln!(io::stdout(), "{}", serde_json::json!({ "id": id.to_string(), "url": url }));
}

async fn resolve(listen: &str) -> io::Result<SocketAddr> {
    let addresses = tokio::net::lookup_host(listen).await?;
    addresses.min_by_key(SocketAddr::is_ipv6).ok_or_else(|| io::Error::other("the host has no address"))
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_keepalive(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

fn advertised_url(settings: &NodeSettings, bound: SocketAddr) -> Result<String, SetupError> {
    let scheme = if settings.tls_cert.is_some() { "https" } else { "http" };
    let port = bound.port();
    match (&settings.advertise, settings.listen.rsplit_once(':')) {
        (Some(url), _) if matches!(url.scheme(), "http" | "https") => Ok(url.origin().ascii_serialization()),
        (Some(_), _) => Err(SetupError::Advertise),
        // Kubernetes gives a pod's IPv6 address without the brackets that a URL needs.
        (None, Some((host, _))) if host.parse::<Ipv6Addr>().is_ok_and(|it| !it.is_unspecified()) => {
            Ok(format!("{scheme}://{bound}"))
        }
        // The host as it was spelled, since that is what a certificate names.
        (None, Some((host, _))) if !bound.ip().is_unspecified() => Ok(format!("{scheme}://{host}:{port}")),
        (None, _) => Ok(format!("{scheme}://{}:{port}", first_interface_address())),
    }
}

fn first_interface_address() -> IpAddr {
    let interfaces = nix::ifaddrs::getifaddrs().into_iter().flatten();
    let mut addresses = interfaces.filter_map(|interface| Some(interface.address?.as_sockaddr_in()?.ip()));
    addresses.find(|ip| !ip.is_loopback() && !ip.is_link_local()).unwrap_or(Ipv4Addr::LOCALHOST).into()
}

async fn make_room(permits: &Arc<Semaphore>, connections: &Connections) -> OwnedSemaphorePermit {
    loop {
        if permits.available_permits() == 0 {
            connections.evict_one();
        }
        if let Ok(permit) = timeout(EVICTION_INTERVAL, permits.clone().acquire_owned()).await {
            return permit.expect("the semaphore is never closed");
        }
    }
}

async fn accept(socket: &TcpListener, connections: &Connections) -> (TcpStream, SocketAddr) {
    let mut pauses = ACCEPT_BACKOFF.pauses();
    loop {
        match socket.accept().await {
            Ok(accepted) => return accepted,
            // Most likely out of file descriptors, which an eviction or time can cure.
            Err(_) if connections.evict_one() => tokio::task::yield_now().await,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(pauses.draw()).await;
            }
        }
    }
}

/// A connection gets its buffers only once it has sent something, so a silent one takes no stranger's place.
async fn serve_stream(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
    caller: Arc<Caller>,
    closing: CancellationToken,
) {
    let _ = stream.set_nodelay(true);
    let patience = if tls.is_some() { HANDSHAKE_TIMEOUT } else { IDLE_TIMEOUT };
    if !matches!(timeout(patience, stream.peek(&mut [0])).await, Ok(Ok(1))) {
        return;
    }
    caller.become_stranger().await;
    let stream = Metered::new(stream, caller.clone());
    let Some(tls) = tls else { return Box::pin(serve_http(stream, router, caller, closing)).await };
    match timeout(HANDSHAKE_TIMEOUT, Box::pin(tls.accept(stream))).await {
        Ok(Ok(stream)) => Box::pin(serve_http(stream, router, caller, closing)).await,
        Ok(Err(error)) => tracing::debug!(%error, "TLS handshake failed"),
        Err(_) => tracing::debug!("TLS handshake timed out"),
    }
}

async fn serve_http<S>(stream: S, router: Router, caller: Arc<Caller>, closing: CancellationToken)
where
    S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
{
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_HEAD_BYTES);
    http.max_headers(MAX_HEADERS);
    // Otherwise an answer might be copied, and its charge end before it has been sent.
    http.writev(true);
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(caller.clone());
        router.call(request)
    });
    let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service).with_upgrades());
    // A connection that breaks concerns only the other side, which has noticed.
    if closing.run_until_cancelled(connection.as_mut()).await.is_none() {
        connection.as_mut().graceful_shutdown();
        let _ = connection.await;
    }
}

/// Wraps every route.
async fn guard(State(gate): State<Arc<Gate>>, mut request: Request, next: Next) -> Response {
    if let Err(refusal) = sites::check_site(&request).and_then(|()| gate.check_host(&request)) {
        return refusal.into_response();
    }
    let caller = request.extensions_mut().remove::<Arc<Caller>>();
    let is_internal = request.uri().path().starts_with("/internal/");
    if let Some(caller) = &caller {
        caller.begin_request(|| gate.identify(request.headers()));
        caller.may_stall.store(is_internal, Ordering::Relaxed);
        request.extensions_mut().insert(ConnectInfo(caller.address));
    }
    request.extensions_mut().insert(gate.clone());
    let response = match AssertUnwindSafe(next.run(request)).catch_unwind().await {
        Ok(response) => api_error::conform(response).await,
        Err(_) => ApiError::new(ErrorCode::Internal, "the node panicked on this request; see its log").into_response(),
    };
    let Some(caller) = caller else { return response };
    caller.end_request();
    if is_internal { response } else { gate.answers.cover(&caller.user(), response).await }
}
