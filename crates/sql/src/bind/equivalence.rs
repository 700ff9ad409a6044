//! Whether two expressions are the same, as an item of `SELECT` and a key of `GROUP BY` must be: alike in shape, with
//! names that mean the same columns however they are spelt.

use std::mem::discriminant;

use super::scope::{Reference, Scope, Target};
use crate::syntax::ast::{Call, Expr, ExprKind, Ident, JsonCall, Literal, Name, SortItem, Window};
use crate::syntax::names;

pub fn is_same(a: (&Expr, &Scope), b: (&Expr, &Scope)) -> bool {
    Comparison { scopes: [a.1, b.1], parameters: Vec::new() }.is_same(a.0, b.0)
}

struct Comparison<'a, 's> {
    scopes: [&'a Scope<'s>; 2],
    /// Those of the lambdas that the comparison has entered.
    parameters: Vec<Ident>,
}

impl Comparison<'_, '_> {
    fn is_same(&mut self, a: &Expr, b: &Expr) -> bool {
        if let (ExprKind::Name(a), ExprKind::Name(b)) = (&a.kind, &b.kind) {
            return self.is_same_name(a, b);
        }
        // A name that neither scope knows is the subquery's own.
        let is_unknown = |name| self.scopes.iter().all(|scope| !matches!(scope.lookup(name), Ok(Some(_))));
        let means_the_same = |name| is_unknown(name) || self.is_same_name(name, name);
        if !is_same_step(&a.kind, &b.kind) || !a.subquery().into_iter().flat_map(names).all(means_the_same) {
            return false;
        }
        let outside = self.parameters.len();
        if let ExprKind::Lambda(parameters, _) = &a.kind {
            self.parameters.extend(parameters.iter().cloned());
        }
        let (a, b) = (a.children(), b.children());
        let is_same = a.len() == b.len() && a.into_iter().zip(b).all(|(a, b)| self.is_same(a, b));
        self.parameters.truncate(outside);
        is_same
    }

    fn is_same_name(&self, a: &Name, b: &Name) -> bool {
        if self.parameters.contains(&a.0[0]) || self.parameters.contains(&b.0[0]) {
            return a == b;
        }
        match (self.scopes[0].lookup(a), self.scopes[1].lookup(b)) {
            (
                Ok(Some(Reference { target: Target::Column(a, _), path: a_path, .. })),
                Ok(Some(Reference { target: Target::Column(b, _), path: b_path, .. })),
            ) => a.column == b.column && a_path == b_path,
            _ => false,
        }
    }
}

/// Compares everything but the operands.
fn is_same_step(a: &ExprKind, b: &ExprKind) -> bool {
    use ExprKind::*;
    match (a, b) {
        (Literal(_) | Parameter(_) | Exists(_) | Subquery(_), _) => a == b,
        (Json(a), Json(b)) => json_shape(a) == json_shape(b),
        (Field(_, a), Field(_, b)) => a == b,
        (Binary(a, ..), Binary(b, ..)) => a == b,
        (Compare(a, ..), Compare(b, ..)) => a == b,
        (Like { kind: a, .. }, Like { kind: b, .. }) => a == b,
        (Quantified { op, all, query, .. }, Quantified { op: b_op, all: b_all, query: b_query, .. }) => {
            (op, all, query) == (b_op, b_all, b_query)
        }
        (Case { operand: a, .. }, Case { operand: b, .. }) => a.is_some() == b.is_some(),
        (Cast { to, or_null, .. }, Cast { to: b_to, or_null: b_or_null, .. }) => (to, or_null) == (b_to, b_or_null),
        (Lambda(a, _), Lambda(b, _)) => a == b,
        (Call(a), Call(b)) => call_shape(a) == call_shape(b),
        _ => discriminant(a) == discriminant(b),
    }
}

fn json_shape(call: &JsonCall) -> JsonCall {
    let mut shape = call.clone();
    shape.exprs_mut().into_iter().for_each(|operand| operand.kind = ExprKind::Literal(Literal::Null));
    shape
}

fn call_shape(call: &Call) -> impl PartialEq {
    let Call { name, args, distinct, order_by, filter, ignore_nulls, over } = call;
    let window = over.as_ref().map(|Window { base, partition_by, order_by, frame, .. }| {
        (base, partition_by.len(), directions(order_by), frame)
    });
    (name, args.len(), distinct, directions(order_by), filter.is_some(), ignore_nulls, window)
}

fn directions(keys: &[SortItem]) -> Vec<(bool, bool)> {
    keys.iter().map(|key| (key.descending, key.nulls_first)).collect()
}
