//! The properties of an `UNLOAD`, under Athena's names.

use holdfast_connector::{Property, Unload};
use holdfast_functions::Type;
use holdfast_plan::write::{Compression, UnloadFormat};
use holdfast_protocol::ErrorCode;
use itertools::Itertools;

use super::write::check_unique;
use crate::bind::OutputColumn;
use crate::syntax::SqlError;
use crate::syntax::ast::Ident;

pub fn request(
    place: &Ident,
    properties: &[(Ident, Option<Property>)],
    columns: &[OutputColumn],
) -> Result<Unload, SqlError> {
    check_unique(properties.iter().map(|(name, _)| name), "property")?;
    let invalid = |at: &Ident, message: String| SqlError::new(ErrorCode::InvalidQuery, at.span, message);
    let name = |(position, column): (usize, &OutputColumn)| {
        column.name.as_ref().map_or_else(|| format!("_col{position}"), |name| name.text.clone())
    };
    let names = columns.iter().enumerate().map(name).collect_vec();

    let given = properties.iter().find(|(name, _)| name.name == "format");
    let (mut format, mut compression) = match given {
        Some((_, Some(Property::Text(format)))) => match format.to_uppercase().as_str() {
            "PARQUET" => (UnloadFormat::Parquet, Compression::Zstd),
            "CSV" => (UnloadFormat::Csv { delimiter: b',', header: None }, Compression::None),
            "JSON" => {
                let unchecked = columns.iter().positions(|column| has_json(&column.ty)).collect();
                (UnloadFormat::Json { names: names.clone(), unchecked }, Compression::None)
            }
            _ => return Err(invalid(place, format!("UNLOAD writes 'PARQUET', 'CSV' or 'JSON', not '{format}'"))),
        },
        _ => return Err(invalid(place, "UNLOAD needs a format: 'PARQUET', 'CSV' or 'JSON'".to_owned())),
    };
    for (name, value) in properties {
        let text = match value {
            None => continue,
            Some(Property::Text(text)) => text.as_str(),
            Some(_) => "",
        };
        let must_be = |what: &str| invalid(name, format!("{} must be {what}", name.name));
        match (name.name.as_str(), &mut format) {
            ("format", _) => {}
            ("compression", format) => {
                compression = match (text.to_uppercase().as_str(), *format == UnloadFormat::Parquet) {
                    ("NONE", _) => Compression::None,
                    ("GZIP", _) => Compression::Gzip,
                    ("SNAPPY", true) => Compression::Snappy,
                    ("ZSTD", true) => Compression::Zstd,
                    (_, true) => return Err(must_be("'ZSTD', 'SNAPPY', 'GZIP' or 'NONE'")),
                    (_, false) => return Err(must_be("'GZIP' or 'NONE' for CSV and JSON")),
                }
            }
            ("field_delimiter", UnloadFormat::Csv { delimiter, .. }) => match text.as_bytes() {
                [byte] if !b"\"\r\n".contains(byte) => *delimiter = *byte,
                b"\\t" => *delimiter = b'\t',
                _ => return Err(must_be("one ASCII character, and no quote or line end")),
            },
            ("header", UnloadFormat::Csv { header, .. }) => {
                let is_wanted: bool = text.to_lowercase().parse().map_err(|_| must_be("true or false"))?;
                *header = is_wanted.then(|| names.clone());
            }
            ("field_delimiter" | "header", _) => return Err(invalid(name, format!("{} is only for CSV", name.name))),
            ("partitioned_by" | "compression_level", _) => {
                return Err(SqlError::not_supported(name.span, format!("UNLOAD's {}", name.name)));
            }
            (other, _) => {
                let known = "format, compression, field_delimiter and header";
                return Err(invalid(name, format!("UNLOAD has no property '{other}'; it has {known}")));
            }
        }
    }
    let has_names = !matches!(format, UnloadFormat::Csv { header: None, .. });
    if let Some(name) = names.iter().duplicates_by(|name| name.to_lowercase()).next().filter(|_| has_names) {
        return Err(invalid(place, format!("two columns are called '{name}'; rename one with AS")));
    }
    let columns = names.into_iter().zip(columns).map(|(name, column)| (name, column.ty.clone())).collect();
    Ok(Unload { place: place.text.clone(), columns, format, compression })
}

fn has_json(ty: &Type) -> bool {
    *ty == Type::Json || ty.children().into_iter().any(has_json)
}
