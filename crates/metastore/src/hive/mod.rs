//! A Hive Metastore, of version 2.3 or later, over plain Thrift. The numbers here are the ids of fields in its interface.

mod client;
mod external;
mod thrift;

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use holdfast_formats::hive::{Column, DEFAULT_PARTITION, Description, Folder, HiveOptions, Partition, Partitions};
use holdfast_tables::error::Result;
use percent_encoding::percent_decode_str;

use self::client::Client;
use self::thrift::Argument::{Short, Struct, Text, Texts};
use self::thrift::Value;
use super::options::Options;
use super::{Definition, ExternalTables, Metastore};
use crate::CatalogUrl;

const DEFAULT_PORT: u16 = 9083;
const PARTITIONS_PER_CALL: usize = 500;

#[derive(Debug)]
pub struct HiveMetastore {
    client: Arc<Client>,
    options: HiveOptions,
}

impl HiveMetastore {
    /// `thrift://host:port`, or several of those with commas between them.
    pub fn new(given: &CatalogUrl) -> Result<Self> {
        let (servers, options) = Options::split(&given.url, &["recursive-directories", "timestamp-precision"])?;
        let servers = servers.split(',').map(|server| server.trim_start_matches("thrift://").trim_end_matches('/'));
        let with_port =
            |server: &str| if server.contains(':') { server.into() } else { format!("{server}:{DEFAULT_PORT}") };
        let client = Arc::new(Client::new(&given.name, servers.map(with_port).collect()));
        Ok(Self { client, options: options.for_hive_tables()? })
    }
}

#[async_trait]
impl Metastore for HiveMetastore {
    fn kind(&self) -> &'static str {
        "hive"
    }

    fn external_tables(&self) -> Option<&dyn ExternalTables> {
        Some(self)
    }

    async fn schemas(&self) -> Result<Vec<String>> {
        Ok(self.client.call("get_all_databases", &[], None).await?.map(|names| names.texts()).unwrap_or_default())
    }

    async fn table_names(&self, schema: &str) -> Result<Vec<String>> {
        if !is_plain(schema) {
            return Ok(Vec::new());
        }
        match self.client.call("get_all_tables", &[(1, Text(schema))], None).await {
            // The method has no exception of its own for that.
            Err(_) if self.schemas().await.is_ok_and(|all| !all.iter().any(|it| it == schema)) => Ok(Vec::new()),
            names => Ok(names?.map(|names| names.texts()).unwrap_or_default()),
        }
    }

    async fn load(&self, schema: &str, name: &str) -> Result<Option<Definition>> {
        if !is_plain(schema) || !is_plain(name) {
            return Ok(None);
        }
        let Some(result) = get_table(&self.client, schema, name).await? else { return Ok(None) };
        let table = result.field(1);
        let description = Description {
            name: format!("{schema}.{name}"),
            created: table.field(4).number().to_string(),
            kind: table.field(12).text(),
            parameters: table.field(9).properties(),
            columns: columns(table.field(7).field(1)),
            partition_columns: columns(table.field(8)),
            folder: folder(table.field(7)),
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

async fn get_table(client: &Client, schema: &str, name: &str) -> Result<Option<Value>> {
    client.call("get_table_req", &[(1, Struct(&[(1, Text(schema)), (2, Text(name))]))], Some(2)).await
}

/// When it was made, its id if the metastore gives one, and its location.
fn identity(table: &Value) -> [Value; 3] {
    [table.field(4), table.field(25), table.field(7).field(2)].map(Value::clone)
}

struct OfTable {
    client: Arc<Client>,
    schema: String,
    name: String,
    identity: [Value; 3],
}

#[async_trait]
impl Partitions for OfTable {
    async fn list(&self) -> Result<Vec<Partition>> {
        const ALL: i16 = -1;
        let arguments = [(1, Text(&self.schema)), (2, Text(&self.name)), (3, Short(ALL))];
        let names = self.client.call("get_partition_names", &arguments, None).await?;
        let partition = |name: String| {
            let values = name.split('/').map(|pair| pair.split_once('=').map_or(pair, |(_, value)| value));
            let values = values.map(|value| percent_decode_str(value).decode_utf8_lossy().into_owned()).collect();
            Partition { name, values, folder: None }
        };
        Ok(names.map(|names| names.texts()).unwrap_or_default().into_iter().map(partition).collect())
    }

    async fn is_same_table(&self) -> Result<bool> {
        let found = get_table(&self.client, &self.schema, &self.name).await?;
        Ok(found.is_some_and(|result| identity(result.field(1)) == self.identity))
    }

    async fn folders(&self, partitions: &[&Partition]) -> Result<Vec<Option<Folder>>> {
        let names: Vec<&str> = partitions.iter().map(|partition| partition.name.as_str()).collect();
        let get = async |names: &[&str]| {
            let arguments = [(1, Text(&self.schema)), (2, Text(&self.name)), (3, Texts(names))];
            self.client.call("get_partitions_by_names", &arguments, Some(2)).await
        };
        let mut calls = Vec::new();
        for names in names.chunks(PARTITIONS_PER_CALL) {
            calls.push(get(names));
        }
        let replies = try_join_all(calls).await?;
        let as_named = |value: String| if value.is_empty() { DEFAULT_PARTITION.to_owned() } else { value };
        let found = replies.iter().flatten().flat_map(Value::items);
        let found: HashMap<Vec<String>, Folder> = found
            .map(|it| {
                (
                    it.field(1).texts().into_iter().map(as_named).collect(),
                    folder(it.field(6)).of_partition_with(&it.field(7).properties()),
                )
            })
            .collect();
        Ok(partitions.iter().map(|partition| found.get(&partition.values).cloned()).collect())
    }
}

fn columns(list: &Value) -> Vec<Column> {
    list.items().iter().map(|it| Column { name: it.field(1).text(), type_name: it.field(2).text() }).collect()
}

fn folder(descriptor: &Value) -> Folder {
    let (location, input_format, serde) = (descriptor.field(2).text(), descriptor.field(3).text(), descriptor.field(7));
    Folder {
        location,
        input_format,
        output_format: descriptor.field(4).text(),
        is_bucketed: !descriptor.field(8).items().is_empty(),
        serde: serde.field(2).text(),
        serde_parameters: serde.field(3).properties(),
        counted_files: None,
    }
}

/// The server trims a name, and takes `@catalog#schema` and patterns. Each would be a second name for a table, which no
/// access rule knows.
fn is_plain(name: &str) -> bool {
    !name.is_empty() && !name.contains(|it: char| it.is_whitespace() || it.is_control() || "@#!*|".contains(it))
}
