//! A folder of tables, and a one-process stand-in for a coordinator and a worker.

use std::path::PathBuf;
use std::sync::Arc;

use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::error::DataFusionError;
use datafusion::physical_plan::{ExecutionPlan, collect};
use datafusion::prelude::{SessionConfig, SessionContext};
use holdfast_catalog::{Catalog, CatalogUrl, Catalogs, DEFAULT_CATALOG, Selection};
use holdfast_connector::{MetadataColumn, with_metadata_columns};
use holdfast_plan::scan::TableScanExec;
use holdfast_plan::split::{Split, Splits};
use holdfast_protocol::{QueryError, codec};
use holdfast_scan::ScanReader;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;

pub struct Fixture {
    root: tempfile::TempDir,
    pub catalog: Catalog,
    pub reader: ScanReader,
    context: SessionContext,
}

impl Fixture {
    pub fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let url = CatalogUrl::of_tables(root.path().join("tables").to_str().unwrap());
        let catalog = Catalogs::open(&[url], None).unwrap().get(DEFAULT_CATALOG).unwrap().clone();
        let context = SessionContext::new_with_config(SessionConfig::new().with_target_partitions(1));
        Self {
            root,
            catalog,
            reader: ScanReader::new(holdfast_scan::ScanSettings::with_cache(512 << 20), None),
            context,
        }
    }

    pub fn path(&self, relative: &str) -> PathBuf {
        let path = self.root.path().join("tables").join(relative);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        path
    }

    /// Writes the result of a query to a Parquet file, in place, in row groups of `group_rows`.
    pub async fn write_groups(&self, relative: &str, query: &str, group_rows: usize) {
        let frame = self.context.sql(query).await.unwrap();
        let properties = WriterProperties::builder().set_max_row_group_row_count(Some(group_rows)).build();
        let file = std::fs::File::create(self.path(relative)).unwrap();
        let mut writer = ArrowWriter::try_new(file, frame.schema().inner().clone(), Some(properties)).unwrap();
        frame.collect().await.unwrap().iter().for_each(|batch| writer.write(batch).unwrap());
        writer.close().unwrap();
    }

    pub async fn write(&self, relative: &str, query: &str) {
        self.write_groups(relative, query, 10).await;
    }

    /// Pins the table `t` and plans a query over it. The table `located` is `t` with `"$path"` and `"$pos"`.
    pub async fn plan(&self, query: &str) -> Result<Arc<dyn ExecutionPlan>, QueryError> {
        self.context.deregister_table("t").unwrap();
        self.context.deregister_table("located").unwrap();
        let table = self.catalog.pin("default", "t", &Selection::Current).await?.unwrap();
        let located = with_metadata_columns(&*table, &[MetadataColumn::Path, MetadataColumn::Position]);
        self.context.register_table("located", located.unwrap()).unwrap();
        self.context.register_table("t", table).unwrap();
        self.context.sql(query).await.unwrap().create_physical_plan().await.map_err(typed)
    }

    /// Gives the rows as `a,b;c,d`.
    pub async fn run(&self, plan: &Arc<dyn ExecutionPlan>) -> Result<String, QueryError> {
        self.run_with(plan, |split| split).await
    }

    /// Like `run`, after making a change to each split.
    pub async fn run_with(
        &self,
        plan: &Arc<dyn ExecutionPlan>,
        change: impl Fn(Split) -> Split,
    ) -> Result<String, QueryError> {
        let bind = |node: Arc<dyn ExecutionPlan>| {
            let Some(scan) = node.downcast_ref::<TableScanExec>() else { return Ok(Transformed::no(node)) };
            let sent = codec::encode(&(scan.spec(), Splits(row_groups(&node).into_iter().map(&change).collect())));
            let (spec, Splits(splits)) = codec::decode(&sent).unwrap();
            Ok(Transformed::yes(Arc::new(self.reader.scan(&spec, splits, &self.context.task_ctx())?) as _))
        };
        let plan = plan.clone().transform_up(bind).unwrap().data;
        let (options, mut rows) = (FormatOptions::new().with_null("NULL"), Vec::new());
        for batch in collect(plan, self.context.task_ctx()).await.map_err(typed)? {
            let columns: Vec<_> =
                batch.columns().iter().map(|c| ArrayFormatter::try_new(c, &options).unwrap()).collect();
            let row = |row| columns.iter().map(|column| column.value(row).to_string()).collect::<Vec<_>>().join(",");
            rows.extend((0..batch.num_rows()).map(row));
        }
        Ok(rows.join(";"))
    }

    pub async fn query(&self, query: &str) -> Result<String, QueryError> {
        self.run(&self.plan(query).await?).await
    }
}

/// One split for each row group that the plan will read.
pub fn row_groups(plan: &Arc<dyn ExecutionPlan>) -> Vec<Split> {
    let mut splits = Vec::new();
    let gather = |node: &Arc<dyn ExecutionPlan>| {
        let whole = node.downcast_ref::<TableScanExec>().and_then(|scan| scan.files().listed()).unwrap_or_default();
        splits.extend(whole.iter().flat_map(|split| split.extents()));
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply(gather).unwrap();
    splits
}

fn typed(error: DataFusionError) -> QueryError {
    match error.find_root() {
        DataFusionError::External(inner) if inner.is::<QueryError>() => inner.downcast_ref().cloned().unwrap(),
        other => panic!("an untyped error: {other}"),
    }
}
