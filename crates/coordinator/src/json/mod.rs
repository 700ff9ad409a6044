//! Results as JSON, for our protocol and for Trino's.

mod bounded;
mod rows;
mod small;
mod texts;

use arrow::error::ArrowError;
pub use bounded::{answer_in_background, bounded, in_background};
use holdfast_functions::Type;
use holdfast_protocol::Column;
pub use rows::write_rows;
pub use small::{in_background_unless, is_small_as_json};

/// What differs between the protocols.
#[derive(Clone, Copy)]
pub enum Spelling {
    /// Times are in ISO 8601, and rows are objects.
    Native,
    /// A client that does not know of precisions takes every time to have three digits after the seconds.
    Trino { knows_precisions: bool },
}

pub fn type_of(column: &Column) -> Result<Type, ArrowError> {
    Type::parse(&column.sql_type).ok_or_else(|| ArrowError::SchemaError(format!("unknown type {}", column.sql_type)))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::*;
    use arrow::datatypes::{DataType, Field, Int32Type};

    use super::*;

    fn json(array: impl Array + 'static) -> String {
        spelled(array, Spelling::Native)
    }

    fn spelled(array: impl Array + 'static, spelling: Spelling) -> String {
        let columns = [Column { name: "c".into(), sql_type: Type::from_arrow(array.data_type()).unwrap().to_string() }];
        let batch = RecordBatch::try_from_iter([("c", Arc::new(array) as ArrayRef)]).unwrap();
        let mut out = Vec::new();
        write_rows(
            &mut out,
            &columns,
            &[batch.slice(0, 0), batch.slice(0, 1), batch.slice(1, batch.num_rows() - 1)],
            spelling,
        )
        .unwrap();
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn numbers_lose_nothing() {
        assert_eq!(json(Int64Array::from(vec![Some(i64::MAX), None])), "[[9223372036854775807],[null]]");
        assert_eq!(json(Float32Array::from(vec![0.1, f32::NAN])), r#"[[0.1],["NaN"]]"#);
        assert_eq!(json(Float64Array::from(vec![f64::INFINITY, -f64::INFINITY])), r#"[["Infinity"],["-Infinity"]]"#);
        let decimals = Decimal128Array::from(vec![Some(-5), None]).with_precision_and_scale(38, 2).unwrap();
        assert_eq!(json(decimals), r#"[["-0.05"],[null]]"#);
    }

    #[test]
    fn times_are_iso_8601() {
        assert_eq!(json(Date32Array::from(vec![1])), r#"[["1970-01-02"]]"#);
        assert_eq!(json(IntervalYearMonthArray::from(vec![-14])), r#"[["-P1Y2M"]]"#);
        let in_tokyo = TimestampMillisecondArray::from(vec![0]).with_timezone("Asia/Tokyo");
        assert_eq!(json(in_tokyo), r#"[["1970-01-01T09:00:00+09:00"]]"#);
        assert_eq!(json(TimestampMicrosecondArray::from(vec![1])), r#"[["1970-01-01T00:00:00.000001"]]"#);
        assert_eq!(json(TimestampSecondArray::from(vec![0]).with_timezone("UTC")), r#"[["1970-01-01T00:00:00Z"]]"#);
    }

    #[test]
    fn an_offset_is_that_of_the_zone_in_any_year() {
        let instants =
            TimestampSecondArray::from(vec![4_749_249_600, -5_364_662_400]).with_timezone("America/New_York");
        assert_eq!(json(instants), r#"[["2120-07-01T00:00:00-04:00"],["1799-12-31T19:04:00-04:56"]]"#);
    }

    #[test]
    fn dates_that_stand_for_infinity_are_spelled_too() {
        let days = Date32Array::from(vec![0, i32::MAX, -i32::MAX]);
        assert_eq!(json(days), r#"[["1970-01-01"],["+5881580-07-11"],["-5877641-06-24"]]"#);
        let moments = TimestampMicrosecondArray::from(vec![i64::MAX]);
        assert_eq!(json(moments.clone()), r#"[["+294247-01-10T04:00:54.775807"]]"#);
        assert_eq!(json(moments.with_timezone("Asia/Tokyo")), r#"[["+294247-01-10T04:00:54.775807Z"]]"#);
    }

    #[test]
    fn no_key_of_a_map_is_rounded() {
        let mut map = MapBuilder::new(None, Time64NanosecondBuilder::new(), Time64NanosecondBuilder::new());
        map.keys().append_slice(&[1, 2]);
        map.values().append_slice(&[1, 2]);
        map.append(true).unwrap();
        assert_eq!(
            spelled(map.finish(), Spelling::Trino { knows_precisions: false }),
            r#"[[{"00:00:00.000000001":"00:00:00.000","00:00:00.000000002":"00:00:00.000"}]]"#
        );
    }

    #[test]
    fn fields_of_one_name_are_told_apart() {
        let field = |(name, n)| {
            (Arc::new(Field::new(name, DataType::Int32, true)), Arc::new(Int32Array::from(vec![n])) as ArrayRef)
        };
        let row = StructArray::from(Vec::from([("a", 1), ("a", 2), ("a_1", 3)].map(field)));
        assert_eq!(json(row), r#"[[{"a":1,"a_1_1":2,"a_1":3}]]"#);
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
