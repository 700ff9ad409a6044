//! A logical expression as bytes.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::SchemaRef;
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result, TableReference, internal_datafusion_err, internal_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, ScalarUDF};
use datafusion_proto::logical_plan::LogicalExtensionCodec;
use datafusion_proto::logical_plan::from_proto::parse_expr;
use datafusion_proto::logical_plan::to_proto::serialize_expr;
use datafusion_proto::physical_plan::PhysicalExtensionCodec;
use datafusion_proto::protobuf::LogicalExprNode;
use prost::Message;
use serde::{Deserialize, Serialize};

use crate::{Codec, session};

/// Protobuf decoders refuse messages that nest 100 deep, so a deep expression is cut into several.
const DEPTH_PER_MESSAGE: usize = 16;

/// A column whose name is a number stands for that earlier message. The last is the whole.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EncodedExpr(Vec<Vec<u8>>);

impl EncodedExpr {
    pub fn encode(expr: Expr) -> Result<Self> {
        let (mut messages, depth) = (Vec::new(), std::cell::Cell::new(0usize));
        let descend = |expr| {
            depth.set(depth.get() + 1);
            Ok(Transformed::no(expr))
        };
        expr.transform_down_up(descend, |expr| {
            depth.set(depth.get() - 1);
            if !depth.get().is_multiple_of(DEPTH_PER_MESSAGE) {
                return Ok(Transformed::no(expr));
            }
            messages.push(serialize_expr(&expr, &Functions)?.encode_to_vec());
            Ok(Transformed::yes(Expr::Column(Column::from_name((messages.len() - 1).to_string()))))
        })?;
        Ok(Self(messages))
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    pub fn decode(&self) -> Result<Expr> {
        static CONTEXT: LazyLock<TaskContext> = LazyLock::new(|| TaskContext::from(session()));
        let mut parts: Vec<Expr> = Vec::new();
        for message in &self.0 {
            let node =
                LogicalExprNode::decode(message.as_slice()).map_err(|error| internal_datafusion_err!("{error}"))?;
            let part = parse_expr(&node, &CONTEXT, &Functions)?.transform_up(|expr| {
                let earlier = expr.try_as_col().and_then(|column| parts.get_mut(column.name.parse::<usize>().ok()?));
                Ok(earlier.map_or(Transformed::no(expr), |earlier| Transformed::yes(std::mem::take(earlier))))
            })?;
            parts.push(part.data);
        }
        parts.pop().ok_or_else(|| internal_datafusion_err!("a lambda has no body"))
    }
}

/// Knows our kernels. A lambda holds no plan and no table.
#[derive(Debug)]
struct Functions;

impl LogicalExtensionCodec for Functions {
    fn try_encode_udf(&self, function: &ScalarUDF, buffer: &mut Vec<u8>) -> Result<()> {
        Codec.try_encode_udf(function, buffer)
    }

    fn try_decode_udf(&self, name: &str, buffer: &[u8]) -> Result<Arc<ScalarUDF>> {
        Codec.try_decode_udf(name, buffer)
    }

    fn try_encode(&self, _: &Extension, _: &mut Vec<u8>) -> Result<()> {
        internal_err!("a lambda holds a plan")
    }

    fn try_decode(&self, _: &[u8], _: &[LogicalPlan], _: &TaskContext) -> Result<Extension> {
        internal_err!("a lambda holds a plan")
    }

    fn try_encode_table_provider(&self, _: &TableReference, _: Arc<dyn TableProvider>, _: &mut Vec<u8>) -> Result<()> {
        internal_err!("a lambda holds a table")
    }

    fn try_decode_table_provider(
        &self,
        _: &[u8],
        _: &TableReference,
        _: SchemaRef,
        _: &TaskContext,
    ) -> Result<Arc<dyn TableProvider>> {
        internal_err!("a lambda holds a table")
    }
}
