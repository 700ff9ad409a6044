//! `sum` and `avg`, exact for integers, decimals and durations.
//!
//! Totals are kept in 128 bits and narrowed only at the end. So whether `sum(bigint)` overflows depends on the data
//! alone, not on how the rows were split among tasks, and `avg` is the same in every attempt.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Float64Array, Int64Array, UInt64Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Field, FieldRef, Int64Type};
use datafusion::common::{Result, plan_err};
use datafusion::functions_aggregate::{average::avg_udaf, sum::sum_udaf};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, ReversedUDAF, Signature, Volatility,
};

use super::accumulator::{DistinctTotal, Total};
use super::groups::GroupTotals;
use super::mean::mean_of;
use super::sliding::{Doubles, Sliding};
use super::{MAX_DECIMAL, overflow};
use crate::legacy::types::type_name;

/// The type of partial totals. They are unscaled, and may use all 128 bits.
pub const TOTAL: DataType = DataType::Decimal128(38, 0);

pub fn aggregate_functions() -> [Arc<AggregateUDF>; 2] {
    [(Kind::Sum, sum_udaf()), (Kind::Avg, avg_udaf())].map(|(kind, inexact)| {
        Arc::new(AggregateUDF::from(Exact { kind, inexact, signature: Signature::user_defined(Volatility::Immutable) }))
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Sum,
    Avg,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Exact {
    kind: Kind,
    /// DataFusion's function of the same name, for floats and intervals.
    inexact: Arc<AggregateUDF>,
    signature: Signature,
}

fn is_exact(input: &DataType) -> bool {
    matches!(input, DataType::Int64 | DataType::UInt64 | DataType::Decimal128(..) | DataType::Duration(_))
}

impl Exact {
    fn totaling(&self, args: &AccumulatorArgs) -> Option<Totaling> {
        let input = args.expr_fields[0].data_type();
        is_exact(input).then(|| Totaling { kind: self.kind, input: input.clone(), result: args.return_type().clone() })
    }
}

impl AggregateUDFImpl for Exact {
    fn name(&self) -> &str {
        self.inexact.name()
    }

    fn aliases(&self) -> &[String] {
        self.inexact.aliases()
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        use DataType::*;
        Ok(vec![match types {
            [Dictionary(_, values)] => return self.coerce_types(std::slice::from_ref(values)),
            [RunEndEncoded(_, values)] => return self.coerce_types(std::slice::from_ref(values.data_type())),
            [input] if is_exact(input) => input.clone(),
            [input @ Interval(_)] if self.kind == Kind::Sum => input.clone(),
            [input] if input.is_integer() || input.is_null() => Int64,
            [input] if input.is_floating() => Float64,
            [Decimal32(_, scale) | Decimal64(_, scale) | Decimal256(_, scale)] => Decimal128(38, *scale),
            [other] => return plan_err!("{} takes a number, not {}", self.name(), type_name(other)),
            _ => return plan_err!("{} takes one argument", self.name()),
        }])
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(match (self.kind, &types[0]) {
            (Kind::Sum, DataType::Decimal128(_, scale)) => DataType::Decimal128(38, *scale),
            (Kind::Sum, same) | (Kind::Avg, same @ DataType::Duration(_)) => same.clone(),
            (Kind::Avg, _) => DataType::Float64,
        })
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        if !is_exact(args.input_fields[0].data_type()) {
            return self.inexact.state_fields(args);
        }
        let field = |part, data_type| Arc::new(Field::new(format_state_name(args.name, part), data_type, true));
        Ok(match self.kind {
            _ if args.is_distinct => vec![field("values", DataType::new_list(TOTAL, true))],
            Kind::Sum => vec![field("total", TOTAL)],
            Kind::Avg => vec![field("total", TOTAL), field("count", DataType::Int64)],
        })
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match self.totaling(&args) {
            Some(totaling) if args.is_distinct => Ok(Box::new(DistinctTotal::new(totaling))),
            Some(totaling) => Ok(Box::new(Total::new(totaling))),
            None => self.inexact.accumulator(args),
        }
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match self.totaling(&args) {
            Some(_) => self.accumulator(args),
            None if args.return_type() == &DataType::Float64 && !args.is_distinct => {
                Ok(Sliding::boxed(if self.kind == Kind::Avg { Doubles::avg } else { Doubles::sum }))
            }
            None => self.inexact.create_sliding_accumulator(args),
        }
    }

    fn groups_accumulator_supported(&self, args: AccumulatorArgs) -> bool {
        !args.is_distinct
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        match self.totaling(&args) {
            Some(totaling) => Ok(Box::new(GroupTotals::new(totaling))),
            None => self.inexact.create_groups_accumulator(args),
        }
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }
}

/// One use of `sum` or `avg`: how its inputs become 128-bit terms, and its totals become results.
#[derive(Debug)]
pub struct Totaling {
    pub kind: Kind,
    input: DataType,
    result: DataType,
}

/// The values of an input or a partial state, without a copy for the common types.
pub enum Terms {
    Narrow(ScalarBuffer<i64>),
    Wide(ScalarBuffer<i128>),
}

impl Terms {
    pub fn of(array: &ArrayRef) -> Result<Self> {
        Ok(match array.data_type() {
            DataType::Decimal128(..) => Self::Wide(array.as_primitive::<Decimal128Type>().values().clone()),
            DataType::Int64 => Self::Narrow(array.as_primitive::<Int64Type>().values().clone()),
            DataType::Duration(_) => Self::of(&cast(array, &DataType::Int64)?)?,
            _ => Self::of(&cast(array, &TOTAL)?)?,
        })
    }

    pub fn widen(self) -> ScalarBuffer<i128> {
        match self {
            Self::Narrow(values) => values.iter().map(|&value| i128::from(value)).collect(),
            Self::Wide(values) => values,
        }
    }
}

pub fn totals_array(totals: ScalarBuffer<i128>, nulls: Option<NullBuffer>) -> Decimal128Array {
    Decimal128Array::new(totals, nulls).with_data_type(TOTAL)
}

impl Totaling {
    pub fn check(&self, overflowed: bool) -> Result<()> {
        match (overflowed, self.kind) {
            (false, _) => Ok(()),
            (true, Kind::Sum) => Err(overflow("sum", &type_name(&self.result))),
            (true, Kind::Avg) => Err(overflow("the sum in avg", "38 digits")),
        }
    }

    /// `totals` is NULL, over a zero, where nothing was added. Only `avg` reads `counts`.
    pub fn finish(&self, totals: Decimal128Array, counts: &[i64]) -> Result<ArrayRef> {
        let (_, values, nulls) = totals.into_parts();
        let with_counts = || values.iter().zip(counts).map(|(&total, &count)| (total, count.max(1)));
        let all = |fits: fn(i128) -> bool| self.check(!values.iter().fold(true, |all, &total| all & fits(total)));
        Ok(match (self.kind, &self.result) {
            (Kind::Avg, DataType::Float64) => {
                let scale = if let DataType::Decimal128(_, scale) = self.input { scale } else { 0 };
                let means = with_counts().map(|(total, count)| mean_of(total, scale, count));
                Arc::new(Float64Array::new(means.collect(), nulls))
            }
            (Kind::Avg, duration) => {
                let means = with_counts().map(|(total, count)| (total / i128::from(count)) as i64);
                cast(&Int64Array::new(means.collect(), nulls), duration)?
            }
            (Kind::Sum, DataType::Decimal128(..)) => {
                all(|total| total.unsigned_abs() <= MAX_DECIMAL)?;
                Arc::new(Decimal128Array::new(values, nulls).with_data_type(self.result.clone()))
            }
            (Kind::Sum, DataType::UInt64) => {
                all(|total| u64::try_from(total).is_ok())?;
                Arc::new(UInt64Array::new(values.iter().map(|&total| total as u64).collect(), nulls))
            }
            (Kind::Sum, bigint_or_duration) => {
                all(|total| i64::try_from(total).is_ok())?;
                cast(&Int64Array::new(values.iter().map(|&total| total as i64).collect(), nulls), bigint_or_duration)?
            }
        })
    }
}
