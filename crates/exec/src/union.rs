//! UNION ALL in one partition.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::template::{Exec, Expr};

use super::batches::{Batches, conform, plain_properties};
use super::encoded::{self, Form};

/// Runs its inputs one after another. DataFusion's union makes a partition of each.
#[derive(Debug)]
pub struct ConcatExec {
    inputs: Vec<Exec>,
    properties: Arc<PlanProperties>,
}

impl ConcatExec {
    pub fn new(schema: SchemaRef, inputs: Vec<Exec>) -> Self {
        Self { inputs, properties: plain_properties(schema) }
    }

    pub fn run(&self, context: Arc<TaskContext>, form: Form) -> Batches {
        let schema = self.schema();
        let run = move |input: Exec| {
            let (schema, own) = (Arc::clone(&schema), input.schema());
            let are_alike = own.fields().iter().zip(schema.fields()).all(|(a, b)| a.data_type() == b.data_type());
            if form == Form::Encoded && are_alike {
                return encoded::execute(&input, Arc::clone(&context), form);
            }
            Ok(input.execute(0, Arc::clone(&context))?.map(move |batch| conform(batch?, &schema)).boxed())
        };
        stream::iter(self.inputs.clone()).map(run).try_flatten().boxed()
    }
}

impl DisplayAs for ConcatExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for ConcatExec {
    fn name(&self) -> &str {
        "ConcatExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Exec> {
        self.inputs.iter().collect()
    }

    fn apply_expressions(&self, _: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, inputs: Vec<Exec>) -> Result<Exec> {
        Ok(Arc::new(Self { inputs, properties: Arc::clone(&self.properties) }))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), self.run(context, Form::Plain))))
    }
}
