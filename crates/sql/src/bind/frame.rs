//! A window's order and frame.
//!
//! Where DataFusion cannot add the offset of a `RANGE` to a key, it runs the frame to the edge of the partition. So the
//! key is given a type in which no sum overflows.

use arrow::datatypes::{DataType, IntervalMonthDayNano, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{
    Expr, SortExpr, WindowFrame, WindowFrameBound, WindowFrameUnits, cast as raw_cast, lit,
};
use holdfast_functions::types::common_supertype;
use holdfast_functions::window::{self, ComputedFrame};
use holdfast_functions::{Type, Typed, call, cast, ops};
use itertools::Itertools;

use super::call::sort_key;
use super::scope::Scope;
use super::{Binder, Result, invalid};
use crate::plan::build;
use crate::syntax::SqlError;
use crate::syntax::ast::{self, Frame, FrameBound, FrameExclusion, FrameUnits, SortItem, Span, Window};

const DAY_MS: i64 = 86_400_000;
/// Ten thousand years. Further than that, a date and its offset could leave the calendar.
const MAX_MONTHS: i32 = 120_000;
const MAX_DAYS: i64 = 3_660_000;
const WIDE: DataType = DataType::Decimal128(38, 0);

pub enum Framing {
    /// DataFusion's, for which tasks have faster operators.
    Constant(WindowFrame),
    Computed(Box<ComputedFrame>),
}

impl Binder<'_> {
    /// `is_ordered_call` says whether the function's arguments have an `ORDER BY` of their own.
    pub(super) fn frame(
        &mut self,
        window: &Window,
        is_ordered_call: bool,
        key_scope: &Scope,
        scope: &Scope,
    ) -> Result<(Vec<SortExpr>, Framing)> {
        let (start, end, span) = (FrameBound::UnboundedPreceding, FrameBound::CurrentRow, window.span);
        let default = Frame { units: FrameUnits::Range, start, end, exclusion: FrameExclusion::NoOthers, span };
        let frame = window.frame.as_ref().unwrap_or(&default);
        check_bounds(frame, window.order_by.len())?;
        let mut offset = |bound| offset_of(bound).map(|offset| self.offset(offset, frame.units, scope)).transpose();
        let offsets = [offset(&frame.start)?, offset(&frame.end)?];
        let keys: Vec<_> = window.order_by.iter().map(|item| self.expr(&item.expr, key_scope)).try_collect()?;
        let sorted = |keys: Vec<Typed>| keys.into_iter().zip(&window.order_by).map(|(key, item)| sort_key(key, item));
        if !is_ordered_call && let Some((keys, frame)) = self.constant_frame(frame, keys.clone(), &offsets)? {
            return Ok((sorted(keys).try_collect()?, Framing::Constant(frame)));
        }
        let (keys, frame) = self.computed_frame(frame, keys, offsets, &window.order_by)?;
        Ok((sorted(keys).try_collect()?, Framing::Computed(Box::new(frame))))
    }

    /// A literal, if it is constant. A count of rows or groups is a `bigint`.
    fn offset(&mut self, offset: &ast::Expr, units: FrameUnits, scope: &Scope) -> Result<Typed> {
        let mut value = self.reusable(offset, scope)?;
        let wrong = || {
            let what = if units == FrameUnits::Range { "a number or an interval" } else { "a whole number" };
            invalid(offset.span, format!("the offset of this frame is {what}, and neither NULL nor negative"))
        };
        if units != FrameUnits::Range {
            if let Type::Decimal { scale: 0, .. } = value.ty {
                value = call("least", vec![value, Typed::bigint(i64::MAX)], self.context)?;
                value = cast::cast(value, &Type::Bigint, self.context)?;
            }
            value = cast::coerce(value, &Type::Bigint, self.context).map_err(|_| wrong())?;
        }
        let zero = ScalarValue::new_zero(&value.ty.to_arrow()).map_err(|_| wrong())?;
        match build::constant(&value.expr)? {
            Some(constant) if constant.is_null() || constant < zero => Err(wrong()),
            Some(ScalarValue::Float64(Some(number))) if number.is_nan() => Err(wrong()),
            Some(constant) => Ok(Typed { expr: lit(constant), ty: value.ty }),
            None => Ok(value),
        }
    }

    /// The keys and the frame, if DataFusion has such a frame.
    fn constant_frame(
        &self,
        frame: &Frame,
        mut keys: Vec<Typed>,
        offsets: &[Option<Typed>; 2],
    ) -> Result<Option<(Vec<Typed>, WindowFrame)>> {
        let offsets = offsets.iter().flatten().cloned().collect_vec();
        if frame.exclusion != FrameExclusion::NoOthers || offsets.iter().any(|offset| offset.as_literal().is_none()) {
            return Ok(None);
        }
        let offsets = match frame.units {
            FrameUnits::Range | FrameUnits::Groups if keys.is_empty() => {
                return Ok(Some((keys, WindowFrame::new(None))));
            }
            FrameUnits::Range if !offsets.is_empty() => {
                let Some((key, offsets)) = self.range(keys.remove(0), offsets, frame.span)? else { return Ok(None) };
                keys.push(key);
                offsets
            }
            _ => {
                offsets.iter().flat_map(Typed::as_literal).map(|rows| rows.cast_to(&DataType::UInt64)).try_collect()?
            }
        };
        let mut offsets = offsets.into_iter();
        let [start, end] = [&frame.start, &frame.end].map(|bound| {
            let offset = offset_of(bound).and_then(|_| offsets.next()).unwrap_or(ScalarValue::UInt64(None));
            match bound {
                FrameBound::UnboundedPreceding | FrameBound::Preceding(_) => WindowFrameBound::Preceding(offset),
                FrameBound::CurrentRow => WindowFrameBound::CurrentRow,
                FrameBound::UnboundedFollowing | FrameBound::Following(_) => WindowFrameBound::Following(offset),
            }
        });
        let is_crossed = match (&start, &end) {
            _ if start.is_unbounded() || end.is_unbounded() => false,
            (WindowFrameBound::Preceding(start), WindowFrameBound::Preceding(end)) => start < end,
            (WindowFrameBound::Following(start), WindowFrameBound::Following(end)) => start > end,
            _ => false,
        };
        let units = match frame.units {
            FrameUnits::Rows => WindowFrameUnits::Rows,
            FrameUnits::Range => WindowFrameUnits::Range,
            FrameUnits::Groups => WindowFrameUnits::Groups,
        };
        Ok((!is_crossed).then(|| (keys, WindowFrame::new_bounds(units, start, end))))
    }

    fn computed_frame(
        &self,
        frame: &Frame,
        mut keys: Vec<Typed>,
        offsets: [Option<Typed>; 2],
        order: &[SortItem],
    ) -> Result<(Vec<Typed>, ComputedFrame)> {
        let mut limits = [None, None];
        if frame.units == FrameUnits::Range && offsets.iter().any(Option::is_some) {
            // Its sums would wrap around midnight.
            if let Type::Time(_) | Type::TimeTz(_) = keys[0].ty {
                return Err(SqlError::not_supported(frame.span, "such a RANGE over a time of day"));
            }
            let mut compared = vec![keys[0].clone()];
            for (bound, offset) in [&frame.start, &frame.end].into_iter().zip(&offsets) {
                let Some(offset) = offset else { continue };
                let goes_down = matches!(bound, FrameBound::Preceding(_)) != order[0].descending;
                let operands = vec![keys[0].clone(), offset.clone()];
                let limit = call(if goes_down { "$subtract" } else { "$add" }, operands, self.context);
                compared.push(limit.map_err(|_| mismatch(&keys[0], offset, frame.span))?);
            }
            let (compared, ty) = ops::unify(compared, "the key of a RANGE and its ends", self.context)?;
            let mut compared = compared.into_iter().map(|expr| Typed::new(expr, ty.clone()));
            keys = compared.next().into_iter().collect();
            let mut limit = || Some(ops::sort_key(compared.next()?, order[0].nulls_first));
            limits = offsets.each_ref().map(|offset| offset.as_ref().and_then(|_| limit()));
        }
        let [start, end] = [&frame.start, &frame.end].map(|bound| match bound {
            FrameBound::UnboundedPreceding | FrameBound::UnboundedFollowing => window::Bound::Unbounded,
            FrameBound::Preceding(_) => window::Bound::Preceding,
            FrameBound::CurrentRow => window::Bound::CurrentRow,
            FrameBound::Following(_) => window::Bound::Following,
        });
        let units = match frame.units {
            FrameUnits::Rows => window::Units::Rows,
            FrameUnits::Range => window::Units::Range,
            FrameUnits::Groups => window::Units::Groups,
        };
        let exclusion = match frame.exclusion {
            FrameExclusion::NoOthers => window::Exclusion::NoOthers,
            FrameExclusion::CurrentRow => window::Exclusion::CurrentRow,
            FrameExclusion::Group => window::Exclusion::Group,
            FrameExclusion::Ties => window::Exclusion::Ties,
        };
        let or_null = |expr: Option<Expr>| expr.unwrap_or(lit(ScalarValue::Null));
        let (offsets, limits) = (offsets.map(|offset| or_null(offset.map(|it| it.expr))), limits.map(or_null));
        Ok((keys, ComputedFrame { frame: window::Frame { units, start, end, exclusion }, offsets, limits }))
    }

    /// The key and its offsets, in types that DataFusion can add, if there are any.
    fn range(&self, key: Typed, offsets: Vec<Typed>, span: Span) -> Result<Option<(Typed, Vec<ScalarValue>)>> {
        if !key.ty.is_numeric() && key.ty != Type::Unknown {
            return temporal_range(key, &offsets, span);
        }
        let mut common = key.ty.clone();
        for offset in &offsets {
            common =
                common_supertype(&common, &offset.ty, self.context.zone).ok_or_else(|| mismatch(&key, offset, span))?;
        }
        let wide = match common {
            Type::Tinyint | Type::Smallint | Type::Integer => Type::Bigint,
            Type::Bigint => Type::Decimal { precision: 38, scale: 0 },
            Type::Decimal { scale, .. } => Type::Decimal { precision: 38, scale },
            float => float,
        };
        let widen =
            |offset| Ok(build::constant(&cast::cast(offset, &wide, self.context)?.expr)?.unwrap_or(ScalarValue::Null));
        let offsets = offsets.into_iter().map(widen).collect::<Result<_>>()?;
        Ok(Some((cast::cast(key, &wide, self.context)?, offsets)))
    }
}

fn temporal_range(key: Typed, offsets: &[Typed], span: Span) -> Result<Option<(Typed, Vec<ScalarValue>)>> {
    let mut spans = Vec::new();
    for offset in offsets {
        spans.push(match (offset.expr.as_literal(), &key.ty) {
            (Some(ScalarValue::DurationMillisecond(Some(ms))), Type::Date) if ms % DAY_MS != 0 => {
                return Err(invalid(span, "a RANGE over dates takes whole days; cast the date to a timestamp"));
            }
            (Some(ScalarValue::DurationMillisecond(Some(ms))), ty) if *ty != Type::IntervalYearMonth => (0, *ms),
            (Some(ScalarValue::IntervalYearMonth(Some(months))), ty) if *ty != Type::IntervalDayTime => (*months, 0),
            _ => return Err(mismatch(&key, offset, span)),
        });
    }
    let has_months = spans.iter().any(|(months, _)| *months != 0);
    let is_near = spans.iter().all(|(months, ms)| *months <= MAX_MONTHS && ms / DAY_MS <= MAX_DAYS);
    let by_calendar = |&(months, ms): &(i32, i64)| {
        ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano::new(months, (ms / DAY_MS) as i32, 0)))
    };
    let key = Typed { ty: ops::key_type(&key.ty), expr: ops::key(key) };
    let per_ms = match key.ty.to_arrow() {
        DataType::Date32 if is_near => return Ok(Some((ops::range_key(key), spans.iter().map(by_calendar).collect()))),
        DataType::Timestamp(TimeUnit::Millisecond, _) | DataType::Duration(TimeUnit::Millisecond) if !has_months => 1,
        DataType::Timestamp(TimeUnit::Microsecond, _) if !has_months => 1_000,
        DataType::Timestamp(TimeUnit::Nanosecond, _) if !has_months => 1_000_000,
        // Times of day, without and with an offset. A frame ends at midnight.
        DataType::Time64(_) | DataType::Int64 if !has_months => 1_000_000,
        // Months may lead from a later timestamp to an earlier one, or to a time that the clocks skip.
        _ => return Ok(None),
    };
    let ticks: Expr = raw_cast(raw_cast(key.expr, DataType::Int64), WIDE);
    let offsets = spans.iter().map(|(_, ms)| ScalarValue::Decimal128(Some(i128::from(*ms) * per_ms), 38, 0));
    Ok(Some((Typed { expr: ticks, ty: Type::Decimal { precision: 38, scale: 0 } }, offsets.collect())))
}

fn mismatch(key: &Typed, offset: &Typed, span: Span) -> SqlError {
    let is_time = matches!(key.ty, Type::Date | Type::Timestamp(_) | Type::TimestampTz { .. });
    let advice = if is_time { "; write it as in INTERVAL '6' DAY PRECEDING" } else { "" };
    invalid(span, format!("a RANGE over {} cannot have an offset of {}{advice}", key.ty, offset.ty))
}

fn offset_of(bound: &FrameBound) -> Option<&ast::Expr> {
    match bound {
        FrameBound::Preceding(offset) | FrameBound::Following(offset) => Some(offset),
        _ => None,
    }
}

fn check_bounds(frame: &Frame, keys: usize) -> Result<()> {
    use FrameBound::*;
    let has_offset = offset_of(&frame.start).or(offset_of(&frame.end)).is_some();
    match (&frame.start, &frame.end) {
        (UnboundedFollowing, _)
        | (_, UnboundedPreceding)
        | (CurrentRow | Following(_), Preceding(_))
        | (Following(_), CurrentRow) => Err(invalid(frame.span, "this frame would end before it starts")),
        _ if has_offset && frame.units == FrameUnits::Range && keys != 1 => {
            Err(invalid(frame.span, "a RANGE with an offset needs exactly one key of ORDER BY"))
        }
        _ if has_offset && frame.units == FrameUnits::Groups && keys == 0 => {
            Err(invalid(frame.span, "GROUPS with an offset needs ORDER BY"))
        }
        _ => Ok(()),
    }
}
