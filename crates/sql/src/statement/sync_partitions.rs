//! `CALL catalog.system.sync_partition_metadata(schema_name, table_name, mode, case_sensitive)`, as in Trino.

use holdfast_connector::PartitionSync;
use holdfast_protocol::ErrorCode;

use super::procedure::match_arguments;
use super::upkeep::constant;
use crate::syntax::SqlError;
use crate::syntax::ast::{Execution, Expr, ExprKind, Ident, Literal, Name, ProcedureCall, Write, WriteAction};

const PROCEDURE: &str = "sync_partition_metadata";
const PARAMETERS: [&str; 4] = ["schema_name", "table_name", "mode", "case_sensitive"];

/// The statement that the call stands for. `None` for any other call.
pub(super) fn write_of(call: &ProcedureCall) -> Option<Result<Write, SqlError>> {
    let (catalog @ ([] | [_]), [system, procedure]) = call.name.0.split_last_chunk()? else { return None };
    (system.name == "system" && procedure.name == PROCEDURE).then(|| {
        let (span, mut name) = (call.name.span(), catalog.to_vec());
        let [schema, table, ..] = match_arguments(&call.arguments, PARAMETERS)?;
        for part in [schema, table] {
            let part = constant(part, "a name in quotes", |text| (!text.is_empty()).then(|| text.to_lowercase()))?;
            name.push(Ident::new(part.ok_or_else(|| incomplete(procedure))?, span));
        }
        let execution = Execution { procedure: procedure.clone(), arguments: call.arguments.clone(), is_call: true };
        Ok(Write { name: Name(name), action: WriteAction::Execute(execution) })
    })
}

impl Execution {
    pub(super) fn syncs_partitions(&self) -> bool {
        self.is_call && self.procedure.name == PROCEDURE
    }

    pub(super) fn partition_sync(&self) -> Result<PartitionSync, SqlError> {
        let [.., mode, case_sensitive] = match_arguments(&self.arguments, PARAMETERS)?;
        let mode = constant(mode, "the mode 'ADD', 'DROP' or 'FULL'", |text| match &*text.to_uppercase() {
            "ADD" => Some((true, false)),
            "DROP" => Some((false, true)),
            "FULL" => Some((true, true)),
            _ => None,
        })?;
        let any_case = match case_sensitive {
            None => false,
            Some(Expr { kind: ExprKind::Literal(Literal::Boolean(is_sensitive)), .. }) => !is_sensitive,
            Some(other) => return Err(SqlError::new(ErrorCode::InvalidQuery, other.span, "expected true or false")),
        };
        mode.map(|(adds, drops)| PartitionSync { adds, drops, any_case }).ok_or_else(|| incomplete(&self.procedure))
    }
}

fn incomplete(procedure: &Ident) -> SqlError {
    SqlError::new(ErrorCode::InvalidQuery, procedure.span, "give a schema_name, a table_name and a mode")
}
