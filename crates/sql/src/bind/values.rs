//! `VALUES`.

use std::sync::Arc;

use arrow::datatypes::{Field as ArrowField, Schema};
use datafusion::common::DFSchema;
use datafusion::logical_expr::{Expr, LogicalPlan, Values};
use holdfast_functions::{Type, Typed, nested, ops};
use itertools::Itertools;

use super::scope::{Field, Names, Relation, Scope};
use super::{Binder, Result, invalid};
use crate::plan::build;
use crate::syntax::ast::{self, ExprKind};

impl Binder<'_> {
    pub(super) fn values(&mut self, rows: &[ast::Expr], outer: &Scope) -> Result<Relation> {
        let scope = outer.nested(Names::Columns(&[]));
        let (mut columns, mut steps): (Vec<Vec<Typed>>, _) = (Vec::new(), Vec::new());
        for row in rows {
            let (cells, own_steps) = self.in_clause("VALUES", |binder| binder.cells(row, &scope))?;
            if steps.is_empty() {
                columns.resize(cells.len(), Vec::new());
            }
            if cells.len() != columns.len() {
                let message = format!("this row has {} values, but the first has {}", cells.len(), columns.len());
                return Err(invalid(row.span, message));
            }
            columns.iter_mut().zip(cells).for_each(|(column, cell)| column.push(cell));
            steps.push(own_steps);
        }
        let (mut fields, mut cells) = (Vec::new(), vec![Vec::new(); rows.len()]);
        for column in columns {
            let (values, ty) = ops::unify(column, "VALUES", self.context)?;
            cells.iter_mut().zip(values).for_each(|(row, value)| row.push(value));
            let implicit_name = Some(format!("column{}", fields.len() + 1));
            fields.push(Field { implicit_name, ..Field::new(None, self.ids.fresh("value"), ty) });
        }
        let needs_no_row = |cell: &Expr| !cell.contains_outer();
        if steps.iter().all(Vec::is_empty) && cells.iter().flatten().all(needs_no_row) {
            let columns = fields.iter().map(|field| ArrowField::new(&field.column.name, field.ty.to_arrow(), true));
            let schema = Arc::new(DFSchema::try_from(Schema::new(columns.collect_vec()))?);
            return Ok(Relation { plan: LogicalPlan::Values(Values { schema, values: cells }), fields });
        }
        let mut branches = Vec::new();
        for (cells, steps) in cells.into_iter().zip(steps) {
            let columns = fields.iter().map(|field| field.column.clone()).zip(cells).collect();
            branches.push(build::project(self.take_steps(build::one_row(), steps)?, Vec::new(), columns)?);
        }
        Ok(Relation { plan: build::union(branches)?, fields })
    }

    fn cells(&mut self, row: &ast::Expr, scope: &Scope) -> Result<Vec<Typed>> {
        if let ExprKind::Row(cells) = &row.kind {
            return self.exprs(cells, scope);
        }
        let value = self.expr(row, scope)?;
        let Type::Row(fields) = &value.ty else { return Ok(vec![value]) };
        let (width, value) = (fields.len(), self.computed_once(value, scope));
        Ok((0..width).map(|index| nested::field(value.clone(), index)).try_collect()?)
    }
}
