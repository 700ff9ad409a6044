//! Bounds on a query's size, so that no text can exhaust a node's stack, memory or time while it is planned.

use std::collections::HashMap;
use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, Result};
use datafusion::logical_expr::{Expr as PlanExpr, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, GroupByWithModifier, ObjectName, Query, Select, Statement, Visit, Visitor,
};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use holdfast_protocol::{ErrorCode, QueryError};

/// The parser's recursion: parentheses, calls and subqueries inside each other.
pub const MAX_NESTING: usize = 100;
const MAX_TOKENS: usize = 250_000;
/// Chains such as `a OR b OR c` are as deep as they are long.
const MAX_EXPRESSION_DEPTH: usize = 500;
/// SELECTs and tables, with each CTE counted as often as it is used.
const MAX_RELATIONS: usize = 1_000;
const MAX_OPERATORS: usize = 5_000;
const MAX_INLINED_SIZE: usize = 150_000;
/// Planning takes time that doubles with each subquery in an expression of another.
const MAX_SUBQUERY_DEPTH: usize = 12;
const MAX_COLUMNS: usize = 4_096;
const MAX_GROUPING_SETS: usize = 4_096;
/// Reading a number takes time by the square of its length.
const MAX_NUMBER_CHARS: usize = 1_000;
/// Arrays, maps and rows inside each other.
const MAX_TYPE_DEPTH: usize = 16;

pub fn exceeded(what: impl std::fmt::Display) -> DataFusionError {
    DataFusionError::External(Box::new(QueryError::new(ErrorCode::QueryTooComplex, format!("the query has {what}"))))
}

pub fn check_tokens(tokens: &[TokenWithSpan]) -> Result<()> {
    if tokens.iter().filter(|token| !matches!(token.token, Token::Whitespace(_))).count() > MAX_TOKENS {
        return Err(exceeded(format_args!("more than {MAX_TOKENS} tokens; put long lists of values in a table")));
    }
    let (mut previous, mut dimensions) = (&Token::EOF, 0);
    for token in tokens.iter().map(|token| &token.token).filter(|token| !matches!(token, Token::Whitespace(_))) {
        dimensions = match (previous, token) {
            (_, Token::Number(digits, _)) if digits.len() > MAX_NUMBER_CHARS => {
                return Err(exceeded(format_args!("a number of more than {MAX_NUMBER_CHARS} digits")));
            }
            (Token::RBracket, Token::LBracket) => dimensions + 1,
            (_, Token::LBracket) => 1,
            _ => dimensions,
        };
        // The parser reads `INT[][]...` in a loop, so its limit on nesting does not see it.
        if dimensions > MAX_TYPE_DEPTH {
            return Err(type_too_deep());
        }
        previous = token;
    }
    Ok(())
}

fn type_too_deep() -> DataFusionError {
    exceeded(format_args!("a type more than {MAX_TYPE_DEPTH} levels deep"))
}

fn type_depth(data_type: &DataType) -> usize {
    match data_type {
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::FixedSizeList(item, _)
        | DataType::Map(item, _) => 1 + type_depth(item.data_type()),
        DataType::Struct(fields) => 1 + fields.iter().map(|field| type_depth(field.data_type())).max().unwrap_or(0),
        _ => 0,
    }
}

fn grouping_sets(select: &Select) -> usize {
    let GroupByExpr::Expressions(items, modifiers) = &select.group_by else { return 1 };
    let cube = |columns: usize| 2_usize.saturating_pow(columns as u32);
    let sets = items.iter().map(|item| match item {
        Expr::Cube(columns) => cube(columns.len()),
        Expr::Rollup(columns) => columns.len() + 1,
        Expr::GroupingSets(sets) => sets.len(),
        _ => 1,
    });
    let with_cube = modifiers.contains(&GroupByWithModifier::Cube).then(|| cube(items.len()));
    sets.chain(with_cube).fold(1, usize::saturating_mul)
}

fn is_subquery(expr: &Expr) -> bool {
    matches!(expr, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. })
}

pub fn check_statement(statement: &Statement) -> Result<()> {
    statement.visit(&mut Measure::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Measure {
    expression_depth: usize,
    subquery_depth: usize,
    relations: usize,
    /// The value of `relations` at the start of each query that the visit is inside.
    relations_before: Vec<usize>,
    cte_names: HashMap<*const Query, String>,
    cte_relations: HashMap<String, usize>,
}

impl Measure {
    fn add_relations(&mut self, count: usize) -> ControlFlow<DataFusionError> {
        self.relations += count;
        if self.relations > MAX_RELATIONS {
            let what = format!("more than {MAX_RELATIONS} SELECTs and tables, counting each use of a CTE");
            return ControlFlow::Break(exceeded(what));
        }
        ControlFlow::Continue(())
    }
}

impl Visitor for Measure {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Self::Break> {
        for cte in query.with.iter().flat_map(|with| &with.cte_tables) {
            self.cte_names.insert(&*cte.query, cte.alias.name.value.to_lowercase());
        }
        self.relations_before.push(self.relations);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<Self::Break> {
        let before = self.relations_before.pop().unwrap_or_default();
        if let Some(name) = self.cte_names.remove(&std::ptr::from_ref(query)) {
            // Scopes are ignored, so of two CTEs with one name the larger counts.
            let relations = self.cte_relations.entry(name).or_default();
            *relations = (*relations).max(self.relations - before);
            self.relations = before + 1;
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Self::Break> {
        if select.projection.len() > MAX_COLUMNS {
            return ControlFlow::Break(exceeded(format_args!("a SELECT of more than {MAX_COLUMNS} columns")));
        }
        if grouping_sets(select) > MAX_GROUPING_SETS {
            return ControlFlow::Break(exceeded(format_args!("more than {MAX_GROUPING_SETS} grouping sets")));
        }
        self.add_relations(1)
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<Self::Break> {
        let name = name.0.last().and_then(|part| part.as_ident()).map(|name| name.value.to_lowercase());
        self.add_relations(name.and_then(|name| self.cte_relations.get(&name).copied()).unwrap_or(1))
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Self::Break> {
        self.subquery_depth += usize::from(is_subquery(expr));
        if self.subquery_depth > MAX_SUBQUERY_DEPTH {
            return ControlFlow::Break(exceeded(format_args!("subqueries more than {MAX_SUBQUERY_DEPTH} deep")));
        }
        self.expression_depth += 1;
        if self.expression_depth > MAX_EXPRESSION_DEPTH {
            let what =
                format!("an expression more than {MAX_EXPRESSION_DEPTH} operators deep; IN can replace many ORs");
            return ControlFlow::Break(exceeded(what));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Self::Break> {
        self.subquery_depth -= usize::from(is_subquery(expr));
        self.expression_depth -= 1;
        ControlFlow::Continue(())
    }
}

pub fn check_plan(plan: &LogicalPlan) -> Result<()> {
    let mut operators = 0;
    plan.apply_with_subqueries(|operator| {
        if operator.schema().fields().iter().any(|field| type_depth(field.data_type()) > MAX_TYPE_DEPTH) {
            return Err(type_too_deep());
        }
        operators += 1;
        if operators > MAX_OPERATORS {
            return Err(exceeded(format_args!("more than {MAX_OPERATORS} operators")));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    inlined_sizes(plan).map(drop)
}

/// For each column of `plan`, the size of its expression with the columns that it uses written out. The optimizer
/// does write them out, to push a filter down or fold a constant, so a few lines can double a few dozen times.
fn inlined_sizes(plan: &LogicalPlan) -> Result<HashMap<String, usize>> {
    let mut sizes = HashMap::new();
    for input in plan.inputs() {
        for (name, size) in inlined_sizes(input)? {
            sizes.entry(name).and_modify(|other: &mut usize| *other = size.max(*other)).or_insert(size);
        }
    }
    plan.apply_subqueries(|subquery| inlined_sizes(subquery.inputs()[0]).map(|_| TreeNodeRecursion::Continue))?;
    let mut own = Vec::new();
    plan.apply_expressions(|expr| {
        own.push(inlined_size(expr, &sizes)?);
        Ok(TreeNodeRecursion::Continue)
    })?;
    if let LogicalPlan::Projection(projection) = plan {
        sizes = projection.schema.fields().iter().map(|field| field.name().clone()).zip(own).collect();
    }
    Ok(sizes)
}

fn inlined_size(expr: &PlanExpr, columns: &HashMap<String, usize>) -> Result<usize> {
    const BYTES_PER_NODE: usize = 64;
    let mut size = match expr {
        PlanExpr::Column(column) => return Ok(columns.get(&column.name).copied().unwrap_or(1)),
        PlanExpr::Literal(value, _) => 1 + value.try_as_str().flatten().map_or(0, str::len) / BYTES_PER_NODE,
        _ => 1,
    };
    let mut first_operand = None;
    expr.apply_children(|operand| {
        let operand = inlined_size(operand, columns)?;
        first_operand.get_or_insert(operand);
        size += operand;
        Ok(TreeNodeRecursion::Continue)
    })?;
    // These are simplified into forms that repeat their operands.
    size += match expr {
        PlanExpr::Between(_) => first_operand.unwrap_or(0),
        PlanExpr::InList(list) if list.list.len() <= 3 => first_operand.unwrap_or(0) * 2,
        PlanExpr::ScalarFunction(call) if ["coalesce", "nvl"].contains(&call.name()) => size,
        _ => 0,
    };
    if size > MAX_INLINED_SIZE {
        return Err(exceeded("an expression that grows too large when the columns it uses are written out"));
    }
    Ok(size)
}
