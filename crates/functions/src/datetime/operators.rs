//! `+`, `-`, `*` and `/` on dates, times and intervals.

use arrow::array::ArrayRef;
use datafusion::common::{Result, ScalarValue};

use super::calendar::DAY;
use super::column::out_of_range;
use super::moment::{Moment, NANOS_PER_MILLI};
use super::unit::Unit;
use super::{TIMES, TIMESTAMPS};
use crate::error::{division_by_zero, invalid_value, overflow};
use crate::failure::rules::on_overflow;
use crate::kernel::{Input, Output, Run};
use crate::ops::on_division;
use crate::{Context, Invocation, Registry, Type, Typed};

const MONTHS: &str = "interval year to month";
const MILLIS: &str = "interval day to second";

pub fn register(registry: &mut Registry) {
    for ty in ["date"].iter().chain(&TIMES).chain(&TIMESTAMPS) {
        (registry.scalar("$add", "").fails(on_overflow))
            .kernel(&format!("{ty}, {MILLIS} -> {ty}"), shift::<0, 1>)
            .returns(shifted_type)
            .kernel(&format!("{MILLIS}, {ty} -> {ty}"), shift::<1, 1>)
            .returns(shifted_type);
        registry
            .scalar("$subtract", "")
            .fails(on_overflow)
            .kernel(&format!("{ty}, {MILLIS} -> {ty}"), shift::<0, -1>)
            .returns(shifted_type);
    }
    for ty in ["date"].iter().chain(&TIMESTAMPS) {
        (registry.scalar("$add", "").fails(on_overflow))
            .kernel(&format!("{ty}, {MONTHS} -> {ty}"), shift::<0, 1>)
            .kernel(&format!("{MONTHS}, {ty} -> {ty}"), shift::<1, 1>);
        registry.scalar("$subtract", "").fails(on_overflow).kernel(&format!("{ty}, {MONTHS} -> {ty}"), shift::<0, -1>);
    }
    for ty in TIMES.iter().chain(&TIMESTAMPS) {
        let other = ty.replace("(p)", "(q)");
        registry.scalar("$subtract", "").fails(on_overflow).kernel(&format!("{ty}, {other} -> {MILLIS}"), difference);
    }
    register_interval::<i32>(registry, MONTHS);
    register_interval::<i64>(registry, MILLIS);
    let add = registry.scalar("$add", "").fails(on_overflow).extension();
    add.kernel("date, bigint -> date", shift::<0, 1>).kernel("bigint, date -> date", shift::<1, 1>);
    registry.scalar("$subtract", "").fails(on_overflow).extension().kernel("date, bigint -> date", shift::<0, -1>);
}

/// An interval has milliseconds. As an extension, a date plus a constant that is no whole days is a timestamp.
fn shifted_type(args: &[Typed], context: &Context) -> Result<Type> {
    let (moved, interval) =
        if args[0].ty == Type::IntervalDayTime { (&args[1], &args[0]) } else { (&args[0], &args[1]) };
    Ok(match (&moved.ty, interval.as_literal()) {
        (Type::Date, Some(ScalarValue::DurationMillisecond(Some(millis))))
            if millis % DAY != 0 && !context.fails_as_trino() =>
        {
            Type::Timestamp(3)
        }
        (Type::Time(precision), _) => Type::Time(3.max(*precision)),
        (Type::TimeTz(precision), _) => Type::TimeTz(3.max(*precision)),
        (Type::Timestamp(precision), _) => Type::Timestamp(3.max(*precision)),
        (Type::TimestampTz { precision, zone }, _) => Type::TimestampTz { precision: 3.max(*precision), zone: *zone },
        (other, _) => other.clone(),
    })
}

/// Moves the argument at the position `MOVED` by the other one.
fn shift<const MOVED: usize, const SIGN: i64>(call: &Invocation) -> Result<ArrayRef> {
    fn by<'a, N: Input<'a>>(
        call: &'a Invocation,
        moved: usize,
        f: impl Fn(Moment, N) -> Result<Option<Moment>>,
    ) -> Result<ArrayRef> {
        let f = |moment, amount| f(moment, amount)?.ok_or_else(|| out_of_range(call.returns()));
        if moved == 0 { call.map2(f) } else { call.map2(|amount, moment| f(moment, amount)) }
    }
    let plus = |moment: Moment, count: i64, length: i64| moment.plus_millis(count.checked_mul(SIGN * length)?);
    match (call.arg_type(1 - MOVED), call.returns()) {
        (Type::IntervalYearMonth, _) => by(call, MOVED, |at, n: i32| Ok(Unit::Month.add(at, SIGN * i64::from(n)))),
        (Type::Bigint, _) => by(call, MOVED, |at, days| Ok(plus(at, days, DAY))),
        (_, Type::Time(_) | Type::TimeTz(_)) => by(call, MOVED, |at, millis: i64| Ok(plus(at, millis % DAY, 1))),
        (_, Type::Date) => by(call, MOVED, |at, millis: i64| match millis % DAY {
            0 => Ok(plus(at, millis, 1)),
            _ => Err(invalid_value("a date can only be moved by whole days; cast it to timestamp first")),
        }),
        _ => by(call, MOVED, |at, millis| Ok(plus(at, millis, 1))),
    }
}

fn difference(call: &Invocation) -> Result<ArrayRef> {
    const HALF: i64 = NANOS_PER_MILLI / 2;
    let is_time = matches!(call.arg_type(0), Type::TimeTz(_));
    let is_zoned = matches!(call.arg_type(0), Type::TimestampTz { .. });
    call.map2(|left: Moment, right: Moment| {
        let millis = |moment: Moment| if is_time { moment.millis.rem_euclid(DAY) } else { moment.millis };
        // Trino rounds half a millisecond up, but between timestamps with zones away from the whole milliseconds.
        let rounding = match i64::from(left.nanos - right.nanos) {
            HALF.. => 1,
            nanos if nanos < -HALF || (nanos == -HALF && is_zoned) => -1,
            _ => 0,
        };
        Ok(millis(left) - millis(right) + rounding)
    })
}

/// The months or the milliseconds of an interval.
trait Amount: for<'a> Input<'a> + Output + Into<i128> + TryFrom<i128> {}

impl Amount for i32 {}

impl Amount for i64 {}

fn register_interval<T: Amount>(registry: &mut Registry, ty: &str) {
    fn fit<T: Amount>(call: &Invocation, operation: &str, exact: i128) -> Result<T> {
        exact.try_into().map_err(|_| overflow(operation, call.returns()))
    }
    fn scaled<T: Amount>(call: &Invocation, operation: &str, value: f64) -> Result<T> {
        if value.is_nan() {
            return Err(invalid_value("an interval cannot be scaled by NaN"));
        }
        fit(call, operation, value as i128)
    }
    fn float(amount: impl Into<i128>) -> f64 {
        amount.into() as f64
    }
    let overloads: [(&str, &str, Run); 8] = [
        ("$add", "_, _", |call| call.map2(|a: T, b: T| fit::<T>(call, "+", a.into() + b.into()))),
        ("$subtract", "_, _", |call| call.map2(|a: T, b: T| fit::<T>(call, "-", a.into() - b.into()))),
        ("$negate", "_", |call| call.map1(|a: T| fit::<T>(call, "-", -a.into()))),
        ("$multiply", "_, bigint", |call| call.map2(|a: T, n: i64| fit::<T>(call, "*", a.into() * i128::from(n)))),
        ("$multiply", "bigint, _", |call| call.map2(|n: i64, a: T| fit::<T>(call, "*", a.into() * i128::from(n)))),
        ("$multiply", "_, double", |call| call.map2(|a: T, n: f64| scaled::<T>(call, "*", float(a) * n))),
        ("$multiply", "double, _", |call| call.map2(|n: f64, a: T| scaled::<T>(call, "*", float(a) * n))),
        ("$divide", "_, double", |call| {
            call.map2(
                |a: T, n: f64| if n == 0. { Err(division_by_zero()) } else { scaled::<T>(call, "/", float(a) / n) },
            )
        }),
    ];
    for (name, parameters, run) in overloads {
        registry
            .scalar(name, "")
            .fails(if name == "$divide" { on_division } else { on_overflow })
            .kernel(&format!("{} -> {ty}", parameters.replace('_', ty)), run);
    }
}
