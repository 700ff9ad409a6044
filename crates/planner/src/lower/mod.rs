//! From DataFusion's plan for one partition to our [`Graph`].

mod columns;
mod distinct_limit;
mod initial;
mod join;
mod listing;
mod operators;
mod projections;
mod readers;
mod repeatable;
mod shared;
mod top_rows;

use std::collections::HashMap;
use std::hash::Hash;
use std::mem::discriminant;
use std::sync::Arc;

use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, internal_datafusion_err, not_impl_datafusion_err, not_impl_err};
use datafusion::physical_expr::scalar_subquery::ScalarSubqueryExpr;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::DisplayFormatType;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::scalar_subquery::ScalarSubqueryExec;
use holdfast_plan::files::MostListedFiles;
use holdfast_plan::graph::{Graph, Kind, Node, NodeIndex, Origin, Shrink, SkewPlan, TopRows};
use holdfast_plan::template::{Encoded, EncodedSchema, Exec, Expr, Template};
use holdfast_protocol::{Column, Optimization, codec};
use holdfast_sql::{Analyzed, Mode};
use itertools::Itertools;
use xxhash_rust::xxh3::Xxh3;

use crate::PlannerSettings;

/// Plans are walked by recursion, here and on workers, and an overflowing stack would take the node down.
const MAX_DEPTH: usize = 400;

/// Gives the graph and the schema of the query's rows.
pub async fn lower(analyzed: &Analyzed, settings: &PlannerSettings) -> Result<(Graph, SchemaRef)> {
    let listed_files = if Optimization::ManifestsOnWorkers.is_enabled() { settings.listed_files } else { u64::MAX };
    let (graph, schema) = lower_listing(analyzed, MostListedFiles(listed_files)).await?;
    let more_files = listed_files.saturating_mul(listing::MORE_FILES);
    if listing::would_save_a_shuffle(&graph, more_files, settings.broadcast_bytes) {
        return lower_listing(analyzed, MostListedFiles(more_files)).await;
    }
    Ok((graph, schema))
}

async fn lower_listing(analyzed: &Analyzed, most: MostListedFiles) -> Result<(Graph, SchemaRef)> {
    let explain = !matches!(analyzed.mode, Mode::Run);
    let substitutes = analyzed.shared.iter().filter_map(|shared| shared.substitute);
    let cut_for_skew = substitutes.flat_map(|it| [it.usual, it.input]).collect();
    let mut lowering = Lowering { explain, cut_for_skew, ..Lowering::default() };
    for shared in &analyzed.shared {
        lowering.materialize(shared, initial::plan(&shared.plan, most).await?)?;
    }
    let plan = initial::plan(&analyzed.plan, most).await?;
    let root = lowering.lower(&plan, Position::Result)?;
    readers::count(&mut lowering.nodes, root);
    let schema = result_schema(&plan.schema(), &analyzed.columns);
    let (result_schema, write) = (EncodedSchema::encode(&schema)?, analyzed.write.clone());
    Ok((
        Graph {
            nodes: lowering.nodes,
            root,
            reusable: Vec::new(),
            skew_plans: lowering.skew_plans,
            result_schema,
            explain,
            write,
            may_reuse: analyzed.may_reuse,
            disabled_optimizations: Default::default(),
        },
        schema,
    ))
}

fn result_schema(physical: &Schema, columns: &[Column]) -> SchemaRef {
    let fields = physical.fields().iter().zip(columns);
    let fields = fields.map(|(typed, named)| typed.as_ref().clone().with_name(&named.name).with_nullable(true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Position {
    /// Only row-wise operators are above, so the order of the rows is the order of the result.
    Result,
    Inner,
}

/// A node without what can be read off its DataFusion operator.
struct Draft {
    kind: Kind,
    inputs: Vec<NodeIndex>,
    /// May be shorter than the schema.
    origins: Vec<Vec<Origin>>,
    expressions: Vec<Expr>,
    /// That of its template, if it has one.
    fingerprint: Option<u128>,
    /// Whether the order of the input rows may change the output rows.
    order_dependent: bool,
    label: String,
}

impl Draft {
    fn new(kind: Kind, inputs: Vec<NodeIndex>) -> Self {
        Self {
            kind,
            inputs,
            origins: vec![],
            expressions: vec![],
            fingerprint: None,
            order_dependent: false,
            label: String::new(),
        }
    }

    fn encoding(operator: &Exec, inputs: Vec<NodeIndex>, kind: impl FnOnce(Template) -> Kind) -> Result<Self> {
        let Encoded { template, expressions, fingerprint } = Template::encode(operator)
            .map_err(|error| not_impl_datafusion_err!("{} cannot be sent to workers: {error}", operator.name()))?;
        Ok(Self { expressions, fingerprint: Some(fingerprint), ..Self::new(kind(template), inputs) })
    }

    fn labelled(self, label: impl Into<String>) -> Self {
        Self { label: label.into(), ..self }
    }

    /// For each column, the column of the only input that it copies.
    fn copying(self, columns: impl IntoIterator<Item = Option<usize>>) -> Self {
        let origin = |column: Option<usize>| column.map(|column| Origin { input: 0, column }).into_iter().collect();
        Self { origins: columns.into_iter().map(origin).collect(), ..self }
    }

    fn order_dependent(self, order_dependent: bool) -> Self {
        Self { order_dependent, ..self }
    }
}

/// A scalar subquery: its number in expressions, and its node.
type Scalar = (usize, NodeIndex);

/// What tells whether two subplans are one.
#[derive(Clone, Copy)]
struct Identity {
    fingerprint: u128,
    /// Whether it does more than scan and filter. A bare scan is cheaper to repeat than to keep.
    costly: bool,
    /// Whether it calls the like of `random()`, or reads a work table, so that each mention has rows of its own.
    unique: bool,
}

#[derive(Default)]
struct Lowering {
    explain: bool,
    nodes: Vec<Node>,
    identities: Vec<Identity>,
    shareable: HashMap<u128, NodeIndex>,
    materialized: HashMap<u32, shared::Materialized>,
    /// The subplans that stand apart only for a skew plan's sake. Their mentions add no node, so that the usual plan is
    /// what it would be without one.
    cut_for_skew: Vec<u32>,
    skew_plans: Vec<SkewPlan>,
    /// The scalar subqueries in scope, by number.
    scalars: HashMap<usize, NodeIndex>,
    /// The recursive CTEs in scope.
    work_tables: Vec<(String, SchemaRef)>,
    /// Windows that are yet to be lowered, of whose input only the first few rows of each partition matter.
    tops: Vec<(Exec, TopRows)>,
    /// Partial groupings that are yet to be lowered, and how many of their groups are enough.
    limited: Vec<(Exec, u64)>,
    depth: usize,
}

impl Lowering {
    fn lower(&mut self, operator: &Exec, position: Position) -> Result<NodeIndex> {
        if self.depth == MAX_DEPTH {
            return not_impl_err!("the query nests more than {MAX_DEPTH} operators");
        }
        self.depth += 1;
        let node = match operator.downcast_ref::<ScalarSubqueryExec>() {
            Some(scope) => self.scope(scope, position),
            None => self.operator(operator, position),
        };
        self.depth -= 1;
        node
    }

    fn lower_inputs(&mut self, operator: &Exec, position: Position) -> Result<Vec<NodeIndex>> {
        operator.children().into_iter().map(|input| self.lower(input, position)).collect()
    }

    /// DataFusion's operator shares values in memory. We hang each subquery on the operators that use it instead.
    fn scope(&mut self, scope: &ScalarSubqueryExec, position: Position) -> Result<NodeIndex> {
        let mut scalars = HashMap::new();
        for link in scope.subqueries() {
            scalars.insert(link.index.as_usize(), self.lower(&link.plan, Position::Inner)?);
        }
        let outer = std::mem::replace(&mut self.scalars, scalars);
        let node = self.lower(scope.input(), position);
        self.scalars = outer;
        node
    }

    /// Adds a node, unless the graph has the same subplan already, as it does for a CTE that is mentioned twice.
    /// Its columns may have other names there, which is no matter: operators find their inputs by position.
    fn add(&mut self, operator: &Exec, draft: Draft) -> Result<NodeIndex> {
        let schema = operator.schema();
        let calls_volatile = draft.expressions.iter().any(is_volatile);
        let (mut origins, subqueries) = (draft.origins, self.scalars_in(&draft.expressions)?);
        origins.resize(schema.fields().len(), Vec::new());
        let reads_volatile = matches!(&draft.kind, Kind::Scan(scan) if scan.files.are_volatile());
        let node = Node {
            kind: draft.kind,
            inputs: draft.inputs,
            scalars: subqueries.iter().copied().sorted().dedup().collect(),
            schema: EncodedSchema::encode(&schema)?,
            origins,
            volatile: calls_volatile || reads_volatile || draft.order_dependent,
            is_projection: operator.is::<ProjectionExec>(),
            row_bytes: row_bytes(&schema),
            label: draft.label,
            description: if self.explain { describe(operator) } else { String::new() },
        };
        let template = draft.fingerprint.map(|own| (own, &subqueries[..]));
        let identity = self.identity(&node, &schema, template, calls_volatile);
        let index = self.nodes.len();
        if identity.costly && !identity.unique {
            let first = *self.shareable.entry(identity.fingerprint).or_insert(index);
            if first != index {
                return Ok(first);
            }
        }
        self.nodes.push(node);
        self.identities.push(identity);
        Ok(index)
    }

    /// A template's fingerprint comes with its scalar subqueries, as often as it uses them and in that order.
    fn identity(
        &self,
        node: &Node,
        schema: &Schema,
        template: Option<(u128, &[Scalar])>,
        calls_volatile: bool,
    ) -> Identity {
        let children: Vec<Identity> = node.children().map(|child| self.identities[child]).collect();
        let subqueries = template.into_iter().flat_map(|(_, subqueries)| subqueries).map(|(_, node)| node);
        let fingerprints =
            node.inputs.iter().chain(subqueries).map(|it| self.identities[*it].fingerprint).collect_vec();
        let costly = matches!(node.kind, Kind::Join(_) | Kind::Grouped { .. }) && !node.inputs.is_empty();
        let unique = calls_volatile || matches!(node.kind, Kind::WorkTable { .. });
        let mut hasher = Xxh3::new();
        match template {
            Some((template, _)) => (template, discriminant(&node.kind)).hash(&mut hasher),
            None => codec::encode(&node.kind).hash(&mut hasher),
        }
        if let Kind::Partial(_, Shrink::AnyGroups(groups)) = node.kind {
            // Its template is that of the grouping without a limit.
            groups.hash(&mut hasher);
        }
        schema.fields().iter().for_each(|field| (field.data_type(), field.is_nullable()).hash(&mut hasher));
        fingerprints.hash(&mut hasher);
        Identity {
            fingerprint: hasher.digest128(),
            costly: costly || node.inputs.iter().any(|input| self.identities[*input].costly),
            unique: unique || children.iter().any(|child| child.unique),
        }
    }

    fn scalars_in(&self, expressions: &[Expr]) -> Result<Vec<Scalar>> {
        let mut found = Vec::new();
        for expression in expressions {
            expression.apply(|part| {
                if let Some(subquery) = part.downcast_ref::<ScalarSubqueryExpr>() {
                    let number = subquery.index().as_usize();
                    let node = self.scalars.get(&number);
                    found.push((number, *node.ok_or_else(|| internal_datafusion_err!("a subquery is out of scope"))?));
                }
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        Ok(found)
    }
}

pub fn row_bytes(schema: &Schema) -> u32 {
    const VARIABLE_BYTES: usize = 24;
    let widths = schema.fields().iter().map(|field| field.data_type().primitive_width().unwrap_or(VARIABLE_BYTES));
    widths.sum::<usize>().max(1) as u32
}

fn describe(operator: &Exec) -> String {
    std::fmt::from_fn(|f| operator.fmt_as(DisplayFormatType::Default, f)).to_string()
}
