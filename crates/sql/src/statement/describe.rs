//! The statements that ask about a query instead of for its rows. Once the query is bound, each is answered by
//! another query, of literals.

use holdfast_connector::{Declaration, DeclaredColumn, View, comment_of, declaration_of};
use holdfast_functions::{Context, Type};
use holdfast_protocol::{Column, ErrorCode, QueryError};
use itertools::Itertools;

use super::show::{matches, quote, quote_name};
use super::{Request, explain_io, show_stats, validate};
use crate::bind::{Bound, PinnedTables};
use crate::classify;
use crate::limits::check_plan;
use crate::syntax::ast::LikePattern;
use crate::syntax::count_parameters;

pub enum Description {
    /// `DESCRIBE` of a table, and `SHOW COLUMNS`.
    Columns(Option<LikePattern>),
    /// `DESCRIBE` of a query.
    Query,
    /// `SHOW CREATE TABLE`, of the table with this name.
    Definition(String),
    /// `SHOW CREATE VIEW`, likewise.
    View(String),
    /// `DESCRIBE OUTPUT`.
    Output,
    /// `EXPLAIN (TYPE VALIDATE)`, with its statement's own description if that may be refused.
    Validity(Option<Box<Self>>),
    /// `DESCRIBE INPUT`.
    Input,
    /// `EXPLAIN (TYPE IO)`.
    Io,
    /// `SHOW STATS`.
    Statistics,
    /// `ANALYZE`, with the columns that it names.
    Analysis(Vec<String>),
}

impl Description {
    /// Whether it is only for tables, or only for views.
    pub(super) fn depends_on_kind(&self) -> bool {
        matches!(self, Self::Definition(_) | Self::View(_) | Self::Analysis(_))
    }

    /// The query that gives the answer. `bound` has no column that its user may not read.
    pub(crate) fn query(
        &self,
        request: &Request,
        bound: &Bound,
        tables: &PinnedTables,
        context: &Context,
    ) -> Result<String, QueryError> {
        // It is what the query reads, for the descriptions that are of one table or view.
        let (table, columns) = (tables.values().next(), &bound.columns[..]);
        if request.shows_plan() {
            bound.plans.iter().try_for_each(check_plan).map_err(|error| classify(&error))?;
        }
        let view = table.and_then(|table| table.expansion.as_ref()).map(|it| &it.view);
        let is_of_table = matches!(self, Self::Columns(_) | Self::Definition(_));
        let provider = table.filter(|_| is_of_table).map(|table| table.provider.as_ref());
        let declaration = provider.and_then(declaration_of);
        let row = |(position, column): (usize, &Column)| {
            let comment = declared(declaration.as_ref(), column).and_then(|it| it.comment.as_deref());
            // As in Trino, only a result has the capitals of a view's columns.
            let is_listed = matches!(self, Self::Columns(_)) && view.is_some();
            let name = if is_listed { column.name.to_lowercase() } else { column.name.clone() };
            let [name, ty, comment] = [&name, &column.sql_type, comment.unwrap_or_default()].map(quote);
            let source = bound.signature.as_ref().map(|it| it.source_of(position)).unwrap_or_default();
            let (table, is_aliased) = (source.table.iter().map(|part| quote(part)).join(", "), source.is_aliased);
            format!("({position}, {name}, {ty}, {}, {comment}, {table}, {is_aliased})", fixed_size(column))
        };
        let rows = columns.iter().enumerate().map(row).join(", ");
        let rows =
            format!("(VALUES {rows}) t(position, name, type, size, remark, in_catalog, in_schema, in_table, aliased)");
        let listing = |like: Option<&LikePattern>| {
            format!(
                r#"SELECT CAST(name AS varchar) "Column", CAST(type AS varchar) "Type", VARCHAR '' "Extra",
                   CAST(remark AS varchar) "Comment" FROM {rows} WHERE {} ORDER BY position"#,
                matches("name", like)
            )
        };
        Ok(match self {
            Self::Columns(like) => listing(like.as_ref()),
            Self::Query => listing(None),
            Self::Output => format!(
                r#"SELECT name "Column Name", in_catalog "Catalog", in_schema "Schema", in_table "Table", type "Type",
                   size "Type Size", aliased "Aliased" FROM {rows} ORDER BY position"#
            ),
            Self::Definition(table) if view.is_some() => return Err(other_kind(table, "view", "table")),
            Self::View(name) => {
                let View { sql, owner, comment, .. } = view.ok_or_else(|| other_kind(name, "table", "view"))?;
                let comment = comment_clause(" ", comment.as_deref());
                let security = if owner.is_some() { "DEFINER" } else { "INVOKER" };
                let definition = format!("CREATE VIEW {name}{comment} SECURITY {security} AS\n{sql}");
                format!(r#"SELECT {} "Create View""#, quote(&definition))
            }
            Self::Definition(table) => {
                let definition = create_table(table, columns, provider.and_then(comment_of), declaration.as_ref());
                format!(r#"SELECT {} "Create Table""#, quote(&definition))
            }
            Self::Validity(asked) => {
                asked.iter().try_for_each(|asked| asked.query(request, bound, tables, context).map(drop))?;
                validate::query(&bound.plans)?
            }
            Self::Input => {
                let count = count_parameters(&request.sql).map_err(|error| error.render(&request.sql))?;
                parameter_types((0..count).map(|it| bound.signature.as_ref()?.parameters.get(&it)))
            }
            Self::Io => {
                let target = request
                    .write
                    .as_ref()
                    .filter(|it| it.place().is_none())
                    .and_then(|write| write.target(context).ok());
                explain_io::query(&bound.plans, tables, target).map_err(|error| classify(&error))?
            }
            Self::Statistics => show_stats::query(bound).map_err(|error| classify(&error))?,
            Self::Analysis(_) if view.is_some() => {
                return Err(QueryError::new(ErrorCode::NotSupported, "ANALYZE of a view is not supported"));
            }
            Self::Analysis(named) => show_stats::analysis(named, columns)?,
        })
    }
}

/// The answer to `DESCRIBE INPUT`.
fn parameter_types<'a>(types: impl Iterator<Item = Option<&'a Type>>) -> String {
    let types = types.map(|ty| quote(&ty.unwrap_or(&Type::Unknown).to_string())).join(", ");
    format!(
        r#"SELECT CAST(n - 1 AS integer) "Position", type "Type"
           FROM UNNEST(CAST(ARRAY[{types}] AS array(varchar))) WITH ORDINALITY t(type, n) ORDER BY 1"#
    )
}

fn create_table(name: &str, columns: &[Column], comment: Option<&str>, declaration: Option<&Declaration>) -> String {
    let line = |column: &Column| {
        let declared = declared(declaration, column);
        let constraint = if declared.is_some_and(|it| it.is_required) { " NOT NULL" } else { "" };
        let comment = comment_clause(" ", declared.and_then(|it| it.comment.as_deref()));
        format!("   {} {}{constraint}{comment}", quote_name(&column.name), column.sql_type)
    };
    let lines = columns.iter().map(line).join(",\n");
    let plain = format!("CREATE TABLE {name} (\n{lines}\n){}", comment_clause("\n", comment));
    let Some(declaration @ Declaration { format, format_version, .. }) = declaration else { return plain };
    let mut properties = vec![format!("format = {}", quote(format)), format!("format_version = {format_version}")];
    for (name, fields) in declaration.arrangement(columns.iter().map(|column| column.name.as_str())) {
        properties.push(format!("{name} = ARRAY[{}]", fields.iter().map(|text| quote(text)).join(",")));
    }
    format!("{plain}\nWITH (\n   {}\n)", properties.join(",\n   "))
}

fn declared<'a>(declaration: Option<&'a Declaration>, column: &Column) -> Option<&'a DeclaredColumn> {
    declaration?.columns.get(&column.name.to_lowercase())
}

fn comment_clause(separator: &str, comment: Option<&str>) -> String {
    comment.map(|text| format!("{separator}COMMENT {}", quote(text))).unwrap_or_default()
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
