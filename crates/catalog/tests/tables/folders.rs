//! What a folder of Parquet files means as a table.

use datafusion::common::stats::Precision;
use holdfast_catalog::Selection;
use holdfast_protocol::ErrorCode;

use crate::fixture::{Fixture, row_groups};

#[tokio::test]
async fn partitions_and_statistics_prune() {
    let tables = Fixture::new();
    tables.write("t/day=2026-01-01/city=S%C3%A3o%2FP/a.parquet", "SELECT value AS n FROM range(100)").await;
    tables.write("t/day=2026-01-02/city=007/a.parquet", "SELECT value AS n FROM range(100, 200)").await;
    tables.write("t/day=__HIVE_DEFAULT_PARTITION__/city=x/a", "SELECT value AS n FROM range(200, 205)").await;
    for (filter, groups, answer) in [
        ("true", 21, "205,007"),
        ("day = DATE '2026-01-01'", 10, "100,São/P"),
        ("day IS NULL", 1, "5,x"),
        ("n BETWEEN 95 AND 104", 2, "10,007"),
        ("city = '007' AND n < 50", 0, "0,NULL"),
        ("length(city) = 3 AND n % 2 = 0", 21, "50,007"),
    ] {
        let plan = tables.plan(&format!("SELECT count(*), min(city) FROM t WHERE {filter}")).await.unwrap();
        assert_eq!((row_groups(&plan).len(), tables.run(&plan).await.unwrap().as_str()), (groups, answer), "{filter}");
    }
    assert_eq!(tables.query("SELECT count(*) FROM t").await.unwrap(), "205");
}

#[tokio::test]
async fn nan_is_not_pruned_by_bounds_that_leave_it_out() {
    let tables = Fixture::new();
    tables.write("t/a.parquet", "SELECT * FROM (VALUES (1.0::DOUBLE), ('NaN'::DOUBLE)) v(x)").await;
    assert_eq!(tables.query("SELECT x FROM t WHERE x > 5").await.unwrap(), "NaN");
}

#[tokio::test]
async fn files_with_different_schemas_are_merged_by_name() {
    let tables = Fixture::new();
    tables.write("t/a.parquet", "SELECT 1::INT AS n, 'a' AS s, named_struct('x', 1::INT) AS r").await;
    let second = "SELECT named_struct('y', 'y', 'x', 2) AS r, 5000000000 AS n, [1.5] AS l";
    tables.write("t/b.parquet", second).await;
    tables.write("t/c.parquet", "SELECT arrow_cast('c', 'Dictionary(Int32, Utf8)') AS s").await;
    let all = tables.query("SELECT * FROM t").await.unwrap();
    assert_eq!(all, "1,a,{x: 1, y: NULL},NULL;5000000000,NULL,{x: 2, y: y},[1.5];NULL,c,NULL,NULL");
    assert_eq!(tables.query("SELECT s FROM t WHERE n IS NULL").await.unwrap(), "c");

    tables.write("t/d.parquet", "SELECT 'text' AS n").await;
    let error = tables.query("SELECT * FROM t").await.unwrap_err();
    assert!(error.code == ErrorCode::NotSupported && error.message.contains("d.parquet"), "{error}");
}

#[tokio::test]
async fn a_table_may_be_empty() {
    let tables = Fixture::new();
    std::fs::create_dir(tables.path("t")).unwrap();
    assert_eq!(tables.query("SELECT count(*) FROM t").await.unwrap(), "0");
    tables.write("t/a.parquet", "SELECT 1 AS n WHERE false").await;
    assert_eq!(tables.query("SELECT count(*), max(n) FROM t WHERE n > 0").await.unwrap(), "0,NULL");
}

#[tokio::test]
async fn bookkeeping_is_passed_over_and_other_formats_are_refused() {
    let tables = Fixture::new();
    for name in ["t/a.parquet", "t/_temporary/0/b.parquet", "t/.c.parquet", "t/d.parquet.tmp"] {
        tables.write(name, "SELECT 1 AS n").await;
    }
    std::fs::write(tables.path("t/_SUCCESS"), "").unwrap();
    assert_eq!(tables.query("SELECT count(*) FROM t").await.unwrap(), "1");

    std::fs::write(tables.path("t/_delta_log/0.json"), "{}").unwrap();
    let error = tables.query("SELECT count(*) FROM t").await.unwrap_err();
    assert!(error.code == ErrorCode::NotSupported && error.message.contains("Delta Lake"), "{error}");
}

#[tokio::test]
async fn no_name_leads_out_of_the_tables() {
    let tables = Fixture::new();
    tables.write("Inside/sub/a.parquet", "SELECT 1 AS n").await;
    tables.write("../secret/a.parquet", "SELECT 1 AS n").await;
    let absolute = tables.path("../secret").display().to_string();
    let long = "x".repeat(5000);
    for name in ["", ".", "..", "../secret", "%2E%2E/secret", "..%2Fsecret", "Inside/sub", "a\0", &absolute, &long] {
        assert!(tables.catalog.pin("default", name, &Selection::Current).await.unwrap().is_none(), "{name}");
    }
    tables.write("other.t/a.parquet", "SELECT 1 AS n").await;
    for (schema, name) in [("other", "t"), ("other", "Inside"), ("Inside", "sub")] {
        assert!(tables.catalog.pin(schema, name, &Selection::Current).await.unwrap().is_none(), "{schema}.{name}");
    }
    std::fs::remove_dir_all(tables.path("other.t")).unwrap();
    assert_eq!(tables.catalog.table_names("default").await.unwrap(), ["Inside"]);
    assert!(tables.catalog.pin("default", "inside", &Selection::Current).await.unwrap().is_some());
}

#[tokio::test]
async fn statistics_are_close_and_never_called_exact() {
    let tables = Fixture::new();
    let rows = "SELECT value AS id, (value % 50) * 1000 AS few, 'kind' || (value % 7) AS kind FROM range(20000)";
    tables.write_groups("t/a.parquet", rows, 5000).await;
    let statistics =
        tables.catalog.pin("default", "t", &Selection::Current).await.unwrap().unwrap().statistics().unwrap();
    assert_eq!(statistics.num_rows, Precision::Inexact(20_000));
    for (column, truth) in statistics.column_statistics.iter().zip([20_000, 50, 7]) {
        let Precision::Inexact(distinct) = column.distinct_count else { panic!("{column:?}") };
        assert!(distinct.abs_diff(truth) <= truth / 5, "{distinct} for {truth}");
        assert_eq!(column.min_value.is_exact(), Some(false));
    }
}
