//! Aggregate functions. `calls` says what each SQL call stands for; the rest are the functions that plans then hold.
//!
//! `count`, `min` and `max` are DataFusion's. `sum` and `avg` have loops of their own in `total`, which also counts
//! the rows of groups, and `min_max` finds the extremes of groups. Every other is a `state::State`.

mod accumulators;
mod bag;
mod bits;
mod buckets;
mod calls;
mod extremes;
mod function;
mod gathered;
mod hash;
mod key_table;
mod lists;
mod min_max;
mod moments;
mod moving;
mod percentile;
mod sketches;
mod sliding;
mod small_bytes;
mod state;
mod tables;
mod total;
mod values;

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::AggregateUDF;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use function::{Aggregate, Repeatable};
pub use min_max::group_extremes;
pub use moving::MovingFrames;
pub(crate) use percentile::checked_fraction;
pub use total::{GroupCounts, MEAN, takes_narrow_decimals};
pub(crate) use values::maps;

use crate::Registry;

/// By the names that they have in plans.
static FUNCTIONS: LazyLock<HashMap<String, Arc<AggregateUDF>>> = LazyLock::new(|| {
    let modules = [
        bits::functions,
        buckets::functions,
        extremes::functions,
        lists::functions,
        moments::functions,
        percentile::functions,
        sketches::functions,
        tables::functions,
    ];
    let ours = modules.into_iter().flat_map(|functions| functions()).map(AggregateUDF::from).chain(total::functions());
    let all = ours.map(Arc::new).chain([count_udaf(), min_udaf(), max_udaf()]);
    all.map(|function| (function.name().to_owned(), function)).collect()
});

pub(crate) fn register(registry: &mut Registry) {
    registry.aggregate_udfs.extend(FUNCTIONS.values().cloned());
    registry.kernels(&[MEAN, hash::AS_STORED]);
    calls::register(registry);
}

/// Panics unless plans have a function of that name.
pub fn function(name: &str) -> Arc<AggregateUDF> {
    Arc::clone(&FUNCTIONS[name])
}

/// Whether a partial state takes about the same room however many rows it stands for.
pub(crate) fn has_small_state(function: &AggregateUDF, is_distinct: bool) -> bool {
    !is_distinct && function.inner().downcast_ref().is_none_or(Aggregate::has_small_state)
}

/// Leaves out the columns in which rows travel, for states that are to be merged again by the same task.
pub(crate) fn bare_states(function: &AggregateUDF, mut states: Vec<ArrayRef>) -> Vec<ArrayRef> {
    if function.inner().is::<Aggregate>() {
        states.truncate(1);
    }
    states
}

/// Whether its state is small, and with `DISTINCT` it takes arguments of these types for equal only if their bits are.
pub fn is_distinct_by_bits(function: &AggregateUDF, arguments: &[DataType]) -> bool {
    // The binder has given `count` and the totals keys in place of their arguments. The others make their own.
    let is_own_key = |data_type| values::type_of(data_type).is_ok_and(|ty| !crate::ops::has_key(&ty));
    has_small_state(function, false)
        && (matches!(function.name(), "count" | "sum" | "avg") || arguments.iter().all(is_own_key))
}

/// `None` for `count`, `min`, `max` and exact totals, and for a call with `DISTINCT` or `ORDER BY`.
pub fn moving_frames(call: &AggregateFunctionExpr, arguments: Vec<DataType>) -> Option<Box<dyn MovingFrames>> {
    let function = match call.fun().name() {
        _ if call.is_distinct() || !call.order_bys().is_empty() => return None,
        name @ ("sum" | "avg") if arguments == [DataType::Float64] => &moments::total_of_doubles(name == "avg"),
        _ => call.fun().inner().downcast_ref::<Aggregate>()?,
    };
    Some(function.moving(arguments, call.field().data_type().clone()))
}

/// Whether its result does not depend on the order of its rows, by the name and argument types that it has in a plan.
///
/// To say no wrongly costs a write to the store. To say yes wrongly may cost an answer.
pub fn is_repeatable_aggregate(name: &str, arguments: &[DataType]) -> bool {
    let ours = FUNCTIONS.get(name).and_then(|function| function.inner().downcast_ref::<Aggregate>());
    let repeatable = match name {
        "count" => Repeatable::Always,
        "min" | "max" | "sum" | "avg" => Repeatable::IfPlain,
        _ => ours.map_or(Repeatable::Never, |function| function.repeatable),
    };
    let is_plain = |data_type: &DataType| !data_type.is_floating() && !data_type.is_nested();
    repeatable == Repeatable::Always || (repeatable == Repeatable::IfPlain && arguments.iter().all(is_plain))
}
