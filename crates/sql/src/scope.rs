//! What a query's names refer to: its pinned tables, and the session's functions.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::{TableFunctionArgs, TableProvider};
use datafusion::common::config::ConfigOptions;
use datafusion::common::{DFSchema, ResolvedTableReference, Result, TableReference, plan_datafusion_err};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::logical_expr::planner::{ContextProvider, ExprPlanner, RelationPlanner};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{AggregateUDF, Expr, HigherOrderUDF, ScalarUDF, TableSource, WindowUDF};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use futures::future::try_join_all;
use holdfast_protocol::QueryError;
use itertools::Itertools;

use crate::diagnose::table_not_found;
use crate::{CATALOG, SCHEMA, Tables, metadata};

pub struct Scope {
    state: SessionState,
    tables: HashMap<ResolvedTableReference, Arc<dyn TableProvider>>,
}

impl Scope {
    pub async fn pin(
        sql: &str,
        relations: &[TableReference],
        tables: &dyn Tables,
        state: SessionState,
    ) -> Result<Self, QueryError> {
        let names = relations.iter().cloned().map(resolve).unique().collect_vec();
        let found = try_join_all(names.iter().map(|name| find(name, tables))).await?;
        let mut pinned = HashMap::new();
        for (name, table) in names.into_iter().zip(found) {
            match table {
                Some(table) => drop(pinned.insert(name, table)),
                // The parser cannot tell a table from a table function.
                None if state.table_functions().contains_key(&*name.table) => {}
                None => return Err(table_not_found(sql, &name, &tables.table_names(&name.schema).await?)),
            }
        }
        Ok(Self { state, tables: pinned })
    }

    /// With those of the fields inside columns, unless a column has the same name in other capitals.
    pub fn column_names(&self) -> impl Iterator<Item = String> {
        let schemas = self.tables.values().map(|table| table.schema()).collect_vec();
        let columns = schemas.iter().flat_map(|schema| schema.fields()).map(|field| field.name().clone()).collect_vec();
        let taken: HashSet<String> = columns.iter().map(|name| name.to_ascii_lowercase()).collect();
        let inner = schemas.iter().flat_map(|schema| schema.flattened_fields()).map(|field| field.name().clone());
        let inner = inner.filter(|name| !taken.contains(&name.to_ascii_lowercase())).collect_vec();
        columns.into_iter().chain(inner)
    }

    pub fn into_state(self) -> SessionState {
        self.state
    }
}

fn resolve(name: TableReference) -> ResolvedTableReference {
    name.resolve(CATALOG, SCHEMA)
}

async fn find(
    name: &ResolvedTableReference,
    tables: &dyn Tables,
) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
    match (&*name.catalog, &*name.schema) {
        (CATALOG, schema) if schema != metadata::INFORMATION_SCHEMA => tables.pin(schema, &name.table).await,
        _ => metadata::table(name, tables).await,
    }
}

impl ContextProvider for Scope {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        let name = resolve(name);
        // A table that shares its name with a column has been given that column's capitals.
        let lowercase = ResolvedTableReference { table: name.table.to_ascii_lowercase().into(), ..name.clone() };
        let table = self.tables.get(&name).or_else(|| self.tables.get(&lowercase));
        let table = table.ok_or_else(|| plan_datafusion_err!("table '{name}' not found"))?;
        Ok(provider_as_source(Arc::clone(table)))
    }

    /// The session's only table functions are `generate_series` and `range`, so none reaches a file.
    fn get_table_function_source(&self, name: &str, args: Vec<Expr>) -> Result<Arc<dyn TableSource>> {
        let function = self.state.table_functions().get(name);
        let function = function.ok_or_else(|| plan_datafusion_err!("Invalid function '{name}'."))?;
        let context = SimplifyContext::builder()
            .with_config_options(Arc::clone(self.state.config_options()))
            .with_query_execution_start_time(self.state.execution_props().query_execution_start_time);
        let simplifier = ExprSimplifier::new(context.build());
        let constant = |arg| simplifier.simplify(simplifier.coerce(arg, &DFSchema::empty())?);
        let args: Vec<Expr> = args.into_iter().map(constant).try_collect()?;
        Ok(provider_as_source(function.create_table_provider_with_args(TableFunctionArgs::new(&args, &self.state))?))
    }

    fn create_cte_work_table(&self, name: &str, schema: SchemaRef) -> Result<Arc<dyn TableSource>> {
        Ok(provider_as_source(Arc::new(CteWorkTable::new(name, schema))))
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        self.state.expr_planners()
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        self.state.relation_planners()
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        self.state.scalar_functions().get(name).cloned()
    }

    fn get_higher_order_meta(&self, name: &str) -> Option<Arc<HigherOrderUDF>> {
        self.state.higher_order_functions().get(name).cloned()
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        self.state.aggregate_functions().get(name).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        self.state.window_functions().get(name).cloned()
    }

    fn get_variable_type(&self, _names: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        self.state.config_options()
    }

    fn udf_names(&self) -> Vec<String> {
        self.state.scalar_functions().keys().cloned().collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        self.state.higher_order_functions().keys().cloned().collect()
    }

    fn udaf_names(&self) -> Vec<String> {
        self.state.aggregate_functions().keys().cloned().collect()
    }

    fn udwf_names(&self) -> Vec<String> {
        self.state.window_functions().keys().cloned().collect()
    }
}
