//! Parses a table's row filters and column masks, and pins the tables that their subqueries name.

use futures::future::BoxFuture;
use holdfast_connector::TableName;
use holdfast_functions::Context;
use holdfast_protocol::{ErrorCode, QueryError};

use super::{Pins, Reader};
use crate::bind::{PinnedExpression, PinnedPolicy, mentions, unusable_rule};
use crate::syntax::ast::{Query, QueryBody};
use crate::syntax::{names, parse_expression};
use crate::{Definer, Policy, RuleExpression, Tables};

impl Pins<'_> {
    /// `user` has the tables as the query's user sees them.
    pub(super) fn policy<'s>(
        &'s mut self,
        name: &'s TableName,
        policy: Policy,
        is_sealed: bool,
        user: &'s dyn Tables,
        context: &'s Context,
    ) -> BoxFuture<'s, Result<PinnedPolicy, QueryError>> {
        let pinned = async move {
            let (mut filters, mut masks) = (Vec::new(), Vec::new());
            for filter in policy.filters {
                filters.push(self.expression(filter, user, context).await?);
            }
            for (column, mask) in policy.masks {
                masks.push((column, self.expression(mask, user, context).await?));
            }
            Ok(PinnedPolicy { filters, masks, is_sealed })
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
        RuleExpression { mut sql, user: name, groups, withheld }: RuleExpression,
        user: &dyn Tables,
        outer: &Context,
    ) -> Result<PinnedExpression, QueryError> {
        let context = Context { user: name, groups: groups.map(Into::into), ..outer.clone() };
        let (query, mentions) = self.memory.run(|| {
            let mut query = parse(&sql)?;
            if names(&query).iter().flat_map(|name| &name.0).any(|part| withheld.contains(&part.name)) {
                "NULL".clone_into(&mut sql);
                query = parse(&sql)?;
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
        Ok(PinnedExpression { text: sql, query, context, tables })
    }
}

fn parse(sql: &str) -> Result<Query, QueryError> {
    let expression = parse_expression(sql).map_err(|error| error.render(sql))?;
    let span = expression.span;
    Ok(Query::of(QueryBody::Values(vec![expression]), span))
}
