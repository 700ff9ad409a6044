//! Tables that list other tables. A catalog may have many thousands, and a tool that asks for the columns of one must not
//! wait for all of them. So a listing is planned while still empty, and then filled with what its filters may let pass.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringViewArray};
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{MemTable, Session, TableProvider};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result, internal_datafusion_err};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::{Expr, LogicalPlan, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use holdfast_connector::{Selection, TableName};
use holdfast_protocol::QueryError;

use crate::limits::Memory;
use crate::{CatalogEntry, Definer, Policy, Tables, classify};

/// What the listings call a table's catalog, its schema and its name.
const NAME_COLUMNS: [&[&str]; 3] =
    [&["catalog_name", "table_cat", "table_catalog"], &["schema_name", "table_schem", "table_schema"], &["table_name"]];

#[derive(Debug)]
pub struct Listing {
    name: TableName,
    /// That of the view within which it is named, if its rows are not those that the query's user may see.
    definer: Option<Definer>,
    schema: SchemaRef,
    rows: OnceLock<RecordBatch>,
}

impl Listing {
    pub fn new(name: &TableName, definer: Option<&Definer>, schema: SchemaRef) -> Self {
        Self { name: name.clone(), definer: definer.cloned(), schema, rows: OnceLock::new() }
    }
}

#[async_trait]
impl TableProvider for Listing {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    async fn scan(
        &self,
        state: &dyn Session,
        projection: Option<&[usize]>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let rows = self.rows.get().ok_or_else(|| internal_datafusion_err!("{} was never filled", self.name))?;
        MemTable::try_new(self.schema(), vec![vec![rows.clone()]])?.scan(state, projection, &[], None).await
    }
}

/// A listing, and the filters of each of its scans.
pub struct Demand {
    listing: Arc<dyn TableProvider>,
    scans: Vec<Vec<Expr>>,
}

/// It walks the plans, so it needs the stack of [`Memory::run`].
pub fn demands<'a>(plans: impl IntoIterator<Item = &'a LogicalPlan>) -> Result<Vec<Demand>> {
    let mut demands: Vec<Demand> = Vec::new();
    for plan in plans {
        plan.apply_with_subqueries(|node| {
            if let LogicalPlan::TableScan(scan) = node
                && let Ok(listing) = source_as_provider(&scan.source)
                && listing.is::<Listing>()
            {
                let filters =
                    scan.filters.iter().filter(|it| !it.is_volatile()).cloned().map(unnormalize_col).collect();
                match demands.iter_mut().find(|known| Arc::ptr_eq(&known.listing, &listing)) {
                    Some(known) => known.scans.push(filters),
                    None => demands.push(Demand { listing, scans: vec![filters] }),
                }
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    Ok(demands)
}

impl Demand {
    pub async fn fill(&self, tables: &dyn Tables, memory: &Memory) -> Result<(), QueryError> {
        let listing: &Listing = self.listing.downcast_ref().expect("only listings are demanded");
        let within = listing.definer.as_ref().and_then(|definer| tables.within(definer));
        let narrowed = Narrowed { tables: within.as_deref().unwrap_or(tables), scans: &self.scans, memory };
        let rows = super::listed_rows(&listing.name, &narrowed).await?;
        let rows = rows.ok_or_else(|| classify(&internal_datafusion_err!("{} is no listing", listing.name)))?;
        _ = listing.rows.set(rows);
        Ok(())
    }
}

/// Leaves out the catalogs, schemas and tables that no scan wants.
struct Narrowed<'a> {
    tables: &'a dyn Tables,
    scans: &'a [Vec<Expr>],
    memory: &'a Memory,
}

impl Narrowed<'_> {
    /// `parents` is what comes before each of the names.
    fn wanted(&self, parents: &[&str], names: Vec<String>) -> Vec<String> {
        let own = StringViewArray::from_iter_values(names.iter().map(|name| name.to_lowercase()));
        let repeated = |parent: &&str| StringViewArray::from_iter_values(names.iter().map(|_| parent));
        let levels = parents.iter().map(repeated).chain([own]).map(|values| Arc::new(values) as ArrayRef);
        let columns = levels.zip(NAME_COLUMNS).flat_map(|(values, all)| all.iter().map(move |it| (it, values.clone())));
        let rows = RecordBatch::try_from_iter(columns).expect("every column has one value for each name");
        let verdicts_of = |filter| self.memory.run(|| evaluate(filter, &rows).map_err(|error| classify(&error))).ok();
        let mut is_wanted = vec![false; names.len()];
        for filters in self.scans {
            // A filter that needs other columns or too much memory, or that fails, rules nothing out.
            let verdicts: Vec<_> = filters.iter().filter_map(verdicts_of).collect();
            for (row, is_wanted) in is_wanted.iter_mut().enumerate() {
                *is_wanted |= verdicts.iter().all(|passes| passes[row]);
            }
        }
        names.into_iter().zip(is_wanted).filter_map(|(name, is_wanted)| is_wanted.then_some(name)).collect()
    }
}

fn evaluate(filter: &Expr, rows: &RecordBatch) -> Result<Vec<bool>> {
    let schema = DFSchema::try_from(rows.schema())?;
    let physical = holdfast_functions::session().create_physical_expr(filter.clone(), &schema)?;
    let verdicts = physical.evaluate(rows)?.into_array(rows.num_rows())?;
    let verdicts = verdicts.as_boolean_opt().ok_or_else(|| internal_datafusion_err!("a filter is no boolean"))?;
    Ok(verdicts.iter().map(|passes| passes == Some(true)).collect())
}

#[async_trait]
impl Tables for Narrowed<'_> {
    fn catalogs(&self) -> Vec<CatalogEntry> {
        let all = self.tables.catalogs();
        let wanted: HashSet<_> = self.wanted(&[], all.iter().map(|it| it.name.clone()).collect()).into_iter().collect();
        all.into_iter().filter(|catalog| wanted.contains(&catalog.name)).collect()
    }

    async fn schemas(&self, catalog: &str) -> Result<Vec<String>, QueryError> {
        Ok(self.wanted(&[catalog], self.tables.schemas(catalog).await?))
    }

    async fn table_names(&self, catalog: &str, schema: &str) -> Result<Vec<String>, QueryError> {
        Ok(self.wanted(&[catalog, schema], self.tables.table_names(catalog, schema).await?))
    }

    async fn view_names(&self, catalog: &str, schema: &str) -> Result<Vec<String>, QueryError> {
        Ok(self.wanted(&[catalog, schema], self.tables.view_names(catalog, schema).await?))
    }

    async fn pin(&self, name: &TableName, selection: &Selection) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
        self.tables.pin(name, selection).await
    }

    fn shows_column(&self, table: &TableName, column: &str) -> bool {
        self.tables.shows_column(table, column)
    }

    fn policy(&self, table: &TableName, columns: &[String]) -> Option<Policy> {
        self.tables.policy(table, columns)
    }

    fn privileges(&self, table: &TableName) -> Vec<(String, &'static str)> {
        self.tables.privileges(table)
    }

    async fn runtime_table(&self, name: &str) -> Result<Option<RecordBatch>, QueryError> {
        self.tables.runtime_table(name).await
    }
}
