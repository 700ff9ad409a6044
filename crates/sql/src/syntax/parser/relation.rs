//! What `FROM` takes: tables, subqueries, `UNNEST` and joins.

use super::Parser;
use crate::syntax::ast::*;
use crate::syntax::lexer::Kind;
use crate::syntax::limits::{MAX_RELATIONS, too_many_relations};
use crate::syntax::{Result, SqlError};

const JOINS: [(&str, JoinKind); 14] = [
    ("join", JoinKind::Inner),
    ("inner join", JoinKind::Inner),
    ("left join", JoinKind::Left),
    ("left outer join", JoinKind::Left),
    ("right join", JoinKind::Right),
    ("right outer join", JoinKind::Right),
    ("full join", JoinKind::Full),
    ("full outer join", JoinKind::Full),
    ("semi join", JoinKind::LeftSemi),
    ("left semi join", JoinKind::LeftSemi),
    ("anti join", JoinKind::LeftAnti),
    ("left anti join", JoinKind::LeftAnti),
    ("right semi join", JoinKind::RightSemi),
    ("right anti join", JoinKind::RightAnti),
];

fn join(kind: JoinKind, left: Relation, right: Relation, condition: JoinCondition) -> Relation {
    Relation {
        span: left.span.to(right.span),
        kind: RelationKind::Join(Box::new(Join { kind, left, right, condition })),
    }
}

impl Parser<'_> {
    pub(super) fn relations(&mut self) -> Result<Relation> {
        let mut left = self.relation()?;
        for _ in 0..MAX_RELATIONS {
            let Some(right) = self.after(",", Self::relation)? else { return Ok(left) };
            left = join(JoinKind::Inner, left, right, JoinCondition::None);
        }
        Err(too_many_relations())
    }

    pub(super) fn relation(&mut self) -> Result<Relation> {
        let left = self.sampled()?;
        self.joins(left)
    }

    /// A relation with the joins that follow it.
    pub(super) fn joins(&mut self, mut left: Relation) -> Result<Relation> {
        for _ in 0..MAX_RELATIONS {
            self.refuse(&[
                ("cross apply", "CROSS APPLY"),
                ("outer apply", "OUTER APPLY"),
                ("lateral view", "LATERAL VIEW"),
            ])?;
            left = if self.eat("cross") {
                self.expect("join")?;
                join(JoinKind::Inner, left, self.sampled()?, JoinCondition::None)
            } else if self.eat("natural") {
                let kind = self.choose(&JOINS).ok_or_else(|| self.expected("JOIN"))?;
                join(kind, left, self.sampled()?, JoinCondition::Natural)
            } else if self.eat("asof join") {
                let right = self.sampled()?;
                self.expect("match_condition")?;
                let kind = JoinKind::AsOf(self.bracketed(Self::expr)?);
                join(kind, left, right, self.join_condition()?)
            } else if let Some(kind) = self.choose(&JOINS) {
                // In `a JOIN b JOIN c ON x ON y`, the right side is itself a join.
                let right = self.nested(Self::relation)?;
                match self.join_condition()? {
                    JoinCondition::None if kind != JoinKind::Inner || !self.is_stored => {
                        return Err(self.expected("ON or USING"));
                    }
                    condition => {
                        self.has_extended_syntax |= matches!(condition, JoinCondition::None);
                        join(kind, left, right, condition)
                    }
                }
            } else {
                return Ok(left);
            };
        }
        Err(too_many_relations())
    }

    fn join_condition(&mut self) -> Result<JoinCondition> {
        if let Some(condition) = self.after("on", Self::expr)? {
            return Ok(JoinCondition::On(condition));
        }
        Ok(self.after("using", Self::idents)?.map_or(JoinCondition::None, JoinCondition::Using))
    }

    fn sampled(&mut self) -> Result<Relation> {
        let (start, is_table_call) = (self.span(), self.at("table ("));
        let mut relation = self.relation_primary()?;
        // Trino has no function without `TABLE`, so after one it reads no alias either.
        let is_bare_call = matches!(relation.kind, RelationKind::Function { .. }) && !is_table_call;
        let is_joined = (is_bare_call && (self.at("semi join") || self.at("anti join"))) || self.at_join_word();
        if !is_joined && let Some(name) = self.alias_name()? {
            let columns = if self.at("(") { self.idents()? } else { Vec::new() };
            let kind = RelationKind::Aliased(Box::new(relation), Alias { name, columns });
            relation = Relation { kind, span: self.since(start) };
        }
        self.refuse(&[("match_recognize", "MATCH_RECOGNIZE"), ("pivot", "PIVOT"), ("unpivot", "UNPIVOT")])?;
        if !self.eat("tablesample") {
            return Ok(relation);
        }
        let method = self.choose(&[("bernoulli", SampleMethod::Bernoulli), ("system", SampleMethod::System)]);
        let method = method.ok_or_else(|| self.expected("BERNOULLI or SYSTEM"))?;
        let percentage = Box::new(self.bracketed(Self::expr)?);
        self.refuse(&[("repeatable", "TABLESAMPLE with REPEATABLE")])?;
        let kind = RelationKind::Sampled { input: Box::new(relation), method, percentage };
        Ok(Relation { kind, span: self.since(start) })
    }

    fn relation_primary(&mut self) -> Result<Relation> {
        let start = self.span();
        // What is beside `UNNEST` is in its scope with or without the word.
        if self.at("lateral unnest") {
            self.has_extended_syntax = true;
            self.advance();
        }
        let kind = if self.opens_query(0) {
            RelationKind::Subquery(self.subquery()?)
        } else if self.key(1) == "(" && self.eat("values") {
            self.has_extended_syntax = true;
            RelationKind::Subquery(Box::new(Query::of(QueryBody::Values(self.list(Self::expr)?), self.since(start))))
        } else if self.at("(") {
            return self.bracketed(Self::relation);
        } else if self.key(1) == "(" && self.eat("lateral") {
            RelationKind::Lateral(self.subquery()?)
        } else if self.key(1) == "(" && self.eat("unnest") {
            let values = self.bracketed(|p| p.list(Self::expr))?;
            RelationKind::Unnest { values, ordinality: self.eat("with ordinality") }
        } else if self.key(1) == "(" && self.eat("json_table") {
            RelationKind::JsonTable(Box::new(self.bracketed(Self::json_table)?))
        } else if self.key(1) == "(" && self.eat("table") {
            self.bracketed(|p| p.name().and_then(|name| p.table_function(&name)))?
        } else if self.kind(0) == Kind::String {
            return Err(SqlError::not_supported(start, "reading a file by its path"));
        } else if self.kind(0) != Kind::Word && !self.is_ident(0) {
            return Err(self.expected("a table or a subquery"));
        } else {
            let name = self.name()?;
            if self.at("(") {
                self.has_extended_syntax = true;
                self.table_function(&name)?
            } else {
                RelationKind::Table(TableRef { name, period: self.period()? })
            }
        };
        self.refuse(&[("with ordinality", "WITH ORDINALITY after anything but UNNEST")])?;
        Ok(Relation { kind, span: self.since(start) })
    }

    fn period(&mut self) -> Result<Option<Box<Period>>> {
        let version = self.after("for version as of", Self::expr)?.map(Period::Version);
        Ok(match version {
            None => self.after("for timestamp as of", Self::expr)?.map(Period::Timestamp).map(Box::new),
            Some(version) => Some(Box::new(version)),
        })
    }

    fn table_function(&mut self, name: &Name) -> Result<RelationKind> {
        self.expect("(")?;
        let args = self.list_until(")", |p| {
            let name = (p.key(1) == "=>").then(|| p.label()).transpose()?;
            p.eat("=>");
            p.refuse(&[("table (", "a table as an argument"), ("descriptor (", "DESCRIPTOR")])?;
            Ok((name, p.expr()?))
        })?;
        Ok(RelationKind::Function { name: name.last().clone(), args })
    }
}
