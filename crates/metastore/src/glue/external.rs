//! External tables in Glue.

use async_trait::async_trait;
use holdfast_formats::hive::{Declaration, DeclaredColumn, Description, EXTERNAL_TABLE, Folder, Partition};
use holdfast_protocol::ErrorCode;
use holdfast_tables::error::Result;
use serde_json::{Value, json};

use super::{Glue, items, text};
use crate::ExternalTables;

/// Glue's limits.
const CREATED_PER_CALL: usize = 100;
const DELETED_PER_CALL: usize = 25;

fn declared(columns: &[DeclaredColumn]) -> Value {
    let column = |DeclaredColumn { name, type_name, comment }: &DeclaredColumn| match comment {
        Some(comment) => json!({ "Name": name, "Type": type_name, "Comment": comment }),
        None => json!({ "Name": name, "Type": type_name }),
    };
    columns.iter().map(column).collect()
}

fn descriptor(columns: &Value, folder: &Folder) -> Value {
    json!({
        "Columns": columns,
        "Location": folder.location,
        "InputFormat": folder.input_format,
        "OutputFormat": folder.output_format,
        "SerdeInfo": { "SerializationLibrary": folder.serde, "Parameters": folder.serde_parameters },
    })
}

impl Glue {
    /// Such a request succeeds even if it fails for some of its partitions, which its answer lists.
    async fn change_partitions(&self, action: &str, request: Value, harmless: &str) -> Result<()> {
        let reply = self.client.change(action, request).await?;
        match items(&reply["Errors"]).iter().map(|it| text(&it["ErrorDetail"]["ErrorCode"])).find(|it| it != harmless) {
            Some(kind) => {
                let is_passing = ["Internal", "Timeout"].iter().any(|word| kind.contains(word));
                let code = if is_passing { ErrorCode::CatalogUnavailable } else { ErrorCode::InvalidQuery };
                Err(self.client.failure(code, &format!("it answers {action} with {kind}")))
            }
            None => Ok(()),
        }
    }
}

#[async_trait]
impl ExternalTables for Glue {
    async fn create_table(&self, schema: &str, name: &str, table: &Declaration) -> Result<()> {
        let input = json!({
            "Name": name,
            "TableType": EXTERNAL_TABLE,
            "Parameters": table.parameters,
            "PartitionKeys": declared(&table.partition_columns),
            "StorageDescriptor": descriptor(&declared(&table.columns), &table.folder()),
        });
        self.client.change("CreateTable", json!({ "DatabaseName": schema, "TableInput": input })).await.map(drop)
    }

    async fn drop_table(&self, schema: &str, name: &str) -> Result<()> {
        self.client.change("DeleteTable", json!({ "DatabaseName": schema, "Name": name })).await.map(drop)
    }

    async fn add_partitions(&self, schema: &str, name: &str, table: &Description, new: &[Partition]) -> Result<()> {
        let columns = table.columns.iter().map(|it| json!({ "Name": it.name, "Type": it.type_name })).collect();
        let input = |it: &Partition| {
            Some(json!({ "Values": it.values, "StorageDescriptor": descriptor(&columns, it.folder.as_ref()?) }))
        };
        for partitions in new.chunks(CREATED_PER_CALL) {
            let inputs = Value::from_iter(partitions.iter().filter_map(input));
            let request = json!({ "DatabaseName": schema, "TableName": name, "PartitionInputList": inputs });
            self.change_partitions("BatchCreatePartition", request, "AlreadyExistsException").await?;
        }
        Ok(())
    }

    async fn drop_partitions(&self, schema: &str, name: &str, old: &[Partition]) -> Result<()> {
        for partitions in old.chunks(DELETED_PER_CALL) {
            let values = Value::from_iter(partitions.iter().map(|partition| json!({ "Values": partition.values })));
            let request = json!({ "DatabaseName": schema, "TableName": name, "PartitionsToDelete": values });
            self.change_partitions("BatchDeletePartition", request, "EntityNotFoundException").await?;
        }
        Ok(())
    }
}
