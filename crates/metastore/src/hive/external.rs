//! External tables in a Hive Metastore. The numbers are the ids of fields in its interface.

use async_trait::async_trait;
use holdfast_formats::hive::{Declaration, DeclaredColumn, Description, EXTERNAL_TABLE, Folder, Partition};
use holdfast_tables::error::Result;

use super::thrift::Argument::{self, Flag, Int, Properties, Record, Records, Text, TextList};
use super::{HiveMetastore, PARTITIONS_PER_CALL};
use crate::ExternalTables;

const DELETES_DATA: Argument<'_> = Flag(false);
const NO_SUCH_OBJECT: Option<i16> = Some(1);

fn declared(columns: &[DeclaredColumn]) -> Argument<'_> {
    let fields = columns.iter().map(|column| {
        let comment = column.comment.as_ref().map(|comment| (3, Text(comment)));
        [(1, Text(&column.name)), (2, Text(&column.type_name))].into_iter().chain(comment).collect()
    });
    Records(fields.collect())
}

fn descriptor<'a>(name: &'a str, columns: Argument<'a>, folder: &'a Folder) -> Argument<'a> {
    let parameters = Properties(folder.serde_parameters.iter().collect());
    Record(vec![
        (1, columns),
        (2, Text(&folder.location)),
        (3, Text(&folder.input_format)),
        (4, Text(&folder.output_format)),
        (6, Int(-1)),
        (7, Record(vec![(1, Text(name)), (2, Text(&folder.serde)), (3, parameters)])),
        (8, TextList(&[])),
        (9, Records(Vec::new())),
        (10, Properties(Vec::new())),
    ])
}

#[async_trait]
impl ExternalTables for HiveMetastore {
    async fn create_table(&self, schema: &str, name: &str, table: &Declaration) -> Result<()> {
        let folder = table.folder();
        let table = Record(vec![
            (1, Text(name)),
            (2, Text(schema)),
            (3, Text("holdfast")),
            (7, descriptor(name, declared(&table.columns), &folder)),
            (8, declared(&table.partition_columns)),
            (9, Properties(table.parameters.iter().collect())),
            (12, Text(EXTERNAL_TABLE)),
        ]);
        self.client.change("create_table", &[(1, table)], None).await
    }

    async fn drop_table(&self, schema: &str, name: &str) -> Result<()> {
        self.client.change("drop_table", &[(1, Text(schema)), (2, Text(name)), (3, DELETES_DATA)], None).await
    }

    async fn add_partitions(&self, schema: &str, name: &str, table: &Description, new: &[Partition]) -> Result<()> {
        let columns =
            || Records(table.columns.iter().map(|it| vec![(1, Text(&it.name)), (2, Text(&it.type_name))]).collect());
        for partitions in new.chunks(PARTITIONS_PER_CALL) {
            let located =
                partitions.iter().filter_map(|partition| Some((&partition.values, partition.folder.as_ref()?)));
            let records = located.map(|(values, folder)| {
                let descriptor = descriptor(name, columns(), folder);
                vec![
                    (1, TextList(values)),
                    (2, Text(schema)),
                    (3, Text(name)),
                    (6, descriptor),
                    (7, Properties(Vec::new())),
                ]
            });
            let (if_not_exists, needs_result) = ((4, Flag(true)), (5, Flag(false)));
            let request =
                vec![(1, Text(schema)), (2, Text(name)), (3, Records(records.collect())), if_not_exists, needs_result];
            self.client.change("add_partitions_req", &[(1, Record(request))], None).await?;
        }
        Ok(())
    }

    async fn drop_partitions(&self, schema: &str, name: &str, old: &[Partition]) -> Result<()> {
        for partition in old {
            let arguments = [(1, Text(schema)), (2, Text(name)), (3, Text(&partition.name)), (4, DELETES_DATA)];
            self.client.change("drop_partition_by_name", &arguments, NO_SUCH_OBJECT).await?;
        }
        Ok(())
    }
}
