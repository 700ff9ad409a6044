//! Frames of the rows within so many days, as in `RANGE INTERVAL '30' DAY PRECEDING`.

use std::ops::Range;

use datafusion::arrow::array::{AsArray, Date32Array};
use datafusion::arrow::datatypes::{DataType, IntervalMonthDayNano, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::WindowExpr;

use super::chunk::{Chunk, Piece};

pub struct Days {
    back: i64,
    ahead: i64,
    key: PhysicalSortExpr,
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
        Some(Self { back, ahead, key: key.clone() })
    }

    /// The chunk must have whole partitions.
    pub fn ranges(&self, chunk: &Chunk) -> Result<Vec<Range<usize>>> {
        let dates = chunk.values(&self.key.expr)?;
        let positions = self.positions(dates.as_primitive());
        let mut ranges = Vec::with_capacity(chunk.own.len());
        for Piece { own, .. } in &chunk.pieces {
            let (mut start, mut end) = (own.start, own.start);
            for row in own.clone() {
                while positions[start] < positions[row] - self.back {
                    start += 1;
                }
                while end < own.end && positions[end] <= positions[row] + self.ahead {
                    end += 1;
                }
                ranges.push(start..end);
            }
        }
        Ok(ranges)
    }

    /// Numbers that rise within a partition, with NULL out of any date's reach.
    fn positions(&self, dates: &Date32Array) -> Vec<i64> {
        let direction = if self.key.options.descending { -1 } else { 1 };
        let null = if self.key.options.nulls_first { i64::MIN / 2 } else { i64::MAX / 2 };
        dates.iter().map(|date| date.map_or(null, |date| direction * i64::from(date))).collect()
    }
}

fn whole_days(offset: &ScalarValue) -> Option<i64> {
    match offset {
        ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano { months: 0, days, nanoseconds: 0 })) => {
            (*days >= 0).then_some(i64::from(*days))
        }
        _ => None,
    }
}
