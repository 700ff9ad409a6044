//! Constants: typed literals, and the clock, which stands still at the moment when the query was accepted.

use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::lit;

use super::calendar::DAY;
use super::cast::present_offset;
use super::moment::Moment;
use super::parse;
use crate::error::{invalid_query, not_supported, quoted};
use crate::kernel::Output;
use crate::types::MAX_TIME_PRECISION;
use crate::{Context, Registry, Type, Typed, Zone};

pub fn register(registry: &mut Registry) {
    registry
        .scalar("now", "The moment at which the query was accepted, in the session's zone.")
        .lower("-> timestamp(3) with time zone", |call| Ok(current("current_timestamp", None, call.context)?.expr));
    registry
        .scalar("current_date", "The date on which the query was accepted, in the session's zone.")
        .lower("-> date", |call| Ok(current("current_date", None, call.context)?.expr));
    let clocks = [
        ("current_timestamp", "The same as now, perhaps with more or fewer digits.", "timestamp(3) with time zone"),
        ("current_time", "The time of now, with the offset of the session's zone.", "time(3) with time zone"),
        ("localtimestamp", "The date and time of now in the session's zone, without the zone.", "timestamp(3)"),
        ("localtime", "The time of now in the session's zone, without the zone.", "time(3)"),
    ];
    for (name, description, ty) in clocks {
        let read = move |args: &[Typed], context: &Context| current(name, digits_asked(args)?, context);
        for parameters in ["", "integer"] {
            (registry.scalar(name, description))
                .lower(&format!("{parameters} -> {ty}"), move |call| Ok(read(&call.args, call.context)?.expr))
                .returns(move |args, context| Ok(read(args, context)?.ty));
        }
    }
    registry
        .scalar("current_timezone", "The session's time zone.")
        .lower("-> varchar", |call| Ok(Typed::text(call.context.zone.name()).expr));
}

fn digits_asked(args: &[Typed]) -> Result<Option<u8>> {
    match args.first().map(Typed::as_literal) {
        None => Ok(None),
        Some(Some(ScalarValue::Int32(Some(digits @ 0..)))) => checked_precision(*digits as usize).map(Some),
        Some(_) => Err(invalid_query("the digits of a time must be a constant from 0 to 9")),
    }
}

fn constant(moment: Moment, ty: Type) -> Result<Typed> {
    let mut builder = Moment::builder(&ty, 1);
    Moment::push(&mut builder, Some(moment))?;
    Ok(Typed::new(lit(ScalarValue::try_from_array(&Moment::finish(builder, &ty)?, 0)?), ty))
}

fn checked_precision(digits: usize) -> Result<u8> {
    let precision = u8::try_from(digits).ok().filter(|digits| *digits <= MAX_TIME_PRECISION);
    precision.ok_or_else(|| not_supported("a time with more than nine digits after the seconds"))
}

/// `DATE 'text'`, `TIME 'text'` or `TIMESTAMP 'text'`. The text decides the precision, and whether there is a zone.
pub fn literal(type_name: &str, text: &str) -> Result<Typed> {
    let invalid = || invalid_query(format!("{} is not a valid {type_name}", quoted(text)));
    let written = match type_name {
        "date" => return constant(Moment::utc(parse::date(text).ok_or_else(invalid)? * DAY), Type::Date),
        "time" => parse::time(text, MAX_TIME_PRECISION),
        "timestamp" => parse::timestamp(text, MAX_TIME_PRECISION),
        _ => return internal_err!("{type_name} is no date or time"),
    };
    let written = written.ok_or_else(invalid)?;
    let precision = checked_precision(written.digits)?;
    let ty = match (type_name, written.zone) {
        ("time", None) => Type::Time(precision),
        ("time", Some(_)) => Type::TimeTz(precision),
        (_, None) => Type::Timestamp(precision),
        (_, Some(zone)) if zone.first_instant(written.local.millis).is_none() => {
            return Err(invalid_query(format!("{} does not exist: the clocks were put forward", quoted(text))));
        }
        (_, zone) => Type::TimestampTz { precision, zone },
    };
    constant(written.instant(Zone::UTC), ty)
}

/// Whether Trino takes the text of a [`literal`] too.
pub fn is_standard_literal(text: &str, value: &Typed, context: &Context) -> bool {
    let has_zone = matches!(value.ty, Type::TimeTz(_) | Type::TimestampTz { .. });
    let unpadded = if has_zone { text } else { text.trim_end_matches(parse::is_ascii_space) };
    let read = |ty| super::cast::read(text, ty, &context.tried());
    value.ty == Type::Date
        || (unpadded.trim() == unpadded && read(&value.ty).is_some_and(|at| at.millis.abs() <= i64::MAX / 1000))
}

/// `current_date`, `current_time`, `current_timestamp`, `localtime` or `localtimestamp`.
pub fn current(name: &str, precision: Option<u8>, context: &Context) -> Result<Typed> {
    let precision = checked_precision(precision.unwrap_or(3).into())?;
    if name == "current_date" {
        return constant(Moment::utc(context.clock.today(context.zone) * DAY), Type::Date);
    }
    let (now_us, zone) = (context.clock.now_us(), context.zone);
    let now = Moment { millis: now_us.div_euclid(1000), nanos: now_us.rem_euclid(1000) as i32 * 1000, zone };
    match name {
        "current_time" => constant(Moment { zone: present_offset(zone, context), ..now }, Type::TimeTz(precision)),
        "current_timestamp" => constant(now, Type::TimestampTz { precision, zone: Some(zone) }),
        "localtime" => constant(now, Type::Time(precision)),
        "localtimestamp" => constant(now, Type::Timestamp(precision)),
        _ => internal_err!("{name} does not read the clock"),
    }
}
