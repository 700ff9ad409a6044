//! From a storage descriptor to the format of its files. The names and defaults are Hive's, as Trino takes them.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, PoisonError};

use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::file::{Format, PinnedFile};
use holdfast_tables::text::{Compression, Delimiters, HiveLines, OpenXOptions, Serde, Syntax, TextColumn, TextFormat};

use super::Folder;

pub const PARQUET_SERDES: [&str; 2] =
    ["org.apache.hadoop.hive.ql.io.parquet.serde.ParquetHiveSerDe", "parquet.hive.serde.ParquetHiveSerDe"];
/// Hudi and symlink tables have the same serde, but choose among their files by input formats of their own.
pub const PARQUET_INPUT_FORMATS: [&str; 2] =
    ["org.apache.hadoop.hive.ql.io.parquet.MapredParquetInputFormat", "parquet.hive.DeprecatedParquetInputFormat"];
pub const TEXT_INPUT_FORMAT: &str = "org.apache.hadoop.mapred.TextInputFormat";
pub const CSV_SERDE: &str = "org.apache.hadoop.hive.serde2.OpenCSVSerde";
pub const TEXTFILE_SERDE: &str = "org.apache.hadoop.hive.serde2.lazy.LazySimpleSerDe";
pub const JSON_SERDES: [&str; 2] =
    ["org.apache.hive.hcatalog.data.JsonSerDe", "org.apache.hadoop.hive.serde2.JsonSerDe"];
pub const OPENX_JSON_SERDE: &str = "org.openx.data.jsonserde.JsonSerDe";

/// Those of the first eight levels, and then those that a table may turn on.
const SEPARATORS: [u8; 24] = [1, 2, 3, 4, 5, 6, 7, 8, 11, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 28, 29];

/// A folder's own parameters, unless its table has the same.
struct Properties<'a>(BTreeMap<&'a str, &'a str>);

impl Properties<'_> {
    fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).copied()
    }

    fn is_true(&self, name: &str) -> Option<bool> {
        self.get(name).map(|value| value.eq_ignore_ascii_case("true"))
    }

    fn count(&self, name: &str) -> Result<usize, String> {
        self.get(name).map_or(Ok(0), |value| value.parse().map_err(|_| format!("its {name} is no count")))
    }

    fn character(&self, name: &str, default: u8) -> Result<u8, String> {
        let first = self.get(name).map_or(Some(default), |value| value.bytes().next());
        first.filter(u8::is_ascii).ok_or_else(|| format!("its {name} is no ASCII character"))
    }

    /// A number stands for the byte with that value.
    fn byte(&self, names: &[&str]) -> Option<u8> {
        let value = names.iter().find_map(|name| self.get(name))?;
        value.parse::<i8>().map(|number| number as u8).ok().or(value.encode_utf16().next().map(|unit| unit as u8))
    }

    fn open_csv(&self) -> Result<Serde, String> {
        let (separator, quote) = (self.character("separatorChar", b',')?, self.character("quoteChar", b'"')?);
        // Hive writes a double quote as its escape, and takes that for a backslash when it reads.
        let escape = Some(self.character("escapeChar", b'\\')?).filter(|escape| *escape != b'"').unwrap_or(b'\\');
        match separator == 0 || separator == quote || separator == escape || quote == escape {
            true => Err("its separator, quote and escape are not three different characters".into()),
            false => Ok(Serde::OpenCsv { separator, quote, escape }),
        }
    }

    fn delimited(&self) -> Serde {
        let extensions =
            ["hive.serialization.extend.nesting.levels", "hive.serialization.extend.additional.nesting.levels"];
        let is_extended = extensions.iter().any(|name| self.is_true(name) == Some(true));
        let mut separators = SEPARATORS[..if is_extended { SEPARATORS.len() } else { 8 }].to_vec();
        // The misspelling is that of Hive before 3.
        let names = [
            &["field.delim", "serialization.format"][..],
            &["collection.delim", "colelction.delim"],
            &["mapkey.delim"],
        ];
        separators
            .iter_mut()
            .zip(names)
            .for_each(|(separator, names)| *separator = self.byte(names).unwrap_or(*separator));
        Serde::Delimited(Delimiters {
            separators,
            escape: self.get("escape.delim").map(|_| self.byte(&["escape.delim"]).unwrap_or(b'\\')),
            null: self.get("serialization.null.format").unwrap_or("\\N").to_owned(),
            last_column_takes_rest: self.is_true("serialization.last.column.takes.rest") == Some(true),
        })
    }

    fn open_x(&self) -> Serde {
        let any_case = self.is_true("case.insensitive") != Some(false);
        let mapping = |(name, key): (&&str, &&str)| {
            let key = if any_case { key.to_lowercase() } else { key.to_string() };
            Some((name.strip_prefix("mapping.")?.to_lowercase(), key))
        };
        Serde::OpenXJson(OpenXOptions {
            ignores_malformed: self.is_true("ignore.malformed.json") == Some(true),
            any_case,
            has_dots_in_keys: self.is_true("dots.in.keys") == Some(true),
            mappings: self.0.iter().filter_map(mapping).collect(),
        })
    }
}

impl Folder {
    /// How its files spell their rows, or `None` if they are Parquet. It fails for any other format.
    pub(super) fn lines(&self, name: &str, of_table: &HashMap<String, String>) -> Result<Option<HiveLines>> {
        if PARQUET_SERDES.contains(&&*self.serde) && PARQUET_INPUT_FORMATS.contains(&&*self.input_format) {
            return Ok(None);
        }
        let all = self.serde_parameters.iter().chain(of_table).map(|(name, value)| (&**name, &**value));
        let (properties, is_text) = (Properties(all.collect()), self.input_format == TEXT_INPUT_FORMAT);
        let invalid = |reason| unsupported(format!("cannot read {name}: {reason}"));
        let serde = match &*self.serde {
            CSV_SERDE if is_text => properties.open_csv().map_err(invalid)?,
            TEXTFILE_SERDE if is_text => properties.delimited(),
            OPENX_JSON_SERDE if is_text => properties.open_x(),
            serde if is_text && JSON_SERDES.contains(&serde) => Serde::Json,
            _ => {
                let format =
                    if is_text { &self.serde } else { &self.input_format }.rsplit('.').next().unwrap_or_default();
                let supported = "only Parquet, CSV, TEXTFILE, JSON and OPENX_JSON are supported";
                return Err(unsupported(format!("{name} is stored as '{format}', and {supported}")));
            }
        };
        Ok(Some(HiveLines {
            serde,
            header_lines: properties.count("skip.header.line.count").map_err(invalid)?,
            footer_lines: properties.count("skip.footer.line.count").map_err(invalid)?,
            rounds_timestamps: false,
            has_timestamp_formats: properties.get("timestamp.formats").is_some_and(|formats| !formats.is_empty()),
        }))
    }
}

type Known = HashMap<(HiveLines, Option<Compression>), Arc<TextFormat>>;

/// The formats of one table's files. Those that are alike share one, since each has all the columns.
pub struct Formats {
    columns: Vec<TextColumn>,
    rounds_timestamps: bool,
    known: Mutex<Known>,
}

impl Formats {
    pub fn new(columns: Vec<TextColumn>, rounds_timestamps: bool) -> Self {
        Self { columns, rounds_timestamps, known: Default::default() }
    }

    pub fn of(&self, file: &PinnedFile, lines: Option<&HiveLines>) -> Result<Format> {
        let Some(lines) = lines else { return Ok(Format::Parquet) };
        let mut known = self.known.lock().unwrap_or_else(PoisonError::into_inner);
        let format = known.entry((lines.clone(), Compression::of(file)?)).or_insert_with_key(|(lines, compression)| {
            let syntax = Syntax::Hive(HiveLines { rounds_timestamps: self.rounds_timestamps, ..lines.clone() });
            Arc::new(TextFormat { syntax, compression: *compression, columns: self.columns.clone() })
        });
        Ok(Format::Text(format.clone()))
    }
}
