//! Tables and views by their exact place in a catalog, which may be a private one, and what the catalog has there.

use std::collections::HashMap;
use std::sync::OnceLock;

use futures::{StreamExt, stream};
use holdfast_commit::{Place, is_private, private_mark};
use holdfast_protocol::ErrorCode;
use holdfast_tables::error::{Result, decoding};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Value;
use serde_json::value::RawValue;

use super::{Identifier, LEVEL_SEPARATOR, RestCatalog};
use crate::iceberg::TableMetadata;
use crate::view::ViewMetadata;
use crate::write::{Intent, Kind, Operation};

/// Version 1 may have none.
const NO_UUID: &str = "00000000-0000-0000-0000-000000000000";
const LOADS_AT_ONCE: usize = 8;

/// A table or a view, of which so little is parsed that no feature of it can get in the way.
pub struct Found {
    pub uuid: String,
    pub location: String,
    pub properties: HashMap<String, Value>,
    refs: HashMap<String, IgnoredAny>,
    metadata_file: String,
    metadata: Box<RawValue>,
    table: OnceLock<Result<Box<TableMetadata>>>,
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

pub fn collection(kind: Kind) -> &'static str {
    if kind == Kind::Table { "tables" } else { "views" }
}

pub fn levels_of(namespace: &str) -> Vec<&str> {
    namespace.split(LEVEL_SEPARATOR).collect()
}

pub fn route(kind: Kind, place: &Place) -> [&str; 4] {
    ["namespaces", &place.namespace, collection(kind), &place.name]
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
            table: OnceLock::new(),
        })
    }

    /// From the answer to a commit.
    pub fn in_answer(body: &[u8]) -> Option<Self> {
        Self::new(serde_json::from_slice(body).ok()?).ok()
    }

    pub fn has_uuid(&self) -> bool {
        self.uuid != NO_UUID
    }

    pub fn has_ref(&self, name: &str) -> bool {
        self.refs.contains_key(name)
    }

    /// Whether it has the intent's tag, snapshot or token.
    pub fn has_receipt_of(&self, intent: &Intent) -> bool {
        match &intent.operation {
            Operation::Write(write) if self.uuid.eq_ignore_ascii_case(&write.uuid) => {
                self.has_ref(&private_mark(&intent.token)) || self.table().is_ok_and(|table| intent.is_in(table))
            }
            Operation::PutView { .. } | Operation::CommentOnView { .. } => {
                self.parse().is_ok_and(|view: ViewMetadata| view.has_version_by(&intent.token))
            }
            _ => false,
        }
    }

    /// The whole of a table's metadata, which is parsed at the first call.
    pub fn table(&self) -> Result<&TableMetadata> {
        self.table.get_or_init(|| self.parse()).as_deref().map_err(Clone::clone)
    }

    /// It differs after each commit.
    pub fn metadata_file(&self) -> &str {
        &self.metadata_file
    }

    pub fn parse<T: DeserializeOwned>(&self) -> Result<T> {
        decoding(&self.metadata_file, || serde_json::from_str(self.metadata.get()))
    }

    pub fn is_a_folder(&self) -> bool {
        is_of_a_folder(&self.metadata_file)
    }
}

/// Metadata files that are called `v1.metadata.json` and so on are those of a catalog that keeps its state in folders,
/// as SeaweedFS's does. It deletes a table's or a schema's whole folder with it.
fn is_of_a_folder(metadata_file: &str) -> bool {
    let version = metadata_file.rsplit('/').next().and_then(|file| file.strip_prefix('v')?.split_once('.'));
    version.is_some_and(|(number, _)| number.parse::<u64>().is_ok())
}

impl RestCatalog {
    pub(super) async fn load_at(&self, kind: Kind, place: &Place) -> Result<Option<Found>> {
        self.client.get(&route(kind, place), &[]).await?.map(Found::new).transpose()
    }

    /// Whether the catalog has only a name here, as its metadata file is gone, and would delete no folder with it.
    pub(super) async fn is_dangling(&self, kind: Kind, place: &Place) -> Result<bool> {
        let loaded = self.client.get_unless_file_is_missing::<IgnoredAny>(&route(kind, place)).await?;
        Ok(loaded.is_err_and(|file| !is_of_a_folder(&file)))
    }

    pub(super) async fn load_if_meant(&self, kind: Kind, place: &Place, uuid: &str) -> Result<Option<Found>> {
        Ok(self.load_at(kind, place).await?.filter(|found| found.uuid.eq_ignore_ascii_case(uuid)))
    }

    /// Private ones too.
    pub(super) async fn places_in(&self, kind: Kind, namespace: &str) -> Result<Vec<Place>> {
        let listed: Vec<Identifier> = self.client.list(&["namespaces", namespace, collection(kind)], None).await?;
        Ok(listed.into_iter().map(|it| Place { namespace: namespace.to_owned(), name: it.name }).collect())
    }

    pub(super) async fn properties_of(&self, namespace: &str) -> Result<Option<Value>> {
        #[derive(Deserialize)]
        struct Described {
            /// Tells the catalog's answer from other JSON.
            #[serde(rename = "namespace")]
            _levels: IgnoredAny,
            #[serde(default)]
            properties: Value,
        }
        Ok(self.client.get(&["namespaces", namespace], &[]).await?.map(|it: Described| it.properties))
    }

    /// Apache's server shows a namespace for any relation that it has. SeaweedFS takes no relation without a real one.
    pub(super) async fn may_make_up_namespaces(&self) -> Result<bool> {
        Ok(self.client.seaweed_bucket().await?.is_none_or(|bucket| bucket.is_empty()))
    }

    /// Whether the namespace has no property of its own, and nothing in it but private names.
    pub(super) async fn may_have_made_up(&self, namespace: &str) -> Result<bool> {
        let is_bare = |it: Value| it.as_object().is_some_and(|all| all.keys().all(|name| name == "location"));
        if !self.may_make_up_namespaces().await? || !self.properties_of(namespace).await?.is_some_and(is_bare) {
            return Ok(false);
        }
        let tables = match self.places_in(Kind::Table, namespace).await {
            Err(error) if error.code == ErrorCode::PermissionDenied => return Ok(false),
            tables => tables?,
        };
        let names = Vec::from_iter(tables.into_iter().map(|it| it.name).chain(self.views_in(namespace).await?));
        Ok(!names.is_empty() && names.iter().all(|name| is_private(name)))
    }

    /// One that `counts`, and that a catalog of folders would delete with this folder.
    pub(super) async fn table_within(&self, folder: &str, counts: impl Fn(&Place) -> bool) -> Result<Option<Place>> {
        let namespaces = self.namespaces(false).await?.into_iter().map(|it| it.join(LEVEL_SEPARATOR));
        let folder = format!("{}/", folder.trim_end_matches('/'));
        for namespace in namespaces {
            let places = match self.places_in(Kind::Table, &namespace).await {
                Err(error) if error.code == ErrorCode::PermissionDenied => continue,
                places => places?,
            };
            let load = |place| async move { (self.load_at(Kind::Table, &place).await, place) };
            let loads = Vec::from_iter(places.into_iter().filter(&counts).map(load));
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

    /// A table that SQL can reach, and that has its files in this folder.
    pub(super) async fn public_table_at(&self, location: &str) -> Result<Option<Place>> {
        self.table_within(location, |it| !is_private(&it.namespace) && !is_private(&it.name)).await
    }
}
