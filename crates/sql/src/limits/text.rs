//! The bounds that are checked on the text and its syntax tree, before anything is bound to a table.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use datafusion::common::{DataFusionError, Result};
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, GroupByWithModifier, ObjectName, Query, Select,
    Statement, Visit, Visitor,
};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::*;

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

/// The operands that choose among the others.
fn conditions(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::Case { conditions, .. } => conditions.iter().map(|when| &when.condition).collect(),
        Expr::Function(call)
            if let FunctionArguments::List(list) = &call.args
                && let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(first))) = list.args.first()
                && ["if", "nvl2"].contains(&call.name.to_string().to_ascii_lowercase().as_str()) =>
        {
            vec![first]
        }
        _ => Vec::new(),
    }
}

pub fn check_statement(statement: &Statement) -> Result<()> {
    statement.visit(&mut Measure::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Measure {
    expression_depth: usize,
    subquery_depth: usize,
    conditions: HashSet<*const Expr>,
    condition_depth: usize,
    window_calls: usize,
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
        self.conditions.extend(conditions(expr).into_iter().map(std::ptr::from_ref));
        self.condition_depth += usize::from(self.conditions.contains(&std::ptr::from_ref(expr)));
        if self.condition_depth > MAX_CONDITION_DEPTH {
            return ControlFlow::Break(exceeded(format_args!(
                "CASE in conditions more than {MAX_CONDITION_DEPTH} deep"
            )));
        }
        self.window_calls += usize::from(matches!(expr, Expr::Function(call) if call.over.is_some()));
        if self.window_calls > MAX_WINDOW_CALLS {
            return ControlFlow::Break(exceeded(format_args!("more than {MAX_WINDOW_CALLS} window functions")));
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
        self.condition_depth -= usize::from(self.conditions.remove(&std::ptr::from_ref(expr)));
        self.expression_depth -= 1;
        ControlFlow::Continue(())
    }
}
