//! Arrow batches as JSON rows. A value's SQL type decides its form, since Arrow cannot tell a UUID from bytes.

use std::collections::HashSet;

use arrow::array::{Array, ArrayRef, AsArray, GenericListArray, OffsetSizeTrait, RecordBatch, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::{ArrowPrimitiveType, DataType, FieldRef, Fields, Float32Type, Float64Type, Int64Type};
use arrow::error::ArrowError;
use base64::prelude::{BASE64_STANDARD, Engine};
use holdfast_functions::cast::floats::java_float;
use holdfast_functions::{RowField, Type};
use holdfast_protocol::Column;
use itertools::Itertools;
use serde::Serialize;
use serde_json::Value;

use super::Spelling;

/// Writes `[[...], ...]`.
pub fn write_rows(
    out: &mut Vec<u8>,
    columns: &[Column],
    batches: &[RecordBatch],
    spelling: Spelling,
) -> Result<(), ArrowError> {
    let types = columns.iter().map(super::type_of).collect::<Result<Vec<_>, _>>()?;
    out.push(b'[');
    let start = out.len();
    for batch in batches {
        let columns = batch.columns().iter().zip(&types).map(|(column, ty)| Encoder::new(column, ty, spelling));
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        for row in 0..batch.num_rows() {
            if out.len() > start {
                out.push(b',');
            }
            write_joined(out, b"[]", &columns, |out, column| column.write(out, row))?;
        }
    }
    out.push(b']');
    Ok(())
}

type WriteValue = Box<dyn Fn(&mut Vec<u8>, usize) -> Result<(), ArrowError>>;

/// Writes the values of one array. The type is looked at once, not for each value.
struct Encoder {
    nulls: Option<arrow::buffer::NullBuffer>,
    value: WriteValue,
}

impl Encoder {
    fn new(array: &ArrayRef, ty: &Type, spelling: Spelling) -> Result<Self, ArrowError> {
        let value: WriteValue = match (ty, array.data_type()) {
            (_, DataType::Dictionary(_, values)) => return Self::new(&cast(array, values)?, ty, spelling),
            (Type::Unknown, _) | (_, DataType::Null) => Box::new(|out, _| write(out, &())),
            (Type::Boolean, DataType::Boolean) => by_value(array.as_boolean().clone(), |array, row| array.value(row)),
            _ if ty.is_integer() => integers(array)?,
            (Type::Real, _) => floats::<Float32Type>(array)?,
            (Type::Double, _) => floats::<Float64Type>(array)?,
            (Type::Varchar(_) | Type::Char(_) | Type::Json, _) => {
                strings(cast(array, &DataType::Utf8View)?.as_string_view().clone())
            }
            (Type::Varbinary | Type::Sketch(_), _) => {
                let array = cast(array, &DataType::BinaryView)?.as_binary_view().clone();
                by_value(array, |array, row| BASE64_STANDARD.encode(array.value(row)))
            }
            (Type::Array(element), DataType::List(_)) => lists(array.as_list::<i32>(), element, spelling)?,
            (Type::Array(element), DataType::LargeList(_)) => lists(array.as_list::<i64>(), element, spelling)?,
            (Type::Row(fields), DataType::Struct(_)) => rows(array, fields, spelling)?,
            (Type::Map(key, value), DataType::Map(..)) => maps(array, key, value, spelling)?,
            _ => strings(spelling.texts(array, ty)?),
        };
        Ok(Self { nulls: array.logical_nulls(), value })
    }

    fn write(&self, out: &mut Vec<u8>, row: usize) -> Result<(), ArrowError> {
        if self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            write(out, &())
        } else {
            (self.value)(out, row)
        }
    }
}

fn write(out: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) -> Result<(), ArrowError> {
    serde_json::to_writer(out, value).map_err(|error| ArrowError::JsonError(error.to_string()))
}

fn write_joined<T>(
    out: &mut Vec<u8>,
    [open, close]: &[u8; 2],
    items: impl IntoIterator<Item = T>,
    write_item: impl Fn(&mut Vec<u8>, T) -> Result<(), ArrowError>,
) -> Result<(), ArrowError> {
    out.push(*open);
    for (index, item) in items.into_iter().enumerate() {
        if index > 0 {
            out.push(b',');
        }
        write_item(out, item)?;
    }
    out.push(*close);
    Ok(())
}

fn by_value<A: 'static, V: Serialize + 'static>(array: A, value: fn(&A, usize) -> V) -> WriteValue {
    Box::new(move |out, row| write(out, &value(&array, row)))
}

fn strings(array: StringViewArray) -> WriteValue {
    Box::new(move |out, row| write(out, array.value(row)))
}

fn integers(array: &ArrayRef) -> Result<WriteValue, ArrowError> {
    Ok(by_value(cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().clone(), |array, row| array.value(row)))
}

fn floats<T: ArrowPrimitiveType<Native: Serialize + Into<f64>>>(array: &ArrayRef) -> Result<WriteValue, ArrowError> {
    let array = cast(array, &T::DATA_TYPE)?.as_primitive::<T>().clone();
    Ok(Box::new(move |out, row| match array.value(row).into() {
        f64::INFINITY => write(out, "Infinity"),
        f64::NEG_INFINITY => write(out, "-Infinity"),
        value if value.is_nan() => write(out, "NaN"),
        _ => write(out, &array.value(row)),
    }))
}

fn lists<O: OffsetSizeTrait>(
    array: &GenericListArray<O>,
    element: &Type,
    spelling: Spelling,
) -> Result<WriteValue, ArrowError> {
    let (offsets, items) = (array.offsets().clone(), Encoder::new(array.values(), element, spelling)?);
    Ok(Box::new(move |out, row| {
        write_joined(out, b"[]", offsets[row].as_usize()..offsets[row + 1].as_usize(), |out, at| items.write(out, at))
    }))
}

fn rows(array: &ArrayRef, fields: &[RowField], spelling: Spelling) -> Result<WriteValue, ArrowError> {
    let array = array.as_struct();
    let fields = itertools::izip!(distinct_names(array.fields()), array.columns(), fields)
        .map(|(name, column, field)| Ok((name, Encoder::new(column, &field.ty, spelling)?)));
    let fields = fields.collect::<Result<Vec<_>, ArrowError>>()?;
    Ok(Box::new(move |out, row| match spelling {
        Spelling::Trino { .. } => write_joined(out, b"[]", &fields, |out, (_, values)| values.write(out, row)),
        Spelling::Native => write_joined(out, b"{}", &fields, |out, (name, values)| {
            write(out, name)?;
            out.push(b':');
            values.write(out, row)
        }),
    }))
}

/// Readers of JSON keep only one of two members with the same name.
fn distinct_names(fields: &Fields) -> Vec<String> {
    let (own, mut given): (HashSet<_>, _) = (fields.iter().map(|field| field.name()).collect(), HashSet::new());
    let name = |(position, field): (usize, &FieldRef)| {
        let mut name = field.name().clone();
        while (name != *field.name() && own.contains(&name)) || !given.insert(name.clone()) {
            name = format!("{name}_{position}");
        }
        name
    };
    fields.iter().enumerate().map(name).collect()
}

fn maps(array: &ArrayRef, key: &Type, value: &Type, spelling: Spelling) -> Result<WriteValue, ArrowError> {
    let array = array.as_map();
    let keys = match key {
        Type::Real | Type::Double => {
            let texts = spelling.texts(array.keys(), key)?;
            let texts = texts.iter().map(|it| match it {
                Some("inf") => Some("Infinity"),
                Some("-inf") => Some("-Infinity"),
                other => other,
            });
            Encoder { nulls: None, value: strings(texts.collect()) }
        }
        // Trino rounds no key, since two might become one.
        _ if let Spelling::Trino { .. } = spelling => {
            Encoder::new(array.keys(), key, Spelling::Trino { knows_precisions: true })?
        }
        _ => Encoder::new(array.keys(), key, spelling)?,
    };
    let (offsets, values) = (array.offsets().clone(), Encoder::new(array.values(), value, spelling)?);
    Ok(Box::new(move |out, row| {
        write_joined(out, b"{}", offsets[row] as usize..offsets[row + 1] as usize, |out, at| {
            let start = out.len();
            keys.write(out, at)?;
            // JSON's keys are strings.
            if out[start] != b'"' {
                let key = out.split_off(start);
                match (spelling, serde_json::from_slice(&key)) {
                    (Spelling::Trino { .. }, Ok(nested @ (Value::Array(_) | Value::Object(_)))) => {
                        write(out, &as_java_prints(&nested))?;
                    }
                    _ => write(out, &String::from_utf8_lossy(&key))?,
                }
            }
            out.push(b':');
            values.write(out, at)
        })
    }))
}

fn as_java_prints(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Array(items) => format!("[{}]", items.iter().map(as_java_prints).format(", ")),
        Value::Object(entries) => {
            let entries = entries.iter().map(|(key, value)| format!("{key}={}", as_java_prints(value)));
            format!("{{{}}}", entries.format(", "))
        }
        Value::Number(number) if number.is_f64() => java_float(number.as_f64().unwrap_or(f64::NAN)),
        _ => value.to_string(),
    }
}
