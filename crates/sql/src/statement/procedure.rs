//! `CALL`: which procedure is meant, and which argument goes to which of its parameters.

use holdfast_protocol::{ErrorCode, QueryId};

use crate::syntax::SqlError;
use crate::syntax::ast::{Expr, ExprKind, Literal, ProcedureArgument, ProcedureCall};

/// The argument for each of the parameters, or `None` where the call gives none.
pub fn match_arguments<'a, const N: usize>(
    arguments: &'a [ProcedureArgument],
    parameters: [&str; N],
) -> Result<[Option<&'a Expr>; N], SqlError> {
    let mut matched = [None; N];
    for (position, ProcedureArgument { name, value }) in arguments.iter().enumerate() {
        let invalid = |message: String| SqlError::new(ErrorCode::InvalidQuery, value.span, message);
        let position = match name {
            Some(name) => parameters.iter().position(|known| *known == name.name),
            None => Some(position).filter(|position| *position < N),
        };
        let position = position
            .ok_or_else(|| invalid(format!("the procedure's only parameters are {}", parameters.join(", "))))?;
        if matched[position].replace(value).is_some() {
            return Err(invalid(format!("{} is given twice", parameters[position])));
        }
    }
    Ok(matched)
}

pub(super) fn unknown(call: &ProcedureCall) -> SqlError {
    if is_kill_query(call) {
        let message =
            "kill_query is not supported here, but in the shell and Trino's clients; send DELETE /v1/queries/ID";
        return SqlError::new(ErrorCode::NotSupported, call.name.span(), message);
    }
    SqlError::not_supported(call.name.span(), format!("CALL {}", call.name))
}

pub(super) fn is_kill_query(call: &ProcedureCall) -> bool {
    call.name.0.iter().map(|part| &part.name).eq(["system", "runtime", "kill_query"])
}

/// The message is only kept in the audit log, as a part of the statement.
pub(super) fn query_to_kill(call: &ProcedureCall) -> Result<QueryId, SqlError> {
    let [id, _] = match_arguments(&call.arguments, ["query_id", "message"])?;
    let Some(Expr { kind: ExprKind::Literal(Literal::String(id)), span }) = id else {
        return Err(SqlError::new(ErrorCode::InvalidQuery, call.name.span(), "kill_query takes a query_id, in quotes"));
    };
    id.parse().map_err(|_| SqlError::new(ErrorCode::InvalidValue, *span, "this is not the id of a query"))
}
