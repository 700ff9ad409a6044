//! Iceberg's REST catalog protocol. Each namespace is a schema.

mod auth;
mod client;
mod commit;
mod write;

use std::collections::HashMap;

use async_trait::async_trait;
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::storage::Storage;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use url::Url;

use self::auth::Authenticator;
use self::client::Client;
use super::{Definition, Metastore};
use crate::iceberg::IcebergTable;
use crate::write::Writable;
use crate::{CatalogUrl, DEFAULT_SCHEMA, View};

/// What the query of a catalog's URL may hold.
const OPTIONS: [&str; 4] = ["warehouse", "namespace", "oauth2-server-uri", "scope"];
/// Joins the levels of a namespace within one segment of a path.
const LEVEL_SEPARATOR: &str = "\u{1f}";

type Namespace = Vec<String>;

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct LoadedTable {
    metadata_location: String,
    metadata: Box<RawValue>,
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

pub struct RestCatalog {
    client: Client,
    /// For the manifests of a commit.
    storage: Storage,
    /// If set, it is the default schema, and its tables are the only ones.
    namespace: Option<Namespace>,
}

impl std::fmt::Debug for RestCatalog {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "RestCatalog({})", self.client.name())
    }
}

impl RestCatalog {
    pub fn new(given: &CatalogUrl, storage: Storage) -> Result<Self> {
        let parse = |url: &str| Url::parse(url).map_err(|error| unsupported(format!("a URL is malformed: {error}")));
        let mut base = parse(&given.url)?;
        let mut options: HashMap<String, String> = base.query_pairs().into_owned().collect();
        if let Some(unknown) = options.keys().find(|option| !OPTIONS.contains(&option.as_str())) {
            return Err(unsupported(format!("the catalog's URL takes {}, not {unknown}", OPTIONS.join(", "))));
        }
        base.set_query(None);
        let own_tokens = format!("{}/v1/oauth/tokens", base.as_str().trim_end_matches('/'));
        let tokens = parse(options.get("oauth2-server-uri").unwrap_or(&own_tokens))?;
        let authenticator =
            Authenticator::new(&given.name, tokens, options.get("scope").map_or("catalog", String::as_str));
        let client = Client::new(&given.name, base, options.remove("warehouse"), authenticator)?;
        Ok(Self { client, storage, namespace: options.get("namespace").map(|name| levels(name)) })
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
        let (mut items, mut token) = (Vec::new(), None::<String>);
        loop {
            let query: Vec<_> = token.iter().map(|token| ("pageToken", token.as_str())).collect();
            let Some(page) = self.client.get::<Page<T>>(segments, &query).await? else { return Ok(items) };
            items.extend(page.items.into_iter().flatten());
            token = page.next_page_token.filter(|token| !token.is_empty());
            if token.is_none() {
                return Ok(items);
            }
        }
    }
}

#[async_trait]
impl Metastore for RestCatalog {
    fn kind(&self) -> &'static str {
        "iceberg"
    }

    async fn schemas(&self) -> Result<Vec<String>> {
        if self.namespace.is_some() {
            return Ok(vec![DEFAULT_SCHEMA.to_owned()]);
        }
        Ok(self.list::<Namespace>(&["namespaces"]).await?.iter().map(|levels| levels.join(".")).collect())
    }

    async fn table_names(&self, schema: &str) -> Result<Vec<String>> {
        let Some(namespace) = self.namespace_of(schema) else { return Ok(Vec::new()) };
        let tables: Vec<Identifier> = self.list(&["namespaces", &namespace, "tables"]).await?;
        Ok(tables.into_iter().map(|table| table.name).collect())
    }

    async fn view_names(&self, schema: &str) -> Result<Vec<String>> {
        self.views(schema).await
    }

    async fn load_view(&self, schema: &str, name: &str) -> Result<Option<View>> {
        self.view(schema, name).await?.map(|metadata| metadata.view(name)).transpose()
    }

    fn writable(&self) -> Option<&dyn Writable> {
        Some(self)
    }

    async fn load(&self, schema: &str, name: &str) -> Result<Option<Definition>> {
        let Some(namespace) = self.namespace_of(schema).filter(|_| is_plain(name)) else { return Ok(None) };
        let loaded = self.client.get(&["namespaces", &namespace, "tables", name], &[]).await?;
        Ok(loaded.map(|LoadedTable { metadata_location, metadata }| {
            Definition::Iceberg(IcebergTable { metadata_location, metadata: Some(metadata) })
        }))
    }
}

/// A server may decode a name and use it as a path.
fn is_plain(name: &str) -> bool {
    !matches!(name, "" | "." | "..") && !name.contains(['/', '\\', '%']) && !name.contains(char::is_control)
}

fn levels(namespace: &str) -> Namespace {
    namespace.split('.').map(str::to_owned).collect()
}
