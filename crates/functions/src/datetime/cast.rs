//! Casts among dates, times and timestamps, and between them or intervals and text.

use arrow::array::{Array, ArrayRef};
use datafusion::common::{Result, internal_err};

use super::calendar::{DAY, MINUTE};
use super::column::out_of_range;
use super::moment::Moment;
use super::{interval, local, parse, render};
use crate::error::{invalid_value, quoted};
use crate::kernel::{Column, Input, Output, map_array};
use crate::{Context, Type, Typed, Zone};

pub fn can_cast(from: &Type, to: &Type) -> bool {
    use Type::*;
    match (from, to) {
        (Date, Time(_) | TimeTz(_)) | (Time(_) | TimeTz(_), Date) => false,
        (Varchar(_) | Char(_), other) | (other, Varchar(_)) => is_temporal(other) || is_interval(other),
        _ => (is_temporal(from) && is_temporal(to)) || (is_interval(from) && from == to),
    }
}

/// The type of a cast to `to` as SQL spells it, which cannot name a zone. If every result has one zone and that is
/// known now, the type holds it, and the values stay plain instants.
pub fn cast_type(value: &Typed, to: Type, context: &Context) -> Type {
    let Type::TimestampTz { precision, zone: None } = to else { return to };
    let zone = match value.ty {
        Type::TimestampTz { zone, .. } => zone,
        Type::Unknown | Type::Date | Type::Time(_) | Type::Timestamp(_) => Some(context.zone),
        _ => {
            let text = value.as_literal().and_then(|text| text.try_as_str().flatten());
            text.and_then(|text| read(text, &to, context)).map(|moment| moment.zone)
        }
    };
    Type::TimestampTz { precision, zone }
}

pub fn is_temporal(ty: &Type) -> bool {
    matches!(ty, Type::Date | Type::Time(_) | Type::TimeTz(_) | Type::Timestamp(_) | Type::TimestampTz { .. })
}

fn is_interval(ty: &Type) -> bool {
    matches!(ty, Type::IntervalYearMonth | Type::IntervalDayTime)
}

pub fn cast(array: &ArrayRef, from: &Type, to: &Type, context: &Context) -> Result<ArrayRef> {
    match (from, to) {
        _ if from == to => Ok(array.clone()),
        (Type::Varchar(_) | Type::Char(_), Type::IntervalYearMonth) => {
            map_array(array, from, to, |text: &str| interval::months_of_text(text).ok_or_else(|| cannot_read(text, to)))
        }
        (Type::Varchar(_) | Type::Char(_), Type::IntervalDayTime) => {
            map_array(array, from, to, |text: &str| interval::millis_of_text(text).ok_or_else(|| cannot_read(text, to)))
        }
        (Type::Varchar(_) | Type::Char(_), _) => {
            map_array(array, from, to, |text: &str| read(text, to, context).ok_or_else(|| cannot_read(text, to)))
        }
        (_, Type::Varchar(length)) => to_text(array, from, *length, render::date),
        (Type::Timestamp(_) | Type::TimestampTz { .. }, Type::Date) => {
            let narrow = |day: i64| i32::try_from(day).map_err(|_| out_of_range(to));
            map_array(&local::days(array, from)?, &Type::Bigint, to, narrow)
        }
        _ if is_temporal(from) && is_temporal(to) => {
            map_array(array, from, to, |moment| Ok(convert(moment, from, to, context)))
        }
        _ => internal_err!("there is no cast from {from} to {to}"),
    }
}

/// `TRY_CAST` of text. It fails if a value is out of range.
pub fn try_read(array: &ArrayRef, from: &Type, to: &Type, context: &Context) -> Result<ArrayRef> {
    map_array(array, from, to, |text: &str| Ok(read(text, to, context)))
}

/// What clients see. Unlike in a cast, a date after 9999 has a sign.
pub fn display(array: &ArrayRef, ty: &Type) -> Result<ArrayRef> {
    to_text(array, ty, None, render::signed_date)
}

fn cannot_read(text: &str, to: &Type) -> datafusion::common::DataFusionError {
    invalid_value(format!("{} cannot be cast to {to}", quoted(text)))
}

/// The offset that a zone has as the query starts. A time of day has no date from which to take another.
pub fn present_offset(zone: Zone, context: &Context) -> Zone {
    Zone::from_offset(zone.offset(context.clock.now_us().div_euclid(1000)) / MINUTE).unwrap_or_default()
}

/// The moment at which the clocks of a zone with a fixed offset show `local`.
fn at_offset(local: Moment, zone: Zone) -> Moment {
    Moment { millis: local.millis - zone.offset(local.millis), nanos: local.nanos, zone }
}

pub(super) fn read(text: &str, to: &Type, context: &Context) -> Option<Moment> {
    if context.fails_as_trino() && !parse::is_standard(text, to) {
        return None;
    }
    Some(match *to {
        Type::Time(precision) => parse::time(text, precision)?.local,
        Type::TimeTz(precision) => {
            let written = parse::time(text, precision)?;
            written.instant(present_offset(context.zone, context))
        }
        Type::Timestamp(precision) => parse::local_timestamp(text, precision)?,
        Type::TimestampTz { precision, .. } => {
            let moment = parse::timestamp(text, precision)?.instant(context.zone);
            if context.fails_as_trino() { moment.within_zoned_range()? } else { moment }
        }
        _ => Moment::utc(parse::date(text).or_else(|| Some(parse::timestamp(text, 9)?.local.days()))? * DAY),
    })
}

/// Gives a value the zone or the date that it lacks. What it has too much of is dropped as the result is built.
#[inline]
fn convert(moment: Moment, from: &Type, to: &Type, context: &Context) -> Moment {
    let zone = context.zone;
    let today = |moment: Moment| {
        let midnight = context.clock.today(zone) * DAY;
        Moment::utc(midnight + moment.local().rem_euclid(DAY)).with_nanos(moment.nanos)
    };
    match (from, to) {
        (Type::Date | Type::Timestamp(_), Type::TimestampTz { precision, .. }) => {
            let local = moment.round(*precision);
            Moment { millis: zone.instant(local.millis), nanos: local.nanos, zone }
        }
        (Type::Time(_) | Type::Timestamp(_), Type::TimeTz(_)) => at_offset(moment, present_offset(zone, context)),
        (Type::TimestampTz { .. }, Type::TimeTz(_)) => {
            at_offset(moment.without_zone(), Zone::from_offset(moment.offset() / MINUTE).unwrap_or_default())
        }
        (Type::Time(_) | Type::TimeTz(_), Type::Timestamp(_)) => today(moment),
        (Type::Time(_), Type::TimestampTz { .. }) => {
            Moment { zone, ..at_offset(today(moment), present_offset(zone, context)) }
        }
        // Trino gives today's date to the time in UTC, so the clocks of the offset may show the day before or after.
        (Type::TimeTz(_), Type::TimestampTz { precision, .. }) => {
            Moment { zone: moment.zone, ..today(Moment { zone: Zone::UTC, ..moment }.round(*precision)) }
        }
        _ => moment,
    }
}

fn to_text(array: &ArrayRef, from: &Type, length: Option<u32>, date: fn(&mut String, i64)) -> Result<ArrayRef> {
    match *from {
        Type::IntervalYearMonth => write_each(array, from, length, render::months),
        Type::IntervalDayTime => write_each(array, from, length, render::duration),
        Type::Date => write_each(array, from, length, |out, days: i32| date(out, days.into())),
        Type::Time(precision) => write_each(array, from, length, |out, nanos| render::time(out, nanos, precision)),
        Type::TimeTz(p) => write_each(array, from, length, |out, at| render::time_with_offset(out, at, p)),
        Type::Timestamp(p) => write_each(array, from, length, |out, at| render::timestamp(out, at, p, ' ')),
        Type::TimestampTz { precision, .. } => {
            write_each(array, from, length, |out, at| render::timestamp_with_zone(out, at, precision))
        }
        _ => internal_err!("{from} is no date, time or interval"),
    }
}

fn write_each<'a, A: Input<'a>>(
    array: &'a ArrayRef,
    from: &Type,
    length: Option<u32>,
    write: impl Fn(&mut String, A),
) -> Result<ArrayRef> {
    let to = Type::Varchar(length);
    let (values, mut builder) = (Column::new(array, from, false)?, <&str>::builder(&to, array.len()));
    let mut text = String::new();
    for row in 0..array.len() {
        text.clear();
        let is_valid = values.get(row).map(|value| write(&mut text, value)).is_some();
        if length.is_some_and(|length| text.len() > length as usize) {
            return Err(invalid_value(format!("{} is too long for {to}", quoted(&text))));
        }
        <&str>::push(&mut builder, is_valid.then_some(&text))?;
    }
    <&str>::finish(builder, &to)
}
