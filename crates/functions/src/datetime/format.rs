//! The functions that write a date or time as text, or read one from it.

use std::fmt::Write;

use arrow::array::ArrayRef;
use datafusion::common::{DataFusionError, Result};
use holdfast_protocol::Optimization;

use super::calendar::{Civil, DAY, MINUTE};
use super::local::{map_days, rounded_days};
use super::moment::Moment;
use super::pattern::Pattern;
use super::{TIMESTAMPS, interval, parse, render};
use crate::cast::on_conversion;
use crate::error::{invalid_value, quoted};
use crate::kernel::Compiled;
use crate::types::offset_text;
use crate::{Context, Invocation, Registry, Type, Typed, Zone};

pub fn register(registry: &mut Registry) {
    for ty in TIMESTAMPS {
        (registry
            .scalar("date_format", "Writes a timestamp by a MySQL format, such as '%Y-%m-%d'.")
            .fails(|call| call.refuses_only(&[1])))
        .kernel(&format!("{ty}, varchar -> varchar"), |call| write(call, Pattern::mysql))
        .returns(|args, context| {
            context.locale.check("date_format", &args[1], |it| Ok(Pattern::mysql(it)?.conventions()))?;
            Ok(Type::VARCHAR)
        });
        (registry
            .scalar("format_datetime", "Writes a timestamp by a Joda format, such as 'yyyy-MM-dd'.")
            .fails(|call| call.refuses_only(&[1])))
        .kernel(&format!("{ty}, varchar -> varchar"), format_datetime)
        .returns(|args, context| {
            context.locale.check("format_datetime", &args[1], |it| Ok(Pattern::joda(it, 0)?.conventions()))?;
            Ok(Type::VARCHAR)
        });
        (registry.scalar("to_iso8601", "Writes a date or timestamp as ISO 8601 has it."))
            .kernel(&format!("{ty} -> varchar(n)"), to_iso8601)
            .returns(iso_type);
        (registry.scalar("date", "Casts to a date.").fails(on_conversion))
            .kernel(&format!("{ty} -> date"), to_date)
            .ascending();
    }
    registry.scalar("date", "").fails(on_conversion).kernel("varchar -> date", to_date);
    (registry.scalar("to_iso8601", ""))
        .kernel("date -> varchar(16)", |call| call.write1(|out, days: i32| render::date(out, days.into())));
    (registry.scalar("date_parse", "Reads a timestamp by a MySQL format."))
        .kernel("varchar, varchar -> timestamp(3)", date_parse)
        .returns(|args, context| {
            context.locale.check("date_parse", &args[1], |it| Ok(Pattern::mysql(it)?.conventions_of_reading()))?;
            Ok(Type::Timestamp(3))
        });
    (registry.scalar("parse_datetime", "Reads a timestamp by a Joda format, in the session's zone unless it has one."))
        .kernel("varchar, varchar -> timestamp(3) with time zone", |call| read(call, call.zone(), joda(call)))
        .returns(|args, context| {
            context.locale.check(
                "parse_datetime",
                &args[1],
                |it| Ok(Pattern::joda(it, 0)?.conventions_of_reading()),
            )?;
            let format = args[1].as_literal().and_then(|format| format.try_as_str().flatten());
            let has_no_zone = format.is_some_and(|format| !format.contains(['z', 'Z']));
            Ok(Type::TimestampTz { precision: 3, zone: has_no_zone.then_some(context.zone) })
        });
    (registry.scalar("parse_duration", "Reads an interval such as '3.5h', in ns, us, ms, s, m, h or d."))
        .kernel("varchar -> interval day to second", |call| {
            call.map1(|text: &str| interval::duration(text).ok_or_else(|| is_not(text, "a duration")))
        });
    (registry.scalar("human_readable_seconds", "Writes seconds as weeks, days, hours, minutes and seconds."))
        .kernel("double -> varchar", |call| call.write1(human_readable_seconds));
    register_iso_readers(registry);
}

fn register_iso_readers(registry: &mut Registry) {
    fn read_iso(call: &Invocation, pattern: fn() -> Pattern, zone: Zone) -> Result<ArrayRef> {
        let pattern = call.prepared("", || Ok(pattern()))?;
        let fits = fitting(call);
        call.map1(|text: &str| {
            pattern.read(text, zone, false).filter(&fits).ok_or_else(|| is_not(text, "as ISO 8601 has it"))
        })
    }
    (registry.scalar("from_iso8601_date", "Reads a calendar date, week date or ordinal date of ISO 8601."))
        .kernel("varchar -> date", |call| read_iso(call, Pattern::iso_date, Zone::UTC));
    (registry.scalar("from_iso8601_timestamp", "Reads ISO 8601, in the session's zone unless it has an offset."))
        .kernel("varchar -> timestamp(3) with time zone", |call| read_iso(call, Pattern::iso_timestamp, call.zone()))
        .returns(|_, _| Ok(Type::TimestampTz { precision: 3, zone: None }));
    (registry.scalar("from_iso8601_timestamp_nanos", "Reads a date and time of ISO 8601, to the nanosecond."))
        .kernel("varchar -> timestamp(9) with time zone", |call| {
            let context = call.context();
            call.map1(|text: &str| iso_nanos(text, &context).ok_or_else(|| is_not(text, "as ISO 8601 has it")))
        })
        .returns(|_, _| Ok(Type::TimestampTz { precision: 9, zone: None }));
}

/// A region may follow the offset, as in `2024-01-31T10:30+01:00[Europe/Paris]`.
fn iso_nanos(text: &str, context: &Context) -> Option<Moment> {
    let (text, region) = match text.strip_suffix(']').and_then(|text| text.split_once('[')) {
        Some((_, region)) if context.is_tried && !is_trinos_region(region) => return None,
        Some((text, region)) => (text, Some(Zone::parse(region)?)),
        None => (text, None),
    };
    let text = text.to_ascii_uppercase();
    if context.is_tried {
        // Trino takes only fields of their full width.
        let shape = text.replace(|c: char| c.is_ascii_digit(), "0");
        let rest = shape.strip_prefix("0000-00-00T00:00")?;
        let offset = rest.strip_prefix(":00").map_or(rest, |rest| rest.trim_start_matches(['.', '0']));
        let is_whole = matches!(offset, "Z" | "+00:00" | "-00:00" | "+00:00:00" | "-00:00:00");
        (is_whole || (offset.is_empty() && region.is_none())).then_some(())?;
    }
    let written = parse::timestamp(&text, 9).filter(|written| written.digits <= 9 && text.contains('T'))?;
    let moment = written.instant(context.zone);
    Some(Moment { zone: region.unwrap_or(moment.zone), ..moment })
}

/// In brackets, an offset needs its colon.
fn is_trinos_region(name: &str) -> bool {
    let is_offset = name.trim_start_matches(['G', 'M', 'T', 'U', 'C']).starts_with(['+', '-']);
    Zone::is_trinos_in_timestamp(name) && (!is_offset || name.contains(':'))
}

/// Whether Trino would read it too. `20240310` is a year to a pattern, but none that a timestamp can have.
fn fitting(call: &Invocation) -> impl Fn(&Moment) -> bool + use<> {
    let (is_date, is_tried) = (*call.returns() == Type::Date, call.context().is_tried);
    move |at| (is_date || at.within_zoned_range().is_some()) && (!is_tried || at.zone.is_trinos())
}

fn is_not(text: &str, what: &str) -> DataFusionError {
    invalid_value(format!("{} is not {what}", quoted(text)))
}

fn to_date(call: &Invocation) -> Result<ArrayRef> {
    super::cast(&call.array(0)?, call.arg_type(0), &Type::Date, &call.context())
}

fn joda(call: &Invocation) -> impl Fn(&str) -> Result<Pattern> + use<> {
    let this_year = Civil::from_millis(call.context().clock.year_us() / 1000).year;
    move |format| Pattern::joda(format, this_year)
}

/// Patterns have milliseconds at most, so a timestamp is rounded to them.
fn write(call: &Invocation, compile: impl Fn(&str) -> Result<Pattern>) -> Result<ArrayRef> {
    let mut patterns = Compiled::new(call, 1, compile);
    if let Some(Ok(pattern)) = call.constant(1)?.map(|format| patterns.get(format))
        && pattern.is_of_date()
        && Optimization::FunctionPerDay.is_enabled()
    {
        return map_days(&rounded_days(call.raw(0), call.arg_type(0))?, call.returns(), |day| {
            holdfast_interrupt::check();
            let mut text = String::with_capacity(32);
            pattern.write(&mut text, Moment::utc(day * DAY)).map(|()| text)
        });
    }
    call.write2(|out, at: Moment, format| patterns.get(format)?.write(out, at.round(3)))
}

fn format_datetime(call: &Invocation) -> Result<ArrayRef> {
    write(call, |format| match joda(call)(format)? {
        pattern if pattern.has_zone() && matches!(call.arg_type(0), Type::Timestamp(_)) => {
            Err(invalid_value("a timestamp without a time zone cannot be written with z or Z"))
        }
        pattern => Ok(pattern),
    })
}

pub fn mismatch(text: &str, format: &str) -> DataFusionError {
    invalid_value(format!("{} is no date or time of the format {}", quoted(text), quoted(format)))
}

fn read(call: &Invocation, zone: Zone, compile: impl Fn(&str) -> Result<Pattern>) -> Result<ArrayRef> {
    let mut patterns = Compiled::new(call, 1, compile);
    let (fits, is_tried) = (fitting(call), call.context().is_tried);
    call.map2(|text, format| {
        patterns.get(format)?.read(text, zone, is_tried).filter(&fits).ok_or_else(|| mismatch(text, format))
    })
}

fn date_parse(call: &Invocation) -> Result<ArrayRef> {
    match call.constant(1)? {
        Some(format @ "%Y-%m-%d") => call.map1(|text: &str| {
            let days = parse::date(text).filter(|_| text.trim_matches(crate::text::is_space) == text);
            Ok(Moment::utc(days.ok_or_else(|| mismatch(text, format))? * DAY))
        }),
        _ => read(call, Zone::UTC, Pattern::mysql),
    }
}

fn iso_type(args: &[Typed], _: &Context) -> Result<Type> {
    let (precision, offset) = match args[0].ty {
        Type::Timestamp(precision) => (precision, 0),
        Type::TimestampTz { precision, .. } => (precision, "+00:00".len() as u8),
        _ => (0, 0),
    };
    let longest = "+123456-01-01T00:00:00".len() as u8 + precision.min(1) + precision + offset;
    Ok(Type::Varchar(Some(longest.into())))
}

fn to_iso8601(call: &Invocation) -> Result<ArrayRef> {
    match *call.arg_type(0) {
        Type::TimestampTz { precision, .. } => call.write1(|out, at: Moment| {
            render::timestamp(out, at, precision, 'T');
            match at.offset() {
                0 => out.push('Z'),
                offset if offset % MINUTE == 0 => out.push_str(&offset_text(offset / MINUTE)),
                _ => return Err(invalid_value(format!("{} then had an offset that ISO 8601 cannot write", at.zone))),
            }
            Ok(())
        }),
        ref ty => {
            let precision = if let Type::Timestamp(precision) = ty { *precision } else { 0 };
            call.write1(|out, at: Moment| render::timestamp(out, at, precision, 'T'))
        }
    }
}

fn human_readable_seconds(out: &mut String, seconds: f64) -> Result<()> {
    if seconds.is_nan() || seconds.abs() >= i64::MAX as f64 {
        return Err(invalid_value("human_readable_seconds takes only a number within the range of bigint"));
    }
    let mut left = seconds.abs().round() as i64;
    for (name, length) in [("week", 604_800), ("day", 86_400), ("hour", 3600), ("minute", 60), ("second", 1)] {
        let count = left / length;
        left %= length;
        if count > 0 || (length == 1 && out.is_empty()) {
            let (comma, plural) = (if out.is_empty() { "" } else { ", " }, if count == 1 { "" } else { "s" });
            let _ = write!(out, "{comma}{count} {name}{plural}");
        }
    }
    Ok(())
}
