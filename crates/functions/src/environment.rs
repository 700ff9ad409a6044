//! What a query can ask about its session and its engine. All of it is known when the query is bound.

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, lit};
use holdfast_protocol::ErrorCode;

use crate::error::error;
use crate::kernel::Output;
use crate::{Call, Context, Registry, Type, Typed};

/// The release of Trino whose SQL we speak. Clients choose their statements by it.
pub const DIALECT_VERSION: &str = "476";

type Fact = fn(&Context) -> &str;

pub fn register(registry: &mut Registry) {
    let facts: [(&str, &str, Fact); 5] = [
        ("current_user", "Who submitted the query.", |context| &context.user),
        ("current_catalog", "The session's catalog.", |context| &context.catalog),
        ("current_schema", "The session's schema.", |context| &context.schema),
        ("current_path", "Where functions are looked for. It is empty, since all are built in.", |_| ""),
        ("version", "The release of Trino whose SQL this is.", |_| DIALECT_VERSION),
    ];
    for (name, description, fact) in facts {
        registry.scalar(name, description).lower("-> varchar", move |call| Ok(Typed::text(fact(call.context)).expr));
    }
    registry
        .scalar("current_groups", "The groups of who submitted the query, by the access file and by their token.")
        .lower("-> array(varchar)", current_groups);
}

/// Fails if the groups are not known, because a view that masks a column for one group would show it to the wrong user.
fn current_groups(call: Call) -> Result<Expr> {
    let Context { user, groups, .. } = call.context;
    let unknown = || format!("current_groups() needs a token of {user} that tells their groups");
    let groups = groups.as_deref().ok_or_else(|| error(ErrorCode::PermissionDenied, unknown()))?;
    let mut builder = Vec::<&str>::builder(&call.returns, 1);
    Output::push(&mut builder, Some(Vec::from_iter(groups.iter().map(String::as_str))))?;
    Ok(lit(ScalarValue::try_from_array(&Vec::<&str>::finish(builder, &Type::array(Type::VARCHAR))?, 0)?))
}
