//! Statements. Those that manage what we do not have are refused at their first words.

use super::Parser;
use crate::syntax::ast::*;
use crate::syntax::lexer::Kind;
use crate::syntax::walk::Node;
use crate::syntax::{Result, SqlError, limits};

impl Parser<'_> {
    pub(super) fn statement(&mut self) -> Result<Statement> {
        if matches!(self.key(0), "create" | "drop" | "alter" | "insert" | "truncate" | "unload") {
            return self.write();
        }
        if matches!(self.key(0), "delete" | "update" | "merge") {
            return self.row_changes();
        }
        if self.eat("call") {
            return Ok(Statement::Call(self.procedure_call()?));
        }
        if self.at("comment") {
            return self.comment_on();
        }
        self.refuse_writing()?;
        self.refuse(&[("set role", "SET ROLE"), ("set path", "SET PATH")])?;
        Ok(match self.key(0) {
            "select" | "with" | "values" | "table" | "from" | "(" => Statement::Query(self.root_query()?),
            "explain" => self.nested(Self::explain)?,
            "show" => self.show()?,
            "describe" | "desc" => self.describe()?,
            "prepare" => self.nested(Self::prepare)?,
            "execute" => self.execute()?,
            _ if self.eat("deallocate") => {
                self.eat("prepare");
                Statement::Deallocate(self.ident()?)
            }
            _ if self.eat("use") => match (self.ident()?, self.after(".", Self::label)?) {
                (catalog, Some(schema)) => Statement::Use { catalog: Some(catalog), schema },
                (schema, None) => Statement::Use { catalog: None, schema },
            },
            _ if self.eat("set time zone local") => Statement::SetTimeZone(None),
            _ if self.eat("set time zone") => Statement::SetTimeZone(Some(self.root_expr()?)),
            _ if self.eat("set session authorization") => Statement::SetAuthorization(Some(self.user_name()?)),
            _ if self.eat("reset session authorization") => Statement::SetAuthorization(None),
            _ if self.eat("set session") => {
                let name = self.name()?;
                self.expect("=")?;
                Statement::SetSession(name, self.root_expr()?)
            }
            _ if self.eat("reset session") => Statement::ResetSession(self.name()?),
            "set" | "reset" => {
                return Err(SqlError::not_supported(self.span(), "SET of anything but SESSION or TIME ZONE"));
            }
            "start" | "begin" | "commit" | "rollback" => self.transaction()?,
            "analyze" => self.analyze()?,
            _ => return Err(self.expected("SELECT, WITH, VALUES, INSERT, CREATE, EXPLAIN, SHOW or DESCRIBE")),
        })
    }

    /// A name or a string. Its case counts, as that of every user's name does.
    fn user_name(&mut self) -> Result<String> {
        let Expr { kind, span } = self.root_expr()?;
        match kind {
            ExprKind::Literal(Literal::String(name)) => Ok(name),
            ExprKind::Name(name) if name.0.len() == 1 => Ok(name.last().text.clone()),
            _ => Err(SqlError::syntax(span, "expected the name of a user")),
        }
    }

    pub(super) fn refuse_writing(&self) -> Result<()> {
        match self.key(0) {
            what @ ("create" | "drop" | "alter" | "insert" | "delete" | "update" | "merge" | "truncate" | "unload") => {
                Err(SqlError::not_supported(self.span(), format!("{} within a query", what.to_ascii_uppercase())))
            }
            what @ ("comment" | "refresh" | "call" | "grant" | "revoke" | "deny" | "copy" | "attach" | "install"
            | "load" | "vacuum" | "lock" | "pragma") => {
                Err(SqlError::not_supported(self.span(), what.to_ascii_uppercase()))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn root_query(&mut self) -> Result<Box<Query>> {
        self.root_query_by(Self::query)
    }

    pub(super) fn root_query_by(&mut self, parse: impl FnMut(&mut Self) -> Result<Box<Query>>) -> Result<Box<Query>> {
        let query = self.query_in_both_readings(parse)?;
        limits::check(Node::Query(&query))?;
        Ok(query)
    }

    pub(super) fn root_expr(&mut self) -> Result<Expr> {
        let expr = self.expr()?;
        limits::check(Node::Expr(&expr))?;
        Ok(expr)
    }

    fn explain(&mut self) -> Result<Statement> {
        self.expect("explain")?;
        let mut kind = match (self.eat("analyze"), self.eat("verbose")) {
            (true, _) => ExplainKind::Analyze,
            (false, verbose) => ExplainKind::Plan { verbose },
        };
        if self.at("( type") || self.at("( format") {
            let mut json = None;
            let options = self.bracketed(|p| {
                p.list(|p| {
                    json = json.or(p.at("format json").then(|| p.span()));
                    p.explain_option()
                })
            })?;
            kind = options.into_iter().flatten().last().unwrap_or(kind);
            if let Some(span) = json.filter(|_| !matches!(kind, ExplainKind::Io | ExplainKind::Validate)) {
                return Err(SqlError::not_supported(span, "EXPLAIN (FORMAT JSON) without TYPE IO"));
            }
        }
        Ok(Statement::Explain { kind, statement: Box::new(self.statement()?) })
    }

    fn explain_option(&mut self) -> Result<Option<ExplainKind>> {
        self.refuse(&[("format graphviz", "EXPLAIN (FORMAT GRAPHVIZ)")])?;
        let options = [
            ("type validate", Some(ExplainKind::Validate)),
            ("type logical", Some(ExplainKind::Plan { verbose: true })),
            ("type distributed", None),
            ("type io", Some(ExplainKind::Io)),
            ("format text", None),
            ("format json", None),
        ];
        self.choose(&options).ok_or_else(|| self.expected("TYPE LOGICAL, DISTRIBUTED, IO or VALIDATE, or FORMAT TEXT"))
    }

    fn show(&mut self) -> Result<Statement> {
        let start = self.advance().span;
        if self.eat("stats") {
            return self.show_stats();
        }
        let what = if self.eat("catalogs") {
            Show::Catalogs
        } else if self.eat("schemas") {
            Show::Schemas(self.parent(Self::ident)?)
        } else if self.eat("tables") {
            Show::Tables(self.parent(Self::name)?)
        } else if self.eat("columns") {
            Show::Columns(self.parent(Self::name)?.ok_or_else(|| self.expected("FROM and a table"))?)
        } else if self.eat("create table") {
            Show::CreateTable(self.name()?)
        } else if self.eat("create view") {
            Show::CreateView(self.name()?)
        } else if self.eat("functions") {
            self.parent(Self::name)?.map_or(Show::Functions, |_| Show::StoredFunctions)
        } else if self.eat("session") {
            Show::Session
        } else if self.kind(0) == Kind::Word {
            let second = if matches!(self.key(0), "create" | "current" | "role") { self.key(1) } else { "" };
            let what = format!("SHOW {} {second}", self.key(0)).to_ascii_uppercase();
            return Err(SqlError::not_supported(start, what.trim_end()));
        } else {
            return Err(self.expected("TABLES, COLUMNS, SCHEMAS, CATALOGS, FUNCTIONS or SESSION"));
        };
        let pattern = |p: &mut Self| Ok(LikePattern { pattern: p.string()?, escape: p.after("escape", Self::string)? });
        Ok(Statement::Show { what, like: self.after("like", pattern)? })
    }

    fn parent<T>(&mut self, name: impl FnOnce(&mut Self) -> Result<T>) -> Result<Option<T>> {
        (self.eat("from") || self.eat("in")).then(|| name(self)).transpose()
    }

    fn describe(&mut self) -> Result<Statement> {
        self.advance();
        Ok(match self.key(0) {
            _ if self.is_ident(1) && self.eat("input") => Statement::DescribeInput(self.ident()?),
            _ if self.key(1) == "(" && self.eat("input") => {
                Statement::DescribeParameters(self.bracketed(Self::root_query)?)
            }
            _ if self.key(1) == "(" && self.eat("output") => {
                Statement::DescribeResult(Box::new(self.bracketed(Self::statement)?))
            }
            _ if self.is_ident(1) && self.eat("output") => Statement::DescribeOutput(self.ident()?),
            "select" | "with" | "values" | "from" | "(" => Statement::DescribeQuery(self.root_query()?),
            _ => {
                self.eat("table");
                Statement::Show { what: Show::Columns(self.name()?), like: None }
            }
        })
    }

    fn prepare(&mut self) -> Result<Statement> {
        self.expect("prepare")?;
        let name = self.ident()?;
        self.expect("from")?;
        if matches!(self.key(0), "prepare" | "execute" | "deallocate") {
            return Err(SqlError::not_supported(self.span(), "preparing a statement about prepared statements"));
        }
        let start = self.span();
        self.statement()?;
        Ok(Statement::Prepare { name, sql: self.since(start).text(self.sql).to_owned() })
    }

    fn execute(&mut self) -> Result<Statement> {
        self.expect("execute")?;
        let using = |p: &mut Self| p.after("using", |p| p.list(Self::root_expr)).map(Option::unwrap_or_default);
        if self.is_string(1) && self.eat("immediate") {
            return Ok(Statement::ExecuteImmediate { sql: self.string()?, parameters: using(self)? });
        }
        Ok(Statement::Execute { name: self.ident()?, parameters: using(self)? })
    }
}
