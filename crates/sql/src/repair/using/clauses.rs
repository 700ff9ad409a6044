//! The rest of a `SELECT`, with each merged column, and `*`, replaced by what it stands for.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::common::{Result, not_impl_datafusion_err};
use datafusion::sql::sqlparser::ast::{
    ExcludeSelectItem, Expr, Query, Select, SelectItem, SelectItemQualifiedWildcardKind, VisitMut, VisitorMut,
    WildcardAdditionalOptions,
};

use super::Names;
use super::source::{Column, Source};
use crate::names::{normalize, quoted};

impl Source {
    pub fn write_clauses(&self, select: &mut Select) -> Result<()> {
        let mut items = Vec::new();
        for item in std::mem::take(&mut select.projection) {
            match item {
                SelectItem::Wildcard(options) => {
                    let refusal = || not_impl_datafusion_err!("*{options} is not supported with USING or NATURAL");
                    let left_out = left_out(&options).filter(|_| options.opt_replace.is_none()).ok_or_else(refusal)?;
                    items.extend(self.columns.iter().filter(|column| !left_out.contains(&column.name)).map(as_item));
                }
                SelectItem::UnnamedExpr(expr) => {
                    items.push(self.merged(&expr).map_or(SelectItem::UnnamedExpr(expr), as_item));
                }
                other => items.push(other),
            }
        }
        select.projection = items;
        self.substitute(&mut select.projection, &[]);
        self.substitute(&mut select.distinct, &[]);
        self.substitute(&mut select.selection, &[]);
        self.substitute(&mut select.group_by, &[]);
        self.substitute(&mut select.having, &[]);
        self.substitute(&mut select.named_window, &[]);
        self.substitute(&mut select.qualify, &[]);
        Ok(())
    }

    /// Subqueries are left alone. There, a name that means a merged column is refused as ambiguous.
    pub fn substitute(&self, clause: &mut impl VisitMut, except: &[String]) {
        let ControlFlow::Continue(()) = clause.visit(&mut Substitution { source: self, except, depth: 0 });
    }

    fn merged(&self, expr: &Expr) -> Option<&Column> {
        let column = match expr {
            Expr::Nested(inner) => return self.merged(inner),
            Expr::Identifier(name) => &self.columns[self.position(&normalize(name))?],
            _ => return None,
        };
        column.is_merged.then_some(column)
    }

    pub fn names_given_by(&self, select: &Select) -> Option<Names> {
        let each: Vec<Names> = select.projection.iter().map(|item| self.names_of(item)).collect::<Option<_>>()?;
        Some(each.concat())
    }

    fn names_of(&self, item: &SelectItem) -> Option<Names> {
        let (names, options): (Names, _) = match item {
            SelectItem::ExprWithAlias { alias, .. } => return Some(vec![normalize(alias)]),
            SelectItem::UnnamedExpr(expr) => return Some(vec![column_name(expr)?]),
            SelectItem::Wildcard(options) => (self.columns.iter().map(|column| column.name.clone()).collect(), options),
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), options) => {
                let table = normalize(table.0.last()?.as_ident()?);
                (self.tables.iter().find(|(name, _)| *name == table)?.1.clone(), options)
            }
            _ => return None,
        };
        let left_out = left_out(options)?;
        Some(names.into_iter().filter(|name| !left_out.contains(name)).collect())
    }
}

fn column_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Nested(inner) => column_name(inner),
        Expr::Identifier(name) => Some(normalize(name)),
        Expr::CompoundIdentifier(parts) => parts.last().map(normalize),
        _ => None,
    }
}

fn as_item(column: &Column) -> SelectItem {
    match column.value.clone() {
        expr @ Expr::CompoundIdentifier(_) => SelectItem::UnnamedExpr(expr),
        expr => SelectItem::ExprWithAlias { expr, alias: quoted(column.name.clone()) },
    }
}

/// `None` if the options do more to the names than leave some out.
fn left_out(options: &WildcardAdditionalOptions) -> Option<Names> {
    if options.opt_ilike.is_some() || options.opt_rename.is_some() {
        return None;
    }
    let excluded = match &options.opt_exclude {
        Some(ExcludeSelectItem::Single(name)) => std::slice::from_ref(name),
        Some(ExcludeSelectItem::Multiple(names)) => names,
        None => &[],
    };
    let excluded = excluded.iter().map(|name| name.0.first().filter(|_| name.0.len() == 1)?.as_ident());
    let excepted =
        options.opt_except.iter().flat_map(|all| [&all.first_element].into_iter().chain(&all.additional_elements));
    excluded.chain(excepted.map(Some)).map(|name| name.map(normalize)).collect()
}

struct Substitution<'a> {
    source: &'a Source,
    except: &'a [String],
    /// In subqueries.
    depth: usize,
}

impl VisitorMut for Substitution<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        let column = self.source.merged(expr).filter(|column| self.depth == 0 && !self.except.contains(&column.name));
        if let Some(column) = column {
            *expr = column.value.clone();
        }
        ControlFlow::Continue(())
    }
}
