//! Our own way to run one of DataFusion's operators, in its place in a plan.

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::metrics::MetricsSet;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildrenPropertiesMode, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, ReplaceChildrenOptions,
};
use futures::StreamExt;
use holdfast_plan::template::{Exec, Expr};

use super::batches::Batches;
use super::encoded::{self, Form};
use super::union::ConcatExec;

/// Gives the operator's rows, in any order that it promises.
pub type Run = Arc<dyn Fn(&Exec, Arc<TaskContext>) -> Result<Batches> + Send + Sync>;

/// The same, for an operator that can give encoded batches to a reader that takes them.
pub type RunInForm = Arc<dyn Fn(&Exec, Arc<TaskContext>, Form) -> Result<Batches> + Send + Sync>;

/// How we would run an operator, if we can do so faster.
pub type Offer = fn(&Exec) -> Option<Run>;

/// Replaces each of the plan's operators for which there is an offer.
pub fn take_over(plan: Exec, offers: &[Offer]) -> Result<Exec> {
    take_over_in_any_form(plan, |operator| offers.iter().find_map(|offer| offer(operator)).map(always_plain))
}

pub fn take_over_in_any_form(plan: Exec, offer: impl Fn(&Exec) -> Option<RunInForm>) -> Result<Exec> {
    let replace = |original: Exec| {
        Ok(match offer(&original) {
            Some(run) => Transformed::yes(in_any_form(original, run)),
            None => Transformed::no(original),
        })
    };
    plan.transform_up(replace).data()
}

/// Runs this one operator in our own way.
pub fn in_place_of(original: Exec, run: Run) -> Exec {
    in_any_form(original, always_plain(run))
}

fn always_plain(run: Run) -> RunInForm {
    Arc::new(move |original, context, _| run(original, context))
}

/// Like [`in_place_of`], for a way that heeds the form which its reader takes.
pub fn in_any_form(original: Exec, run: RunInForm) -> Exec {
    Arc::new(StandIn { original, run })
}

/// A step of our own over `input`, which keeps its columns.
pub fn over(input: Exec, run: impl Fn(&Exec, Arc<TaskContext>) -> Result<Batches> + Send + Sync + 'static) -> Exec {
    let original = Arc::new(ConcatExec::new(input.schema(), vec![input]));
    in_place_of(original, Arc::new(move |original, context| run(original.children()[0], context)))
}

/// Counts each of the input's batches against the task's turn. DataFusion's own operator for that takes its part before it
/// asks its input, so a few of them above each other would use up every turn, and never reach a leaf.
pub fn yielding(input: Exec) -> Exec {
    around(input, |input, context, form| Ok(encoded::execute(input, context, form)?.then(counted).boxed()))
}

pub async fn counted<T>(batch: T) -> T {
    tokio::task::coop::consume_budget().await;
    batch
}

/// Like [`over`], for a step that passes the input's rows on as they are, so that all that is known of them still holds.
pub fn around(
    input: Exec,
    run: impl Fn(&Exec, Arc<TaskContext>, Form) -> Result<Batches> + Send + Sync + 'static,
) -> Exec {
    let original = Arc::new(CooperativeExec::new(input));
    in_any_form(original, Arc::new(move |original, context, form| run(original.children()[0], context, form)))
}

/// The operator, or the one that it stands in for.
pub fn original(operator: &Exec) -> &Exec {
    operator.downcast_ref::<StandIn>().map_or(operator, |stand_in| original(&stand_in.original))
}

pub fn with_inputs(operator: Exec, inputs: Vec<Exec>) -> Result<Exec> {
    operator.replace_children(inputs, ReplaceChildrenOptions::new(ChildrenPropertiesMode::Recompute))
}

pub struct StandIn {
    original: Exec,
    run: RunInForm,
}

impl StandIn {
    pub fn run(&self, context: Arc<TaskContext>, form: Form) -> Result<Batches> {
        (self.run)(&self.original, context, form)
    }
}

impl fmt::Debug for StandIn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("StandIn").field(&self.original).finish()
    }
}

impl DisplayAs for StandIn {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        self.original.fmt_as(format, f)
    }
}

impl ExecutionPlan for StandIn {
    fn name(&self) -> &str {
        "StandIn"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.original.properties()
    }

    fn children(&self) -> Vec<&Exec> {
        self.original.children()
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.original.apply_expressions(visit)
    }

    fn with_new_children(self: Arc<Self>, inputs: Vec<Exec>) -> Result<Exec> {
        Ok(Arc::new(Self { original: with_inputs(Arc::clone(&self.original), inputs)?, run: Arc::clone(&self.run) }))
    }

    fn reset_state(self: Arc<Self>) -> Result<Exec> {
        Ok(Arc::new(Self { original: Arc::clone(&self.original).reset_state()?, run: Arc::clone(&self.run) }))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), self.run(context, Form::Plain)?)))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        self.original.metrics()
    }
}
