//! `sum` and `avg`, exact for integers, decimals and intervals.
//!
//! Totals are kept in 128 bits, or 256 for long decimals, and narrowed only at the end. So whether `sum(bigint)` overflows depends on the data
//! alone, not on how the rows were split among tasks, and `avg` is the same in every attempt.

mod accumulator;
mod counts;
mod groups;
mod narrow;
mod subtotals;
mod wide;

use std::sync::Arc;

use accumulator::{DistinctTotal, Total};
use arrow::array::{ArrayRef, AsArray, Decimal128Array, Float64Array, Int32Array, Int64Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Decimal64Type, Decimal128Type, Field, FieldRef, Int16Type, Int32Type, Int64Type, IntervalYearMonthType,
};
pub use counts::GroupCounts;
use datafusion::common::Result;
use datafusion::functions_aggregate::{average::avg_udaf, sum::sum_udaf};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, ReversedUDAF, Signature,
};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use groups::GroupTotals;
pub(super) use groups::{update_states, wanted_rows};
use wide::{WIDE_TOTAL, WideTotals, needs_wide_total};

use super::function::ANY_ARGUMENTS;
use super::moments::total_of_doubles;
use super::values::type_of;
use crate::cast::numbers::{divide_rounding, within};
use crate::error::overflow;
use crate::types::MAX_DECIMAL_PRECISION;
use crate::{Invocation, Kernel, Type};

/// The type of partial totals. They are unscaled, and may use all 128 bits.
const TOTAL: DataType = DataType::Decimal128(38, 0);

/// The last step of an `avg` that the optimizer has split into a `sum`, which is a decimal or a double, and a `count`.
pub const MEAN: Kernel = Kernel::new("$mean", mean_of_total);

pub fn functions() -> [AggregateUDF; 2] {
    [(Kind::Sum, sum_udaf()), (Kind::Avg, avg_udaf())].map(|(kind, of_doubles)| {
        Exact { kind, of_doubles, of_some_doubles: total_of_doubles(kind == Kind::Avg).into() }.into()
    })
}

/// Whether its accumulator of groups also takes a decimal argument as `Decimal64`.
pub fn takes_narrow_decimals(function: &AggregateFunctionExpr) -> bool {
    GroupCounts::can_run(function) || (function.fun().inner().is::<Exact>() && !function.is_distinct())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Kind {
    Sum,
    Avg,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Exact {
    kind: Kind,
    /// DataFusion's function of the same name.
    of_doubles: Arc<AggregateUDF>,
    /// Ours, for distinct doubles and those of a moving frame.
    of_some_doubles: AggregateUDF,
}

impl Exact {
    fn totaling(&self, args: &AccumulatorArgs) -> Option<Totaling> {
        let is_exact = !args.expr_fields[0].data_type().is_floating();
        is_exact.then(|| {
            let is_wide = needs_wide_total(args.expr_fields[0].data_type());
            Totaling { kind: self.kind, result: args.return_type().clone(), is_wide }
        })
    }

    fn inexact(&self, is_distinct: bool) -> &AggregateUDF {
        if is_distinct { &self.of_some_doubles } else { &self.of_doubles }
    }
}

impl AggregateUDFImpl for Exact {
    fn name(&self) -> &str {
        self.of_doubles.name()
    }

    fn signature(&self) -> &Signature {
        &ANY_ARGUMENTS
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(match (self.kind, &types[0]) {
            (Kind::Sum, DataType::Decimal128(_, scale)) => DataType::Decimal128(38, *scale),
            (Kind::Avg, DataType::Int64) => DataType::Float64,
            (_, same) => same.clone(),
        })
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        if args.input_fields[0].data_type().is_floating() {
            return self.inexact(args.is_distinct).state_fields(args);
        }
        let field = |part, data_type| Arc::new(Field::new(format_state_name(args.name, part), data_type, true));
        let total = if needs_wide_total(args.input_fields[0].data_type()) { WIDE_TOTAL } else { TOTAL };
        Ok(match self.kind {
            _ if args.is_distinct => vec![field("values", DataType::new_list(TOTAL, true))],
            Kind::Sum => vec![field("total", total)],
            Kind::Avg => vec![field("total", total), field("count", DataType::Int64)],
        })
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match self.totaling(&args) {
            Some(totaling) if args.is_distinct => Ok(Box::new(DistinctTotal::new(totaling))),
            Some(totaling) => Ok(Box::new(Total::new(totaling))),
            None => self.inexact(args.is_distinct).accumulator(args),
        }
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match self.totaling(&args) {
            Some(_) => self.accumulator(args),
            None => self.of_some_doubles.create_sliding_accumulator(args),
        }
    }

    fn groups_accumulator_supported(&self, args: AccumulatorArgs) -> bool {
        !args.is_distinct
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        match self.totaling(&args) {
            Some(totaling) if totaling.is_wide => Ok(Box::new(WideTotals::new(totaling))),
            Some(totaling) => Ok(Box::new(GroupTotals::new(totaling))),
            None => self.of_doubles.create_groups_accumulator(args),
        }
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }
}

/// One use of `sum` or `avg`: how its totals become results.
#[derive(Debug)]
struct Totaling {
    kind: Kind,
    result: DataType,
    /// Whether the totals have 256 bits.
    is_wide: bool,
}

/// The values of an input or a partial state, without a copy for the common types.
enum Terms {
    Narrow(ScalarBuffer<i64>),
    Wide(ScalarBuffer<i128>),
}

impl Terms {
    fn of(array: &ArrayRef) -> Result<Self> {
        Ok(match array.data_type() {
            DataType::Decimal128(..) => Self::Wide(array.as_primitive::<Decimal128Type>().values().clone()),
            DataType::Decimal64(..) => Self::Narrow(array.as_primitive::<Decimal64Type>().values().clone()),
            DataType::Int64 => Self::Narrow(array.as_primitive::<Int64Type>().values().clone()),
            DataType::Int32 => Self::of_short(array.as_primitive::<Int32Type>().values()),
            DataType::Int16 => Self::of_short(array.as_primitive::<Int16Type>().values()),
            DataType::Interval(_) => Self::of_short(array.as_primitive::<IntervalYearMonthType>().values()),
            _ => Self::of(&cast(array, &DataType::Int64)?)?,
        })
    }

    fn of_short(values: &[impl Copy + Into<i64>]) -> Self {
        Self::Narrow(values.iter().map(|&value| value.into()).collect())
    }

    fn subtotals(&self, groups: &[usize], wanted: Option<&NullBuffer>, len: usize) -> Option<subtotals::Subtotals> {
        match self {
            Self::Narrow(values) => subtotals::sums(groups, values, wanted, len),
            Self::Wide(values) => subtotals::sums(groups, subtotals::as_words(values), wanted, len),
        }
    }

    fn widen(self) -> ScalarBuffer<i128> {
        match self {
            Self::Narrow(values) => values.iter().map(|&value| i128::from(value)).collect(),
            Self::Wide(values) => values,
        }
    }
}

fn totals_array(totals: ScalarBuffer<i128>, nulls: Option<NullBuffer>) -> Decimal128Array {
    Decimal128Array::new(totals, nulls).with_data_type(TOTAL)
}

impl Totaling {
    fn check(&self, overflowed: bool) -> Result<()> {
        match (overflowed, self.kind) {
            (false, _) => Ok(()),
            (true, Kind::Sum) => Err(overflow("sum", type_of(&self.result)?)),
            (true, Kind::Avg) => Err(overflow("the sum in avg", "38 digits")),
        }
    }

    /// `totals` is NULL, over a zero, where nothing was added. Only `avg` reads `counts`.
    fn finish(&self, totals: Decimal128Array, counts: &[i64]) -> Result<ArrayRef> {
        let (_, totals, nulls) = totals.into_parts();
        let with_counts = || totals.iter().zip(counts).map(|(&total, &count)| (total, i128::from(count.max(1))));
        let values: ScalarBuffer<i128> = match (self.kind, &self.result) {
            (Kind::Sum, _) => totals,
            (_, DataType::Float64) => {
                let means = with_counts().map(|(total, count)| total as f64 / count as f64);
                return Ok(Arc::new(Float64Array::new(means.collect(), nulls)));
            }
            (_, DataType::Decimal128(..)) => {
                with_counts().map(|(total, count)| divide_rounding(total, count)).collect()
            }
            // Half of an interval's unit is rounded up, even below zero.
            _ => with_counts().map(|(total, count)| (2 * total + count).div_euclid(2 * count)).collect(),
        };
        let all = |fits: fn(i128) -> bool| self.check(!values.iter().fold(true, |all, &total| all & fits(total)));
        Ok(match &self.result {
            DataType::Decimal128(..) => {
                all(|total| within(total, MAX_DECIMAL_PRECISION).is_some())?;
                Arc::new(Decimal128Array::new(values, nulls).with_data_type(self.result.clone()))
            }
            DataType::Interval(_) => {
                all(|total| i32::try_from(total).is_ok())?;
                cast(&Int32Array::new(values.iter().map(|&total| total as i32).collect(), nulls), &self.result)?
            }
            bigint_or_duration => {
                all(|total| i64::try_from(total).is_ok())?;
                cast(&Int64Array::new(values.iter().map(|&total| total as i64).collect(), nulls), bigint_or_duration)?
            }
        })
    }
}

fn mean_of_total(call: &Invocation) -> Result<ArrayRef> {
    match (call.arg_type(0), call.returns()) {
        (Type::Double, _) => call.map2(|total: f64, count: i64| Ok(total / count as f64)),
        (_, Type::Double) => call.map2(|total: i128, count: i64| Ok(total as f64 / count as f64)),
        _ => call.map2(|total: i128, count: i64| Ok(divide_rounding(total, count.max(1).into()))),
    }
}
