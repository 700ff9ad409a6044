//! Parses a table's row filters and column masks, and pins the tables that their subqueries name.

use datafusion::catalog::TableProvider;
use futures::future::BoxFuture;
use holdfast_catalog::{TableName, renamed_columns, reused_names};
use holdfast_functions::Context;
use holdfast_protocol::{ErrorCode, QueryError};

use super::{Pins, Reader, reached};
use crate::bind::{PinnedExpression, PinnedPolicy, mentions, unusable_rule};
use crate::syntax::ast::{Query, QueryBody};
use crate::syntax::{names, parse_expression, uses_name};
use crate::{Definer, Policy, RuleExpression, Tables};

impl Pins<'_> {
    /// `user` has the tables as the query's user sees them.
    pub(super) fn policy<'s>(
        &'s mut self,
        name: &'s TableName,
        table: &'s dyn TableProvider,
        policy: Policy,
        user: &'s dyn Tables,
        context: &'s Context,
    ) -> BoxFuture<'s, Result<PinnedPolicy, QueryError>> {
        let pinned = async move {
            check_renamed_columns(table, &policy)?;
            let (mut filters, mut masks) = (Vec::new(), Vec::new());
            for filter in policy.filters {
                filters.push(self.expression(filter, table, user, context).await?);
            }
            for (column, mask) in policy.masks {
                masks.push((column, self.expression(mask, table, user, context).await?));
            }
            Ok(PinnedPolicy { filters, masks })
        };
        Box::pin(async move {
            pinned.await.map_err(|error: QueryError| match error.code.retryable() {
                true => error.concealed(),
                false => unusable_rule(&name.to_string(), &error.message),
            })
        })
    }

    async fn expression(
        &mut self,
        RuleExpression { sql, user: name, groups, withheld, reused_names: accepted }: RuleExpression,
        table: &dyn TableProvider,
        user: &dyn Tables,
        outer: &Context,
    ) -> Result<PinnedExpression, QueryError> {
        let context = Context { user: name, groups: groups.map(Into::into), ..outer.clone() };
        let (query, mentions) = self.memory.run(|| {
            let mut query = parse(&sql)?;
            if names(&query).iter().flat_map(|name| &name.0).any(|part| withheld.contains(&part.name)) {
                query = parse("NULL")?;
            }
            let mentions = mentions(&query, &context).map_err(|error| error.render(&sql))?;
            Ok((query, mentions))
        })?;
        // A shorter name would mean a table of whichever schema the reader chose.
        if let Some(short) = mentions.iter().find(|mention| mention.name.0.len() < 3) {
            let message = format!("the table '{}' must be named with its catalog and schema", short.name);
            return Err(QueryError::new(ErrorCode::InvalidQuery, message));
        }
        let definer = Definer { owner: None, and_user: false };
        let within = user.within(&definer);
        let reader = Reader { tables: within.as_deref().unwrap_or(user), definer: Some(&definer), user };
        let tables = self.all(mentions, reader, &context, &sql).await?;
        let pinned = PinnedExpression { query, context, tables };
        check_reused_names(&pinned, table, &accepted)?;
        Ok(pinned)
    }
}

fn parse(sql: &str) -> Result<Query, QueryError> {
    let expression = parse_expression(sql).map_err(|error| error.render(sql))?;
    let span = expression.span;
    Ok(Query::of(QueryBody::Values(vec![expression]), span))
}

/// If a column that a rule reads were renamed or dropped and another took its name, the rule would still bind, and go by
/// the wrong values. That holds for the tables of its subqueries too, and for those beneath their views.
fn check_reused_names(
    rule: &PinnedExpression,
    table: &dyn TableProvider,
    accepted: &[String],
) -> Result<(), QueryError> {
    let others = Vec::from_iter(reached(&rule.tables).into_iter().map(|(_, other)| other));
    let views = others.iter().filter_map(|other| Some(&*other.expansion.as_ref()?.query));
    let is_used = |name: &str| views.clone().chain([&rule.query]).any(|query| uses_name(query, name));
    let mut reused = others.iter().flat_map(|other| reused_names(other.provider.as_ref())).chain(reused_names(table));
    reused.find(|name| !accepted.contains(name) && is_used(name)).map_or(Ok(()), |name| {
        let message =
            format!("'{name}' once named another column; if the rule means the present one, add it to reused_names");
        Err(QueryError::new(ErrorCode::InvalidQuery, message))
    })
}

/// If a masked column were renamed and another took its name, the mask would still bind, and hide the wrong one.
fn check_renamed_columns(table: &dyn TableProvider, policy: &Policy) -> Result<(), QueryError> {
    let has_lost_mask =
        |(old, new): &(String, String)| policy.masks.contains_key(old) && !policy.masks.contains_key(new);
    renamed_columns(table).into_iter().find(has_lost_mask).map_or(Ok(()), |(old, new)| {
        let message = format!("the masked column '{old}' is now called '{new}', which has no mask");
        Err(QueryError::new(ErrorCode::InvalidQuery, message))
    })
}
