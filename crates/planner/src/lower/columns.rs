//! Expressions that are just a column.

use std::sync::Arc;

use datafusion::physical_expr::expressions::Column;
use holdfast_plan::template::{Exec, Expr};

pub(super) fn column_index(expr: &Expr) -> Option<usize> {
    expr.downcast_ref::<Column>().map(Column::index)
}

pub(super) fn columns_of(operator: &Exec) -> Vec<(Expr, String)> {
    let schema = operator.schema();
    let names = schema.fields().iter().map(|field| field.name()).enumerate();
    names.map(|(index, name)| (Arc::new(Column::new(name, index)) as Expr, name.clone())).collect()
}
