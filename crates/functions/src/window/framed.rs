//! The calls that DataFusion's frames cannot express: with `EXCLUDE`, with offsets that are computed from each row or
//! that cross, or with an `ORDER BY` among an aggregate's arguments.
//!
//! To DataFusion such a call is a function of the whole partition, and all that it needs is among its arguments.
//! Tasks also compute all other calls this way, where they have no quicker one.

use std::sync::{Arc, LazyLock};

use arrow::array::ArrayRef;
use arrow::compute::SortOptions;
use arrow::datatypes::{Field, FieldRef, Schema};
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

use super::frame::Frame;
use super::partitions::Partitions;
use super::segment_tree;
use crate::aggregate::{self, has_small_state};

/// A frame, and the expressions for its offsets and limits. Those that it has no use for are NULL.
#[derive(Clone)]
pub struct ComputedFrame {
    pub frame: Frame,
    pub offsets: [Expr; 2],
    pub limits: [Expr; 2],
}

/// Its arguments are two offsets, two limits, the `FILTER`, the window's keys, and the call's arguments and keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Framed {
    pub(super) function: Function,
    pub(super) frame: Frame,
    window_order: Vec<Direction>,
    call_order: Vec<Direction>,
}

pub(super) const FILTER: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Function {
    Aggregate {
        name: String,
        is_distinct: bool,
    },
    /// The first, last or nth value.
    Pick {
        from_end: bool,
        ignores_nulls: bool,
    },
    /// `lead` if it goes forwards, and otherwise `lag`.
    Shift {
        goes_forwards: bool,
        ignores_nulls: bool,
    },
    /// `ntile`
    Tile,
    /// An aggregate with `DISTINCT`, over frames from which nothing is excluded and whose ends seldom move back.
    SlidingDistinct {
        name: String,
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
        let function = match &call.fun {
            WindowFunctionDefinition::AggregateUDF(function) => {
                Some(Function::Aggregate { name: function.name().to_owned(), is_distinct: call.params.distinct })
            }
            other => Function::pick(other.name(), ignores_nulls),
        };
        // The others do not look at their frame.
        let Some(function) = function else { return call };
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

impl Function {
    fn pick(name: &str, ignores_nulls: bool) -> Option<Self> {
        let is_pick = matches!(name, "first_value" | "last_value" | "nth_value" | "nth_value_by_row");
        is_pick.then_some(Self::Pick { from_end: name == "last_value", ignores_nulls })
    }

    /// Its name, and whether it has `DISTINCT`.
    fn aggregate(&self) -> Option<(&str, bool)> {
        match self {
            Self::Aggregate { name, is_distinct } => Some((name, *is_distinct)),
            Self::SlidingDistinct { name } => Some((name, true)),
            _ => None,
        }
    }
}

impl Framed {
    pub fn of(function: &WindowUDF) -> Option<&Self> {
        function.inner().downcast_ref()
    }

    /// For a constant frame. `name` is the one that the aggregate has in plans.
    pub fn of_aggregate(name: &str, is_distinct: bool, frame: Frame, order: &[SortOptions]) -> Self {
        let name = name.to_owned();
        let function =
            if is_distinct { Function::SlidingDistinct { name } } else { Function::Aggregate { name, is_distinct } };
        Self::new(function, frame, order)
    }

    /// `None` for a function that ranks its rows.
    pub fn of_window_function(name: &str, ignores_nulls: bool, frame: Frame, order: &[SortOptions]) -> Option<Self> {
        let function = match name.trim_end_matches("_by_row") {
            name @ ("lag" | "lead") => Function::Shift { goes_forwards: name == "lead", ignores_nulls },
            "ntile" => Function::Tile,
            _ => return Some(Self::new(Function::pick(name, ignores_nulls)?, frame, order)),
        };
        Some(Self::new(function, Frame::WHOLE_PARTITION, order))
    }

    fn new(function: Function, frame: Frame, order: &[SortOptions]) -> Self {
        let direction = |&SortOptions { descending, nulls_first }| Direction { descending, nulls_first };
        Self { function, frame, window_order: order.iter().map(direction).collect(), call_order: Vec::new() }
    }

    /// Whether each result, or the state that it is made from, may hold all the rows of its frame.
    pub fn grows_with_its_frame(&self) -> bool {
        match &self.function {
            Function::Aggregate { name, is_distinct } => !has_small_state(&aggregate::function(name), *is_distinct),
            // It has one state for all frames.
            Function::SlidingDistinct { name } => !has_small_state(&aggregate::function(name), false),
            _ => false,
        }
    }

    pub(super) fn first_order(&self) -> SortOptions {
        self.window_order.first().map_or(SortOptions::default(), |way| (*way).into())
    }

    /// Of all the arguments, the window's keys.
    pub(super) fn keys<'a, T>(&self, all: &'a [T]) -> &'a [T] {
        &all[FILTER + 1..][..self.window_order.len()]
    }

    /// Of all the arguments, the call's own, followed by its keys.
    pub(super) fn own<'a, T>(&self, all: &'a [T]) -> &'a [T] {
        &all[FILTER + 1 + self.window_order.len()..]
    }

    pub(super) fn aggregate(&self, all: &[ArrayRef]) -> Result<segment_tree::Function> {
        let (name, is_distinct) = self.function.aggregate().expect("it is an aggregate");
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
            .with_distinct(is_distinct);
        function.build().map(Arc::new)
    }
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
        let result = match self.function.aggregate() {
            Some((name, _)) => aggregate::function(name).return_field(&own[..own.len() - self.call_order.len()])?,
            None => Arc::clone(&own[0]),
        };
        Ok(Arc::new(Field::new(args.name(), result.data_type().clone(), true)))
    }

    fn partition_evaluator(&self, _: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(self.clone()))
    }
}

impl PartitionEvaluator for Framed {
    fn evaluate_all(&mut self, all: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let mut partition = Partitions::new(self, None);
        partition.push(all)?;
        partition.evaluate(all, 0, &vec![0..rows; rows])
    }
}
