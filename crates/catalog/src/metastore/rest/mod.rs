//! Iceberg's REST catalog protocol. Each namespace is a schema.

mod auth;
mod client;
mod commit;
mod vending;
mod write;

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Properties;
use holdfast_tables::error::Result;
use holdfast_tables::vended::{Vended, Wanted};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

use self::auth::Authenticator;
use self::client::Client;
use self::vending::{Access, StorageCredential, Vending};
use super::aws::SigV4;
use super::options::{Options, parse_url};
use super::{Definition, Metastore, vends_nothing};
use crate::iceberg::IcebergTable;
use crate::write::Writable;
use crate::{CatalogUrl, DEFAULT_SCHEMA, View};

/// What the query of a catalog's URL may hold.
const OPTIONS: [&str; 8] = [
    "warehouse",
    "namespace",
    "nested-namespaces",
    "oauth2-server-uri",
    "scope",
    "signing-name",
    "signing-region",
    "vended-credentials",
];
/// In case a server ignores which parent it was asked about.
const MOST_LEVELS: usize = 8;
/// Joins the levels of a namespace within one segment of a path.
const LEVEL_SEPARATOR: &str = "\u{1f}";

type Namespace = Vec<String>;

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct LoadedTable {
    metadata_location: String,
    metadata: Box<RawValue>,
    config: Option<Properties>,
    storage_credentials: Option<Vec<StorageCredential>>,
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
    /// If set, it is the default schema, and its tables are the only ones.
    namespace: Option<Namespace>,
    /// Listing those takes a request for each namespace.
    lists_nested: bool,
    vending: Option<Vending>,
}

impl std::fmt::Debug for RestCatalog {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "RestCatalog({})", self.client.name())
    }
}

impl RestCatalog {
    pub fn new(given: &CatalogUrl) -> Result<Self> {
        let (base, options) = Options::split(&given.url, &OPTIONS)?;
        let authenticator = match options.get("signing-name") {
            Some(service) => Authenticator::SigV4(SigV4::new(service, options.get("signing-region"))?),
            None => {
                let own = format!("{}/v1/oauth/tokens", base.trim_end_matches('/'));
                let server = parse_url(options.get("oauth2-server-uri").unwrap_or(&own))?;
                Authenticator::new(&given.name, server, options.get("scope").unwrap_or("catalog"))
            }
        };
        let vends = options.switch("vended-credentials")?.unwrap_or(false);
        let warehouse = options.get("warehouse").map(str::to_owned);
        Ok(Self {
            client: Client::new(&given.name, parse_url(base)?, warehouse, authenticator)?.asking_for_credentials(vends),
            namespace: options.get("namespace").map(levels),
            lists_nested: options.switch("nested-namespaces")?.unwrap_or(false),
            vending: vends.then(Vending::new),
        })
    }

    async fn load_table(&self, schema: &str, name: &str) -> Result<Option<(IcebergTable, Option<Vended>)>> {
        let Some(namespace) = self.namespace_of(schema).filter(|_| is_plain(name)) else { return Ok(None) };
        let loaded = self.client.get(&["namespaces", &namespace, "tables", name], &[]).await?;
        Ok(loaded.map(|loaded| self.receive(schema, name, loaded)))
    }

    /// Keeps the credentials that came with a table. Its grant is named for its folder too, as another table may take its
    /// name while a query still reads it.
    fn receive(&self, schema: &str, name: &str, loaded: LoadedTable) -> (IcebergTable, Option<Vended>) {
        let LoadedTable { metadata_location, metadata, config, storage_credentials } = loaded;
        let table = IcebergTable { metadata_location, metadata: Some(metadata), grant: None };
        let Some(vending) = &self.vending else { return (table, None) };
        let folder = xxh3_64(table.location().map(|folder| folder.to_string()).unwrap_or_default().as_bytes());
        let grant: Arc<str> = format!("{}/{schema}/{name}/{folder:x}", self.client.name()).into();
        let vended = vending.note(grant.clone(), Access { config, storage_credentials });
        (IcebergTable { grant: Some(grant), ..table }, Some(vended))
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

    async fn list<T: DeserializeOwned>(&self, segments: &[&str], parent: Option<&str>) -> Result<Vec<T>> {
        let (mut items, mut token) = (Vec::new(), None::<String>);
        loop {
            let query = [("parent", parent), ("pageToken", token.as_deref())];
            let query: Vec<_> = query.into_iter().filter_map(|(name, value)| Some((name, value?))).collect();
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
        let (mut all, mut parents) = (self.list::<Namespace>(&["namespaces"], None).await?, 0);
        for depth in (1..MOST_LEVELS).filter(|_| self.lists_nested) {
            let names: Vec<_> = all[parents..].iter().map(|parent| parent.join(LEVEL_SEPARATOR)).collect();
            let children =
                try_join_all(names.iter().map(|parent| self.list::<Namespace>(&["namespaces"], Some(parent)))).await?;
            parents = all.len();
            all.extend(children.into_iter().flatten().filter(|child| child.len() > depth));
        }
        Ok(all.iter().map(|levels| levels.join(".")).collect())
    }

    async fn table_names(&self, schema: &str) -> Result<Vec<String>> {
        let Some(namespace) = self.namespace_of(schema) else { return Ok(Vec::new()) };
        let tables: Vec<Identifier> = self.list(&["namespaces", &namespace, "tables"], None).await?;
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
        Ok(self.load_table(schema, name).await?.map(|(table, _)| Definition::Iceberg(table)))
    }

    async fn credentials(&self, Wanted { grant, was_refused }: &Wanted) -> Result<Vended> {
        let (Some(vending), [_, schema, name, place]) = (&self.vending, &grant.split('/').collect::<Vec<_>>()[..])
        else {
            return Err(vends_nothing());
        };
        let latest = vending.latest(grant).filter(|_| !was_refused);
        if let Some(vended) = latest.as_ref().filter(|it| it.is_fresh()).and_then(|it| it.remaining()) {
            return Ok(vended);
        }
        if let Some(location) = place.strip_prefix(write::FOR_WRITING) {
            let renewed = self.access_for_writing(schema, name, location).await;
            let vended = renewed.map(|access| vending.note(grant.clone(), access));
            return vended.or_else(|failure| latest.and_then(|it| it.remaining()).ok_or(failure));
        }
        let failure = match self.load_table(schema, name).await {
            Ok(Some((table, Some(vended)))) if table.grant.as_ref() == Some(grant) => return Ok(vended),
            Err(error) if error.code == ErrorCode::PermissionDenied => return Err(error),
            Err(error) => error,
            Ok(_) => {
                let message = format!("{schema}.{name} was dropped or renamed, so its credentials cannot be renewed");
                QueryError::new(ErrorCode::SnapshotGone, message)
            }
        };
        latest.and_then(|it| it.remaining()).ok_or(failure)
    }
}

/// A server may decode a name and use it as a path.
fn is_plain(name: &str) -> bool {
    !matches!(name, "" | "." | "..") && !name.contains(['/', '\\', '%']) && !name.contains(char::is_control)
}

fn levels(namespace: &str) -> Namespace {
    namespace.split('.').map(str::to_owned).collect()
}
