//! Iceberg's REST catalog protocol. Each namespace is a schema.

mod auth;
mod client;
mod commit;
mod inventory;
mod lookup;
mod place;
mod rights;
mod search;
mod vending;
mod write;

use std::sync::Arc;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_commit::is_private;
use holdfast_metastore::aws::SigV4;
use holdfast_metastore::options::{Options, parse_url};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Properties;
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::vended::{Vended, Wanted};
use itertools::Itertools;
use moka::sync::Cache;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use url::Origin;
use xxhash_rust::xxh3::xxh3_64;

use self::auth::Authenticator;
use self::client::Client;
use self::vending::{Access, StorageCredential, Vending};
use super::{Definition, Listed, Metastore, vends_nothing};
use crate::iceberg::{IcebergTable, SentMetadata};
use crate::{CatalogUrl, DEFAULT_CATALOG, DEFAULT_SCHEMA, View};

/// What the query of a catalog's URL may hold.
const OPTIONS: [&str; 10] = [
    "id",
    "warehouse",
    "namespace",
    "nested-namespaces",
    "oauth2-server-uri",
    "scope",
    "signing-name",
    "signing-region",
    "vended-credentials",
    "allow-unsafe-ddl",
];
/// In case a server makes up a child for every parent.
const MOST_LEVELS: usize = 128;
const LISTINGS_AT_ONCE: usize = 16;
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
struct Identifier {
    name: String,
}

pub struct RestCatalog {
    client: Client,
    /// The operator's name for the catalog, which is the same at all its addresses.
    id: Option<String>,
    /// Whether statements may run that the server is known to get wrong in a race.
    allows_unsafe_ddl: bool,
    /// If set, it is the default schema, and its tables are the only ones.
    namespace: Option<Namespace>,
    /// Listing those takes a request for each namespace.
    lists_nested: bool,
    vending: Option<Vending>,
    /// The UUIDs of the tables to which the catalog has lately taken a commit.
    writable_tables: Cache<String, ()>,
}

impl LoadedTable {
    fn lacks_columns(&self) -> bool {
        #[derive(Deserialize)]
        struct Table {
            schemas: Vec<Schema>,
        }
        #[derive(Deserialize)]
        struct Schema {
            fields: Option<Vec<IgnoredAny>>,
        }
        let has_none = |table: Table| table.schemas.iter().flat_map(|it| it.fields.iter().flatten()).next().is_none();
        serde_json::from_str(self.metadata.get()).is_ok_and(has_none)
    }
}

impl std::fmt::Debug for RestCatalog {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "RestCatalog({})", self.client.name())
    }
}

impl RestCatalog {
    /// `all` are the catalogs of the cluster, of any kind.
    pub fn new(given: &CatalogUrl, all: &[CatalogUrl]) -> Result<Self> {
        let (base, options) = Options::split(&given.url, &OPTIONS)?;
        let authenticator = match options.get("signing-name") {
            Some(service) => Authenticator::SigV4(SigV4::new(service, options.get("signing-region"))?),
            None => {
                let own = format!("{}/v1/oauth/tokens", base.trim_end_matches('/'));
                let server = parse_url(options.get("oauth2-server-uri").unwrap_or(&own))?;
                let scope = options.get("scope").unwrap_or("catalog");
                Authenticator::new(&given.name, server, scope, gets_common_secrets(given, all)?)?
            }
        };
        // Lets nodes read tables without keys of their own, which is no gain to measure. Off because not every server
        // vends, and workers then need a coordinator and the catalog to renew them in mid-query. Turn it on where the
        // catalog is the only source of keys. See journal/vended-credentials.md.
        let vends = options.switch("vended-credentials")?.unwrap_or(false);
        let warehouse = options.get("warehouse").map(str::to_owned);
        Ok(Self {
            client: Client::new(&given.name, parse_url(base)?, warehouse, authenticator)?.asking_for_credentials(vends),
            id: options.get("id").map(str::to_owned),
            // Gives CREATE, DROP and RENAME on SeaweedFS. Off because that server can lose a table when one of them races
            // another engine's request. Turn it on where one cluster is the only writer. See journal/rest-commit.md.
            allows_unsafe_ddl: options.switch("allow-unsafe-ddl")?.unwrap_or(false),
            namespace: options.get("namespace").map(levels),
            // Lets tools that browse find nested namespaces. Neither gain nor cost was measured. Off because a listing
            // then asks once for each namespace, and they can be named without it. Turn it on if tables lie in such. It
            // has no journal entry of its own: journal/catalogs.md is the nearest.
            lists_nested: options.switch("nested-namespaces")?.unwrap_or(false),
            vending: vends.then(Vending::new),
            writable_tables: rights::new_cache(),
        })
    }

    async fn load_table(&self, schema: &str, name: &str) -> Result<Option<(IcebergTable, Option<Vended>)>> {
        let Some(namespace) = self.namespace_of(schema).filter(|_| is_plain(name)) else { return Ok(None) };
        let loaded: Option<LoadedTable> = self.client.get(&["namespaces", &namespace, "tables", name], &[]).await?;
        let Some(loaded) = loaded else { return Ok(None) };
        // That server says that an entry is a view only after it has given it its new name.
        if self.client.seaweed_bucket().await?.is_some() && loaded.lacks_columns() {
            let why = format!("'{schema}.{name}' has no columns, like a view that has not got that name yet");
            return Err(QueryError::new(ErrorCode::TableNotFound, why));
        }
        Ok(Some(self.receive(schema, name, loaded)))
    }

    /// Keeps the credentials that came with a table. Its grant is named for its folder too, as another table may take its
    /// name while a query still reads it.
    fn receive(&self, schema: &str, name: &str, loaded: LoadedTable) -> (IcebergTable, Option<Vended>) {
        let LoadedTable { metadata_location, metadata, config, storage_credentials } = loaded;
        let table = IcebergTable { metadata_location, metadata: Some(SentMetadata::new(metadata)), grant: None };
        let Some(vending) = &self.vending else { return (table, None) };
        let folder = xxh3_64(table.location().map(|folder| folder.to_string()).unwrap_or_default().as_bytes());
        let grant: Arc<str> = format!("{}/{schema}/{name}/{folder:x}", self.client.name()).into();
        let vended = vending.note(grant.clone(), Access { config, storage_credentials });
        (IcebergTable { grant: Some(grant), ..table }, Some(vended))
    }

    /// As a segment of a path. It depends on the two names alone, never on which tables exist. No two schemas
    /// have the same, since access rules go by names.
    fn namespace_of(&self, schema: &str) -> Option<String> {
        let namespace = match &self.namespace {
            Some(only) if schema == DEFAULT_SCHEMA => only.clone(),
            Some(_) => return None,
            None => levels(schema),
        };
        namespace.iter().all(|level| is_plain(level)).then(|| namespace.join(LEVEL_SEPARATOR))
    }

    /// Private ones too.
    async fn namespaces(&self, nested: bool) -> Result<Vec<Namespace>> {
        let (mut all, mut parents) = (self.client.list::<Namespace>(&["namespaces"], None).await?, 0);
        let mut depth = 0;
        while nested && parents < all.len() {
            depth += 1;
            if depth > MOST_LEVELS {
                return Err(self.client.unavailable("its namespaces nest without end"));
            }
            let names: Vec<_> = all[parents..].iter().map(|parent| parent.join(LEVEL_SEPARATOR)).collect();
            let lists = names.iter().map(|parent| self.client.list::<Namespace>(&["namespaces"], Some(parent)));
            let children = stream::iter(Vec::from_iter(lists)).buffered(LISTINGS_AT_ONCE).try_concat().await?;
            parents = all.len();
            all.extend(children.into_iter().filter(|child| child.len() > depth));
        }
        Ok(all.into_iter().unique().collect())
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
        let all = self.namespaces(self.lists_nested).await?;
        Ok(all.iter().map(|levels| levels.join(".")).filter(|schema| !is_private(schema)).collect())
    }

    async fn table_names(&self, schema: &str) -> Result<Vec<String>> {
        let Some(namespace) = self.namespace_of(schema) else { return Ok(Vec::new()) };
        let tables: Vec<Identifier> = self.client.list(&["namespaces", &namespace, "tables"], None).await?;
        Ok(tables.into_iter().map(|table| table.name).filter(|name| !is_private(name)).collect())
    }

    async fn all_schemas(&self) -> Result<Vec<String>> {
        self.every_namespace().await
    }

    async fn all_tables(&self, namespace: &str) -> Result<Vec<String>> {
        self.every_table(namespace).await
    }

    async fn load_listed(&self, namespace: &str, name: &str) -> Result<Listed> {
        self.load_any(namespace, name).await
    }

    async fn view_names(&self, schema: &str) -> Result<Vec<String>> {
        let Some(namespace) = self.namespace_of(schema) else { return Ok(Vec::new()) };
        Ok(self.views_in(&namespace).await?.into_iter().filter(|name| !is_private(name)).collect())
    }

    async fn load_view(&self, schema: &str, name: &str) -> Result<Option<View>> {
        let Some(place) = self.place_of(schema, name) else { return Ok(None) };
        let Some(mut view) = self.view_at(&place).await?.map(|it| it.view(name)).transpose()? else { return Ok(None) };
        // Another engine knows the only schema by its namespace.
        let is_here = view.catalog.as_deref().is_none_or(|catalog| catalog == self.client.name());
        if is_here && self.namespace.is_some() && view.schema.as_deref().map(levels) == self.namespace {
            view.schema = Some(DEFAULT_SCHEMA.to_owned());
        }
        Ok(Some(view))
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
    let is_odd = matches!(name, "" | "." | "..") || name.contains(['/', '\\', '%']) || name.contains(char::is_control);
    !is_odd && !is_private(name)
}

/// The secrets that name no catalog are for one server alone: that of `--tables`, or else the only one that has none.
fn gets_common_secrets(given: &CatalogUrl, all: &[CatalogUrl]) -> Result<bool> {
    let all = Vec::from_iter(all.iter().filter_map(|it| Some((&it.name, servers_of(it)?))));
    let Some(own) = servers_of(given) else { return Ok(false) };
    if auth::own_secrets(&given.name).is_some()
        && let Some((twin, _)) =
            all.iter().find(|(name, it)| auth::suffix(name) == auth::suffix(&given.name) && *it != own)
    {
        return Err(unsupported(format!("its secrets would go to the catalog {twin} too; rename one of them")));
    }
    let mut without = Vec::from_iter(all.iter().filter(|(name, _)| auth::own_secrets(name).is_none()));
    if without.iter().any(|(name, _)| *name == DEFAULT_CATALOG) {
        without.retain(|(name, _)| *name == DEFAULT_CATALOG);
    }
    Ok(without.iter().all(|(_, servers)| *servers == own))
}

/// Who would see a REST catalog's secrets: itself and its token server. `None` for a catalog that takes none.
fn servers_of(given: &CatalogUrl) -> Option<[Origin; 2]> {
    let (base, options) = Options::split(&given.url, &OPTIONS).ok()?;
    let origin = |url| parse_url(url).ok().filter(|it| it.scheme().starts_with("http")).map(|it| it.origin());
    let servers = [origin(base)?, origin(options.get("oauth2-server-uri").unwrap_or(base))?];
    options.get("signing-name").is_none().then_some(servers)
}

fn levels(namespace: &str) -> Namespace {
    namespace.split('.').map(str::to_owned).collect()
}
