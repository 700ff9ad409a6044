//! A tree of joins as relations and the conditions between them, in no order.
//!
//! Inner joins commute freely. A left, semi or anti join turns each row into some number of rows by looking only at
//! the columns in its own condition, so it commutes with them too, as long as it comes after the relations that
//! have those columns. Its other input is a relation with an [`Attachment`].

use std::sync::Arc;

use arrow::datatypes::Metadata;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, DFSchemaRef, NullEquality, Result, internal_err};
use datafusion::logical_expr::utils::{can_hash, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Join, JoinType, LogicalPlan, Operator};

use super::{Set, members};
use crate::optimize::cardinality::{Estimate, Values, column_index};
use crate::optimize::risky_conditions::Check;
use crate::optimize::{Estimated, by_cost, unshare, with_subqueries_by_cost};

pub struct Graph {
    pub relations: Vec<Relation>,
    /// The keys of each class are all equal, so any two of them can join their relations.
    pub classes: Vec<Vec<Key>>,
    pub predicates: Vec<Predicate>,
    pub output: DFSchemaRef,
}

pub struct Relation {
    pub input: Estimated,
    /// The bytes of each row that are still wanted after the last join.
    pub output_bytes: f64,
    pub attachment: Option<Attachment>,
}

/// The one join by which a relation can be added.
pub struct Attachment {
    /// Has the relation as its right input.
    pub join: Join,
    pub requires: Set,
    /// Rows out for each row in.
    pub growth: f64,
}

pub struct Key {
    pub expr: Expr,
    pub relations: Set,
    pub values: Values,
}

pub struct Predicate {
    pub expr: Expr,
    pub relations: Set,
    pub share: f64,
}

/// The input of an operator that does not stand between joins above it and joins below it.
fn transparent_input(plan: &LogicalPlan) -> Option<&LogicalPlan> {
    match plan {
        LogicalPlan::Filter(filter) if !is_pinned(&filter.predicate) => Some(&filter.input),
        LogicalPlan::Projection(projection) if projection.expr.iter().all(|expr| matches!(expr, Expr::Column(_))) => {
            Some(&projection.input)
        }
        _ => None,
    }
}

/// Whether an expression must be evaluated where it is: it is random, or depends on columns that it does not list.
fn is_pinned(expr: &Expr) -> bool {
    let is_correlated = |expr: &Expr| match expr {
        Expr::ScalarSubquery(subquery) => Ok(!subquery.outer_ref_columns.is_empty()),
        other => Ok(matches!(other, Expr::Exists(_) | Expr::InSubquery(_) | Expr::OuterReferenceColumn(..))),
    };
    expr.is_volatile() || expr.exists(is_correlated).unwrap_or(true)
}

fn is_movable(join: &Join) -> bool {
    let commutes = match join.join_type {
        JoinType::Inner => join.null_equality == NullEquality::NullEqualsNothing,
        JoinType::Full | JoinType::LeftMark | JoinType::RightMark => false,
        _ => true,
    };
    commutes && !join.on.iter().flat_map(|(left, right)| [left, right]).chain(&join.filter).any(is_pinned)
}

fn has_movable_join(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Join(join) => is_movable(join),
        other => transparent_input(other).is_some_and(has_movable_join),
    }
}

/// The same join with its inputs exchanged.
pub fn mirror(join: Join) -> Result<Join> {
    let on = join.on.into_iter().map(|(left, right)| (right, left)).collect();
    let kind = join.join_type.swap();
    Join::try_new(join.right, join.left, on, join.filter, kind, join.join_constraint, join.null_equality, false)
}

/// What a tree is made of, before anything is estimated.
#[derive(Default)]
struct Parts {
    inputs: Vec<(LogicalPlan, Option<Join>)>,
    conditions: Vec<Expr>,
}

impl Parts {
    fn of(plan: &LogicalPlan, prepare: fn(LogicalPlan) -> Result<LogicalPlan>) -> Result<Self> {
        let mut parts = Self::default();
        parts.collect(plan.clone(), prepare)?;
        Ok(parts)
    }

    fn collect(&mut self, plan: LogicalPlan, prepare: fn(LogicalPlan) -> Result<LogicalPlan>) -> Result<()> {
        if !has_movable_join(&plan) {
            self.inputs.push((plan, None));
            return Ok(());
        }
        match prepare(plan)? {
            LogicalPlan::Projection(projection) => self.collect(unshare(projection.input), prepare),
            LogicalPlan::Filter(filter) => {
                self.conditions.extend(split_conjunction(&filter.predicate).into_iter().cloned());
                self.collect(unshare(filter.input), prepare)
            }
            LogicalPlan::Join(join) if join.join_type == JoinType::Inner || self.drops_padded_rows(&join) => {
                self.conditions.extend(join.on.into_iter().map(|(left, right)| left.eq(right)));
                self.conditions.extend(join.filter.iter().flat_map(split_conjunction).cloned());
                self.collect(unshare(join.left), prepare)?;
                self.collect(unshare(join.right), prepare)
            }
            LogicalPlan::Join(mut join) => {
                if matches!(join.join_type, JoinType::Right | JoinType::RightSemi | JoinType::RightAnti) {
                    join = mirror(join)?;
                }
                self.collect(join.left.as_ref().clone(), prepare)?;
                self.inputs.push((join.right.as_ref().clone(), Some(join)));
                Ok(())
            }
            other => internal_err!("{} is not part of a join tree", other.display()),
        }
    }

    /// Whether an equality above an outer join rejects the rows that it pads with NULLs, which makes it an inner one.
    fn drops_padded_rows(&self, join: &Join) -> bool {
        let padded = match (join.join_type, join.null_equality) {
            (JoinType::Left, NullEquality::NullEqualsNothing) => join.right.schema(),
            (JoinType::Right, NullEquality::NullEqualsNothing) => join.left.schema(),
            _ => return false,
        };
        self.conditions.iter().any(|condition| {
            matches!(condition, Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
                if column_index(left, padded).or(column_index(right, padded)).is_some())
        })
    }

    /// Every input's columns in one row. `None` if their names clash, as they may once projections are set aside.
    fn schema(&self) -> Option<DFSchema> {
        let fields = self.inputs.iter().flat_map(|(plan, _)| plan.schema().iter());
        let fields = fields.map(|(qualifier, field)| (qualifier.cloned(), Arc::clone(field))).collect();
        let schema = DFSchema::new_with_metadata(fields, Metadata::default()).ok()?;
        (schema.check_names().is_ok() && self.inputs.len() <= Set::BITS as usize).then_some(schema)
    }
}

/// Whether the plan is a tree of joins that can be moved. Of other joins, only the sides can be chosen.
pub fn can_reorder(plan: &LogicalPlan) -> bool {
    has_movable_join(plan) && Parts::of(plan, Ok).is_ok_and(|parts| parts.schema().is_some())
}

impl Graph {
    pub fn of(plan: LogicalPlan) -> Result<Self> {
        let output = Arc::clone(plan.schema());
        let parts = Parts::of(&plan, with_subqueries_by_cost)?;
        let Some(schema) = parts.schema() else { return internal_err!("the columns of a join tree clash") };
        let mut graph = Self { relations: Vec::new(), classes: Vec::new(), predicates: Vec::new(), output };
        let all = Estimate { rows: f64::MAX, unfiltered_rows: f64::MAX, most_rows: f64::MAX, columns: Vec::new() };
        let mut row = Row { schema, owners: Vec::new(), all };
        for (plan, join) in parts.inputs {
            graph.add_relation(by_cost(plan)?, join, &mut row);
        }
        for condition in parts.conditions {
            graph.add_condition(condition, &row);
        }
        Ok(graph)
    }

    fn add_relation(&mut self, input: Estimated, join: Option<Join>, row: &mut Row) {
        let own = self.relations.len();
        row.owners.extend(input.estimate.columns.iter().map(|_| own));
        row.all.columns.extend(&input.estimate.columns);
        let columns = input.plan.schema().columns().into_iter().zip(&input.estimate.columns);
        let output_bytes =
            columns.filter(|(name, _)| self.output.has_column(name)).map(|(_, values)| values.bytes).sum();
        let attachment = join.map(|join| {
            let exprs = join.on.iter().map(|(left, _)| left).chain(&join.filter);
            let requires = exprs.fold(0, |set, expr| set | row.relations(expr)) & !(1 << own);
            let left = self.stand_in(&join.left, requires, row);
            Attachment { growth: Estimate::join(&join, &left, &input.estimate).rows / left.rows, join, requires }
        });
        self.relations.push(Relation { input, output_bytes, attachment });
    }

    /// An estimate with the columns of `plan`, and the size of the largest relation in `set`.
    fn stand_in(&self, plan: &LogicalPlan, set: Set, row: &Row) -> Estimate {
        let estimates = members(set.max(1)).map(|index| &self.relations[index].input.estimate);
        let largest = estimates.max_by(|a, b| a.rows.total_cmp(&b.rows)).expect("the set is not empty");
        let columns = plan.schema().columns().into_iter().map(|name| row.all.values(&name.into(), &row.schema));
        Estimate { columns: columns.collect(), ..*largest }
    }

    fn add_condition(&mut self, expr: Expr, row: &Row) {
        if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = &expr
            && let (Some(left), Some(right)) = (self.key(left, row), self.key(right, row))
            && left.relations & right.relations == 0
            && can_be_hashed(&left.expr, &right.expr, &row.schema)
        {
            let mut class = self.take_class(left);
            if class.iter().all(|key| key.expr != right.expr) {
                class.extend(self.take_class(right));
            }
            self.classes.push(class);
        } else {
            let (relations, share) = (row.relations(&expr), row.all.share(&expr, &row.schema));
            let relations =
                if Check::is_late(&expr) { Set::MAX >> (Set::BITS as usize - self.relations.len()) } else { relations };
            // A condition without columns may go anywhere, and the first relation is never attached.
            self.predicates.push(Predicate { expr, relations: relations.max(1), share });
        }
    }

    fn key(&self, expr: &Expr, row: &Row) -> Option<Key> {
        let relations = row.relations(expr);
        let mut values = row.all.values(expr, &row.schema);
        let estimates = members(relations).map(|index| &self.relations[index].input.estimate);
        values.domain = values.domain.min(estimates.map(|estimate| estimate.unfiltered_rows).reduce(f64::max)?);
        Some(Key { expr: expr.clone(), relations, values })
    }

    fn take_class(&mut self, key: Key) -> Vec<Key> {
        match self.classes.iter().position(|class| class.iter().any(|other| other.expr == key.expr)) {
            Some(index) => self.classes.remove(index),
            None => vec![key],
        }
    }

    /// The attachment of the relation that is alone in `set`.
    pub fn attachment(&self, set: Set) -> Option<&Attachment> {
        self.relations[set.trailing_zeros() as usize].attachment.as_ref().filter(|_| set.is_power_of_two())
    }
}

fn can_be_hashed(left: &Expr, right: &Expr, schema: &DFSchema) -> bool {
    matches!((left.get_type(schema), right.get_type(schema)), (Ok(left), Ok(right)) if left == right && can_hash(&left))
}

/// The columns of all relations, side by side.
struct Row {
    schema: DFSchema,
    owners: Vec<usize>,
    all: Estimate,
}

impl Row {
    fn relations(&self, expr: &Expr) -> Set {
        let indexes = expr.column_refs().into_iter().filter_map(|column| self.schema.maybe_index_of_column(column));
        indexes.fold(0, |set, index| set | 1 << self.owners[index])
    }
}
