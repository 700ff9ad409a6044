//! The functions that give a value a zone, or ask for its zone, and those of Unix time.

use arrow::array::{ArrayRef, make_array};
use datafusion::common::{Result, ScalarValue};
use foldhash::HashMap;

use super::calendar::MINUTE;
use super::cast::present_offset;
use super::column::out_of_range;
use super::moment::Moment;
use crate::cast::numbers::{decimal_to_double, float_to_decimal};
use crate::error::{invalid_value, quoted};
use crate::failure::rules::{never, on_overflow};
use crate::types::offset_text;
use crate::{Context, Invocation, Registry, Type, Typed, Zone};

const ZONED: &str = "timestamp(p) with time zone";

pub fn register(registry: &mut Registry) {
    let mut at_zone = registry
        .scalar("at_timezone", "The same instant on the clocks of another zone.")
        .fails(|call| call.refuses_only(&[1]))
        .alias("$at_time_zone");
    for zone in ["varchar", "interval day to second"] {
        at_zone = (at_zone.kernel(&format!("{ZONED}, {zone} -> {ZONED}"), at_timezone).ascending())
            .returns(in_named_zone)
            .kernel(&format!("time(p) with time zone, {zone} -> time(p) with time zone"), at_timezone);
    }
    (registry
        .scalar("with_timezone", "The instant at which the clocks of a zone show a timestamp.")
        .fails(|call| call.refuses_only(&[1])))
    .kernel(&format!("timestamp(p), varchar -> {ZONED}"), with_timezone)
    .ascending()
    .returns(in_named_zone);
    for ty in [ZONED, "time(p) with time zone"] {
        registry.scalar("timezone", "The time zone of a value.").kernel(&format!("{ty} -> varchar"), timezone);
        (registry
            .scalar("timezone_hour", "The hours of a value's offset from UTC.")
            .fails(never)
            .alias("$extract_timezone_hour"))
        .kernel(&format!("{ty} -> bigint"), |call| call.map1(|at: Moment| Ok(at.offset() / MINUTE / 60)));
        (registry
            .scalar("timezone_minute", "The minutes of a value's offset from UTC, beyond the hours.")
            .fails(never))
        .alias("$extract_timezone_minute")
        .kernel(&format!("{ty} -> bigint"), |call| call.map1(|at: Moment| Ok(at.offset() / MINUTE % 60)));
    }
    register_unix_time(registry);
}

fn register_unix_time(registry: &mut Registry) {
    registry
        .scalar("to_unixtime", "The seconds since 1970 in UTC.")
        .fails(never)
        .kernel(&format!("{ZONED} -> double"), |call| call.map1(|at: Moment| Ok(unix_time(at))));
    (registry
        .scalar("from_unixtime", "The instant so many seconds after 1970, in the session's zone or another.")
        .fails(on_overflow))
    .kernel("double -> timestamp(3) with time zone", |call| call.map1(|seconds| after_1970(call, seconds, call.zone())))
    .kernel("double, varchar -> timestamp(3) with time zone", |call| {
        let mut zones = zones(call);
        call.map2(|seconds, name| after_1970(call, seconds, zones(name)?))
    })
    .returns(in_named_zone)
    .kernel("double, bigint, bigint -> timestamp(3) with time zone", |call| {
        call.map3(|seconds, hours: i64, minutes: i64| {
            after_1970(call, seconds, offset_zone(hours.saturating_mul(60).saturating_add(minutes))?)
        })
    })
    .returns(|_, _| Ok(Type::TimestampTz { precision: 3, zone: None }));
    (registry.scalar("from_unixtime_nanos", "The instant so many nanoseconds after 1970, in the session's zone."))
        .kernel("bigint -> timestamp(9) with time zone", |call| call.map1(|nanos: i64| of_nanos(call, nanos.into())))
        .kernel("decimal(p,s) -> timestamp(9) with time zone", |call| {
            let one = if let Type::Decimal { scale, .. } = call.arg_type(0) { 10_i128.pow((*scale).into()) } else { 1 };
            call.map1(|digits: i128| of_nanos(call, (digits + digits.signum() * (one / 2)) / one))
        });
}

/// The nearest double.
pub fn unix_time(at: Moment) -> f64 {
    match at.nanos % 1000 {
        0 => decimal_to_double(i128::from(at.millis) * 1000 + i128::from(at.nanos / 1000), 6),
        _ => decimal_to_double(at.total_nanos(), 9),
    }
}

/// It rounds to milliseconds as a cast to a decimal does. NaN counts as 0, as in Trino.
fn after_1970(call: &Invocation, seconds: f64, zone: Zone) -> Result<Moment> {
    let millis = if seconds.is_nan() { Some(0) } else { float_to_decimal(seconds, 3) };
    let moment = millis.and_then(|millis| Some(Moment { millis: millis.try_into().ok()?, nanos: 0, zone }));
    moment.and_then(Moment::within_zoned_range).ok_or_else(|| out_of_range(call.returns()))
}

fn of_nanos(call: &Invocation, nanos: i128) -> Result<Moment> {
    Moment::from_nanos(nanos, call.zone()).ok_or_else(|| out_of_range(call.returns()))
}

/// A zone that is written as a constant becomes part of the type, and no value has to carry it.
fn in_named_zone(args: &[Typed], _: &Context) -> Result<Type> {
    let zone = match args[1].as_literal() {
        Some(ScalarValue::Utf8View(Some(name))) => Zone::parse(name),
        Some(ScalarValue::DurationMillisecond(Some(millis))) => interval_zone(*millis).ok(),
        _ => None,
    };
    let (Type::Timestamp(precision) | Type::TimestampTz { precision, .. }) = args[0].ty else {
        return Ok(Type::TimestampTz { precision: 3, zone });
    };
    Ok(Type::TimestampTz { precision, zone })
}

/// Looks zones up by name. Each name is parsed once for a batch.
fn zones<'a>(call: &Invocation) -> impl FnMut(&'a str) -> Result<Zone> + use<'a> {
    let (mut last, mut known, is_tried) = (("UTC", Zone::UTC), HashMap::default(), call.context().is_tried);
    move |name| {
        // A constant is at the same address in every row.
        if !std::ptr::eq(last.0, name) {
            let parse = || Zone::of_trinos_argument(name).or_else(|| Zone::parse(name).filter(|_| !is_tried));
            let zone = *known.entry(name).or_insert_with(parse);
            last = (name, zone.ok_or_else(|| invalid_value(format!("{} is not a time zone", quoted(name))))?);
        }
        Ok(last.1)
    }
}

fn offset_zone(minutes: i64) -> Result<Zone> {
    Zone::from_offset(minutes).ok_or_else(|| invalid_value("the offset of a time zone can be at most 14 hours"))
}

fn interval_zone(millis: i64) -> Result<Zone> {
    if millis % MINUTE != 0 {
        return Err(invalid_value("the offset of a time zone must be whole minutes"));
    }
    offset_zone(millis / MINUTE)
}

fn at_timezone(call: &Invocation) -> Result<ArrayRef> {
    let (mut zones, context) = (zones(call), call.context());
    match (call.arg_type(1), call.returns()) {
        // The zone is part of the type, and the instants stay as they are.
        (_, &Type::TimestampTz { precision, zone: Some(zone) })
            if matches!(*call.arg_type(0), Type::TimestampTz { precision: own @ (3 | 6 | 9), zone: Some(_) } if own == precision)
                && call.arg_type(1).is_text()
                && call.constant(1)?.is_some_and(|name| zones(name).is_ok_and(|named| named == zone)) =>
        {
            Ok(make_array(call.raw(0).to_data().into_builder().data_type(call.returns().to_arrow()).build()?))
        }
        (Type::IntervalDayTime, _) => call.map2(|at: Moment, millis| Ok(Moment { zone: interval_zone(millis)?, ..at })),
        (_, Type::TimeTz(_)) => {
            call.map2(|at: Moment, name| Ok(Moment { zone: present_offset(zones(name)?, &context), ..at }))
        }
        _ => call.map2(|at: Moment, name| Ok(Moment { zone: zones(name)?, ..at })),
    }
}

fn with_timezone(call: &Invocation) -> Result<ArrayRef> {
    let mut zones = zones(call);
    call.map2(|local: Moment, name| {
        let zone = zones(name)?;
        Ok(Moment { millis: zone.instant(local.millis), nanos: local.nanos, zone })
    })
}

fn timezone(call: &Invocation) -> Result<ArrayRef> {
    match call.arg_type(0) {
        Type::TimeTz(_) => call.map1(|at: Moment| Ok(offset_text(at.offset() / MINUTE))),
        _ => call.map1(|at: Moment| Ok(at.zone.name())),
    }
}
