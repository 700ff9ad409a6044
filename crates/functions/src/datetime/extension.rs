//! Date and time functions that Trino does not have built in, as PostgreSQL, DataFusion or Teradata spell them.

use std::fmt::Write;

use arrow::array::ArrayRef;
use chrono::format::{Item, Parsed, StrftimeItems};
use chrono::{DateTime, FixedOffset};
use datafusion::common::{DataFusionError, Result};
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use super::calendar::{Civil, DAY, HOUR, MINUTE, SECOND};
use super::column::out_of_range;
use super::field::Field;
use super::literal::current;
use super::moment::{Moment, NANOS_PER_MILLI};
use super::pattern::Pattern;
use super::{TIMES, TIMESTAMPS, Unit, format, parse, zoned};
use crate::error::{invalid_query, invalid_value, not_supported, quoted};
use crate::failure::rules::never;
use crate::kernel::{Compiled, Run, check_size};
use crate::ops::fold;
use crate::{Call, Invocation, Registry, Type, Typed, Zone};

pub fn register(registry: &mut Registry) {
    register_fields(registry);
    register_conversions(registry);
    (registry.scalar("today", "The same as current_date.").extension())
        .lower("-> date", |call| Ok(current("current_date", None, call.context)?.expr));
    (registry.scalar("make_date", "The date of a year, month and day.").extension()).kernel(
        "bigint, bigint, bigint -> date",
        |call| {
            call.map3(|year, month, day| match Civil::new(year, month, day) {
                Some(date) => Ok(Moment::utc(date.days() * DAY)),
                None => Err(invalid_value(format!("there is no date {year}-{month}-{day}"))),
            })
        },
    );
    (registry.scalar("make_time", "The time of an hour, minute and second.").extension()).kernel(
        "bigint, bigint, bigint -> time(0)",
        |call| {
            call.map3(|hour: i64, minute: i64, second: i64| match (hour, minute, second) {
                (0..24, 0..60, 0..60) => Ok(Moment::utc(hour * HOUR + minute * MINUTE + second * SECOND)),
                _ => Err(invalid_value(format!("there is no time {hour}:{minute}:{second}"))),
            })
        },
    );
    (registry.scalar("to_local_time", "What the clocks show, without the zone.").extension())
        .kernel("timestamp(p) -> timestamp(p)", |call| call.array(0))
        .kernel("timestamp(p) with time zone -> timestamp(p)", |call| call.map1(|at: Moment| Ok(at)));
    for ty in TIMESTAMPS {
        for step in ["interval day to second", "interval year to month"] {
            (registry
                .scalar("date_bin", "The start of a timestamp's bin. Bins start at 1970, or at a third argument."))
            .extension()
            .kernel(&format!("{step}, {ty} -> {ty}"), date_bin)
            .kernel(&format!("{step}, {ty}, {ty} -> {ty}"), date_bin);
        }
    }
    (registry.scalar("date_bin", "").extension())
        .kernel("interval day to second, time(p) -> time(p)", date_bin)
        .kernel("interval day to second, time(p), time(p) -> time(p)", date_bin);
    for ty in ["date"].iter().chain(&TIMESTAMPS) {
        for step in ["interval day to second", "interval year to month"] {
            let signature = format!("{ty}, {ty}, {step} -> array({ty})");
            registry.scalar("range", "").extension().kernel(&signature, |call| series(call, false)).expansive();
            let inclusive = registry.scalar("generate_series", "").extension();
            inclusive.kernel(&signature, |call| series(call, true)).expansive();
        }
    }
    registry.scalar("$months_as_days", "").kernel("interval year to month -> interval day to second", |call| {
        call.map1(|months: i32| Ok(i64::from(months) * 30 * DAY))
    });
    for (name, signature, run) in [
        ("$add", "date, time(p)", (|call| call.map2(|date, time| on_date(date, time, 1))) as Run),
        ("$add", "time(p), date", |call| call.map2(|time, date| on_date(date, time, 1))),
        ("$subtract", "date, time(p)", |call| call.map2(|date, time| on_date(date, time, -1))),
    ] {
        registry.scalar(name, "").extension().kernel(&format!("{signature} -> timestamp(p)"), run);
    }
}

fn on_date(date: Moment, time: Moment, sign: i128) -> Result<Moment> {
    Moment::from_nanos(date.total_nanos() + sign * time.total_nanos(), Zone::UTC)
        .ok_or_else(|| out_of_range(&Type::Date))
}

/// Unlike `sequence`, it is empty if the step leads away from the stop, and takes each step from the one before.
fn series(call: &Invocation, includes_stop: bool) -> Result<ArrayRef> {
    let steps = |start: Moment, stop: Moment, unit: Unit, step: i64| {
        if step == 0 {
            return Err(invalid_value("the step of a series must not be zero"));
        }
        let is_within = |at: &Moment| match (stop.total_nanos() - at.total_nanos()).signum() as i64 {
            0 => includes_stop,
            ahead => ahead == step.signum(),
        };
        let all = std::iter::successors(Some(start), |at| unit.add(*at, step)).take_while(is_within);
        all.enumerate().map(|(n, at)| check_size(4 * n * size_of::<Moment>()).map(|()| at)).collect()
    };
    let is_date = *call.arg_type(0) == Type::Date;
    match call.arg_type(2) {
        Type::IntervalYearMonth => call.map3(|start, stop, months: i32| steps(start, stop, Unit::Month, months.into())),
        _ => call.map3::<_, _, _, Vec<Moment>>(|start, stop, millis: i64| match millis % DAY {
            0 => steps(start, stop, Unit::Day, millis / DAY),
            _ if is_date => Err(invalid_value("a series of dates must step by whole days")),
            _ => steps(start, stop, Unit::Millisecond, millis),
        }),
    }
}

/// As in PostgreSQL, the fields below a second count the seconds too.
fn register_fields(registry: &mut Registry) {
    fn of_minute(call: &Invocation, unit_nanos: i64) -> Result<ArrayRef> {
        call.map1(|at: Moment| Ok(at.nanos_of_day() % (MINUTE * NANOS_PER_MILLI) / unit_nanos))
    }
    fn of_year(call: &Invocation, f: fn(i64) -> i64) -> Result<ArrayRef> {
        call.map1(|at: Moment| Ok(f(Field::Year.of(at.local()))))
    }
    let fields: [(&str, &str, Run); 8] = [
        ("$extract_epoch", "double", |call| call.map1(|at: Moment| Ok(zoned::unix_time(at)))),
        ("$extract_millisecond", "bigint", |call| of_minute(call, NANOS_PER_MILLI)),
        ("$extract_microsecond", "bigint", |call| of_minute(call, 1000)),
        ("$extract_nanosecond", "bigint", |call| of_minute(call, 1)),
        ("$extract_decade", "bigint", |call| of_year(call, |year| year.div_euclid(10))),
        ("$extract_century", "bigint", |call| of_year(call, |year| (year + 99).div_euclid(100) - i64::from(year < 1))),
        ("$extract_millennium", "bigint", |call| of_year(call, |y| (y + 999).div_euclid(1000) - i64::from(y < 1))),
        ("$days_since_sunday", "bigint", |call| call.map1(|at: Moment| Ok(Field::DayOfWeek.of(at.local()) % 7))),
    ];
    for (position, (name, result, run)) in fields.into_iter().enumerate() {
        for ty in TIMESTAMPS.iter().chain(if position < 4 { &TIMES[..1] } else { &[] }) {
            registry.scalar(name, "").extension().fails(never).kernel(&format!("{ty} -> {result}"), run);
        }
    }
    (registry.scalar("$extract_epoch", "").fails(never).extension())
        .kernel("interval day to second -> double", |call| call.map1(|millis: i64| Ok(millis as f64 / 1e3)))
        .kernel("interval year to month -> double", |call| {
            // PostgreSQL's years have 365.25 days, and its months 30.
            call.map1(|months: i32| Ok((f64::from(months / 12) * 365.25 + f64::from(months % 12) * 30.) * 86_400.))
        });
    (registry.scalar("date_part", "Like EXTRACT, but 'dow' is 0 on Sunday, as in PostgreSQL.").alias("datepart"))
        .extension()
        .lower("varchar, T -> bigint", date_part)
        .returns(|args, _| Ok(if part_name(args)? == "$extract_epoch" { Type::Double } else { Type::Bigint }));
}

fn part_name(args: &[Typed]) -> Result<String> {
    let field = args[0].as_literal().and_then(|field| field.try_as_str().flatten());
    let field = field.ok_or_else(|| invalid_query("the field of date_part must be a constant"))?.to_lowercase();
    let name = match field.strip_suffix('s').unwrap_or(&field) {
        "dow" => "$days_since_sunday".to_owned(),
        singular => format!("$extract_{singular}"),
    };
    match crate::registry().get(&name) {
        Some(_) => Ok(name),
        None => Err(invalid_query(format!("{} is not a field of a date or time", quoted(&field)))),
    }
}

fn date_part(mut call: Call) -> Result<Expr> {
    let name = part_name(&call.args)?;
    let [_, value] = call.take()?;
    Ok(crate::call(&name, vec![value], call.context)?.expr)
}

fn date_bin(call: &Invocation) -> Result<ArrayRef> {
    let (values, origins) = (call.column::<Moment>(1)?, (call.arg_count() > 2).then(|| call.column::<Moment>(2)));
    let origins = origins.transpose()?;
    let in_months = *call.arg_type(0) == Type::IntervalYearMonth;
    let months = in_months.then(|| call.column::<i32>(0)).transpose()?;
    let millis = (!in_months).then(|| call.column::<i64>(0)).transpose()?;
    call.collect(|row| {
        let step = months.as_ref().map_or_else(|| millis.as_ref()?.get(row), |months| months.get(row).map(i64::from));
        let origin = origins.as_ref().map_or(Some(Moment::default()), |origins| origins.get(row));
        let (Some(step), Some(at), Some(origin)) = (step, values.get(row), origin) else { return Ok(None) };
        if step <= 0 {
            return Err(invalid_value("the bins of date_bin must be longer than zero"));
        }
        let start = if in_months {
            // The clocks may have been put back since a bin began.
            let bins = Unit::Month.between(origin, at.millis).div_euclid(step);
            let starts = [bins + 1, bins, bins - 1].map(|bins| Unit::Month.add(origin, bins * step));
            starts.into_iter().flatten().find(|start| start.total_nanos() <= at.total_nanos())
        } else {
            let into_bin = (at.total_nanos() - origin.total_nanos()).rem_euclid(i128::from(step) * 1_000_000);
            Moment::from_nanos(at.total_nanos() - into_bin, at.zone)
        };
        Ok(Some(Moment { zone: at.zone, ..start.ok_or_else(|| out_of_range(call.returns()))? }))
    })
}

fn register_conversions(registry: &mut Registry) {
    // Trino has these overloads, for Teradata's formats, from a plugin that comes with it.
    for ty in ["date"].iter().chain(&TIMESTAMPS) {
        (registry.scalar("to_char", "Writes by strftime's format, such as '%Y-%m', or by Teradata's, 'yyyy-mm'."))
            .kernel(&format!("{ty}, varchar -> varchar"), to_char);
    }
    registry.scalar("to_date", "").kernel("varchar, varchar -> date", by_format);
    registry.scalar("to_timestamp", "").kernel("varchar, varchar -> timestamp(p)", by_format).returns(|args, _| {
        let format = fold(args[1].clone());
        let format = format.as_literal().and_then(|format| format.try_as_str().flatten());
        Ok(Type::Timestamp(if format.is_some_and(is_strftime) { 6 } else { 3 }))
    });
    registry.scalar("to_char", "").extension().kernel("time(p), varchar -> varchar", to_char);
    (registry
        .scalar("to_date", "Reads a date, perhaps by the first format like to_char's that fits; or days since 1970.")
        .extension())
    .kernel("varchar -> date", in_utc)
    .kernel("varchar, varchar... -> date", by_format)
    .called_on_null()
    .kernel("bigint -> date", ticks::<{ DAY * NANOS_PER_MILLI }>)
    .kernel("double -> date", |call| call.map1(|days: f64| at_day(days).ok_or_else(|| out_of_range(&Type::Date))))
    .kernel("timestamp(p) -> date", |call| call.map1(|at: Moment| Ok(at)))
    .kernel("timestamp(p) with time zone -> date", |call| call.map1(|at: Moment| Ok(at)));
    let units: [(&str, &str, u8, Run); 5] = [
        ("to_timestamp", "A timestamp in UTC, from seconds since 1970 or from text.", 6, ticks::<1_000_000_000>),
        ("to_timestamp_seconds", "Like to_timestamp, from seconds.", 0, ticks::<1_000_000_000>),
        ("to_timestamp_millis", "Like to_timestamp, from milliseconds.", 3, ticks::<1_000_000>),
        ("to_timestamp_micros", "Like to_timestamp, from microseconds.", 6, ticks::<1000>),
        ("to_timestamp_nanos", "Like to_timestamp, from nanoseconds.", 9, ticks::<1>),
    ];
    for (name, description, precision, run) in units {
        let signature = |parameters| format!("{parameters} -> timestamp({precision})");
        (registry.scalar(name, description).extension())
            .kernel(&signature("bigint"), run)
            .kernel(&signature("double"), run)
            .kernel(&signature("varchar"), in_utc)
            .kernel(&signature("varchar, varchar..."), by_format)
            .called_on_null()
            .kernel(&signature("timestamp(p)"), |call| call.map1(|at: Moment| Ok(at)))
            .kernel(&signature("timestamp(p) with time zone"), |call| {
                call.map1(|at: Moment| Ok(Moment { zone: Zone::UTC, ..at }))
            });
    }
    (registry.scalar("to_time", "Reads a time, perhaps by the first format that fits; or that of a timestamp."))
        .extension()
        .kernel("varchar -> time(9)", |call| {
            call.map1(|text: &str| parse::time(text, 9).map(|written| written.local).ok_or_else(|| no_time(text)))
        })
        .kernel("varchar, varchar... -> time(9)", by_format)
        .called_on_null()
        .kernel("timestamp(p) -> time(p)", |call| call.map1(|at: Moment| Ok(at)))
        .kernel("timestamp(p) with time zone -> time(p)", |call| call.map1(|at: Moment| Ok(at)));
    registry.scalar("to_unixtime", "").extension().lower("varchar... -> double", |Call { args, context, .. }| {
        let in_utc = vec![crate::call("to_timestamp_micros", args, context)?, Typed::text("UTC")];
        Ok(crate::call("to_unixtime", vec![crate::call("with_timezone", in_utc, context)?], context)?.expr)
    });
}

fn ticks<const NANOS: i64>(call: &Invocation) -> Result<ArrayRef> {
    let at = |nanos| Moment::from_nanos(nanos, Zone::UTC).ok_or_else(|| out_of_range(call.returns()));
    match call.arg_type(0) {
        Type::Bigint => call.map1(|count: i64| at(i128::from(count) * i128::from(NANOS))),
        _ => call.map1(|count: f64| match count.is_finite() {
            true => {
                let whole = (count.trunc() as i128).saturating_mul(NANOS.into());
                at(whole.saturating_add((count.fract() * NANOS as f64).round() as i128))
            }
            false => Err(out_of_range(call.returns())),
        }),
    }
}

fn at_day(days: f64) -> Option<Moment> {
    Moment::default().plus_millis((days as i64).checked_mul(DAY).filter(|_| days.is_finite())?)
}

fn in_utc(call: &Invocation) -> Result<ArrayRef> {
    call.map1(|text: &str| match parse::timestamp(text, 9) {
        Some(written) => Ok(Moment { zone: Zone::UTC, ..written.instant(Zone::UTC) }),
        None => Err(no_time(text)),
    })
}

fn no_time(text: &str) -> DataFusionError {
    invalid_value(format!("{} is no date or time", quoted(text)))
}

fn is_strftime(format: &str) -> bool {
    format.contains('%')
}

enum Format {
    Strftime(Vec<Item<'static>>),
    Teradata(Pattern),
}

impl Format {
    fn compile(text: &str) -> Result<Self> {
        if !is_strftime(text) {
            return Pattern::teradata(text).map(Self::Teradata);
        }
        let items = StrftimeItems::new(text).parse_to_owned();
        items.map(Self::Strftime).map_err(|_| invalid_value(format!("{} is not a format of strftime", quoted(text))))
    }

    fn read(&self, text: &str, is_time: bool) -> Option<Moment> {
        let items = match self {
            Self::Teradata(pattern) => return pattern.read(text, Zone::UTC, false),
            Self::Strftime(items) => items,
        };
        let mut parsed = Parsed::new();
        chrono::format::parse(&mut parsed, text, items.iter()).ok()?;
        if parsed.timestamp().is_none() {
            // An hour of twelve without its half of the day stays an error.
            if parsed.hour_mod_12().is_none() && parsed.hour_div_12().is_none() {
                parsed.set_hour(0).ok()?;
            }
            parsed.set_minute(parsed.minute().unwrap_or(0).into()).ok()?;
        }
        let offset = parsed.offset().unwrap_or(0);
        let local = match is_time {
            true => DateTime::UNIX_EPOCH.date_naive().and_time(parsed.to_naive_time().ok()?).and_utc(),
            false => parsed.to_naive_datetime_with_offset(offset).ok()?.and_utc(),
        };
        let nanos = local.timestamp_subsec_nanos() as i32 % NANOS_PER_MILLI as i32;
        Some(Moment::utc(local.timestamp_millis() - i64::from(offset) * SECOND).with_nanos(nanos))
    }

    fn write(&self, out: &mut String, at: Moment) -> Result<()> {
        let items = match self {
            Self::Teradata(pattern) => return pattern.write(out, at),
            Self::Strftime(items) => items,
        };
        let nanos = at.millis.rem_euclid(SECOND) * NANOS_PER_MILLI + i64::from(at.nanos);
        let instant = DateTime::from_timestamp(at.millis.div_euclid(SECOND), nanos as u32);
        let written =
            instant.zip(FixedOffset::east_opt((at.offset() / SECOND) as i32)).and_then(|(instant, offset)| {
                write!(out, "{}", instant.with_timezone(&offset).format_with_items(items.iter())).ok()
            });
        written.ok_or_else(|| invalid_value("to_char cannot write this value by this format"))
    }
}

fn to_char(call: &Invocation) -> Result<ArrayRef> {
    let mut formats = Compiled::new(call, 1, Format::compile);
    let (zone, has_no_zone) = (call.zone(), matches!(call.arg_type(0), Type::Timestamp(_)));
    call.write2(|out, at: Moment, format| match formats.get(format)? {
        // Trino first puts the timestamp into the session's zone, which moves one that the clocks skipped.
        format @ Format::Teradata(_) if has_no_zone => {
            format.write(out, Moment { millis: zone.instant(at.millis), zone, ..at })
        }
        format => format.write(out, at),
    })
}

/// By the first format that fits. One that is NULL is passed over.
fn by_format(call: &Invocation) -> Result<ArrayRef> {
    // By itself `%f` counts nanoseconds, so that `01.5` would be a second and five of them.
    let mut compiled = Compiled::of_several(call, |format| match format.contains("%Z") {
        true => Err(not_supported("reading the name of a zone by %Z, which would be skipped,")),
        false => Format::compile(&format.replace(".%f", "%.f")),
    });
    let (texts, is_time) = (call.column::<&str>(0)?, matches!(call.returns(), Type::Time(_)));
    let formats: Vec<_> = (1..call.arg_count()).map(|position| call.column::<&str>(position)).try_collect()?;
    call.collect(|row| {
        let (Some(text), mut last) = (texts.get(row), None) else { return Ok(None) };
        for format in formats.iter().filter_map(|formats| formats.get(row)) {
            match compiled.get(format) {
                Ok(compiled) if let Some(moment) = compiled.read(text, is_time) => return Ok(Some(moment)),
                Err(error) if formats.len() == 1 => return Err(error),
                _ => last = Some(format),
            }
        }
        last.map_or(Ok(None), |format| Err(format::mismatch(text, format)))
    })
}
