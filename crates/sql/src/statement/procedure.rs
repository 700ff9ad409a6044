//! `CALL`: which procedure is meant, and which argument goes to which of its parameters.

use holdfast_protocol::ErrorCode;

use crate::syntax::SqlError;
use crate::syntax::ast::{Expr, ProcedureArgument, ProcedureCall};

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
    SqlError::not_supported(call.name.span(), format!("CALL {}", call.name))
}
