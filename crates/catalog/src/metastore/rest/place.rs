//! Tables and views by their exact place in a catalog, which may be a private one, and what the catalog has there.

use std::collections::{BTreeSet, HashMap};

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_protocol::ErrorCode;
use holdfast_tables::error::{Result, decoding};
use itertools::Itertools;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::client::Request;
use super::{Identifier, LEVEL_SEPARATOR, MOST_LEVELS, RestCatalog};
use crate::write::{Intent, Kind, will_pass};

/// With a statement's token after it, it marks a name that only this statement uses. SQL cannot reach such a name.
const PRIVATE: &str = "holdfast_private_";
const TOKEN_DIGITS: usize = 32;
/// Version 1 may have none.
const NO_UUID: &str = "00000000-0000-0000-0000-000000000000";
const NAMESPACES_AT_ONCE: usize = 4;
const LOADS_AT_ONCE: usize = 8;
const SEARCH_PASSES: usize = 2;
/// With those that prove nothing.
const MOST_PASSES: usize = 4;
/// At each of two names, before they are taken for two registrations of one table.
const LOOKS_AT_TWINS: usize = 3;
const MOST_LISTINGS: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// As a segment of a path.
    pub namespace: String,
    pub name: String,
}

/// A table or a view, of which so little is parsed that no feature of it can get in the way.
pub struct Found {
    pub uuid: String,
    pub location: String,
    pub properties: HashMap<String, Value>,
    refs: HashMap<String, IgnoredAny>,
    metadata_file: String,
    metadata: Box<RawValue>,
}

#[expect(clippy::large_enum_variant, reason = "it is taken apart at once")]
pub enum Search {
    Found(Place, Found),
    Gone,
    /// It is in no part of the catalog that could be read, or cannot be told from a copy.
    Incomplete,
}

/// What a pass has seen.
#[derive(Default)]
struct Seen {
    /// The tables that have the UUID, of which nothing else shows that they are the one that is meant.
    others: Vec<(Place, Found)>,
    /// The UUID that each of the other names had when it was loaded.
    strangers: Vec<(String, Place)>,
}

#[derive(Clone, Copy)]
pub struct Sought<'a> {
    pub uuid: &'a str,
    /// Ends the search.
    pub is_it: &'a (dyn Fn(&Found) -> bool + Sync),
    /// A table that cannot be loaded just now is passed over.
    pub is_last_try: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Loaded {
    metadata_location: String,
    metadata: Box<RawValue>,
}

#[derive(Deserialize)]
struct Head {
    #[serde(rename = "table-uuid", alias = "view-uuid")]
    uuid: Option<String>,
    location: String,
    properties: Option<HashMap<String, Value>>,
    refs: Option<HashMap<String, IgnoredAny>>,
}

pub fn private_mark(token: &str) -> String {
    format!("{PRIVATE}{token}")
}

/// Servers name a table's folder after it, so it starts with the name that people know.
pub fn private_name(name: &str, token: &str) -> String {
    let plain = name.chars().take(64).map(|it| if it.is_ascii_alphanumeric() { it } else { '_' });
    format!("{}_{}", String::from_iter(plain), private_mark(token))
}

pub fn is_private(name: &str) -> bool {
    let is_token = |rest: &str| rest.bytes().take_while(u8::is_ascii_hexdigit).count() >= TOKEN_DIGITS;
    name.to_ascii_lowercase().split(PRIVATE).skip(1).any(is_token)
}

/// A name after `stem` that nobody has used yet.
pub fn fresh(stem: &str) -> String {
    format!("{stem}_{:016x}", rand::random::<u64>())
}

pub fn collection(kind: Kind) -> &'static str {
    if kind == Kind::Table { "tables" } else { "views" }
}

pub fn levels_of(namespace: &str) -> Vec<&str> {
    namespace.split(LEVEL_SEPARATOR).collect()
}

impl Place {
    pub fn named(&self, name: String) -> Self {
        Self { namespace: self.namespace.clone(), name }
    }

    pub fn route(&self, kind: Kind) -> [&str; 4] {
        ["namespaces", &self.namespace, collection(kind), &self.name]
    }

    pub fn rename(&self, kind: Kind, to: &Self) -> Request {
        let identifier = |it: &Self| json!({"namespace": levels_of(&it.namespace), "name": it.name});
        Request::post(&[collection(kind), "rename"], json!({"source": identifier(self), "destination": identifier(to)}))
    }

    pub fn delete(&self, kind: Kind, purges: bool) -> Request {
        let query = match (kind, purges) {
            (Kind::Table, true) => &[("purgeRequested", "true")][..],
            _ => &[],
        };
        Request { query, ..Request::delete(&self.route(kind)) }
    }
}

impl Found {
    fn new(Loaded { metadata_location: metadata_file, metadata }: Loaded) -> Result<Self> {
        let Head { uuid, location, properties, refs } =
            decoding(&metadata_file, || serde_json::from_str(metadata.get()))?;
        let uuid = uuid.map_or_else(|| NO_UUID.to_owned(), |it| it.to_lowercase());
        Ok(Self {
            uuid,
            location,
            properties: properties.unwrap_or_default(),
            refs: refs.unwrap_or_default(),
            metadata_file,
            metadata,
        })
    }

    /// From the answer to a commit.
    pub fn in_answer(body: &[u8]) -> Option<Self> {
        Self::new(serde_json::from_slice(body).ok()?).ok()
    }

    pub fn has_ref(&self, name: &str) -> bool {
        self.refs.contains_key(name)
    }

    pub fn has_receipt_of(&self, intent: &Intent) -> bool {
        self.has_ref(&private_mark(&intent.token)) || self.parse().is_ok_and(|table| intent.is_in(&table))
    }

    /// It differs after each commit.
    pub fn metadata_file(&self) -> &str {
        &self.metadata_file
    }

    pub fn parse<T: DeserializeOwned>(&self) -> Result<T> {
        decoding(&self.metadata_file, || serde_json::from_str(self.metadata.get()))
    }

    /// Metadata files that are called `v1.metadata.json` and so on are those of a catalog that keeps its state in folders,
    /// as SeaweedFS's does. It deletes a table's or a schema's whole folder with it.
    pub fn is_a_folder(&self) -> bool {
        let version = self.metadata_file.rsplit('/').next().and_then(|file| file.strip_prefix('v')?.split_once('.'));
        version.is_some_and(|(number, _)| number.parse::<u64>().is_ok())
    }
}

impl RestCatalog {
    pub(super) async fn load_at(&self, kind: Kind, place: &Place) -> Result<Option<Found>> {
        self.client.get_surely(&place.route(kind)).await?.map(Found::new).transpose()
    }

    pub(super) async fn load_if_meant(&self, kind: Kind, place: &Place, uuid: &str) -> Result<Option<Found>> {
        Ok(self.load_at(kind, place).await?.filter(|found| found.uuid.eq_ignore_ascii_case(uuid)))
    }

    /// Private ones too.
    pub(super) async fn places_in(&self, kind: Kind, namespace: &str) -> Result<Vec<Place>> {
        let listed: Vec<Identifier> = self.list(&["namespaces", namespace, collection(kind)], None).await?;
        Ok(listed.into_iter().map(|it| Place { namespace: namespace.to_owned(), name: it.name }).collect())
    }

    pub(super) async fn properties_of(&self, namespace: &str) -> Result<Option<Value>> {
        let loaded: Option<Value> = self.client.get(&["namespaces", namespace], &[]).await?;
        Ok(loaded.map(|mut loaded| loaded["properties"].take()))
    }

    /// One that `counts`, outside the private namespaces, and that a catalog of folders would delete with this folder.
    pub(super) async fn table_within(&self, folder: &str, counts: fn(&Place) -> bool) -> Result<Option<Place>> {
        let namespaces = self.namespaces(false).await?.into_iter().map(|it| it.join(LEVEL_SEPARATOR));
        let folder = format!("{}/", folder.trim_end_matches('/'));
        for namespace in namespaces.filter(|it| !is_private(it)) {
            let places = match self.places_in(Kind::Table, &namespace).await {
                Err(error) if error.code == ErrorCode::PermissionDenied => continue,
                places => places?,
            };
            let load = |place| async move { (self.load_at(Kind::Table, &place).await, place) };
            let loads = Vec::from_iter(places.into_iter().filter(counts).map(load));
            let mut loads = stream::iter(loads).buffer_unordered(LOADS_AT_ONCE);
            while let Some((loaded, place)) = loads.next().await {
                match loaded {
                    Ok(Some(found)) if !found.is_a_folder() => return Ok(None),
                    Ok(Some(found)) if format!("{}/", found.location).starts_with(&folder) => return Ok(Some(place)),
                    Err(error) if error.code != ErrorCode::PermissionDenied => return Err(error),
                    _ => {}
                }
            }
        }
        Ok(None)
    }

    /// A table that SQL can reach, and that has the same folder.
    pub(super) async fn twin_of(&self, found: &Found) -> Result<Option<Place>> {
        self.table_within(&found.location, |it| !is_private(&it.name)).await
    }

    /// Looks for a table in the whole catalog, and first beside where it was. That is done twice, as one pass can miss a
    /// table that is being moved. What we may not read is passed over, and if `is_last_try`, any table that fails to load.
    pub(super) async fn search(&self, uuid: &str, was_at: &Place, is_last_try: bool) -> Result<Search> {
        self.search_for(Sought { uuid, is_it: &|_| true, is_last_try }, was_at).await
    }

    /// Like [`Self::search`]. A table that is registered a second time keeps its UUID, so one of which nothing else shows
    /// that it is the one that is meant counts only if it is alone.
    pub(super) async fn search_for(&self, sought: Sought<'_>, was_at: &Place) -> Result<Search> {
        let (mut outcome, first) = self.search_in(sought, &was_at.namespace).await?;
        if matches!(outcome, Search::Found(..)) {
            return Ok(outcome);
        }
        let mut others = if self.has_seen_a_swap(&first).await { Vec::new() } else { first.others };
        let (mut passes, mut in_vain) = (0, 0);
        while passes < SEARCH_PASSES {
            if passes + in_vain == MOST_PASSES {
                return self.give_up_search(sought);
            }
            let namespaces = match self.namespaces(true).await {
                Err(error) if error.code == ErrorCode::PermissionDenied => {
                    outcome = Search::Incomplete;
                    break;
                }
                namespaces => namespaces?,
            };
            if namespaces.iter().any(|levels| levels.len() >= MOST_LEVELS) {
                outcome = Search::Incomplete;
            }
            let namespaces = Vec::from_iter(namespaces.iter().map(|levels| levels.join(LEVEL_SEPARATOR)));
            let searches = Vec::from_iter(namespaces.iter().map(|it| self.search_in(sought, it)));
            let (mut searches, mut seen) =
                (stream::iter(searches).buffer_unordered(NAMESPACES_AT_ONCE), Seen::default());
            while let Some((next, more)) = searches.try_next().await? {
                match next {
                    Search::Found(..) => return Ok(next),
                    Search::Incomplete => outcome = next,
                    Search::Gone => {}
                }
                seen.others.extend(more.others);
                seen.strangers.extend(more.strangers);
            }
            if self.has_seen_a_swap(&seen).await {
                in_vain += 1;
                continue;
            }
            passes += 1;
            if seen.others.len() >= others.len() {
                others = seen.others;
            }
        }
        Ok(match (others.pop(), others.is_empty()) {
            (None, _) => outcome,
            (Some((place, found)), true) => Search::Found(place, found),
            (Some(_), false) => Search::Incomplete,
        })
    }

    /// Tables that exchange names during a pass can hide one, but then another is seen twice. So is a table that is
    /// registered twice, which stays under both names.
    async fn has_seen_a_swap(&self, seen: &Seen) -> bool {
        let strangers = seen.strangers.iter().map(|(uuid, place)| (uuid, place));
        let public = strangers.filter(|(_, place)| !is_private(&place.namespace) && !is_private(&place.name));
        let by_uuid = public.chain(seen.others.iter().map(|(place, found)| (&found.uuid, place))).into_group_map();
        for (uuid, places) in &by_uuid {
            let looks = if places.len() > 1 && *uuid != NO_UUID { LOOKS_AT_TWINS * places.len() } else { 0 };
            for place in places.iter().cycle().take(looks) {
                if !matches!(self.load_if_meant(Kind::Table, place, uuid).await, Ok(Some(_))) {
                    return true;
                }
            }
        }
        false
    }

    fn give_up_search(&self, sought: Sought<'_>) -> Result<Search> {
        sought
            .is_last_try
            .then_some(Search::Incomplete)
            .ok_or_else(|| self.client.unavailable("its tables keep moving"))
    }

    /// If a table is gone by the time that it is loaded, the namespace is listed again, and only what is new to it is
    /// loaded: a pass over all of a busy one would always lose another.
    async fn search_in(&self, sought: Sought<'_>, namespace: &str) -> Result<(Search, Seen)> {
        let (Sought { uuid, is_it, is_last_try }, mut seen) = (sought, Seen::default());
        for _ in 0..MOST_LISTINGS {
            let mut places = match self.places_in(Kind::Table, namespace).await {
                Err(error) if error.code == ErrorCode::PermissionDenied => return Ok((Search::Incomplete, seen)),
                places => BTreeSet::from_iter(places?),
            };
            seen.strangers.retain(|(_, place)| places.remove(place));
            let loads = places.into_iter().map(|place| async move { (self.load_at(Kind::Table, &place).await, place) });
            let mut loads = stream::iter(Vec::from_iter(loads)).buffer_unordered(LOADS_AT_ONCE);
            let (mut outcome, mut has_moved) = (Search::Gone, false);
            seen.others.clear();
            while let Some((loaded, place)) = loads.next().await {
                match loaded {
                    Ok(Some(found)) if found.uuid.eq_ignore_ascii_case(uuid) => match is_it(&found) {
                        true => return Ok((Search::Found(place, found), seen)),
                        false => seen.others.push((place, found)),
                    },
                    Ok(Some(found)) => seen.strangers.push((found.uuid, place)),
                    Ok(None) => has_moved = true,
                    Err(error) if will_pass(&error) && !is_last_try => return Err(error),
                    Err(_) => outcome = Search::Incomplete,
                }
            }
            if !has_moved {
                return Ok((outcome, seen));
            }
        }
        Ok((self.give_up_search(sought)?, seen))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_with_a_token_is_private() {
        let token = "0123456789abcdef".repeat(2);
        for name in [private_name("Öl 1", &token), fresh(&private_mark(&token)), private_mark(&token).to_uppercase()] {
            assert!(is_private(&name), "{name}");
        }
        for name in ["holdfast_private_", "holdfast_private_data", &format!("holdfast_{token}")] {
            assert!(!is_private(name), "{name}");
        }
    }
}
