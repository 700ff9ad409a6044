//! The top of a view that leaves out what its reader may not see.
//!
//! No filter of the reader's is pushed down through it, since it offers no way to. And only the view's values come up:
//! an array can hold others, beneath its NULLs or beyond its ends, which a function or a page of Arrow would find.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayData, MutableArrayData, RecordBatch, RecordBatchOptions, make_array};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::StreamExt;
use holdfast_plan::template::{Exec, Expr};

use super::batches::plain_properties;

#[derive(Debug)]
pub struct BarrierExec {
    input: Exec,
    properties: Arc<PlanProperties>,
}

impl BarrierExec {
    pub fn new(input: Exec) -> Self {
        Self { properties: plain_properties(input.schema()), input }
    }
}

impl DisplayAs for BarrierExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for BarrierExec {
    fn name(&self) -> &str {
        "BarrierExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Exec> {
        vec![&self.input]
    }

    fn apply_expressions(&self, _: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut inputs: Vec<Exec>) -> Result<Exec> {
        Ok(Arc::new(Self::new(inputs.remove(0))))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = self.input.execute(partition, context)?.map(|batch| {
            let batch = batch?;
            let columns = batch.columns().iter().map(|column| only_values(&column.to_data()).map(make_array));
            let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
            Ok(RecordBatch::try_new_with_options(batch.schema(), columns.collect::<Result<_>>()?, &options)?)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

/// Long strings stay in buffers that they share with others. Nothing reads those but by a row's view.
fn only_values(data: &ArrayData) -> Result<ArrayData> {
    // A slice of bits shares its last byte with the rows that follow.
    if data.nulls().is_none() && data.child_data().is_empty() && *data.data_type() != DataType::Boolean {
        return Ok(data.clone());
    }
    let mut copy = MutableArrayData::new(vec![data], true, data.len());
    let runs = data.nulls().map_or(vec![(0, data.len())], |nulls| nulls.valid_slices().collect());
    for (start, end) in runs {
        copy.try_extend_nulls(start - copy.len())?;
        copy.try_extend(0, start, end)?;
    }
    copy.try_extend_nulls(data.len() - copy.len())?;
    let copy = copy.freeze();
    if copy.child_data().is_empty() {
        return Ok(copy);
    }
    let children = copy.child_data().iter().map(only_values).collect::<Result<_>>()?;
    Ok(copy.into_builder().child_data(children).build()?)
}

#[test]
fn nothing_stays_beneath_a_null_or_beyond_an_end() {
    use datafusion::arrow::array::{AsArray, BooleanArray, ListArray};
    use datafusion::arrow::compute::nullif;
    use datafusion::arrow::datatypes::Int64Type;

    let lists = ListArray::from_iter_primitive::<Int64Type, _, _>([7, 1, 7, 2, 7].map(|it| Some([Some(it)])));
    let is_masked = BooleanArray::from(vec![false, true, false]);
    let only_values = |array: &dyn Array| {
        let masked = nullif(&array.slice(1, 3), &is_masked).unwrap();
        let copy = make_array(only_values(&masked.to_data()).unwrap());
        assert_eq!(&copy, &masked);
        copy
    };
    assert_eq!(only_values(&lists).as_list::<i32>().values().as_primitive::<Int64Type>().values(), &[1, 2]);
    assert_eq!(only_values(lists.values()).as_primitive::<Int64Type>().values(), &[1, 0, 2]);
}
