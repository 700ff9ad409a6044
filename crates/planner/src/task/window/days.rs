//! Frames of the rows within so many days, as in `RANGE INTERVAL '30' DAY PRECEDING`.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Date32Array};
use datafusion::arrow::datatypes::{DataType, IntervalMonthDayNano, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::window_state::WindowFrameContext;
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::WindowExpr;

use super::chunk::{Chunk, Piece};

/// A date and an offset that are both within this add up to a date that Arrow's calendar knows.
const MAX_DAYS: i32 = 40_000_000;

pub struct Days {
    back: i64,
    ahead: i64,
    key: PhysicalSortExpr,
    frame: Arc<WindowFrame>,
}

impl Days {
    pub fn of(call: &dyn WindowExpr, input: &Schema) -> Option<Self> {
        use WindowFrameBound::{CurrentRow, Following, Preceding};
        let (frame, [key]) = (call.get_window_frame(), call.order_by()) else { return None };
        if frame.units != WindowFrameUnits::Range || key.expr.data_type(input).ok()? != DataType::Date32 {
            return None;
        }
        let (back, ahead) = match (&frame.start_bound, &frame.end_bound) {
            (Preceding(back), CurrentRow) => (whole_days(back)?, 0),
            (Preceding(back), Following(ahead)) => (whole_days(back)?, whole_days(ahead)?),
            (CurrentRow, Following(ahead)) => (0, whole_days(ahead)?),
            _ => return None,
        };
        Some(Self { back, ahead, key: key.clone(), frame: Arc::clone(frame) })
    }

    /// The chunk must have whole partitions.
    pub fn ranges(&self, chunk: &Chunk) -> Result<Vec<Range<usize>>> {
        let dates = chunk.values(&self.key.expr)?;
        let Some(places) = self.places(dates.as_primitive()) else { return self.searched(&dates, chunk) };
        let mut ranges = Vec::with_capacity(chunk.own.len());
        for Piece { own, .. } in &chunk.pieces {
            let (mut start, mut end) = (own.start, own.start);
            for row in own.clone() {
                while places[start] < places[row] - self.back {
                    start += 1;
                }
                while end < own.end && places[end] <= places[row] + self.ahead {
                    end += 1;
                }
                ranges.push(start..end);
            }
        }
        Ok(ranges)
    }

    /// Numbers that rise within a partition, with NULL out of any date's reach. `None` if a date is too far out.
    fn places(&self, dates: &Date32Array) -> Option<Vec<i64>> {
        let direction = if self.key.options.descending { -1 } else { 1 };
        let null = i64::from(if self.key.options.nulls_first { i32::MIN } else { i32::MAX });
        let place = |date: i32| (-MAX_DAYS..=MAX_DAYS).contains(&date).then_some(direction * i64::from(date));
        dates.iter().map(|date| date.map_or(Some(null), place)).collect()
    }

    /// DataFusion has its own rule for the ends of the calendar, and a retry would follow it.
    fn searched(&self, dates: &ArrayRef, chunk: &Chunk) -> Result<Vec<Range<usize>>> {
        let mut ranges = Vec::with_capacity(chunk.own.len());
        for Piece { own, .. } in &chunk.pieces {
            let mut search = WindowFrameContext::new(Arc::clone(&self.frame), vec![self.key.options]);
            let (dates, mut range) = ([dates.slice(own.start, own.len())], 0..0);
            for row in 0..own.len() {
                range = search.calculate_range(&dates, &range, own.len(), row)?;
                ranges.push(own.start + range.start..own.start + range.end);
            }
        }
        Ok(ranges)
    }
}

fn whole_days(offset: &ScalarValue) -> Option<i64> {
    match offset {
        ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano { months: 0, days, nanoseconds: 0 })) => {
            (0..=MAX_DAYS).contains(days).then_some(i64::from(*days))
        }
        _ => None,
    }
}
