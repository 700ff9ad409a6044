//! What partition values reveal about the columns that they were derived from.
//!
//! A transform that keeps order is undone into bounds on its source: the day 2026-01-02 holds the timestamps from its
//! first microsecond to its last. The one pruner then serves for partitions and statistics alike, whatever the filter.

use arrow::datatypes::{DataType, TimeUnit};
use chrono::{Months, NaiveDate};
use datafusion::scalar::ScalarValue;
use holdfast_tables::schema::TableColumn;
use iceberg::spec::{Datum, FieldSummary, PartitionField, PartitionSpec, PrimitiveLiteral, Schema, Transform, Type};
use iceberg::transform::create_transform_function;

use super::types;

/// The least value, the greatest value and the count of NULLs, where known.
pub type Range = (Option<ScalarValue>, Option<ScalarValue>, Option<u64>);

/// Whether it still divides rows, though its column has been dropped.
pub fn is_orphan(field: &PartitionField, schema: &Schema) -> bool {
    field.transform != Transform::Void && schema.field_by_id(field.source_id).is_none()
}

/// The field of a spec that bounds a column, with its position.
fn ordering_field<'a>(spec: &'a PartitionSpec, column: &TableColumn) -> Option<(usize, &'a PartitionField)> {
    let orders = |field: &PartitionField| field.source_id == column.key && field.transform.preserves_order();
    spec.fields().iter().enumerate().rfind(|(_, field)| orders(field))
}

/// For any one row in this partition.
pub fn range_of_row(spec: &PartitionSpec, partition: &[Option<PrimitiveLiteral>], column: &TableColumn) -> Range {
    match ordering_field(spec, column).and_then(|(position, field)| Some((field, partition.get(position)?))) {
        Some((field, Some(value))) => {
            let (min, max) = sources(field.transform, value, column.field.data_type());
            (min, max, Some(0))
        }
        Some((_, None)) => (None, None, Some(1)),
        None => (None, None, None),
    }
}

/// For a manifest with these summaries of its partitions. `source` is the column's type.
pub fn range_of_manifest(
    spec: &PartitionSpec,
    summaries: &[FieldSummary],
    column: &TableColumn,
    source: &Type,
) -> Range {
    let range = || {
        let (position, field) = ordering_field(spec, column)?;
        let (summary, stored) = (summaries.get(position)?, field.transform.result_type(source).ok()?);
        let [least, greatest] = [&summary.lower_bound, &summary.upper_bound]
            .map(|bytes| types::bound(bytes.as_ref()?, stored.as_primitive_type()?));
        let undo = |value| sources(field.transform, value, column.field.data_type());
        let is_sound = [&least, &greatest].into_iter().flatten().all(|value| !may_be_garbled(field.transform, value));
        let (start_of_last, max) = greatest.as_ref().filter(|_| is_sound).map(undo).unwrap_or_default();
        let ends = least.as_ref().zip(greatest.as_ref());
        let least = ends.filter(|(least, greatest)| !may_wrap(field.transform, least, greatest));
        let min = start_of_last.and(least).and_then(|(least, _)| undo(least).0);
        let nulls = (!summary.contains_null).then_some(0);
        Some(if types::may_be_uuid(column.field.data_type()) { (None, None, nulls) } else { (min, max, nulls) })
    };
    range().unwrap_or_default()
}

/// Whether two manifests of one spec, with these summaries of their partitions, may have a partition in common.
pub fn may_overlap(spec: &PartitionSpec, schema: &Schema, [one, other]: [&[FieldSummary]; 2]) -> bool {
    use PrimitiveLiteral::{Int, Int128, Long, String};
    // Java writes a null for any value once its column is dropped, and such deletes reach all files of the spec.
    // The bounds of an unknown transform have no known type.
    if spec.fields().iter().any(|field| is_orphan(field, schema) || field.transform == Transform::Unknown) {
        return true;
    }
    let is_before = |field: &PartitionField, first: &FieldSummary, second: &FieldSummary| {
        let stored = field.transform.result_type(&schema.field_by_id(field.source_id)?.field_type).ok()?;
        let end = types::bound(first.upper_bound.as_ref()?, stored.as_primitive_type()?)?;
        let start = types::bound(second.lower_bound.as_ref()?, stored.as_primitive_type()?)?;
        // The bounds of floats leave NaN out, and writers disagree on the order of UUIDs.
        Some(matches!(end, Int(_) | Long(_) | Int128(_) | String(_)) && end < start)
    };
    let are_apart = |(field, (one, other)): (&PartitionField, (&FieldSummary, &FieldSummary))| {
        let is_before = |first, second| is_before(field, first, second);
        !(one.contains_null && other.contains_null)
            && [one, other].into_iter().all(|it| is_before(it, it) == Some(false))
            && (is_before(one, other) == Some(true) || is_before(other, one) == Some(true))
    };
    !spec.fields().iter().zip(one.iter().zip(other)).any(are_apart)
}

/// Bounds on the values that `transform` maps to `value`.
fn sources(
    transform: Transform,
    value: &PrimitiveLiteral,
    data_type: &DataType,
) -> (Option<ScalarValue>, Option<ScalarValue>) {
    use PrimitiveLiteral::{Int, Int128, Long, String};
    let scalar = |literal: Option<PrimitiveLiteral>| types::scalar(&literal?, data_type);
    match (transform, value) {
        _ if may_be_garbled(transform, value) => (None, None),
        (Transform::Identity, _) => (types::scalar(value, data_type), types::scalar(value, data_type)),
        (Transform::Truncate(width), _) => {
            let last = match value {
                Int(first) => first.checked_add_unsigned(width.saturating_sub(1)).map(Int),
                Long(first) => first.checked_add(i64::from(width) - 1).map(Long),
                Int128(first) => first.checked_add(i128::from(width) - 1).map(Int128),
                String(prefix) => beyond_prefix(prefix).map(String),
                _ => None,
            };
            (types::scalar(value, data_type).filter(|_| !may_wrap(transform, value, value)), scalar(last))
        }
        (Transform::Year | Transform::Month | Transform::Day | Transform::Hour, Int(unit)) => {
            // Early writers rounded times before 1970 up instead of down.
            let first = if *unit <= 0 { i64::from(*unit) - 1 } else { i64::from(*unit) };
            let at = |unit, offset| instant(start_hour(transform, unit)?, offset, data_type);
            (scalar(at(first, 0)), scalar(at(i64::from(*unit) + 1, -1)))
        }
        _ => (None, None),
    }
}

/// Whether a writer's overflow may have put values from anywhere into this partition.
///
/// Iceberg's libraries count hours in 32 bits, which wrap round beyond the year 246,953, and Arrow's calendar counts years in
/// 16. So only partitions within 10,000 years of 1970 are believed. Java's truncation overflows for widths above 2³⁰.
fn may_be_garbled(transform: Transform, value: &PrimitiveLiteral) -> bool {
    const MOST_YEARS: u32 = 10_000;
    let units_in_year = match transform {
        Transform::Year => 1,
        Transform::Month => 12,
        Transform::Day => 366,
        Transform::Hour => 366 * 24,
        Transform::Truncate(width) => {
            return width > 1 << 30 && matches!(value, PrimitiveLiteral::Int(_) | PrimitiveLiteral::Long(_));
        }
        _ => return false,
    };
    matches!(value, PrimitiveLiteral::Int(unit) if unit.unsigned_abs() > MOST_YEARS * units_in_year)
}

/// Whether a partition from `least` to `greatest` may hold the least numbers of a type. Truncating those wraps round, to less
/// than one width below its greatest. That of an `int` stays there when the column is widened.
fn may_wrap(transform: Transform, least: &PrimitiveLiteral, greatest: &PrimitiveLiteral) -> bool {
    let number = |value: &PrimitiveLiteral| match value {
        PrimitiveLiteral::Int(number) => Some(i128::from(*number)),
        PrimitiveLiteral::Long(number) => Some(i128::from(*number)),
        _ => None,
    };
    let (Transform::Truncate(width), Some(least), Some(greatest)) = (transform, number(least), number(greatest)) else {
        return false;
    };
    [i32::MAX.into(), i64::MAX.into()]
        .into_iter()
        .any(|end: i128| least <= end && greatest + i128::from(width) - 1 > end)
}

/// A string that sorts after all that begin with `prefix`.
fn beyond_prefix(prefix: &str) -> Option<String> {
    let mut characters = prefix.chars();
    let next = char::from_u32(u32::from(characters.next_back()?) + 1)?;
    Some(format!("{}{next}", characters.as_str()))
}

/// Both count from 1970.
fn start_hour(transform: Transform, unit: i64) -> Option<i64> {
    let months = match transform {
        Transform::Hour => return Some(unit),
        Transform::Day => return Some(unit * 24),
        Transform::Month => unit,
        _ => unit * 12,
    };
    let (epoch, distance) = (NaiveDate::default(), Months::new(months.unsigned_abs().try_into().ok()?));
    let start = if months < 0 { epoch.checked_sub_months(distance) } else { epoch.checked_add_months(distance) }?;
    Some((start - epoch).num_hours())
}

/// The value that is `offset` of the type's smallest steps from the start of an hour.
fn instant(hour: i64, offset: i64, data_type: &DataType) -> Option<PrimitiveLiteral> {
    let ticks =
        |per_second: i64| Some(PrimitiveLiteral::Long(hour.checked_mul(3600 * per_second)?.checked_add(offset)?));
    match data_type {
        DataType::Date32 => (hour.div_euclid(24) + offset).try_into().ok().map(PrimitiveLiteral::Int),
        DataType::Timestamp(TimeUnit::Microsecond, _) => ticks(1_000_000),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => ticks(1_000_000_000),
        _ => None,
    }
}

/// The buckets that hold these values, if all of them can be worked out.
pub fn buckets(transform: Transform, values: &[&ScalarValue]) -> Option<Vec<PrimitiveLiteral>> {
    let hash = create_transform_function(&transform).ok().filter(|_| matches!(transform, Transform::Bucket(_)))?;
    let bucket = |value: &&ScalarValue| {
        let datum = match value {
            ScalarValue::Int32(Some(number)) => Datum::int(*number),
            ScalarValue::Int64(Some(number)) => Datum::long(*number),
            ScalarValue::Date32(Some(days)) => Datum::date(*days),
            other => Datum::string(other.try_as_str()??),
        };
        Some(hash.transform_literal(&datum).ok()??.literal().clone())
    };
    values.iter().map(bucket).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_is_undone_into_the_values_that_it_holds() {
        use PrimitiveLiteral::{Int, String};
        let micros = DataType::Timestamp(TimeUnit::Microsecond, None);
        for (transform, value, data_type, expected) in [
            (Transform::Month, Int(1), DataType::Date32, "1970-02-01 1970-02-28"),
            (Transform::Year, Int(-1), DataType::Date32, "1968-01-01 1969-12-31"),
            (Transform::Hour, Int(1), micros.clone(), "3600000000 7199999999"),
            (Transform::Hour, Int((i64::MAX / 3_600_000_000) as i32), micros, "? ?"),
            (Transform::Year, Int(8029), DataType::Date32, "9999-01-01 9999-12-31"),
            (Transform::Year, Int(-27_506), DataType::Date32, "? ?"),
            (Transform::Truncate(2_000_000_000), Int(-2_000_000_000), DataType::Int32, "? ?"),
            (Transform::Truncate(10), Int(-10), DataType::Int64, "-10 -1"),
            (Transform::Truncate(10), Int(i32::MAX - 1), DataType::Int32, "? ?"),
            (Transform::Truncate(10), PrimitiveLiteral::Long(2_147_483_646), DataType::Int64, "? 2147483655"),
            (Transform::Truncate(2), String("az".into()), DataType::Utf8View, "az a{"),
            (Transform::Bucket(4), Int(1), DataType::Int32, "? ?"),
        ] {
            let (min, max) = sources(transform, &value, &data_type);
            let shown = [min, max].map(|bound| bound.map_or("?".into(), |bound| bound.to_string()));
            assert_eq!(shown.join(" "), expected);
        }
    }
}
