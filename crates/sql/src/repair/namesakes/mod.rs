//! DataFusion finds a column by its name, and takes different things that have one name for the same thing.

mod hidden_columns;
mod lookalikes;

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Function, Query, Select, SetExpr, TableAlias, TableFactor, VisitMut, VisitorMut,
};

use crate::names::quoted;
use crate::session;

pub fn tell_namesakes_apart(query: &mut Query) {
    let ControlFlow::Continue(()) = query.visit(&mut Separator::default());
}

#[derive(Default)]
struct Separator {
    unnamed_tables: usize,
}

impl VisitorMut for Separator {
    type Break = Infallible;

    /// A column without a qualifier is confused with an alias of the same name, in `ORDER BY`, `HAVING` and `QUALIFY`.
    /// One that kept the qualifier from inside its subquery is confused with a column of an outer query.
    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Derived { alias: alias @ None, .. } | TableFactor::UNNEST { alias: alias @ None, .. } =
            table
        {
            self.unnamed_tables += 1;
            let name = quoted(format!("__subquery_{}", self.unnamed_tables));
            *alias = Some(TableAlias { name, columns: Vec::new(), explicit: true, at: None });
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        hidden_columns::sort_by_hidden_columns(query);
        if let SetExpr::Select(select) = &mut *query.body {
            lookalikes::mark(select, &mut query.order_by);
        }
        ControlFlow::Continue(())
    }

    /// For the branches of a set operation. A `SELECT` that was marked with its `ORDER BY` has no lookalikes left.
    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        lookalikes::mark(select, &mut None);
        ControlFlow::Continue(())
    }
}

fn is_aggregate(call: &Function) -> bool {
    call.over.is_none() && session().aggregate_functions().contains_key(&call.name.to_string().to_ascii_lowercase())
}

/// Visits the parts of the expressions in `node` from the leaves up, but not those of its subqueries.
fn for_own_parts(node: &mut impl VisitMut, visit: impl FnMut(&mut Expr)) {
    let ControlFlow::Continue(()) = node.visit(&mut OwnParts { depth: 0, visit });
}

struct OwnParts<F> {
    depth: usize,
    visit: F,
}

impl<F: FnMut(&mut Expr)> VisitorMut for OwnParts<F> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _query: &mut Query) -> ControlFlow<Infallible> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &mut Query) -> ControlFlow<Infallible> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if self.depth == 0 {
            (self.visit)(expr);
        }
        ControlFlow::Continue(())
    }
}
