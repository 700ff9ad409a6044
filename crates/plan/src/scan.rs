//! A scan as a coordinator plans it: a description, which only a worker's `ScanReader` can run.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Statistics, internal_datafusion_err, internal_err};
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_expr_common::physical_expr::fmt_sql;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use datafusion_proto::physical_plan::from_proto::parse_physical_expr;
use datafusion_proto::physical_plan::to_proto::serialize_physical_expr;
use datafusion_proto::protobuf::PhysicalExprNode;
use holdfast_functions::Codec;
use holdfast_tables::clustering::Clustering;
use holdfast_tables::overwrites::StoreClock;
use holdfast_tables::schema::{TableColumn, schema_of};
use holdfast_tables::schema_check::SchemaCheck;
use prost::Message;
use serde::{Deserialize, Serialize};

use crate::files::Files;

/// What to read from each split of a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScanSpec {
    table: String,
    /// Those that are read, for the output or for a filter.
    pub columns: Arc<[TableColumn]>,
    /// For each of the columns.
    pub estimates: Vec<ColumnEstimate>,
    /// For each of the columns: how many scans of the query read it, this one included.
    pub readers: Vec<u8>,
    /// Positions in `columns`.
    pub output: Vec<usize>,
    /// Encoded expressions over `columns`. A row must pass them all.
    filters: Vec<Vec<u8>>,
    /// Encoded likewise. If present, files in whose rows these are all equal may be given as summary rows.
    summary_keys: Option<Vec<Vec<u8>>>,
    /// Present if the coordinator has not seen the files' footers, and so has not checked them itself.
    pub schema_check: Option<Arc<SchemaCheck>>,
    /// For an Iceberg table, whose files have no pinned version.
    pub store_clock: Option<StoreClock>,
    /// Whether the bounds in footers and manifests may be wrong.
    pub ignores_statistics: bool,
}

/// Guesses about a column over its whole table, which only choose how to fetch it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnEstimate {
    pub distinct: f64,
    /// Its least value and its greatest.
    pub ends: Option<(f64, f64)>,
}

impl ScanSpec {
    pub fn new(
        table: &str,
        columns: Vec<TableColumn>,
        estimates: Vec<ColumnEstimate>,
        output: Vec<usize>,
        filters: &[Arc<dyn PhysicalExpr>],
    ) -> Result<Self> {
        Ok(Self {
            table: table.to_owned(),
            readers: vec![1; columns.len()],
            columns: columns.into(),
            estimates,
            output,
            filters: encode(filters)?,
            summary_keys: None,
            schema_check: None,
            store_clock: None,
            ignores_statistics: false,
        })
    }

    pub fn with_summary_keys(self, keys: Option<&[Arc<dyn PhysicalExpr>]>) -> Result<Self> {
        Ok(Self { summary_keys: keys.map(encode).transpose()?, ..self })
    }

    pub fn with_filters(self, filters: &[Arc<dyn PhysicalExpr>]) -> Result<Self> {
        Ok(Self { filters: encode(filters)?, ..self })
    }

    /// The same spec with one more filter, which comes last.
    pub fn and_filter(mut self, filter: Arc<dyn PhysicalExpr>) -> Result<Self> {
        self.filters.extend(encode(&[filter])?);
        Ok(self)
    }

    #[must_use]
    pub fn without_last_filter(mut self) -> Self {
        self.filters.pop();
        self
    }

    /// Of the columns that filters read.
    pub fn read_schema(&self) -> SchemaRef {
        schema_of(self.columns.iter())
    }

    /// The same spec without what cannot change the rows of any split.
    #[must_use]
    pub fn without_advice(&self) -> Self {
        Self { estimates: Vec::new(), readers: Vec::new(), summary_keys: None, store_clock: None, ..self.clone() }
    }

    pub fn table(&self) -> &str {
        &self.table
    }

    pub fn has_filters(&self) -> bool {
        !self.filters.is_empty()
    }

    /// Of the rows that the scan gives.
    pub fn schema(&self) -> SchemaRef {
        schema_of(self.output.iter().map(|&column| &self.columns[column]))
    }

    pub fn decode_filters(&self, context: &TaskContext) -> Result<Vec<Arc<dyn PhysicalExpr>>> {
        self.decode(&self.filters, context)
    }

    pub fn decode_summary_keys(&self, context: &TaskContext) -> Result<Option<Vec<Arc<dyn PhysicalExpr>>>> {
        self.summary_keys.as_ref().map(|keys| self.decode(keys, context)).transpose()
    }

    fn decode(&self, encoded: &[Vec<u8>], context: &TaskContext) -> Result<Vec<Arc<dyn PhysicalExpr>>> {
        let schema = self.read_schema();
        let decode = |bytes: &Vec<u8>| {
            let node =
                PhysicalExprNode::decode(bytes.as_slice()).map_err(|error| internal_datafusion_err!("{error}"))?;
            parse_physical_expr(&node, context, &schema, &Codec)
        };
        encoded.iter().map(decode).collect()
    }

    pub fn properties(&self) -> Arc<PlanProperties> {
        let (nothing_known, one) = (EquivalenceProperties::new(self.schema()), Partitioning::UnknownPartitioning(1));
        Arc::new(PlanProperties::new(nothing_known, one, EmissionType::Incremental, Boundedness::Bounded))
    }

    pub fn describe(
        &self,
        filters: &[Arc<dyn PhysicalExpr>],
        files: impl fmt::Display,
        f: &mut fmt::Formatter<'_>,
    ) -> fmt::Result {
        let names: Vec<_> = self.output.iter().map(|&column| self.columns[column].field.name().as_str()).collect();
        write!(f, "table={}, columns=[{}]", self.table, names.join(", "))?;
        if !filters.is_empty() {
            let filters: Vec<_> = filters.iter().map(|filter| fmt_sql(filter.as_ref()).to_string()).collect();
            write!(f, ", filters=[{}]", filters.join(", "))?;
        }
        write!(f, ", {files}")
    }
}

fn encode(exprs: &[Arc<dyn PhysicalExpr>]) -> Result<Vec<Vec<u8>>> {
    exprs.iter().map(|expr| Ok(serialize_physical_expr(expr, &Codec)?.encode_to_vec())).collect()
}

/// What is known of a scan before it runs.
#[derive(Debug)]
pub struct ScanFacts {
    /// Estimates, of the rows that it gives.
    pub statistics: Arc<Statistics>,
    /// For each column that it gives, if the rows lie roughly in its order. These are certain if the files are
    /// listed, and otherwise describe a sample.
    pub clusterings: Vec<Option<Clustering>>,
    /// How many of the table's columns it reads, from 0 to 1.
    pub share_of_columns: f32,
}

/// The leaf that stands for a whole table in a plan that is yet to be cut into stages.
#[derive(Debug)]
pub struct TableScanExec {
    spec: ScanSpec,
    filters: Vec<Arc<dyn PhysicalExpr>>,
    files: Files,
    facts: ScanFacts,
    properties: Arc<PlanProperties>,
}

impl TableScanExec {
    pub fn new(spec: ScanSpec, filters: Vec<Arc<dyn PhysicalExpr>>, files: Files, facts: ScanFacts) -> Self {
        Self { properties: spec.properties(), spec, filters, files, facts }
    }

    pub fn spec(&self) -> &ScanSpec {
        &self.spec
    }

    pub fn facts(&self) -> &ScanFacts {
        &self.facts
    }

    pub fn files(&self) -> &Files {
        &self.files
    }
}

impl DisplayAs for TableScanExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TableScanExec: ")?;
        self.spec.describe(&self.filters, &self.files, f)
    }
}

impl ExecutionPlan for TableScanExec {
    fn name(&self) -> &str {
        "TableScanExec"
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
        for filter in &self.filters {
            recursion = recursion.visit_sibling(|| visit(filter))?;
        }
        Ok(recursion)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(&self, _: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        internal_err!("the scan of {} was not bound to a reader", self.spec.table)
    }

    fn statistics_from_inputs(&self, _: &[Arc<Statistics>], _: &StatisticsArgs) -> Result<Arc<Statistics>> {
        Ok(self.facts.statistics.clone())
    }
}
