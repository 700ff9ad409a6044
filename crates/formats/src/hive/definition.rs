//! What a Hive Metastore or Glue says of a table, and whether that is a table that can be read rightly.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::TimeUnit;
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::text::HiveLines;
use object_store::ListResult;
use serde_json::Value;

use super::{Partitions, TOKEN_PARAMETER};
use crate::Definition;
use crate::iceberg::IcebergTable;

/// Options by which Spark reads only some of a folder's files.
const FILE_FILTERS: [&str; 3] = ["pathGlobFilter", "modifiedAfter", "modifiedBefore"];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Column {
    pub name: String,
    /// In Hive's spelling, such as `array<decimal(5,2)>`.
    pub type_name: String,
}

/// Hive's storage descriptor, of a table or of a partition.
#[derive(Clone, Debug, Default)]
pub struct Folder {
    pub location: String,
    pub input_format: String,
    pub output_format: String,
    pub serde: String,
    pub serde_parameters: HashMap<String, String>,
    pub is_bucketed: bool,
    /// A partition's `numFiles`, which may be stale.
    pub counted_files: Option<usize>,
}

#[derive(Clone)]
pub struct Description {
    /// With its schema, for errors.
    pub name: String,
    /// When it was made, in the metastore's own form.
    pub created: String,
    pub kind: String,
    pub parameters: HashMap<String, String>,
    pub columns: Vec<Column>,
    pub partition_columns: Vec<Column>,
    pub folder: Folder,
}

#[derive(Clone)]
pub struct HiveTable {
    pub description: Description,
    pub partitions: Arc<dyn Partitions>,
    pub options: HiveOptions,
}

/// What a catalog's URL says about how to read its Hive tables.
#[derive(Clone, Copy, Debug)]
pub struct HiveOptions {
    // The URL's `recursive-directories`. True gains the rows in folders within a partition, which is no gain to
    // measure. It is unset by default, and such a table refused, since engines differ and a guess would be a wrong
    // answer. Turn it on if those files are the table's, as after Hive's `UNION ALL`. See
    // journal/hive-and-spark-tables.md.
    /// Whether files in folders within a partition's are read. Engines disagree, so `None` refuses such files.
    pub recursive: Option<bool>,
    // The URL's `timestamp-precision`. It gains Trino's types and values, so that text made from a timestamp is the
    // same. It is unset by default, since rounding loses digits. Set it to match a Trino whose results must be
    // reproduced. See journal/hive-and-spark-tables.md.
    /// The unit to which timestamps are rounded. With `None` they have microseconds, and are never rounded.
    pub timestamp_precision: Option<TimeUnit>,
}

impl Description {
    /// A table that cannot be read is defined all the same, since the access rules must know where it lies.
    pub fn define(self, partitions: Arc<dyn Partitions>, options: HiveOptions) -> Result<Definition> {
        Ok(match self.parameters.get("metadata_location").filter(|_| self.has("table_type", "iceberg")).cloned() {
            Some(metadata_location) => {
                Definition::Iceberg(IcebergTable { metadata_location, metadata: None, grant: None })
            }
            None => Definition::Hive(Box::new(HiveTable { description: self, partitions, options })),
        })
    }

    /// What tells it from an earlier or a later table of the same name.
    pub fn identity(&self) -> String {
        format!(
            "{} {} {}",
            self.created,
            self.folder.location,
            self.parameters.get(TOKEN_PARAMETER).map_or("", String::as_str)
        )
    }

    /// Fails unless it can be read rightly as a Hive table.
    pub fn check(&self) -> Result<()> {
        if self.has("table_type", "iceberg") {
            return Err(unsupported(format!("the metastore does not say which metadata file {} has", self.name)));
        }
        match self.refusal() {
            Some(what) => Err(unsupported(format!("{} is {what}, which is not supported", self.name))),
            None => self.folder.check(&self.name, &self.parameters).map(drop),
        }
    }

    /// The folder that has its files. Spark may keep that in a parameter, or give a pattern below it.
    pub fn root(&self) -> &str {
        let Folder { location, serde_parameters, .. } = &self.folder;
        let location =
            serde_parameters.get("path").filter(|_| location.ends_with("__PLACEHOLDER__")).unwrap_or(location);
        let mut root = location.as_str();
        while self.check().is_err() && is_pattern(root) {
            root = root.rsplit_once('/').map_or("", |(parent, _)| parent);
        }
        root
    }

    /// How many files the metastore has counted in a managed table without partitions, if `listing` of its folder has fewer and
    /// nothing newer. A bucket is moved file by file, so that is how a rename looks half-way. The counts of partitions prove
    /// less, since Spark leaves them stale: see `moves.rs`.
    pub fn unmet_count_of_files(&self, listing: &ListResult) -> Option<i64> {
        let number = |name: &str| self.parameters.get(name)?.parse::<i64>().ok();
        let (counted, counted_at_s) = (number("numFiles")?, number("transient_lastDdlTime")?);
        let is_reliable = self.kind == "MANAGED_TABLE"
            && self.partition_columns.is_empty()
            && listing.common_prefixes.is_empty()
            && listing.objects.iter().all(|it| it.last_modified.timestamp() <= counted_at_s);
        let names = listing.objects.iter().filter_map(|it| it.location.filename());
        let found = names.filter(|name| !name.starts_with(['.', '_'])).count();
        (is_reliable && (found as i64) < counted).then_some(counted)
    }

    /// Each of these may look like a folder of Parquet files, and would give wrong rows if it were read as one.
    fn refusal(&self) -> Option<String> {
        let parameter = |name: &str| self.parameters.get(name).map(|value| value.to_lowercase());
        let is_partitioned = !self.partition_columns.is_empty();
        let spark_format = parameter("spark.sql.sources.provider").filter(|name| name != "hive");
        let other_format = parameter("table_type").or(spark_format.clone()).filter(|name| name != "parquet");
        Some(if self.kind.contains("VIEW") {
            "a view in a Hive Metastore or in Glue".to_owned()
        } else if let Some(format) = other_format.filter(|name| name != "hive").or(parameter("storage_handler")) {
            format!("a table in the format {format}")
        } else if self.has("transactional", "true") {
            "a transactional Hive table".to_owned()
        } else if is_partitioned && self.has("projection.enabled", "true") {
            "a table with Athena's partition projection".to_owned()
        } else if self.has("parquet.column.index.access", "true") {
            "a table whose columns are found by their position".to_owned()
        } else if spark_format.is_some() && self.folder.location.ends_with("__PLACEHOLDER__") || self.has_dummy_column()
        {
            "a table that Spark has described in a way of its own".to_owned()
        } else if spark_format.is_some() && !is_partitioned && is_pattern(&self.folder.location) {
            "a table whose location Spark takes for a pattern".to_owned()
        } else if self.spark_schema().contains("\"__COLLATIONS\"") {
            "a table with one of Spark's collations".to_owned()
        } else if spark_format.is_some() && is_partitioned && !self.has("spark.sql.partitionProvider", "catalog") {
            "a table whose partitions Spark keeps out of the metastore".to_owned()
        } else {
            return None;
        })
    }

    fn has(&self, parameter: &str, value: &str) -> bool {
        self.parameters.get(parameter).is_some_and(|found| found.eq_ignore_ascii_case(value))
    }

    /// As JSON, or empty.
    fn spark_schema(&self) -> String {
        const SCHEMA: &str = "spark.sql.sources.schema";
        let parts = (0..).map_while(|part| self.parameters.get(&format!("{SCHEMA}.part.{part}")));
        self.parameters.get(SCHEMA).into_iter().chain(parts).map(String::as_str).collect()
    }

    /// Where Hive cannot spell some type, Spark leaves the metastore this one column in place of them all.
    fn has_dummy_column(&self) -> bool {
        let schema: Value = serde_json::from_str(&self.spark_schema()).unwrap_or_default();
        let is_only = |fields: &Vec<Value>| {
            fields.len() == 1 + self.partition_columns.len()
                && fields[0]["name"].as_str().is_some_and(|name| name.eq_ignore_ascii_case("col"))
                && fields[0]["type"]["elementType"] == "string"
        };
        matches!(&self.columns[..], [only] if only.name == "col" && only.type_name == "array<string>")
            && schema["fields"].as_array().is_some_and(|fields| !is_only(fields))
    }

    /// The columns that Spark gives a default in files that lack them. The default is in Spark's own SQL.
    pub fn columns_with_defaults(&self) -> Vec<String> {
        let schema: Value = serde_json::from_str(&self.spark_schema()).unwrap_or_default();
        let fields = schema["fields"].as_array().into_iter().flatten();
        let with_default = fields.filter(|field| field["metadata"]["EXISTS_DEFAULT"].is_string());
        with_default.filter_map(|field| field["name"].as_str()).map(str::to_lowercase).collect()
    }
}

fn is_pattern(location: &str) -> bool {
    // A host may be an IPv6 address, in brackets.
    let path = location.split_once("://").map_or(location, |(_, rest)| &rest[rest.find('/').unwrap_or(0)..]);
    path.contains(['*', '?', '[', '{', '\\'])
}

impl Folder {
    pub fn of_partition_with(self, parameters: &HashMap<String, String>) -> Self {
        Self { counted_files: parameters.get("numFiles").and_then(|count| count.parse().ok()), ..self }
    }

    /// Each partition has a format of its own. This gives how it spells its lines, if it is text.
    pub fn check(&self, name: &str, of_table: &HashMap<String, String>) -> Result<Option<HiveLines>> {
        let lines = self.lines(name, of_table)?;
        if self.serde_parameters.get("parquet.column.index.access").is_some_and(|it| it.eq_ignore_ascii_case("true")) {
            return Err(unsupported(format!("the columns of {name} are found by position, which is not supported")));
        }
        let is_set = |option: &&&str| self.serde_parameters.keys().any(|key| key.eq_ignore_ascii_case(option));
        if let Some(option) = FILE_FILTERS.iter().find(is_set) {
            return Err(unsupported(format!("{name} has Spark's option {option}, which is not supported")));
        }
        // A relative one would be taken for a folder beside the coordinator.
        if !self.location.contains(":/") {
            return Err(unsupported(format!("the location of {name} is no URL: '{}'", self.location)));
        }
        Ok(lines)
    }
}
