//! Finds the syntax and the columns of a folder's files from their first rows.
//!
//! A column gets a type only if every sampled value of every file is exactly a value of it. Otherwise it is text.

mod csv;
mod header;
mod json;
mod types;

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::Field;
use bytes::Bytes;
use holdfast_tables::text::{Compression, Syntax, TextColumn, TextFormat};
use indexmap::IndexMap;
use itertools::Itertools;

use self::types::Observed;
use crate::decompress::{Decompressor, damage};
use crate::fault::{Fault, LineError, utf8};
use crate::framing::{self, Window};
use crate::reader::BYTE_ORDER_MARK;

/// More than the longest record.
const MOST_SAMPLED_BYTES: usize = 64 << 20;

/// What a file's name says of its contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Csv,
    Tsv,
    Json,
}

/// What the start of one file shows.
#[derive(Debug)]
pub struct Sample {
    syntax: Syntax,
    compression: Option<Compression>,
    columns: IndexMap<String, Observed>,
    /// The mean stored size of a row, if there is one.
    pub row_bytes: Option<f64>,
}

/// What a syntax finds in a window.
struct Found {
    syntax: Syntax,
    columns: IndexMap<String, Observed>,
    rows: usize,
    text_bytes: usize,
}

impl Sample {
    /// Looks at about the first `text_bytes` of a file that begins with `stored`. `None` if it needs more of the file.
    pub fn of(
        kind: Kind,
        compression: Option<Compression>,
        stored: Bytes,
        is_whole_file: bool,
        mut text_bytes: usize,
    ) -> Result<Option<Self>, LineError> {
        let (stored_bytes, mut text) = (stored.len(), Vec::new());
        let damaged = |error, text: &[u8]| Fault::new(text.len(), damage(&error)).locate(text, 0, 0);
        let mut source = Decompressor::new(compression).map_err(|error| damaged(error, &[]))?;
        source.push(stored, is_whole_file);
        loop {
            // The byte beyond shows whether the text ends.
            let more = text_bytes + 1 - text.len();
            let is_last = source.append(&mut text, more).map_err(|error| damaged(error, &text))?;
            if !is_last && text.len() < text_bytes {
                return Ok(None);
            }
            let window = Window { text: &text, is_last }.first(text_bytes);
            if let Some(Found { syntax, columns, rows, text_bytes }) = look(kind, window)? {
                let ratio = (stored_bytes - source.unused_bytes()) as f64 / text.len() as f64;
                let row_bytes = (rows > 0).then(|| ratio * text_bytes as f64 / rows as f64);
                return Ok(Some(Self { syntax, compression, columns, row_bytes }));
            }
            if text_bytes > MOST_SAMPLED_BYTES {
                return Err(Fault::new(0, "there is no row in the first 64 MiB").locate(&[], 0, 0));
            }
            text_bytes *= 2;
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + types::memory_bytes(&self.columns)
    }
}

/// `None` if the window is too short to have a row.
fn look(kind: Kind, window: Window<'_>) -> Result<Option<Found>, LineError> {
    let locate = |fault: Fault| fault.locate(window.text, 0, 0);
    if matches!(window.text, [0xFF, 0xFE, ..] | [0xFE, 0xFF, ..] | [0, ..] | [_, 0, ..]) {
        return Err(locate(Fault::new(0, "it is UTF-16 or no text at all; save the file as UTF-8")));
    }
    let start = if window.text.starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 };
    match kind {
        Kind::Csv | Kind::Tsv => csv::look(window, start, kind == Kind::Tsv),
        Kind::Json => json::look(window.after(start)).map_err(|it| it.locate(&window.text[start..], 0, 0)),
    }
}

/// The whole records of a window. It fails if there are none though the window has the size of the longest.
fn whole_records<'a>(window: Window<'a>, syntax: &Syntax) -> Result<&'a str, Fault> {
    let end = window.record_ends(syntax, false, usize::MAX)?.pop().unwrap_or(0);
    if window.text.len() - end >= framing::longest_record(syntax) {
        return Err(Fault::new(end, framing::too_long(syntax)));
    }
    utf8(&window.text[..end])
}

/// The last CSV file that shares no column with any other, and why it is refused. Most likely it has no header, as when
/// `split` has cut a file into parts.
pub fn stranger(samples: &[Arc<Sample>]) -> Option<(usize, LineError)> {
    let has_header = |sample: &Sample| matches!(sample.syntax, Syntax::Csv(_)) && !sample.columns.is_empty();
    let headed = Vec::from_iter(samples.iter().enumerate().filter(|(_, sample)| has_header(sample)));
    let files = headed.iter().flat_map(|(_, sample)| sample.columns.keys()).counts_by(|name| name.to_lowercase());
    let is_alone = |sample: &Sample| headed.len() > 1 && sample.columns.keys().all(|it| files[&it.to_lowercase()] == 1);
    let cause = "it names no column that another file has; add a first line with the columns' names, or move the file";
    let (position, _) = headed.iter().rfind(|(_, sample)| is_alone(sample))?;
    Some((*position, Fault::new(0, cause).locate(&[], 0, 0)))
}

/// The format of each of a table's files. A column has one type in all of them, and in CSV its name has any capitals.
pub fn formats(samples: &[Arc<Sample>]) -> Vec<Arc<TextFormat>> {
    let is_csv = |sample: &Sample| matches!(sample.syntax, Syntax::Csv(_));
    let key = |sample: &Sample, name: &String| if is_csv(sample) { name.to_lowercase() } else { name.clone() };
    let mut all: IndexMap<String, Observed> = IndexMap::new();
    for sample in samples {
        sample.columns.iter().for_each(|(name, observed)| all.entry(key(sample, name)).or_default().merge(observed));
    }
    let types: HashMap<_, _> = all.iter().map(|(name, observed)| (name, observed.data_type())).collect();
    let mut by_shape = HashMap::new();
    let format = |sample: &Sample| {
        // A JSON file may have any key of the table, though its own sample lacks it.
        let names = if is_csv(sample) { &sample.columns } else { &all }.keys();
        let field = |name: &String| Field::new(name, types[&key(sample, name)].clone(), true);
        let columns = names.map(|name| TextColumn { field: field(name), lengths: Vec::new() }).collect();
        TextFormat { syntax: sample.syntax.clone(), compression: sample.compression, columns }
    };
    let shared = samples.iter().map(|sample| {
        let names = Vec::from_iter(sample.columns.keys().filter(|_| is_csv(sample)));
        by_shape.entry((&sample.syntax, sample.compression, names)).or_insert_with(|| Arc::new(format(sample))).clone()
    });
    shared.collect()
}
