//! What the names of a folder's files say: which format the table has, and which files are data.

use holdfast_store::Address;
use holdfast_tables::error::{Result, other_format, unsupported};
use holdfast_tables::file::{PinnedFile, Version};
use holdfast_text::infer::Kind;
use object_store::ObjectMeta;

use super::listing::{folder_of, within};

/// Data that would be missing from the answer if it were passed over beside Parquet files.
const FOREIGN_EXTENSIONS: &[&str] = &["arrow", "avro", "csv", "feather", "jsonl", "ndjson", "orc", "tsv"];

/// Beside Parquet files these are notes. In a partition without any, or compressed, they may well be data.
const DOUBTFUL_EXTENSIONS: &[&str] = &["json", "log", "txt", "xml"];

/// What people and tools leave beside the data: notes, checksums, and files that are still being written.
const IGNORED_EXTENSIONS: &[&str] = &[
    "html",
    "json",
    "log",
    "md",
    "pdf",
    "py",
    "rst",
    "sql",
    "toml",
    "txt",
    "xml",
    "yaml",
    "yml", //
    "crc",
    "md5",
    "sha1",
    "sha256", //
    "_copying_",
    "crdownload",
    "inprogress",
    "part",
    "partial",
    "temp",
    "tmp",
];

/// The names, without their extensions, of files that describe the data beside them.
const NOTES: &[&str] = &["changelog", "datapackage", "licence", "license", "manifest", "metadata", "readme", "schema"];

const PARQUET_EXTENSIONS: &[&str] = &["parq", "parquet", "pq"];

/// Some writers put the compression within a file at the end of its name.
const CODEC_EXTENSIONS: &[&str] = &["br", "brotli", "gz", "gzip", "lz4", "snappy", "sz", "zst", "zstd"];

/// What becomes of a file whose name ends like a note's or an unfinished file's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Strays {
    PassedOver,
    /// As Hive, Spark and Trino do in a table of a metastore. Only an unfinished copy by Hadoop is passed over.
    Read,
    /// Likewise, in a table that is declared as text.
    ReadAsText,
}

/// The files that are data, in order of their names, and whether they are text. Otherwise they are taken for Parquet.
pub fn choose(location: &Address, mut candidates: Vec<Candidate>, strays: Strays) -> Result<(Vec<PinnedFile>, bool)> {
    candidates.sort_by(|a, b| a.url.cmp(&b.url));
    if strays == Strays::ReadAsText {
        let whole = candidates.into_iter().filter(|it| it.object.size > 0 && it.extension() != "_copying_");
        return Ok((whole.map(Candidate::pin).collect::<Result<_>>()?, true));
    }
    // Beside any other data, a file `a.json` is a note.
    let has_only_notes = !candidates.iter().any(Candidate::is_no_note);
    let is_text = |file: &Candidate| file.text_kind().is_some() && (has_only_notes || file.is_no_note());
    match strays == Strays::PassedOver
        && candidates.iter().any(is_text)
        && !candidates.iter().any(Candidate::is_named_as_parquet)
    {
        true => Ok((text_files(candidates)?, true)),
        false => Ok((parquet_files(location, candidates, strays)?, false)),
    }
}

/// What a file's name says that it is, also if it is compressed.
pub fn text_kind(name: &str) -> Option<Kind> {
    match name.to_lowercase().rsplit('.').find(|extension| !CODEC_EXTENSIONS.contains(extension))? {
        "csv" => Some(Kind::Csv),
        "tsv" => Some(Kind::Tsv),
        "json" | "jsonl" | "ndjson" => Some(Kind::Json),
        _ => None,
    }
}

/// A file that is not hidden.
pub struct Candidate {
    pub url: String,
    /// In lower case.
    pub name: String,
    pub is_in_partition: bool,
    pub object: ObjectMeta,
}

impl Candidate {
    fn extension(&self) -> &str {
        self.name.rsplit_once('.').map_or("", |(_, extension)| extension)
    }

    /// The extension before that of a compression.
    fn compressed(&self) -> Option<&str> {
        let (stem, _) = self.name.rsplit_once('.').filter(|(_, extension)| CODEC_EXTENSIONS.contains(extension))?;
        stem.rsplit_once('.').map(|(_, within)| within)
    }

    fn text_kind(&self) -> Option<Kind> {
        let is_note = self.extension() == "json" && self.is_named_as_note();
        text_kind(&self.name).filter(|_| self.name.contains('.') && !is_note)
    }

    /// Such as `README.txt`, `manifest.json` or `orders.csv-metadata.json`.
    fn is_named_as_note(&self) -> bool {
        let stem = self.name.rsplit_once('.').map_or(&*self.name, |(stem, _)| stem);
        NOTES.contains(&stem) || stem.ends_with(".csv-metadata")
    }

    fn is_named_as_parquet(&self) -> bool {
        PARQUET_EXTENSIONS.contains(&self.compressed().unwrap_or(self.extension()))
    }

    /// Whether it would be read as Parquet, or refused, in a table of that format.
    fn is_no_note(&self) -> bool {
        self.object.size > 0 && !IGNORED_EXTENSIONS.contains(&self.extension()) && !self.is_named_as_note()
    }

    fn pin(self) -> Result<PinnedFile> {
        pin(self.url, self.object)
    }
}

/// Beside text, a file that may be more of it is refused, where beside Parquet it would be taken for a note.
fn text_files(candidates: Vec<Candidate>) -> Result<Vec<PinnedFile>> {
    let is_json = candidates.iter().filter_map(Candidate::text_kind).all(|kind| kind == Kind::Json);
    let mut files = Vec::new();
    for file in candidates.into_iter().filter(|it| it.object.size > 0 || it.object.e_tag.is_none()) {
        let is_ignored =
            IGNORED_EXTENSIONS.contains(&file.extension()) && !DOUBTFUL_EXTENSIONS.contains(&file.extension());
        match file.text_kind() {
            Some(kind) if (kind == Kind::Json) == is_json => files.push(file.pin()?),
            None if is_ignored || file.is_named_as_note() => {}
            _ => {
                let (url, format) = (file.url, if is_json { "JSON" } else { "CSV" });
                return Err(unsupported(format!(
                    "{url} may be data, but is not named as {format} like the table's other files, of which some may be \
                     .gz or .zst; rename it, or start its name with _ to have it passed over"
                )));
            }
        }
    }
    Ok(files)
}

fn parquet_files(location: &Address, candidates: Vec<Candidate>, strays: Strays) -> Result<Vec<PinnedFile>> {
    let (mut files, mut doubtful, mut other_file) = (Vec::new(), Vec::new(), None);
    for file in candidates {
        let (url, extension, compressed) = (&file.url, file.extension(), file.compressed());
        // Rust's writers add `#1` to a name until the file is whole, and others may number their files so.
        let follows_parquet = file.name.rsplit('.').nth(1) == Some("parquet") || extension.starts_with("parquet#");
        let is_foreign = |within| FOREIGN_EXTENSIONS.contains(&within) || DOUBTFUL_EXTENSIONS.contains(&within);
        if FOREIGN_EXTENSIONS.contains(&extension) || compressed.is_some_and(is_foreign) {
            return Err(other_format(url, &compressed.unwrap_or(extension).to_uppercase()));
        } else if IGNORED_EXTENSIONS.contains(&extension) && (strays == Strays::PassedOver || extension == "_copying_")
        {
            if DOUBTFUL_EXTENSIONS.contains(&extension) && file.object.size > 0 && file.is_in_partition {
                doubtful.push(url.clone());
            }
            other_file = Some(file.url);
        } else if follows_parquet
            && !IGNORED_EXTENSIONS.contains(&extension)
            && ![PARQUET_EXTENSIONS, CODEC_EXTENSIONS].iter().any(|known| known.contains(&extension))
        {
            let remedy = "end its name with .parquet to have it read, or start it with _ to have it passed over";
            return Err(unsupported(format!("{url} may be data or a copy of some; {remedy}")));
        } else if file.object.size > 0 || follows_parquet || PARQUET_EXTENSIONS.contains(&extension) {
            // Any other empty object is how a tool marks a folder in S3.
            files.push(file.pin()?);
        }
    }
    if let (true, Some(other)) = (files.is_empty(), other_file) {
        return Err(unsupported(format!(
            "{location} holds no Parquet, CSV or JSON files, only others such as {other}"
        )));
    }
    if let Some(other) = doubtful.iter().find(|other| within(&files, folder_of(other)).is_empty()) {
        return Err(unsupported(format!(
            "the partition {} holds no Parquet files, only others such as {other}, and a table has one format; \
             start their names with _ to have them passed over",
            folder_of(other)
        )));
    }
    Ok(files)
}

fn pin(url: String, object: ObjectMeta) -> Result<PinnedFile> {
    let e_tag =
        object.e_tag.ok_or_else(|| unsupported(format!("{url} is a link to nothing, or has no ETag to pin it by")))?;
    Ok(PinnedFile {
        url,
        size: object.size,
        version: Version::ETag(e_tag, object.last_modified.timestamp_millis()),
        grant: None,
    })
}
