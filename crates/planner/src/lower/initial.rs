//! Gets DataFusion's physical plan before it has been made fit to run.
//!
//! For one partition and without DataFusion's rules, a plan has no exchanges and leans on no order or partitioning,
//! so it can be cut anywhere.

use std::collections::HashMap;
use std::fmt;
use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_datafusion_err, internal_err};
use datafusion::config::ConfigOptions;
use datafusion::execution::{SendableRecordBatchStream, SessionState, SessionStateBuilder, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use holdfast_plan::files::MostListedFiles;
use holdfast_plan::template::{Exec, Expr};

use super::projections::PushDownProjections;

pub async fn plan(logical: &LogicalPlan, most: MostListedFiles) -> Result<Exec> {
    let opaque = DefaultPhysicalPlanner::default().create_physical_plan(logical, &*state(most)).await?;
    let opaque =
        opaque.downcast_ref::<OpaqueExec>().ok_or_else(|| internal_datafusion_err!("the plan is not concealed"))?;
    Ok(Arc::clone(&opaque.0))
}

/// `now()` has been folded into a literal by now, so one state serves all queries with the same limit.
fn state(most: MostListedFiles) -> Arc<SessionState> {
    static STATES: LazyLock<Mutex<HashMap<MostListedFiles, Arc<SessionState>>>> = LazyLock::new(Mutex::default);
    let new = || {
        let session = holdfast_functions::session();
        let state = SessionStateBuilder::new_from_existing(session.clone())
            .with_config(session.config().clone().with_target_partitions(1).with_extension(Arc::new(most)))
            .with_physical_optimizer_rules(vec![Arc::new(PushDownProjections), Arc::new(Conceal)]);
        Arc::new(state.build())
    };
    STATES.lock().unwrap_or_else(PoisonError::into_inner).entry(most).or_insert_with(new).clone()
}

/// DataFusion's planner ends by checking that windows have their sorts, and so on. Those are added in each task, so
/// the plan is hidden from the check inside a leaf.
#[derive(Debug)]
struct Conceal;

impl PhysicalOptimizerRule for Conceal {
    fn optimize(&self, plan: Exec, _: &ConfigOptions) -> Result<Exec> {
        Ok(Arc::new(OpaqueExec(plan)))
    }

    fn name(&self) -> &str {
        "Conceal"
    }

    fn schema_check(&self) -> bool {
        false
    }
}

#[derive(Debug)]
struct OpaqueExec(Exec);

impl DisplayAs for OpaqueExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for OpaqueExec {
    fn name(&self) -> &str {
        "OpaqueExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.0.properties()
    }

    fn children(&self) -> Vec<&Exec> {
        Vec::new()
    }

    fn apply_expressions(&self, _: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Exec>) -> Result<Exec> {
        Ok(self)
    }

    fn execute(&self, _: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        internal_err!("an opaque plan is only for lowering")
    }
}
