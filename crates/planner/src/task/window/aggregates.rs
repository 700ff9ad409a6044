//! Aggregates over a frame that starts with its partition: running totals, and totals of the whole partition.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Int64Array, RecordBatch, UInt64Array, make_comparator,
};
use datafusion::arrow::compute::{SortOptions, concat, take};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int64Type, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::window::{AggregateWindowExpr, PlainAggregateWindowExpr};
use datafusion::physical_plan::WindowExpr;

use crate::lower::is_plain;

pub struct Aggregate {
    original: Arc<dyn WindowExpr>,
    function: AggregateFunctionExpr,
    /// `None` if the frame is the whole partition.
    running: Option<Running>,
    /// Whether the frame goes on to the row's last peer.
    pub includes_peers: bool,
}

#[derive(Clone, Copy)]
enum Running {
    Count,
    Sum,
    /// The least or the greatest.
    Extreme(Ordering),
}

impl Aggregate {
    pub fn of(original: &Arc<dyn WindowExpr>, input: &Schema) -> Option<Self> {
        let plain = original.as_any().downcast_ref::<PlainAggregateWindowExpr>()?;
        let (function, frame) = (plain.get_aggregate_expr(), plain.get_window_frame());
        let [argument] = &function.expressions()[..] else { return None };
        if function.is_distinct() || plain.filter_expr().is_some() || !frame.start_bound.is_unbounded() {
            return None;
        }
        let running = match (function.fun().name(), argument.data_type(input).ok()?) {
            _ if frame.end_bound.is_unbounded() && function.groups_accumulator_supported() => None,
            _ if frame.end_bound != WindowFrameBound::CurrentRow => return None,
            ("count", _) => Some(Running::Count),
            ("sum", DataType::Int64 | DataType::Decimal128(..)) => Some(Running::Sum),
            ("min" | "max", values) if !is_plain(&values) || &values != function.field().data_type() => return None,
            ("min", _) => Some(Running::Extreme(Ordering::Less)),
            ("max", _) => Some(Running::Extreme(Ordering::Greater)),
            _ => return None,
        };
        let includes_peers = running.is_some() && frame.units != WindowFrameUnits::Rows;
        Some(Self { original: Arc::clone(original), function: function.clone(), running, includes_peers })
    }

    /// If the frame includes peers, only the value of the last of them is right.
    pub fn evaluate(&self, rows: &RecordBatch, partitions: &[Range<usize>]) -> Result<ArrayRef> {
        let values = self.function.expressions()[0].evaluate(rows)?.into_array(rows.num_rows())?;
        let nulls = values.logical_nulls();
        let is_valid = |row: usize| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        match self.running {
            None => {
                let groups: Vec<usize> =
                    (0..).zip(partitions).flat_map(|(n, run)| run.clone().map(move |_| n)).collect();
                let mut accumulator = self.function.create_groups_accumulator()?;
                accumulator.update_batch(&[values], &groups, None, partitions.len())?;
                let groups = UInt64Array::from_iter_values(groups.into_iter().map(|group| group as u64));
                Ok(take(&accumulator.evaluate(EmitTo::All)?, &groups, None)?)
            }
            Some(Running::Count) => {
                Ok(Arc::new(Int64Array::from(running(partitions, 0, |count, row| count + i64::from(is_valid(row))))))
            }
            Some(Running::Extreme(better)) => {
                let compare = make_comparator(&values, &values, SortOptions::default())?;
                let beats = |row, best: Option<u64>| {
                    is_valid(row) && best.is_none_or(|best| compare(row, best as usize) == better)
                };
                let best =
                    running(partitions, None, |best, row| if beats(row, best) { Some(row as u64) } else { best });
                Ok(take(&values, &UInt64Array::from(best), None)?)
            }
            Some(Running::Sum) => self.sums(&values, partitions).map_or_else(|| self.one_by_one(rows, partitions), Ok),
        }
    }

    /// `None` if one comes near overflowing.
    fn sums(&self, values: &ArrayRef, partitions: &[Range<usize>]) -> Option<ArrayRef> {
        const SAFE_DECIMAL: u128 = 10_u128.pow(37);
        let add = |total: Option<i128>, term: i128| Some(total.unwrap_or(0).saturating_add(term));
        if let Some(terms) = values.as_primitive_opt::<Int64Type>() {
            let totals = running(partitions, None, |total, row| {
                if terms.is_valid(row) { add(total, terms.value(row).into()) } else { total }
            });
            let narrowed = totals.into_iter().map(|total| total.map(i64::try_from).transpose().ok());
            return Some(Arc::new(narrowed.collect::<Option<Int64Array>>()?));
        }
        let terms = values.as_primitive::<Decimal128Type>();
        let totals = running(
            partitions,
            None,
            |total, row| if terms.is_valid(row) { add(total, terms.value(row)) } else { total },
        );
        let is_safe = totals.iter().flatten().all(|total| total.unsigned_abs() < SAFE_DECIMAL);
        is_safe.then(|| {
            Arc::new(Decimal128Array::from(totals).with_data_type(self.function.field().data_type().clone())) as _
        })
    }

    /// The function itself knows just when it overflows, and what to say.
    fn one_by_one(&self, rows: &RecordBatch, partitions: &[Range<usize>]) -> Result<ArrayRef> {
        let parts = partitions.iter().map(|run| self.original.evaluate(&rows.slice(run.start, run.len())));
        Ok(concat(&parts.collect::<Result<Vec<_>>>()?.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }
}

/// The state after each row, starting afresh in each partition.
fn running<T: Copy>(partitions: &[Range<usize>], start: T, next: impl Fn(T, usize) -> T) -> Vec<T> {
    let mut states = Vec::with_capacity(partitions.last().map_or(0, |last| last.end));
    for run in partitions {
        let mut state = start;
        states.extend(run.clone().map(|row| {
            state = next(state, row);
            state
        }));
    }
    states
}
