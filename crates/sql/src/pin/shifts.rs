//! Refuses a rule whose names may no longer mean the columns that it was written for.
//!
//! After `RENAME COLUMN held TO was_held` and `ADD COLUMN held`, the filter `held IS NULL` still binds, and shows every
//! row. The same can happen to a table in a rule's subquery, or beneath a restricted view.

use holdfast_connector::{Lineage, Shift, TableName};
use holdfast_protocol::QueryError;
use itertools::Itertools;

use super::{is_own, reached};
use crate::Tables;
use crate::bind::{PinnedTable, unusable_rule};
use crate::syntax::ast::Query;
use crate::syntax::column_uses::{computes_from, has_star, renames_by_position, uses_name, uses_whole};

/// `tables` are those of the reader whose rules restrict `table`.
pub(super) async fn check(name: &TableName, table: &PinnedTable, tables: &dyn Tables) -> Result<(), QueryError> {
    let accepted = tables.reused_names(name);
    let refuse = |why: String| Err(unusable_rule(&name.to_string(), &why));
    let expressions = table.policy.iter().flat_map(|policy| policy.expressions()).collect_vec();
    let rules = expressions.iter().map(|rule| &rule.query).collect_vec();
    let masked = table.policy.iter().flat_map(|policy| &policy.masks).map(|(column, _)| column).collect_vec();

    let own = tables.lineage(name, table.provider.as_ref()).await?;
    let uses = Uses { rules: &rules, views: Vec::new(), withheld: Vec::new() };
    if let Some(why) = lost_mask(&own, &masked, &table.denied, &accepted).or_else(|| uses.doubt(&own, &accepted, false))
    {
        return refuse(why);
    }

    let beneath = table.expansion.iter().map(|view| (&view.tables, Some(&*view.query)));
    for (sources, view) in expressions.iter().map(|rule| (&rule.tables, None)).chain(beneath).collect_vec() {
        let sources = reached(sources);
        let views = sources.iter().filter_map(|(_, source)| Some(&*source.expansion.as_ref()?.query));
        let withheld = masked.iter().copied().chain(&table.denied).filter(|_| view.is_some());
        let uses = Uses { rules: &rules, views: views.chain(view).collect(), withheld: withheld.collect() };
        for (mention, source) in sources {
            let source_name = TableName::new(&source.path[0], &source.path[1], &source.path[2]);
            // An earlier snapshot keeps its schema, and the engine's own tables have no past.
            if mention.as_of.is_some() || is_own(&source_name) {
                continue;
            }
            let lineage = tables.lineage(&source_name, source.provider.as_ref()).await?;
            if let Some(why) = uses.doubt(&lineage, &accepted, view.is_none()) {
                return refuse(format!("in {source_name}, {why}"));
            }
        }
    }
    Ok(())
}

fn lost_mask(table: &Lineage, masked: &[&String], hidden: &[String], accepted: &[String]) -> Option<String> {
    let is_bare = |name| !masked.contains(&name) && !hidden.contains(name) && !accepted.contains(name);
    table.columns().find_map(|column| {
        let (old, new) = (column.former_names.iter().find(|old| masked.contains(old))?, &column.name);
        let remedy = "mask it too, or else add it to reused_names";
        is_bare(new).then(|| format!("the column '{new}' may have the values of the masked '{old}'; {remedy}"))
    })
}

/// The SQL by which a rule depends on a table's columns.
struct Uses<'a> {
    rules: &'a [&'a Query],
    /// The views between the rule and the table.
    views: Vec<&'a Query>,
    /// The masked and hidden columns of the topmost view.
    withheld: Vec<&'a String>,
}

impl Uses<'_> {
    /// Why the rule may have changed its meaning, if it may. A star in it can only stand for a table `in_subquery`.
    fn doubt(&self, table: &Lineage, accepted: &[String], in_subquery: bool) -> Option<String> {
        let by_position = || {
            self.views.iter().any(|view| renames_by_position(view))
                || in_subquery && self.rules.iter().any(|rule| has_star(rule) || renames_by_position(rule))
        };
        let all = || self.rules.iter().chain(&self.views);
        let is_withheld = |name| self.withheld.iter().any(|it| *it == name);
        let is_read = |name| {
            is_withheld(name)
                || self.rules.iter().any(|rule| uses_name(rule, name))
                || self.views.iter().any(|view| computes_from(view, name))
                || by_position()
        };
        let (name, what) = table.shifts(accepted).into_iter().find_map(|shift| match shift {
            Shift::Reused(name) => is_read(name).then_some((name, "may once have named another column")),
            Shift::Moved(name) => by_position().then_some((name, "has the position of another column")),
            Shift::MovedWithin(name) => (is_read(name) && all().any(|query| uses_whole(query, name)))
                .then_some((name, "has a field in the position of another")),
        })?;
        Some(format!("'{name}' {what}; if the rule is right for it as it is now, add it to reused_names"))
    }
}
