//! Where a query's tables come from. Every lookup and every listing goes through [`Tables`].

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use holdfast_connector::{
    CatalogEntry, CatalogList, Lineage, Request, Selection, TableName, View, WritePlan, read_only,
};
use holdfast_protocol::QueryError;

use crate::statement::guards::Guards;
use crate::{CATALOG, SCHEMA};

/// With whose rights a view reads, if not with those of the query's user alone.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Definer {
    /// `None` within a filter or a mask. The operator wrote those, so they read any table, and all of it.
    pub owner: Option<String>,
    /// For a `SECURITY INVOKER` view beneath the owner's. Anybody may have written its text, so it gets only what both
    /// the owner and the query's user have.
    pub and_user: bool,
}

/// The row filters and column masks under which somebody reads a table or a view.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    /// A row is shown if all of them are true.
    pub filters: Vec<RuleExpression>,
    /// By the names of their columns, in lower case.
    pub masks: BTreeMap<String, RuleExpression>,
}

/// A filter or a mask.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RuleExpression {
    pub sql: String,
    /// What `current_user` gives in it. Beneath a view that is the owner, whose view could otherwise show others more
    /// than the owner may see.
    pub user: String,
    /// Likewise for `current_groups()`. `None` if they are not known.
    pub groups: Option<Vec<String>>,
    /// The columns that another rule hides or masks. A mask that names one gives NULL.
    pub withheld: Vec<String>,
}

/// What a statement changes.
#[derive(Clone, Copy, Debug)]
pub enum WriteTarget<'a> {
    /// It is made or dropped.
    Schema { catalog: &'a str, schema: &'a str },
    /// A table or view that is made, replaced, altered, dropped or renamed, or the name that it gets.
    Table(&'a TableName),
    /// An `INSERT`, with the columns that it names.
    Rows { table: &'a TableName, columns: Option<&'a [String]> },
    /// An `UPDATE`, with the columns that it sets.
    Update { table: &'a TableName, columns: &'a [String] },
    /// A `DELETE` or a `TRUNCATE`.
    Delete(&'a TableName),
    /// The place of an `UNLOAD`, whichever that is.
    Place,
}

/// A catalog or schema that does not exist has nothing in it. Neither `system` nor `information_schema` is asked for.
#[async_trait]
pub trait Tables: Send + Sync {
    fn catalogs(&self) -> Vec<CatalogEntry>;

    async fn schemas(&self, catalog: &str) -> Result<Vec<String>, QueryError>;

    async fn table_names(&self, catalog: &str, schema: &str) -> Result<Vec<String>, QueryError>;

    async fn view_names(&self, _catalog: &str, _schema: &str) -> Result<Vec<String>, QueryError> {
        Ok(Vec::new())
    }

    /// Asked once by each statement that writes, after `check_write`. For a schema, `name.table` is empty.
    async fn plan_write(&self, name: &TableName, _request: Request) -> Result<Box<dyn WritePlan>, QueryError> {
        Err(read_only(name))
    }

    /// A snapshot of the table, or a [`holdfast_connector::View`]. A query asks once for each selection, however often it names it.
    /// An error tells nothing that the query's user may not know.
    async fn pin(&self, name: &TableName, selection: &Selection) -> Result<Option<Arc<dyn TableProvider>>, QueryError>;

    /// The groups of the query's user, in order. `None` if they are not known.
    fn user_groups(&self) -> Option<Vec<String>> {
        Some(Vec::new())
    }

    /// A column that is not shown is in no listing and no `*`, and naming it is an error.
    fn shows_column(&self, _table: &TableName, _column: &str) -> bool {
        true
    }

    /// The filters and masks on a table that has been pinned and has these columns, if there are any.
    fn policy(&self, _table: &TableName, _columns: &[String]) -> Option<Policy> {
        None
    }

    /// Whether a rule on a table that has been pinned is meant to hide columns, rows or values, even if it has none such now.
    fn hides_part_of(&self, _table: &TableName) -> bool {
        false
    }

    /// The names that those rules accept as they are now, although they may have passed from one column to another.
    fn reused_names(&self, _table: &TableName) -> Vec<String> {
        Vec::new()
    }

    /// The past of the columns of a pinned table or view on which a rule depends.
    async fn lineage(&self, _table: &TableName, pinned: &dyn TableProvider) -> Result<Lineage, QueryError> {
        Ok(Lineage::of(pinned, &|_| Vec::new()))
    }

    /// Each of `SELECT`, `INSERT`, `UPDATE` and `DELETE` that is allowed on the table, after the name of the user who has it.
    fn privileges(&self, _table: &TableName) -> Vec<(String, &'static str)> {
        Vec::new()
    }

    /// Asked before the catalog is, so that a refusal does not tell what exists.
    fn check_write(&self, _target: WriteTarget) -> Result<(), QueryError> {
        Ok(())
    }

    /// After this, `check_write` goes by all the names that the table has, or has had.
    async fn find_aliases(&self, _table: &TableName) -> Result<(), QueryError> {
        Ok(())
    }

    /// The tables as a view sees them. `None` if that is no different.
    fn within(&self, _definer: &Definer) -> Option<Box<dyn Tables + '_>> {
        None
    }

    /// Whether another user may see more of the table. If so, another's view of it is a barrier.
    fn hides_any_of(&self, _table: &TableName) -> bool {
        false
    }

    /// Whether nothing of a reader's may pass into a barrier that this pinned table or view has, or lies directly beneath.
    fn seals(&self, _table: &TableName) -> bool {
        false
    }

    /// Whether the rules for this pinned table or view let work be reused, although they or it hide something.
    fn allows_reuse(&self, _table: &TableName) -> bool {
        false
    }

    /// Those of the statement's session.
    fn guards(&self) -> Option<Guards<'_>> {
        None
    }

    /// The view `system.runtime.history` of the query's user. The one table that it names is `all_history`.
    fn history_view(&self) -> Option<View> {
        None
    }

    /// A snapshot of all users' statements.
    async fn all_history(&self) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
        Ok(None)
    }

    /// The rows of `system.runtime.<name>`, which only a coordinator knows.
    async fn runtime_table(&self, _name: &str) -> Result<Option<RecordBatch>, QueryError> {
        Ok(None)
    }
}

#[async_trait]
impl<C: CatalogList> Tables for C {
    fn catalogs(&self) -> Vec<CatalogEntry> {
        CatalogList::catalogs(self)
    }

    async fn schemas(&self, catalog: &str) -> Result<Vec<String>, QueryError> {
        CatalogList::schemas(self, catalog).await
    }

    async fn table_names(&self, catalog: &str, schema: &str) -> Result<Vec<String>, QueryError> {
        CatalogList::table_names(self, catalog, schema).await
    }

    async fn view_names(&self, catalog: &str, schema: &str) -> Result<Vec<String>, QueryError> {
        CatalogList::view_names(self, catalog, schema).await
    }

    async fn plan_write(&self, name: &TableName, request: Request) -> Result<Box<dyn WritePlan>, QueryError> {
        CatalogList::plan_write(self, name, request).await
    }

    async fn pin(&self, name: &TableName, selection: &Selection) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
        CatalogList::pin(self, name, selection).await
    }
}

/// Tables that are already pinned, all in the default catalog and schema.
#[derive(Clone, Debug, Default)]
pub struct MemoryTables(pub BTreeMap<String, Arc<dyn TableProvider>>);

#[async_trait]
impl Tables for MemoryTables {
    fn catalogs(&self) -> Vec<CatalogEntry> {
        vec![CatalogEntry { name: CATALOG.to_owned(), kind: "memory" }]
    }

    async fn schemas(&self, catalog: &str) -> Result<Vec<String>, QueryError> {
        Ok((catalog == CATALOG).then(|| SCHEMA.to_owned()).into_iter().collect())
    }

    async fn table_names(&self, catalog: &str, schema: &str) -> Result<Vec<String>, QueryError> {
        Ok(self.0.keys().filter(|_| (catalog, schema) == (CATALOG, SCHEMA)).cloned().collect())
    }

    async fn pin(&self, name: &TableName, selection: &Selection) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
        let is_here = name.catalog == CATALOG && name.schema == SCHEMA && *selection == Selection::Current;
        Ok(self.0.get(&name.table).filter(|_| is_here).cloned())
    }
}
