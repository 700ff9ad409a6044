//! The operator that probes a table.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::joins::utils::{ColumnIndex, build_join_schema};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::template::{Exec, Expr};

use super::probe::{Columns, Origin, Prober, Spec};
use super::table::Table;
use crate::batches::{Batches, coalesced, plain_properties};
use crate::encoded::{self, Form};

#[derive(Clone, Debug)]
pub struct ProbeExec {
    input: Exec,
    spec: Arc<Spec>,
    table: Arc<Table>,
    properties: Arc<PlanProperties>,
}

impl ProbeExec {
    /// Does what `join` would, given the table of its input number `build`.
    pub fn new(join: &HashJoinExec, build: usize, table: Arc<Table>, probe_keys: Vec<usize>) -> Self {
        let table_side = [JoinSide::Left, JoinSide::Right][build];
        let origin = |column: &ColumnIndex| match column.side {
            JoinSide::None => Origin::Mark,
            side if side == table_side => Origin::Table(column.index),
            _ => Origin::Probe(column.index),
        };
        let (_, all) = build_join_schema(&join.left().schema(), &join.right().schema(), &join.join_type);
        let origins = match &join.projection {
            Some(kept) => kept.iter().map(|column| origin(&all[*column])).collect(),
            None => all.iter().map(origin).collect(),
        };
        let condition = join.filter().map(|filter| {
            let origins = filter.column_indices().iter().map(origin).collect();
            (Arc::clone(filter.expression()), Columns { schema: Arc::clone(filter.schema()), origins })
        });
        let join_type = if build == 0 { join.join_type } else { join.join_type.swap() };
        let spec =
            Arc::new(Spec { join_type, probe_keys, condition, output: Columns { schema: join.schema(), origins } });
        Self { input: Arc::clone(join.children()[1 - build]), spec, table, properties: plain_properties(join.schema()) }
    }

    /// Whether its table has many rows for some key.
    pub fn has_long_chain(&self) -> bool {
        self.table.has_long_chain()
    }

    pub fn run(&self, context: Arc<TaskContext>, form: Form) -> Result<Batches> {
        use JoinType::{Full, Right, RightAnti, RightMark};
        let needs_input =
            self.table.rows.value.num_rows() > 0 || matches!(self.spec.join_type, Right | Full | RightAnti | RightMark);
        let prober = Prober::new(Arc::clone(&self.spec), Arc::clone(&self.table), &context);
        let input = needs_input.then(|| encoded::execute(&self.input, context, form)).transpose()?;
        let input = input.map(|batches| coalesced(batches, self.input.schema()));
        let batches = stream::try_unfold((prober, input), async |(mut prober, mut input)| {
            Ok(next(&mut prober, &mut input).await?.map(|batch| (batch, (prober, input))))
        });
        Ok(form.of(batches.boxed(), self.schema()))
    }
}

impl DisplayAs for ProbeExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "ProbeExec: {}", self.spec.join_type)
    }
}

impl ExecutionPlan for ProbeExec {
    fn name(&self) -> &str {
        "ProbeExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Exec> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.spec.condition.as_ref().map_or(Ok(TreeNodeRecursion::Continue), |(condition, _)| visit(condition))
    }

    fn with_new_children(self: Arc<Self>, mut inputs: Vec<Exec>) -> Result<Exec> {
        Ok(Arc::new(Self { input: inputs.remove(0), ..Arc::unwrap_or_clone(self) }))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), self.run(context, Form::Plain)?)))
    }
}

async fn next(prober: &mut Prober, input: &mut Option<Batches>) -> Result<Option<RecordBatch>> {
    while let Some(batches) = input {
        if !prober.has_batch() {
            match batches.try_next().await? {
                Some(batch) => prober.start(batch)?,
                None => *input = None,
            }
        } else if let Some(batch) = prober.step()? {
            return Ok(Some(batch));
        } else {
            // A condition may refuse pair after pair, and the task must still be able to stop.
            tokio::task::coop::consume_budget().await;
        }
    }
    prober.finish()
}
