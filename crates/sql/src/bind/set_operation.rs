//! `UNION`, `INTERSECT` and `EXCEPT`.

use std::sync::Arc;

use datafusion::common::NullEquality;
use datafusion::logical_expr::{Expr, Join, JoinConstraint, JoinType, LogicalPlan};
use holdfast_functions::types::common_supertype;
use holdfast_functions::{Type, Zone, cast, ops};
use itertools::Itertools;

use super::scope::{Field, Relation, Scope};
use super::{Binder, Result, invalid};
use crate::plan::build;
use crate::syntax::ast::{Matching, QueryBody, SetOp, SetOperation};

impl Binder<'_> {
    pub(super) fn set_operation(&mut self, operation: &SetOperation, outer: &Scope) -> Result<Relation> {
        let mut inputs: Vec<_> = operands(operation).into_iter().map(|body| self.body(body, outer)).try_collect()?;
        match (operation.matching, &mut inputs[..]) {
            (Matching::Corresponding, [left, right]) => keep_corresponding(left, right, operation)?,
            (Matching::ByName, [left, right]) => self.align_by_name(left, right, operation)?,
            _ => {}
        }
        let so_far = common_types(&inputs, operation, self.context.zone)?;
        let types = so_far.last().expect("it has operands").clone();
        if operation.op == SetOp::Union {
            let fields = self.new_fields(&inputs[0], &types);
            let detours = (0..types.len()).map(|column| detours(&so_far, column)).collect_vec();
            let convert = |(position, input)| {
                self.convert(input, &fields, |column| {
                    detours[column].iter().filter(|(last, _)| *last >= position).map(|(_, ty)| *ty).collect()
                })
            };
            let branches = inputs.into_iter().enumerate().map(convert).try_collect()?;
            let all = Relation { plan: build::union(branches)?, fields };
            return if operation.all { Ok(all) } else { self.distinct(all) };
        }
        let (mut left, right) = inputs.into_iter().collect_tuple().expect("only a union has more operands");
        left = self.with_types(left, &types)?;
        if !operation.all {
            left = self.distinct(left)?;
        }
        let right = self.with_types(right, &types)?;
        let (left_plan, left_keys) = self.keyed(left.plan, &left.fields, operation.all)?;
        let (right_plan, right_keys) = self.keyed(right.plan, &right.fields, operation.all)?;
        let kind = if operation.op == SetOp::Intersect { JoinType::LeftSemi } else { JoinType::LeftAnti };
        let (on, nulls) = (left_keys.into_iter().zip(right_keys).collect(), NullEquality::NullEqualsNull);
        let join = Join::try_new(left_plan, right_plan, on, None, kind, JoinConstraint::On, nulls, false)?;
        Ok(Relation { plan: LogicalPlan::Join(join), fields: left.fields })
    }

    /// Gives both sides the columns of the left, and then those that only the right has.
    fn align_by_name(&mut self, left: &mut Relation, right: &mut Relation, operation: &SetOperation) -> Result<()> {
        check_names([left, right], "BY NAME", operation)?;
        let all = left.fields.iter().chain(&right.fields).unique_by(|field| &field.name).cloned().collect_vec();
        for side in [left, right] {
            let (mut fields, mut columns) = (Vec::new(), Vec::new());
            for model in &all {
                let own = side.fields.iter().find(|field| field.name == model.name);
                let value = own.map_or_else(ops::literal::null, Field::value);
                let column = self.ids.fresh(model.label());
                columns.push((column.clone(), value.expr));
                fields.push(Field::new(model.name.clone(), column, value.ty));
            }
            *side = Relation { plan: build::project(side.plan.clone(), Vec::new(), columns)?, fields };
        }
        Ok(())
    }

    fn new_fields(&mut self, model: &Relation, types: &[Type]) -> Vec<Field> {
        let renewed = |(field, ty): (&Field, &Type)| Field {
            implicit_name: field.implicit_name.clone(),
            ..Field::new(field.name.clone(), self.ids.fresh(field.label()), ty.clone())
        };
        model.fields.iter().zip(types).map(renewed).collect()
    }

    /// A plan whose columns are exactly `fields`. Each is first cast to the types that `by_way_of` gives for its position.
    fn convert<'t>(
        &self,
        input: Relation,
        fields: &[Field],
        by_way_of: impl Fn(usize) -> Vec<&'t Type>,
    ) -> Result<LogicalPlan> {
        let mut columns = Vec::new();
        for (position, (own, field)) in input.fields.iter().zip(fields).enumerate() {
            let mut way = by_way_of(position).into_iter().chain([&field.ty]);
            let value = way.try_fold(own.value(), |value, ty| cast::cast(value, ty, self.context))?;
            columns.push((field.column.clone(), value.expr));
        }
        Ok(build::project(input.plan, Vec::new(), columns)?)
    }

    fn with_types(&mut self, input: Relation, types: &[Type]) -> Result<Relation> {
        if input.fields.iter().map(|field| &field.ty).eq(types) {
            return Ok(input);
        }
        let fields = self.new_fields(&input, types);
        Ok(Relation { plan: self.convert(input, &fields, |_| Vec::new())?, fields })
    }

    /// The keys by which rows are matched. With `ALL`, the copies of a row are numbered, and so pair off one by one.
    fn keyed(&mut self, plan: LogicalPlan, fields: &[Field], all: bool) -> Result<(Arc<LogicalPlan>, Vec<Expr>)> {
        let mut keys = fields.iter().map(|field| ops::key(field.value())).collect_vec();
        if !all {
            return Ok((Arc::new(plan), keys));
        }
        let (plan, copy) = self.ranked(plan, "row_number", keys.clone(), Vec::new())?;
        keys.push(copy);
        Ok((Arc::new(plan), keys))
    }
}

/// A chain of unions of one kind is a single operation, so that a long one makes no deep plan.
fn operands(operation: &SetOperation) -> Vec<&QueryBody> {
    let continues = |left: &SetOperation| {
        [left, operation].iter().all(|it| it.op == SetOp::Union && it.matching == Matching::ByPosition)
            && (left.all || !operation.all)
    };
    let (mut operands, mut first) = (vec![&operation.right], &operation.left);
    while let QueryBody::SetOperation(left) = first
        && continues(left)
    {
        operands.push(&left.right);
        first = &left.left;
    }
    operands.push(first);
    operands.reverse();
    operands
}

fn keyword(operation: &SetOperation) -> &'static str {
    match operation.op {
        SetOp::Union => "UNION",
        SetOp::Intersect => "INTERSECT",
        SetOp::Except => "EXCEPT",
    }
}

pub fn check_width(left: &Relation, right: &Relation, operation: &SetOperation) -> Result<()> {
    let (keyword, left, right) = (keyword(operation), left.fields.len(), right.fields.len());
    match left == right {
        true => Ok(()),
        false => {
            Err(invalid(operation.span, format!("one side of {keyword} has {left} columns, and the other {right}")))
        }
    }
}

/// For each operand, the types that it has in common with all before it.
fn common_types(inputs: &[Relation], operation: &SetOperation, zone: Zone) -> Result<Vec<Vec<Type>>> {
    let mut types = inputs[0].fields.iter().map(|field| field.ty.clone()).collect_vec();
    let mut so_far = vec![types.clone()];
    for input in &inputs[1..] {
        check_width(&inputs[0], input, operation)?;
        for (index, (ty, field)) in types.iter_mut().zip(&input.fields).enumerate() {
            *ty = common_supertype(ty, &field.ty, zone).ok_or_else(|| {
                let (number, keyword) = (index + 1, keyword(operation));
                invalid(operation.span, format!("column {number} of {keyword} is both {ty} and {}; cast one", field.ty))
            })?;
        }
        so_far.push(types.clone());
    }
    Ok(so_far)
}

/// `A UNION B UNION C` takes A through the common type of A and B, which may round it. Gives each such type of a column,
/// with the last operand that goes through it. A wider exact number changes no value.
fn detours(so_far: &[Vec<Type>], column: usize) -> Vec<(usize, &Type)> {
    let is_exact = |ty: &Type| *ty == Type::Unknown || ty.is_numeric() && !ty.is_float();
    let steps = so_far.iter().map(|types| &types[column]).tuple_windows().enumerate().skip(1);
    let changes = steps.filter(|(_, (ty, next))| ty != next && !is_exact(ty) && ty.to_arrow() != next.to_arrow());
    changes.map(|(last, (ty, _))| (last, ty)).collect()
}

fn check_names(sides: [&Relation; 2], clause: &str, operation: &SetOperation) -> Result<()> {
    for side in sides {
        if side.fields.iter().any(|field| field.name.is_none()) || !side.fields.iter().map(|it| &it.name).all_unique() {
            return Err(invalid(operation.span, format!("with {clause}, each column needs a name of its own")));
        }
    }
    Ok(())
}

fn keep_corresponding(left: &mut Relation, right: &mut Relation, operation: &SetOperation) -> Result<()> {
    check_names([left, right], "CORRESPONDING", operation)?;
    let partner = |field: &Field| right.fields.iter().find(|other| other.name == field.name).cloned();
    (left.fields, right.fields) = left.fields.iter().filter_map(|field| Some((field.clone(), partner(field)?))).unzip();
    match left.fields.is_empty() {
        true => Err(invalid(operation.span, "the two sides of CORRESPONDING have no column in common")),
        false => Ok(()),
    }
}
