//! `DELETE`, `UPDATE` and `MERGE`, as a query that gives one row for each row that changes.
//!
//! ```text
//! project   each column by CASE on the clause; the new partition; is it added; the old row's file and position
//!   filter    some clause holds
//!     project   the number of the first clause that holds
//!       join      RIGHT if a clause inserts, and else INNER; a DELETE or an UPDATE has its WHERE instead
//!         scan      the target, with each row's file and position
//!         source
//! ```
//!
//! An update is one row that both deletes and adds, so no retry of a task can keep one half without the other. A row that
//! two source rows change is noticed by its writer, which gets its position twice.

use datafusion::common::TableReference;
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, lit};
use holdfast_connector::{Layout, RowSource, WritePlan};
use holdfast_functions::ops::{self, literal};
use holdfast_functions::{Context, Type, Typed};
use holdfast_protocol::{ErrorCode, QueryError};
use itertools::Itertools;

use super::relation::{names_path, with_alias};
use super::scope::{Field, Names, Relation, Scope};
use super::write::sources;
use super::{Binder, Bound, PinnedTables, Result, at, reading_of};
use crate::plan::build;
use crate::syntax::SqlError;
use crate::syntax::ast::{
    self, Clause, JoinCondition, Query, QueryBody, RelationKind, RowAction, RowChanges, Select, SelectItem,
};

/// Also returns the name of the target's scan, if that only finds the rows to change. With a clause that inserts, it
/// also shows which rows are there.
pub fn bind_row_changes(
    changes: &RowChanges,
    query: &Query,
    plan: &mut dyn WritePlan,
    tables: &PinnedTables,
    context: &Context,
) -> Result<(Bound, Option<TableReference>)> {
    let (query, context) = reading_of(query, tables, context)?;
    let QueryBody::Select(select) = &query.body else { unreachable!("the parser makes a SELECT") };
    let mut binder = Binder { names_path: names_path(query), ..Binder::new(tables, &context) };
    let (rows, old) = binder.candidates(changes, select, plan).map_err(at(query.span))?;
    let finder = old.fields[old.source.file].column.relation.clone().filter(|_| !changes.has(RowAction::Insert));
    let layout = plan.layout().expect("a change of rows has one");
    let changed = binder.changed_rows(rows, &Statement { changes, select, layout, old }).map_err(at(query.span))?;
    Ok((binder.into_bound(changed)?, finder))
}

/// The target's rows as they are stored, with the columns that the user may not name.
struct OldRows {
    source: RowSource,
    /// One for each column of the source.
    fields: Vec<Field>,
}

struct Statement<'a> {
    changes: &'a RowChanges,
    select: &'a Select,
    layout: &'a Layout,
    old: OldRows,
}

impl Statement<'_> {
    fn expr(&self, position: usize) -> &ast::Expr {
        let SelectItem::Expr { expr, .. } = &self.select.items[position] else { unreachable!("the parser adds no *") };
        expr
    }

    fn old(&self, column: usize) -> Typed {
        self.old.fields[column].value()
    }
}

impl Binder<'_> {
    /// The rows, or the pairs of rows, that the clauses choose among.
    fn candidates(
        &mut self,
        changes: &RowChanges,
        select: &Select,
        plan: &mut dyn WritePlan,
    ) -> Result<(Relation, OldRows)> {
        let from = select.from.as_ref().expect("the parser gives a target");
        let RelationKind::Join(join) = &from.kind else {
            let (Relation { plan, fields }, old) = self.target(from, plan)?;
            let scope = Scope::EMPTY.nested(Names::Columns(&fields));
            let conjuncts = select.filter.as_ref().map(|it| self.conjuncts(it, "WHERE", &scope)).transpose()?;
            return Ok((Relation { plan: self.keep_where(plan, conjuncts.unwrap_or_default())?, fields }, old));
        };
        let JoinCondition::On(condition) = &join.condition else { unreachable!("a MERGE has ON") };
        let (target, old) = self.target(&join.left, plan)?;
        let source = self.relation(&join.right, &Scope::EMPTY, &Scope::EMPTY)?;
        let fields = [target.fields, source.fields].concat();
        let conjuncts = self.conjuncts(condition, "ON", &Scope::EMPTY.nested(Names::Columns(&fields)))?;
        let kind = if changes.has(RowAction::Insert) { JoinType::Right } else { JoinType::Inner };
        let plan = self.plain_join(target.plan, source.plan, kind, conjuncts, condition.span)?;
        Ok((Relation { plan, fields }, old))
    }

    fn target(&mut self, target: &ast::Relation, plan: &mut dyn WritePlan) -> Result<(Relation, OldRows)> {
        let table = match &target.kind {
            RelationKind::Table(table) => &self.tables[&self.mention(table)?],
            RelationKind::Aliased(table, alias) => {
                let (relation, old) = self.target(table, plan)?;
                return Ok((with_alias(relation, alias)?, old));
            }
            _ => unreachable!("the parser gives a table"),
        };
        // The scan below has no barrier. The rules have refused already, unless pinning found another name of the table.
        if table.policy.is_some() {
            let message = "you may not change a table that is filtered or masked for you";
            return Err(SqlError::new(ErrorCode::PermissionDenied, target.span, message));
        }
        let provider = self.provider(table);
        let blame = |QueryError { code, message }| SqlError::new(code, target.span, message);
        let source = plan.change_rows_of(provider.as_ref()).map_err(blame)?;
        let Relation { plan, fields } = self.scan_of(source.table.clone(), table, target.span)?;
        let visible = Relation { plan, fields: fields[..provider.schema().fields().len()].to_vec() };
        Ok((self.deny(visible, table), OldRows { source, fields }))
    }

    /// Has the columns that `WriteSpec` describes.
    fn changed_rows(&mut self, Relation { plan, fields }: Relation, statement: &Statement) -> Result<Relation> {
        let (layout, source) = (statement.layout, &statement.old.source);
        let of_pairs = Scope::EMPTY.nested(Names::Columns(&fields));
        // Where no row of the target matches, a name that both sides have can only mean the source's column.
        let of_source = of_pairs.with(Names::Columns(&fields[source.file..]));
        let scope = |clause: &Clause| if clause.action == RowAction::Insert { &of_source } else { &of_pairs };
        let clauses = statement.changes.clauses.iter().map(|clause| (clause, scope(clause))).collect_vec();

        let (plan, number) = self.choose_clause(plan, &clauses, statement)?;
        let (rows, steps) = self.in_clause(statement.changes.verb, |binder| {
            clauses.iter().map(|(clause, scope)| binder.new_row(clause, scope, statement)).collect::<Result<Vec<_>>>()
        })?;
        let plan = self.take_steps(plan, steps)?;
        let labels = layout.columns.iter().map(|it| it.name.as_str()).chain(layout.has_row_ids.then_some("row_id"));
        let mut values = Vec::new();
        for (column, label) in labels.chain(["is_added"]).enumerate() {
            values.push((label, self.by_clause(&number, rows.iter().map(|row| row[column].clone()).collect())?));
        }
        let stored = values.len() - 1;
        values.extend([("file", statement.old(source.file)), ("position", statement.old(source.position))]);
        let Relation { plan, mut fields } = self.define(plan, Vec::new(), values)?;

        let mut partition = Vec::new();
        for (column, transform) in &layout.partitioning {
            partition.push(("partition", transform.apply(fields[*column].value(), self.context)?));
        }
        let partitioned = self.define(plan, fields.clone(), partition)?;
        fields.splice(stored..stored, partitioned.fields);
        Ok(Relation { plan: partitioned.plan, fields })
    }

    /// Keeps the rows for which some clause holds, and returns the number of the first.
    fn choose_clause(
        &mut self,
        plan: LogicalPlan,
        clauses: &[(&Clause, &Scope)],
        statement: &Statement,
    ) -> Result<(LogicalPlan, Typed)> {
        let boolean = |expr| Typed::new(expr, Type::Boolean);
        let (number, steps) = self.in_clause("WHEN", |binder| {
            let mut first_of = |inserts: bool| {
                let mut whens = vec![(literal::boolean(false), Typed::null(Type::Bigint)?)];
                for ((clause, scope), number) in clauses.iter().zip(0..) {
                    if (clause.action == RowAction::Insert) == inserts {
                        let holds = clause.condition.map(|it| binder.predicate(statement.expr(it), scope));
                        whens.push((boolean(holds.unwrap_or(Ok(lit(true)))?), Typed::bigint(number)));
                    }
                }
                Result::Ok(ops::case(None, whens, None, binder.context)?)
            };
            let (matched, unmatched) = (first_of(false)?, first_of(true)?);
            let is_unmatched = match statement.changes.has(RowAction::Insert) {
                true => ops::is_null(statement.old(statement.old.source.file)),
                false => literal::boolean(false),
            };
            Ok(ops::case(None, vec![(is_unmatched, unmatched)], Some(matched), binder.context)?)
        })?;
        let column = self.ids.fresh("clause");
        let numbered = build::extend(self.take_steps(plan, steps)?, vec![(column.clone(), number.expr)])?;
        let number = Expr::Column(column);
        Ok((build::filter(numbered, Some(number.clone().is_not_null()))?, Typed::new(number, Type::Bigint)))
    }

    /// What a clause gives each stored column, and then whether it adds that row. A delete has no values.
    fn new_row(&mut self, clause: &Clause, scope: &Scope, statement: &Statement) -> Result<Vec<Option<Typed>>> {
        let (layout, source, mut row) = (statement.layout, &statement.old.source, Vec::new());
        if clause.action == RowAction::Delete {
            row.resize(layout.columns.len() + usize::from(layout.has_row_ids), None);
            row.push(Some(literal::boolean(false)));
            return Ok(row);
        }
        let (is_update, span) = (clause.action == RowAction::Update, statement.expr(clause.values[0]).span);
        for (position, given) in sources(&clause.columns, layout, clause.values.len(), span)?.into_iter().enumerate() {
            let column = &layout.columns[position];
            row.push(Some(match given.map(|value| statement.expr(clause.values[value])) {
                Some(expr) => self.expr(expr, scope).and_then(|it| self.stored_value(Some(it), column, expr.span))?,
                None => self.stored_value(is_update.then(|| statement.old(position)), column, span)?,
            }));
        }
        if let Some([stored, first]) = source.row_ids.map(|columns| columns.map(|it| statement.old(it))) {
            let inherited = Typed::new(first.expr + statement.old(source.position).expr, Type::Bigint);
            // It is NULL for a new row, which gets its id at the commit.
            row.push(Some(ops::coalesce(vec![stored, inherited], self.context)?));
        }
        row.push(Some(literal::boolean(true)));
        Ok(row)
    }

    /// The value that the clause with this `number` gives. No row computes another clause's, since that could fail.
    fn by_clause(&self, number: &Typed, values: Vec<Option<Typed>>) -> Result<Typed> {
        let is_plain = |value: &Typed| matches!(value.expr, Expr::Column(_) | Expr::Literal(..));
        let first = values.iter().flatten().next().expect("a statement that adds no rows has no columns");
        if values.iter().all(|value| value.as_ref().map_or(is_plain(first), |it| it.expr == first.expr)) {
            return Ok(first.clone());
        }
        let whens = values.into_iter().zip(0..).filter_map(|(value, number)| Some((Typed::bigint(number), value?)));
        Ok(ops::case(Some(number.clone()), whens.collect(), None, self.context)?)
    }
}
