//! Compares a table's partitions in its metastore with the folders that are named like partitions.

use std::collections::HashSet;

use arrow::datatypes::TimeUnit;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_store::{Address, Volume};
use holdfast_tables::error::{Result, corrupt, unsupported};
use holdfast_tables::storage::{Storage, parse_address};
use itertools::Itertools;
use percent_encoding::percent_decode_str;

use super::{Column, Folder, HiveTable, Partition, types};

const CONCURRENT_LISTINGS: usize = 32;
const MOST_PARTITIONS: usize = 1_000_000;

/// What would make a metastore agree with the folders.
pub struct Differences {
    /// Each has its folder.
    pub unregistered: Vec<Partition>,
    /// Those whose folders are gone. One that has been put elsewhere by hand is never among them.
    pub vanished: Vec<Partition>,
}

impl HiveTable {
    /// With `any_case`, the folder `DAY=1` is a partition of the column `day`.
    pub async fn differences(&self, storage: &Storage, any_case: bool) -> Result<Differences> {
        let (table, keys) = (&self.description, &self.description.partition_columns);
        let root = parse_address(&table.folder.location)?;
        if root.volume == Volume::Disk && !tokio::fs::try_exists(format!("/{}", root.path)).await.unwrap_or(false) {
            return Err(corrupt(&root, "it is missing; is its disk mounted?"));
        }
        // These come first, so that one which is added meanwhile with its folder does not seem to have vanished.
        let registered = self.partitions.list().await?;
        let mut found = vec![(root.clone(), Vec::new())];
        for key in keys {
            let listings = found.iter().map(|(folder, values)| partitions_in(storage, folder, values, key, any_case));
            let within: Vec<_> =
                stream::iter(listings.collect_vec()).buffered(CONCURRENT_LISTINGS).try_concat().await?;
            if within.len() > MOST_PARTITIONS {
                return Err(unsupported(format!("{root} has the folders of more than {MOST_PARTITIONS} partitions")));
            }
            found = within;
        }
        if let Some((folder, _)) = found.iter().duplicates_by(|(_, values)| values).next() {
            return Err(unsupported(format!("{folder} and another folder stand for the same partition")));
        }
        let known = HashSet::<_>::from_iter(registered.iter().map(|partition| &partition.values));
        let unregistered = found.iter().filter(|(_, values)| !known.contains(values)).map(|(folder, values)| {
            let name = folder.path.as_ref()[root.path.as_ref().len()..].trim_start_matches('/').to_owned();
            let location = format!("{}/{name}", table.folder.location.trim_end_matches('/'));
            Partition { name, values: values.clone(), folder: Some(Folder { location, ..table.folder.clone() }) }
        });
        let unregistered = unregistered.collect();

        let present = HashSet::<_>::from_iter(found.iter().map(|(_, values)| values));
        let absent = registered.into_iter().filter(|partition| !present.contains(&partition.values)).collect_vec();
        let folders = self.partitions.folders(&absent.iter().collect_vec()).await?;
        let would_be_found = |partition: &Partition, folder: Folder| {
            let address = parse_address(&folder.location).ok().filter(|it| it.volume == root.volume)?;
            let parts = address.path.prefix_match(&root.path)?.collect_vec();
            let values = parts.iter().zip(keys).map(|(part, key)| value_of(part.as_ref(), key, any_case));
            Some(parts.len() == keys.len() && values.eq(partition.values.iter().cloned().map(Some)))
        };
        let is_gone = |(partition, folder): (Partition, Option<Folder>)| {
            would_be_found(&partition, folder?)?.then_some(partition)
        };
        Ok(Differences { unregistered, vanished: absent.into_iter().zip(folders).filter_map(is_gone).collect() })
    }
}

/// The folders for the next column, each with the values of all columns so far.
async fn partitions_in(
    storage: &Storage,
    parent: &Address,
    earlier: &[String],
    key: &Column,
    any_case: bool,
) -> Result<Vec<(Address, Vec<String>)>> {
    let (data_type, mut found) = (types::parse(&key.type_name, TimeUnit::Microsecond), Vec::new());
    for path in storage.folders(parent).await? {
        let Some(value) = path.filename().and_then(|name| value_of(name, key, any_case)) else { continue };
        let folder = parent.at(path);
        // No query could read the table with such a partition.
        if value.is_empty() || data_type.as_ref().is_some_and(|it| types::partition_value(&value, it).is_none()) {
            let remedy = "rename it, or start its name with _";
            return Err(unsupported(format!(
                "{folder} is not named by a value of the type {}; {remedy}",
                key.type_name
            )));
        }
        found.push((folder, earlier.iter().cloned().chain([value]).collect()));
    }
    Ok(found)
}

fn value_of(folder: &str, key: &Column, any_case: bool) -> Option<String> {
    let (name, value) = folder.split_once('=')?;
    let fits = name == key.name || (any_case && name.to_lowercase() == key.name.to_lowercase());
    fits.then(|| percent_decode_str(value).decode_utf8_lossy().into_owned())
}
