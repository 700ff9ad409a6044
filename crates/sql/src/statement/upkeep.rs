//! The procedures that are run on a table: their names, parameters and defaults, which are Trino's.

use std::time::Duration;

use holdfast_connector::{Automatic, Procedure};
use holdfast_protocol::{ErrorCode, trino_bytes, trino_milliseconds};

use super::procedure::match_arguments;
use crate::suggest::did_you_mean;
use crate::syntax::SqlError;
use crate::syntax::ast::*;

type Result<T> = std::result::Result<T, SqlError>;

const ROLLBACK: &str = "rollback_to_snapshot";
const PROCEDURES: [&str; 5] = ["optimize", "optimize_manifests", "expire_snapshots", "remove_orphan_files", ROLLBACK];
const FILE_SIZE_THRESHOLD: u64 = 100 << 20;
const RETENTION: Duration = Duration::from_hours(7 * 24);

impl Execution {
    pub fn resolve(&self) -> Result<Procedure> {
        let (Ident { name, span, .. }, arguments) = (&self.procedure, &self.arguments[..]);
        if let Some(procedure) = self.automatic()? {
            return Ok(Procedure::Automatic(procedure));
        }
        let retention = |given| {
            let parse = |text: &str| trino_milliseconds(text).map(Duration::from_millis);
            Result::Ok(constant(given, "a time such as '7d' or '12h'", parse)?.unwrap_or(RETENTION))
        };
        Ok(match name.as_str() {
            "optimize" => {
                let [size] = match_arguments(arguments, ["file_size_threshold"])?;
                let size =
                    constant(size, "a size such as '128MB'", |text| trino_bytes(text).filter(|_| text.ends_with('B')))?;
                Procedure::Optimize { file_size_threshold: size.unwrap_or(FILE_SIZE_THRESHOLD) }
            }
            "optimize_manifests" if arguments.is_empty() => Procedure::OptimizeManifests,
            "optimize_manifests" => return Err(invalid(*span, "optimize_manifests takes no arguments")),
            "expire_snapshots" => {
                let [age, last] = match_arguments(arguments, ["retention_threshold", "retain_last"])?;
                let retain_last = constant(last, "a count from 1 on", |text| text.parse().ok().filter(|it| *it > 0))?;
                Procedure::ExpireSnapshots { retention: retention(age)?, is_default: age.is_none(), retain_last }
            }
            "remove_orphan_files" => {
                let [age] = match_arguments(arguments, ["retention_threshold"])?;
                Procedure::RemoveOrphanFiles { retention: retention(age)? }
            }
            ROLLBACK => {
                let [id] = match_arguments(arguments, ["snapshot_id"])?;
                let id = constant(id, "the id of a snapshot", |text| text.parse().ok())?;
                Procedure::RollbackToSnapshot {
                    snapshot_id: id.ok_or_else(|| invalid(*span, "snapshot_id is missing"))?,
                }
            }
            _ => {
                let message =
                    format!("the procedure {name} is not supported{}", did_you_mean(name, PROCEDURES.into_iter()));
                return Err(SqlError::new(ErrorCode::NotSupported, *span, message));
            }
        })
    }

    /// `automatic => true` is our own argument. It goes with no other, since the table's properties stand for those.
    fn automatic(&self) -> Result<Option<Automatic>> {
        let procedure = match self.procedure.name.as_str() {
            "optimize" => Automatic::Compaction,
            "optimize_manifests" => Automatic::MergeManifests,
            "expire_snapshots" => Automatic::Expiry,
            _ => return Ok(None),
        };
        let is_it = |it: &&ProcedureArgument| it.name.as_ref().is_some_and(|it| it.name == "automatic");
        match self.arguments.iter().find(is_it).map(|it| &it.value) {
            None => Ok(None),
            Some(Expr { kind: ExprKind::Literal(Literal::Boolean(true)), .. }) if self.arguments.len() == 1 => {
                Ok(Some(procedure))
            }
            Some(value) => Err(invalid(value.span, "write automatic => true, and no other argument")),
        }
    }
}

/// The statement that `CALL [catalog.]system.rollback_to_snapshot(schema, table, snapshot_id)` stands for. `None` for any
/// other call.
pub(super) fn write_of(call: &ProcedureCall) -> Option<Result<Write>> {
    let (catalog @ ([] | [_]), [system, procedure]) = call.name.0.split_last_chunk()? else { return None };
    (system.name == "system" && procedure.name == ROLLBACK).then(|| {
        let span = call.name.span();
        let [schema, table, id] = match_arguments(&call.arguments, ["schema", "table", "snapshot_id"])?;
        let mut name = catalog.to_vec();
        for part in [schema, table] {
            let part = constant(part, "a name in quotes", |text| (!text.is_empty()).then(|| text.to_lowercase()))?;
            name.push(Ident::new(part.ok_or_else(|| invalid(span, "give a schema, a table and a snapshot_id"))?, span));
        }
        let arguments = Vec::from_iter(id.map(|value| ProcedureArgument { name: None, value: value.clone() }));
        let execution = Execution { procedure: procedure.clone(), arguments, is_call: true };
        Ok(Write { name: Name(name), action: WriteAction::Execute(execution) })
    })
}

/// The value of an argument, if that is given. It must be a literal that `parse` takes.
pub(super) fn constant<T>(
    given: Option<&Expr>,
    expected: &str,
    parse: impl Fn(&str) -> Option<T>,
) -> Result<Option<T>> {
    let Some(Expr { kind, span }) = given else { return Ok(None) };
    let value = match kind {
        ExprKind::Literal(Literal::String(text) | Literal::Typed(_, text)) => parse(text),
        ExprKind::Literal(Literal::Integer(number)) => parse(&number.to_string()),
        // A number that was a prepared statement's parameter has a sign.
        ExprKind::Positive(number) => return constant(Some(number), expected, parse),
        _ => None,
    };
    value.map(Some).ok_or_else(|| invalid(*span, format!("expected {expected}")))
}

fn invalid(span: Span, message: impl Into<String>) -> SqlError {
    SqlError::new(ErrorCode::InvalidQuery, span, message)
}
