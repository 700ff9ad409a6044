//! Which of the files in a folder are the table's data.

use std::collections::{HashMap, HashSet};

use holdfast_store::Address;
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::file::PinnedFile;
use itertools::Itertools;
use object_store::ObjectMeta;

use super::databricks::job_of_mark;
use super::names::{Candidate, Strays, choose};
use super::staging::Staged;
use super::streaming_sink::LOG_FOLDER;

/// Formats that keep replaced rows in Parquet files beside the live ones, so that reading every file would be wrong.
const FOREIGN_FORMATS: [(&str, &str); 3] =
    [("_delta_log", "Delta Lake"), (".hoodie", "Apache Hudi"), (".hoodie_partition_metadata", "Apache Hudi")];

pub struct Listing {
    /// In order of their names.
    pub files: Vec<PinnedFile>,
    /// Those of Databricks, which say which of the files count. Most tables have none.
    pub marks: Vec<Address>,
    /// What writers have in their staging folders.
    pub staged: Vec<Staged>,
    /// Otherwise the files are taken for Parquet.
    pub is_text: bool,
}

/// A file is data unless it is known not to be. If it then has another format, reading it fails and names it.
pub fn sort_out(location: &Address, objects: Vec<ObjectMeta>, strays: Strays) -> Result<Listing> {
    let (mut candidates, mut marks, mut staged, mut successes) = (Vec::new(), Vec::new(), Vec::new(), HashMap::new());
    let markers = markers(&objects);
    let partition_levels =
        partition_levels(objects.iter().filter(|it| it.size > 0).map(|it| path_within(location, it)));
    for object in objects {
        let relative = path_within(location, &object);
        refuse_other_formats(location, relative)?;
        let (folders, name) = relative.rsplit_once('/').unwrap_or(("", relative));
        staged.extend(Staged::at(location, relative));
        let is_set_aside =
            |(level, folder): (usize, &str)| folder.starts_with('_') && partition_levels.contains(&level);
        if folders.split('/').any(is_hidden) || folders.split('/').enumerate().any(is_set_aside) {
            continue;
        }
        if job_of_mark(name).is_some() {
            marks.push(location.at(object.location.clone()));
        }
        if name == "_SUCCESS" {
            let folder = format!("{location}/{}", folder_of(relative));
            successes.insert(folder, object.last_modified.timestamp_millis());
        }
        if relative.is_empty() || name.starts_with(['.', '_']) {
            continue;
        }
        // Otherwise it stands for a folder.
        if object.size > 0 || (object.e_tag.is_some() && !markers.contains(object.location.as_ref())) {
            let (url, name) = (location.at(object.location.clone()).to_string(), name.to_lowercase());
            candidates.push(Candidate { url, name, is_in_partition: is_partition(folders), object });
        }
    }
    let (files, is_text) = choose(location, candidates, strays)?;
    staged.iter_mut().for_each(|it| it.note_success(&successes));
    Ok(Listing { files, marks, staged, is_text })
}

/// Whether a folder, given by its path within the table, is named like `day=1` or `2024/01/02`. Exports such as AWS's bills
/// describe each partition in a like folder below `metadata`, which is none.
fn is_partition(folders: &str) -> bool {
    let name = folders.rsplit('/').next().unwrap_or_default();
    (name.contains('=') || name.starts_with(|it: char| it.is_ascii_digit()))
        && !folders.split('/').any(|folder| folder == "metadata")
}

/// With its last slash.
pub fn folder_of(url: &str) -> &str {
    url.trim_end_matches(|it| it != '/')
}

/// Those of the files, which are in order of their names, that are below a folder.
pub fn within<'a>(files: &'a [PinnedFile], folder: &str) -> &'a [PinnedFile] {
    let rest = &files[files.partition_point(|file| file.url.as_str() < folder)..];
    &rest[..rest.partition_point(|file| file.url.starts_with(folder))]
}

fn path_within<'a>(location: &Address, object: &'a ObjectMeta) -> &'a str {
    object.location.as_ref().strip_prefix(location.path.as_ref()).unwrap_or_default().trim_start_matches('/')
}

/// The depths at which files with plain paths have a partition's folder. Beside `day=1`, a folder `_day=1` or `_tmp_day=1` has
/// been set aside or is being written. Elsewhere it may be a partition of a column such as `_year`.
fn partition_levels<'a>(paths: impl Iterator<Item = &'a str>) -> HashSet<usize> {
    let plain = paths.filter(|path| !path.split('/').any(|segment| segment.starts_with(['.', '_'])));
    let folders = plain.filter_map(|path| Some(path.rsplit_once('/')?.0)).dedup();
    folders.flat_map(|folders| folders.split('/').positions(|folder| folder.contains('='))).collect()
}

/// Fails if only some of a table's files are in partitions of a column that starts with `_`. Those may be data or a copy.
pub fn check_underscored_partitions(location: &Address, files: &[PinnedFile]) -> Result<()> {
    let start = location.to_string().len();
    let columns = files.iter().flat_map(|file| {
        let folders = file.url[start..].split('/').filter(|folder| folder.starts_with('_'));
        folders.filter_map(|folder| Some(folder.split_once('=')?.0)).dedup()
    });
    match columns
        .counts()
        .into_iter()
        .filter(|(_, count)| *count < files.len())
        .min_by_key(|(name, count)| (*count, *name))
    {
        Some((column, _)) => Err(unsupported(format!(
            "only some files of {location} are in folders named {column}=..., which may be partitions or hidden; \
             start their names with . to have them passed over"
        ))),
        None => Ok(()),
    }
}

/// The empty objects that have others below them. In a bucket some tools put one for each folder, whatever its name ends in.
fn markers(objects: &[ObjectMeta]) -> HashSet<String> {
    let empty: HashSet<&str> = objects.iter().filter(|it| it.size == 0).map(|it| it.location.as_ref()).collect();
    let keys = objects.iter().map(|it| it.location.as_ref());
    let folders = keys.flat_map(|key| key.match_indices('/').map(|(end, _)| &key[..end]));
    folders.filter(|folder| empty.contains(folder)).map(Into::into).collect()
}

pub fn refuse_other_formats(location: &Address, relative: &str) -> Result<()> {
    let format = FOREIGN_FORMATS.iter().find(|(marker, _)| {
        relative.split('/').any(|segment| segment.strip_suffix(".parquet").unwrap_or(segment) == *marker)
    });
    let is_acid = relative.rsplit('/').skip(1).any(is_acid_folder);
    // Only its database knows which of these files count.
    let is_ducklake =
        relative.rsplit('/').next().is_some_and(|it| it.starts_with("ducklake-") && it.ends_with(".parquet"));
    let by_names = is_acid.then_some("Hive ACID").or(is_ducklake.then_some("DuckLake"));
    if let Some(format) = format.map(|(_, format)| *format).or(by_names) {
        return Err(unsupported(format!("{location} is a table in the {format} format, which is not supported")));
    }
    let within = if relative.ends_with(".metadata.json") {
        "an Iceberg table"
    } else if relative
        .split('/')
        .take_while(|segment| *segment == LOG_FOLDER || !is_hidden(segment))
        .skip(1)
        .any(|segment| segment == LOG_FOLDER)
    {
        "the output of a Spark stream"
    } else {
        return Ok(());
    };
    Err(unsupported(format!("{location} is not a table but has {within} within it: {relative}")))
}

/// Hive numbers its writes padded to seven digits, and after a compaction has the same rows under two numbers.
fn is_acid_folder(name: &str) -> bool {
    let number = name.strip_prefix("base_").or(name.strip_prefix("delta_").filter(|range| range.contains('_')));
    let number = number.and_then(|rest| rest.split('_').next()).unwrap_or_default();
    number.len() >= 7 && number.starts_with('0') && number.bytes().all(|byte| byte.is_ascii_digit())
}

/// Writers keep their bookkeeping and their unfinished work under such names. `_year=2024` may be a partition.
pub fn is_hidden(segment: &str) -> bool {
    segment.starts_with('.') || (segment.starts_with('_') && !segment.contains('='))
}

#[test]
fn the_marker_of_a_folder_is_no_file_whatever_its_name_ends_in() {
    let object = |(key, size): (&str, u64)| {
        let (location, last_modified) = (format!("t/{key}").into(), Default::default());
        ObjectMeta { location, last_modified, size, e_tag: Some("1".into()), version: None }
    };
    let objects = [("a.parquet", 0), ("a.parquet/k=x.csv", 0), ("a.parquet/k=x.csv/0.parquet", 9), ("cut.parquet", 0)];
    let objects = objects.into_iter().chain([("a.parquet", 7)]).map(object).collect();
    let listing = sort_out(&Address::parse("s3://bucket/t").unwrap(), objects, Strays::PassedOver).unwrap();
    let names = Vec::from_iter(listing.files.iter().map(|it| it.url.trim_start_matches("s3://bucket/t/")));
    assert_eq!(names, ["a.parquet", "a.parquet/k=x.csv/0.parquet", "cut.parquet"]);
}
