//! The names of the columns that a table, a CTE or a subquery gives, before anything has been planned.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Field, Fields};
use datafusion::logical_expr::logical_plan::builder::unique_field_aliases;
use datafusion::sql::sqlparser::ast::{Query, Select, SetExpr, SetQuantifier, TableAlias, TableFactor};

use super::Names;
use crate::names::normalize;

/// Parts of the syntax tree are known by their addresses, which hold while it is only changed in place.
pub struct Outputs<'a> {
    of_table: &'a dyn Fn(&TableFactor) -> Option<Names>,
    selects: HashMap<*const Select, Names>,
    /// The CTEs whose bodies have not been entered, and whether each can see itself.
    declared: HashMap<*const Query, (Cte, bool)>,
    /// The innermost is last.
    visible: Vec<Cte>,
    /// For each query that the visit is inside, how many CTEs were visible outside it.
    marks: Vec<usize>,
}

#[derive(Clone)]
struct Cte {
    alias: TableAlias,
    head: Head,
}

/// What names the columns of a query.
#[derive(Clone, Copy)]
enum Head {
    Select(*const Select),
    Values(usize),
    Unknown,
}

impl Head {
    fn of(query: &Query) -> Self {
        if query.pipe_operators.is_empty() { Self::of_body(&query.body) } else { Self::Unknown }
    }

    fn of_body(body: &SetExpr) -> Self {
        use SetQuantifier::{All, Distinct, None};
        match body {
            SetExpr::Select(select) => Self::Select(&**select),
            SetExpr::Query(query) => Self::of(query),
            SetExpr::SetOperation { left, set_quantifier: All | Distinct | None, .. } => Self::of_body(left),
            SetExpr::Values(values) => Self::Values(values.rows.first().map_or(0, |row| row.len())),
            _ => Self::Unknown,
        }
    }
}

impl<'a> Outputs<'a> {
    pub fn new(of_table: &'a dyn Fn(&TableFactor) -> Option<Names>) -> Self {
        Self { of_table, selects: HashMap::new(), declared: HashMap::new(), visible: Vec::new(), marks: Vec::new() }
    }

    pub fn enter(&mut self, query: &Query) {
        self.marks.push(self.visible.len());
        if let Some((cte, true)) = self.declared.get(&std::ptr::from_ref(query)) {
            self.visible.push(cte.clone());
        }
        let Some(with) = &query.with else { return };
        for cte in &with.cte_tables {
            let declared = Cte { alias: cte.alias.clone(), head: Head::of(&cte.query) };
            let can_recur = with.recursive && matches!(*cte.query.body, SetExpr::SetOperation { .. });
            self.declared.insert(&*cte.query, (declared, can_recur));
        }
    }

    pub fn leave(&mut self, query: &Query) {
        self.visible.truncate(self.marks.pop().unwrap_or_default());
        self.visible.extend(self.declared.remove(&std::ptr::from_ref(query)).map(|(cte, _)| cte));
    }

    pub fn record(&mut self, select: &Select, names: Option<Names>) {
        self.selects.extend(names.map(|names| (std::ptr::from_ref(select), names)));
    }

    pub fn of(&self, table: &TableFactor) -> Option<Names> {
        let (name, alias) = match table {
            TableFactor::Derived { subquery, alias, .. } => {
                return renamed(alias.as_ref()).or_else(|| self.of_head(Head::of(subquery)));
            }
            TableFactor::Table { name, alias, args: None, .. } => (name, alias),
            _ => return (self.of_table)(table),
        };
        let name = name.0.first().filter(|_| name.0.len() == 1).and_then(|part| part.as_ident()).map(normalize);
        match self.visible.iter().rfind(|cte| Some(normalize(&cte.alias.name)) == name) {
            Some(cte) => renamed(alias.as_ref()).or(renamed(Some(&cte.alias))).or_else(|| self.of_head(cte.head)),
            None => (self.of_table)(table),
        }
    }

    fn of_head(&self, head: Head) -> Option<Names> {
        match head {
            Head::Select(select) => self.selects.get(&select).map(without_repeats),
            Head::Values(width) => Some((1..=width).map(|number| format!("column{number}")).collect()),
            Head::Unknown => None,
        }
    }
}

fn renamed(alias: Option<&TableAlias>) -> Option<Names> {
    let columns = &alias?.columns;
    (!columns.is_empty()).then(|| columns.iter().map(|column| normalize(&column.name)).collect())
}

/// As DataFusion numbers them once they have one qualifier.
fn without_repeats(names: &Names) -> Names {
    let fields: Fields = names.iter().map(|name| Field::new(name, DataType::Null, true)).collect();
    let aliases = unique_field_aliases(&fields).into_iter().zip(names);
    aliases.map(|(alias, name)| alias.unwrap_or_else(|| name.clone())).collect()
}
