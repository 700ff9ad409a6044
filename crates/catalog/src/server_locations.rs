//! Where the tables of a server lie, for the tables of other catalogs that may have the same files.
//!
//! No server finds a table by its location. So those of its tables that the rules restrict are listed and loaded, and
//! the answers are kept. An old answer must not let a new table through:
//!
//! - For a place that is asked about for the first time, the server's tables are listed again. Those that the place is
//!   named after are also loaded again, since they may have been dropped and made anew.
//! - Any other answer is used as it is, and is refreshed in the background once it is old. So a server that is down
//!   holds up no table that has been read before.

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_protocol::ErrorCode;
use holdfast_store::Address;
use holdfast_tables::error::Result;
use itertools::Itertools;
use moka::sync::Cache;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::TableName;
use crate::aliases::{Alias, Location, Matters, Place};
use crate::metastore::Metastore;

const REFRESH_AFTER: Duration = Duration::from_secs(300);
const MOST_ENTRIES: u64 = 200_000;
const CALLS_AT_ONCE: usize = 16;
const REFRESHES_AT_ONCE: usize = 4;

#[derive(Debug)]
pub(crate) struct ServerLocations {
    server: Arc<dyn Metastore>,
    /// When each address was first asked about.
    first_seen: Cache<String, Instant>,
    /// The tables of a schema, or for `None` the schemas.
    names: Answers<Option<String>, Arc<Vec<String>>>,
    folders: Answers<TableName, Option<Address>>,
}

impl ServerLocations {
    pub fn new(server: Arc<dyn Metastore>) -> Self {
        Self { server, first_seen: Cache::new(MOST_ENTRIES), names: Answers::new(), folders: Answers::new() }
    }

    /// As [`Metastore::tables_at`]. The server's own tables are compared only by the files that they have imported.
    pub async fn tables_at<'p>(
        &self,
        catalog: &str,
        places: &[&'p Place],
        matters: Matters<'_>,
    ) -> Result<Vec<(&'p Place, Alias)>> {
        let places =
            places.iter().copied().filter(|place| place.is_imported || place.table.catalog != catalog).collect_vec();
        let first_seen = places.iter().map(|place| self.first_seen.get_with(place.address.to_string(), Instant::now));
        let Some(since) = first_seen.max() else { return Ok(Vec::new()) };
        let is_target = places.iter().any(|place| place.is_linked);
        let is_restricted = |name: &TableName| matters(&Alias { name: name.clone(), is_target });

        let schemas = self.names(None, since).await?;
        let schemas = schemas.iter().filter(|schema| is_restricted(&TableName::new(catalog, schema, ""))).collect_vec();
        let listings = all(schemas.iter().map(|&schema| self.names(Some(schema.clone()), since)).collect()).await?;
        let words = places.iter().map(|it| format!("{} {}", it.table.table, it.address.path).to_lowercase()).join(" ");
        let mut names = Vec::new();
        for (schema, tables) in schemas.into_iter().zip(listings) {
            names.extend(tables.iter().map(|table| TableName::new(catalog, schema, table)).filter(is_restricted));
        }
        let folder =
            |name: &TableName| self.folder(name.clone(), words.contains(&name.table.to_lowercase()).then_some(since));
        let folders = all(names.iter().map(folder).collect()).await?;

        let mut aliases = Vec::new();
        for (name, folder) in names.into_iter().zip(folders) {
            let sharing = places.iter().filter(|place| folder.as_ref().is_some_and(|it| place.overlaps(it)));
            aliases.extend(sharing.map(|&place| (place, Alias { name: name.clone(), is_target: place.is_linked })));
        }
        Ok(aliases)
    }

    async fn names(&self, schema: Option<String>, since: Instant) -> Result<Arc<Vec<String>>> {
        let (server, key) = (self.server.clone(), schema.clone());
        let ask = async move {
            match schema {
                Some(schema) => server.table_names(&schema).await.map(Arc::new),
                None => server.schemas().await.map(Arc::new),
            }
        };
        self.names.get(key, Some(since), ask).await
    }

    async fn folder(&self, name: TableName, since: Option<Instant>) -> Result<Option<Address>> {
        let (server, key) = (self.server.clone(), name.clone());
        let ask = async move {
            let definition = match server.load(&name.schema, &name.table).await {
                Err(error) if error.code == ErrorCode::TableNotFound => None,
                // A table that fails to load may lie anywhere.
                loaded => loaded?,
            };
            let location = definition.and_then(|it| it.location());
            Ok(location.map(|(Location::Folder(folder) | Location::Iceberg(folder))| folder.real()))
        };
        self.folders.get(key, since, ask).await
    }
}

async fn all<T>(calls: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(calls).buffered(CALLS_AT_ONCE).try_collect().await
}

#[derive(Debug)]
struct Answers<K: Eq + Hash + Send + Sync + 'static, V: Clone + Send + Sync + 'static> {
    kept: Cache<K, Answer<V>>,
    refreshes: Arc<Semaphore>,
}

#[derive(Clone, Debug)]
struct Answer<V> {
    value: V,
    asked_at: Instant,
    refresh_at: Instant,
}

impl<K: Clone + Eq + Hash + Send + Sync + 'static, V: Clone + Send + Sync + 'static> Answers<K, V> {
    fn new() -> Self {
        Self { kept: Cache::new(MOST_ENTRIES), refreshes: Arc::new(Semaphore::new(REFRESHES_AT_ONCE)) }
    }

    /// The answer that is kept, unless it was asked for before `since`.
    async fn get(
        &self,
        key: K,
        since: Option<Instant>,
        ask: impl Future<Output = Result<V>> + Send + 'static,
    ) -> Result<V> {
        let (now, kept, own_key) = (Instant::now(), self.kept.clone(), key.clone());
        let refresh_at = now + REFRESH_AFTER;
        let ask_and_keep = async move {
            ask.await.inspect(|value| kept.insert(own_key, Answer { value: value.clone(), asked_at: now, refresh_at }))
        };
        let Some(answer) = self.kept.get(&key).filter(|it| Some(it.asked_at) >= since) else {
            return ask_and_keep.await;
        };
        if answer.refresh_at <= now {
            self.kept.insert(key, Answer { refresh_at, ..answer.clone() });
            let refreshes = self.refreshes.clone();
            tokio::spawn(async move {
                let _turn = refreshes.acquire().await;
                _ = ask_and_keep.await;
            });
        }
        Ok(answer.value)
    }
}

#[tokio::test]
async fn an_old_answer_serves_until_it_is_refreshed_but_not_for_a_new_place() {
    let (answers, start) = (Answers::new(), Instant::now());
    let down = || std::future::ready(Err(holdfast_tables::error::internal("down")));
    let old = Answer { value: 1, asked_at: start, refresh_at: start };
    answers.kept.insert((), old.clone());
    assert_eq!(answers.get((), None, down()).await, Ok(1));
    assert!(answers.get((), Some(start + REFRESH_AFTER), down()).await.is_err());
    answers.kept.insert((), old);
    assert_eq!(answers.get((), None, async { Ok(2) }).await, Ok(1));
    while answers.get((), None, down()).await == Ok(1) {
        tokio::task::yield_now().await;
    }
    assert_eq!(answers.get((), None, down()).await, Ok(2));
}
