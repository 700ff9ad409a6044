//! Truncating, moving and measuring by a named unit, and sequences.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use datafusion::common::Result;

use super::calendar::{self, Civil, DAY};
use super::column::out_of_range;
use super::local::{days, map_days};
use super::moment::{Moment, NANOS_PER_MILLI};
use super::unit::{Length, Unit};
use super::{TIMES, TIMESTAMPS};
use crate::error::{invalid_value, quoted};
use crate::failure::rules::on_overflow;
use crate::{Invocation, Registry, Type, Zone};

const MAX_SEQUENCE: i64 = 10_000;

pub fn register(registry: &mut Registry) {
    for ty in ["date"].iter().chain(&TIMES).chain(&TIMESTAMPS) {
        let other = ty.replace("(p)", "(q)");
        (registry
            .scalar("date_trunc", "The start of the unit, such as 'week' or 'hour', that holds a date or time.")
            .fails(|call| call.refuses_only(&[0])))
        .kernel(&format!("varchar, {ty} -> {ty}"), truncate)
        .ascending();
        (registry.scalar("date_add", "Moves a date or time by so many units.").fails(on_overflow))
            .kernel(&format!("varchar, bigint, {ty} -> {ty}"), add);
        (registry
            .scalar("date_diff", "The whole units from the first date or time to the second.")
            .fails(|call| call.refuses_only(&[0])))
        .kernel(&format!("varchar, {ty}, {other} -> bigint"), difference);
    }
    for ty in ["date"].iter().chain(&TIMESTAMPS) {
        registry.scalar("last_day_of_month", "The last day of the month.").fails(on_overflow).kernel(
            &format!("{ty} -> date"),
            |call| {
                let last = |day| Ok(Moment::utc(Civil::from_days(day).last_of_month().days() * DAY));
                map_days(&days(call.raw(0), call.arg_type(0))?, call.returns(), last)
            },
        );
    }
    let mut sequences = registry.scalar("sequence", "").kernel("date, date -> array(date)", sequence);
    for ty in ["date", "timestamp(p)"] {
        for step in ["interval day to second", "interval year to month"] {
            sequences = sequences.kernel(&format!("{ty}, {ty}, {step} -> array({ty})"), sequence);
        }
    }
}

/// Reads the unit in the first argument: once, if it is constant.
fn units<'a>(call: &'a Invocation, ty: &'a Type) -> Result<impl Fn(&str) -> Result<Unit> + 'a> {
    let is_tried = call.context().is_tried;
    let read = move |name: &str| {
        let is_taken = !(is_tried && name.ends_with(['s', 'S']));
        let (least, most) = match ty {
            Type::Date => (Unit::Day, Unit::Year),
            Type::Time(_) | Type::TimeTz(_) => (Unit::Millisecond, Unit::Hour),
            _ => (Unit::Millisecond, Unit::Year),
        };
        Unit::parse(name).filter(|unit| is_taken && (least..=most).contains(unit)).ok_or_else(|| {
            invalid_value(format!("{} is not a unit of {ty}, whose units go from '{least}' to '{most}'", quoted(name)))
        })
    };
    let constant = call.constant(0)?.and_then(|name| read(name).ok());
    Ok(move |name: &str| constant.map_or_else(|| read(name), Ok))
}

fn truncate(call: &Invocation) -> Result<ArrayRef> {
    let unit = units(call, call.returns())?;
    match (call.constant(0)?.map(&unit), only_zone(call.arg_type(1))) {
        (Some(Ok(unit)), Some(Zone::UTC))
            if unit <= Unit::Week
                && let Some(micros) = ordinary_micros(call) =>
        {
            let starts: TimestampMicrosecondArray = micros.unary(|micros| unit.floor(micros.div_euclid(1000)) * 1000);
            return Ok(Arc::new(starts.with_data_type(call.returns().to_arrow())));
        }
        (Some(Ok(unit)), Some(zone)) if unit.follows_clocks() => {
            let start = |day| unit.start_around(day, zone).ok_or_else(|| out_of_range(call.returns()));
            return map_days(&days(call.raw(1), call.arg_type(1))?, call.returns(), start);
        }
        _ => {}
    }
    call.map2(|name: &str, at: Moment| unit(name)?.truncate(at).ok_or_else(|| out_of_range(call.returns())))
}

/// The zone in which all dates or timestamps of a type are read, unless each has its own.
fn only_zone(ty: &Type) -> Option<Zone> {
    match *ty {
        Type::Date | Type::Timestamp(_) => Some(Zone::UTC),
        Type::TimestampTz { zone, .. } => zone,
        _ => None,
    }
}

/// Gives the second argument if it is microseconds, as most tables' timestamps are, and none is so remote that the start of its
/// week could be out of range.
fn ordinary_micros<'a>(call: &'a Invocation) -> Option<&'a TimestampMicrosecondArray> {
    let micros: &TimestampMicrosecondArray = call.raw(1).as_primitive_opt().filter(|_| !call.is_constant(1))?;
    micros.values().iter().all(|micros| micros.unsigned_abs() < 1 << 60).then_some(micros)
}

fn add(call: &Invocation) -> Result<ArrayRef> {
    let unit = units(call, call.returns())?;
    let is_time = matches!(call.returns(), Type::Time(_) | Type::TimeTz(_));
    call.map3(|name: &str, count: i64, at: Moment| {
        // So many of any unit of a time are whole days, which leave it as it is.
        let count = if is_time { count % DAY } else { count };
        unit(name)?.add(at, count).ok_or_else(|| out_of_range(call.returns()))
    })
}

fn difference(call: &Invocation) -> Result<ArrayRef> {
    let unit = units(call, call.arg_type(1))?;
    let is_time = matches!(call.arg_type(1), Type::Time(_) | Type::TimeTz(_));
    call.map3(|name: &str, from: Moment, to: Moment| {
        let in_utc_clocks = |at: Moment| Moment::utc(at.millis).with_nanos(at.nanos);
        let unit = unit(name)?;
        Ok(match unit.length() {
            Length::Millis(length) if is_time => {
                (in_utc_clocks(to).nanos_of_day() - in_utc_clocks(from).nanos_of_day()) / (length * NANOS_PER_MILLI)
            }
            _ => unit.between(from, to.millis),
        })
    })
}

fn sequence(call: &Invocation) -> Result<ArrayRef> {
    let is_date = *call.arg_type(0) == Type::Date;
    if call.arg_count() == 2 {
        return call.map2(|start: Moment, stop: Moment| {
            steps(start, stop, Unit::Millisecond, if stop.millis < start.millis { -DAY } else { DAY })
        });
    }
    match call.arg_type(2) {
        Type::IntervalYearMonth => call.map3(|start, stop, months: i32| steps(start, stop, Unit::Month, months.into())),
        _ => call.map3(|start, stop, millis: i64| {
            if is_date && millis % DAY != 0 {
                return Err(invalid_value("a sequence of dates must step by whole days"));
            }
            steps(start, stop, Unit::Millisecond, millis)
        }),
    }
}

/// Each is reckoned from the start, so that the 31st comes back after a short month.
fn steps(start: Moment, stop: Moment, unit: Unit, step: i64) -> Result<Vec<Moment>> {
    let distance = stop.total_nanos() - start.total_nanos();
    if step == 0 || distance.signum() == -i128::from(step.signum()) {
        return Err(invalid_value("the step of a sequence must lead from its start towards its end"));
    }
    let last = match unit {
        Unit::Month => calendar::months_between(start.millis, stop.millis) / step,
        _ => (distance / i128::from(NANOS_PER_MILLI)) as i64 / step,
    };
    if last >= MAX_SEQUENCE {
        return Err(invalid_value(format!("a sequence can have at most {MAX_SEQUENCE} elements")));
    }
    Ok((0..=last).filter_map(|n| unit.add(start, n * step)).collect())
}
