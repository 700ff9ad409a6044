//! The statements that begin and end a transaction.

use holdfast_protocol::ErrorCode;

use super::Parser;
use crate::syntax::ast::Statement;
use crate::syntax::{Result, SqlError};

impl Parser<'_> {
    pub(super) fn transaction(&mut self) -> Result<Statement> {
        self.refuse(&[("begin", "BEGIN, for START TRANSACTION,")])?;
        if let Some(end) = self.choose(&[("commit", Statement::Commit), ("rollback", Statement::Rollback)]) {
            self.eat("work");
            return Ok(end);
        }
        self.expect("start transaction")?;
        if matches!(self.key(0), "isolation" | "read") {
            self.list(Self::transaction_mode)?;
        }
        Ok(Statement::StartTransaction)
    }

    /// JDBC says `READ WRITE` even when it will only read, so it is the write itself that is refused.
    fn transaction_mode(&mut self) -> Result<()> {
        if self.at("isolation level repeatable read") || self.at("isolation level serializable") {
            let message = "REPEATABLE READ and SERIALIZABLE are not supported: each query has its own snapshot";
            return Err(SqlError::new(ErrorCode::NotSupported, self.span(), message));
        }
        let modes = ["isolation level read committed", "isolation level read uncommitted", "read only", "read write"];
        self.choose(&modes.map(|mode| (mode, ())))
            .ok_or_else(|| self.expected("ISOLATION LEVEL, READ ONLY or READ WRITE"))
    }
}
