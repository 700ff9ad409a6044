//! How requests reach any cloud, and how long they persist with a service that is slow, throttling or down.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::TryStreamExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::{BackoffConfig, ClientOptions, RetryConfig};

use crate::answers::Question;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// An object may be large, so a request is limited by how long the service says nothing, not by its duration.
const LONGEST_SILENCE: Duration = Duration::from_secs(7);
/// While a service joins the parts of an upload, it keeps its answer alive with a space about every ten seconds.
const LONGEST_PAUSE_IN_ANSWER: Duration = Duration::from_secs(30);
/// The service is silent while a body is being sent, so a write is also given the time that its body takes at this rate.
const SLOW_UPLOAD_BYTES_PER_SECOND: u64 = 128_000;
/// If writes have lately been nearly as slow, they get this many times as long as those took. Otherwise, on a store that
/// is short of bandwidth, all of it would go to writes that are given up.
const PATIENCE: u64 = 4;
const SLOWEST_UPLOAD_BYTES_PER_SECOND: u64 = 4000;
/// The time of a shorter body says nothing of the bandwidth.
const TELLING_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug)]
pub struct Transport {
    retry_for: Duration,
    shared: Option<Arc<OnceLock<HttpClient>>>,
}

impl Transport {
    pub fn new(retry_for: Duration) -> Self {
        Self { retry_for, shared: None }
    }

    /// All the stores that are opened on it, or on its clones, use one pool of connections.
    pub fn shared(retry_for: Duration) -> Self {
        Self { retry_for, shared: Some(Arc::default()) }
    }

    pub(crate) fn retry(&self) -> RetryConfig {
        let backoff =
            BackoffConfig { init_backoff: Duration::from_millis(25), max_backoff: Duration::from_secs(2), base: 3. };
        RetryConfig { backoff, max_retries: 100, retry_timeout: self.retry_for }
    }
}

/// Whoever names an http:// endpoint has already chosen to do without TLS.
pub fn is_plain_http(endpoint: Option<String>) -> bool {
    endpoint.is_some_and(|url| url.starts_with("http://"))
}

impl HttpConnector for Transport {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let Some(shared) = &self.shared else { return client(options.clone()) };
        if let Some(client) = shared.get() {
            return Ok(client.clone());
        }
        // Each store's endpoint says whether it has TLS.
        let client = client(options.clone().with_allow_http(true))?;
        Ok(shared.get_or_init(|| client).clone())
    }
}

fn client(options: ClientOptions) -> object_store::Result<HttpClient> {
    let options = options.with_connect_timeout(CONNECT_TIMEOUT).with_timeout_disabled();
    let reads = ReqwestConnector::default().connect(&options.clone().with_read_timeout(LONGEST_SILENCE))?;
    let writes = ReqwestConnector::default().connect(&options.with_read_timeout_disabled())?;
    Ok(HttpClient::new(Clients { reads, writes, upload_bytes_per_s: SLOW_UPLOAD_BYTES_PER_SECOND.into() }))
}

#[derive(Debug)]
struct Clients {
    reads: HttpClient,
    writes: HttpClient,
    /// A write that is slower is given up.
    upload_bytes_per_s: AtomicU64,
}

#[async_trait]
impl HttpService for Clients {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        match Question::of(&request) {
            Some(question) => question.check(self.send(request).await?).await,
            None => self.send(request).await,
        }
    }
}

impl Clients {
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method().is_safe() {
            return self.reads.execute(request).await;
        }
        let (bytes, started) = (request.body().content_length() as u64, Instant::now());
        let sending = Duration::from_millis(bytes * 1000 / self.upload_bytes_per_s.load(Relaxed));
        let answer = tokio::time::timeout(LONGEST_SILENCE + sending, self.writes.execute(request)).await;
        if bytes >= TELLING_BYTES {
            let rate = bytes * 1000 / (started.elapsed().as_millis() as u64 + 1) / PATIENCE;
            self.upload_bytes_per_s
                .store(rate.clamp(SLOWEST_UPLOAD_BYTES_PER_SECOND, SLOW_UPLOAD_BYTES_PER_SECOND), Relaxed);
        }
        with_whole_body(answer.map_err(timed_out)??).await
    }
}

/// Reads the answer to a write, whose client has no time-out of its own.
async fn with_whole_body(answer: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (head, body) = answer.into_parts();
    let (mut chunks, mut whole) = (body.bytes_stream(), Vec::new());
    while let Some(chunk) =
        tokio::time::timeout(LONGEST_PAUSE_IN_ANSWER, chunks.try_next()).await.map_err(timed_out)??
    {
        whole.extend_from_slice(&chunk);
    }
    Ok(HttpResponse::from_parts(head, whole.into()))
}

fn timed_out(elapsed: tokio::time::error::Elapsed) -> HttpError {
    HttpError::new(HttpErrorKind::Timeout, elapsed)
}
