//! Spells values for the CSV and JSON files of an `UNLOAD`, with the casts that a query could make itself.

use holdfast_functions::cast::cast;
use holdfast_functions::{Context, RowField, Type, Typed, call};
use holdfast_plan::write::UnloadFormat;
use itertools::Itertools;

use super::Result;
use crate::syntax::SqlError;
use crate::syntax::ast::Span;

/// Bytes are spelled in Base64, and a nested value in a CSV file as JSON.
pub fn spelled(value: Typed, format: &UnloadFormat, context: &Context, span: Span) -> Result<Typed> {
    let is_csv = match format {
        UnloadFormat::Parquet => return Ok(value),
        format => matches!(format, UnloadFormat::Csv { .. }),
    };
    let value = if value.ty == Type::Varbinary { call("to_base64", vec![value], context)? } else { value };
    Ok(match &value.ty {
        ty if is_csv && ty.is_float() => value,
        ty if is_csv && !ty.is_nested() && *ty != Type::Json => cast(value, &Type::VARCHAR, context)?,
        ty => {
            let refused = || SqlError::not_supported(span, format!("a value of type {ty} in CSV or JSON"));
            let plain = fit_for_json(ty).ok_or_else(refused)?;
            call("json_format", vec![cast(cast(value, &plain, context)?, &Type::Json, context)?], context)?
        }
    })
}

/// The same type, with text for each part that JSON lacks. `None` if it has bytes, which need not be text,
/// or a row with two fields of one name, of which a reader would keep one.
fn fit_for_json(ty: &Type) -> Option<Type> {
    Some(match ty {
        Type::Varbinary => return None,
        Type::Array(element) => Type::array(fit_for_json(element)?),
        Type::Map(key, value) => Type::map(fit_for_json(key)?, fit_for_json(value)?),
        Type::Row(fields) => {
            let named = |(position, field): (usize, &RowField)| {
                let name = field.name.clone().unwrap_or_else(|| format!("field{position}"));
                Some(RowField { name: Some(name), ty: fit_for_json(&field.ty)? })
            };
            let fields = fields.iter().enumerate().map(named).collect::<Option<Vec<_>>>()?;
            fields.iter().map(|field| &field.name).all_unique().then_some(())?;
            Type::Row(fields)
        }
        Type::Boolean | Type::Varchar(_) | Type::Json => ty.clone(),
        _ if ty.is_numeric() => ty.clone(),
        _ => Type::VARCHAR,
    })
}
