//! Bounds on a statement's text and tree, so that none can exhaust a node's stack, memory or time while it is planned.

use std::collections::HashMap;

use super::ast::*;
use super::walk::Node;
use super::{Result, SqlError};

pub const MAX_TOKENS: usize = 250_000;
/// Reading a number takes time by the square of its length.
pub const MAX_NUMBER_CHARS: usize = 1_000;
/// The parser's recursion: brackets, calls and subqueries inside each other.
pub const MAX_NESTING: usize = 100;
/// Arrays, maps and rows inside each other.
pub const MAX_TYPE_DEPTH: usize = 16;
/// Chains such as `a OR b OR c` are as deep as they are long, once they are planned.
pub const MAX_EXPRESSION_DEPTH: usize = 500;
/// Chains in brackets are merged, and DataFusion compares each term with each other in loops that nothing can interrupt.
const MAX_TERMS: usize = 8_192;
/// SELECTs and tables, with each CTE counted as often as it is used.
pub const MAX_RELATIONS: usize = 1_000;
/// Planning takes time that doubles with each subquery in an expression of another.
const MAX_SUBQUERY_DEPTH: usize = 12;
/// The same goes for each `CASE` in the condition of another.
const MAX_CONDITION_DEPTH: usize = 12;
/// Planning takes time by the square of their number.
const MAX_WINDOW_CALLS: usize = 1_000;
const MAX_COLUMNS: usize = 4_096;
const MAX_GROUPING_SETS: usize = 4_096;

pub fn too_nested() -> SqlError {
    SqlError::too_complex(format!("brackets, calls or subqueries more than {MAX_NESTING} deep"))
}

pub fn expression_too_deep() -> SqlError {
    SqlError::too_complex(format!(
        "an expression more than {MAX_EXPRESSION_DEPTH} operators deep; IN can replace many ORs"
    ))
}

pub fn too_many_relations() -> SqlError {
    SqlError::too_complex(format!("more than {MAX_RELATIONS} SELECTs and tables, counting each use of a CTE"))
}

pub fn check(node: Node<'_>) -> Result<()> {
    Measure::default().visit(node, Depth::default())
}

#[derive(Clone, Copy, Default)]
struct Depth {
    /// Joins and set operations.
    links: usize,
    operators: usize,
    subqueries: usize,
    conditions: usize,
}

#[derive(Default)]
struct Measure<'a> {
    window_calls: usize,
    relations: usize,
    /// Scopes are ignored, so of two CTEs with one name the larger counts.
    cte_relations: HashMap<&'a Ident, usize>,
}

fn at_most(count: usize, limit: usize, what: &str) -> Result<()> {
    if count > limit { Err(SqlError::too_complex(what.replace("{}", &limit.to_string()))) } else { Ok(()) }
}

/// DataFusion compares each key with each other, in loops that nothing can interrupt.
fn at_most_keys(count: usize) -> Result<()> {
    at_most(count, MAX_COLUMNS, "more than {} keys to sort, group or partition by")
}

/// Tools write a long list as an `OR` of equalities, which becomes an `IN`. So those of one column, `listed`, are free.
fn terms<'a>(expr: &'a Expr, listed: &mut Option<&'a Name>) -> usize {
    match &expr.kind {
        ExprKind::And(operands) => operands.iter().map(|it| terms(it, listed)).sum(),
        ExprKind::Or(operands) => {
            let count = |it: &'a Expr| match equated_column(it) {
                Some(name) => usize::from(*listed.get_or_insert(name) != name),
                None => terms(it, listed),
            };
            operands.iter().map(count).sum()
        }
        ExprKind::Not(inner) => terms(inner, listed),
        _ => 1,
    }
}

fn equated_column(expr: &Expr) -> Option<&Name> {
    let ExprKind::Compare(CompareOp::Eq, left, right) = &expr.kind else { return None };
    match (&left.kind, &right.kind) {
        (ExprKind::Name(_), ExprKind::Name(_)) => None,
        (ExprKind::Name(name), _) | (_, ExprKind::Name(name)) => Some(name),
        _ => None,
    }
}

impl<'a> Measure<'a> {
    fn visit(&mut self, node: Node<'a>, mut depth: Depth) -> Result<()> {
        match node {
            Node::Expr(expr) => return self.visit_expr(expr, depth),
            Node::Query(query) => {
                at_most_keys(query.order_by.len())?;
                query.ctes.iter().try_for_each(|cte| self.visit_cte(cte, depth))?;
            }
            Node::Body(QueryBody::Select(select)) => {
                at_most(select.items.len(), MAX_COLUMNS, "a SELECT of more than {} columns")?;
                at_most(grouping_sets(select), MAX_GROUPING_SETS, "more than {} grouping sets")?;
                // Its own expressions are its columns, two or three conditions, and keys of one kind or another.
                at_most_keys(node.children().len().saturating_sub(select.items.len()))?;
                self.add_relations(1)?;
            }
            Node::Relation(Relation { kind: RelationKind::Table(TableRef { name, .. }), .. }) => {
                self.add_relations(self.cte_relations.get(name.last()).copied().unwrap_or(1))?;
            }
            // Chains in brackets add up, and the leaves that would tell are at the far end.
            Node::Body(QueryBody::SetOperation(_)) | Node::Relation(Relation { kind: RelationKind::Join(_), .. }) => {
                depth.links += 1;
                if depth.links > MAX_RELATIONS {
                    return Err(too_many_relations());
                }
            }
            Node::Body(QueryBody::Values(_))
            | Node::Relation(Relation {
                kind: RelationKind::Unnest { .. } | RelationKind::Function { .. } | RelationKind::JsonTable(_),
                ..
            }) => self.add_relations(1)?,
            Node::Body(_) | Node::Relation(_) => {}
        }
        node.children().into_iter().try_for_each(|child| self.visit(child, depth))
    }

    fn visit_cte(&mut self, cte: &'a Cte, depth: Depth) -> Result<()> {
        let before = self.relations;
        self.visit(Node::Query(&cte.query), depth)?;
        let relations = self.cte_relations.entry(&cte.alias.name).or_insert(1);
        *relations = (*relations).max(self.relations - before);
        self.relations = before;
        self.add_relations(1)
    }

    fn add_relations(&mut self, count: usize) -> Result<()> {
        self.relations += count;
        if self.relations > MAX_RELATIONS { Err(too_many_relations()) } else { Ok(()) }
    }

    fn visit_expr(&mut self, expr: &'a Expr, mut depth: Depth) -> Result<()> {
        depth.operators += match &expr.kind {
            ExprKind::And(operands) | ExprKind::Or(operands) => operands.len() - 1,
            _ => 1,
        };
        if depth.operators > MAX_EXPRESSION_DEPTH {
            return Err(expression_too_deep());
        }
        at_most(terms(expr, &mut None), MAX_TERMS, "a condition of more than {} terms")?;
        depth.subqueries += usize::from(expr.subquery().is_some());
        at_most(depth.subqueries, MAX_SUBQUERY_DEPTH, "subqueries more than {} deep")?;
        at_most(depth.conditions, MAX_CONDITION_DEPTH, "CASE in conditions more than {} deep")?;
        self.window_calls += usize::from(matches!(&expr.kind, ExprKind::Call(call) if call.over.is_some()));
        at_most(self.window_calls, MAX_WINDOW_CALLS, "more than {} window functions")?;
        if let ExprKind::Call(call) = &expr.kind {
            at_most_keys(call.order_by.len() + call.over.iter().flat_map(|window| window.exprs()).count())?;
        }
        for (position, child) in Node::Expr(expr).children().into_iter().enumerate() {
            let conditions = depth.conditions + usize::from(is_condition(expr, position));
            self.visit(child, Depth { conditions, ..depth })?;
        }
        Ok(())
    }
}

/// Whether the child at this position chooses among the others.
fn is_condition(expr: &Expr, position: usize) -> bool {
    match &expr.kind {
        ExprKind::Case { operand, whens, .. } => {
            position.checked_sub(operand.iter().len()).is_some_and(|at| at % 2 == 0 && at < 2 * whens.len())
        }
        ExprKind::Call(call) => position == 0 && matches!(call.name.name.as_str(), "if" | "nvl2"),
        _ => false,
    }
}

fn grouping_sets(select: &Select) -> usize {
    let elements = select.group_by.iter().flat_map(|group_by| &group_by.elements);
    let sets = elements.map(|element| match element {
        GroupingElement::Cube(sets) => 2_usize.saturating_pow(sets.len() as u32),
        GroupingElement::Rollup(sets) => sets.len() + 1,
        GroupingElement::Sets(sets) => sets.len(),
        GroupingElement::Keys(_) | GroupingElement::Auto => 1,
    });
    sets.fold(1, usize::saturating_mul)
}
