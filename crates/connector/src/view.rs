//! A view as a statement meets it, however its catalog stores it.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::{Field, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::internal_err;
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use holdfast_functions::Type;
use itertools::Itertools;

/// It comes out of a pin like a table. The binder puts its query in its place.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct View {
    /// `None` unless it is from a catalog.
    pub uuid: Option<String>,
    pub sql: String,
    /// Where the names in `sql` are looked for. Without them, that is where the view is.
    pub catalog: Option<String>,
    pub schema: Option<String>,
    /// Spelled as the view's query does, which is how a result names them.
    pub columns: Vec<(String, Type)>,
    /// With whose permissions its tables are read. `None` for `SECURITY INVOKER`.
    pub owner: Option<String>,
    pub comment: Option<String>,
    /// By the names of the columns that have one.
    pub column_comments: BTreeMap<String, String>,
}

#[async_trait]
impl TableProvider for View {
    fn schema(&self) -> SchemaRef {
        let fields = self.columns.iter().map(|(name, ty)| Field::new(name.to_lowercase(), ty.to_arrow(), true));
        Arc::new(arrow::datatypes::Schema::new(fields.collect_vec()))
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    async fn scan(
        &self,
        _: &dyn Session,
        _: Option<&[usize]>,
        _: &[Expr],
        _: Option<usize>,
    ) -> datafusion::error::Result<Arc<dyn ExecutionPlan>> {
        internal_err!("a view is expanded, not scanned")
    }
}
