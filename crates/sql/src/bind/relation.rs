//! The items of `FROM`: tables, subqueries, aliases and samples.

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::common::{Column, ScalarValue, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, lit};
use holdfast_connector::{MetadataColumn, with_metadata_columns};
use holdfast_functions::{Type, call, cast};
use holdfast_protocol::ErrorCode;
use itertools::Itertools;

use super::items::check_aliases;
use super::scope::{Field, Relation, Scope};
use super::{Binder, PinnedTable, Result, at, invalid};
use crate::plan::{build, is_reserved_name};
use crate::syntax::ast::{self, Alias, Ident, RelationKind, Span, TableRef};
use crate::syntax::{self, SqlError};

impl Binder<'_> {
    /// `lateral` is `outer`, and the relations to the left of this one.
    pub(super) fn relation(&mut self, relation: &ast::Relation, outer: &Scope, lateral: &Scope) -> Result<Relation> {
        let bound = match &relation.kind {
            RelationKind::Table(table) => self.table(table),
            RelationKind::Subquery(query) => self.derived_table(query, outer),
            RelationKind::Lateral(query) => self.derived_table(query, lateral),
            kind @ (RelationKind::Unnest { .. } | RelationKind::JsonTable(_)) => {
                let input = Relation { plan: build::one_row(), fields: Vec::new() };
                self.unnest(input, kind, false, lateral)
            }
            RelationKind::Function { name, args } => self.table_function(name, args, lateral),
            RelationKind::Join(join) => self.join(join, outer, lateral),
            RelationKind::Aliased(input, alias) => with_alias(self.relation(input, outer, lateral)?, alias),
            RelationKind::Sampled { input, percentage, .. } => {
                let input = self.relation(input, outer, lateral)?;
                self.sample(input, percentage)
            }
        };
        bound.map_err(at(relation.span))
    }

    /// Two items that are one column inside are two outside: a grouping set may have either without the other.
    fn derived_table(&mut self, query: &ast::Query, outer: &Scope) -> Result<Relation> {
        let relation = self.query(query, outer)?;
        self.with_own_columns(relation)
    }

    fn table(&mut self, table: &TableRef) -> Result<Relation> {
        let name = &table.name;
        if let [name] = &name.0[..]
            && let Some(relation) = self.mention_cte(name)?
        {
            return match table.period {
                None => Ok(relation),
                Some(_) => Err(invalid(name.span, format!("'{name}' is a WITH query, which has no versions"))),
            };
        }
        let missing = || SqlError::new(ErrorCode::TableNotFound, name.span(), format!("table '{name}' does not exist"));
        let mention = self.mention(table)?;
        let pinned = self.tables.get(&mention).ok_or_else(missing)?;
        // That is for the view's own tables, and not for those of its rules or of other views.
        let drops_zeros = std::mem::take(&mut self.drops_zeros);
        let mut relation = match &pinned.expansion {
            Some(expansion) => self.expand(pinned, expansion, name.span())?,
            None => self.scan(pinned, name.span())?,
        };
        if let Some(policy) = &pinned.policy {
            relation = self.apply_policy(relation, policy, &pinned.path, name.span())?;
        }
        self.drops_zeros = drops_zeros;
        if drops_zeros {
            relation = self.without_zeros(relation, pinned)?;
        }
        if let Some(signature) = &mut self.signature {
            signature.note_table(&pinned.path, &relation.fields);
        }
        Ok(self.deny(relation, pinned))
    }

    /// A denied column keeps its name, which could otherwise come to mean a column of an enclosing query. But it is cut
    /// off from the plan, so that a use of it that nothing checks is an error and not a leak.
    pub(super) fn deny(&mut self, mut relation: Relation, table: &PinnedTable) -> Relation {
        for field in &mut relation.fields {
            // A path may hold the value of any column, as the name of a partition's folder.
            let may_reveal = field.is_metadata && table.is_restricted();
            if may_reveal || field.name.as_ref().is_some_and(|name| table.denied.contains(&name.name)) {
                (field.denied, field.column) = (true, self.ids.fresh("denied"));
            }
        }
        relation
    }

    pub(super) fn scan(&mut self, table: &PinnedTable, span: Span) -> Result<Relation> {
        self.scan_of(self.provider(table), table, span)
    }

    /// The table, with `"$path"` and its like if the statement names one of them.
    pub(super) fn provider(&self, table: &PinnedTable) -> Arc<dyn TableProvider> {
        let with_path = self.names_path.then(|| with_metadata_columns(&*table.provider, &MetadataColumn::IN_SQL));
        with_path.flatten().unwrap_or_else(|| Arc::clone(&table.provider))
    }

    /// `provider` is that of `table`, perhaps with more columns.
    pub(super) fn scan_of(
        &mut self,
        provider: Arc<dyn TableProvider>,
        table: &PinnedTable,
        span: Span,
    ) -> Result<Relation> {
        let qualifier = TableReference::bare(self.ids.fresh_name(table.path.last().map_or("table", String::as_str)));
        let plan = LogicalPlanBuilder::scan(qualifier, provider_as_source(provider), None)?.build()?;
        let (mut fields, mut kept, mut converted) = (Vec::new(), Vec::new(), Vec::new());
        for (qualifier, stored) in plan.schema().iter() {
            let mut column = Column::new(qualifier.cloned(), stored.name());
            let value = cast::import(Expr::Column(column.clone()), stored.data_type())?;
            let name = Ident::new(stored.name().to_lowercase(), span);
            if matches!(value.expr, Expr::Column(_)) && !is_reserved_name(stored.name()) {
                kept.push(column.clone());
            } else {
                column = self.ids.fresh(&name.name);
                converted.push((column.clone(), value.expr));
            }
            fields.push(Field { table: Arc::clone(&table.path), ..Field::new(Some(name), column, value.ty) });
        }
        fields.iter_mut().skip(table.provider.schema().fields().len()).for_each(|field| field.is_metadata = true);
        Ok(Relation { plan: build::project(plan, kept, converted)?, fields })
    }

    /// `SYSTEM` may choose whole blocks of rows, but need not, so both methods draw for each row.
    fn sample(&mut self, Relation { plan, fields }: Relation, percentage: &ast::Expr) -> Result<Relation> {
        let given = self.constant(percentage, "TABLESAMPLE")?;
        let share = match cast::coerce(given, &Type::Double, self.context)?.expr {
            Expr::Literal(ScalarValue::Float64(Some(percent @ 0.0..=100.0)), _) => percent / 100.,
            _ => return Err(invalid(percentage.span, "TABLESAMPLE takes a percentage from 0 to 100")),
        };
        let is_drawn = call("random", Vec::new(), self.context)?.expr.lt(lit(share));
        Ok(Relation { plan: build::filter(plan, (share < 1.).then_some(is_drawn))?, fields })
    }
}

pub fn names_path(query: &ast::Query) -> bool {
    let names = syntax::names(query);
    let is_named = |column| names.iter().any(|name| name.last().name == column) || syntax::joins_using(query, column);
    MetadataColumn::IN_SQL.map(MetadataColumn::name).into_iter().any(is_named)
}

pub fn with_alias(Relation { plan, mut fields }: Relation, alias: &Alias) -> Result<Relation> {
    // As in Trino, a table whose columns are renamed loses its `"$path"`.
    fields.retain(|field| !field.hidden && (alias.columns.is_empty() || !field.is_metadata));
    name_fields(&mut fields, alias)?;
    Ok(Relation { plan, fields })
}

pub fn name_fields(fields: &mut [Field], alias: &Alias) -> Result<()> {
    check_aliases(&alias.columns, fields.len())?;
    if let Some(name) = alias.columns.iter().duplicates().next() {
        return Err(invalid(name.span, format!("'{}' has two columns called '{name}'", alias.name)));
    }
    let table: Arc<[String]> = Arc::new([alias.name.name.clone()]);
    for (index, field) in fields.iter_mut().enumerate() {
        field.table = Arc::clone(&table);
        field.name = alias.columns.get(index).cloned().or(field.name.take());
    }
    Ok(())
}
