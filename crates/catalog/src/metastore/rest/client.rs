//! Requests to an Iceberg REST catalog: where they go, who they are from, and what an answer proves.
//!
//! A gateway may answer in the catalog's place, with any status. So an error is the catalog's own only if it has the body
//! that the protocol gives errors.

use std::collections::HashMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use chrono::DateTime;
use holdfast_commit::{Answer, KeyClock, Unsettled};
use holdfast_metastore::breaker::Breaker;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_retry::Backoff;
use holdfast_tables::error::{Result, internal, unsupported};
use jiff::{Span, SpanRelativeTo};
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::header::{CONTENT_TYPE, DATE, LOCATION};
use reqwest::redirect::Policy;
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::OnceCell;
use url::Url;

use super::auth::Authenticator;
use super::lookup::Features;
use super::place::levels_of;

pub const TIMEOUT: Duration = Duration::from_secs(10);
pub const BACKOFF: Backoff = Backoff::from_millis(400, 800);
pub const RETRIES: usize = 2;
const MOST_REDIRECTS: usize = 5;
/// Iceberg's servers decode a segment as they would a form, in which `+` is a space.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
/// Iceberg's status for a token that has expired.
const TOKEN_EXPIRED: u16 = 419;

pub type Query<'a> = &'a [(&'a str, &'a str)];

/// One that changes the catalog.
pub struct Request {
    pub method: Method,
    pub route: Vec<String>,
    pub query: Query<'static>,
    pub body: Option<Value>,
    /// Its idempotency key. Without one it gets a new one, if the catalog has those.
    pub key: Option<String>,
}

pub struct Reply {
    pub status: StatusCode,
    pub body: Bytes,
    /// The server's time, since 1970.
    date: Option<Duration>,
}

#[derive(Deserialize)]
pub struct OwnError {
    message: Option<String>,
    #[serde(rename = "type")]
    kind: String,
}

#[derive(Deserialize)]
struct Configuration {
    defaults: Option<HashMap<String, String>>,
    overrides: Option<HashMap<String, String>>,
    endpoints: Option<Vec<String>>,
    #[serde(rename = "idempotency-key-lifetime")]
    key_lifetime: Option<String>,
}

#[derive(Clone)]
struct Routes {
    prefix: Vec<String>,
    /// `None` if the server does not list its routes.
    has_views: Option<bool>,
    is_seaweed: bool,
    /// What the server asks for between the levels of a namespace in a path, as it is to be sent.
    level_separator: Option<String>,
    /// For how long the server keeps an idempotency key. `None` if it announces no keys.
    key_lifetime: Option<Duration>,
}

impl Request {
    pub fn post(route: &[&str], body: Value) -> Self {
        Self { method: Method::POST, body: Some(body), ..Self::delete(route) }
    }

    pub fn delete(route: &[&str]) -> Self {
        Self {
            method: Method::DELETE,
            route: route.iter().map(ToString::to_string).collect(),
            query: &[],
            body: None,
            key: None,
        }
    }
}

impl Reply {
    pub fn own_error(&self) -> Option<OwnError> {
        #[derive(Deserialize)]
        struct Body {
            error: OwnError,
        }
        serde_json::from_slice(&self.body).ok().map(|body: Body| body.error)
    }
}

impl OwnError {
    /// Whether its type has one of these words.
    pub fn is_of_type(&self, words: &[&str]) -> bool {
        has_any(&self.kind, words)
    }

    /// Whether its type or its message has one of these words.
    pub fn mentions(&self, words: &[&str]) -> bool {
        self.is_of_type(words) || self.message.as_ref().is_some_and(|message| has_any(message, words))
    }

    /// Whether it is about the request's idempotency key, and not about the request. The protocol names no such errors.
    fn is_about_key(&self) -> bool {
        self.is_of_type(&["Idempoten", "InProgress"])
    }

    /// Whether the request was turned away unread. AWS throttles with a 400, and a warehouse's prefix can change.
    pub fn is_transient(&self) -> bool {
        self.is_of_type(&["Throttl", "TooManyRequests", "SlowDown", "NoSuchWarehouse"])
    }
}

fn escape(segment: &str) -> String {
    utf8_percent_encode(segment, ESCAPED).to_string()
}

/// Reads a duration of ISO 8601, such as `PT30M`.
fn parse_duration(text: &str) -> Option<Duration> {
    text.parse::<Span>().ok()?.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?.try_into().ok()
}

/// Servers spell `NoSuchTable` also as `no_such_table`.
fn has_any(text: &str, words: &[&str]) -> bool {
    let text = text.replace(['_', ' '], "").to_lowercase();
    words.iter().any(|word| text.contains(&word.to_lowercase()))
}

pub struct Client {
    /// The catalog's, for errors.
    name: String,
    http: reqwest::Client,
    base: Url,
    warehouse: Option<String>,
    authenticator: Authenticator,
    asks_for_credentials: bool,
    breaker: Breaker,
    /// Replaced by an empty cell when they may have changed.
    routes: Mutex<Arc<OnceCell<Routes>>>,
    pub(super) features: Features,
}

impl Client {
    pub fn new(name: &str, base: Url, warehouse: Option<String>, authenticator: Authenticator) -> Result<Self> {
        let http = reqwest::Client::builder().timeout(TIMEOUT).redirect(Policy::none()).build().map_err(internal)?;
        Ok(Self {
            name: name.to_owned(),
            http,
            base,
            warehouse,
            authenticator,
            asks_for_credentials: false,
            breaker: Breaker::new(name),
            routes: Mutex::default(),
            features: Features::default(),
        })
    }

    pub fn asking_for_credentials(self, asks_for_credentials: bool) -> Self {
        Self { asks_for_credentials, ..self }
    }

    pub fn signs_in(&self) -> bool {
        !matches!(self.authenticator, Authenticator::Anonymous)
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// How long a call may take before that is unusual for this catalog.
    pub fn patience(&self) -> Duration {
        self.breaker.patience()
    }

    /// `None` unless the server may be SeaweedFS. Empty for its default bucket.
    pub async fn seaweed_bucket(&self) -> Result<Option<String>> {
        let routes = self.routes().await?;
        Ok(routes.is_seaweed.then(|| routes.prefix.concat()))
    }

    /// The same for each catalog that reaches the same tables in the same way.
    pub fn address(&self) -> String {
        format!("{} {}", self.base, self.warehouse.as_deref().unwrap_or_default())
    }

    /// `None` if the server does not list its routes.
    pub async fn announces_views(&self) -> Result<Option<bool>> {
        Ok(self.breaker.run(self.routes()).await?.has_views)
    }

    /// A new idempotency key, if the server has those. The protocol asks for a UUIDv7, whose time decides nothing here.
    pub async fn new_key(&self) -> Result<Option<String>> {
        let millis = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let key = uuid::Builder::from_unix_timestamp_millis(millis, &rand::random()).into_uuid();
        Ok(self.routes().await?.key_lifetime.map(|_| key.to_string()))
    }

    /// Asks anew, since the server may have been replaced by one without keys.
    pub async fn key_clock(&self) -> Result<Option<KeyClock>> {
        if self.routes().await?.key_lifetime.is_none() {
            return Ok(None);
        }
        let (routes, date) = self.breaker.run(self.ask_for_routes()).await?;
        Ok(date.zip(routes.key_lifetime).map(|(now, lifetime)| KeyClock { now, lifetime }))
    }

    pub async fn finds_malformed(&self, segments: &[&str]) -> Result<bool> {
        let is_malformed = |reply: &Reply| {
            Ok(reply.status == StatusCode::BAD_REQUEST
                && reply.own_error().is_some_and(|it| it.is_of_type(&["BadRequest"])))
        };
        self.keep_trying(segments, &[], is_malformed).await
    }

    /// Sends a GET until `decode` takes its reply, a few times at most.
    pub async fn keep_trying<T>(
        &self,
        segments: &[&str],
        query: Query<'_>,
        decode: impl Fn(&Reply) -> Result<T>,
    ) -> Result<T> {
        let tries = async {
            let mut pauses = BACKOFF.pauses().take(RETRIES);
            loop {
                let one_try = async {
                    let reply = self.read(segments, query).await?;
                    decode(&reply).inspect_err(|_| self.doubt_routes(&reply))
                };
                match (one_try.await, pauses.next()) {
                    (Err(_), Some(pause)) if self.breaker.may_retry() => tokio::time::sleep(pause).await,
                    (answer, _) => return answer,
                }
            }
        };
        self.breaker.run(tries).await
    }

    /// After a reply that could not be used. A warehouse that is registered anew may get another prefix.
    fn doubt_routes(&self, reply: &Reply) {
        if matches!(reply.status.as_u16(), 400 | 404) {
            *self.routes.lock() = Arc::default();
        }
    }

    /// Like [`Self::change`], for a request that may be repeated freely. Any answer but a success is an error.
    pub async fn demand(&self, request: &Request) -> Result<Bytes> {
        self.change(request).await?.map_err(|answer| match answer {
            Answer::Refused(error) | Answer::Barred(error) | Answer::Busy(error) | Answer::Broke(error) => error,
            _ => self.unavailable("another writer came first"),
        })
    }

    /// Sends a request once, and returns the body of a success, or else how it was turned down. After an error, the
    /// request may have been carried out, or may yet be.
    pub async fn change(&self, Request { method, route, query, body, key }: &Request) -> Result<Result<Bytes, Answer>> {
        let (route, body) = (Vec::from_iter(route.iter().map(String::as_str)), body.as_ref().map(Value::to_string));
        let sent = async {
            let key = if key.is_some() { key.clone() } else { self.new_key().await? };
            self.call(method.clone(), &route, query, body.map(Bytes::from), key.as_deref()).await
        };
        let reply = match sent.await {
            Ok(reply) => reply,
            Err(Unsettled::NotSent(error) | Unsettled::NeverSent(error)) => return Ok(Err(Answer::Busy(error))),
            Err(Unsettled::InDoubt(error)) => return Err(error),
        };
        let (status, error) = (reply.status, reply.own_error());
        let why = error.as_ref().and_then(|it| it.message.as_deref()).unwrap_or("it gave no reason");
        let message = format!("the Iceberg catalog {} answered {status}: {why:.500}", self.name);
        let with = |code| QueryError::new(code, message.clone());
        Ok(Err(match (status.as_u16(), error.as_ref().map(|it| it.kind.as_str())) {
            (200..300, _) => return Ok(Ok(reply.body)),
            // The protocol has a 500 for it, but not every server.
            (400..500, Some(kind)) if kind.contains("StateUnknown") => {
                Answer::Broke(with(ErrorCode::CatalogUnavailable))
            }
            // The server is still at an earlier copy with this key, or holds the key for one that it takes to differ.
            (409 | 422 | 425, _) if error.as_ref().is_some_and(OwnError::is_about_key) => {
                return Err(with(ErrorCode::CatalogUnavailable));
            }
            (400 | 404, _) if error.as_ref().is_some_and(OwnError::is_transient) => {
                self.doubt_routes(&reply);
                Answer::Busy(with(ErrorCode::CatalogUnavailable))
            }
            (401 | TOKEN_EXPIRED | 429, Some(_)) => Answer::Busy(with(ErrorCode::CatalogUnavailable)),
            (403, Some(_)) => Answer::Refused(with(ErrorCode::PermissionDenied)),
            (403, None) => Answer::Barred(with(ErrorCode::PermissionDenied)),
            (405 | 413, None) => Answer::Barred(unsupported(message)),
            (409, Some(kind)) if kind.contains("Commit") => Answer::Overtaken,
            (409, Some(kind)) if kind.contains("NotEmpty") => Answer::Refused(with(ErrorCode::SchemaNotEmpty)),
            (409, Some(_)) => Answer::Refused(with(ErrorCode::AlreadyExists)),
            (404, Some("NoSuchTableException" | "NoSuchViewException")) => {
                Answer::Refused(with(ErrorCode::TableNotFound))
            }
            (404, Some("NoSuchNamespaceException")) => Answer::Refused(with(ErrorCode::SchemaNotFound)),
            (400..=407 | 410..=499 | 501, Some(_)) => Answer::Refused(unsupported(message)),
            (500, Some(_)) => Answer::Broke(with(ErrorCode::CatalogUnavailable)),
            _ => return Err(self.unavailable(format!("it answered {status}"))),
        }))
    }

    async fn read(&self, segments: &[&str], query: Query<'_>) -> Result<Reply> {
        self.call(Method::GET, segments, query, None, None).await.map_err(Unsettled::into_error)
    }

    /// To a route below the warehouse's prefix.
    async fn call(
        &self,
        method: Method,
        segments: &[&str],
        query: Query<'_>,
        json: Option<Bytes>,
        key: Option<&str>,
    ) -> Result<Reply, Unsettled> {
        let routes = self.routes().await?;
        let mut path = Vec::from_iter(segments.iter().map(|it| escape(it)));
        if let (["namespaces", namespace, ..], Some(separator)) = (segments, &routes.level_separator) {
            path[1] = itertools::join(levels_of(namespace).into_iter().map(escape), separator);
        }
        self.send(method, self.url(routes.prefix.iter().map(|it| escape(it)).chain(path), query), json, key).await
    }

    /// The server says under which prefix the warehouse's routes are.
    async fn routes(&self) -> Result<Routes> {
        let cell = self.routes.lock().clone();
        cell.get_or_try_init(async || Ok(self.ask_for_routes().await?.0)).await.cloned()
    }

    /// Also returns the server's time.
    async fn ask_for_routes(&self) -> Result<(Routes, Option<Duration>)> {
        let query: Vec<_> = self.warehouse.iter().map(|warehouse| ("warehouse", warehouse.as_str())).collect();
        let reply = self
            .send(Method::GET, self.url([escape("config")], &query), None, None)
            .await
            .map_err(Unsettled::into_error)?;
        let lacks_it = || self.unavailable("it has no /v1/config for this warehouse");
        if matches!(reply.status.as_u16(), 400 | 404) {
            return Err(lacks_it());
        }
        let Configuration { defaults, overrides, endpoints, key_lifetime } = self.decode(&reply)?;
        if defaults.is_none() && overrides.is_none() && endpoints.is_none() {
            return Err(lacks_it());
        }
        let (defaults, overrides) = (defaults.unwrap_or_default(), overrides.unwrap_or_default());
        let prefix = overrides.get("prefix").or(defaults.get("prefix"));
        let segments = prefix.into_iter().flat_map(|prefix| prefix.split('/')).filter(|it| !it.is_empty());
        let prefix = segments.map(|it| percent_encoding::percent_decode_str(it).decode_utf8_lossy().into());
        // It does not say its name. It lists no endpoints, and only echoes the bucket that was asked for, if any.
        let echoed = overrides.get("prefix").map(|bucket| format!("s3://{bucket}"));
        let is_seaweed = echoed.as_ref() == defaults.get("warehouse") && (echoed.is_some() || endpoints.is_none());
        let has_views = endpoints.filter(|all| !all.is_empty()).map(|all| all.iter().any(|it| it.contains("/views")));
        let level_separator = overrides.get("namespace-separator").or(defaults.get("namespace-separator")).cloned();
        let key_lifetime = key_lifetime.as_deref().and_then(parse_duration);
        Ok((Routes { prefix: prefix.collect(), has_views, is_seaweed, level_separator, key_lifetime }, reply.date))
    }

    fn url(&self, escaped: impl IntoIterator<Item = String>, query: Query<'_>) -> Url {
        let (mut url, base) = (self.base.clone(), self.base.path().trim_end_matches('/'));
        url.set_path(&format!("{base}/v1/{}", itertools::join(escaped, "/")));
        if !query.is_empty() {
            url.query_pairs_mut().extend_pairs(query);
        }
        url
    }

    /// The library would follow a 301 or a 302 with a GET, whatever the request was. Only the catalog's own server is
    /// told who we are.
    async fn send(
        &self,
        method: Method,
        mut url: Url,
        json: Option<Bytes>,
        key: Option<&str>,
    ) -> Result<Reply, Unsettled> {
        for _ in 0..=MOST_REDIRECTS {
            let mut request = self.http.request(method.clone(), url.clone());
            if self.asks_for_credentials {
                request = request.header("x-iceberg-access-delegation", "vended-credentials");
            }
            if let Some(key) = key {
                request = request.header("idempotency-key", key);
            }
            if let Some(json) = json.clone() {
                request = request.header(CONTENT_TYPE, "application/json").body(json);
            }
            let mut request = request.build().map_err(internal)?;
            if url.origin() == self.base.origin() {
                request = self
                    .authenticator
                    .sign(request)
                    .await
                    .map_err(|it| self.failure(it.code, it.message).of_credentials())?;
            }
            let response = self.http.execute(request).await.map_err(|error| match error.is_connect() {
                true => Unsettled::NotSent(self.unavailable(error)),
                false => Unsettled::InDoubt(self.unavailable(error)),
            })?;
            let status = response.status();
            if matches!(status.as_u16(), 401 | 403 | TOKEN_EXPIRED) {
                self.authenticator.forget().await;
            }
            let is_moved = matches!(status.as_u16(), 301 | 302 | 307 | 308) || (status == 303 && method == Method::GET);
            match response.headers().get(LOCATION).and_then(|to| url.join(to.to_str().ok()?).ok()) {
                Some(to) if is_moved => url = to,
                _ => {
                    let date = response
                        .headers()
                        .get(DATE)
                        .and_then(|it| DateTime::parse_from_rfc2822(it.to_str().ok()?).ok());
                    let date = date.and_then(|it| it.timestamp().try_into().ok()).map(Duration::from_secs);
                    let body = response.bytes().await.map_err(|it| Unsettled::InDoubt(self.unavailable(it)))?;
                    return Ok(Reply { status, body, date });
                }
            }
        }
        Err(Unsettled::InDoubt(self.unavailable("it redirects in a circle")))
    }

    /// The body of a success. Any other reply is an error.
    pub fn decode<T: DeserializeOwned>(&self, reply: &Reply) -> Result<T> {
        let status = reply.status;
        if status.is_success() {
            // The parser's own words would quote the answer, which may hold credentials.
            return serde_json::from_slice(&reply.body)
                .map_err(|error| self.unavailable(format!("its answer is malformed at column {}", error.column())));
        }
        let denial = || {
            let remedy = self.authenticator.remedy(&self.name);
            self.failure(ErrorCode::PermissionDenied, format!("it answered {status}; {remedy}"))
        };
        Err(match (status.as_u16(), reply.own_error()) {
            (403, Some(error)) if !error.is_of_type(&["Signature", "Token", "UnrecognizedClient"]) => denial(),
            (401 | 403, _) => denial().of_credentials(),
            (_, Some(error)) => self.unavailable(format!("it answered {status}, {:.100}", error.kind)),
            (_, None) => self.unavailable(format!("it answered {status}")),
        })
    }

    pub fn unavailable(&self, reason: impl Display) -> QueryError {
        self.failure(ErrorCode::CatalogUnavailable, reason)
    }

    fn failure(&self, code: ErrorCode, reason: impl Display) -> QueryError {
        QueryError::new(code, format!("cannot use the Iceberg catalog {}: {reason}", self.name))
    }
}
