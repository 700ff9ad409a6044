//! The list of a `SELECT`: wildcards, the names of the result's columns, and references to an item by its alias or
//! position.

use holdfast_functions::{Type, Typed, nested};
use holdfast_protocol::ErrorCode;
use itertools::Itertools;

use super::call::has_aggregate;
use super::scope::{Field, Scope};
use super::{Binder, Result, invalid};
use crate::limits::MAX_EXPANDED_COLUMNS;
use crate::syntax::SqlError;
use crate::syntax::ast::{Expr, ExprKind, Ident, Literal, SelectItem, Span, Wildcard};

pub struct Item<'q> {
    pub source: Source<'q>,
    pub name: Option<Ident>,
    pub span: Span,
}

#[derive(Clone, Copy)]
pub enum Source<'q> {
    Expr(&'q Expr),
    /// A column that a wildcard stands for.
    Field(&'q Field),
    /// `a_row.*`, with its aliases. How many columns that is shows only when the row is bound.
    Fields(&'q Expr, &'q [Ident]),
}

impl Item<'_> {
    /// For `GROUP BY AUTO`.
    pub fn can_be_key(&self) -> bool {
        fn is_of_groups(expr: &Expr) -> bool {
            matches!(&expr.kind, ExprKind::Grouping(_))
                || matches!(&expr.kind, ExprKind::Call(call) if call.over.is_some())
                || expr.children().into_iter().any(is_of_groups)
        }
        self.expr().is_none_or(|expr| !has_aggregate(expr) && !is_of_groups(expr))
    }

    pub fn expr(&self) -> Option<&Expr> {
        match self.source {
            Source::Expr(expr) | Source::Fields(expr, _) => Some(expr),
            Source::Field(_) => None,
        }
    }
}

pub fn expand<'q>(items: &'q [SelectItem], from: &'q [Field], scope: &Scope<'q>) -> Result<Vec<Item<'q>>> {
    let mut expanded = Vec::new();
    for item in items {
        match item {
            SelectItem::Expr { expr, alias } => {
                let name = alias.as_ref().or(last_name(expr)).cloned();
                expanded.push(Item { source: Source::Expr(expr), name, span: expr.span });
            }
            SelectItem::Wildcard(wildcard) => expanded.extend(expand_wildcard(wildcard, from, scope)?),
        }
        if expanded.len() > MAX_EXPANDED_COLUMNS {
            return Err(SqlError::too_complex(format!("a SELECT of more than {MAX_EXPANDED_COLUMNS} columns")));
        }
    }
    Ok(expanded)
}

/// Only a chain of names gives its column a name: `r.a` does, but `r[1].a` does not.
fn last_name(expr: &Expr) -> Option<&Ident> {
    match &expr.kind {
        ExprKind::Name(name) => Some(name.last()),
        ExprKind::Field(row, name) => last_name(row).and(Some(name)),
        _ => None,
    }
}

fn expand_wildcard<'q>(wildcard: &'q Wildcard, from: &'q [Field], scope: &Scope<'q>) -> Result<Vec<Item<'q>>> {
    let Wildcard { of, aliases, exclude, replace, span } = wildcard;
    let mut fields = match of.as_ref().map(|of| &of.kind) {
        None => from.iter().collect(),
        Some(ExprKind::Name(name)) => scope.columns_of(&name.0),
        Some(_) => Vec::new(),
    };
    fields.retain(|field| !field.is_metadata);
    if fields.iter().any(|field| !field.hidden) {
        fields.retain(|field| !field.hidden);
    }
    if let (Some(row), []) = (of, &fields[..]) {
        if !exclude.is_empty() || !replace.is_empty() {
            return Err(SqlError::not_supported(*span, "EXCLUDE or REPLACE of a row's fields"));
        }
        if let ExprKind::Name(name) = &row.kind
            && scope.lookup(name)?.is_none()
        {
            return Err(SqlError::new(
                ErrorCode::TableNotFound,
                row.span,
                format!("no table in FROM is called '{name}'"),
            ));
        }
        return Ok(vec![Item { source: Source::Fields(row, aliases), name: None, span: *span }]);
    }
    for name in exclude.iter().chain(replace.iter().map(|(_, name)| name)) {
        if !fields.iter().any(|field| field.is_named(name)) {
            return Err(SqlError::new(ErrorCode::ColumnNotFound, name.span, format!("column '{name}' does not exist")));
        }
    }
    fields.retain(|field| !field.denied && !exclude.iter().any(|name| field.is_named(name)));
    if fields.is_empty() {
        return Err(invalid(*span, "* stands for no column here"));
    }
    check_aliases(aliases, fields.len())?;
    let items = fields.into_iter().enumerate().map(|(index, field)| {
        let replacement = replace.iter().find(|(_, name)| field.is_named(name));
        let source = replacement.map_or(Source::Field(field), |(expr, _)| Source::Expr(expr));
        Item { source, name: aliases.get(index).map(wildcard_alias).or(field.name.clone()), span: *span }
    });
    Ok(items.collect())
}

/// Here alone, Trino puts a name without quotes into capitals.
fn wildcard_alias(alias: &Ident) -> Ident {
    Ident { text: if alias.quoted { alias.text.clone() } else { alias.text.to_uppercase() }, ..alias.clone() }
}

pub fn check_aliases(aliases: &[Ident], columns: usize) -> Result<()> {
    match aliases {
        [first, ..] if aliases.len() != columns => {
            Err(invalid(first.span, format!("there are {columns} columns, but names for {}", aliases.len())))
        }
        _ => Ok(()),
    }
}

/// The index of the column that a number in `GROUP BY`, `ORDER BY` or `DISTINCT ON` stands for.
pub fn position(expr: &Expr, columns: usize) -> Result<Option<usize>> {
    let ExprKind::Literal(Literal::Integer(number)) = expr.kind else { return Ok(None) };
    match usize::try_from(number) {
        Ok(number) if (1..=columns).contains(&number) => Ok(Some(number - 1)),
        _ => Err(invalid(expr.span, format!("the result has no column number {number}"))),
    }
}

/// A key of `GROUP BY` may be the position of an item, or its alias if no column has that name.
pub fn meant_by<'q>(key: &'q Expr, items: &[Item<'q>], rows: &Scope) -> Result<Source<'q>> {
    if let Some(index) = position(key, items.len())? {
        let unexpanded = items[..index].iter().find(|item| matches!(item.source, Source::Fields(..)));
        return Ok(unexpanded.unwrap_or(&items[index]).source);
    }
    let ExprKind::Name(name) = &key.kind else { return Ok(Source::Expr(key)) };
    if name.0.len() > 1 || rows.lookup(name)?.is_some() {
        return Ok(Source::Expr(key));
    }
    match items.iter().filter(|item| item.name.as_ref() == Some(name.last())).at_most_one() {
        Ok(item) => Ok(item.map_or(Source::Expr(key), |item| item.source)),
        Err(_) => Err(invalid(key.span, format!("column '{name}' is ambiguous"))),
    }
}

impl Binder<'_> {
    /// The columns that an item gives, and their names.
    pub(super) fn item<'q>(&mut self, item: &Item<'q>, scope: &Scope<'q>) -> Result<Vec<(Option<Ident>, Typed)>> {
        let (row, aliases) = match item.source {
            Source::Expr(expr) => return Ok(vec![(item.name.clone(), self.expr(expr, scope)?)]),
            Source::Field(field) => return Ok(vec![(item.name.clone(), scope.refer_to(field).value(item.span)?)]),
            Source::Fields(row, aliases) => (self.reusable(row, scope)?, aliases),
        };
        let Type::Row(fields) = &row.ty else {
            return Err(invalid(item.span, format!(".* takes a table or a row, not {}", row.ty)));
        };
        check_aliases(aliases, fields.len())?;
        let columns = fields.iter().enumerate().map(|(index, field)| {
            let own_name = field.name.as_deref().map(|name| Ident::new(name, item.span));
            Ok((aliases.get(index).map(wildcard_alias).or(own_name), nested::field(row.clone(), index)?))
        });
        columns.collect()
    }
}
