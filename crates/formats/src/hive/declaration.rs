//! From a `CREATE TABLE` to what a metastore is told of an external table. It is what Trino would tell it.

use std::collections::BTreeMap;

use ::serde::{Deserialize, Serialize};
use holdfast_connector::{ColumnDefinition, Property, TableDefinition};
use holdfast_functions::{RowField, Type};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, unsupported};
use itertools::Itertools;

use super::Folder;
use super::serde::{
    CSV_SERDE, JSON_SERDES, OPENX_JSON_SERDE, PARQUET_INPUT_FORMATS, PARQUET_SERDES, TEXT_INPUT_FORMAT, TEXTFILE_SERDE,
};

pub const EXTERNAL_LOCATION: &str = "external_location";
pub const EXTERNAL_TABLE: &str = "EXTERNAL_TABLE";
/// The parameter that has the token of the statement which declared a table. By it a repeated commit knows its own work.
pub const TOKEN_PARAMETER: &str = "holdfast.token";

const PARQUET_OUTPUT_FORMAT: &str = "org.apache.hadoop.hive.ql.io.parquet.MapredParquetOutputFormat";
const TEXT_OUTPUT_FORMAT: &str = "org.apache.hadoop.hive.ql.io.HiveIgnoreKeyTextOutputFormat";
const FORMATS: &str = "'CSV', 'TEXTFILE', 'JSON', 'OPENX_JSON' or 'PARQUET'";

#[derive(Clone, Copy)]
enum Takes {
    Count,
    Character,
    Text,
}

/// Trino's properties, each with Hive's parameter and the formats that have it.
const PROPERTIES: [(&str, &str, Takes, &[&str]); 8] = [
    ("skip_header_line_count", "skip.header.line.count", Takes::Count, &["CSV", "TEXTFILE"]),
    ("skip_footer_line_count", "skip.footer.line.count", Takes::Count, &["CSV", "TEXTFILE"]),
    ("csv_separator", "separatorChar", Takes::Character, &["CSV"]),
    ("csv_quote", "quoteChar", Takes::Character, &["CSV"]),
    ("csv_escape", "escapeChar", Takes::Character, &["CSV"]),
    ("textfile_field_separator", "field.delim", Takes::Character, &["TEXTFILE"]),
    ("textfile_field_separator_escape", "escape.delim", Takes::Character, &["TEXTFILE"]),
    ("null_format", "serialization.null.format", Takes::Text, &["TEXTFILE"]),
];

/// It is kept in a query's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Declaration {
    pub columns: Vec<DeclaredColumn>,
    pub partition_columns: Vec<DeclaredColumn>,
    pub location: String,
    pub input_format: String,
    pub output_format: String,
    pub serde: String,
    pub parameters: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeclaredColumn {
    pub name: String,
    /// In Hive's spelling.
    pub type_name: String,
    pub comment: Option<String>,
}

fn invalid(message: impl Into<String>) -> QueryError {
    QueryError::new(ErrorCode::InvalidQuery, message)
}

fn text<'a>(definition: &'a TableDefinition, name: &str) -> Result<Option<&'a str>> {
    match definition.properties.iter().find(|(given, _)| given == name) {
        Some((_, Property::Text(text))) => Ok(Some(text)),
        Some(_) => Err(invalid(format!("{name} takes one value"))),
        None => Ok(None),
    }
}

/// The place that a definition names, as a URL.
pub fn external_location(definition: &TableDefinition) -> Result<Option<String>> {
    text(definition, EXTERNAL_LOCATION)?.map(|given| folder_url(given, EXTERNAL_LOCATION)).transpose()
}

/// The URL of a folder that SQL has `given`. Errors call it `what`.
pub fn folder_url(given: &str, what: &str) -> Result<String> {
    // Other programs that use the metastore would resolve these in ways of their own.
    let is_odd = given.split('/').any(|part| matches!(part, "." | "..")) || given.contains(['%', '*', '?', '#', '\\']);
    match given {
        _ if is_odd || given.contains(char::is_control) => {
            Err(invalid(format!("{what} must be a plain folder, without .. or any of % * ? # \\")))
        }
        _ if given.starts_with('/') => Ok(format!("file://{given}")),
        _ if given.contains(":/") => Ok(given.to_owned()),
        _ => Err(invalid(format!("{what} must be a URL, such as 's3://bucket/folder'"))),
    }
}

impl Declaration {
    pub fn new(definition: &TableDefinition, token: &str) -> Result<Self> {
        let managed = || unsupported(format!("a table in a Hive Metastore or Glue needs an {EXTERNAL_LOCATION}"));
        let location = external_location(definition)?.ok_or_else(managed)?;
        let format =
            text(definition, "format")?.ok_or_else(|| invalid(format!("give the table's format: {FORMATS}")))?;
        let format = format.to_uppercase();
        let of_text = |serde| [serde, TEXT_INPUT_FORMAT, TEXT_OUTPUT_FORMAT];
        let [serde, input_format, output_format] = match &*format {
            "CSV" => of_text(CSV_SERDE),
            "TEXTFILE" => of_text(TEXTFILE_SERDE),
            "JSON" => of_text(JSON_SERDES[0]),
            "OPENX_JSON" => of_text(OPENX_JSON_SERDE),
            "PARQUET" => [PARQUET_SERDES[0], PARQUET_INPUT_FORMATS[0], PARQUET_OUTPUT_FORMAT],
            _ => return Err(unsupported(format!("the format {format} is not supported, only {FORMATS}"))),
        }
        .map(str::to_owned);
        let mut parameters = parameters(definition, &format)?;
        parameters.extend([("EXTERNAL", "TRUE"), (TOKEN_PARAMETER, token)].map(|(name, it)| (name.into(), it.into())));
        parameters.extend(definition.comment.clone().map(|comment| ("comment".into(), comment)));
        let (stored, keys) = split_columns(definition)?;
        if let Some(column) = stored.iter().find(|column| format == "CSV" && column.ty != Type::Varchar(None)) {
            let remedy = "cast it in a view, or use the format TEXTFILE if no field is in quotes";
            return Err(unsupported(format!("each column of CSV is a varchar, and {} is not; {remedy}", column.name)));
        }
        let declare = |columns: &[ColumnDefinition]| columns.iter().map(DeclaredColumn::new).collect::<Result<_>>();
        let (columns, partition_columns) = (declare(stored)?, declare(keys)?);
        let declaration = Self { columns, partition_columns, location, input_format, output_format, serde, parameters };
        declaration.folder().check("the table", &declaration.parameters.clone().into_iter().collect())?;
        Ok(declaration)
    }

    pub fn folder(&self) -> Folder {
        let Self { location, input_format, output_format, serde, .. } = self.clone();
        Folder { location, input_format, output_format, serde, ..Folder::default() }
    }
}

fn parameters(definition: &TableDefinition, format: &str) -> Result<BTreeMap<String, String>> {
    const GENERAL: [&str; 3] = ["format", EXTERNAL_LOCATION, "partitioned_by"];
    let parameter = |name: &String| {
        let Some((_, parameter, takes, formats)) = PROPERTIES.iter().find(|(known, ..)| known == name) else {
            let known = GENERAL.iter().chain(PROPERTIES.iter().map(|(known, ..)| known)).join(", ");
            return Err(unsupported(format!("an external table has the properties {known}, and not {name}")));
        };
        let value = text(definition, name)?.unwrap_or_default();
        match takes {
            _ if !formats.contains(&format) => Err(invalid(format!("{name} is only for {}", formats.join(" and ")))),
            Takes::Count if value.parse::<u16>().is_err() => Err(invalid(format!("{name} must be a count of lines"))),
            Takes::Character if value.len() != 1 => Err(invalid(format!("{name} must be one ASCII character"))),
            Takes::Count | Takes::Character | Takes::Text => Ok((parameter.to_string(), value.to_owned())),
        }
    };
    definition
        .properties
        .iter()
        .map(|(name, _)| name)
        .filter(|name| !GENERAL.contains(&&***name))
        .map(parameter)
        .collect()
}

/// The columns of the files, and those of the partitions.
fn split_columns(definition: &TableDefinition) -> Result<(&[ColumnDefinition], &[ColumnDefinition])> {
    let names = match definition.properties.iter().find(|(name, _)| name == "partitioned_by") {
        Some((_, Property::List(names))) => &names[..],
        Some(_) => return Err(invalid("partitioned_by takes an array of columns' names")),
        None => &[],
    };
    let (stored, keys) = definition.columns.split_at(definition.columns.len().saturating_sub(names.len()));
    if stored.is_empty() || !keys.iter().map(|key| key.name.to_lowercase()).eq(names.iter().map(|it| it.to_lowercase()))
    {
        return Err(invalid("partitioned_by must name the table's last columns, in their order, and not all"));
    }
    match keys.iter().find(|key| matches!(key.ty, Type::Varbinary | Type::Array(_) | Type::Map(..) | Type::Row(_))) {
        Some(key) => Err(unsupported(format!("a partition cannot have the type {}, as {} has", key.ty, key.name))),
        None => Ok((stored, keys)),
    }
}

impl DeclaredColumn {
    fn new(ColumnDefinition { name, ty, is_required, comment }: &ColumnDefinition) -> Result<Self> {
        let refused =
            |what: &str| unsupported(format!("the column {name} {what}, which an external table cannot have"));
        if *is_required {
            return Err(refused("is NOT NULL"));
        }
        // Hive keeps a table's names as one text, with commas between them.
        if name.contains(',') || name.trim() != name {
            return Err(refused("has a comma in its name, or a space at an end"));
        }
        let type_name = type_name(ty).ok_or_else(|| refused(&format!("has the type {ty}")))?;
        Ok(Self { name: name.to_lowercase(), type_name, comment: comment.clone() })
    }
}

fn type_name(ty: &Type) -> Option<String> {
    let member = |RowField { name, ty }: &RowField| {
        let name = name.as_ref().filter(|name| name.chars().all(|it| it.is_alphanumeric() || it == '_'))?;
        Some(format!("{}:{}", name.to_lowercase(), type_name(ty)?))
    };
    Some(match ty {
        Type::Boolean | Type::Tinyint | Type::Smallint | Type::Bigint | Type::Double | Type::Date => ty.to_string(),
        Type::Integer => "int".into(),
        Type::Real => "float".into(),
        Type::Decimal { precision, scale } => format!("decimal({precision},{scale})"),
        Type::Varchar(None) => "string".into(),
        Type::Varchar(Some(length @ 1..=65_535)) => format!("varchar({length})"),
        Type::Varbinary => "binary".into(),
        Type::Timestamp(_) => "timestamp".into(),
        Type::Array(item) => format!("array<{}>", type_name(item)?),
        Type::Map(key, value) => {
            format!("map<{},{}>", type_name(key).filter(|it| !it.contains('<'))?, type_name(value)?)
        }
        Type::Row(fields) => format!("struct<{}>", fields.iter().map(member).collect::<Option<Vec<_>>>()?.join(",")),
        _ => return None,
    })
}
