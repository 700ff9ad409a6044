//! Loads and listings of a REST catalog, and what proves that something is absent.
//!
//! Deletions, access rules and `IF EXISTS` all act on an absence, so it is concluded in three ways only:
//! 1. The catalog answers with the protocol's type of error for it, such as `NoSuchTableException`.
//! 2. It answers 400 or 404 in other words, and its listing of the level above lacks the name. Servers answer so to a name
//!    that they find malformed, but also when they throttle or cannot read a metadata file.
//! 3. It gives an empty answer, or says that it has no views or no nested namespaces, twice in a row.
//!
//! None of these holds for a later page of a listing, since the first has shown that there is something to list.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use futures::future::BoxFuture;
use holdfast_protocol::QueryError;
use holdfast_tables::error::Result;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

use super::client::{BACKOFF, Client, OwnError, Query, RETRIES, Reply};
use super::{Identifier, LEVEL_SEPARATOR, Namespace};

/// Words in the types of errors. `NoSuchKey` and `NoSuchBucket` are a store's, and `NoSuchWarehouse` is about a route.
const NO_NAMESPACE: &[&str] = &["NoSuchNamespace"];
const NO_TABLE: &[&str] = &["NoSuchNamespace", "NoSuchTable", "NoSuchIcebergTable"];
const NO_VIEW: &[&str] = &["NoSuchNamespace", "NoSuchView", "NoSuchIcebergView"];
const UNSUPPORTED: &[&str] = &["Unsupported", "NotSupport", "NotImplemented"];
const UNKNOWN_ROUTE: &[&str] =
    &["BadRequest", "NotFound", "NotAllowed", "UnknownOperation", "InvalidInput", "Validation", "IllegalArgument"];

/// The optional parts of the protocol that the server has been seen to have. It cannot disown them later.
#[derive(Default)]
pub struct Features {
    views: AtomicBool,
    nested_namespaces: AtomicBool,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case", bound = "T: DeserializeOwned")]
struct Page<T> {
    #[serde(alias = "namespaces", alias = "identifiers", deserialize_with = "null_as_empty")]
    items: Vec<T>,
    next_page_token: Option<String>,
}

/// What one reply says.
enum Finding<T> {
    Found(T),
    Absent,
    /// An empty answer, or that the server lacks a feature.
    Empty,
    /// A 400 or 404 of the catalog's own that may mean anything.
    Unclear(QueryError),
    /// We have no right to views.
    Denied(QueryError),
}

/// The inner error is a denial of views, which a catalog may withhold from those who can use its tables.
type UnlessDenied<T> = Result<Result<T>>;

/// Iceberg's Java library has one type of error for a file that is not there, and ends its message with the path.
fn missing_metadata_file(reply: &Reply) -> Option<String> {
    let body: Value =
        matches!(reply.status.as_u16(), 404 | 500).then(|| serde_json::from_slice(&reply.body).ok())??;
    let error = Some(&body["error"]).filter(|it| it["type"] == "NotFoundException")?;
    let (_, path) = error["message"].as_str()?.split_once(": ")?;
    (path.ends_with(".metadata.json") && !path.contains(": ")).then(|| path.to_owned())
}

impl Client {
    /// `None` if the catalog has no such thing.
    pub async fn get<T: DeserializeOwned>(&self, route: &[&str], query: Query<'_>) -> Result<Option<T>> {
        self.look_up(route, query).await?
    }

    /// Like [`Self::get`], for a table. The inner error is the path of its metadata file, if the server cannot find that.
    pub async fn get_unless_file_is_missing<T: DeserializeOwned>(
        &self,
        route: &[&str],
    ) -> Result<Result<Option<T>, String>> {
        let decode = |reply: &Reply| {
            let missing = missing_metadata_file(reply);
            Ok(missing.map(Err).or_else(|| self.decode(reply).ok().map(|table| Ok(Some(table)))))
        };
        match self.keep_trying(route, &[], decode).await? {
            Some(answer) => Ok(answer),
            None => self.get(route, &[]).await.map(Ok),
        }
    }

    /// Like [`Self::get`], but a view that we may not see counts as absent.
    pub async fn get_visible<T: DeserializeOwned>(&self, route: &[&str]) -> Result<Option<T>> {
        Ok(self.look_up(route, &[]).await?.unwrap_or(None))
    }

    /// All pages of a listing. That of a namespace which does not exist is empty.
    pub async fn list<T: DeserializeOwned>(&self, route: &[&str], parent: Option<&str>) -> Result<Vec<T>> {
        self.pages(route, parent).await?
    }

    /// Like [`Self::list`], but empty if we may see no views.
    pub async fn list_visible<T: DeserializeOwned>(&self, route: &[&str]) -> Result<Vec<T>> {
        Ok(self.pages(route, None).await?.unwrap_or_default())
    }

    async fn pages<T: DeserializeOwned>(&self, route: &[&str], parent: Option<&str>) -> UnlessDenied<Vec<T>> {
        let (mut items, mut token, mut tokens) = (Vec::new(), None::<String>, HashSet::new());
        loop {
            let query = [("parent", parent), ("pageToken", token.as_deref())];
            let query: Vec<_> = query.into_iter().filter_map(|(name, value)| Some((name, value?))).collect();
            let page: Page<T> = match token {
                Some(_) => self.keep_trying(route, &query, |reply| self.decode(reply)).await?,
                None => match self.look_up(route, &query).await? {
                    Ok(Some(page)) => page,
                    nothing => return Ok(nothing.map(|_| items)),
                },
            };
            items.extend(page.items);
            token = page.next_page_token.filter(|token| !token.is_empty());
            match &token {
                None => return Ok(Ok(items)),
                Some(next) if !tokens.insert(next.clone()) => return Err(self.unavailable("its pages go in a circle")),
                Some(_) => {}
            }
        }
    }

    async fn look_up<T: DeserializeOwned>(&self, route: &[&str], query: Query<'_>) -> UnlessDenied<Option<T>> {
        let is_announced = if is_of_views(route) { self.announces_views().await? } else { None };
        if is_announced == Some(false) {
            return Ok(Ok(None));
        }
        let parent = query.iter().find(|(name, _)| *name == "parent").map(|(_, parent)| *parent);
        let judge = |reply: &Reply| self.judge(route, parent, is_announced.is_some(), reply);
        let (mut pauses, mut is_repeat) = (BACKOFF.pauses().take(RETRIES), false);
        loop {
            match self.keep_trying(route, query, judge).await? {
                Finding::Found(found) => return Ok(Ok(Some(found))),
                // One denial may be of a token that has since been renewed.
                Finding::Empty | Finding::Denied(_) if !is_repeat => is_repeat = true,
                Finding::Absent | Finding::Empty => return Ok(Ok(None)),
                Finding::Denied(denial) => return Ok(Err(denial)),
                Finding::Unclear(error) => {
                    if !self.is_listed(route, parent).await.map_err(|_| error.clone())? {
                        return Ok(Ok(None));
                    }
                    tokio::time::sleep(pauses.next().ok_or(error)?).await;
                }
            }
        }
    }

    /// `is_announced` says that the server's configuration lists the route.
    fn judge<T: DeserializeOwned>(
        &self,
        route: &[&str],
        parent: Option<&str>,
        is_announced: bool,
        reply: &Reply,
    ) -> Result<Finding<T>> {
        let (words, feature) = match (route, parent) {
            ([_], None) => (&[][..], None),
            ([_], Some(_)) => (NO_NAMESPACE, Some(&self.features.nested_namespaces)),
            ([_, _, "views"], _) => (NO_NAMESPACE, Some(&self.features.views)),
            ([_, _, "views", _], _) => (NO_VIEW, Some(&self.features.views)),
            ([_, _, "tables", _], _) => (NO_TABLE, None),
            _ => (NO_NAMESPACE, None),
        };
        let (status, error) = (reply.status.as_u16(), reply.own_error());
        let says = |words| error.as_ref().is_some_and(|error| error.is_of_type(words));
        let may_lack_it = feature.is_some_and(|was_seen| !was_seen.load(Relaxed));
        let is_listing = matches!(route, [_] | [_, _, _]);
        if may_lack_it && lacks_feature(reply, error.as_ref(), is_announced, is_of_views(route))
            || is_listing && status == 200 && is_empty_object(&reply.body)
        {
            return Ok(Finding::Empty);
        }
        let decoded = self.decode(reply);
        if let Some(was_seen) = feature.filter(|_| decoded.is_ok() || says(&["NoSuchView"])) {
            was_seen.store(true, Relaxed);
        }
        Ok(match (decoded, status) {
            (Ok(found), _) => Finding::Found(found),
            (Err(_), 400 | 404) if says(words) => Finding::Absent,
            (Err(failure), 400 | 404) if !words.is_empty() && error.as_ref().is_some_and(|it| !it.is_transient()) => {
                Finding::Unclear(failure)
            }
            // A gateway may refuse a route that it does not know.
            (Err(denial), 403)
                if is_of_views(route) && (!denial.is_of_credentials() || may_lack_it && !is_announced) =>
            {
                Finding::Denied(denial)
            }
            (Err(failure), _) => return Err(failure),
        })
    }

    /// Whether the level above has the relation or the namespace that a request is about.
    fn is_listed<'a>(&'a self, route: &'a [&'a str], parent: Option<&'a str>) -> BoxFuture<'a, Result<bool>> {
        async move {
            if let [collection @ .., name] = route
                && collection.len() == 3
            {
                return Ok(self.list::<Identifier>(collection, None).await?.iter().any(|it| it.name == *name));
            }
            let namespace = route.get(1).copied().or(parent).unwrap_or_default();
            let above = namespace.rsplit_once(LEVEL_SEPARATOR).map(|(above, _)| above);
            let siblings = self.list::<Namespace>(&["namespaces"], above).await?;
            Ok(siblings.iter().any(|levels| levels.join(LEVEL_SEPARATOR) == namespace))
        }
        .boxed()
    }
}

/// Each server has its own way to say so. Apache's announces views over any catalog, and answers with no body if that has
/// none. One that announces nothing may not know the route, and may leave it to its web server to say that.
fn lacks_feature(reply: &Reply, error: Option<&OwnError>, is_announced: bool, has_own_route: bool) -> bool {
    match (reply.status.as_u16(), error) {
        (200, _) => has_own_route && reply.body.is_empty(),
        (400 | 404..=406 | 501, Some(error)) => {
            error.mentions(UNSUPPORTED) || !is_announced && error.is_of_type(UNKNOWN_ROUTE)
        }
        (400 | 404..=406 | 501, None) => has_own_route && !is_announced,
        _ => false,
    }
}

fn is_of_views(route: &[&str]) -> bool {
    route.get(2) == Some(&"views")
}

/// The protocol lets a server leave out a list that is empty.
fn is_empty_object(body: &[u8]) -> bool {
    serde_json::from_slice::<HashMap<String, IgnoredAny>>(body).is_ok_and(|all| all.is_empty())
}

fn null_as_empty<'de, D: Deserializer<'de>, T: Deserialize<'de>>(list: D) -> Result<Vec<T>, D::Error> {
    Ok(Option::deserialize(list)?.unwrap_or_default())
}
