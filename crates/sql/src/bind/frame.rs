//! A window's order and frame.
//!
//! Where DataFusion cannot add the offset of a `RANGE` to a key, it runs the frame to the edge of the partition. So the
//! key is given a type in which no sum overflows.

use arrow::datatypes::{DataType, IntervalMonthDayNano, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, SortExpr, WindowFrame, WindowFrameBound, WindowFrameUnits, cast as raw_cast};
use holdfast_functions::types::common_supertype;
use holdfast_functions::{Type, Typed, cast, ops};
use itertools::Itertools;

use super::call::sort_key;
use super::scope::Scope;
use super::{Binder, Result, invalid};
use crate::plan::build;
use crate::syntax::SqlError;
use crate::syntax::ast::{self, Frame, FrameBound, FrameUnits, Span, Window};

const DAY_MS: i64 = 86_400_000;
/// Ten thousand years. Further than that, a date and its offset could leave the calendar.
const MAX_MONTHS: i32 = 120_000;
const MAX_DAYS: i64 = 3_660_000;
const WIDE: DataType = DataType::Decimal128(38, 0);

impl Binder<'_> {
    pub(super) fn frame(&mut self, window: &Window, scope: &Scope) -> Result<(Vec<SortExpr>, WindowFrame)> {
        let Some(frame) = &window.frame else {
            let has_order = !window.order_by.is_empty();
            return Ok((self.sort_keys(&window.order_by, scope)?, WindowFrame::new(has_order.then_some(false))));
        };
        check_bounds(frame)?;
        let offsets = [&frame.start, &frame.end].into_iter().filter_map(offset_of).collect_vec();
        let (keys, offsets) = match (frame.units, &window.order_by[..]) {
            (FrameUnits::Range | FrameUnits::Groups, []) if offsets.is_empty() => {
                return Ok((Vec::new(), WindowFrame::new(None)));
            }
            (FrameUnits::Range, [item]) if !offsets.is_empty() => {
                let key = self.expr(&item.expr, scope)?;
                let offsets = offsets.into_iter().map(|offset| self.range_offset(offset)).try_collect()?;
                let (key, offsets) = self.range(key, offsets, frame.span)?;
                (vec![sort_key(key, item)?], offsets)
            }
            (FrameUnits::Range, _) if !offsets.is_empty() => {
                return Err(invalid(frame.span, "a RANGE with an offset needs exactly one key of ORDER BY"));
            }
            (FrameUnits::Groups, []) => return Err(invalid(frame.span, "GROUPS with an offset needs ORDER BY")),
            (_, items) => {
                let offsets = offsets.into_iter().map(|offset| self.row_offset(offset)).try_collect()?;
                (self.sort_keys(items, scope)?, offsets)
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
        let units = match frame.units {
            FrameUnits::Rows => WindowFrameUnits::Rows,
            FrameUnits::Range => WindowFrameUnits::Range,
            FrameUnits::Groups => WindowFrameUnits::Groups,
        };
        Ok((keys, WindowFrame::new_bounds(units, start, end)))
    }

    fn row_offset(&mut self, offset: &ast::Expr) -> Result<ScalarValue> {
        let rows = self.row_count(offset, "the offset of a frame")?;
        rows.map(|rows| (rows as u64).into())
            .ok_or_else(|| invalid(offset.span, "the offset of a frame cannot be NULL"))
    }

    fn range_offset(&mut self, offset: &ast::Expr) -> Result<Typed> {
        let value = self.constant(offset, "the offset of a frame")?;
        let is_valid =
            |it: &ScalarValue| !it.is_null() && ScalarValue::new_zero(&it.data_type()).is_ok_and(|zero| *it >= zero);
        match value.expr.as_literal().is_some_and(is_valid) {
            true => Ok(value),
            false => Err(invalid(offset.span, "the offset of a RANGE is a number or an interval, and is not negative")),
        }
    }

    /// The key and its offsets, in types that DataFusion can add.
    fn range(&self, key: Typed, offsets: Vec<Typed>, span: Span) -> Result<(Typed, Vec<ScalarValue>)> {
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
        Ok((cast::cast(key, &wide, self.context)?, offsets))
    }
}

fn temporal_range(key: Typed, offsets: &[Typed], span: Span) -> Result<(Typed, Vec<ScalarValue>)> {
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
    let by_calendar = |as_days: bool| {
        let interval = |&(months, ms): &(i32, i64)| {
            let (days, rest_ms) = if as_days { (ms / DAY_MS, ms % DAY_MS) } else { (0, ms) };
            ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano::new(
                months,
                days as i32,
                rest_ms.saturating_mul(1_000_000),
            )))
        };
        spans.iter().map(interval).collect()
    };
    let has_zones = ops::key_type(&key.ty) != key.ty;
    let key = Typed { ty: ops::key_type(&key.ty), expr: ops::key(key) };
    let per_ms = match key.ty.to_arrow() {
        DataType::Date32 if is_near => return Ok((ops::range_key(key), by_calendar(true))),
        DataType::Timestamp(TimeUnit::Millisecond | TimeUnit::Microsecond, zone)
            if has_months && is_near && !has_zones =>
        {
            return Ok((ops::range_key(key), by_calendar(zone.is_none())));
        }
        DataType::Timestamp(TimeUnit::Millisecond, _) | DataType::Duration(TimeUnit::Millisecond) if !has_months => 1,
        DataType::Timestamp(TimeUnit::Microsecond, _) if !has_months => 1_000,
        DataType::Timestamp(TimeUnit::Nanosecond, _) if !has_months => 1_000_000,
        _ => return Err(SqlError::not_supported(span, format_args!("a RANGE with this offset over {}", key.ty))),
    };
    let ticks: Expr = raw_cast(raw_cast(key.expr, DataType::Int64), WIDE);
    let offsets = spans.iter().map(|(_, ms)| ScalarValue::Decimal128(Some(i128::from(*ms) * per_ms), 38, 0));
    Ok((Typed { expr: ticks, ty: Type::Decimal { precision: 38, scale: 0 } }, offsets.collect()))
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

fn check_bounds(frame: &Frame) -> Result<()> {
    use FrameBound::*;
    match (&frame.start, &frame.end) {
        (UnboundedFollowing, _)
        | (_, UnboundedPreceding)
        | (CurrentRow | Following(_), Preceding(_))
        | (Following(_), CurrentRow) => Err(invalid(frame.span, "this frame would end before it starts")),
        _ => Ok(()),
    }
}
