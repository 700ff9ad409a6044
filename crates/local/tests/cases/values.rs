//! Values as Trino's protocol writes them.

use base64::Engine;
use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Float32Type, Float64Type, Int64Type};
use datafusion::arrow::util::display::array_value_to_string;
use datafusion::common::{Result, internal_datafusion_err, internal_err};
use holdfast_functions::{Context, Type};
use holdfast_local::Answer;
use serde_json::{Value, json};

pub fn rows(answer: &Answer) -> Result<Vec<Value>> {
    let types = answer.columns.iter().map(|column| match Type::parse(&column.sql_type) {
        Some(ty) => Ok(ty),
        None => Err(internal_datafusion_err!("{} is no type", column.sql_type)),
    });
    let types = types.collect::<Result<Vec<_>>>()?;
    let mut rows = Vec::new();
    for batch in &answer.batches {
        for row in 0..batch.num_rows() {
            rows.push(
                batch.columns().iter().zip(&types).map(|(column, ty)| value(column, row, ty)).collect::<Result<_>>()?,
            );
        }
    }
    Ok(rows)
}

fn value(array: &ArrayRef, row: usize, ty: &Type) -> Result<Value> {
    let all = |array: &ArrayRef, ty| (0..array.len()).map(|row| value(array, row, ty)).collect::<Result<Vec<_>>>();
    // The name of a type does not say whether a column has one zone.
    let ty = &match (ty, Type::from_arrow(array.data_type())) {
        (&Type::TimestampTz { precision, .. }, Some(Type::TimestampTz { zone, .. })) => {
            Type::TimestampTz { precision, zone }
        }
        _ => ty.clone(),
    };
    if !ty.is_nested() && *array.data_type() != ty.to_arrow() {
        return internal_err!("a column of {ty} holds {}", array.data_type());
    }
    Ok(match ty {
        _ if *ty == Type::Unknown || array.is_null(row) => Value::Null,
        Type::Boolean => array.as_boolean().value(row).into(),
        _ if ty.is_integer() => {
            cast(&array.slice(row, 1), &DataType::Int64)?.as_primitive::<Int64Type>().value(0).into()
        }
        Type::Real => float(array.as_primitive::<Float32Type>().value(row).to_string().parse().unwrap_or(f64::NAN)),
        Type::Double => float(array.as_primitive::<Float64Type>().value(row)),
        Type::Decimal { .. } | Type::Varchar(_) | Type::Char(_) | Type::Json => {
            array_value_to_string(array, row)?.into()
        }
        Type::Varbinary | Type::Sketch(_) => {
            base64::prelude::BASE64_STANDARD.encode(array.as_binary_view().value(row)).into()
        }
        Type::Date => holdfast_functions::datetime::display(&array.slice(row, 1), ty)?.as_string_view().value(0).into(),
        Type::Array(element) => all(&array.as_list::<i32>().value(row), element)?.into(),
        Type::Map(key, item) => {
            let entries = array.as_map().value(row);
            let keys =
                all(entries.column(0), key)?.into_iter().map(|key| key.as_str().map_or(key.to_string(), String::from));
            keys.zip(all(entries.column(1), item)?).collect()
        }
        Type::Row(fields) => {
            let fields = array.as_struct().columns().iter().zip(fields);
            fields.map(|(column, field)| value(column, row, &field.ty)).collect::<Result<_>>()?
        }
        _ => {
            let text =
                holdfast_functions::cast::cast_array(&array.slice(row, 1), ty, &Type::VARCHAR, &Context::default())?;
            text.as_string_view().value(0).into()
        }
    })
}

fn float(value: f64) -> Value {
    match value {
        f64::INFINITY => json!("Infinity"),
        f64::NEG_INFINITY => json!("-Infinity"),
        _ if value.is_nan() => json!("NaN"),
        _ => json!(value),
    }
}

pub fn is_same(a: &Value, b: &Value, is_approximate: bool) -> bool {
    match (a, b) {
        (Value::Array(a), Value::Array(b)) => {
            a.len() == b.len() && a.iter().zip(b).all(|(a, b)| is_same(a, b, is_approximate))
        }
        (Value::Object(a), Value::Object(b)) => {
            a.len() == b.len() && a.iter().all(|(key, a)| b.get(key).is_some_and(|b| is_same(a, b, is_approximate)))
        }
        // Reading a number from JSON may be off in its last bit, so both take that same way.
        _ if a.is_f64() && b.is_f64() => {
            let [a, b] = [a.as_f64(), serde_json::from_str(&b.to_string()).ok()].map(Option::unwrap);
            a == b || (is_approximate && (a - b).abs() <= 1e-9 * a.abs().max(b.abs()).max(1e-3))
        }
        _ => a == b,
    }
}
