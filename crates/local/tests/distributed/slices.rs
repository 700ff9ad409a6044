//! Tasks that each read a slice of a large row group give the rows that one task gives.

use std::fs::{self, File};
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringArray};
use datafusion::arrow::datatypes::Int64Type;
use datafusion::parquet::arrow::ArrowWriter;
use holdfast_catalog::{CatalogUrl, Catalogs};
use holdfast_local::Runner;
use holdfast_planner::PlannerSettings;

use crate::harness::printed;

/// Three blocks and a bit, in one row group.
const ROWS: i64 = 420_000;

#[tokio::test]
async fn each_row_is_read_once_from_the_file_and_from_the_cache() {
    let kinds = (0..ROWS).map(|id| (id % 7 > 0).then_some(["a", "b", "c"][id as usize % 3]));
    let lists = (0..ROWS).map(|id| Some(vec![Some(id); id as usize % 3]));
    let columns: [(_, ArrayRef); 3] = [
        ("id", Arc::new(Int64Array::from_iter_values(0..ROWS))),
        ("kind", Arc::new(StringArray::from_iter(kinds))),
        ("list", Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(lists))),
    ];
    let (rows, folder) = (RecordBatch::try_from_iter(columns).unwrap(), tempfile::tempdir().unwrap());
    fs::create_dir(folder.path().join("t")).unwrap();
    let file = File::create(folder.path().join("t/0.parquet")).unwrap();
    let mut writer = ArrowWriter::try_new(file, rows.schema(), None).unwrap();
    writer.write(&rows).unwrap();
    assert_eq!(writer.close().unwrap().num_row_groups(), 1);

    let catalog = Catalogs::open(&[CatalogUrl::of_tables(folder.path().to_str().unwrap())], None).unwrap();
    let runner = |single_task_bytes| Runner::new(PlannerSettings { single_task_bytes, ..PlannerSettings::default() });
    let (whole, sliced) = (runner(1 << 30), runner(10_000));
    for sql in [
        "select kind, count(*), sum(id), sum(cardinality(list)) from t group by 1 order by 1",
        "select * from t where id % 50000 = 3 and kind <> 'a' order by id",
        "select * from t where id between 262140 and 262150 order by id",
    ] {
        let expected = printed(&whole.run(sql, &catalog).await.unwrap().batches);
        for _ in 0..3 {
            let answer = sliced.run(sql, &catalog).await.unwrap();
            assert!(answer.stages[0].tasks.len() >= 3, "{sql}");
            assert_eq!(printed(&answer.batches), expected, "{sql}");
        }
    }
}
