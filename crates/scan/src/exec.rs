//! The scan operator of a task.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{DynamicFilterTracking, PhysicalExpr, split_conjunction};
use datafusion::physical_plan::coop::make_cooperative;
use datafusion::physical_plan::filter::batch_filter;
use datafusion::physical_plan::filter_pushdown::{
    ChildPushdownResult, FilterPushdownPhase, FilterPushdownPropagation, PushedDown,
};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use holdfast_functions::failure::{Fallibility, physical_fallibility};
use holdfast_plan::scan::{ColumnEstimate, ScanSpec};
use holdfast_plan::split::Split;

use crate::ScanReader;
use crate::head_start::HeadStart;

/// Gives the same rows in the same order each time that it is executed, but for those that a hint lets it drop.
#[derive(Clone, Debug)]
pub struct ScanExec {
    pub(crate) reader: ScanReader,
    pub(crate) spec: Arc<ScanSpec>,
    pub(crate) splits: Arc<[Split]>,
    /// Over the spec's columns. No row that fails one is given.
    pub(crate) filters: Vec<Arc<dyn PhysicalExpr>>,
    /// For each of the filters, whether some row may make it fail.
    pub(crate) may_fail: Vec<bool>,
    /// Over the spec's columns. An operator above will discard the rows that fail one, so the scan may do so first.
    pub(crate) hints: Vec<Arc<dyn PhysicalExpr>>,
    /// How many of the filters, at the end, are not the spec's own.
    pub(crate) added_filters: usize,
    /// A guess at the share of rows that pass those, if there is one for each.
    pub(crate) known_share: Option<f64>,
    /// Whether its batches may have [encoded columns](holdfast_columns).
    pub(crate) may_encode: bool,
    pub(crate) metrics: ExecutionPlanMetricsSet,
    pub(crate) head_start: HeadStart,
    pub(crate) properties: Arc<PlanProperties>,
}

impl ScanExec {
    pub(crate) fn new(
        reader: ScanReader,
        spec: ScanSpec,
        splits: Vec<Split>,
        filters: Vec<Arc<dyn PhysicalExpr>>,
    ) -> Self {
        let (properties, metrics) = (spec.properties(), ExecutionPlanMetricsSet::new());
        let (hints, head_start) = Default::default();
        Self {
            reader,
            spec: Arc::new(spec),
            splits: splits.into(),
            may_fail: filters.iter().map(may_fail).collect(),
            filters,
            hints,
            added_filters: 0,
            known_share: Some(1.),
            may_encode: false,
            metrics,
            head_start,
            properties,
        }
    }

    pub fn table(&self) -> &str {
        self.spec.table()
    }

    /// The same scan, for a reader that takes [encoded columns](holdfast_columns).
    pub fn encoded(&self) -> Self {
        Self { may_encode: true, ..self.clone() }
    }

    /// Begins to fetch at once what the scan would read as it stands, though filters may yet be added to it.
    pub fn with_head_start(self) -> Self {
        Self { head_start: HeadStart::of(&self), ..self }
    }

    /// Adds a filter over the scan's output, which is applied to every row.
    pub fn with_filter(self, filter: Arc<dyn PhysicalExpr>) -> Result<Self> {
        Self { known_share: None, ..self }.with_conjuncts(filter, may_fail)
    }

    /// Likewise for a test of a join's key, which must never fail. `share` is a guess at how many rows pass.
    pub fn with_runtime_filter(self, filter: Arc<dyn PhysicalExpr>, share: f64) -> Result<Self> {
        Self { known_share: self.known_share.map(|known| known * share), ..self }.with_conjuncts(filter, |_| false)
    }

    fn with_conjuncts(
        mut self,
        filter: Arc<dyn PhysicalExpr>,
        may_fail: fn(&Arc<dyn PhysicalExpr>) -> bool,
    ) -> Result<Self> {
        for conjunct in split_conjunction(&self.over_columns_read(filter)?) {
            self.added_filters += 1;
            self.filters.push(conjunct.clone());
            self.may_fail.push(may_fail(conjunct));
        }
        Ok(self)
    }

    /// Adds a filter over the scan's output that rules out row groups and, if it is dynamic and that pays, rows.
    pub fn with_hint(mut self, hint: Arc<dyn PhysicalExpr>) -> Result<Self> {
        self.hints.push(self.over_columns_read(hint)?);
        Ok(self)
    }

    /// Of a column of the scan's output.
    pub fn estimate(&self, column: usize) -> ColumnEstimate {
        self.spec.estimates[self.spec.output[column]]
    }

    pub fn spec(&self) -> &ScanSpec {
        &self.spec
    }

    pub fn splits(&self) -> &[Split] {
        &self.splits
    }

    /// Makes the scan's output of rows that have all the spec's columns.
    pub fn filter_and_project(&self, rows: RecordBatch) -> Result<RecordBatch> {
        let passing = self.filters.iter().try_fold(rows, |rows, filter| batch_filter(&rows, filter))?;
        Ok(passing.project(&self.spec.output)?)
    }

    fn over_columns_read(&self, expr: Arc<dyn PhysicalExpr>) -> Result<Arc<dyn PhysicalExpr>> {
        let remap = |node: Arc<dyn PhysicalExpr>| {
            let Some(column) = node.downcast_ref::<Column>() else { return Ok(Transformed::no(node)) };
            let position = self.spec.output[column.index()];
            Ok(Transformed::yes(Arc::new(Column::new(self.spec.columns[position].field.name(), position)) as _))
        };
        expr.transform_up(remap).data()
    }
}

fn may_fail(filter: &Arc<dyn PhysicalExpr>) -> bool {
    physical_fallibility(filter.as_ref()) != Fallibility::Never
}

/// Whether it changes as a join or a top-k in the same task learns more.
pub fn is_dynamic(filter: &Arc<dyn PhysicalExpr>) -> bool {
    DynamicFilterTracking::classify(filter).contains_dynamic_filter()
}

impl DisplayAs for ScanExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ScanExec: ")?;
        self.spec.describe(&self.filters, format_args!("files={}", self.splits.len()), f)
    }
}

impl ExecutionPlan for ScanExec {
    fn name(&self) -> &str {
        "ScanExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        let mut recursion = TreeNodeRecursion::Continue;
        for expr in self.filters.iter().chain(&self.hints) {
            recursion = recursion.visit_sibling(|| visit(expr))?;
        }
        Ok(recursion)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn handle_child_pushdown_result(
        &self,
        _: FilterPushdownPhase,
        offered: ChildPushdownResult,
        _: &ConfigOptions,
    ) -> Result<FilterPushdownPropagation<Arc<dyn ExecutionPlan>>> {
        let verdicts = vec![PushedDown::No; offered.parent_filters.len()];
        let mut hints = offered.parent_filters.into_iter().map(|offer| offer.filter).filter(is_dynamic);
        let hinted = hints.try_fold(self.clone(), Self::with_hint)?;
        Ok(FilterPushdownPropagation::with_parent_pushdown_result(verdicts).with_updated_node(Arc::new(hinted) as _))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = self.read(context.session_config().batch_size());
        Ok(make_cooperative(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches))))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }
}
