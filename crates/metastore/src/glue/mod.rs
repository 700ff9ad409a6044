//! AWS Glue's Data Catalog, which has the same kinds of table as a Hive Metastore.

mod external;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use holdfast_formats::hive::{Column, Description, Folder, HiveOptions, Partition, Partitions};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_retry::Backoff;
use holdfast_tables::error::{Result, internal};
use reqwest::StatusCode;
use reqwest::header::CONTENT_TYPE;
use serde_json::{Value, json};
use url::Url;

use super::aws::SigV4;
use super::breaker::Breaker;
use super::options::{Options, parse_url};
use super::{Definition, ExternalTables, Metastore};
use crate::CatalogUrl;

const TIMEOUT: Duration = Duration::from_secs(10);
/// Glue throttles readily.
const BACKOFF: Backoff = Backoff::from_millis(200, 1600);
const RETRIES: usize = 3;
const PARTITIONS_PER_PAGE: usize = 1_000;
/// After these a change is sure not to have been made.
const REFUSALS: [&str; 7] = [
    "AlreadyExistsException",
    "ConcurrentModificationException",
    "EntityNotFoundException",
    "InvalidInputException",
    "ResourceNumberLimitExceededException",
    "ThrottlingException",
    "ValidationException",
];

#[derive(Debug)]
pub struct Glue {
    client: Arc<Client>,
    options: HiveOptions,
}

impl Glue {
    /// `glue://REGION`, or `glue://` for the node's own.
    pub fn new(given: &CatalogUrl) -> Result<Self> {
        let (base, options) =
            Options::split(&given.url, &["catalog-id", "endpoint", "recursive-directories", "timestamp-precision"])?;
        let region = base.trim_start_matches("glue://").trim_end_matches('/');
        let signer = SigV4::new("glue", Some(region).filter(|region| !region.is_empty()))?;
        let endpoint = options.get("endpoint").map(str::to_owned).or(std::env::var("AWS_ENDPOINT_URL_GLUE").ok());
        let client = Client {
            name: given.name.clone(),
            http: reqwest::Client::builder().timeout(TIMEOUT).build().map_err(internal)?,
            endpoint: parse_url(&endpoint.unwrap_or(format!("https://glue.{}.amazonaws.com", signer.region())))?,
            catalog_id: options.get("catalog-id").map(str::to_owned),
            signer,
            breaker: Breaker::new(&given.name),
        };
        Ok(Self { client: Arc::new(client), options: options.for_hive_tables()? })
    }
}

#[async_trait]
impl Metastore for Glue {
    fn kind(&self) -> &'static str {
        "hive"
    }

    fn external_tables(&self) -> Option<&dyn ExternalTables> {
        Some(self)
    }

    async fn schemas(&self) -> Result<Vec<String>> {
        let names = self.client.pages("GetDatabases", json!({}), "DatabaseList", |it| text(&it["Name"])).await?;
        names.ok_or_else(|| self.client.failure(ErrorCode::CatalogUnavailable, "it has no such catalog"))
    }

    async fn table_names(&self, schema: &str) -> Result<Vec<String>> {
        let request = json!({ "DatabaseName": schema });
        Ok(self.client.pages("GetTables", request, "TableList", |it| text(&it["Name"])).await?.unwrap_or_default())
    }

    async fn load(&self, schema: &str, name: &str) -> Result<Option<Definition>> {
        let request = json!({ "DatabaseName": schema, "Name": name });
        let Some(reply) = self.client.call("GetTable", request, "Table").await? else { return Ok(None) };
        let table = &reply["Table"];
        let description = Description {
            name: format!("{schema}.{name}"),
            created: table["CreateTime"].to_string(),
            kind: text(&table["TableType"]),
            parameters: properties(&table["Parameters"]),
            columns: columns(&table["StorageDescriptor"]["Columns"]),
            partition_columns: columns(&table["PartitionKeys"]),
            folder: folder(&table["StorageDescriptor"]),
        };
        let partitions = OfTable {
            client: self.client.clone(),
            schema: schema.to_owned(),
            name: name.to_owned(),
            identity: identity(table),
        };
        description.define(Arc::new(partitions), self.options).map(Some)
    }
}

fn identity(table: &Value) -> [Value; 2] {
    [&table["CreateTime"], &table["StorageDescriptor"]["Location"]].map(Value::clone)
}

struct OfTable {
    client: Arc<Client>,
    schema: String,
    name: String,
    identity: [Value; 2],
}

#[async_trait]
impl Partitions for OfTable {
    async fn list(&self) -> Result<Vec<Partition>> {
        let Self { client, schema, name, .. } = self;
        let request = json!({
            "DatabaseName": schema, "TableName": name, "ExcludeColumnSchema": true, "MaxResults": PARTITIONS_PER_PAGE,
        });
        let partition = |it: &Value| {
            let values: Vec<_> = items(&it["Values"]).iter().map(text).collect();
            Partition {
                name: format!("({})", values.join(", ")),
                values,
                folder: Some(folder(&it["StorageDescriptor"]).of_partition_with(&properties(&it["Parameters"]))),
            }
        };
        let dropped = || QueryError::new(ErrorCode::SnapshotGone, format!("{schema}.{name} has just been dropped"));
        client.pages("GetPartitions", request, "Partitions", partition).await?.ok_or_else(dropped)
    }

    async fn is_same_table(&self) -> Result<bool> {
        let request = json!({ "DatabaseName": self.schema, "Name": self.name });
        let found = self.client.call("GetTable", request, "Table").await?;
        Ok(found.is_some_and(|reply| identity(&reply["Table"]) == self.identity))
    }
}

struct Client {
    /// The catalog's, for errors.
    name: String,
    http: reqwest::Client,
    endpoint: Url,
    catalog_id: Option<String>,
    signer: SigV4,
    breaker: Breaker,
}

impl std::fmt::Debug for Client {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.name)
    }
}

impl Client {
    async fn pages<T>(
        &self,
        action: &str,
        mut request: Value,
        member: &str,
        read: impl Fn(&Value) -> T,
    ) -> Result<Option<Vec<T>>> {
        let mut all = Vec::new();
        while let Some(page) = self.call(action, request.clone(), member).await? {
            all.extend(items(&page[member]).iter().map(&read));
            match page["NextToken"].as_str().filter(|token| !token.is_empty()) {
                Some(token) => request["NextToken"] = token.into(),
                None => return Ok(Some(all)),
            }
        }
        Ok(None)
    }

    /// `None` if there is no such thing. An answer without `member` is not Glue's.
    async fn call(&self, action: &str, request: Value, member: &str) -> Result<Option<Value>> {
        if !["DatabaseName", "Name"].iter().filter_map(|key| request[key].as_str()).all(is_valid_name) {
            return Ok(None);
        }
        self.breaker.run(self.keep_trying(action, &self.in_catalog(request), member)).await
    }

    /// Sends a request that changes something, once. An error is retryable if it may have been carried out.
    async fn change(&self, action: &str, request: Value) -> Result<Value> {
        let (status, reply) = self.exchange(action, &self.in_catalog(request)).await?;
        match error_kind(&reply) {
            _ if status.is_success() && reply.is_object() => Ok(reply),
            kind if status.is_client_error() && REFUSALS.contains(&kind) => {
                Err(self.failure(ErrorCode::InvalidQuery, &format!("it refuses {action} with {kind}")))
            }
            kind => Err(self.failure_of(action, status, kind)),
        }
    }

    fn in_catalog(&self, mut request: Value) -> Value {
        if let Some(id) = &self.catalog_id {
            request["CatalogId"] = id.as_str().into();
        }
        request
    }

    async fn keep_trying(&self, action: &str, request: &Value, member: &str) -> Result<Option<Value>> {
        let mut pauses = BACKOFF.pauses().take(RETRIES);
        loop {
            match (self.send(action, request, member).await, pauses.next()) {
                (Err(error), Some(pause)) if error.code.retryable() && self.breaker.may_retry() => {
                    tokio::time::sleep(pause).await
                }
                (outcome, _) => return outcome,
            }
        }
    }

    async fn exchange(&self, action: &str, body: &Value) -> Result<(StatusCode, Value)> {
        let unavailable = |error: reqwest::Error| self.failure(ErrorCode::CatalogUnavailable, &error.to_string());
        let request = self.http.post(self.endpoint.clone()).header("x-amz-target", format!("AWSGlue.{action}"));
        let request = request.header(CONTENT_TYPE, "application/x-amz-json-1.1").body(body.to_string());
        let request = self.signer.sign(request.build().map_err(internal)?).await?;
        let response = self.http.execute(request).await.map_err(unavailable)?;
        let status = response.status();
        Ok((status, serde_json::from_slice(&response.bytes().await.map_err(unavailable)?).unwrap_or_default()))
    }

    async fn send(&self, action: &str, body: &Value, member: &str) -> Result<Option<Value>> {
        let (status, reply) = self.exchange(action, body).await?;
        if status.is_success() && (reply[member].is_array() || reply[member]["Name"].is_string()) {
            return Ok(Some(reply));
        }
        match error_kind(&reply) {
            // On a later page, it may be the token that was not found.
            "EntityNotFoundException" if status.is_client_error() && body["NextToken"].is_null() => Ok(None),
            kind => Err(self.failure_of(action, status, kind)),
        }
    }

    /// Glue's message is left out, since that of a bad signature quotes the session's token.
    fn failure_of(&self, action: &str, status: StatusCode, kind: &str) -> QueryError {
        let denial = || self.failure(ErrorCode::PermissionDenied, &format!("it refuses {action} with {status} {kind}"));
        match kind {
            _ if kind.contains("AccessDenied") => denial(),
            _ if kind.contains("Signature")
                || kind.contains("UnrecognizedClient")
                || status == StatusCode::FORBIDDEN =>
            {
                denial().of_credentials()
            }
            _ => self.failure(ErrorCode::CatalogUnavailable, &format!("it answers {action} with {status} {kind}")),
        }
    }

    fn failure(&self, code: ErrorCode, reason: &str) -> QueryError {
        QueryError::new(code, format!("cannot use Glue for {}: {reason}", self.name))
    }
}

/// Glue has nothing of another name. Asked for one, it gives the same error as for any request that it finds malformed.
fn is_valid_name(name: &str) -> bool {
    let is_allowed = |it: char| matches!(it, '\t' | ' '..='\u{fffd}' | '\u{10000}'..);
    (1..=255).contains(&name.encode_utf16().count()) && name.chars().all(is_allowed)
}

fn error_kind(reply: &Value) -> &str {
    reply["__type"].as_str().and_then(|kind| kind.rsplit('#').next()).unwrap_or_default()
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().to_owned()
}

fn items(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn properties(value: &Value) -> HashMap<String, String> {
    value.as_object().into_iter().flatten().map(|(name, value)| (name.clone(), text(value))).collect()
}

fn columns(list: &Value) -> Vec<Column> {
    items(list).iter().map(|it| Column { name: text(&it["Name"]), type_name: text(&it["Type"]) }).collect()
}

fn folder(descriptor: &Value) -> Folder {
    Folder {
        location: text(&descriptor["Location"]),
        input_format: text(&descriptor["InputFormat"]),
        output_format: text(&descriptor["OutputFormat"]),
        is_bucketed: !items(&descriptor["BucketColumns"]).is_empty(),
        serde: text(&descriptor["SerdeInfo"]["SerializationLibrary"]),
        serde_parameters: properties(&descriptor["SerdeInfo"]["Parameters"]),
        counted_files: None,
    }
}
