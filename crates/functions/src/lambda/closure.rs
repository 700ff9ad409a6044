//! A lambda's body as a function of nothing but its inputs: its parameters, and then the values that it captures.

use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::encoding::EncodedExpr;
use crate::kernel::{check_size, total_bytes};
use crate::session;

const MAX_SHOWN_CHARS: usize = 200;

#[derive(Clone, Serialize, Deserialize)]
pub struct Closure {
    body: EncodedExpr,
    capture_count: usize,
    is_volatile: bool,
    text: String,
    /// A column does not know its type, so the body is compiled when the first values arrive.
    #[serde(skip)]
    compiled: OnceLock<(SchemaRef, Arc<dyn PhysicalExpr>)>,
}

impl Closure {
    /// Also gives the expressions whose values it captures.
    pub fn close(parameters: &[String], body: Expr) -> Result<(Self, Vec<Expr>)> {
        let mut captures: Vec<Expr> = Vec::new();
        let body = body.transform_down(|expr| {
            let own = match &expr {
                Expr::LambdaVariable(variable) => parameters.iter().position(|name| *name == variable.name),
                Expr::Column(_) | Expr::OuterReferenceColumn(..) => None,
                Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::ScalarSubquery(_) => None,
                _ => return Ok(Transformed::no(expr)),
            };
            let position = own.unwrap_or_else(|| {
                let known = captures.iter().position(|capture| *capture == expr);
                captures.extend(known.is_none().then_some(expr));
                parameters.len() + known.unwrap_or(captures.len() - 1)
            });
            Ok(Transformed::new(Expr::Column(Column::from_name(input_name(position))), true, TreeNodeRecursion::Jump))
        })?;
        let body = body.data;
        let text = format!("({}) -> {body}", (0..parameters.len()).map(input_name).join(", "));
        let closure = Self {
            capture_count: captures.len(),
            is_volatile: body.is_volatile(),
            text: text.chars().take(MAX_SHOWN_CHARS).collect(),
            body: EncodedExpr::encode(body)?,
            compiled: OnceLock::new(),
        };
        Ok((closure, captures))
    }

    pub fn body(&self) -> Result<Expr> {
        self.body.decode()
    }

    pub fn encoded_bytes(&self) -> usize {
        self.body.bytes()
    }

    pub fn capture_count(&self) -> usize {
        self.capture_count
    }

    pub fn is_volatile(&self) -> bool {
        self.is_volatile
    }

    /// Each input has `rows` rows.
    pub fn evaluate(&self, inputs: Vec<ArrayRef>, rows: usize) -> Result<ArrayRef> {
        holdfast_interrupt::check();
        let fits = |schema: &Schema| schema.fields().iter().zip(&inputs).all(|(a, b)| a.data_type() == b.data_type());
        let (schema, body) = match self.compiled.get() {
            Some(compiled) if fits(&compiled.0) => compiled,
            // The optimizer has tried it on a NULL without a type.
            Some(_) => &self.compile(&inputs)?,
            None => self.compile(&inputs).map(|compiled| self.compiled.get_or_init(|| compiled))?,
        };
        if rows == 0 {
            return Ok(arrow::array::new_empty_array(&body.data_type(schema)?));
        }
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let value = body.evaluate(&RecordBatch::try_new_with_options(Arc::clone(schema), inputs, &options)?)?;
        if let datafusion::logical_expr::ColumnarValue::Scalar(constant) = &value {
            check_size(total_bytes(&constant.to_array()?).saturating_mul(rows))?;
        }
        value.into_array(rows)
    }

    fn compile(&self, inputs: &[ArrayRef]) -> Result<(SchemaRef, Arc<dyn PhysicalExpr>)> {
        let field =
            |(position, input): (usize, &ArrayRef)| Field::new(input_name(position), input.data_type().clone(), true);
        let schema = Arc::new(DFSchema::try_from(Schema::new(inputs.iter().enumerate().map(field).collect_vec()))?);
        let body = self.body()?;
        let simplifier = ExprSimplifier::new(SimplifyContext::builder().with_schema(Arc::clone(&schema)).build());
        // A constant that cannot be folded must fail only when a row meets it.
        let body = simplifier.simplify(body.clone()).unwrap_or(body);
        let planning = PhysicalPlanningContext::default();
        Ok((Arc::clone(schema.inner()), create_physical_expr(&body, &schema, session().execution_props(), &planning)?))
    }
}

fn input_name(position: usize) -> String {
    format!("${position}")
}

/// DataFusion tells some expressions apart by their text, so a digest stands for what the text leaves out.
impl fmt::Display for Closure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut digest = DefaultHasher::new();
        self.hash(&mut digest);
        write!(f, "{} /* {:x} */", self.text, digest.finish())
    }
}

impl fmt::Debug for Closure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl PartialEq for Closure {
    fn eq(&self, other: &Self) -> bool {
        self.body == other.body
    }
}

impl Eq for Closure {}

impl Hash for Closure {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.body.hash(state);
    }
}
