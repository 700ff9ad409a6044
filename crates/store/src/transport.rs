//! How requests reach any cloud, and how long they persist with a service that is slow, throttling or down.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::TryStreamExt;
use http::StatusCode;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::{BackoffConfig, ClientOptions, RetryConfig};

use crate::answers::Question;
use crate::hedge::{Certainty, Hedge, Hedging};
use crate::refusal::retry_if_passing;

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
    let (upload_bytes_per_s, hedges) = (SLOW_UPLOAD_BYTES_PER_SECOND.into(), Hedges::default());
    Ok(HttpClient::new(Clients { reads, writes, upload_bytes_per_s, hedges }))
}

#[derive(Debug)]
struct Clients {
    reads: HttpClient,
    writes: HttpClient,
    /// A write that is slower is given up.
    upload_bytes_per_s: AtomicU64,
    hedges: Hedges,
}

/// Each kind of request has a usual time of its own.
#[derive(Debug, Default)]
struct Hedges {
    reads: Hedge,
    listings: Hedge,
    writes: Hedge,
}

#[async_trait]
impl HttpService for Clients {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let question = Question::of(&request);
        let hedge = match (Hedging::current(), question) {
            (Hedging::Off, _) => None,
            (_, Some(Question::Read | Question::Head)) => Some(&self.hedges.reads),
            (_, Some(Question::Listing)) => Some(&self.hedges.listings),
            (Hedging::Writes, _) if !request.method().is_safe() => Some(&self.hedges.writes),
            _ => None,
        };
        match hedge {
            Some(hedge) => hedge.run(request.body().content_length(), || self.ask(question, request.clone())).await,
            None => self.ask(question, request).await.1,
        }
    }
}

impl Clients {
    /// Sends one copy of a request, and checks its answer.
    async fn ask(
        &self,
        question: Option<Question>,
        request: HttpRequest,
    ) -> (Certainty, Result<HttpResponse, HttpError>) {
        let answer = async {
            let (certainty, answer) =
                if request.method().is_safe() { self.read(request).await? } else { self.write(request).await? };
            match question {
                Some(question) => Ok((certainty, question.check(answer).await?)),
                None => Ok((certainty, answer)),
            }
        };
        answer.await.map_or_else(|error| (Certainty::InDoubt, Err(error)), |(certainty, it)| (certainty, Ok(it)))
    }

    async fn read(&self, request: HttpRequest) -> Result<(Certainty, HttpResponse), HttpError> {
        let answer = retry_if_passing(self.reads.execute(request).await?).await?;
        let will_pass = answer.status().is_server_error() || answer.status() == StatusCode::TOO_MANY_REQUESTS;
        Ok((if will_pass { Certainty::InDoubt } else { Certainty::Final }, answer))
    }

    async fn write(&self, request: HttpRequest) -> Result<(Certainty, HttpResponse), HttpError> {
        let (bytes, started) = (request.body().content_length() as u64, Instant::now());
        let sending = Duration::from_millis(bytes * 1000 / self.upload_bytes_per_s.load(Relaxed));
        let answer = tokio::time::timeout(LONGEST_SILENCE + sending, self.writes.execute(request)).await;
        if bytes >= TELLING_BYTES {
            let rate = bytes * 1000 / (started.elapsed().as_millis() as u64 + 1) / PATIENCE;
            self.upload_bytes_per_s
                .store(rate.clamp(SLOWEST_UPLOAD_BYTES_PER_SECOND, SLOW_UPLOAD_BYTES_PER_SECOND), Relaxed);
        }
        let (certainty, answer) = with_whole_body(answer.map_err(timed_out)??).await?;
        Ok((certainty, retry_if_passing(answer).await?))
    }
}

/// Reads the answer to a write, whose client has no time-out of its own.
async fn with_whole_body(answer: HttpResponse) -> Result<(Certainty, HttpResponse), HttpError> {
    let (head, body) = answer.into_parts();
    let (mut chunks, mut whole) = (body.bytes_stream(), Vec::new());
    while let Some(chunk) =
        tokio::time::timeout(LONGEST_PAUSE_IN_ANSWER, chunks.try_next()).await.map_err(timed_out)??
    {
        whole.extend_from_slice(&chunk);
    }
    Ok((certainty_of_write(head.status, &whole), HttpResponse::from_parts(head, whole.into())))
}

/// A create that finds its object there is final, whether that is its own twin's or another writer's. But S3's 409 says
/// only that another request was under way, and a refusal without the service's error code may be a gateway's.
fn certainty_of_write(status: StatusCode, body: &[u8]) -> Certainty {
    let says = |text| String::from_utf8_lossy(body).contains(text);
    match status {
        StatusCode::PRECONDITION_FAILED => Certainty::Final,
        StatusCode::CONFLICT if says("<Code>BlobAlreadyExists") => Certainty::Final,
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN if says("<Code>") => Certainty::Refused,
        status if status.is_success() => Certainty::Final,
        _ => Certainty::InDoubt,
    }
}

fn timed_out(elapsed: tokio::time::error::Elapsed) -> HttpError {
    HttpError::new(HttpErrorKind::Timeout, elapsed)
}
