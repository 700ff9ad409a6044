//! The forms of `ALTER TABLE` that change a definition, and `COMMENT ON`.

use holdfast_connector::{Alteration, ColumnChange, ColumnPosition, Kind as RelationKind};

use super::Parser;
use crate::statement::write::check_unique;
use crate::syntax::ast::*;
use crate::syntax::{Result, SqlError};

impl Parser<'_> {
    /// Reads what follows the table's name. Returns `None`, and reads nothing, if that is no change of its definition.
    pub(super) fn alteration(&mut self) -> Result<Option<Alteration<TypeName>>> {
        if self.eat("set properties") {
            let properties = self.list(Self::property)?;
            check_unique(properties.iter().map(|(name, _)| name), "property")?;
            return Ok(Some(Alteration::SetProperties(
                properties.into_iter().map(|(it, value)| (it.name, value)).collect(),
            )));
        }
        let verb = self.key(0);
        if !["add column", "rename column", "drop column", "alter column"].iter().any(|keys| self.eat(keys)) {
            return Ok(None);
        }
        let is_lenient = verb != "alter" && self.eat(if verb == "add" { "if not exists" } else { "if exists" });
        let path = self.name()?.0.into_iter().map(|part| part.name).collect();
        let change = match verb {
            "add" => self.added_column()?,
            "drop" => ColumnChange::Drop,
            "rename" => self.expect("to").and_then(|()| self.ident()).map(|to| ColumnChange::Rename(to.name))?,
            _ if self.eat("set data type") => ColumnChange::SetType(self.type_name()?),
            _ if self.eat("drop not null") => ColumnChange::DropNotNull,
            _ => {
                let default = "a column's DEFAULT";
                self.refuse(&[("set not null", "SET NOT NULL"), ("set default", default), ("drop default", default)])?;
                return Err(self.expected("SET DATA TYPE or DROP NOT NULL"));
            }
        };
        Ok(Some(Alteration::Column { path, change, is_lenient }))
    }

    fn added_column(&mut self) -> Result<ColumnChange<TypeName>> {
        let ty = self.type_name()?;
        self.refuse(&[("default", "a column's DEFAULT"), ("not null", "adding a NOT NULL column")])?;
        let comment = self.after("comment", Self::string)?;
        self.refuse(&[("with", "a column's WITH (...)")])?;
        let position = match self.after("after", Self::ident)? {
            Some(other) => Some(ColumnPosition::After(other.name)),
            None => self.choose(&[("first", ColumnPosition::First), ("last", ColumnPosition::Last)]),
        };
        Ok(ColumnChange::Add { ty, comment, position: position.unwrap_or(ColumnPosition::Last) })
    }

    pub(super) fn comment_on(&mut self) -> Result<Statement> {
        self.expect("comment on")?;
        self.refuse(&[("schema", "COMMENT ON SCHEMA"), ("materialized view", "COMMENT ON MATERIALIZED VIEW")])?;
        let kinds = [("table", Some(RelationKind::Table)), ("view", Some(RelationKind::View)), ("column", None)];
        let kind = self.choose(&kinds).ok_or_else(|| self.expected("TABLE, VIEW or COLUMN"))?;
        let mut name = self.name()?;
        self.expect("is")?;
        let text = if self.eat("null") { None } else { Some(self.string()?) };
        let alteration = match (kind, name.0.len()) {
            (Some(_), _) => Alteration::Comment(text),
            (None, 1) => return Err(SqlError::syntax(name.span(), "write the table's name before the column's")),
            (None, _) => {
                let path = Vec::from_iter(name.0.pop().map(|column| column.name));
                Alteration::Column { path, change: ColumnChange::Comment(text), is_lenient: false }
            }
        };
        let action = WriteAction::Alter { kind, if_exists: false, alteration };
        Ok(Statement::Write(Box::new(Write { name, action }), None))
    }
}
