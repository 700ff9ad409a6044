//! The names of columns: how those in a table are matched, and what those in a result are called.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, ObjectNamePart, Query, Select, SelectItem, Statement, VisitMut, VisitorMut,
};
use itertools::Itertools;

const MAX_NAME_CHARS: usize = 100;

/// Names each computed column by its text, and adds a number to a name that its `SELECT` has used already.
/// DataFusion would name `x + 1` `t.x + Int64(1)`, and refuse `SELECT x, x`.
pub fn name_columns(statement: &mut Statement) {
    let ControlFlow::Continue(()) = statement.visit(&mut Namer);
}

struct Namer;

impl VisitorMut for Namer {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        let is_wildcard = |item: &SelectItem| matches!(item, SelectItem::Wildcard(all) if all.to_string().is_empty());
        let has_every_column = select.projection.iter().any(is_wildcard);
        let mut taken = Taken::default();
        for item in &mut select.projection {
            match item {
                SelectItem::ExprWithAlias { alias, .. } if !taken.claim(None, normalize(alias)) => {
                    *alias = taken.numbered(&normalize(alias));
                }
                SelectItem::UnnamedExpr(expr) => {
                    if let Some(alias) = alias_for(expr, has_every_column, &mut taken) {
                        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
                    }
                }
                _ => {}
            }
        }
        ControlFlow::Continue(())
    }
}

fn alias_for(expr: &Expr, has_every_column: bool, taken: &mut Taken) -> Option<Ident> {
    let (qualifier, column) = match expr {
        Expr::Nested(inner) => return alias_for(inner, has_every_column, taken),
        Expr::Identifier(column) => (None, column),
        Expr::CompoundIdentifier(parts) => (parts.iter().nth_back(1).map(normalize), parts.last()?),
        // Of a struct, it makes several columns.
        Expr::Function(function) if function.name.to_string().eq_ignore_ascii_case("unnest") => return None,
        computed => {
            let text: String = computed.to_string().chars().take(MAX_NAME_CHARS).collect();
            return Some(if taken.claim(None, text.clone()) { quoted(text) } else { taken.numbered(&text) });
        }
    };
    (has_every_column || !taken.claim(qualifier, normalize(column))).then(|| taken.numbered(&normalize(column)))
}

/// The names in a `SELECT` list, each with its qualifiers. `a.id` and `b.id` do not clash, but `id` does with both.
#[derive(Default)]
struct Taken {
    qualifiers: HashMap<String, HashSet<Option<String>>>,
    last_numbers: HashMap<String, usize>,
}

impl Taken {
    fn claim(&mut self, qualifier: Option<String>, name: String) -> bool {
        let others = self.qualifiers.entry(name).or_default();
        let is_free = others.is_empty() || (qualifier.is_some() && !others.contains(&None));
        is_free && others.insert(qualifier)
    }

    fn numbered(&mut self, name: &str) -> Ident {
        loop {
            let number = self.last_numbers.entry(name.to_owned()).or_default();
            *number += 1;
            let candidate = format!("{name}_{number}");
            if self.claim(None, candidate.clone()) {
                return quoted(candidate);
            }
        }
    }
}

/// Lets `vendorid` and `VendorID`, without quotes, both name a column that a table spells `VendorID`.
pub fn match_capitals(query: &mut Query, columns: impl Iterator<Item = String>) {
    let mut spellings = columns.unique().into_group_map_by(|name| name.to_ascii_lowercase());
    spellings.retain(|lowercase, spellings| spellings.len() == 1 && spellings[0] != *lowercase);
    if !spellings.is_empty() {
        let ControlFlow::Continue(()) = query.visit(&mut Speller(spellings));
    }
}

/// Respells aliases and qualifiers too, so that they still match their uses.
struct Speller(HashMap<String, Vec<String>>);

impl VisitorMut for Speller {
    type Break = Infallible;

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Expr::Function(function) = expr
            && let [ObjectNamePart::Identifier(name)] = &mut function.name.0[..]
            && self.0.contains_key(&normalize(name))
        {
            *name = quoted(normalize(name));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_ident(&mut self, name: &mut Ident) -> ControlFlow<Infallible> {
        if let Some(spellings) = self.0.get(&normalize(name)).filter(|_| name.quote_style.is_none()) {
            (name.value, name.quote_style) = (spellings[0].clone(), Some('"'));
        }
        ControlFlow::Continue(())
    }
}

pub fn normalize(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

pub fn quoted(name: String) -> Ident {
    Ident::with_quote('"', name)
}
