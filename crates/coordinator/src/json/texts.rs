//! The values that travel as strings without being text, such as dates, decimals and UUIDs.

use arrow::array::{ArrayRef, AsArray, Int64Array, StringViewArray, StringViewBuilder};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int32Type, Int64Type, IntervalYearMonthType, TimeUnit};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use holdfast_functions::cast::cast_array;
use holdfast_functions::cast::floats::java_float;
use holdfast_functions::datetime::Moment;
use holdfast_functions::text::describe_color;
use holdfast_functions::types::offset_text;
use holdfast_functions::{Context, Type, Zone, datetime};

use super::Spelling;

impl Spelling {
    pub(super) fn texts(self, array: &ArrayRef, ty: &Type) -> Result<StringViewArray, ArrowError> {
        // A type's name does not say whether all its values have one zone.
        let ty = match (ty, Type::from_arrow(array.data_type())) {
            (&Type::TimestampTz { precision, .. }, Some(Type::TimestampTz { zone, .. })) => {
                &Type::TimestampTz { precision, zone }
            }
            _ => ty,
        };
        let texts = match (self, ty) {
            (_, Type::Uuid | Type::IpAddress) => cast_array(array, ty, &Type::VARCHAR, &Context::default())?,
            (_, Type::Color) => {
                return Ok(array.as_primitive::<Int32Type>().iter().map(|color| color.map(describe_color)).collect());
            }
            (Spelling::Trino { .. }, Type::Real | Type::Double) => return Ok(as_java_prints(&by_arrow(array)?)),
            (Spelling::Trino { knows_precisions: false }, _) if let Some(rounded) = in_milliseconds(ty) => {
                datetime::display(&cast_array(array, ty, &rounded, &Context::default())?, &rounded)?
            }
            (Spelling::Trino { .. }, _) if !ty.is_numeric() => datetime::display(array, ty)?,
            (_, Type::TimeTz(_)) => datetime::display(array, ty)?,
            (_, Type::TimestampTz { .. }) if let DataType::Struct(_) = array.data_type() => {
                let [instants, names] = [0, 1].map(|part| array.as_struct().column(part));
                return with_offsets(instants, |row| {
                    Zone::parse(names.as_string_view().value(row)).unwrap_or(Zone::UTC)
                });
            }
            (_, Type::TimestampTz { zone: Some(zone), .. }) if zone.fixed_minutes().is_none() => {
                return with_offsets(array, |_| *zone);
            }
            (_, Type::IntervalYearMonth) if let Some(months) = array.as_primitive_opt::<IntervalYearMonthType>() => {
                return Ok(months.iter().map(|months| months.map(iso_months)).collect());
            }
            _ => return by_arrow(array),
        };
        Ok(texts.as_string_view().clone())
    }
}

fn in_milliseconds(ty: &Type) -> Option<Type> {
    Some(match *ty {
        Type::Time(_) => Type::Time(3),
        Type::TimeTz(_) => Type::TimeTz(3),
        Type::Timestamp(_) => Type::Timestamp(3),
        Type::TimestampTz { zone, .. } => Type::TimestampTz { precision: 3, zone },
        _ => return None,
    })
}

/// Arrow spells times in ISO 8601.
fn by_arrow(array: &ArrayRef) -> Result<StringViewArray, ArrowError> {
    let formatter = ArrayFormatter::try_new(array, &FormatOptions::new().with_display_error(false))?;
    let (mut texts, mut text) = (StringViewBuilder::with_capacity(array.len()), String::new());
    for row in 0..array.len() {
        text.clear();
        if let Err(error) = formatter.value(row).write(&mut text) {
            text = far_off(&array.slice(row, 1)).ok_or(error)?;
        }
        texts.append_value(&text);
    }
    Ok(texts.finish())
}

/// By our rules for the region, since Arrow's end in 2099. An offset has whole minutes, and the instant is exact.
fn with_offsets(instants: &ArrayRef, zone_of: impl Fn(usize) -> Zone) -> Result<StringViewArray, ArrowError> {
    /// Beyond so many seconds from 1970, an instant is `far_off`, and in UTC.
    const NEAR: u64 = 8_000_000_000_000;
    let DataType::Timestamp(unit, _) = *instants.data_type() else { return by_arrow(instants) };
    let per_second = match unit {
        TimeUnit::Second => 1,
        TimeUnit::Millisecond => 1_000,
        TimeUnit::Microsecond => 1_000_000,
        TimeUnit::Nanosecond => 1_000_000_000,
    };
    let on_clocks = |ticks: i64, zone| {
        let seconds = Some(ticks.div_euclid(per_second)).filter(|seconds| seconds.unsigned_abs() < NEAR)?;
        let minutes = Moment { zone, ..Moment::utc(seconds * 1000) }.offset() / 60_000;
        Some((ticks.checked_add(minutes * 60 * per_second)?, minutes))
    };
    let ticks = cast(instants, &DataType::Int64)?;
    let ticks = ticks.as_primitive::<Int64Type>();
    let (local, offsets): (Vec<_>, Vec<_>) =
        ticks.values().iter().enumerate().map(|(row, &at)| on_clocks(at, zone_of(row)).unwrap_or((at, 0))).unzip();
    let local = cast(&Int64Array::new(local.into(), instants.logical_nulls()), &DataType::Timestamp(unit, None))?;
    let offset = |minutes| if minutes == 0 { "Z".to_owned() } else { offset_text(minutes) };
    Ok(by_arrow(&local)?.iter().zip(offsets).map(|(text, minutes)| Some(text?.to_owned() + &offset(minutes))).collect())
}

/// Arrow's calendar ends in the year 262,142, long before the dates that stand for `infinity`.
fn far_off(value: &ArrayRef) -> Option<String> {
    let (plain, zone) = match value.data_type() {
        DataType::Timestamp(unit, zone) => (DataType::Timestamp(*unit, None), zone.as_ref().map_or("", |_| "Z")),
        DataType::Date32 => (DataType::Date32, ""),
        _ => return None,
    };
    let text = datetime::display(&cast(value, &plain).ok()?, &Type::from_arrow(&plain)?).ok()?;
    Some(text.as_string_view().value(0).replace(' ', "T") + zone)
}

fn iso_months(months: i32) -> String {
    format!("{}P{}Y{}M", if months < 0 { "-" } else { "" }, (months / 12).abs(), (months % 12).abs())
}

/// A float is a string only as a map's key.
fn as_java_prints(floats: &StringViewArray) -> StringViewArray {
    floats.iter().map(|text| text?.parse::<f64>().ok().map(java_float)).collect()
}
