//! Turns a comparison such as `year(d) = 1995` or `date(ts) >= DATE '2024-01-01'` into a range of the argument, by
//! which files and row groups can be pruned.
//!
//! It serves every function that never falls as its argument rises. The ends of the range are found by bisection,
//! with the function's own kernel, so the rewritten filter cannot disagree with it.

use std::cmp::Ordering;

use arrow::datatypes::TimeUnit;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::interval_arithmetic::Interval;
use datafusion::logical_expr::preimage::PreimageResult;

use super::calendar::DAY;
use super::moment::Moment;
use crate::kernel::{Binding, Output};
use crate::types::time_unit;
use crate::{Type, Zone};

/// The values, from the first and up to the last, at which a function is `result`. `run` evaluates it on constants.
pub fn preimage(
    binding: &Binding,
    args: &[Expr],
    result: &ScalarValue,
    run: &dyn Fn(Vec<ScalarValue>) -> Result<ScalarValue>,
) -> Option<PreimageResult> {
    let mut varying = args.iter().enumerate().filter(|(_, arg)| arg.as_literal().is_none());
    let (position, expr) = varying.next().filter(|(_, arg)| !arg.is_volatile())?;
    let axis = Axis::of(&binding.args[position]).filter(|_| varying.next().is_none() && !result.is_null())?;
    let zones = zones_involved(binding, axis.ty)?;
    let compare = |ticks: i64| {
        let varying = axis.value(ticks)?;
        let values = args.iter().map(|arg| arg.as_literal().unwrap_or(&varying).clone());
        run(values.collect()).ok().filter(|value| !value.is_null())?.partial_cmp(result)
    };
    let mut ends = Vec::new();
    for reached in [Ordering::Equal, Ordering::Greater] {
        let end = axis.first(|ticks| Some(compare(ticks)? >= reached))?;
        ends.push(axis.value(end).filter(|_| zones.iter().all(|zone| axis.is_steady(end, *zone)))?);
    }
    let [from, to] = ends.try_into().ok()?;
    Some(PreimageResult::Range { expr: expr.clone(), interval: Box::new(Interval::try_new(from, to).ok()?) })
}

/// The only argument that is not a constant, if the function never falls as that rises. In a zone other than UTC it may,
/// when clocks are set back.
pub fn rising_argument<'a>(binding: &Binding, args: &'a [Expr]) -> Option<&'a Expr> {
    let mut varying = args.iter().zip(&binding.args).filter(|(arg, _)| arg.as_literal().is_none());
    let (expr, ty) = varying.next().filter(|(_, ty)| Axis::of(ty).is_some() && varying.next().is_none())?;
    zones_involved(binding, ty)?.iter().all(|zone| *zone == Zone::UTC).then_some(expr)
}

/// `None` if the result has no order that agrees with the argument's, as a time of day or a text does not.
fn zones_involved(binding: &Binding, argument: &Type) -> Option<Vec<Zone>> {
    if binding.returns != Type::Bigint {
        Axis::of(&binding.returns)?;
    }
    let zone = |ty: &Type| if let Type::TimestampTz { zone, .. } = ty { *zone } else { None };
    Some([argument, &binding.returns].into_iter().filter_map(zone).collect())
}

/// The values of a date or timestamp type, as whole numbers.
struct Axis<'a> {
    ty: &'a Type,
    /// Of a tick.
    nanos: i128,
}

impl<'a> Axis<'a> {
    fn of(ty: &'a Type) -> Option<Self> {
        let nanos = match *ty {
            Type::Date => i128::from(DAY) * 1_000_000,
            Type::Timestamp(precision) | Type::TimestampTz { precision, zone: Some(_) } => match time_unit(precision) {
                TimeUnit::Nanosecond => 1,
                TimeUnit::Microsecond => 1000,
                _ => 1_000_000,
            },
            _ => return None,
        };
        Some(Self { ty, nanos })
    }

    /// When clocks are reset by an hour, local time is out of order for an hour before and after.
    fn is_steady(&self, ticks: i64, zone: Zone) -> bool {
        let millis = (i128::from(ticks) * self.nanos / 1_000_000) as i64;
        let instant = if let Type::TimestampTz { .. } = self.ty { millis } else { zone.instant(millis) };
        let change = |reach: i64| zone.offset(instant + reach) - zone.offset(instant - reach - 1);
        change(change(2 * DAY).abs()) == 0
    }

    fn value(&self, ticks: i64) -> Option<ScalarValue> {
        if *self.ty == Type::Date {
            return Some(ScalarValue::Date32(Some(ticks.try_into().ok()?)));
        }
        let mut builder = i64::builder(self.ty, 1);
        i64::push(&mut builder, Some(ticks)).ok()?;
        ScalarValue::try_from_array(&i64::finish(builder, self.ty).ok()?, 0).ok()
    }

    /// The first value that passes a test which all later ones pass too, if it is within 250 years of 1970. Every
    /// type holds those, so the function cannot fail there for its range.
    fn first(&self, passes: impl Fn(i64) -> Option<bool>) -> Option<i64> {
        let reach = (Moment::utc(250 * 365 * DAY).total_nanos() / self.nanos) as i64;
        let (mut before, mut at) = (-reach, reach);
        if passes(before)? || !passes(at)? {
            return None;
        }
        while at.abs_diff(before) > 1 {
            let middle = before.midpoint(at);
            if passes(middle)? {
                at = middle;
            } else {
                before = middle;
            }
        }
        Some(at)
    }
}
