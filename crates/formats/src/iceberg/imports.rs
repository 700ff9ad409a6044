//! The files of a table that lie outside its own folder, as after `add_files`, and so may be another table's.

use std::sync::{Arc, LazyLock};

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_iceberg::types::NAME_MAPPING_PROPERTY;
use holdfast_iceberg::{Manifest, Metadata};
use holdfast_protocol::ErrorCode;
use holdfast_store::Address;
use holdfast_tables::error::Result;
use holdfast_tables::storage::Storage;
use iceberg::spec::{ManifestContentType, ManifestFile};
use itertools::Itertools;
use moka::sync::Cache;

/// A larger table is searched only if it has a name mapping, which the procedures that import files give it. Otherwise
/// the first query of a day's rows would wait for the manifests of all days.
const MOST_FILES_WITHOUT_A_SIGN: u64 = 100_000;
const MANIFESTS_AT_ONCE: usize = 8;
const MOST_CACHED_PATHS: u64 = 500_000;

type Paths = Arc<[String]>;

/// A manifest never changes, so each is searched once. The key has the folders that were taken for the table's own.
static SEARCHED: LazyLock<Cache<(Paths, String, i64), Paths>> = LazyLock::new(|| {
    let weigh = |_: &_, paths: &Paths| u32::try_from(1 + paths.len()).unwrap_or(u32::MAX);
    Cache::builder().max_capacity(MOST_CACHED_PATHS).weigher(weigh).build()
});

/// Files and folders, such that a table whose folder has one of the imported files overlaps one of them.
pub(super) async fn of(table: &Metadata, storage: &Storage) -> Result<Vec<Address>> {
    let of_data = table.listed.iter().positions(|it| it.content == ManifestContentType::Data).collect_vec();
    let files = of_data.iter().map(|position| table.files_in(*position)).fold(0, u64::saturating_add);
    if files > MOST_FILES_WITHOUT_A_SIGN && table.iceberg.property(NAME_MAPPING_PROPERTY).is_none() {
        return Ok(Vec::new());
    }
    let own = table.iceberg.property("write.data.path").into_iter().chain([table.iceberg.location()]);
    let own: Arc<[_]> = own.map(|folder| format!("{}/", folder.trim_end_matches('/'))).collect();
    let searches = of_data.iter().map(|position| search(table, &table.listed[*position], &own, storage)).collect_vec();
    let found: Vec<_> = stream::iter(searches).buffered(MANIFESTS_AT_ONCE).try_collect().await?;
    let paths = one_in_each_folder(found.iter().flat_map(|paths| paths.iter().map(String::as_str)));
    // No scan can read a path that has no address.
    Ok(paths
        .into_iter()
        .map(|path| without_partitions(path).unwrap_or(path))
        .filter_map(|path| table.locator.address(path).ok())
        .collect())
}

async fn search(table: &Metadata, listed: &ManifestFile, own: &Paths, storage: &Storage) -> Result<Paths> {
    let key = (own.clone(), listed.manifest_path.clone(), listed.added_snapshot_id);
    if let Some(paths) = SEARCHED.get(&key) {
        return Ok(paths);
    }
    let read = async {
        let file = storage.read(&table.locator.address(&listed.manifest_path)?).await?;
        Manifest::decode(&file, listed, table, &[]).await
    };
    let manifest = match read.await {
        // It gives no scan a file either, and must not fail one that has no need of it.
        Err(error) if matches!(error.code, ErrorCode::SnapshotGone | ErrorCode::CorruptFile) => return Ok([].into()),
        manifest => manifest?,
    };
    let paths = manifest.entries.iter().map(|entry| entry.path.as_str());
    let outside = paths.filter(|path| !own.iter().any(|folder| path.starts_with(folder)));
    let paths: Arc<[_]> = one_in_each_folder(outside).into_iter().map(str::to_owned).collect();
    SEARCHED.insert(key, paths.clone());
    Ok(paths)
}

fn parent(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(parent, _)| parent)
}

/// The folder around the partitions, as `t` for `t/day=1/0.parquet`. It stands for all files in them. Any other folder
/// may have tables in it beside its files, and is stood for by one of those.
fn without_partitions(path: &str) -> Option<&str> {
    let (mut folder, mut around) = (parent(path), None);
    // A name such as `env=prod` further up is no partition, and may have many tables below it.
    while let Some((above, _)) = folder.rsplit_once('/').filter(|(_, name)| name.contains('=')) {
        (folder, around) = (above, Some(above));
    }
    around
}

fn one_in_each_folder<'a>(paths: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
    paths.unique_by(|path| without_partitions(path).ok_or(parent(path))).collect()
}

#[test]
fn few_paths_stand_for_many_files() {
    let paths = ["/a/0", "/a/1", "/t/day=1/0", "/t/day=2/hour=3/0", "/u/day=1/0", "/env=1/v/day=1/0"];
    let chosen = one_in_each_folder(paths.into_iter()).into_iter().map(|it| without_partitions(it).unwrap_or(it));
    assert_eq!(chosen.collect_vec(), ["/a/0", "/t", "/u", "/env=1/v"]);
}
