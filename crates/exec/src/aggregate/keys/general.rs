//! DataFusion's own table of groups, which takes keys of any type.

use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{FieldRef, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupClustering;
use holdfast_columns::plain;

use super::Keys;

pub fn general(fields: Vec<FieldRef>) -> Result<Box<dyn GroupValues>> {
    new_group_values(Arc::new(Schema::new(fields)), &GroupClustering::None)
}

pub struct General(pub Box<dyn GroupValues>);

impl Keys for General {
    fn intern(&mut self, columns: &[ArrayRef], _: usize, groups: &mut Vec<usize>) -> Result<()> {
        self.0.intern(&columns.iter().map(plain).collect::<Result<Vec<_>, _>>()?, groups)
    }

    fn len(&self) -> usize {
        self.0.len()
    }

    fn bytes(&self) -> usize {
        self.0.size()
    }

    fn finish(mut self: Box<Self>) -> Result<Vec<ArrayRef>> {
        self.0.emit(EmitTo::All)
    }
}
