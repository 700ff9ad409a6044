//! The HTTP interface, over several coordinators.
//!
//! Every request in it may be repeated, and any coordinator answers for any query. So to survive a failover, a client
//! only has to send the same request to the next address.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use holdfast_net::ErrorBody;
use holdfast_protocol::{Column, ErrorCode, QueryError, QueryId, QueryState};
use holdfast_retry::Backoff;
use reqwest::header::{ACCEPT, HeaderMap, HeaderName, HeaderValue, RETRY_AFTER};
use reqwest::{Method, StatusCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};

const CLUSTER: &str = "holdfast-cluster";
/// A coordinator answers a request for a page within 5 seconds, so one that is silent for longer is likely frozen.
/// It doubles on every miss, for the request that really is slow.
const FIRST_TIMEOUT: Duration = Duration::from_secs(8);
/// With another coordinator to go to, a request that has taken this long makes the client ask whether this one is there
/// at all, and allow as long for that. It doubles too, in case they are all slow.
const FIRST_PROBE: Duration = Duration::from_millis(500);
/// An address that has never taken a connection is more likely mistyped than failing over.
const FIRST_CONNECTION_WITHIN: Duration = Duration::from_secs(15);
/// Between rounds in which every coordinator has failed.
const BACKOFF: Backoff = Backoff::steady(330);
const USER: HeaderName = HeaderName::from_static("holdfast-user");
const JSON: &str = "application/json";
const ARROW: &str = "application/vnd.apache.arrow.stream";

#[derive(Clone, Default, Serialize)]
pub struct Submission {
    pub sql: String,
    pub class: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub page_rows: Option<u32>,
    pub catalog: Option<String>,
    pub schema: Option<String>,
    pub time_zone: Option<String>,
    pub reuse: Option<bool>,
    #[serde(skip_serializing_if = "String::is_empty")]
    pub disabled_optimizations: String,
    pub limits: BTreeMap<String, String>,
}

#[derive(Deserialize)]
pub struct Status {
    pub state: QueryState,
    pub owner: Option<String>,
    pub columns: Option<Vec<Column>>,
    pub pages: u64,
    pub acknowledged: Option<u64>,
    pub error: Option<ErrorBody>,
    #[serde(default)]
    pub writes: bool,
    #[serde(default)]
    pub committing: bool,
    pub stats: Stats,
}

#[derive(Deserialize)]
pub struct Stats {
    pub tasks: u64,
    pub tasks_finished: u64,
    pub tasks_rerun: u64,
    #[serde(default)]
    pub recovery_attempts: u64,
    pub takeovers: u64,
    pub workers: Vec<String>,
}

#[derive(Deserialize)]
pub struct Page {
    pub columns: Vec<Column>,
    /// Kept as sent, so that no number loses a digit on its way through.
    pub rows: Vec<Vec<Box<RawValue>>>,
    pub last: bool,
}

/// A string without its quotes, any other value as its JSON, and `None` for NULL.
pub fn text(value: &RawValue) -> Option<Cow<'_, str>> {
    match value.get() {
        "null" => None,
        json if json.starts_with('"') && json.contains('\\') => Some(serde_json::from_str(json).unwrap_or(json.into())),
        json if json.starts_with('"') => Some(json[1..json.len() - 1].into()),
        json => Some(json.into()),
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {}{}", .0.code, .0.message, if .0.retryable { " (it may work if run again)" } else { "" })]
    Refused(ErrorBody),
    /// One request has failed, which says nothing of what becomes of its query.
    #[error("{}: {}", .0.code, .0.message)]
    Unavailable(ErrorBody),
    #[error("no answer from {urls}: {reason}")]
    Unreachable { urls: String, reason: String },
    #[error("the answer is not Holdfast's: {0}")]
    Malformed(String),
}

pub struct Api {
    http: reqwest::Client,
    /// Sent with every request.
    headers: HeaderMap,
    /// Those that `SET SESSION AUTHORIZATION` has put in their place.
    session_headers: RefCell<HeaderMap>,
    urls: Vec<String>,
    retry_for: Duration,
    current: Cell<usize>,
    has_connected: Cell<bool>,
    has_sent: Cell<bool>,
    /// The page that would continue the latest read, and the cluster that has served that read.
    next_page: RefCell<Option<(QueryId, u64, HeaderValue)>>,
}

struct Reply {
    status: StatusCode,
    retry_after: Option<Duration>,
    is_last_page: bool,
    cluster: Option<HeaderValue>,
    body: Vec<u8>,
}

impl Api {
    pub fn new(http: reqwest::Client, urls: Vec<String>, retry_for: Duration) -> Self {
        Self {
            http,
            headers: HeaderMap::new(),
            session_headers: RefCell::default(),
            urls,
            retry_for,
            current: Cell::new(0),
            has_connected: Cell::new(false),
            has_sent: Cell::new(false),
            next_page: RefCell::default(),
        }
    }

    pub fn acting_as(mut self, user: Option<HeaderValue>) -> Self {
        if let Some(user) = user {
            self.headers.insert(USER, user);
        }
        self
    }

    pub fn set_session_user(&self, user: Option<HeaderValue>) {
        self.session_headers.replace(user.map(|user| (USER, user)).into_iter().collect());
    }

    /// Whether any request can have reached a coordinator.
    pub fn has_sent(&self) -> bool {
        self.has_sent.get()
    }

    pub async fn submit(&self, id: &QueryId, submission: &Submission) -> Result<Status, Error> {
        self.call(Method::PUT, format!("queries/{id}"), Some(json!(submission))).await?.json()
    }

    pub async fn status(&self, id: &QueryId) -> Result<Status, Error> {
        self.call(Method::GET, format!("queries/{id}"), None).await?.json()
    }

    /// Waits for as long as the query takes.
    pub async fn page(&self, id: &QueryId, number: u64) -> Result<Page, Error> {
        self.page_as(JSON, id, number).await?.json()
    }

    /// The page as an Arrow stream, and whether it is the last.
    pub async fn arrow_page(&self, id: &QueryId, number: u64) -> Result<(Vec<u8>, bool), Error> {
        self.page_as(ARROW, id, number).await.map(|reply| (reply.body, reply.is_last_page))
    }

    async fn page_as(&self, media_type: &str, id: &QueryId, number: u64) -> Result<Reply, Error> {
        self.next_page.borrow_mut().take_if(|(read, next, _)| read != id || *next != number);
        loop {
            let reply = self.call_for(media_type, Method::GET, format!("queries/{id}/pages/{number}"), None).await?;
            if reply.status != StatusCode::ACCEPTED {
                self.next_page.replace(reply.cluster.clone().map(|cluster| (id.clone(), number + 1, cluster)));
                return Ok(reply);
            }
        }
    }

    /// The cluster that has served the latest read, if the request is about that query.
    fn serving(&self, path: &str) -> Option<HeaderValue> {
        let (id, _, cluster) = self.next_page.borrow().clone()?;
        path.starts_with(&format!("queries/{id}/")).then_some(cluster)
    }

    /// A restored cluster has another id, and may have put other rows into the pages of a query.
    fn check_continuity(&self, path: &str, reply: &Reply) -> Result<(), Error> {
        match (&*self.next_page.borrow(), &reply.cluster) {
            (Some((id, ..)), Some(now)) if self.serving(path).is_some_and(|earlier| earlier != now) => {
                let message = format!(
                    "the cluster was restored while this result was being read; \
                     `holdfast attach {id} --from-page 0` reads it again"
                );
                Err(Error::Refused((&QueryError::new(ErrorCode::OutputLost, message)).into()))
            }
            _ => Ok(()),
        }
    }

    pub async fn acknowledge(&self, id: &QueryId, page: u64) -> Result<(), Error> {
        self.call(Method::POST, format!("queries/{id}/ack"), Some(json!({ "page": page }))).await.map(drop)
    }

    pub async fn cancel(&self, id: &QueryId) -> Result<Status, Error> {
        self.call(Method::DELETE, format!("queries/{id}"), None).await?.json()
    }

    pub async fn notice(&self, seconds: f64) -> Result<(), Error> {
        self.call(Method::POST, "notice".into(), Some(json!({ "seconds": seconds }))).await.map(drop)
    }

    /// A coordinator that has closed its port may still be answering the request, so only silence counts.
    async fn falls_silent(&self, index: usize, patience: Duration) -> reqwest::Error {
        loop {
            tokio::time::sleep(patience).await;
            match self.http.get(format!("{}/v1/health", self.urls[index])).timeout(patience).send().await {
                Err(error) if error.is_timeout() => return error,
                Ok(_) | Err(_) => {}
            }
        }
    }

    async fn call(&self, method: Method, path: String, body: Option<Value>) -> Result<Reply, Error> {
        self.call_for(JSON, method, path, body).await
    }

    async fn call_for(
        &self,
        media_type: &str,
        method: Method,
        path: String,
        body: Option<Value>,
    ) -> Result<Reply, Error> {
        let (started, mut timeout, mut failures) = (Instant::now(), FIRST_TIMEOUT, 0);
        let (mut pauses, mut probe) = (BACKOFF.pauses(), FIRST_PROBE);
        // A coordinator that is frozen, or behind a gateway, may get to it after another has said no.
        let mut is_on_its_way = false;
        loop {
            let index = self.current.get();
            let request = self.http.request(method.clone(), format!("{}/v1/{path}", self.urls[index]));
            let request = request
                .headers(self.headers.clone())
                .headers(self.session_headers.borrow().clone())
                .header(ACCEPT, media_type);
            let request = body.iter().fold(request, |request, body| request.json(body));
            // A restored cluster must take no acknowledgement of its original's pages.
            let request = self.serving(&path).iter().fold(request, |request, it| request.header(CLUSTER, it));
            let outcome = tokio::select! {
                outcome = exchange(request.timeout(timeout)) => outcome,
                silence = self.falls_silent(index, probe), if self.urls.len() > 1 => {
                    is_on_its_way = true;
                    probe *= 2;
                    Err(silence)
                }
            };
            is_on_its_way |= outcome.as_ref().is_err_and(|error| !error.is_connect());
            self.has_sent.update(|has_sent| has_sent || is_on_its_way || outcome.is_ok());
            let (error, pause) = match outcome {
                Ok(reply) => {
                    self.has_connected.set(true);
                    self.check_continuity(&path, &reply)?;
                    if reply.status.is_success() {
                        return Ok(reply);
                    }
                    let error = match reply.error() {
                        Error::Refused(body) if is_on_its_way && method == Method::PUT => Error::Unavailable(body),
                        error => error,
                    };
                    if !matches!(reply.status.as_u16(), 429 | 502..=504) {
                        return Err(error);
                    }
                    is_on_its_way |= matches!(error, Error::Malformed(_));
                    (error, reply.retry_after)
                }
                Err(error) => {
                    if error.is_timeout() && !error.is_connect() {
                        self.has_connected.set(true);
                        timeout *= 2;
                    }
                    let reason = anyhow::Error::from(error).root_cause().to_string();
                    (Error::Unreachable { urls: self.urls.join(", "), reason }, None)
                }
            };
            self.current.set((index + 1) % self.urls.len());
            failures += 1;
            if failures % self.urls.len() == 0 {
                let retry_for =
                    if self.has_connected.get() { self.retry_for } else { self.retry_for.min(FIRST_CONNECTION_WITHIN) };
                if started.elapsed() >= retry_for {
                    return Err(error);
                }
                tokio::time::sleep(pause.unwrap_or_else(|| pauses.draw())).await;
            }
        }
    }
}

async fn exchange(request: reqwest::RequestBuilder) -> reqwest::Result<Reply> {
    let response = request.send().await?;
    let retry_after = response.headers().get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
    let (status, retry_after) = (response.status(), retry_after.map(Duration::from_secs));
    let is_last_page = response.headers().get("holdfast-last").is_some_and(|value| value == "true");
    let cluster = response.headers().get(CLUSTER).cloned();
    Ok(Reply { status, retry_after, is_last_page, cluster, body: response.bytes().await?.into() })
}

impl Reply {
    fn json<T: DeserializeOwned>(&self) -> Result<T, Error> {
        serde_json::from_slice(&self.body).map_err(|error| Error::Malformed(format!("{}, {error}", self.status)))
    }

    fn error(&self) -> Error {
        #[derive(Deserialize)]
        struct Body {
            error: ErrorBody,
        }
        match self.json() {
            Ok(Body { error }) if self.status.is_server_error() || self.status == StatusCode::TOO_MANY_REQUESTS => {
                Error::Unavailable(error)
            }
            Ok(Body { error }) => Error::Refused(error),
            Err(malformed) => malformed,
        }
    }
}
