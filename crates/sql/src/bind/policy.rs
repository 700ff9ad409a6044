//! A table's row filters and column masks, in the place where the table is named.
//!
//! ```text
//! barrier
//!   project   each column, or its mask
//!     filter    all the filters
//!       scan      or a view's query
//! ```
//!
//! Filters and masks see the stored values, and the query sees only what comes out of the barrier. A comparison
//! crosses that only on a column that is copied, so none prunes by a masked column.

use holdfast_functions::{Context, Typed, cast};
use holdfast_protocol::{ErrorCode, QueryError};

use super::scope::{Field, Relation, Scope};
use super::{Binder, PinnedTables, Result, invalid};
use crate::plan::behind_barrier;
use crate::syntax::SqlError;
use crate::syntax::ast::{Expr, Query, QueryBody, Span};

/// A [`crate::Policy`] that has been parsed, with the tables that it names.
pub struct PinnedPolicy {
    pub filters: Vec<PinnedExpression>,
    pub masks: Vec<(String, PinnedExpression)>,
    /// Whether not even a comparison may cross its barrier.
    pub is_sealed: bool,
}

pub struct PinnedExpression {
    pub text: String,
    /// `VALUES` of the one expression.
    pub query: Query,
    /// The query's, but with the user whose rule it is.
    pub context: Context,
    pub tables: PinnedTables,
}

impl PinnedPolicy {
    pub fn expressions(&self) -> impl Iterator<Item = &PinnedExpression> {
        self.filters.iter().chain(self.masks.iter().map(|(_, mask)| mask))
    }
}

/// The error for a rule that cannot be applied. Its cause would tell of the rule's text, so that goes to the log.
pub fn unusable_rule(table: &str, cause: &str) -> QueryError {
    tracing::warn!(table, cause, "an access rule cannot be applied");
    let message = format!("an access rule on {table} cannot be applied; the coordinator's log says why");
    QueryError::new(ErrorCode::PermissionDenied, message)
}

impl Binder<'_> {
    /// The rows of `table` as the policy shows them. The fields keep their names and types.
    pub(super) fn apply_policy(
        &mut self,
        rows: Relation,
        policy: &PinnedPolicy,
        table: &[String],
        span: Span,
    ) -> Result<Relation> {
        self.filter_and_mask(rows, policy, span).map_err(|cause| {
            let QueryError { code, message } = unusable_rule(&table.join("."), &cause.message);
            SqlError::new(code, span, message)
        })
    }

    fn filter_and_mask(&mut self, rows: Relation, policy: &PinnedPolicy, span: Span) -> Result<Relation> {
        let Relation { mut plan, mut fields } = rows;
        let is_column = |field: &Field, name: &str| !field.is_metadata && field.label().to_lowercase() == name;
        if let Some((name, _)) = policy.masks.iter().find(|(name, _)| !fields.iter().any(|it| is_column(it, name))) {
            return Err(invalid(span, format!("the masked column '{name}' does not exist")));
        }
        let scope = Scope::of_rule(&fields);
        for filter in &policy.filters {
            plan = self.within_rule(filter, |binder, condition| {
                let conjuncts = binder.conjuncts(condition, "a filter", &scope)?;
                binder.keep_where(plan, conjuncts)
            })?;
        }
        let mut values = Vec::new();
        for field in &fields {
            let mut value = field.value();
            if let Some((_, mask)) = policy.masks.iter().find(|(name, _)| is_column(field, name)) {
                (plan, value) = self.within_rule(mask, |binder, mask| {
                    let (value, steps) = binder.in_clause("a mask", |binder| binder.expr(mask, &scope))?;
                    Ok((binder.take_steps(plan, steps)?, binder.in_type_of(field, value, span)?))
                })?;
            }
            values.push((field.label(), value));
        }
        let shown = self.define(plan, Vec::new(), values)?;
        fields.iter_mut().zip(shown.fields).for_each(|(field, shown)| field.column = shown.column);
        Ok(Relation { plan: behind_barrier(shown.plan, policy.is_sealed, &mut self.ids)?, fields })
    }

    fn in_type_of(&self, field: &Field, mask: Typed, span: Span) -> Result<Typed> {
        if !self.can_store(&mask.ty, &field.ty) {
            let message = format!("'{}' is of type {}, but its mask gives {}", field.label(), field.ty, mask.ty);
            return Err(invalid(span, message));
        }
        Ok(cast::cast(mask, &field.ty, self.context)?)
    }

    /// A rule has a binder of its own, so no CTE, function or alias of the query can change what it means.
    fn within_rule<T>(
        &mut self,
        rule: &PinnedExpression,
        bind: impl FnOnce(&mut Binder, &Expr) -> Result<T>,
    ) -> Result<T> {
        let QueryBody::Values(expression) = &rule.query.body else { unreachable!("a rule is pinned as VALUES") };
        let mut binder = Binder::with_ids(&rule.tables, &rule.context, std::mem::take(&mut self.ids));
        let bound = bind(&mut binder, &expression[0]);
        self.ids = binder.ids;
        bound
    }
}
