//! The binder: a syntax tree to a logical plan, by Trino's rules for names, scopes and types.
//!
//! The plan is fully typed, with every cast written out, so DataFusion has nothing left to infer. Its columns are known
//! by names that are unique in the query: a table's by the scan's own qualifier, as in `orders#1.price`, and a computed
//! one by a number, as in `total#7`. What SQL calls them is kept beside the plan, in a [`Relation`].
//!
//! An expression becomes one that any row can compute. Whatever else it needs, be it an aggregate, a window or a
//! subquery, is noted in the current [`Block`] and stands in the expression as a column. The clause then puts the
//! operators that make those columns beneath its own.

mod call;
mod compaction;
mod cte;
mod doubt;
mod equivalence;
mod expr;
mod frame;
mod grouping;
mod inline_function;
mod items;
mod join;
mod join_words;
mod json;
mod json_table;
mod period;
mod policy;
mod query;
mod relation;
mod row_changes;
mod scope;
mod select;
mod series;
mod set_operation;
mod signature;
mod subquery;
mod unload;
mod unnest;
mod values;
mod view;
mod window;
mod write;

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::common::DataFusionError;
use holdfast_functions::{Context, classify};
use holdfast_protocol::{ErrorCode, QueryError};

use crate::pin::reached;
use crate::plan::build::{self, Definition};
use crate::plan::{self, ColumnIds, Plans};
use crate::syntax::SqlError;
use crate::syntax::ast::{self, Ident, Span};
pub use compaction::bind_compaction;
pub use expr::type_of;
pub use join_words::reading_of;
pub use period::{Mention, mentions};
pub use policy::{PinnedExpression, PinnedPolicy, unusable_rule};
pub use row_changes::bind_row_changes;
use scope::Relation;
use signature::Signature;
pub use signature::bind_with_signature;
pub use view::Expansion;
pub use write::{OutputColumn, bind_write, output_columns};

type Result<T> = std::result::Result<T, SqlError>;

/// The tables that a query names, by those names.
pub type PinnedTables = HashMap<Mention, PinnedTable>;

pub struct PinnedTable {
    /// Its catalog, schema and name.
    pub path: Arc<[String]>,
    pub provider: Arc<dyn TableProvider>,
    /// The columns that the user may not read.
    pub denied: Vec<String>,
    /// Whether some are or it has a policy, and the query's user may not see all of it either. The text of a view
    /// would tell of what is hidden.
    pub hides_text: bool,
    /// Whether the paths of its files are kept from its reader. They may have the values of a column that is dropped by now.
    pub hides_files: bool,
    /// Whether a view names it that may read more of it than the query's user.
    pub is_hidden: bool,
    /// Whether no condition may cross a barrier around it, not even to prune files.
    pub is_sealed: bool,
    /// Whether work may be reused although the rules hide some of it, or of what lies beneath it.
    pub allows_reuse: bool,
    /// Whether the session forbids a scan of all its partitions.
    pub needs_partition_filter: bool,
    /// Present if it is a view.
    pub expansion: Option<Arc<Expansion>>,
    /// Present if the access rules filter its rows or mask its columns.
    pub policy: Option<PinnedPolicy>,
}

pub struct Bound {
    pub plans: Plans,
    /// One for each column of the root.
    pub columns: Vec<holdfast_protocol::Column>,
    /// Only [`bind_with_signature`] gives one.
    pub signature: Option<Box<Signature>>,
}

pub fn bind(query: &ast::Query, tables: &PinnedTables, context: &Context) -> Result<Bound> {
    let mut binder = Binder::new(tables, context);
    let result = binder.outermost_query(query, true)?;
    binder.into_bound(result)
}

struct Binder<'a> {
    context: &'a Context,
    tables: &'a PinnedTables,
    ids: ColumnIds,
    /// Those in scope, the innermost last.
    ctes: Vec<cte::Cte>,
    /// Likewise.
    functions: Vec<Arc<ast::InlineFunction>>,
    block: Block,
    /// The length of the lambdas' bodies, counted each time that one is bound.
    lambda_bytes: usize,
    /// Whether the statement or the view that is being bound names `"$path"`. Only then do its tables get that column.
    names_path: bool,
    /// Whether the view that is being bound takes a partition such as `zip=007` for a number.
    drops_zeros: bool,
    signature: Option<Box<Signature>>,
}

/// What the expressions of one `SELECT` may use, and what they need beneath them.
#[derive(Default)]
struct Block {
    /// The clause that is being bound, for errors.
    clause: &'static str,
    /// The subqueries of that clause.
    steps: Vec<subquery::Step>,
    aggregates: grouping::Aggregates,
    /// `None` in a clause that takes no window function.
    windows: Option<window::Windows>,
    /// The calls of `unnest` in the `SELECT` list: the column of each one's elements, and its array.
    unnested: Vec<Definition>,
    named_windows: Vec<(Ident, ast::Window)>,
    /// The items of the `SELECT`, in a clause where an alias may stand for one.
    aliases: Vec<(Ident, ast::Expr)>,
}

impl<'a> Binder<'a> {
    fn new(tables: &'a PinnedTables, context: &'a Context) -> Self {
        let mut ids = ColumnIds::default();
        for (_, table) in reached(tables) {
            table.provider.schema().fields().iter().for_each(|field| ids.avoid(field.name()));
        }
        Self::with_ids(tables, context, ids)
    }

    fn with_ids(tables: &'a PinnedTables, context: &'a Context, ids: ColumnIds) -> Self {
        Self {
            context,
            tables,
            ids,
            ctes: Vec::new(),
            functions: Vec::new(),
            block: Block::default(),
            lambda_bytes: 0,
            names_path: false,
            drops_zeros: false,
            signature: None,
        }
    }

    fn into_bound(mut self, result: Relation) -> Result<Bound> {
        let Relation { plan, fields } = self.with_own_columns(result)?;
        let plans = plan::finish(plan, self.ids)?;
        let columns = fields.into_iter().enumerate().map(|(index, field)| holdfast_protocol::Column {
            name: field.name.map_or_else(|| format!("_col{index}"), |name| name.text),
            sql_type: field.ty.to_string(),
        });
        Ok(Bound { plans, columns: columns.collect(), signature: self.signature })
    }

    fn in_context<T>(&mut self, context: &Context, bind: impl FnOnce(&mut Binder) -> T) -> T {
        let own = std::mem::replace(self, Self::with_ids(self.tables, self.context, ColumnIds::default()));
        let mut inner = Binder { context, ..own };
        let bound = bind(&mut inner);
        let Binder { ids, ctes, functions, block, lambda_bytes, names_path, drops_zeros, signature, .. } = inner;
        *self = Self {
            context: self.context,
            tables: self.tables,
            ids,
            ctes,
            functions,
            block,
            lambda_bytes,
            names_path,
            drops_zeros,
            signature,
        };
        bound
    }

    /// Binds a clause, and gives the steps that must come before it.
    fn in_clause<T>(
        &mut self,
        clause: &'static str,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Vec<subquery::Step>)> {
        let outer_clause = std::mem::replace(&mut self.block.clause, clause);
        let outer_steps = std::mem::take(&mut self.block.steps);
        let bound = bind(self);
        self.block.clause = outer_clause;
        let steps = std::mem::replace(&mut self.block.steps, outer_steps);
        Ok((bound?, steps))
    }

    /// The same relation, with exactly one column for each field, in their order.
    fn with_own_columns(&mut self, Relation { plan, mut fields }: Relation) -> Result<Relation> {
        let mut seen = std::collections::HashSet::new();
        let mut columns = Vec::new();
        for field in &mut fields {
            let value = field.value().expr;
            if !seen.insert(field.column.clone()) {
                field.column = self.ids.fresh(field.label());
            }
            columns.push((field.column.clone(), value));
        }
        let is_exact = plan.schema().columns().iter().eq(fields.iter().map(|field| &field.column));
        Ok(Relation { plan: if is_exact { plan } else { build::project(plan, Vec::new(), columns)? }, fields })
    }
}

fn invalid(span: Span, message: impl Into<String>) -> SqlError {
    SqlError::new(ErrorCode::InvalidQuery, span, message)
}

/// Gives an error this place, unless it has a closer one.
fn at<E: Into<SqlError>>(span: Span) -> impl Fn(E) -> SqlError {
    move |error| {
        let error = error.into();
        SqlError { span: error.span.or(Some(span)), ..error }
    }
}

impl From<DataFusionError> for SqlError {
    fn from(error: DataFusionError) -> Self {
        let QueryError { code, message } = classify(&error);
        // Planning reads nothing but the text, so it would fail in the same way again.
        Self { code: if code == ErrorCode::Internal { ErrorCode::InvalidQuery } else { code }, message, span: None }
    }
}
