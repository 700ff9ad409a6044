//! `WITH FUNCTION`. Each call becomes the function's body with the arguments in place of its parameters, so that the
//! optimizer sees through it and workers need know nothing of it.

use std::sync::Arc;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use holdfast_functions::failure::is_infallible;
use holdfast_functions::ops::{self, literal};
use holdfast_functions::{Typed, cast, registry};
use itertools::Itertools;

use super::scope::{Names, Scope};
use super::{Binder, Result, at, invalid, type_of};
use crate::syntax::SqlError;
use crate::syntax::ast::{Call, InlineFunction};

/// Each may call the one before it, so this bounds the binder's recursion.
const MOST_FUNCTIONS: usize = 32;
/// In what one call becomes. A few nested calls could otherwise double that dozens of times.
const MOST_NODES: usize = 1_000;

impl Binder<'_> {
    /// The body is bound at once, so that its errors show even if nothing calls it.
    pub(super) fn define_function(&mut self, function: &InlineFunction) -> Result<()> {
        let InlineFunction { name, parameters, .. } = function;
        let is_namesake =
            |other: &Arc<InlineFunction>| other.name == *name && other.parameters.len() == parameters.len();
        if registry().get(&name.name).is_some() || self.functions.iter().any(is_namesake) {
            return Err(SqlError::not_supported(name.span, format!("a second function called {name}")));
        }
        if self.functions.len() == MOST_FUNCTIONS {
            return Err(SqlError::too_complex(format!("more than {MOST_FUNCTIONS} functions in WITH")));
        }
        if let Some(name) = parameters.iter().map(|(name, _)| name).duplicates().next() {
            return Err(invalid(name.span, format!("there are two parameters called '{name}'")));
        }
        self.functions.push(Arc::new(function.clone()));
        self.inline(self.functions.len() - 1, vec![literal::null(); parameters.len()]).map(drop)
    }

    /// Its position among those in scope.
    pub(super) fn function_for(&self, call: &Call) -> Option<usize> {
        self.functions.iter().position(|it| it.name == call.name && it.parameters.len() == call.args.len())
    }

    /// The body may compute an argument several times, or never. Where that could change the answer, the call is refused.
    pub(super) fn inline_call(&mut self, position: usize, call: &Call, scope: &Scope) -> Result<Typed> {
        let mut values = Vec::new();
        for argument in &call.args {
            let value = self.reusable(argument, scope)?;
            if value.expr.is_volatile() {
                return Err(SqlError::not_supported(
                    argument.span,
                    "in a lambda, a random argument of a WITH FUNCTION",
                ));
            }
            if self.context.is_tried && !is_infallible(&value.expr) {
                return Err(SqlError::not_supported(
                    argument.span,
                    "in TRY, an argument of a WITH FUNCTION that can fail",
                ));
            }
            values.push(value);
        }
        self.inline(position, values)
    }

    fn inline(&mut self, position: usize, arguments: Vec<Typed>) -> Result<Typed> {
        let (function, context) = (self.functions[position].clone(), self.context);
        let (mut names, mut values) = (Vec::new(), Vec::new());
        for ((name, ty), argument) in function.parameters.iter().zip(arguments) {
            names.push(name.clone());
            values.push(cast::coerce(argument, &type_of(ty)?, context)?);
        }
        // The body sees only its parameters and the functions before it.
        let later = self.functions.split_off(position);
        let scope = Scope::EMPTY.with(Names::Parameters(&names, &values));
        let body = self
            .in_new_block(|binder| binder.in_clause("a function", |binder| binder.lambda_body(&function.body, &scope)));
        self.functions.extend(later);
        let ((body, steps), span) = (body?, function.body.span);
        if !steps.is_empty() || body.expr.is_volatile() {
            return Err(SqlError::not_supported(span, "a subquery or a random value in a WITH FUNCTION"));
        }
        let mut nodes = 0;
        body.expr.apply(|_| {
            nodes += 1;
            Ok(TreeNodeRecursion::Continue)
        })?;
        if nodes > MOST_NODES {
            return Err(SqlError::too_complex(format!("a call of {} that grows too large", function.name)));
        }
        self.lambda_bytes += nodes;
        let result = cast::coerce(body, &type_of(&function.returns)?, context).map_err(at(span))?;
        if !function.is_null_on_null || values.is_empty() {
            return Ok(result);
        }
        let nulls = values.into_iter().map(|value| (ops::is_null(value), literal::null())).collect();
        Ok(ops::case(None, nulls, Some(result), context)?)
    }
}
