//! DataFusion's two interfaces to an aggregate's states: for one group, and for many.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::compute::filter;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};

use super::function::Setup;
use super::state::Groups;

#[derive(Debug)]
pub struct OneGroup(Box<dyn Groups>);

impl OneGroup {
    pub fn new(setup: &Arc<Setup>) -> Self {
        let mut groups = setup.groups();
        groups.grow_to(1);
        Self(groups)
    }
}

impl Accumulator for OneGroup {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        // A window calls it for each row, with the whole frame.
        holdfast_interrupt::check();
        self.0.add(arguments, &vec![0; arguments[0].len()])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge(&states[0], &vec![0; states[0].len()])
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::try_from_array(&self.0.states(1)?, 0)?])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.0.results(1)?, 0)
    }

    fn size(&self) -> usize {
        self.0.bytes()
    }
}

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
        self.groups.merge(&states[0], groups)
    }

    fn convert_to_state(&self, arguments: &[ArrayRef], wanted: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (mut each, rows) = (Self::new(Arc::clone(&self.setup)), arguments[0].len());
        each.update_batch(arguments, &Vec::from_iter(0..rows), wanted, rows)?;
        each.state(EmitTo::All)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.emit(emit_to, |groups, count| groups.states(count))?])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        self.emit(emit_to, |groups, count| groups.results(count))
    }

    fn size(&self) -> usize {
        self.groups.bytes()
    }
}
