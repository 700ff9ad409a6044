//! What a write needs to know of a REST catalog, and its views.

use std::sync::Arc;

use async_trait::async_trait;
use holdfast_commit::{Place, is_private, private_name};
use holdfast_protocol::{ErrorCode, Lock, QueryError};
use holdfast_store::Properties;
use holdfast_tables::error::{Result, decoding, unsupported};
use holdfast_tables::storage::Storage;
use iceberg::spec::MAIN_BRANCH;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::client::Request;
use super::commit::{self, cascade, locks, tidy};
use super::place::{levels_of, route};
use super::search::Sought;
use super::vending::{Access, StorageCredential};
use super::{Identifier, LoadedTable, RestCatalog, is_plain};
use crate::iceberg::{TableMetadata, Update};
use crate::view::ViewMetadata;
use crate::write::gate::Gate;
use crate::write::upkeep::outdated::COLLECTS_METADATA;
use crate::write::{
    Base, Commit, Ended, Intent, Kind, Operation, Relation, Settled, TableWrite, Unsettled, Whereabouts, Writable,
    will_pass,
};

#[derive(Deserialize)]
struct Loaded<T> {
    metadata: T,
}

/// A table that need not have a metadata file yet.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Staged {
    metadata: TableMetadata,
    config: Option<Properties>,
    storage_credentials: Option<Vec<StorageCredential>>,
}

/// Starts the last part of a write's grant, which goes on with the table's location.
pub(super) const FOR_WRITING: char = '@';

impl RestCatalog {
    /// `None` if the catalog can have nothing of that name.
    pub(super) fn place_of(&self, schema: &str, name: &str) -> Option<Place> {
        self.place(schema, name).ok().filter(|_| !name.is_empty())
    }

    /// The name is empty for the schema itself.
    pub(super) fn place(&self, schema: &str, name: &str) -> Result<Place> {
        let outside =
            || QueryError::new(ErrorCode::SchemaNotFound, format!("this catalog can have no schema '{schema}'"));
        let namespace = self.namespace_of(schema).ok_or_else(outside)?;
        match name.is_empty() || is_plain(name) {
            true => Ok(Place { namespace, name: name.to_owned() }),
            false => Err(unsupported(format!("this catalog can have no table or view '{name}'"))),
        }
    }

    pub(super) async fn relation_at(&self, place: &Place) -> Result<Option<Relation>> {
        match self.client.get(&route(Kind::Table, place), &[]).await? {
            Some(LoadedTable { metadata_location, metadata, .. }) => {
                Ok(Some(Relation::Table(decoding(&metadata_location, || serde_json::from_str(metadata.get()))?)))
            }
            None => Ok(self.view_at(place).await?.map(|view| Relation::View(view.into()))),
        }
    }

    /// What has this name, if anything.
    pub(super) async fn kind_at(&self, place: &Place) -> Result<Option<Kind>> {
        if self.client.get::<Loaded<IgnoredAny>>(&route(Kind::Table, place), &[]).await?.is_some() {
            return Ok(Some(Kind::Table));
        }
        Ok(self.client.get_visible::<Loaded<IgnoredAny>>(&route(Kind::View, place)).await?.map(|_| Kind::View))
    }

    pub(super) async fn view_at(&self, place: &Place) -> Result<Option<ViewMetadata>> {
        let loaded = self.client.get_visible(&route(Kind::View, place)).await?;
        Ok(loaded.map(|loaded: Loaded<ViewMetadata>| loaded.metadata))
    }

    /// Private ones too.
    pub(super) async fn views_in(&self, namespace: &str) -> Result<Vec<String>> {
        let views: Vec<Identifier> = self.client.list_visible(&["namespaces", namespace, "views"]).await?;
        Ok(views.into_iter().map(|view| view.name).collect())
    }

    /// Whether the write's new table has got a name, for a ledger that has been restored to before it had.
    pub(super) async fn was_created(
        &self,
        intent: &Intent,
        write: &TableWrite,
        storage: &Storage,
        is_last_try: bool,
    ) -> Result<bool> {
        match write.remains(storage).await.map(|it| it.has_metadata) {
            Ok(false) => return Ok(false),
            Err(error) if !will_pass(&error) => return Ok(false),
            found => found?,
        };
        let (home, sought) = (self.home_of(intent)?, Sought { uuid: &write.uuid, intent, is_last_try });
        Ok(self.load_if_meant(Kind::Table, &home, &write.uuid).await?.is_some()
            || self.search(sought, &home).await?.is_some_and(|(place, _)| !is_private(&place.name)))
    }

    /// The catalog's id, which is its address unless the operator has given one.
    pub(super) fn id(&self) -> String {
        self.id.clone().unwrap_or_else(|| self.client.address())
    }

    /// What an intent keeps of the settings that decide which table a name means. An address may have a password.
    fn digest(&self, id: &str) -> String {
        format!("rest-{:016x}-{:016x}", xxh3_64(json!(self.namespace).to_string().as_bytes()), xxh3_64(id.as_bytes()))
    }

    /// Fails if the intent was made for another catalog of this name. A table may be registered in both.
    pub(super) fn check_id(&self, intent: &Intent) -> Result<()> {
        // The address counts too, so that an id can be added while writes run.
        let own = [self.id(), self.client.address()].map(|id| self.digest(&id));
        match intent.root.as_ref().is_none_or(|root| own.contains(root)) {
            true => Ok(()),
            false => Err(self.client.unavailable(
                "the statement was accepted with another id, address or namespace for it; give every coordinator the same",
            )),
        }
    }

    /// The place that the intent changes, if it was made for this catalog.
    pub(super) fn home_of(&self, intent: &Intent) -> Result<Place> {
        self.check_id(intent)?;
        self.place(&intent.schema, &intent.name)
    }

    async fn send_staging(&self, namespace: &str, request: Value) -> Result<Staged> {
        let body = self.client.demand(&Request::post(&["namespaces", namespace, "tables"], request)).await?;
        serde_json::from_slice(&body)
            .map_err(|_| self.client.unavailable("the metadata of a staged table is malformed"))
    }

    /// A table that is not committed yet cannot be loaded, so its credentials are had by staging its location again. That
    /// is done under a private name, as another table may have taken its own.
    pub(super) async fn access_for_writing(&self, schema: &str, name: &str, encoded_location: &str) -> Result<Access> {
        let (place, location) = (self.place(schema, name)?, percent_decode_str(encoded_location).decode_utf8_lossy());
        let table = match self.client.get::<Staged>(&route(Kind::Table, &place), &[]).await? {
            Some(loaded) if loaded.metadata.location() == location => loaded,
            _ => {
                let any =
                    json!({"type": "struct", "fields": [{"id": 1, "name": "n", "type": "int", "required": false}]});
                let name = private_name(name, &format!("{:032x}", xxh3_128(location.as_bytes())));
                let request = json!({"name": name, "location": location, "schema": any, "stage-create": true});
                self.send_staging(&place.namespace, request).await?
            }
        };
        let Staged { metadata, config, storage_credentials } = table;
        let message = format!("the catalog gives no credentials for {location}, where {schema}.{name} is written");
        let access = (metadata.location() == location).then_some(Access { config, storage_credentials });
        access.ok_or_else(|| QueryError::new(ErrorCode::PermissionDenied, message))
    }
}

#[async_trait]
impl Writable for RestCatalog {
    async fn has_schema(&self, schema: &str) -> Result<bool> {
        let Some(namespace) = self.namespace_of(schema) else { return Ok(false) };
        Ok(self.properties_of(&namespace).await?.is_some())
    }

    async fn has_lasting_schema(&self, schema: &str) -> Result<bool> {
        let Some(namespace) = self.namespace_of(schema) else { return Ok(false) };
        // In this order, a made-up one that vanishes between the two looks does not pass for real.
        Ok(!self.may_have_made_up(&namespace).await? && self.has_schema(schema).await?)
    }

    async fn relation(&self, schema: &str, name: &str) -> Result<Option<Relation>> {
        let Some(place) = self.place_of(schema, name) else { return Ok(None) };
        self.relation_at(&place).await
    }

    async fn hidden_view(&self, schema: &str, name: &str) -> Result<Option<Relation>> {
        let Some(place) = self.place_of(schema, name) else { return Ok(None) };
        let loaded = self.client.get(&route(Kind::View, &place), &[]).await?;
        Ok(loaded.map(|loaded: Loaded<ViewMetadata>| Relation::View(loaded.metadata.into())))
    }

    fn check_name(&self, schema: &str, name: &str) -> Result<()> {
        self.place(schema, name).map(drop)
    }

    /// SeaweedFS takes only a few characters. A commit would take its answer to any other for an outage.
    async fn try_name(&self, schema: &str, name: &str) -> Result<()> {
        let place = self.place(schema, name)?;
        if self.client.seaweed_bucket().await?.is_some()
            && self.client.finds_malformed(&route(Kind::Table, &place)).await?
        {
            return Err(unsupported(format!("this catalog can have no table or view '{name}'")));
        }
        Ok(())
    }

    async fn check_safe_to_rename_or_drop(&self) -> Result<()> {
        if self.allows_unsafe_ddl || self.client.seaweed_bucket().await?.is_none() {
            return Ok(());
        }
        Err(unsupported(format!(
            "the catalog {} answers like SeaweedFS, which can lose a table when a CREATE, DROP or RENAME races another \
             request; to run them anyway, add allow-unsafe-ddl=true to its URL",
            self.client.name()
        )))
    }

    async fn check_no_schema_within(&self, intent: &Intent) -> Result<()> {
        let namespace = self.place(&intent.schema, "")?.namespace;
        let (levels, children): (_, Vec<Vec<String>>) =
            (levels_of(&namespace), self.client.list(&["namespaces"], Some(&namespace)).await?);
        let child = children.iter().find(|it| it.len() > levels.len() && it[..levels.len()] == levels[..]);
        let message = child.map(|child| format!("schema '{intent}' still has the schema {}", child.join(".")));
        message.map_or(Ok(()), |message| Err(QueryError::new(ErrorCode::SchemaNotEmpty, message)))
    }

    fn check_replaceable(&self, view: &ViewMetadata, name: &str) -> Result<()> {
        view.check_no_dialect_is_lost(name)
    }

    /// Under its private name, which also gives it a folder that no other table has had.
    async fn stage(&self, schema: &str, name: &str, token: &str, draft: TableMetadata) -> Result<TableMetadata> {
        let mut properties = draft.properties();
        properties.insert("format-version".to_owned(), (draft.format_version() as u8).to_string());
        properties.insert(COLLECTS_METADATA.to_owned(), true.to_string());
        let request = json!({
            "name": private_name(name, token), "schema": draft.current_schema(), "partition-spec": draft.default_partition_spec(),
            "write-order": draft.default_sort_order(), "properties": properties, "stage-create": true,
        });
        let Staged { metadata, config, storage_credentials } =
            self.send_staging(&self.place(schema, name)?.namespace, request).await?;
        if let Some((vending, grant)) = self.vending.as_ref().zip(self.grant(schema, name, metadata.location())) {
            vending.note(grant, Access { config, storage_credentials });
        }
        Ok(metadata)
    }

    fn grant(&self, schema: &str, name: &str, location: &str) -> Option<Arc<str>> {
        let location = utf8_percent_encode(location, NON_ALPHANUMERIC);
        self.vending.is_some().then(|| format!("{}/{schema}/{name}/{FOR_WRITING}{location}", self.client.name()).into())
    }

    async fn takes_only_parquet_names(&self) -> Result<bool> {
        Ok(self.client.seaweed_bucket().await?.is_some())
    }

    async fn locks(&self, intent: &Intent) -> Result<Vec<Lock>> {
        locks::needed(self, intent).await
    }

    fn root(&self) -> Option<String> {
        Some(self.digest(&self.id()))
    }

    async fn commit(&self, commit: &Commit<'_>, storage: &Storage, gate: Gate<'_>) -> Result<Settled, Unsettled> {
        commit::run(self, storage, gate, commit).await
    }

    async fn amend(&self, intent: &Intent, table: &TableMetadata, updates: &[Update]) -> Result<()> {
        let (uuid, mut place) = (table.uuid(), self.home_of(intent)?);
        if self.load_if_meant(Kind::Table, &place, uuid).await?.is_none() {
            let found = self.search(Sought { uuid, intent, is_last_try: true }, &place).await?;
            place = found.ok_or_else(|| intent.missing(Kind::Table))?.0;
        }
        let is_at = |name: &str, id| json!({"type": "assert-ref-snapshot-id", "ref": name, "snapshot-id": id});
        let mut requirements =
            vec![json!({"type": "assert-table-uuid", "uuid": uuid}), is_at(MAIN_BRANCH, table.current_snapshot_id())];
        for update in updates {
            if let Update::SetSnapshotRef { ref_name, .. } = update {
                requirements.push(is_at(ref_name, table.reference(ref_name).map(|it| it.snapshot_id)));
            }
        }
        let body = json!({"requirements": requirements, "updates": updates});
        self.client.demand(&Request::post(&route(Kind::Table, &place), body)).await.map(drop)
    }

    async fn whereabouts(&self, intent: &Intent, write: &TableWrite, storage: &Storage) -> Result<Whereabouts> {
        let Ok(home) = self.home_of(intent) else { return Ok(Whereabouts::Unknown) };
        if let Some(found) = self.load_if_meant(Kind::Table, &home, &write.uuid).await? {
            return found.parse().map(Whereabouts::Here);
        }
        let may_name_files = write.remains(storage).await.map(|it| it.has_metadata && it.has_manifests)?;
        if !may_name_files && matches!(write.base, Base::New(_)) {
            return Ok(Whereabouts::Nowhere);
        }
        let sought = Sought { uuid: &write.uuid, intent, is_last_try: true };
        Ok(match self.search(sought, &home).await? {
            Some((_, found)) => Whereabouts::Here(found.parse()?),
            _ if may_name_files => Whereabouts::Unknown,
            _ => Whereabouts::Nowhere,
        })
    }

    async fn has_made(&self, intent: &Intent, write: &TableWrite, storage: &Storage) -> Result<bool> {
        commit::find::has_made(self, storage, intent, write).await
    }

    async fn tidy(&self, intent: &Intent, ended: Ended<'_>, storage: &Storage, gate: Gate<'_>) -> Result<()> {
        match &intent.operation {
            Operation::DropSchemaCascade(members) => cascade::sweep(self, storage, gate, intent, members, ended).await,
            _ => tidy::sweep(self, storage, gate, intent, ended).await,
        }
    }
}
