//! The calls that DataFusion's frames cannot express: with `EXCLUDE`, with offsets that are computed from each row or
//! that cross, or with an `ORDER BY` among an aggregate's arguments.
//!
//! To DataFusion such a call is a function of the whole partition, and all that it needs is among its arguments.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, UInt64Array};
use arrow::compute::{SortOptions, take};
use arrow::datatypes::{Field, FieldRef, Int64Type, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    Expr, PartitionEvaluator, Signature, SortExpr, Volatility, WindowFunctionDefinition, WindowUDF, WindowUDFImpl, lit,
};
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{PhysicalExpr, PhysicalSortExpr};
use itertools::{Itertools, chain};
use serde::{Deserialize, Serialize};

use super::frame::{Columns, Frame, Pieces};
use super::segment_tree::SegmentTree;
use super::{candidates, positive};
use crate::aggregate;

/// A frame, and the expressions for its `Columns`. Those that it has no use for are NULL.
#[derive(Clone)]
pub struct ComputedFrame {
    pub frame: Frame,
    pub offsets: [Expr; 2],
    pub limits: [Expr; 2],
}

/// Its arguments are two offsets, two limits, the `FILTER`, the window's keys, and the call's arguments and keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Framed {
    function: Function,
    frame: Frame,
    window_order: Vec<Direction>,
    call_order: Vec<Direction>,
}

const FILTER: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Function {
    Aggregate {
        name: String,
        is_distinct: bool,
    },
    /// The first, last or nth value.
    Pick {
        from_end: bool,
        ignores_nulls: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Direction {
    descending: bool,
    nulls_first: bool,
}

impl From<Direction> for SortOptions {
    fn from(Direction { descending, nulls_first }: Direction) -> Self {
        Self { descending, nulls_first }
    }
}

impl ComputedFrame {
    /// The call over this frame, in the order that its window has. `call_order` is the `ORDER BY` of its arguments.
    pub fn apply(self, mut call: WindowFunction, call_order: Vec<SortExpr>) -> WindowFunction {
        let ignores_nulls = call.params.null_treatment == Some(NullTreatment::IgnoreNulls);
        let function = match (&call.fun, call.fun.name()) {
            (WindowFunctionDefinition::AggregateUDF(_), name) => {
                Function::Aggregate { name: name.to_owned(), is_distinct: call.params.distinct }
            }
            (_, "first_value" | "nth_value" | "nth_value_by_row") => Function::Pick { from_end: false, ignores_nulls },
            (_, "last_value") => Function::Pick { from_end: true, ignores_nulls },
            // The others do not look at their frame.
            _ => return call,
        };
        let directions = |keys: &[SortExpr]| {
            keys.iter().map(|key| Direction { descending: !key.asc, nulls_first: key.nulls_first }).collect()
        };
        let params = &mut call.params;
        let (window_order, own_order) = (directions(&params.order_by), directions(&call_order));
        let framed = Framed { function, frame: self.frame, window_order, call_order: own_order };
        call.fun = WindowFunctionDefinition::WindowUDF(Arc::new(framed.into()));
        let args = chain![
            self.offsets,
            self.limits,
            [params.filter.take().map_or(lit(true), |filter| *filter)],
            params.order_by.iter().map(|key| key.expr.clone()),
            std::mem::take(&mut params.args),
            call_order.into_iter().map(|key| key.expr),
        ];
        (params.args, params.distinct, params.null_treatment) = (args.collect(), false, None);
        call
    }
}

impl Framed {
    pub fn of(function: &WindowUDF) -> Option<&Self> {
        function.inner().downcast_ref()
    }

    /// Of all the arguments, the call's own, followed by its keys.
    fn own<'a, T>(&self, all: &'a [T]) -> &'a [T] {
        &all[FILTER + 1 + self.window_order.len()..]
    }

    fn aggregate(&self, name: &str, is_distinct: bool, all: &[ArrayRef], frames: &[Pieces]) -> Result<ArrayRef> {
        let own = self.own(all);
        let fields =
            own.iter().enumerate().map(|(n, column)| Field::new(n.to_string(), column.data_type().clone(), true));
        let column = |n: usize| Arc::new(Column::new(&n.to_string(), n)) as Arc<dyn PhysicalExpr>;
        let arity = own.len() - self.call_order.len();
        let keys = self.call_order.iter().zip(arity..).map(|(way, n)| PhysicalSortExpr::new(column(n), (*way).into()));
        let function = AggregateExprBuilder::new(aggregate::function(name), (0..arity).map(column).collect())
            .schema(Arc::new(Schema::new(fields.collect_vec())))
            .alias(name)
            .order_by(keys.collect())
            .with_distinct(is_distinct)
            .build()?;
        SegmentTree::new(function, own, all[FILTER].as_boolean())?.aggregate(frames)
    }
}

fn pick(arguments: &[ArrayRef], frames: &[Pieces], from_end: bool, ignores_nulls: bool) -> Result<ArrayRef> {
    let (rows, positions) = (candidates(&arguments[0], ignores_nulls), arguments.get(1));
    let before = |row: usize| rows.partition_point(|candidate| *candidate < row);
    let source = |(row, pieces): (usize, &Pieces)| {
        let mut frame = pieces.iter().flat_map(|piece| &rows[before(piece.start)..before(piece.end)]);
        let found = match positions.map(AsArray::as_primitive::<Int64Type>) {
            _ if from_end => frame.next_back(),
            None => frame.next(),
            Some(positions) if positions.is_null(row) || pieces.iter().all(|piece| piece.is_empty()) => None,
            Some(positions) => frame.nth(positive(positions.value(row), "a position")? - 1),
        };
        Ok(found.map(|row| *row as u64))
    };
    Ok(take(&arguments[0], &frames.iter().enumerate().map(source).collect::<Result<UInt64Array>>()?, None)?)
}

impl WindowUDFImpl for Framed {
    fn name(&self) -> &str {
        "framed"
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &ANY
    }

    fn field(&self, args: WindowUDFFieldArgs) -> Result<FieldRef> {
        let own = self.own(args.input_fields());
        let result = match &self.function {
            Function::Aggregate { name, .. } => {
                aggregate::function(name).return_field(&own[..own.len() - self.call_order.len()])?
            }
            Function::Pick { .. } => Arc::clone(&own[0]),
        };
        Ok(Arc::new(Field::new(args.name(), result.data_type().clone(), true)))
    }

    fn partition_evaluator(&self, _: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(self.clone()))
    }
}

impl PartitionEvaluator for Framed {
    fn evaluate_all(&mut self, all: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let keys = all[FILTER + 1..].iter().zip(self.window_order.iter().map(|way| (*way).into())).collect();
        let columns = Columns { keys, offsets: [&all[0], &all[1]], limits: [&all[2], &all[3]] };
        let frames = self.frame.pieces(&columns, rows)?;
        match &self.function {
            Function::Aggregate { name, is_distinct } => self.aggregate(name, *is_distinct, all, &frames),
            Function::Pick { from_end, ignores_nulls } => pick(self.own(all), &frames, *from_end, *ignores_nulls),
        }
    }
}
