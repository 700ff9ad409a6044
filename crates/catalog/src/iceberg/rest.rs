//! The read-only part of Iceberg's REST catalog protocol.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_retry::Backoff;
use holdfast_tables::error::{Result, internal, unsupported};
use reqwest::{Client, RequestBuilder, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use tokio::sync::{Mutex, OnceCell};
use url::Url;

use crate::DEFAULT_SCHEMA;

/// A bearer token.
const TOKEN_VARIABLE: &str = "ICEBERG_TOKEN";
/// `client_id:secret`, to be exchanged for tokens.
const CREDENTIAL_VARIABLE: &str = "ICEBERG_CREDENTIAL";

const TIMEOUT: Duration = Duration::from_secs(10);
const BACKOFF: Backoff = Backoff::from_millis(400, 800);
const RETRIES: usize = 2;
/// Joins the levels of a namespace within one segment of a path.
const LEVEL_SEPARATOR: &str = "\u{1f}";

type Namespace = Vec<String>;

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct LoadedTable {
    pub metadata_location: String,
    pub metadata: Box<RawValue>,
}

impl LoadedTable {
    /// The table's folder, going by the usual `FOLDER/metadata/FILE`, or else the folder of its metadata file. The
    /// metadata itself may be megabytes, and is parsed only when it has changed.
    pub fn location(&self) -> Option<holdfast_store::Address> {
        let (folder, _) = self.metadata_location.rsplit_once('/')?;
        holdfast_store::Address::parse(folder.strip_suffix("/metadata").unwrap_or(folder)).ok()
    }
}

#[derive(Deserialize)]
struct Configuration {
    #[serde(default)]
    defaults: HashMap<String, String>,
    #[serde(default)]
    overrides: HashMap<String, String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Page<T> {
    #[serde(alias = "namespaces", alias = "identifiers")]
    items: Option<Vec<T>>,
    next_page_token: Option<String>,
}

#[derive(Deserialize)]
struct Identifier {
    name: String,
}

#[derive(Deserialize)]
struct Grant {
    access_token: String,
    expires_in: Option<u64>,
}

pub struct RestCatalog {
    client: Client,
    base: Url,
    warehouse: Option<String>,
    /// If set, it is the default schema, and its tables are the only ones.
    namespace: Option<Namespace>,
    prefix: OnceCell<Vec<String>>,
    /// With the time at which to renew it.
    grant: Mutex<Option<(String, Instant)>>,
}

impl std::fmt::Debug for RestCatalog {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "RestCatalog({})", self.base.authority().rsplit('@').next().unwrap_or_default())
    }
}

impl RestCatalog {
    /// `url` may carry `warehouse` and `namespace` in its query.
    pub fn new(url: &str) -> Result<Self> {
        let mut base =
            Url::parse(url).map_err(|error| unsupported(format!("the catalog's URL is malformed: {error}")))?;
        let mut options: HashMap<String, String> = base.query_pairs().into_owned().collect();
        let (warehouse, namespace) = (options.remove("warehouse"), options.remove("namespace").as_deref().map(levels));
        if let Some(unknown) = options.keys().next() {
            return Err(unsupported(format!("the catalog's URL takes warehouse and namespace, not {unknown}")));
        }
        base.set_query(None);
        let client = Client::builder().timeout(TIMEOUT).build().map_err(internal)?;
        Ok(Self { client, base, warehouse, namespace, prefix: OnceCell::new(), grant: Mutex::new(None) })
    }

    pub async fn schemas(&self) -> Result<Vec<String>> {
        if self.namespace.is_some() {
            return Ok(vec![DEFAULT_SCHEMA.to_owned()]);
        }
        Ok(self.list::<Namespace>(&["namespaces"]).await?.iter().map(|levels| levels.join(".")).collect())
    }

    pub async fn table_names(&self, schema: &str) -> Result<Vec<String>> {
        let Some(namespace) = self.namespace_of(schema) else { return Ok(Vec::new()) };
        let tables: Vec<Identifier> = self.list(&["namespaces", &namespace, "tables"]).await?;
        Ok(tables.into_iter().map(|table| table.name).collect())
    }

    pub async fn load_table(&self, schema: &str, name: &str) -> Result<Option<LoadedTable>> {
        let Some(namespace) = self.namespace_of(schema).filter(|_| is_plain(name)) else { return Ok(None) };
        self.get(self.route(&["namespaces", &namespace, "tables", name]).await?, &[]).await
    }

    /// As a segment of a path. It depends on the two names alone, never on which tables exist.
    fn namespace_of(&self, schema: &str) -> Option<String> {
        let namespace = match &self.namespace {
            Some(only) if schema == DEFAULT_SCHEMA || *only == levels(schema) => only.clone(),
            Some(_) => return None,
            None => levels(schema),
        };
        namespace.iter().all(|level| is_plain(level)).then(|| namespace.join(LEVEL_SEPARATOR))
    }

    async fn list<T: DeserializeOwned>(&self, segments: &[&str]) -> Result<Vec<T>> {
        let (url, mut items, mut query) = (self.route(segments).await?, Vec::new(), Vec::new());
        while let Some(page) = self.get::<Page<T>>(url.clone(), &query).await? {
            items.extend(page.items.into_iter().flatten());
            let Some(token) = page.next_page_token.filter(|token| !token.is_empty()) else { break };
            query = vec![("pageToken", token)];
        }
        Ok(items)
    }

    /// The server says, once, under which prefix the warehouse's routes are.
    async fn route(&self, segments: &[&str]) -> Result<Url> {
        let configure = async || {
            let query: Vec<_> = self.warehouse.iter().map(|warehouse| ("warehouse", warehouse.clone())).collect();
            let found: Option<Configuration> = self.get(self.url(["config"]), &query).await?;
            let Configuration { defaults, overrides } =
                found.ok_or_else(|| unavailable("it has no /v1/config for this warehouse"))?;
            let prefix = overrides.get("prefix").or(defaults.get("prefix"));
            let segments =
                prefix.into_iter().flat_map(|prefix| prefix.split('/')).filter(|segment| !segment.is_empty());
            Ok(segments
                .map(|segment| percent_encoding::percent_decode_str(segment).decode_utf8_lossy().into())
                .collect())
        };
        let prefix = self.prefix.get_or_try_init::<QueryError, _, _>(configure).await?;
        Ok(self.url(prefix.iter().map(String::as_str).chain(segments.iter().copied())))
    }

    fn url<'a>(&self, segments: impl IntoIterator<Item = &'a str>) -> Url {
        let mut url = self.base.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().push("v1").extend(segments);
        url
    }

    async fn get<T: DeserializeOwned>(&self, url: Url, query: &[(&str, String)]) -> Result<Option<T>> {
        let mut pauses = BACKOFF.pauses().take(RETRIES);
        loop {
            let request = self.client.get(url.clone()).query(query);
            let answer = send(self.token().await?.into_iter().fold(request, RequestBuilder::bearer_auth)).await;
            match (answer, pauses.next()) {
                (Err(error), Some(pause)) => {
                    if error.code == ErrorCode::PermissionDenied {
                        self.grant.lock().await.take();
                    }
                    tokio::time::sleep(pause).await;
                }
                (answer, _) => return answer,
            }
        }
    }

    async fn token(&self) -> Result<Option<String>> {
        let Ok(credential) = std::env::var(CREDENTIAL_VARIABLE) else { return Ok(std::env::var(TOKEN_VARIABLE).ok()) };
        let mut grant = self.grant.lock().await;
        if grant.as_ref().is_none_or(|(_, renewal)| *renewal <= Instant::now()) {
            let (id, secret) = credential.split_once(':').unwrap_or(("", &credential));
            let fields = [
                ("grant_type", "client_credentials"),
                ("scope", "catalog"),
                ("client_id", id),
                ("client_secret", secret),
            ];
            let form = url::form_urlencoded::Serializer::new(String::new()).extend_pairs(fields).finish();
            let request = self.client.post(self.url(["oauth", "tokens"]));
            let request = request.header("content-type", "application/x-www-form-urlencoded").body(form);
            let fresh: Grant = send(request).await?.ok_or_else(|| unavailable("it has no /v1/oauth/tokens"))?;
            let half_life = Duration::from_secs(fresh.expires_in.unwrap_or(3600).min(86_400) / 2);
            *grant = Some((fresh.access_token, Instant::now() + half_life));
        }
        Ok(grant.as_ref().map(|(token, _)| token.clone()))
    }
}

/// A server may decode a name and use it as a path.
fn is_plain(name: &str) -> bool {
    !matches!(name, "" | "." | "..") && !name.contains(['/', '\\', '%']) && !name.contains(char::is_control)
}

fn levels(namespace: &str) -> Namespace {
    namespace.split('.').map(str::to_owned).collect()
}

fn unavailable(reason: impl std::fmt::Display) -> QueryError {
    QueryError::new(ErrorCode::CatalogUnavailable, format!("cannot use the Iceberg catalog: {reason}"))
}

/// `None` if the catalog has no such thing.
async fn send<T: DeserializeOwned>(request: RequestBuilder) -> Result<Option<T>> {
    let response = request.send().await.map_err(unavailable)?;
    match response.status() {
        // A name that the catalog finds malformed is not the name of one of its tables.
        StatusCode::NOT_FOUND | StatusCode::BAD_REQUEST => Ok(None),
        status @ (StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) => {
            let remedy = format!("check {TOKEN_VARIABLE} or {CREDENTIAL_VARIABLE}");
            Err(QueryError::new(
                ErrorCode::PermissionDenied,
                format!("the Iceberg catalog answered {status}; {remedy}"),
            ))
        }
        status if status.is_success() => response.json().await.map(Some).map_err(unavailable),
        status => Err(unavailable(format!("it answered {status}"))),
    }
}
