//! `count(DISTINCT ...)` for each group. DataFusion's is columnar only for integers, but its `array_agg(DISTINCT ...)`
//! is for any type.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, BooleanArray, Int64Array};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::cast::as_list_array;
use datafusion::common::{Result, internal_err};
use datafusion::functions_aggregate::array_agg::array_agg_udaf;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};

use super::lists::{elements, spans};

/// An aggregate of its own, and no function of the list, so that it is seen not to depend on the order of rows.
pub fn gathered_count() -> Arc<AggregateUDF> {
    Arc::new(GatheredCount.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct GatheredCount;

impl AggregateUDFImpl for GatheredCount {
    fn name(&self) -> &str {
        "gathered_count"
    }

    fn signature(&self) -> &Signature {
        static ONE: LazyLock<Signature> = LazyLock::new(|| Signature::any(1, Volatility::Immutable));
        &ONE
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Int64)
    }

    fn is_nullable(&self) -> bool {
        false
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        array_agg_udaf().state_fields(args)
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        internal_err!("{} is only for groups", self.name())
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Lengths(array_agg_udaf().create_groups_accumulator(args)?)))
    }
}

/// Of the lists that the accumulator within makes, without their NULLs.
struct Lengths(Box<dyn GroupsAccumulator>);

impl GroupsAccumulator for Lengths {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.0.update_batch(values, groups, filter, group_count)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.0.merge_batch(states, groups, group_count)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        self.0.convert_to_state(values, filter)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        self.0.state(emit_to)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let lists = self.0.evaluate(emit_to)?;
        let lists = as_list_array(&lists)?;
        let values = elements(lists);
        let counts = spans(lists).map(|span| span.filter(|at| values.is_valid(*at)).count() as i64);
        Ok(Arc::new(Int64Array::from_iter_values(counts)))
    }

    /// With room for its buffers to double, and for the lists to be made.
    fn size(&self) -> usize {
        3 * self.0.size()
    }
}
