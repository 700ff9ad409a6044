//! What a write needs to know of a REST catalog, and its views.

use std::sync::Arc;

use async_trait::async_trait;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Properties;
use holdfast_tables::error::{Result, decoding, unsupported};
use holdfast_tables::storage::Storage;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::client::Reply;
use super::commit::Committer;
use super::vending::{Access, StorageCredential};
use super::{Identifier, LoadedTable, Page, RestCatalog, is_plain};
use crate::iceberg::TableMetadata;
use crate::view::ViewMetadata;
use crate::write::{Commit, Relation, Settled, Unsettled, Writable};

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
    pub(super) fn namespace_for_writing(&self, schema: &str) -> Result<String> {
        let outside =
            || QueryError::new(ErrorCode::SchemaNotFound, format!("this catalog can have no schema '{schema}'"));
        self.namespace_of(schema).ok_or_else(outside)
    }

    pub(super) async fn namespace_properties(&self, schema: &str) -> Result<Option<Value>> {
        let Some(namespace) = self.namespace_of(schema) else { return Ok(None) };
        let loaded: Option<Value> = self.client.get(&["namespaces", &namespace], &[]).await?;
        Ok(loaded.map(|mut loaded| loaded["properties"].take()))
    }

    pub(super) async fn table(&self, schema: &str, name: &str) -> Result<Option<Relation>> {
        let Some(namespace) = self.namespace_of(schema).filter(|_| is_plain(name)) else { return Ok(None) };
        let loaded: Option<LoadedTable> = self.client.get(&["namespaces", &namespace, "tables", name], &[]).await?;
        let Some(LoadedTable { metadata_location, metadata, .. }) = loaded else { return Ok(None) };
        let metadata = decoding(&metadata_location, || serde_json::from_str(metadata.get()))?;
        Ok(Some(Relation::Table(metadata)))
    }

    pub(super) async fn view(&self, schema: &str, name: &str) -> Result<Option<ViewMetadata>> {
        let Some(namespace) = self.namespace_of(schema).filter(|_| is_plain(name)) else { return Ok(None) };
        let loaded = self.get_if_offered(&["namespaces", &namespace, "views", name], None).await?;
        Ok(loaded.map(|loaded: Loaded<ViewMetadata>| loaded.metadata))
    }

    pub(super) async fn views(&self, schema: &str) -> Result<Vec<String>> {
        let Some(namespace) = self.namespace_of(schema) else { return Ok(Vec::new()) };
        let (route, mut names, mut token) = (["namespaces", &namespace, "views"], Vec::new(), None);
        while let Some(page) = self.get_if_offered::<Page<Identifier>>(&route, token.as_deref()).await? {
            names.extend(page.items.into_iter().flatten().map(|view| view.name));
            token = page.next_page_token.filter(|token| !token.is_empty());
            if token.is_none() {
                break;
            }
        }
        Ok(names)
    }

    async fn send_staging(&self, schema: &str, request: &Value) -> Result<Staged> {
        let (namespace, body) = (self.namespace_for_writing(schema)?, request.to_string().into());
        let reply = self.client.call(Method::POST, &["namespaces", &namespace, "tables"], &[], Some(body)).await?;
        match reply.status {
            status if status.is_success() => serde_json::from_slice(&reply.body)
                .map_err(|_| self.client.unavailable("the metadata of a staged table is malformed")),
            status if status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS => Err(self.refusal(&reply)),
            status => Err(self.client.unavailable(format!("it answered {status}"))),
        }
    }

    /// A table that is not committed yet cannot be loaded, so its credentials are had by staging its location again.
    pub(super) async fn access_for_writing(&self, schema: &str, name: &str, encoded_location: &str) -> Result<Access> {
        let (namespace, location) = (self.namespace_for_writing(schema)?, percent_decode_str(encoded_location));
        let location = location.decode_utf8_lossy();
        let table = match self.client.get(&["namespaces", &namespace, "tables", name], &[]).await? {
            Some(loaded) => loaded,
            None => {
                let any =
                    json!({"type": "struct", "fields": [{"id": 1, "name": "n", "type": "int", "required": false}]});
                let request = json!({"name": name, "location": location, "schema": any, "stage-create": true});
                self.send_staging(schema, &request).await?
            }
        };
        let Staged { metadata, config, storage_credentials } = table;
        let message =
            format!("another table has taken the name {schema}.{name}, so no credentials can be had for the write");
        let access = (metadata.location() == location).then_some(Access { config, storage_credentials });
        access.ok_or_else(|| QueryError::new(ErrorCode::CommitConflict, message))
    }

    /// A server need not have views, and each has its own way to say so.
    async fn get_if_offered<T: DeserializeOwned>(&self, route: &[&str], page: Option<&str>) -> Result<Option<T>> {
        let query = Vec::from_iter(page.map(|token| ("pageToken", token)));
        match self.client.probe(route, &query).await {
            Ok(reply) if matches!(reply.status.as_u16(), 400 | 403..=406 | 501) => Ok(None),
            Ok(reply)
                if let Ok(answer) = serde_json::from_slice(&reply.body)
                    && reply.status.is_success() =>
            {
                Ok(answer)
            }
            _ => self.client.get(route, &query).await,
        }
    }

    /// For a status that says that the request was not carried out, and would not be if it were repeated.
    pub(super) fn refusal(&self, reply: &Reply) -> QueryError {
        let body: Value = serde_json::from_slice(&reply.body).unwrap_or_default();
        let why = body["error"]["message"].as_str().unwrap_or("it gave no reason");
        let message = format!("the Iceberg catalog {} answered {}: {why:.500}", self.client.name(), reply.status);
        match reply.status {
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => QueryError::new(ErrorCode::PermissionDenied, message),
            StatusCode::CONFLICT => QueryError::new(ErrorCode::AlreadyExists, message),
            _ => unsupported(message),
        }
    }
}

#[async_trait]
impl Writable for RestCatalog {
    async fn has_schema(&self, schema: &str) -> Result<bool> {
        Ok(self.namespace_properties(schema).await?.is_some())
    }

    async fn relation(&self, schema: &str, name: &str) -> Result<Option<Relation>> {
        match self.table(schema, name).await? {
            None => Ok(self.view(schema, name).await?.map(|view| Relation::View(view.into()))),
            table => Ok(table),
        }
    }

    async fn stage(&self, schema: &str, name: &str, _: &str, draft: TableMetadata) -> Result<TableMetadata> {
        let mut properties = draft.properties();
        properties.insert("format-version".to_owned(), (draft.format_version() as u8).to_string());
        let request = json!({
            "name": name, "schema": draft.current_schema(), "partition-spec": draft.default_partition_spec(),
            "properties": properties, "stage-create": true,
        });
        let Staged { metadata, config, storage_credentials } = self.send_staging(schema, &request).await?;
        if let Some((vending, grant)) = self.vending.as_ref().zip(self.grant(schema, name, metadata.location())) {
            vending.note(grant, Access { config, storage_credentials });
        }
        Ok(metadata)
    }

    fn grant(&self, schema: &str, name: &str, location: &str) -> Option<Arc<str>> {
        let location = utf8_percent_encode(location, NON_ALPHANUMERIC);
        self.vending.is_some().then(|| format!("{}/{schema}/{name}/{FOR_WRITING}{location}", self.client.name()).into())
    }

    async fn commit(&self, commit: &Commit<'_>, storage: &Storage) -> Result<Settled, Unsettled> {
        let verdict = Committer::new(self, storage, commit).run().await?;
        Ok(Settled { verdict, is_certain: !commit.in_doubt })
    }
}
