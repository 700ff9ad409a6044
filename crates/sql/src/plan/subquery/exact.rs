//! Groupings and joins that the query did not ask for, and so must not show.
//!
//! DataFusion makes one key of 0.0 and -0.0, which `1 / x` or a cast to text tells apart. So a value that holds floats
//! is grouped and joined by its bits.

use datafusion::common::{Column, DFSchema, ExprSchema, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};
use holdfast_functions::ops::{from_bits, to_bits};
use holdfast_functions::{Type, Typed};

use crate::plan::{ColumnIds, build};

/// How a column's values are turned into keys, and back.
pub struct ExactKey {
    column: Column,
    /// `None` if they are their own keys.
    with_floats: Option<Type>,
}

impl ExactKey {
    pub fn of_each(columns: &[Column], schema: &DFSchema) -> Result<Vec<Self>> {
        let of = |column: &Column| {
            let data_type = schema.data_type(column)?;
            let ty = Type::from_arrow(data_type).filter(|ty| ty.to_arrow() == *data_type);
            let with_floats = ty.filter(|ty| ty.contains(&Type::is_float));
            Ok(Self { column: column.clone(), with_floats })
        };
        columns.iter().map(of).collect()
    }

    pub fn key(&self) -> Expr {
        let value = Expr::Column(self.column.clone());
        match &self.with_floats {
            Some(ty) => to_bits(Typed::new(value, ty.clone())).expr,
            None => value,
        }
    }

    pub fn value(&self, key: &Column) -> Expr {
        let key = Expr::Column(key.clone());
        match &self.with_floats {
            Some(ty) => from_bits(Typed::new(key, Type::Varbinary), ty.clone()).expr,
            None => key,
        }
    }
}

/// Gives the keys, and then the functions' results.
pub fn group_by_keys(
    input: LogicalPlan,
    keys: &[ExactKey],
    functions: Vec<Expr>,
    ids: &mut ColumnIds,
) -> Result<LogicalPlan> {
    let mut computed = Vec::new();
    let name = |key: &ExactKey| match key.with_floats {
        Some(_) => computed.push_mut((ids.fresh("bits"), key.key())).0.clone(),
        None => key.column.clone(),
    };
    let names = keys.iter().map(name).collect();
    build::aggregate(build::extend(input, computed)?, names, functions)
}

/// Has the columns that [`build::aggregate`] would have.
pub fn group_exactly(
    input: LogicalPlan,
    columns: Vec<Column>,
    functions: Vec<Expr>,
    ids: &mut ColumnIds,
) -> Result<LogicalPlan> {
    let keys = ExactKey::of_each(&columns, input.schema())?;
    let groups = group_by_keys(input, &keys, functions, ids)?;
    if keys.iter().all(|key| key.with_floats.is_none()) {
        return Ok(groups);
    }
    let mut names = groups.schema().columns();
    let results = names.split_off(keys.len()).into_iter().map(|result| (result.clone(), Expr::Column(result)));
    let values = keys.iter().zip(&names).map(|(key, name)| (key.column.clone(), key.value(name)));
    build::project(groups, Vec::new(), values.chain(results).collect())
}
