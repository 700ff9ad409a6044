//! The statements that ask about a query's columns instead of its rows. Once the query is bound, each is answered by
//! another query, of literals.

use holdfast_catalog::View;
use holdfast_functions::Type;
use holdfast_protocol::{Column, ErrorCode, QueryError};
use itertools::Itertools;

use super::show::{matches, quote, quote_name};
use crate::syntax::ast::LikePattern;

pub enum Description {
    /// `DESCRIBE` and `SHOW COLUMNS`.
    Columns(Option<LikePattern>),
    /// `SHOW CREATE TABLE`, of the table with this name.
    Definition(String),
    /// `SHOW CREATE VIEW`, likewise.
    View(String),
    /// `DESCRIBE OUTPUT`.
    Output,
    /// `EXPLAIN (TYPE VALIDATE)`.
    Validity,
}

impl Description {
    /// `view` is what the query reads, if that is just a view.
    pub fn query(&self, columns: &[Column], view: Option<&View>) -> Result<String, QueryError> {
        let row = |(position, column): (usize, &Column)| {
            format!("({position}, {}, {}, {})", quote(&column.name), quote(&column.sql_type), fixed_size(column))
        };
        let rows = format!("(VALUES {}) t(position, name, type, size)", columns.iter().enumerate().map(row).join(", "));
        Ok(match self {
            Self::Columns(like) => format!(
                r#"SELECT CAST(name AS varchar) "Column", CAST(type AS varchar) "Type", VARCHAR '' "Extra",
                   VARCHAR '' "Comment" FROM {rows} WHERE {} ORDER BY position"#,
                matches("name", like.as_ref())
            ),
            Self::Output => format!(
                r#"SELECT name "Column Name", '' "Catalog", '' "Schema", '' "Table", type "Type", size "Type Size",
                   false "Aliased" FROM {rows} ORDER BY position"#
            ),
            Self::Definition(table) if view.is_some() => return Err(other_kind(table, "view", "table")),
            Self::View(name) => {
                let View { sql, owner, comment, .. } = view.ok_or_else(|| other_kind(name, "table", "view"))?;
                let comment = comment.as_ref().map(|text| format!(" COMMENT {}", quote(text))).unwrap_or_default();
                let security = if owner.is_some() { "DEFINER" } else { "INVOKER" };
                let definition = format!("CREATE VIEW {name}{comment} SECURITY {security} AS\n{sql}");
                format!(r#"SELECT {} "Create View""#, quote(&definition))
            }
            Self::Definition(table) => {
                let lines = columns.iter().map(|column| format!("   {} {}", quote_name(&column.name), column.sql_type));
                let definition = format!("CREATE TABLE {table} (\n{}\n)", lines.format(",\n"));
                format!(r#"SELECT {} "Create Table""#, quote(&definition))
            }
            Self::Validity => r#"SELECT true "Valid""#.to_owned(),
        })
    }
}

fn other_kind(name: &str, is: &str, is_not: &str) -> QueryError {
    QueryError::new(ErrorCode::TableNotFound, format!("'{name}' is a {is}, not a {is_not}"))
}

/// In bytes, as Trino holds the type. 0 if its values differ in size.
fn fixed_size(column: &Column) -> u8 {
    use Type::*;
    match Type::parse(&column.sql_type) {
        Some(Unknown | Boolean | Tinyint) => 1,
        Some(Smallint) => 2,
        Some(Integer | Real | Date | IntervalYearMonth) => 4,
        Some(Timestamp(7..) | TimestampTz { precision: 4.., .. }) => 12,
        Some(Decimal { precision: 19.., .. } | Uuid | IpAddress) => 16,
        Some(Bigint | Double | Decimal { .. } | Time(_) | TimeTz(_) | IntervalDayTime) => 8,
        Some(Timestamp(_) | TimestampTz { .. }) => 8,
        _ => 0,
    }
}
