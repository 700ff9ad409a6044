//! Which of the files in a folder are the table's data.

use holdfast_store::Address;
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::file::{PinnedFile, Version};
use object_store::ObjectMeta;

/// Formats that keep replaced rows in Parquet files beside the live ones, so that reading every file would be wrong.
const FOREIGN_FORMATS: [(&str, &str); 2] = [("_delta_log", "Delta Lake"), (".hoodie", "Apache Hudi")];

/// Data that would be missing from the answer if it were passed over.
const FOREIGN_EXTENSIONS: [&str; 2] = ["orc", "avro"];

/// Some writers put the compression within a file at the end of its name.
const CODEC_EXTENSIONS: [&str; 9] = ["br", "brotli", "gz", "gzip", "lz4", "snappy", "sz", "zst", "zstd"];

/// In order of their names.
pub fn data_files(location: &Address, objects: Vec<ObjectMeta>) -> Result<Vec<PinnedFile>> {
    let mut files = Vec::new();
    let mut other_file = None;
    for object in objects {
        let relative = object.location.as_ref().strip_prefix(location.path.as_ref()).unwrap_or_default();
        if let Some((_, format)) = FOREIGN_FORMATS.iter().find(|(marker, _)| relative.split('/').any(|s| s == *marker))
        {
            return Err(unsupported(format!("{location} is a table in the {format} format, which is not supported")));
        }
        if relative.ends_with(".metadata.json") {
            return Err(unsupported(format!(
                "{location} is not a table but has an Iceberg table within it: {relative}"
            )));
        }
        if relative.is_empty() || relative.split('/').any(is_hidden) {
            continue;
        }
        let url = location.at(object.location.clone()).to_string();
        let name = object.location.filename().unwrap_or_default().to_lowercase();
        match name.rsplit_once('.') {
            Some((_, extension)) if FOREIGN_EXTENSIONS.contains(&extension) => {
                return Err(unsupported(format!("{url} is not a Parquet file, and no other format is supported")));
            }
            Some((_, "parquet" | "parq" | "pq")) => files.push(pin(url, object)?),
            Some((stem, codec)) if stem.ends_with(".parquet") && CODEC_EXTENSIONS.contains(&codec) => {
                files.push(pin(url, object)?)
            }
            Some(_) => other_file = Some(url),
            // Hive and Trino give their files no extension, and tools mark a folder in S3 with an empty object.
            None if object.size > 0 => files.push(pin(url, object)?),
            None => {}
        }
    }
    if let (true, Some(other)) = (files.is_empty(), other_file) {
        return Err(unsupported(format!("{location} holds no Parquet files, only others such as {other}")));
    }
    files.sort_by(|a, b| a.url.cmp(&b.url));
    Ok(files)
}

/// Writers keep their bookkeeping and their unfinished work under such names.
fn is_hidden(segment: &str) -> bool {
    segment.starts_with('.') || (segment.starts_with('_') && !segment.contains('='))
}

fn pin(url: String, object: ObjectMeta) -> Result<PinnedFile> {
    let e_tag =
        object.e_tag.ok_or_else(|| unsupported(format!("the store lists {url} without an ETag to pin it by")))?;
    Ok(PinnedFile { url, size: object.size, version: Version::ETag(e_tag) })
}
