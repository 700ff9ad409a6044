//! Materialized subplans: each is lowered once, and all its mentions read that one node.

use std::sync::Arc;

use datafusion::common::{Result, internal_datafusion_err};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::projection::ProjectionExec;
use holdfast_plan::graph::{Kind, NodeIndex, SkewPlan};
use holdfast_plan::template::Exec;
use holdfast_sql::{SharedPlan, SharedScanExec, Substitute};

use super::columns::columns_of;
use super::operators::{draft, only_renames};
use super::{Draft, Lowering, Position};

pub struct Materialized {
    node: NodeIndex,
    /// Whether the graph lacked that node before.
    is_new: bool,
    operator: Exec,
    /// What mentions call each of its columns.
    columns: Vec<usize>,
}

impl Lowering {
    pub(super) fn materialize(&mut self, shared: &SharedPlan, operator: Exec) -> Result<()> {
        let first = self.nodes.len();
        let mut node = self.lower(&operator, Position::Inner)?;
        if shared.is_barrier() {
            let columns = (0..operator.schema().fields().len()).map(|column| (!shared.is_sealed).then_some(column));
            node = self.add(&operator, Draft::new(Kind::Barrier, vec![node]).copying(columns))?;
            self.nodes[node].is_projection = true;
        }
        let materialized = Materialized { node, is_new: node >= first, operator, columns: shared.columns.clone() };
        self.skew_plans.extend(shared.substitute.and_then(|it| self.skew_plan(it, &materialized)));
        self.materialized.insert(shared.id, materialized);
        Ok(())
    }

    /// `None` if the graph had either plan already, since a node must come before its readers.
    fn skew_plan(&self, Substitute { usual, input, cost }: Substitute, own: &Materialized) -> Option<SkewPlan> {
        let (usual, input) = (self.materialized.get(&usual)?, self.materialized.get(&input)?.node);
        let is_grouped = matches!(self.nodes[usual.node].kind, Kind::Grouped { .. });
        (is_grouped && usual.is_new && own.is_new).then(|| SkewPlan {
            usual: usual.node,
            input,
            nodes: usual.node + 1..=own.node,
            cost,
        })
    }

    pub(super) fn mention(&mut self, mention: &SharedScanExec) -> Result<NodeIndex> {
        let missing = || internal_datafusion_err!("a shared subplan lacks what a mention reads");
        let Materialized { node, operator, columns, .. } = self.materialized.get(&mention.id).ok_or_else(missing)?;
        let (available, schema) = (columns_of(operator), mention.schema());
        let renamed = mention.columns.iter().zip(schema.fields()).map(|(wanted, field)| {
            let position = columns.iter().position(|column| column == wanted).ok_or_else(missing)?;
            Ok((Arc::clone(&available[position].0), field.name().clone()))
        });
        let projection = ProjectionExec::try_new(renamed.collect::<Result<Vec<_>>>()?, Arc::clone(operator))?;
        let (projection, inputs): (Exec, _) = (Arc::new(projection), vec![*node]);
        if self.cut_for_skew.contains(&mention.id) && only_renames(&projection) {
            return Ok(*node);
        }
        self.add(&projection, draft(&projection, inputs)?)
    }
}
