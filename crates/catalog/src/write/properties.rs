//! Trino's table properties, as `CREATE TABLE ... WITH` and `SET PROPERTIES` give them, in Iceberg's terms.
//!
//! A property that only advises on speed is stored for other engines, even if our writer does not act on it. One that
//! asks for a format or a location which we would not use is refused.

use std::collections::HashMap;

use holdfast_iceberg::types::NAME_MAPPING_PROPERTY;
use holdfast_tables::error::{Result, unsupported};
use iceberg::spec::{
    FormatVersion, NameMapping, NullOrder, Schema, SortDirection, SortField, Transform, UnboundPartitionSpec,
};
use itertools::Itertools;

use super::Property;
use super::definition::invalid;
use super::evolution::namesake;
use super::layout::{COMPRESSION, compression};
use super::upkeep::{AUTO_EXPIRY, AUTO_UPKEEP};
use crate::iceberg::sql_types::to_sql;

const FORMAT: &str = "write.format.default";
/// The name of a column follows it.
pub(super) const BLOOM_FILTER: &str = "write.parquet.bloom-filter-enabled.column.";
pub(crate) const DELETES_OLD_METADATA: &str = "write.metadata.delete-after-commit.enabled";

/// The properties that are true or false, and those that are counts, by Trino's name and by Iceberg's.
const FLAGS: [(&str, &str); 4] = [
    ("auto_upkeep", AUTO_UPKEEP),
    ("auto_expiry", AUTO_EXPIRY),
    ("object_store_layout_enabled", "write.object-storage.enabled"),
    ("delete_after_commit_enabled", DELETES_OLD_METADATA),
];
const COUNTS: [(&str, &str); 2] = [
    ("max_commit_retry", "commit.retry.num-retries"),
    ("max_previous_versions", "write.metadata.previous-versions-max"),
];

/// What a statement's properties ask for. Whatever they do not mention is `None`.
#[derive(Default)]
pub(super) struct TableProperties {
    pub spec: Option<UnboundPartitionSpec>,
    pub sort_order: Option<Vec<SortField>>,
    pub format_version: Option<FormatVersion>,
    /// Iceberg's own properties.
    pub stored: HashMap<String, String>,
    /// The names of Iceberg's properties that lose their values, unless `stored` has new ones.
    reset: Vec<&'static str>,
}

impl TableProperties {
    /// A value of `None` stands for `DEFAULT`.
    pub fn parse<'a>(given: impl Iterator<Item = (&'a str, Option<&'a Property>)>, schema: &Schema) -> Result<Self> {
        let mut properties = Self::default();
        for (name, value) in given {
            properties.take(name, value, schema)?;
        }
        Ok(properties)
    }

    /// Whether a table that has this property of Iceberg's loses it.
    pub fn removes(&self, key: &str) -> bool {
        let is_reset = |reset: &&str| key == *reset || *reset == BLOOM_FILTER && key.starts_with(reset);
        self.reset.iter().any(is_reset) && !self.stored.contains_key(key)
    }

    fn take(&mut self, name: &str, value: Option<&Property>, schema: &Schema) -> Result<()> {
        let list = || match value {
            None => Ok(&[][..]),
            Some(Property::List(items)) => Ok(&items[..]),
            Some(_) => Err(invalid(format!("{name} is an array, such as ARRAY['sent_at']"))),
        };
        let text = || match value {
            None => Ok(None),
            Some(Property::Text(text)) => Ok(Some(text.to_lowercase())),
            Some(_) => Err(invalid(format!("{name} is a single value"))),
        };
        let checked = |is_valid: fn(&str) -> bool, choices: &str| match text()? {
            Some(text) if !is_valid(&text) => Err(invalid(format!("{name} is {choices}"))),
            text => Ok(text),
        };
        let key_in = |known: &[(&str, &'static str)]| known.iter().find(|it| it.0 == name).map(|it| it.1);
        match name {
            "partitioning" => self.spec = Some(partitioning(list()?, schema)?),
            "sorted_by" => self.sort_order = Some(sort_order(list()?, schema)?),
            "format" if text()?.is_none_or(|format| format == "parquet") => self.store(FORMAT, None),
            "format" => return Err(unsupported("a format other than 'PARQUET' is not supported")),
            "format_version" => {
                self.format_version = Some(match text()?.as_deref() {
                    Some("1") => FormatVersion::V1,
                    Some("2") | None => FormatVersion::V2,
                    Some("3") => FormatVersion::V3,
                    Some(_) => return Err(unsupported("a table's format_version is 1, 2 or 3")),
                });
            }
            "compression_codec" => {
                let codec = checked(|it| it == "none" || compression(it).is_some(), "ZSTD, SNAPPY, GZIP or NONE")?;
                self.store(COMPRESSION, codec.map(|codec| codec.replace("none", "uncompressed")));
            }
            "parquet_bloom_filter_columns" => {
                self.reset.push(BLOOM_FILTER);
                for text in list()? {
                    let column = namesake(schema.as_struct(), &column_name(text));
                    let column = column.ok_or_else(|| invalid(format!("{name} has '{text}', which is no column")))?;
                    self.stored.insert(format!("{BLOOM_FILTER}{}", column.name), true.to_string());
                }
            }
            "extra_properties" => {
                let Some(Property::Map(pairs)) = value else {
                    return Err(invalid("extra_properties is a map, such as MAP(ARRAY['key'], ARRAY['value'])"));
                };
                pairs.iter().try_for_each(|(key, value)| check_extra(key, value))?;
                self.stored.extend(pairs.iter().cloned());
            }
            _ if let Some(key) = key_in(&FLAGS) => {
                self.store(key, checked(|it| it.parse::<bool>().is_ok(), "true or false")?)
            }
            _ if let Some(key) = key_in(&COUNTS) => {
                self.store(key, checked(|it| it.parse::<i32>().is_ok_and(|count| count >= 0), "a count")?);
            }
            "location" | "data_location" => {
                return Err(unsupported(format!("{name} is not supported: the catalog says where a table lies")));
            }
            _ => {
                let known = "partitioning, sorted_by, format, format_version, compression_codec, \
                    parquet_bloom_filter_columns";
                let others = FLAGS.iter().chain(&COUNTS).map(|(name, _)| name).join(", ");
                return Err(unsupported(format!(
                    "the table property {name} is not supported; there are {known}, {others} and extra_properties"
                )));
            }
        }
        Ok(())
    }

    fn store(&mut self, key: &'static str, value: Option<String>) {
        self.reset.push(key);
        self.stored.extend(value.map(|value| (key.to_owned(), value)));
    }
}

fn check_extra(key: &str, value: &str) -> Result<()> {
    if key == NAME_MAPPING_PROPERTY {
        serde_json::from_str::<NameMapping>(value)
            .map_err(|error| invalid(format!("{key} is no name mapping: {error}")))?;
    }
    // A path would let SQL write outside the catalog.
    let is_ours = key.ends_with("path") || key.contains("location") || key.starts_with("holdfast.");
    let is_unwritable = key == FORMAT && !value.eq_ignore_ascii_case("parquet") || key.starts_with("encryption.");
    match is_ours || is_unwritable {
        true => Err(unsupported(format!("setting the property {key} is not supported"))),
        false => Ok(()),
    }
}

/// As in Trino's Iceberg connector, and unlike in `ORDER BY`, NULL counts as the least value unless a key says otherwise.
fn sort_order(keys: &[String], schema: &Schema) -> Result<Vec<SortField>> {
    let field = |text: &String| {
        let wrong = |why: &str| invalid(format!("cannot sort by '{text}': {why}"));
        let key = text.trim();
        let end_of_name = key.rfind('"').map(|quote| quote + 1).or(key.find(char::is_whitespace));
        let (name, words) = key.split_at(end_of_name.unwrap_or(key.len()));
        let words = words.to_lowercase();
        let words = words.split_whitespace().collect_vec();
        let (direction, usual_nulls, words) = match &words[..] {
            ["desc", rest @ ..] => (SortDirection::Descending, NullOrder::Last, rest),
            ["asc", rest @ ..] | rest => (SortDirection::Ascending, NullOrder::First, rest),
        };
        let null_order = match words {
            [] => usual_nulls,
            ["nulls", "first"] => NullOrder::First,
            ["nulls", "last"] => NullOrder::Last,
            _ => return Err(wrong("write a column, then ASC or DESC, then NULLS FIRST or NULLS LAST")),
        };
        let source =
            namesake(schema.as_struct(), &column_name(name)).ok_or_else(|| wrong("there is no such column"))?;
        if !source.field_type.is_primitive() {
            return Err(wrong(&format!("the column is of type {}", to_sql(&source.field_type)?)));
        }
        Ok(SortField { source_id: source.id, transform: Transform::Identity, direction, null_order })
    };
    let fields: Vec<_> = keys.iter().map(field).try_collect()?;
    let is_unique = fields.iter().map(|field| field.source_id).all_unique();
    is_unique.then_some(fields).ok_or_else(|| invalid("sorted_by has a column twice"))
}

fn column_name(text: &str) -> String {
    match text.trim().strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(quoted) => quoted.replace("\"\"", "\"").to_lowercase(),
        None => text.trim().to_lowercase(),
    }
}

fn partitioning(fields: &[String], schema: &Schema) -> Result<UnboundPartitionSpec> {
    let mut spec = UnboundPartitionSpec::builder();
    for text in fields {
        let wrong = |why: &str| invalid(format!("cannot partition by '{text}': {why}"));
        let forms = "write a column, year(c), month(c), day(c), hour(c), bucket(c, n) or truncate(c, n)";
        let (column, transform, suffix) = parse_field(text).ok_or_else(|| wrong(forms))?;
        let source = namesake(schema.as_struct(), &column).ok_or_else(|| wrong("there is no such column"))?;
        if !source.field_type.is_primitive() || transform.result_type(&source.field_type).is_err() {
            return Err(wrong(&format!("the column is of type {}", to_sql(&source.field_type)?)));
        }
        spec = spec
            .add_partition_field(source.id, source.name.clone() + suffix, transform)
            .map_err(|it| wrong(it.message()))?;
    }
    Ok(spec.build())
}

/// With what Iceberg adds to the column's name to name the field.
fn parse_field(text: &str) -> Option<(String, Transform, &'static str)> {
    let Some((function, arguments)) = text.trim().strip_suffix(')').and_then(|call| call.split_once('(')) else {
        return Some((column_name(text), Transform::Identity, ""));
    };
    let sized = || {
        let (column, size) = arguments.rsplit_once(',')?;
        Some((column_name(column), size.trim().parse::<i32>().ok().filter(|size| *size > 0)? as u32))
    };
    Some(match function.trim().to_lowercase().as_str() {
        "year" => (column_name(arguments), Transform::Year, "_year"),
        "month" => (column_name(arguments), Transform::Month, "_month"),
        "day" => (column_name(arguments), Transform::Day, "_day"),
        "hour" => (column_name(arguments), Transform::Hour, "_hour"),
        "bucket" => sized().map(|(column, count)| (column, Transform::Bucket(count), "_bucket"))?,
        "truncate" => sized().map(|(column, width)| (column, Transform::Truncate(width), "_trunc"))?,
        _ => return None,
    })
}
