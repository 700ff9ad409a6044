//! Requests to an Iceberg REST catalog: where they go, who they are from, and what a refusal means.

use std::collections::HashMap;
use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_retry::Backoff;
use holdfast_tables::error::{Result, internal};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::OnceCell;
use url::Url;

use super::auth::Authenticator;
use crate::metastore::breaker::Breaker;

const TIMEOUT: Duration = Duration::from_secs(10);
const BACKOFF: Backoff = Backoff::from_millis(400, 800);
const RETRIES: usize = 2;

pub type Query<'a> = &'a [(&'a str, &'a str)];

pub struct Reply {
    pub status: StatusCode,
    pub body: Bytes,
}

#[derive(Deserialize)]
struct Configuration {
    #[serde(default)]
    defaults: HashMap<String, String>,
    #[serde(default)]
    overrides: HashMap<String, String>,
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
    prefix: OnceCell<Vec<String>>,
}

impl Client {
    pub fn new(name: &str, base: Url, warehouse: Option<String>, authenticator: Authenticator) -> Result<Self> {
        let http = reqwest::Client::builder().timeout(TIMEOUT).build().map_err(internal)?;
        Ok(Self {
            name: name.to_owned(),
            http,
            base,
            warehouse,
            authenticator,
            asks_for_credentials: false,
            breaker: Breaker::new(name),
            prefix: OnceCell::new(),
        })
    }

    pub fn asking_for_credentials(self, asks_for_credentials: bool) -> Self {
        Self { asks_for_credentials, ..self }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// `None` if the catalog has no such thing. It is tried a few times.
    pub async fn get<T: DeserializeOwned>(&self, segments: &[&str], query: Query<'_>) -> Result<Option<T>> {
        self.breaker.run(self.keep_trying(segments, query)).await
    }

    /// One try, which gives up soon if the catalog has gone silent.
    pub async fn probe(&self, segments: &[&str], query: Query<'_>) -> Result<Reply> {
        self.breaker.run(self.call(Method::GET, segments, query, None)).await
    }

    async fn keep_trying<T: DeserializeOwned>(&self, segments: &[&str], query: Query<'_>) -> Result<Option<T>> {
        let mut pauses = BACKOFF.pauses().take(RETRIES);
        loop {
            let reply = self.call(Method::GET, segments, query, None).await;
            match (reply.and_then(|reply| self.decode(&reply)), pauses.next()) {
                (Err(_), Some(pause)) => tokio::time::sleep(pause).await,
                (answer, _) => return answer,
            }
        }
    }

    /// One try, to a route below the warehouse's prefix. After an error, the request may or may not have been carried out.
    pub async fn call(
        &self,
        method: Method,
        segments: &[&str],
        query: Query<'_>,
        json: Option<Bytes>,
    ) -> Result<Reply> {
        let prefix = self.prefix.get_or_try_init(|| self.ask_for_prefix()).await?;
        self.send(method, self.url(prefix.iter().map(String::as_str).chain(segments.iter().copied())), query, json)
            .await
    }

    /// The server says, once, under which prefix the warehouse's routes are.
    async fn ask_for_prefix(&self) -> Result<Vec<String>> {
        let query: Vec<_> = self.warehouse.iter().map(|warehouse| ("warehouse", warehouse.as_str())).collect();
        let found = self.decode(&self.send(Method::GET, self.url(["config"]), &query, None).await?)?;
        let Configuration { defaults, overrides } =
            found.ok_or_else(|| self.unavailable("it has no /v1/config for this warehouse"))?;
        let prefix = overrides.get("prefix").or(defaults.get("prefix"));
        let segments = prefix.into_iter().flat_map(|prefix| prefix.split('/')).filter(|segment| !segment.is_empty());
        Ok(segments.map(|segment| percent_encoding::percent_decode_str(segment).decode_utf8_lossy().into()).collect())
    }

    fn url<'a>(&self, segments: impl IntoIterator<Item = &'a str>) -> Url {
        let mut url = self.base.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().push("v1").extend(segments);
        url
    }

    async fn send(&self, method: Method, url: Url, query: Query<'_>, json: Option<Bytes>) -> Result<Reply> {
        let mut request = self.http.request(method, url).query(query);
        if self.asks_for_credentials {
            request = request.header("x-iceberg-access-delegation", "vended-credentials");
        }
        if let Some(json) = json {
            request = request.header(CONTENT_TYPE, "application/json").body(json);
        }
        let request = self.authenticator.sign(&self.http, request.build().map_err(internal)?).await;
        let request = request.map_err(|error| self.failure(error.code, error.message))?;
        let response = self.http.execute(request).await.map_err(|error| self.unavailable(error))?;
        let status = response.status();
        if matches!(status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) {
            self.authenticator.forget().await;
        }
        Ok(Reply { status, body: response.bytes().await.map_err(|error| self.unavailable(error))? })
    }

    fn decode<T: DeserializeOwned>(&self, reply: &Reply) -> Result<Option<T>> {
        match reply.status {
            // A name that the catalog finds malformed is not the name of one of its tables.
            StatusCode::NOT_FOUND | StatusCode::BAD_REQUEST => Ok(None),
            status @ (StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) => {
                let remedy = self.authenticator.remedy();
                Err(self.failure(ErrorCode::PermissionDenied, format!("it answered {status}; {remedy}")))
            }
            // The parser's own words would quote the answer, which may hold credentials.
            status if status.is_success() => serde_json::from_slice(&reply.body)
                .map_err(|error| self.unavailable(format!("its answer is malformed at column {}", error.column()))),
            status => Err(self.unavailable(format!("it answered {status}"))),
        }
    }

    pub fn unavailable(&self, reason: impl Display) -> QueryError {
        self.failure(ErrorCode::CatalogUnavailable, reason)
    }

    fn failure(&self, code: ErrorCode, reason: impl Display) -> QueryError {
        QueryError::new(code, format!("cannot use the Iceberg catalog {}: {reason}", self.name))
    }
}
