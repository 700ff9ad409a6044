//! DataFusion's two interfaces to an aggregate's states: for one group, and for many.
//!
//! A partial aggregate that finds few repeats gives up, and hands on each row as a group of its own. To serialize a state for
//! each would cost several times as much as to aggregate it. So the row's arguments travel beside the column of states:
//!
//! ```text
//! state      arguments
//! some bytes NULL        a group's state
//! no bytes   a row's     that row, which the reader adds
//! NULL       any         nothing, as for a row that fails the FILTER
//! ```

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, LargeBinaryArray, new_null_array};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use arrow::compute::filter;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};

use super::function::Setup;
use super::state::Groups;

#[derive(Debug)]
pub struct OneGroup(ManyGroups);

impl OneGroup {
    pub fn new(setup: &Arc<Setup>) -> Self {
        let mut one = ManyGroups::new(Arc::clone(setup));
        one.groups.grow_to(1);
        Self(one)
    }
}

impl Accumulator for OneGroup {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        // A window calls it for each row, with the whole frame.
        holdfast_interrupt::check();
        self.0.groups.add(arguments, &vec![0; arguments[0].len()])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(states, &vec![0; states[0].len()], 1)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let columns = self.0.without_rows(self.0.groups.states(1)?);
        columns.iter().map(|column| ScalarValue::try_from_array(column, 0)).collect()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.0.groups.results(1)?, 0)
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}

#[derive(Debug)]
pub struct ManyGroups {
    setup: Arc<Setup>,
    groups: Box<dyn Groups>,
}

impl ManyGroups {
    pub fn new(setup: Arc<Setup>) -> Self {
        Self { groups: setup.groups(), setup }
    }

    fn emit(&mut self, emit_to: EmitTo, emit: fn(&dyn Groups, usize) -> Result<ArrayRef>) -> Result<ArrayRef> {
        let count = match emit_to {
            EmitTo::All => self.groups.count(),
            EmitTo::First(count) => count,
        };
        let emitted = emit(self.groups.as_ref(), count)?;
        self.groups.remove_first(count);
        Ok(emitted)
    }

    /// All the columns of these states.
    fn without_rows(&self, states: ArrayRef) -> Vec<ArrayRef> {
        let count = states.len();
        std::iter::once(states).chain(self.setup.passed.iter().map(|ty| new_null_array(ty, count))).collect()
    }
}

impl GroupsAccumulator for ManyGroups {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        groups: &[usize],
        wanted: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        self.groups.grow_to(count);
        let Some(wanted) = wanted else { return self.groups.add(arguments, groups) };
        let arguments: Vec<_> = arguments.iter().map(|values| filter(values, wanted)).collect::<Result<_, _>>()?;
        let groups: Vec<_> = groups.iter().zip(wanted).filter(|(_, is)| *is == Some(true)).map(|(it, _)| *it).collect();
        self.groups.add(&arguments, &groups)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.groups.grow_to(count);
        let Some(bytes) = states[0].as_binary_opt::<i64>().filter(|_| states.len() > 1) else {
            return self.groups.merge(&states[0], groups);
        };
        // Runs of states and of rows are taken in their order, so that a group's lists stay parallel.
        let (is_state, mut start) = (|row| bytes.value_length(row) > 0, 0);
        while start < groups.len() {
            let are_states = is_state(start);
            let length = (start..groups.len()).take_while(|row| is_state(*row) == are_states).count();
            let (run, groups) = (states[0].slice(start, length), &groups[start..start + length]);
            if are_states {
                self.groups.merge(&run, groups)?;
            } else {
                let arguments = Vec::from_iter(states[1..].iter().map(|column| column.slice(start, length)));
                let wanted = run.nulls().map(|wanted| BooleanArray::from(wanted.inner().clone()));
                self.update_batch(&arguments, groups, wanted.as_ref(), count)?;
            }
            start += length;
        }
        Ok(())
    }

    fn convert_to_state(&self, arguments: &[ArrayRef], wanted: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let rows = arguments[0].len();
        if self.setup.passed.is_empty() {
            let mut each = Self::new(Arc::clone(&self.setup));
            each.update_batch(arguments, &Vec::from_iter(0..rows), wanted, rows)?;
            return each.state(EmitTo::All);
        }
        let wanted = wanted.and_then(|it| NullBuffer::union(Some(&it.values().clone().into()), it.nulls()));
        let marks = LargeBinaryArray::try_new(OffsetBuffer::new_zeroed(rows), Buffer::default(), wanted)?;
        Ok([&[Arc::new(marks) as ArrayRef], arguments].concat())
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        self.emit(emit_to, |groups, count| groups.states(count)).map(|states| self.without_rows(states))
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        self.emit(emit_to, |groups, count| groups.results(count))
    }

    fn size(&self) -> usize {
        self.groups.bytes()
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int64Array, RecordBatch, StringViewArray};
    use arrow::compute::concat_batches;
    use arrow::datatypes::Schema;
    use datafusion::physical_expr::PhysicalSortExpr;
    use datafusion::physical_expr::aggregate::AggregateExprBuilder;
    use datafusion::physical_expr::expressions::col;
    use itertools::Itertools;
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::aggregate::function;

    #[test]
    fn any_mix_of_states_and_rows_gives_what_the_rows_give() {
        const ROWS: usize = 120;
        const GROUPS: usize = 9;
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let calls: [(_, &[_], &[_]); 6] = [
            ("max_by", &["text", "number"], &[]),
            ("histogram", &["text"], &[]),
            ("array_agg", &["text"], &[]),
            ("array_agg", &["text"], &["number"]),
            ("map_agg", &["number", "text"], &[]),
            ("approx_distinct", &["number"], &["text"]),
        ];
        for (name, arguments, order) in calls.repeat(30) {
            let mut numbers = || (0..ROWS).map(|_| random.random_range(0..16_usize).checked_sub(1)).collect_vec();
            let text = StringViewArray::from_iter(numbers().into_iter().map(|length| Some("é".repeat(length?))));
            let number = Int64Array::from_iter(numbers().into_iter().map(|number| Some(number? as i64)));
            let wanted = BooleanArray::from_iter(numbers().into_iter().map(|number| Some(number? > 3)));
            let wanted = random.random_bool(0.5).then_some(wanted);
            let rows =
                RecordBatch::try_from_iter([("text", Arc::new(text) as _), ("number", Arc::new(number) as _)]).unwrap();
            let column = |name: &&str| col(name, &rows.schema()).unwrap();
            let call = AggregateExprBuilder::new(function(name), arguments.iter().map(column).collect())
                .order_by(order.iter().map(column).map(PhysicalSortExpr::new_default).collect());
            let call = call.schema(rows.schema()).alias(name).build().unwrap();
            let inputs =
                arguments.iter().chain(&order[..call.order_bys().len()]).map(|name| rows[name].clone()).collect_vec();
            let groups = (0..ROWS).map(|_| random.random_range(0..GROUPS)).collect_vec();
            let [mut direct, mut partial, mut last] = [(); 3].map(|()| call.create_groups_accumulator().unwrap());
            direct.update_batch(&inputs, &groups, wanted.as_ref(), GROUPS).unwrap();

            let schema = Arc::new(Schema::new(call.state_fields().unwrap()));
            let part = |start| {
                let inputs = inputs.iter().map(|column| column.slice(start, 3)).collect_vec();
                let wanted = wanted.as_ref().map(|wanted| wanted.slice(start, 3));
                let states = match random.random() {
                    true => partial.convert_to_state(&inputs, wanted.as_ref()),
                    false => partial
                        .update_batch(&inputs, &[0, 1, 2], wanted.as_ref(), 3)
                        .and_then(|()| partial.state(EmitTo::All)),
                };
                RecordBatch::try_new(schema.clone(), states.unwrap()).unwrap()
            };
            let states = concat_batches(&schema, &(0..ROWS).step_by(3).map(part).collect_vec()).unwrap();
            last.merge_batch(states.columns(), &groups, GROUPS).unwrap();
            assert_eq!(&last.evaluate(EmitTo::All).unwrap(), &direct.evaluate(EmitTo::All).unwrap(), "{name}");
        }
    }
}
