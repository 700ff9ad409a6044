//! `CREATE`, `INSERT`, `TRUNCATE`, `DROP`, `ALTER` and `UNLOAD`.

use holdfast_connector::{IfExists, Kind as RelationKind, Property};

use super::Parser;
use crate::syntax::ast::*;
use crate::syntax::lexer::Kind;
use crate::syntax::{Result, SqlError};

impl Parser<'_> {
    pub(super) fn write(&mut self) -> Result<Statement> {
        let start = self.span();
        let verb = self.key(0);
        self.advance();
        let or_replace = verb == "create" && self.eat("or replace");
        let kind = self.choose(&[("table", RelationKind::Table), ("view", RelationKind::View)]);
        let (name, action, query) = match (verb, kind) {
            ("insert", None) => self.insert()?,
            ("unload", None) => self.unload()?,
            ("truncate", None | Some(RelationKind::Table)) => (self.name()?, WriteAction::Truncate, None),
            ("create", Some(RelationKind::Table)) => self.create_table(or_replace)?,
            ("create", Some(RelationKind::View)) => self.create_view(or_replace)?,
            ("create", None) if !or_replace && self.eat("schema") => {
                let (if_not_exists, name) = (self.eat("if not exists"), self.name()?);
                self.refuse(&[("authorization", "a schema's AUTHORIZATION"), ("with", "a schema's WITH (...)")])?;
                (name, WriteAction::CreateSchema { if_not_exists }, None)
            }
            ("drop", None) if self.eat("schema") => {
                let (if_exists, name) = (self.eat("if exists"), self.name()?);
                let cascades = self.choose(&[("cascade", true), ("restrict", false)]) == Some(true);
                (name, WriteAction::DropSchema { if_exists, cascades }, None)
            }
            ("drop", Some(kind)) => {
                let if_exists = self.eat("if exists");
                (self.name()?, WriteAction::Drop { kind, if_exists }, None)
            }
            ("alter", Some(kind)) => {
                let (if_exists, name) = (self.eat("if exists"), self.name()?);
                if self.eat("rename to") {
                    (name, WriteAction::Rename { kind, if_exists, to: self.name()? }, None)
                } else if kind == RelationKind::Table && !if_exists && self.eat("execute") {
                    return self.execution(name);
                } else if kind == RelationKind::Table
                    && let Some(alteration) = self.alteration()?
                {
                    (name, WriteAction::Alter { kind: Some(kind), if_exists, alteration }, None)
                } else {
                    return Err(self.unsupported_form(self.span(), &format!("alter {kind} ..."), 2));
                }
            }
            _ => return Err(self.unsupported_form(start, verb, if self.at("materialized") { 2 } else { 1 })),
        };
        Ok(Statement::Write(Box::new(Write { name, action }), query))
    }

    /// Names it by its first words and the next few.
    fn unsupported_form(&self, span: Span, first: &str, words: usize) -> SqlError {
        if self.kind(0) != Kind::Word {
            return self.expected("a keyword, such as TABLE or RENAME TO");
        }
        let next = (0..words).take_while(|ahead| self.kind(*ahead) == Kind::Word).map(|ahead| self.key(ahead));
        let form = [first].into_iter().chain(next).collect::<Vec<_>>().join(" ");
        SqlError::not_supported(span, form.to_ascii_uppercase())
    }

    fn insert(&mut self) -> Result<(Name, WriteAction, Option<Box<Query>>)> {
        self.refuse(&[("overwrite", "INSERT OVERWRITE")])?;
        self.expect("into")?;
        let name = self.name()?;
        let has_columns = self.at("(") && matches!(self.key(2), "," | ")") && self.key(1) != "(";
        let columns = if has_columns { self.idents()? } else { Vec::new() };
        Ok((name, WriteAction::Insert { columns }, Some(self.root_query()?)))
    }

    fn unload(&mut self) -> Result<(Name, WriteAction, Option<Box<Query>>)> {
        let query = self.bracketed(Self::root_query)?;
        self.expect("to")?;
        let (span, text) = (self.span(), self.string()?);
        let place = Ident { name: text.clone(), text, quoted: true, span };
        self.expect("with")?;
        let properties = self.bracketed(|p| p.list(Self::property))?;
        Ok((Name(vec![place]), WriteAction::Unload(properties), Some(query)))
    }

    fn if_exists(&mut self, or_replace: bool) -> Result<IfExists> {
        match (or_replace, self.at("if not exists")) {
            (true, true) => Err(self.error("OR REPLACE and IF NOT EXISTS cannot be used together")),
            (true, false) => Ok(IfExists::Replace),
            (false, _) => Ok(if self.eat("if not exists") { IfExists::Keep } else { IfExists::Fail }),
        }
    }

    fn create_table(&mut self, or_replace: bool) -> Result<(Name, WriteAction, Option<Box<Query>>)> {
        let (if_exists, name) = (self.if_exists(or_replace)?, self.name()?);
        let (mut declared, mut aliases) = (None, Vec::new());
        if self.at("(") && matches!(self.key(2), "," | ")") {
            aliases = self.idents()?;
        } else if self.at("(") {
            declared = Some(self.bracketed(Self::table_elements)?);
        }
        let comment = self.after("comment", Self::string)?;
        let properties = self.after("with", |p| p.bracketed(|p| p.list(Self::property)))?.unwrap_or_default();
        let (columns, query) = match declared {
            Some(declared) => declared,
            None => {
                self.expect("as")?;
                let query = self.root_query()?;
                let with_data = self.choose(&[("with no data", false), ("with data", true)]).unwrap_or(true);
                (NewColumns::OfQuery { aliases, with_data }, Some(query))
            }
        };
        Ok((name, WriteAction::CreateTable(CreateTable { if_exists, columns, comment, properties }), query))
    }

    /// With a `LIKE` among them, it also returns a query of that table.
    fn table_elements(&mut self) -> Result<(NewColumns, Option<Box<Query>>)> {
        let mut before = Vec::new();
        while !self.eat("like") {
            before.push(self.declared_column()?);
            if !self.eat(",") {
                return Ok((NewColumns::Declared(before), None));
            }
        }
        let query = Query::of_table(self.name()?).into();
        let with_properties =
            self.choose(&[("including properties", true), ("excluding properties", false)]) == Some(true);
        let after = self.after(",", |p| p.list(Self::declared_column))?.unwrap_or_default();
        Ok((NewColumns::Like { before, after, with_properties }, Some(query)))
    }

    fn declared_column(&mut self) -> Result<DeclaredColumn> {
        self.refuse(&[("like", "a second LIKE in a CREATE TABLE"), ("primary key", "a PRIMARY KEY")])?;
        let (name, ty) = (self.ident()?, self.type_name()?);
        self.refuse(&[("default", "a column's DEFAULT"), ("primary key", "a PRIMARY KEY")])?;
        Ok(DeclaredColumn {
            name,
            ty,
            is_required: self.eat("not null"),
            comment: self.after("comment", Self::string)?,
        })
    }

    pub(super) fn property(&mut self) -> Result<(Ident, Option<Property>)> {
        let name = self.label()?;
        self.expect("=")?;
        let value = match self.key(0) {
            _ if self.eat("default") => return Ok((name, None)),
            "array" => Property::List(self.texts()?),
            "map" => {
                self.expect("map (")?;
                let (keys, _, values) = (self.texts()?, self.expect(",")?, self.texts()?);
                if keys.len() != values.len() {
                    return Err(self.error("a map has as many values as keys"));
                }
                self.expect(")")?;
                Property::Map(keys.into_iter().zip(values).collect())
            }
            _ if self.is_string(0) => Property::Text(self.string()?),
            _ => match self.expr()?.kind {
                ExprKind::Literal(Literal::Integer(number)) => Property::Text(number.to_string()),
                ExprKind::Literal(Literal::Boolean(truth)) => Property::Text(truth.to_string()),
                _ => return Err(SqlError::not_supported(name.span, "a property whose value is no literal")),
            },
        };
        Ok((name, Some(value)))
    }

    fn texts(&mut self) -> Result<Vec<String>> {
        self.expect("array [")?;
        self.list_until("]", Self::string)
    }

    fn create_view(&mut self, or_replace: bool) -> Result<(Name, WriteAction, Option<Box<Query>>)> {
        let (if_exists, name) = (self.if_exists(or_replace)?, self.name()?);
        let comment = self.after("comment", Self::string)?;
        let runs_as_invoker = self.choose(&[("security invoker", true), ("security definer", false)]) == Some(true);
        self.refuse(&[("with", "a view's WITH (...)"), ("(", "a list of a view's columns")])?;
        self.expect("as")?;
        let (start, query) = (self.span(), self.root_query()?);
        let sql = self.since(start).text(self.sql).to_owned();
        Ok((name, WriteAction::CreateView { if_exists, comment, runs_as_invoker, sql }, Some(query)))
    }
}
