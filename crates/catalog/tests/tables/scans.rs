//! A scan's short cuts change no answer: it is compared with DataFusion's own operators over the same rows.

use crate::fixture::Fixture;

/// A column for each way in which a block is packed, in a row group of three blocks.
const ROWS: &str = "SELECT * FROM (SELECT value AS id,
    nullif(value % 7, 3)::INT - 2 AS tiny,
    (value * 7919 % 1000)::DECIMAL(12, 2) AS price,
    (value * 7919 % 1000)::DECIMAL(30, 2) AS wide,
    value * 1000000007 AS sparse,
    (value % 400)::INT::DATE AS day,
    nullif('a status that is not inlined ' || (value % 5), 'a status that is not inlined 4') AS status,
    'a remark of its own ' || md5(value::TEXT) AS remark,
    value / 3.0::DOUBLE AS ratio,
    [value, 1] AS list
FROM range(300000))";

const TOTALS: &str = "count(*), sum(id), sum(tiny), sum(price), max(wide), max(sparse), min(day), count(status), \
                      max(status), min(remark), max(ratio), sum(list[1])";

#[tokio::test]
async fn filters_give_the_same_rows_cold_and_cached() {
    let tables = Fixture::new();
    tables.write_groups("t/a.parquet", ROWS, 1 << 20).await;
    for filter in [
        "id >= 299990",
        "id BETWEEN 131070 AND 131075",
        "true",
        "tiny IS NULL",
        "tiny <> 0 AND price BETWEEN 10 AND 20.5",
        "coalesce(tiny, 1) = 1 AND day < DATE '1970-03-01'",
        "status LIKE '%2' OR status IS NULL",
        "status IN ('none') AND remark LIKE '%a%'",
        "remark LIKE '%00%' AND wide > 500 AND ratio > 5",
        "tiny > price OR sparse % 11 = 0",
    ] {
        let expected = tables.query(&format!("SELECT {TOTALS} FROM ({ROWS}) WHERE {filter}")).await.unwrap();
        for _ in 0..2 {
            assert_eq!(
                tables.query(&format!("SELECT {TOTALS} FROM t WHERE {filter}")).await.unwrap(),
                expected,
                "{filter}"
            );
        }
    }
    let top = |from: &str| format!("SELECT * FROM {from} ORDER BY price, id DESC LIMIT 3");
    assert_eq!(tables.query(&top("t")).await, tables.query(&top(&format!("({ROWS})"))).await);
}

#[tokio::test]
async fn a_filter_does_not_fail_on_a_value_that_no_remaining_row_has() {
    let tables = Fixture::new();
    tables.write_groups("t/a.parquet", "SELECT value % 2 * 2 - 1 AS sign, value % 2 AS bit FROM range(100)", 100).await;
    assert_eq!(tables.query("SELECT count(*) FROM t WHERE 10 / sign > 0").await.unwrap(), "50");
    assert_eq!(tables.query("SELECT count(*) FROM t WHERE bit <> 0 AND 10 / bit > 0").await.unwrap(), "50");
}

#[tokio::test]
async fn cached_columns_still_answer_for_their_own_version_only() {
    let tables = Fixture::new();
    tables.write("t/a.parquet", "SELECT 1 AS n").await;
    let before = tables.plan("SELECT n FROM t").await.unwrap();
    assert_eq!(tables.run(&before).await.unwrap(), "1");
    tables.write("t/new", "SELECT 2 AS n").await;
    std::fs::rename(tables.path("t/new"), tables.path("t/a.parquet")).unwrap();
    assert_eq!(tables.query("SELECT n FROM t").await.unwrap(), "2");
    assert_eq!(tables.run(&before).await.unwrap(), "1");
}

/// A cluster would hide a fault here, because it retries the task and in the end fetches the whole column.
#[tokio::test]
async fn text_that_is_not_utf8_is_read_from_single_pages() {
    let tables = Fixture::new();
    tables
        .write_groups("t/a.parquet", "SELECT value AS id, 'town ' || value AS town FROM range(900000)", 400_000)
        .await;
    let mut file = std::fs::read(tables.path("t/a.parquet")).unwrap();
    let town = file.windows(11).position(|bytes| bytes == b"town 300007").unwrap();
    file[town + 1] = 0xf6;
    std::fs::write(tables.path("t/a.parquet"), file).unwrap();
    let town = tables.query("SELECT town FROM t WHERE id = 300007").await.unwrap();
    assert_eq!(*holdfast_functions::escaped_text::stored(&town), *b"t\xf6wn 300007");
}
