//! `USING` and `NATURAL` joins, written out as `ON`.
//!
//! Such a join makes one column of two: the left one, the right one in a right join, and whichever is there in a full
//! join. DataFusion takes the left one by its name, and for `*` that of the table which is first in the alphabet, so
//! the unmatched rows of an outer join lose their keys.

mod clauses;
mod outputs;
mod source;

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Result, not_impl_err};
use datafusion::logical_expr::{JoinConstraint, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    Query, Select, SelectFlavor, SelectItem, SetExpr, TableFactor, VisitMut, VisitorMut, WildcardAdditionalOptions,
};

use outputs::Outputs;
use source::{Source, has_using, is_known};

pub type Names = Vec<String>;

/// `columns_of` knows those of tables and table functions.
pub fn write_out_using(query: &mut Query, columns_of: &dyn Fn(&TableFactor) -> Option<Names>) -> Result<()> {
    if query.visit(&mut FindUsing).is_continue() {
        return Ok(());
    }
    query
        .visit(&mut Writer { outputs: Outputs::new(columns_of), sources: HashMap::new() })
        .break_value()
        .map_or(Ok(()), Err)
}

/// Refuses the joins that could not be written out.
pub fn refuse_using(plan: &LogicalPlan) -> Result<()> {
    let check = |operator: &LogicalPlan| match operator {
        LogicalPlan::Join(join) if join.join_constraint == JoinConstraint::Using => {
            not_impl_err!("USING and NATURAL are not supported beside this kind of table; write ON")
        }
        _ => Ok(TreeNodeRecursion::Continue),
    };
    plan.apply_with_subqueries(check).map(drop)
}

struct FindUsing;

impl VisitorMut for FindUsing {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        if select.from.iter().any(has_using) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}

/// Works from the inside out, so that the columns of every subquery are known when its parent's turn comes.
struct Writer<'a> {
    outputs: Outputs<'a>,
    /// The sources of the `SELECT`s whose `ORDER BY` is still to come.
    sources: HashMap<*const Select, Source>,
}

impl VisitorMut for Writer<'_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        self.outputs.enter(query);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        self.write_select(select).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        if let SetExpr::Select(select) = &*query.body
            && let Some(source) = self.sources.remove(&std::ptr::from_ref(&**select))
        {
            // A column of the result goes before one of the tables.
            source.substitute(&mut query.order_by, &source.names_given_by(select).unwrap_or_default());
        }
        self.outputs.leave(query);
        ControlFlow::Continue(())
    }
}

impl Writer<'_> {
    fn write_select(&mut self, select: &mut Select) -> Result<()> {
        if select.flavor == SelectFlavor::FromFirstNoSelect {
            select.flavor = SelectFlavor::FromFirst;
            select.projection = vec![SelectItem::Wildcard(WildcardAdditionalOptions::default())];
        }
        if !select.from.iter().all(|joined| is_known(joined, &self.outputs)) {
            return Ok(());
        }
        let merges = select.from.iter().any(has_using);
        let source = Source::of(&mut select.from, &self.outputs, merges)?;
        self.outputs.record(select, source.names_given_by(select));
        if merges {
            source.write_clauses(select)?;
            self.sources.insert(std::ptr::from_ref(select), source);
        }
        Ok(())
    }
}
