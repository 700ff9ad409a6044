//! The columns of a `FROM` clause, join by join.

use datafusion::common::{Result, plan_datafusion_err};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Ident, JoinConstraint, JoinOperator, TableAlias, TableFactor, TableWithJoins, Value,
};
use itertools::Itertools;

use super::Names;
use super::outputs::Outputs;
use crate::dialect::fill;
use crate::names::{normalize, quoted};

#[derive(Default)]
pub struct Source {
    /// What `*` stands for.
    pub columns: Vec<Column>,
    /// What `name.*` stands for.
    pub tables: Vec<(String, Names)>,
}

pub struct Column {
    pub name: String,
    pub value: Expr,
    pub is_merged: bool,
}

/// Whose rows a join keeps even without a match, or whose columns alone.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Keeps {
    Left,
    Right,
    Both,
    OnlyLeft,
    OnlyRight,
}

macro_rules! constraint_of {
    ($operator:expr) => {{
        use JoinOperator::*;
        match $operator {
            Join(on) | Inner(on) | CrossJoin(on) | Left(on) | LeftOuter(on) | AsOf { constraint: on, .. } => {
                Some((on, Keeps::Left))
            }
            Right(on) | RightOuter(on) => Some((on, Keeps::Right)),
            FullOuter(on) => Some((on, Keeps::Both)),
            LeftSemi(on) | LeftAnti(on) => Some((on, Keeps::OnlyLeft)),
            RightSemi(on) | RightAnti(on) => Some((on, Keeps::OnlyRight)),
            _ => None,
        }
    }};
}

fn tables(joined: &TableWithJoins) -> impl Iterator<Item = &TableFactor> {
    std::iter::once(&joined.relation).chain(joined.joins.iter().map(|join| &join.relation))
}

pub fn has_using(joined: &TableWithJoins) -> bool {
    let mut constraints = joined.joins.iter().filter_map(|join| constraint_of!(&join.join_operator));
    constraints.any(|(constraint, _)| matches!(constraint, JoinConstraint::Using(_) | JoinConstraint::Natural))
        || tables(joined).any(
            |table| matches!(table, TableFactor::NestedJoin { table_with_joins, .. } if has_using(table_with_joins)),
        )
}

pub fn is_known(joined: &TableWithJoins, outputs: &Outputs) -> bool {
    tables(joined).all(|table| match table {
        TableFactor::NestedJoin { table_with_joins, alias } => alias.is_none() && is_known(table_with_joins, outputs),
        _ => outputs.of(table).is_some(),
    })
}

impl Source {
    /// Also writes out the joins' conditions, for which it `may_name` the tables that have no name.
    pub fn of(from: &mut [TableWithJoins], outputs: &Outputs, may_name: bool) -> Result<Self> {
        let (mut reader, mut all) = (Reader { outputs, may_name, named: 0 }, Self::default());
        for joined in from {
            all.append(reader.joined(joined)?);
        }
        Ok(all)
    }

    fn append(&mut self, other: Self) {
        self.columns.extend(other.columns);
        self.tables.extend(other.tables);
    }

    pub fn position(&self, name: &str) -> Option<usize> {
        self.columns.iter().positions(|column| column.name == name).exactly_one().ok()
    }

    fn join(mut self, mut right: Self, constraint: &mut JoinConstraint, keeps: Keeps) -> Result<Self> {
        let names: Option<Names> = match &*constraint {
            JoinConstraint::Using(names) => Some(
                names
                    .iter()
                    .map(|name| name.0.iter().flat_map(|part| part.as_ident()).map(normalize).join("."))
                    .collect(),
            ),
            JoinConstraint::Natural => {
                let is_shared = |name: &&String| right.columns.iter().any(|column| column.name == **name);
                Some(self.columns.iter().map(|column| &column.name).filter(is_shared).cloned().collect())
            }
            _ => None,
        };
        let equalities: Vec<_> =
            names.iter().flatten().map(|name| self.merge(&mut right, name, keeps)).try_collect()?;
        let (left_width, left_tables) = (self.columns.len(), self.tables.len());
        self.append(right);
        self.substitute(constraint, &[]);
        if names.is_some() {
            let all = equalities.into_iter().reduce(|left, right| binary(left, BinaryOperator::And, right));
            *constraint = JoinConstraint::On(all.unwrap_or(Expr::value(Value::Boolean(true))));
        }
        let other = Self { columns: self.columns.split_off(left_width), tables: self.tables.split_off(left_tables) };
        match keeps {
            Keeps::OnlyLeft => {}
            Keeps::OnlyRight => self = other,
            _ => self.append(other),
        }
        Ok(self)
    }

    /// Leaves one column of this name, and gives the condition that the two are equal.
    fn merge(&mut self, right: &mut Self, name: &str, keeps: Keeps) -> Result<Expr> {
        let missing = || plan_datafusion_err!("to join by column '{name}', each side must have it exactly once");
        let (ours, theirs) = self.position(name).zip(right.position(name)).ok_or_else(missing)?;
        let (left_value, right_value) = (self.columns[ours].value.clone(), right.columns[theirs].value.clone());
        if keeps != Keeps::OnlyRight {
            right.columns.remove(theirs);
        }
        self.columns[ours].is_merged = true;
        self.columns[ours].value = match keeps {
            Keeps::Right => right_value.clone(),
            Keeps::Both => fill("coalesce($1, $2)", &[&left_value, &right_value]),
            _ => left_value.clone(),
        };
        Ok(binary(left_value, BinaryOperator::Eq, right_value))
    }
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) }
}

struct Reader<'a> {
    outputs: &'a Outputs<'a>,
    may_name: bool,
    named: usize,
}

impl Reader<'_> {
    fn joined(&mut self, joined: &mut TableWithJoins) -> Result<Source> {
        let mut source = self.table(&mut joined.relation)?;
        for join in &mut joined.joins {
            let right = self.table(&mut join.relation)?;
            match constraint_of!(&mut join.join_operator) {
                Some((constraint, keeps)) => source = source.join(right, constraint, keeps)?,
                None => source.append(right),
            }
        }
        Ok(source)
    }

    fn table(&mut self, table: &mut TableFactor) -> Result<Source> {
        if let TableFactor::NestedJoin { table_with_joins, .. } = table {
            return self.joined(table_with_joins);
        }
        let (names, qualifier) = (self.outputs.of(table).unwrap_or_default(), self.qualifier(table));
        let column = |name: &String| {
            let value = Expr::CompoundIdentifier(qualifier.iter().cloned().chain([quoted(name.clone())]).collect());
            Column { name: name.clone(), value, is_merged: false }
        };
        let columns = names.iter().map(column).collect();
        Ok(Source { columns, tables: Vec::from_iter(qualifier.last().map(|last| (normalize(last), names))) })
    }

    fn qualifier(&mut self, table: &mut TableFactor) -> Vec<Ident> {
        use TableFactor::{Derived, Function, Table, UNNEST};
        let alias = match table {
            Table { name, alias: None, args: None, .. } => {
                return name.0.iter().filter_map(|part| part.as_ident().cloned()).collect();
            }
            Table { alias, .. } | Derived { alias, .. } | Function { alias, .. } | UNNEST { alias, .. } => alias,
            _ => return Vec::new(),
        };
        if alias.is_none() && self.may_name {
            self.named += 1;
            let name = quoted(format!("__table_{}", self.named));
            *alias = Some(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
        }
        alias.iter().map(|alias| alias.name.clone()).collect()
    }
}
