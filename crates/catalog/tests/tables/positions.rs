//! A row's file and position are right whichever rows around it the scan leaves out.

use std::sync::Arc;

use holdfast_plan::split::Split;
use holdfast_tables::file::{DataFile, DeleteKind, DeleteList, Deletes, PinnedFile, Version};

use crate::fixture::{Fixture, row_groups};

/// Two files, each with a row group of two blocks and a shorter one. A row's `id` is its position.
async fn two_files() -> Fixture {
    let tables = Fixture::new();
    for file in ["t/a.parquet", "t/b.parquet"] {
        let url = format!("file://{}", tables.path(file).display());
        let columns =
            format!("value AS id, value * 7919 % 300007 AS scattered, value * 1000003 AS wide, '{url}' AS url");
        tables.write_groups(file, &format!("SELECT {columns} FROM range(300000)"), 200_000).await;
    }
    tables
}

/// Counts the rows that pass `filter`, and those of them whose file and position are right.
fn counts(filter: &str) -> String {
    let is_right = r#""$pos" = id AND "$pos" * 1000003 = wide AND "$path" = url"#;
    format!("SELECT count(*), count(*) FILTER (WHERE {is_right}) FROM located WHERE {filter}")
}

#[tokio::test]
async fn positions_survive_pruning_skipping_and_filters() {
    let tables = two_files().await;
    for (filter, rows) in [
        ("id = 250001", 2),
        ("id BETWEEN 131070 AND 131075", 12),
        ("scattered = 170000 * 7919 % 300007", 2),
        ("id % 1000 = 999", 600),
        (r#""$pos" BETWEEN 199999 AND 200000"#, 4),
        (r#""$pos" % 3 = 0 AND "$path" LIKE '%b.parquet'"#, 100_000),
        (r#""$pos" = 7 OR id = 299999"#, 4),
        ("true", 600_000),
    ] {
        // Pages are skipped only where a column is not cached, so the first run must be cold.
        tables.reader.clear_cache();
        for _ in 0..2 {
            assert_eq!(tables.query(&counts(filter)).await.unwrap(), format!("{rows},{rows}"), "{filter}");
        }
    }
    let url = format!("file://{}", tables.path("t/b.parquet").display());
    let of_one_file =
        tables.plan(&format!(r#"SELECT max("$pos") FROM located WHERE "$path" = '{url}'"#)).await.unwrap();
    assert_eq!(row_groups(&of_one_file).len(), 2);
    assert_eq!(tables.run(&of_one_file).await.unwrap(), "299999");
}

#[tokio::test]
async fn deleted_rows_keep_their_positions() {
    let tables = two_files().await;
    let thirds = "SELECT 'data' AS file_path, value AS pos FROM range(0, 300000, 3)";
    tables.write_groups("deletes.parquet", thirds, 1 << 20).await;
    let path = tables.path("deletes.parquet");
    let (url, size) = (format!("file://{}", path.display()), path.metadata().unwrap().len());
    let files = vec![Arc::new(PinnedFile { url, size, version: Version::Commit(1, Default::default()), grant: None })];
    let list = Arc::new(DeleteList { kind: DeleteKind::Positions, files });
    let with_deletes = |Split { file, extents }| {
        let deletes = vec![Deletes { list: list.clone(), first: 0, path: "data".into() }];
        Split {
            file: Arc::new(DataFile { deletes, ..DataFile::new(file.pinned.clone(), file.format.clone()) }),
            extents,
        }
    };
    for (filter, rows) in [("id BETWEEN 250000 AND 250005", 8), ("true", 400_000)] {
        let plan = tables.plan(&counts(filter)).await.unwrap();
        assert_eq!(tables.run_with(&plan, with_deletes).await.unwrap(), format!("{rows},{rows}"), "{filter}");
    }
}
