//! Making rows, and reading their fields.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, StructArray};
use arrow::buffer::NullBuffer;
use arrow::compute::nullif;
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, internal_datafusion_err, internal_err};
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use crate::error::invalid_query;
use crate::failure::rules::{never, rarely};
use crate::{Context, Invocation, Kernel, Registry, Type, Typed};

const FIELD: Kernel = Kernel::new("$field", read_field).fails(never);
const ROW: Kernel = Kernel::new("$row_of", make_row).fails(never).called_on_null();

pub fn register(registry: &mut Registry) {
    registry.kernels(&[FIELD, ROW]);
    registry
        .scalar("$row", "")
        .fails(rarely)
        .kernel("any... -> any", make_row)
        .called_on_null()
        .returns(|fields, _| Ok(Type::anonymous_row(fields.iter().map(|field| field.ty.clone()))));
    // As an extension, it is tried only for what is neither an array nor a map.
    registry
        .scalar("$subscript", "")
        .extension()
        .lower("any, bigint -> any", |mut call| {
            let index = field_index(&call.args)?;
            let [row, _] = call.take()?;
            Ok(field(row, index)?.expr)
        })
        .returns(|args, _| Ok(args[0].ty.children()[field_index(args)?].clone()));
}

/// A row of these values, for a plan that is already bound.
pub fn row(fields: Vec<Typed>) -> Typed {
    let ty = Type::anonymous_row(fields.iter().map(|field| field.ty.clone()));
    ROW.call(fields, ty, &Context::default())
}

/// The field at an index, counted from 0.
pub fn field(row: Typed, index: usize) -> Result<Typed> {
    let ty = row.ty.children().get(index).copied().cloned();
    let ty = ty.ok_or_else(|| internal_datafusion_err!("{} has no field {index}", row.ty))?;
    Ok(FIELD.call(vec![row, Typed::bigint(index as i64)], ty, &Context::default()))
}

/// The row and the index of an expression that [`field`] has made.
pub fn as_field(expr: &Expr) -> Option<(&Expr, usize)> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let [row, Expr::Literal(ScalarValue::Int64(Some(index)), _)] = &call.args[..] else { return None };
    (call.name() == FIELD.name).then_some((row, *index as usize))
}

fn field_index(args: &[Typed]) -> Result<usize> {
    let Type::Row(fields) = &args[0].ty else {
        return Err(invalid_query(format!("[] cannot be applied to {}", args[0].ty)));
    };
    match args[1].as_literal() {
        Some(&ScalarValue::Int64(Some(number))) if (1..=fields.len() as i64).contains(&number) => {
            Ok(number as usize - 1)
        }
        _ => Err(invalid_query(format!("the subscript of this row must be a constant from 1 to {}", fields.len()))),
    }
}

pub(super) fn make_row(call: &Invocation) -> Result<ArrayRef> {
    row_array(call.returns(), (0..call.arg_count()).map(|position| call.array(position)).try_collect()?, None)
}

fn read_field(call: &Invocation) -> Result<ArrayRef> {
    let index = call.column::<i64>(1)?.get(0).unwrap_or_default();
    let rows = call.array(0)?;
    field_of(rows.as_struct(), rows.as_struct().column(index as usize))
}

pub fn row_array(ty: &Type, fields: Vec<ArrayRef>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    let DataType::Struct(names) = ty.to_arrow() else { return internal_err!("{ty} is no row") };
    Ok(Arc::new(StructArray::try_new(names, fields, nulls)?))
}

/// Each is NULL wherever the row is. Arrow may keep any value there.
pub fn fields_of(rows: &ArrayRef) -> Result<Vec<ArrayRef>> {
    let rows = rows.as_struct_opt().ok_or_else(|| internal_datafusion_err!("{} is no row", rows.data_type()))?;
    rows.columns().iter().map(|field| field_of(rows, field)).collect()
}

fn field_of(rows: &StructArray, field: &ArrayRef) -> Result<ArrayRef> {
    match rows.nulls().filter(|nulls| nulls.null_count() > 0 && !field.data_type().is_null()) {
        Some(nulls) => Ok(nullif(field, &BooleanArray::new(!nulls.inner(), None))?),
        None => Ok(Arc::clone(field)),
    }
}
