//! `JSON_TABLE`, as the `UNNEST` of one expression that gives each document's rows as an array.
//!
//! A path is a `transform` of its items, whose lambda computes the columns and, by the same rule, the nested paths.

use datafusion::common::DataFusionError;
use holdfast_functions::json::search::Search;
use holdfast_functions::json::table::{Combination, combine};
use holdfast_functions::json::{Format, Input};
use holdfast_functions::lambda::{self, Argument};
use holdfast_functions::ops::literal;
use holdfast_functions::{Typed, call, nested};
use itertools::Itertools;

use super::expr::type_of;
use super::json::{canonical, returned_as, wrapping};
use super::scope::{Field, Names, Relation, Scope};
use super::{Binder, Result, invalid};
use crate::syntax::SqlError;
use crate::syntax::ast::{
    Ident, JsonBehavior, JsonChildren, JsonColumn, JsonJoins, JsonPlan, JsonTable, JsonValueColumn,
};

/// An array of rows, and the name of each field. A field without one is only there so that no row is empty.
struct Rows {
    array: Typed,
    names: Vec<Option<Ident>>,
}

/// What is the same for all paths of one table.
#[derive(Clone, Copy)]
struct Table<'q, 's> {
    ast: &'q JsonTable,
    scope: &'s Scope<'s>,
}

impl Binder<'_> {
    /// Like [`Self::unnest`].
    pub(super) fn json_table(
        &mut self,
        input: Relation,
        ast: &JsonTable,
        padded: bool,
        lateral: &Scope,
    ) -> Result<Relation> {
        let order = ast.leaves().into_iter().filter_map(JsonColumn::name).collect_vec();
        if let Some(name) = order.iter().duplicates_by(|name| canonical(name)).next() {
            return Err(invalid(name.span, format!("JSON_TABLE has two columns called '{name}'")));
        }
        let scope = lateral.nested(Names::Columns(&input.fields));
        let (rows, steps) = self.in_clause("JSON_TABLE", |binder| {
            let children = match &ast.plan {
                JsonPlan::Default { .. } => None,
                JsonPlan::Specific(JsonJoins::Path(name, children)) if Some(name) == ast.path.name.as_ref() => {
                    children.as_ref()
                }
                JsonPlan::Specific(_) => {
                    return Err(invalid(ast.path.path_span, "a PLAN must start with the name of this path"));
                }
            };
            let search = binder.search(&ast.path, &JsonBehavior::Null, &JsonBehavior::Null, &scope)?;
            binder.path_rows(search, &ast.columns, children, Table { ast, scope: &scope })
        })?;
        let plan = self.take_steps(input.plan, steps)?;
        let Relation { plan, fields } =
            self.unnest_values(Relation { plan, ..input }, vec![rows.array], false, padded)?;
        let mut fields = fields.into_iter().zip(rows.names).filter(|(_, name)| name.is_some()).collect_vec();
        fields.sort_by_key(|(_, name)| name.as_ref().map(|name| name.span.start));
        let shown = |name: Ident| Ident { text: canonical(&name), ..name };
        let fields = fields.into_iter().map(|(field, name)| Field { name: name.map(shown), ..field });
        Ok(Relation { plan, fields: fields.collect() })
    }

    fn path_rows(
        &mut self,
        search: Search,
        columns: &[JsonColumn],
        plan: Option<&JsonChildren>,
        table: Table,
    ) -> Result<Rows> {
        let context = self.context;
        let items = Search { on_error: (!table.ast.fails_on_error).then(literal::null), ..search }.items(context)?;
        let mut bound = None;
        let args = vec![Argument::Value(items), Argument::Lambda { arity: 1 }];
        let transformed = lambda::call("transform", args, context, &mut |_, parameters| match bound
            .insert(self.item_rows(&parameters[0], columns, plan, table))
        {
            Ok(rows) => Ok(rows.array.clone()),
            Err(error) => Err(DataFusionError::Plan(error.message.clone())),
        });
        let names = bound.transpose()?.map(|rows| rows.names).unwrap_or_default();
        Ok(Rows { array: call("flatten", vec![transformed?], context)?, names })
    }

    /// `item` is a row of its text and its number.
    fn item_rows(
        &mut self,
        item: &Typed,
        columns: &[JsonColumn],
        plan: Option<&JsonChildren>,
        table: Table,
    ) -> Result<Rows> {
        let (text, number) = (nested::field(item.clone(), 0)?, nested::field(item.clone(), 1)?);
        let (mut values, mut names) = (vec![number.clone()], vec![None]);
        for column in columns {
            values.push(match column {
                JsonColumn::Ordinality(_) => number.clone(),
                JsonColumn::Value(column) => self.json_column(&text, column, table)?,
                JsonColumn::Nested { .. } => continue,
            });
            names.push(column.name().cloned());
        }
        let own = Rows { array: call("$array", vec![call("$row", values, self.context)?], self.context)?, names };
        let mut paths = columns.iter().filter(|column| matches!(column, JsonColumn::Nested { .. })).collect_vec();
        let (outer, children) = match (&table.ast.plan, plan) {
            (_, Some(JsonChildren { outer, children })) => {
                (*outer, self.planned_rows(&text, children, &mut paths, table)?)
            }
            (_, None) if paths.is_empty() => return Ok(own),
            (JsonPlan::Specific(_), None) => return Err(left_out(table)),
            (JsonPlan::Default { outer, union }, None) => {
                let parts = paths.drain(..).map(|path| self.nested_rows(&text, path, None, table)).try_collect()?;
                (*outer, self.combined(siblings(*union), parts))
            }
        };
        if !paths.is_empty() {
            return Err(left_out(table));
        }
        Ok(self.combined(if outer { Combination::Outer } else { Combination::Cross }, vec![own, children]))
    }

    /// Takes each path that the plan names out of `paths`.
    fn planned_rows(
        &mut self,
        text: &Typed,
        plan: &JsonJoins,
        paths: &mut Vec<&JsonColumn>,
        table: Table,
    ) -> Result<Rows> {
        match plan {
            JsonJoins::Path(name, children) => match paths.iter().position(|path| path.name() == Some(name)) {
                Some(at) => self.nested_rows(text, paths.remove(at), children.as_ref(), table),
                None => Err(invalid(name.span, format!("the PLAN has no path '{name}' left at this level"))),
            },
            JsonJoins::Siblings { union, parts } => {
                let parts = parts.iter().map(|part| self.planned_rows(text, part, paths, table)).try_collect()?;
                Ok(self.combined(siblings(*union), parts))
            }
        }
    }

    fn nested_rows(
        &mut self,
        text: &Typed,
        path: &JsonColumn,
        plan: Option<&JsonChildren>,
        table: Table,
    ) -> Result<Rows> {
        let JsonColumn::Nested { path, columns, .. } = path else { unreachable!("it was chosen as a nested path") };
        self.path_rows(search_in(text, path.clone()), columns, plan, table)
    }

    fn combined(&self, combination: Combination, parts: Vec<Rows>) -> Rows {
        let (arrays, names): (_, Vec<_>) = parts.into_iter().map(|rows| (rows.array, rows.names)).unzip();
        Rows { array: combine(combination, arrays, self.context), names: names.concat() }
    }

    fn json_column(&mut self, text: &Typed, column: &JsonValueColumn, table: Table) -> Result<Typed> {
        let by_name = || format!("lax $.\"{}\"", canonical(&column.name).replace('"', "\"\""));
        let inherited = if table.ast.fails_on_error { JsonBehavior::Error } else { JsonBehavior::Null };
        let search = Search {
            on_empty: self.json_default(&column.on_empty, table.scope)?,
            on_error: self.json_default(column.on_error.as_ref().unwrap_or(&inherited), table.scope)?,
            ..search_in(text, column.path.clone().unwrap_or_else(by_name))
        };
        if column.returning.format.is_none() {
            return Ok(search.value(type_of(&column.returning.ty)?, self.context)?);
        }
        let found = search.query(wrapping(column.wrapper, column.omit_quotes, column.name.span)?, self.context)?;
        returned_as(found, &column.returning, self.context)
    }
}

fn search_in(text: &Typed, path: String) -> Search {
    let document = Input { value: text.clone(), format: Some(Format::Json) };
    Search { document, path, passing: Vec::new(), on_empty: None, on_error: None }
}

fn siblings(union: bool) -> Combination {
    if union { Combination::Union } else { Combination::Cross }
}

fn left_out(table: Table) -> SqlError {
    invalid(table.ast.path.path_span, "a PLAN must name every nested path")
}
