//! How a file of text spells its rows, and such a file as a coordinator plans with it. `holdfast_text` reads them.

use std::sync::Arc;

use arrow::array::UInt64Array;
use arrow::datatypes::{Field, Fields};
use serde::{Deserialize, Serialize};

use crate::description::FileDescription;
use crate::error::{Result, unsupported};
use crate::file::{DataFile, Extent, Format, PinnedFile};
use crate::prune::Bounds;
use crate::schema::TableColumn;

/// A file that can be read from its middle is cut into extents of this size. Each has the records that start in it.
const EXTENT_BYTES: u64 = 8 << 20;
/// For estimates, where no file has been sampled.
const TYPICAL_VALUE_BYTES: f64 = 10.;
const TYPICAL_COMPRESSION: f64 = 4.;

/// All that a worker needs to know to read any part of a file. Files that are alike share one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TextFormat {
    pub syntax: Syntax,
    pub compression: Option<Compression>,
    /// In the order of the file.
    pub columns: Vec<TextColumn>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TextColumn {
    #[serde(with = "crate::wire")]
    pub field: Field,
    /// The `n` of each `varchar(n)` in its type, depth first, and `None` for each other text. Longer values are cut.
    pub lengths: Vec<Option<u32>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Syntax {
    /// RFC 4180, with a header. As in the next two, a value that does not fit its column is an error.
    Csv(CsvDialect),
    /// One object on each line.
    JsonLines,
    /// Objects, or arrays of them, that span lines. The whole file is one record.
    JsonDocument,
    /// Lines as a metastore declares them, which are read as Trino reads them.
    Hive(HiveLines),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CsvDialect {
    pub separator: u8,
    /// False if a quote is a character like any other, as in `5" pipe`. No field may then begin with one.
    pub has_quotes: bool,
    /// Whether a space follows each separator.
    pub is_spaced: bool,
    /// Whether lines end with a carriage return alone.
    pub has_bare_returns: bool,
    /// Where the first row begins, in the uncompressed text.
    pub header_bytes: u64,
    /// The fields without a name or a value at the end of each row.
    pub empty_fields: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HiveLines {
    pub serde: Serde,
    pub header_lines: usize,
    pub footer_lines: usize,
    /// Whether a timestamp with too many digits is rounded. Otherwise it is an error.
    pub rounds_timestamps: bool,
    /// Whether the table has patterns of its own for timestamps. Those cannot be read.
    pub has_timestamp_formats: bool,
}

/// Hive's word for the syntax of a line.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Serde {
    /// Trino's `CSV`.
    OpenCsv {
        separator: u8,
        quote: u8,
        escape: u8,
    },
    /// Trino's `TEXTFILE`.
    Delimited(Delimiters),
    Json,
    OpenXJson(OpenXOptions),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Delimiters {
    /// That of a line's fields, and then one for each level of nesting.
    pub separators: Vec<u8>,
    pub escape: Option<u8>,
    pub null: String,
    pub last_column_takes_rest: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OpenXOptions {
    pub ignores_malformed: bool,
    pub any_case: bool,
    /// Whether the key `a.b` may stand for the field `a_b`.
    pub has_dots_in_keys: bool,
    /// Names of fields, each with the key that stands for it.
    pub mappings: Vec<(String, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Compression {
    Gzip,
    Zstd,
}

impl Compression {
    /// Goes by the end of the file's name, as Hadoop does.
    pub fn of(file: &PinnedFile) -> Result<Option<Self>> {
        match &*file.url.rsplit('.').next().unwrap_or_default().to_lowercase() {
            "gz" | "gzip" => Ok(Some(Self::Gzip)),
            "zst" | "zstd" => Ok(Some(Self::Zstd)),
            other @ ("br" | "brotli" | "bz2" | "deflate" | "lz4" | "lzo" | "lzo_deflate" | "snappy" | "sz" | "xz"
            | "zip") => Err(unsupported(format!("{file} is compressed as .{other}, and text may only be .gz or .zst"))),
            _ => Ok(None),
        }
    }
}

impl TextFormat {
    /// Whether a reader can begin in the middle of a file. If not, all rows are in the first extent.
    pub fn is_splittable(&self) -> bool {
        self.compression.is_none()
            && match &self.syntax {
                Syntax::Csv(_) | Syntax::JsonLines => true,
                Syntax::JsonDocument => false,
                Syntax::Hive(lines) => lines.header_lines <= 1 && lines.footer_lines == 0,
            }
    }

    pub fn fields(&self) -> Fields {
        self.columns.iter().map(|column| column.field.clone()).collect()
    }
}

/// Text has no statistics, so its rows are guessed from its size, and only its partitions have bounds.
#[derive(Debug)]
pub struct TextFile {
    file: PinnedFile,
    format: Arc<TextFormat>,
    fields: Fields,
    row_bytes: f64,
}

impl TextFile {
    /// `row_bytes` is the stored size of a row, if a sample has shown it.
    pub fn new(file: PinnedFile, format: Arc<TextFormat>, row_bytes: Option<f64>) -> Self {
        let plain = format.columns.len().max(1) as f64 * TYPICAL_VALUE_BYTES;
        let typical = if format.compression.is_some() { plain / TYPICAL_COMPRESSION } else { plain };
        Self { file, fields: format.fields(), format, row_bytes: row_bytes.unwrap_or(typical) }
    }
}

impl FileDescription for TextFile {
    fn file(&self) -> &PinnedFile {
        &self.file
    }

    fn format(&self) -> Format {
        Format::Text(self.format.clone())
    }

    fn fields(&self) -> &Fields {
        &self.fields
    }

    fn table_fields(&self) -> Fields {
        self.fields.clone()
    }

    fn extents(&self) -> Vec<Extent> {
        let step = if self.format.is_splittable() { EXTENT_BYTES } else { self.file.size.max(1) };
        Extent::cut(self.file.size, step, self.row_bytes)
    }

    fn bounds(&self, file: &DataFile, column: &TableColumn) -> Bounds {
        let rows: UInt64Array = self.extents().iter().map(|extent| extent.rows).collect();
        match file.constant(column).filter(|_| column.parents.is_empty() && !column.field.data_type().is_floating()) {
            Some(value) => Bounds::constant(value, rows),
            None => Bounds::unknown(column.field.data_type(), rows.len()),
        }
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.file.url.len() + self.fields.size()
    }
}
