//! DataFusion operators and schemas as bytes.
//!
//! An operator is encoded alone, with a numbered hole for each input, and decoded on top of whatever inputs a task
//! gives it. DataFusion then derives orderings and equivalences from those inputs, so nothing that was true only of
//! the undivided plan can leak into a task.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::physical_planning_context::ScalarSubqueryResults;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};
use datafusion_proto::physical_plan::to_proto::serialize_physical_expr_with_converter;
use datafusion_proto::physical_plan::{
    PhysicalExtensionCodec, PhysicalPlanDecodeContext, PhysicalPlanNodeExt, PhysicalProtoConverterExtension,
};
use datafusion_proto::protobuf::physical_expr_node::ExprType;
use datafusion_proto::protobuf::physical_plan_node::PhysicalPlanType;
use datafusion_proto::protobuf::{
    self, PhysicalExprNode, PhysicalExtensionExprNode, PhysicalExtensionNode, PhysicalPlanNode,
};
use holdfast_functions::Codec;
use prost::Message;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::anonymous;

pub type Exec = Arc<dyn ExecutionPlan>;
pub type Expr = Arc<dyn PhysicalExpr>;

/// Protobuf decoders refuse messages that nest 100 deep, which a sum of 40 columns would. So at every so many levels
/// the rest of an expression becomes a message of its own.
const DEPTH_PER_MESSAGE: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Template(Bytes);

pub struct Encoded {
    pub template: Template,
    /// Every expression that went into the encoding, so that none can escape inspection.
    pub expressions: Vec<Expr>,
    /// The same for operators that differ only in the names of their columns, and the numbers of their subqueries.
    pub fingerprint: u128,
}

impl Template {
    pub fn encode(operator: &Exec) -> Result<Encoded> {
        let holes = Holes { inputs: operator.children().into_iter().cloned().collect(), ..Holes::default() };
        let mut node = PhysicalPlanNode::try_from_physical_plan_with_converter(Arc::clone(operator), &Codec, &holes)?;
        let template = Self(node.encode_to_vec().into());
        if holes.has_subqueries.get() {
            let holes = Holes { inputs: holes.inputs, hides_subqueries: true, ..Holes::default() };
            node = PhysicalPlanNode::try_from_physical_plan_with_converter(Arc::clone(operator), &Codec, &holes)?;
        }
        anonymous::strip_operator(&mut node);
        Ok(Encoded { template, expressions: holes.seen.into_inner(), fingerprint: xxh3_128(&node.encode_to_vec()) })
    }

    /// Whether it is an aggregate that tells its scan which rows can no longer change its result.
    pub fn has_dynamic_filter(&self) -> bool {
        let operator = decode::<PhysicalPlanNode>(&self.0).ok().and_then(|node| node.physical_plan_type);
        matches!(operator, Some(PhysicalPlanType::Aggregate(aggregate)) if aggregate.dynamic_filter.is_some())
    }

    pub fn decode(&self, mut inputs: Vec<Exec>, scalars: ScalarSubqueryResults, context: &TaskContext) -> Result<Exec> {
        let node: PhysicalPlanNode = decode(&self.0)?;
        // The names of an input's columns are not kept, and this operator alone looks for its columns by name.
        if let (Some(PhysicalPlanType::Unnest(unnest)), [input]) = (&node.physical_plan_type, &mut inputs[..])
            && let Some(schema) = &unnest.schema
        {
            *input = renamed(input, schema)?;
        }
        let context = PhysicalPlanDecodeContext::new(context, &Codec).with_scalar_subquery_results(scalars);
        node.try_into_physical_plan_with_context(&context, &Holes { inputs, ..Holes::default() })
    }
}

fn renamed(input: &Exec, wanted: &protobuf::Schema) -> Result<Exec> {
    let schema = input.schema();
    let names = || schema.fields().iter().map(|field| field.name()).zip(wanted.columns.iter().map(|field| &field.name));
    if names().all(|(own, wanted)| own == wanted) {
        return Ok(Arc::clone(input));
    }
    let columns = names().zip(0..).map(|((own, wanted), at)| (Arc::new(Column::new(own, at)) as Expr, wanted.clone()));
    Ok(Arc::new(ProjectionExec::try_new(columns, Arc::clone(input))?))
}

#[derive(Default)]
struct Holes {
    inputs: Vec<Exec>,
    seen: RefCell<Vec<Expr>>,
    /// Within the expression that is being encoded.
    depth: Cell<usize>,
    has_subqueries: Cell<bool>,
    /// Whether to leave out the numbers of scalar subqueries, without which the operator cannot run.
    hides_subqueries: bool,
}

impl PhysicalProtoConverterExtension for Holes {
    fn execution_plan_to_proto(&self, input: &Exec, _: &dyn PhysicalExtensionCodec) -> Result<PhysicalPlanNode> {
        let number = self.inputs.iter().position(|known| Arc::ptr_eq(known, input));
        let number = number.and_then(|number| u8::try_from(number).ok());
        let number = number.ok_or_else(|| internal_datafusion_err!("{} is not an input", input.name()))?;
        let hole = PhysicalExtensionNode { node: vec![number], ..Default::default() };
        Ok(PhysicalPlanNode { physical_plan_type: Some(PhysicalPlanType::Extension(hole)) })
    }

    fn proto_to_execution_plan(&self, hole: &PhysicalPlanNode, _: &PhysicalPlanDecodeContext<'_>) -> Result<Exec> {
        let input = match &hole.physical_plan_type {
            Some(PhysicalPlanType::Extension(hole)) => hole.node.first().and_then(|n| self.inputs.get(usize::from(*n))),
            _ => None,
        };
        input.cloned().ok_or_else(|| internal_datafusion_err!("an operator lacks an input"))
    }

    fn physical_expr_to_proto(&self, expr: &Expr, codec: &dyn PhysicalExtensionCodec) -> Result<PhysicalExprNode> {
        let depth = self.depth.get();
        if depth == 0 {
            self.seen.borrow_mut().push(Arc::clone(expr));
        }
        self.depth.set(depth + 1);
        // Each `min`, `max` and top-k numbers its dynamic filter, so two mentions of one CTE would look different.
        let mut node = PhysicalExprNode { expr_id: None, ..serialize_physical_expr_with_converter(expr, codec, self)? };
        anonymous::strip_expression(&mut node);
        if let Some(ExprType::ScalarSubquery(subquery)) = &mut node.expr_type {
            self.has_subqueries.set(true);
            subquery.index *= u32::from(!self.hides_subqueries);
        }
        self.depth.set(depth);
        if !(depth + 1).is_multiple_of(DEPTH_PER_MESSAGE) {
            return Ok(node);
        }
        let wrapped = PhysicalExtensionExprNode { expr: node.encode_to_vec(), ..Default::default() };
        Ok(PhysicalExprNode { expr_type: Some(ExprType::Extension(wrapped)), ..Default::default() })
    }

    fn proto_to_physical_expr(
        &self,
        expr: &PhysicalExprNode,
        schema: &Schema,
        context: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Expr> {
        match &expr.expr_type {
            Some(ExprType::Extension(wrapped)) => self.proto_to_physical_expr(&decode(&wrapped.expr)?, schema, context),
            Some(ExprType::Column(column)) => {
                let index = column.index as usize;
                Ok(Arc::new(Column::new(schema.fields().get(index).map_or("", |field| field.name()), index)))
            }
            Some(ExprType::DynamicFilter(_)) => {
                // From the other end of the numbers that DataFusion gives out.
                static NEXT: AtomicU64 = AtomicU64::new(u64::MAX);
                let numbered = PhysicalExprNode { expr_id: Some(NEXT.fetch_sub(1, Ordering::Relaxed)), ..expr.clone() };
                self.default_proto_to_physical_expr(&numbered, schema, context)
            }
            _ => self.default_proto_to_physical_expr(expr, schema, context),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedSchema(Bytes);

impl EncodedSchema {
    pub fn encode(schema: &Schema) -> Result<Self> {
        Ok(Self(protobuf::Schema::try_from(schema)?.encode_to_vec().into()))
    }

    pub fn project(&self, column: usize) -> Result<Self> {
        Self::encode(&self.decode()?.project(&[column])?)
    }

    pub fn decode(&self) -> Result<SchemaRef> {
        Ok(Arc::new(Schema::try_from(&decode::<protobuf::Schema>(&self.0)?)?))
    }
}

fn decode<M: Message + Default>(bytes: &[u8]) -> Result<M> {
    M::decode(bytes).map_err(|error| internal_datafusion_err!("{error}"))
}
