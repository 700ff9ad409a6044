//! Arrow batches as JSON rows.

use arrow::array::{Array, ArrayRef, AsArray, GenericListArray, LargeStringArray, OffsetSizeTrait, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Float32Type, Float64Type, Int64Type, UInt64Type};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;

/// Dates, times and intervals in ISO 8601.
pub const ISO_8601: FormatOptions<'static> =
    FormatOptions::new().with_display_error(false).with_datetime_format(Some("%Y-%m-%d"));

/// What differs between the protocols.
#[derive(Clone, Copy)]
pub struct Spelling {
    /// For values that become strings without being text, such as dates and decimals.
    pub texts: fn(&ArrayRef) -> Result<LargeStringArray, ArrowError>,
    pub structs_as_arrays: bool,
}

pub const NATIVE: Spelling = Spelling { texts: |array| formatted(array, &ISO_8601), structs_as_arrays: false };

/// Writes `[[...], ...]`.
pub fn write_rows(out: &mut Vec<u8>, batches: &[RecordBatch], spelling: Spelling) -> Result<(), ArrowError> {
    out.push(b'[');
    let start = out.len();
    for batch in batches {
        let columns = batch.columns().iter().map(|column| Encoder::new(column, spelling));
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
    fn new(array: &ArrayRef, spelling: Spelling) -> Result<Self, ArrowError> {
        use DataType::*;
        let value: WriteValue = match array.data_type() {
            Boolean => by_value(array.as_boolean().clone(), |array, row| array.value(row)),
            Int8 | Int16 | Int32 | Int64 => integers::<Int64Type>(array)?,
            UInt8 | UInt16 | UInt32 | UInt64 => integers::<UInt64Type>(array)?,
            Float16 | Float32 => floats::<Float32Type>(array)?,
            Float64 => floats::<Float64Type>(array)?,
            Utf8 | LargeUtf8 | Utf8View => {
                let array = cast(array, &Utf8View)?.as_string_view().clone();
                Box::new(move |out, row| write(out, array.value(row)))
            }
            Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => {
                let array = cast(array, &LargeBinary)?.as_binary::<i64>().clone();
                by_value(array, |array, row| BASE64_STANDARD.encode(array.value(row)))
            }
            List(_) => lists(array.as_list::<i32>(), spelling)?,
            LargeList(item) | FixedSizeList(item, _) | ListView(item) | LargeListView(item) => {
                lists(cast(array, &LargeList(item.clone()))?.as_list::<i64>(), spelling)?
            }
            Struct(_) => structs(array, spelling)?,
            Map(..) => maps(array, spelling)?,
            Dictionary(_, values) => return Self::new(&cast(array, values)?, spelling),
            _ => {
                let texts = (spelling.texts)(array)?;
                Box::new(move |out, row| write(out, texts.value(row)))
            }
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

fn integers<T: ArrowPrimitiveType<Native: Serialize>>(array: &ArrayRef) -> Result<WriteValue, ArrowError> {
    Ok(by_value(cast(array, &T::DATA_TYPE)?.as_primitive::<T>().clone(), |array, row| array.value(row)))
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

pub fn formatted(array: &ArrayRef, formats: &FormatOptions) -> Result<LargeStringArray, ArrowError> {
    let formatter = ArrayFormatter::try_new(array, formats)?;
    let mut texts = arrow::array::LargeStringBuilder::with_capacity(array.len(), array.len() * 16);
    for row in 0..array.len() {
        formatter.value(row).write(&mut texts)?;
        texts.append_value("");
    }
    Ok(texts.finish())
}

fn lists<O: OffsetSizeTrait>(array: &GenericListArray<O>, spelling: Spelling) -> Result<WriteValue, ArrowError> {
    let (offsets, items) = (array.offsets().clone(), Encoder::new(array.values(), spelling)?);
    Ok(Box::new(move |out, row| {
        write_joined(out, b"[]", offsets[row].as_usize()..offsets[row + 1].as_usize(), |out, at| items.write(out, at))
    }))
}

fn structs(array: &ArrayRef, spelling: Spelling) -> Result<WriteValue, ArrowError> {
    let array = array.as_struct();
    let fields = array.fields().iter().zip(array.columns());
    let fields = fields.map(|(field, column)| Ok((field.name().clone(), Encoder::new(column, spelling)?)));
    let fields = fields.collect::<Result<Vec<_>, ArrowError>>()?;
    Ok(Box::new(move |out, row| {
        if spelling.structs_as_arrays {
            return write_joined(out, b"[]", &fields, |out, (_, values)| values.write(out, row));
        }
        write_joined(out, b"{}", &fields, |out, (name, values)| write_member(out, name, values, row))
    }))
}

fn maps(array: &ArrayRef, spelling: Spelling) -> Result<WriteValue, ArrowError> {
    let array = array.as_map();
    let (keys, values) = ((spelling.texts)(array.keys())?, Encoder::new(array.values(), spelling)?);
    let offsets = array.offsets().clone();
    Ok(Box::new(move |out, row| {
        let entries = offsets[row] as usize..offsets[row + 1] as usize;
        write_joined(out, b"{}", entries, |out, at| write_member(out, keys.value(at), &values, at))
    }))
}

fn write_member(out: &mut Vec<u8>, name: &str, values: &Encoder, row: usize) -> Result<(), ArrowError> {
    write(out, name)?;
    out.push(b':');
    values.write(out, row)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::*;
    use arrow::datatypes::{Field, Int32Type};

    use super::*;

    fn json(array: impl Array + 'static) -> String {
        let batch = RecordBatch::try_from_iter([("c", Arc::new(array) as ArrayRef)]).unwrap();
        let mut out = Vec::new();
        write_rows(&mut out, &[batch.slice(0, 0), batch.slice(0, 1), batch.slice(1, batch.num_rows() - 1)], NATIVE)
            .unwrap();
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn numbers_lose_nothing() {
        assert_eq!(json(UInt64Array::from(vec![Some(u64::MAX), None])), "[[18446744073709551615],[null]]");
        assert_eq!(json(Float32Array::from(vec![0.1, f32::NAN])), r#"[[0.1],["NaN"]]"#);
        assert_eq!(json(Float64Array::from(vec![f64::INFINITY, -f64::INFINITY])), r#"[["Infinity"],["-Infinity"]]"#);
        let decimals = Decimal128Array::from(vec![Some(-5), None]).with_precision_and_scale(38, 2).unwrap();
        assert_eq!(json(decimals), r#"[["-0.05"],[null]]"#);
    }

    #[test]
    fn times_are_iso_8601() {
        assert_eq!(json(Date32Array::from(vec![1])), r#"[["1970-01-02"]]"#);
        assert_eq!(json(Date64Array::from(vec![0])), r#"[["1970-01-01"]]"#);
        assert_eq!(json(TimestampMicrosecondArray::from(vec![1])), r#"[["1970-01-01T00:00:00.000001"]]"#);
        assert_eq!(json(TimestampSecondArray::from(vec![0]).with_timezone("UTC")), r#"[["1970-01-01T00:00:00Z"]]"#);
    }

    #[test]
    fn text_is_escaped_and_bytes_are_base64() {
        assert_eq!(json(DictionaryArray::<Int32Type>::from_iter([Some("a\"\n"), None])), r#"[["a\"\n"],[null]]"#);
        assert_eq!(json(BinaryArray::from_vec(vec![b"\xff"])), r#"[["/w=="]]"#);
        assert_eq!(json(NullArray::new(1)), "[[null]]");
    }

    #[test]
    fn nested_values_stay_nested() {
        let lists = [Some(vec![Some(1), None]), None, Some(vec![])];
        let lists = Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists)) as ArrayRef;
        let structs = StructArray::from(vec![(Arc::new(Field::new("a", lists.data_type().clone(), true)), lists)]);
        assert_eq!(json(structs), r#"[[{"a":[1,null]}],[{"a":null}],[{"a":[]}]]"#);
        let maps = MapArray::new_from_strings(["x", "y"].into_iter(), &Int32Array::from(vec![1, 2]), &[0, 1, 2]);
        assert_eq!(json(maps.unwrap()), r#"[[{"x":1}],[{"y":2}]]"#);
    }
}
