//! `UNNEST`.

use datafusion::common::{Column, NullHandling, UnnestOptions};
use datafusion::functions_nested::expr_fn::range;
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use holdfast_functions::error::not_supported;
use holdfast_functions::ops::{self, literal};
use holdfast_functions::{Type, Typed, call, nested};
use itertools::Itertools;

use super::scope::{Field, Names, Relation, Scope};
use super::{Binder, Result, invalid};
use crate::plan::build::{self, Definition};
use crate::syntax::ast::{Call, Ident, RelationKind};

impl Binder<'_> {
    /// Repeats each row of `input` for the elements of its values, and gives only the new fields. A row without any
    /// is dropped, unless it is `padded` with NULLs.
    pub(super) fn unnest(
        &mut self,
        Relation { plan, fields }: Relation,
        kind: &RelationKind,
        padded: bool,
        lateral: &Scope,
    ) -> Result<Relation> {
        let (values, ordinality) = match kind {
            RelationKind::Unnest { values, ordinality } => (values, *ordinality),
            RelationKind::JsonTable(table) => {
                return self.json_table(Relation { plan, fields }, table, padded, lateral);
            }
            _ => unreachable!("only those two are unnested"),
        };
        let scope = lateral.nested(Names::Columns(&fields));
        let (bound, steps) = self.in_clause("UNNEST", |binder| binder.exprs(values, &scope))?;
        if let Some((value, ast)) =
            bound.iter().zip(values).find(|(it, _)| !matches!(it.ty, Type::Array(_) | Type::Map(..)))
        {
            return Err(invalid(ast.span, format!("UNNEST takes an array or a map, not {}", value.ty)));
        }
        let plan = self.take_steps(plan, steps)?;
        self.unnest_values(Relation { plan, fields }, bound, ordinality, padded)
    }

    pub(super) fn unnest_values(
        &mut self,
        input: Relation,
        values: Vec<Typed>,
        ordinality: bool,
        padded: bool,
    ) -> Result<Relation> {
        let context = self.context;
        // A map is read twice, and so is anything whose elements are counted.
        let sources =
            values.iter().map(|value| Field::new(None, self.ids.fresh("list"), value.ty.clone())).collect_vec();
        let computed = sources.iter().zip(values).map(|(source, value)| (source.column.clone(), value.expr));
        let plan = build::extend(input.plan, computed.collect())?;

        let (mut lists, mut elements) = (Vec::new(), Vec::new());
        let mut add = |binder: &mut Self, list: Expr, ty: &Type, is_spread: bool| {
            let column = binder.ids.fresh("element");
            lists.push((column.clone(), list));
            elements.push((Field::new(None, column, ty.clone()), is_spread));
        };
        for source in &sources {
            match &source.ty {
                Type::Map(key, value) => {
                    add(self, call("map_keys", vec![source.value()], context)?.expr, key, false);
                    add(self, call("map_values", vec![source.value()], context)?.expr, value, false);
                }
                Type::Array(item) => add(self, source.value().expr, item, true),
                _ => {}
            }
        }
        if ordinality {
            let length = |source: &Field| {
                ops::coalesce(vec![call("cardinality", vec![source.value()], context)?, literal::bigint(0)], context)
            };
            let longest = call("greatest", sources.iter().map(length).try_collect()?, context)?;
            add(self, range(lit(1_i64), longest.expr + lit(1_i64), lit(1_i64)), &Type::Bigint, false);
        }
        let is_kept = |column: &Column| sources.iter().all(|source| source.column != *column);
        let kept = plan.schema().columns().into_iter().filter(is_kept).collect();
        self.spread_rows(side_by_side(plan, kept, lists, padded)?, elements)
    }

    /// The extension `SELECT unnest(array)`.
    pub(super) fn unnest_call(&mut self, call: &Call, scope: &Scope) -> Result<Typed> {
        self.context.check_extension(true)?;
        if self.block.clause != "SELECT" || scope.is_in_lambda() {
            return Err(invalid(call.name.span, "UNNEST belongs in FROM, as in CROSS JOIN UNNEST(list) AS t(element)"));
        }
        let Ok([Typed { expr, ty: Type::Array(item) }]) = <[_; 1]>::try_from(self.exprs(&call.args, scope)?) else {
            return Err(invalid(call.name.span, "in the SELECT list, unnest takes one array"));
        };
        let column = self.ids.fresh("element");
        self.block.unnested.push((column.clone(), expr));
        Ok(Typed { expr: column.into(), ty: *item })
    }

    /// Calls of `unnest` go side by side, unless one takes the elements of another.
    pub(super) fn unnest_items(&mut self, mut plan: LogicalPlan) -> Result<LogicalPlan> {
        let mut waiting = std::mem::take(&mut self.block.unnested);
        let mut levels = Vec::new();
        while !waiting.is_empty() {
            let elements = waiting.iter().map(|(column, _)| column.clone()).collect_vec();
            let is_ready = |(_, list): &Definition| list.column_refs().iter().all(|it| !elements.contains(it));
            let (ready, kept) = (waiting.extract_if(.., |it| is_ready(it)).collect_vec(), plan.schema().columns());
            levels.push(ready.len());
            // Engines disagree on which of them go side by side.
            if levels.len() > 1 && levels.iter().any(|calls| *calls > 1) {
                return Err(not_supported("an unnest of an unnest, beside another in the SELECT list,").into());
            }
            plan = side_by_side(plan, kept, ready, false)?;
        }
        Ok(plan)
    }

    /// An array of rows gives a column for each field.
    fn spread_rows(&mut self, plan: LogicalPlan, elements: Vec<(Field, bool)>) -> Result<Relation> {
        let (mut fields, mut computed) = (Vec::new(), Vec::new());
        for (element, is_spread) in elements {
            let (Type::Row(parts), true) = (&element.ty, is_spread) else {
                fields.push(element);
                continue;
            };
            for (index, part) in parts.iter().enumerate() {
                let (Typed { expr, ty }, column) = (nested::field(element.value(), index)?, self.ids.fresh("field"));
                computed.push((column.clone(), expr));
                fields.push(Field::new(
                    part.name.as_deref().map(|name| Ident::new(name, Default::default())),
                    column,
                    ty,
                ));
            }
        }
        Ok(Relation { plan: build::extend(plan, computed)?, fields })
    }
}

/// A row for each element of the longest list, with the elements in the lists' columns.
fn side_by_side(input: LogicalPlan, kept: Vec<Column>, lists: Vec<Definition>, padded: bool) -> Result<LogicalPlan> {
    let columns = lists.iter().map(|(column, _)| column.clone()).collect();
    let nulls = if padded { NullHandling::PreserveAndExpandEmpty } else { NullHandling::Drop };
    let options = UnnestOptions::new().with_null_handling(nulls);
    Ok(unnest_with_options(build::project(input, kept, lists)?, columns, options)?)
}
