//! The CSV and JSON files of an `UNLOAD`.
//!
//! The query has spelled the values with its own casts, so that they look as they do in a result. This only joins them into
//! lines. Arrow's writers would lose some: CSV's spells NULL and the empty text alike, and JSON's spells NaN as `null`.

use std::io::Write;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use flate2::write::GzEncoder;
use futures::{Stream, TryStreamExt};
use holdfast_plan::write::{Compression, UnloadFormat, WriteSpec, WrittenFile};
use holdfast_protocol::{ErrorCode, QueryError, keys};
use holdfast_tables::error::external;
use serde_json::value::RawValue;

use crate::file::{Files, Object};
use crate::{LEAST_BYTES, as_stored};

pub enum LineFormat {
    /// As in RFC 4180, but that lines end with LF. `header` is a whole line, or empty.
    Csv { delimiter: u8, header: Vec<u8> },
    /// Each label is a name in quotes, and a colon.
    Json { labels: Vec<String>, unchecked: Vec<usize> },
}

struct TextFile {
    object: Object,
    /// Its buffer holds what has not been handed to the upload.
    gzip: Option<GzEncoder<Vec<u8>>>,
    described: WrittenFile,
}

pub async fn write(
    mut rows: impl Stream<Item = Result<RecordBatch>> + Unpin,
    format: &LineFormat,
    mut files: Files,
    memory: MemoryReservation,
) -> Result<Vec<WrittenFile>> {
    let (schema, mut open) = (files.schema(), None);
    while let Some(batch) = rows.try_next().await? {
        if batch.num_rows() == 0 {
            continue;
        }
        let mut file = match open.take() {
            Some(file) => file,
            None => TextFile::begin(&mut files, format).await?,
        };
        file.append(format.lines(&as_stored(&batch, &schema)?)?, batch.num_rows()).await?;
        // An upload's parts cannot be given back, but others can make room for them.
        memory.resize((file.object.memory_bytes() + files.memory_bytes()).saturating_sub(LEAST_BYTES));
        if file.described.bytes >= files.destination.spec.file_bytes {
            file.finish(&mut files).await?;
        } else {
            open = Some(file);
        }
        tokio::task::coop::consume_budget().await;
    }
    if let Some(file) = open {
        file.finish(&mut files).await?;
    }
    files.finish().await
}

impl TextFile {
    async fn begin(files: &mut Files, format: &LineFormat) -> Result<Self> {
        let object = files.begin_object(keys::data_file).await?;
        let is_gzipped = files.destination.spec.compression == Compression::Gzip;
        let gzip = is_gzipped.then(|| GzEncoder::new(Vec::new(), flate2::Compression::fast()));
        let described = WrittenFile { name: object.name.clone(), ..WrittenFile::default() };
        let mut file = Self { object, gzip, described };
        if let LineFormat::Csv { header, .. } = format {
            file.append(header.clone(), 0).await?;
        }
        Ok(file)
    }

    async fn append(&mut self, mut bytes: Vec<u8>, rows: usize) -> Result<()> {
        if let Some(gzip) = &mut self.gzip {
            gzip.write_all(&bytes)?;
            bytes = std::mem::take(gzip.get_mut());
        }
        self.described.rows += rows as u64;
        self.described.bytes += bytes.len() as u64;
        self.object.send(bytes).await
    }

    async fn finish(mut self, files: &mut Files) -> Result<()> {
        if let Some(gzip) = self.gzip.take() {
            self.append(gzip.finish()?, 0).await?;
        }
        files.record([self.described]);
        files.finish_object(self.object).await
    }
}

impl LineFormat {
    /// `None` if the files are Parquet.
    pub fn of(spec: &WriteSpec) -> Option<Self> {
        match spec.unload.as_ref()? {
            UnloadFormat::Parquet => None,
            UnloadFormat::Csv { delimiter, header: names } => {
                let mut header = Vec::new();
                if let Some(names) = names {
                    csv_line(names.iter().map(|name| Some(name.as_bytes())), *delimiter, &mut header);
                }
                Some(Self::Csv { delimiter: *delimiter, header })
            }
            UnloadFormat::Json { names, unchecked } => {
                let label = |name: &String| format!("{}:", serde_json::Value::from(name.as_str()));
                Some(Self::Json { labels: names.iter().map(label).collect(), unchecked: unchecked.clone() })
            }
        }
    }

    fn lines(&self, batch: &RecordBatch) -> Result<Vec<u8>> {
        let columns = batch.columns().iter().map(spelled).collect::<Result<Vec<_>>>()?;
        if let Self::Json { labels, unchecked } = self {
            unchecked.iter().try_for_each(|position| check_json(&labels[*position], &columns[*position]))?;
        }
        let mut out = Vec::new();
        for row in 0..batch.num_rows() {
            let values = columns.iter().map(|column| column.is_valid(row).then(|| column.value(row)));
            match self {
                Self::Csv { delimiter, .. } => csv_line(values, *delimiter, &mut out),
                Self::Json { labels, .. } => json_line(labels.iter().zip(values), &mut out),
            }
        }
        Ok(out)
    }
}

/// A cast would spell 1.5 as `1.5E0`, which nobody expects in a file.
fn spelled(column: &ArrayRef) -> Result<BinaryViewArray> {
    if !column.data_type().is_floating() {
        return Ok(cast(column, &DataType::BinaryView)?.as_binary_view().clone());
    }
    let in_full = |text| match text {
        "inf" => "Infinity",
        "-inf" => "-Infinity",
        text => text,
    };
    Ok(cast(column, &DataType::Utf8)?.as_string::<i32>().iter().map(|text| text.map(in_full)).collect())
}

/// NULL is an empty field, and the empty text is `""`. So is a NULL that is alone, since readers skip an empty line.
fn csv_line<'a>(values: impl Iterator<Item = Option<&'a [u8]>>, delimiter: u8, out: &mut Vec<u8>) {
    let start = out.len();
    let is_special = |byte: &u8| *byte == delimiter || matches!(byte, b'"' | b'\n' | b'\r');
    for value in values {
        match value {
            None => {}
            Some(text) if text.is_empty() || text.iter().any(is_special) => {
                out.push(b'"');
                for piece in text.split_inclusive(|byte| *byte == b'"') {
                    out.extend_from_slice(piece);
                    out.extend(piece.last().filter(|byte| **byte == b'"'));
                }
                out.push(b'"');
            }
            Some(text) => out.extend_from_slice(text),
        }
        out.push(delimiter);
    }
    out.pop();
    out.extend_from_slice(if out.len() == start { b"\"\"\n" } else { b"\n" });
}

/// A malformed value could end its object or its line, and so lose or add rows.
fn check_json(label: &str, values: &BinaryViewArray) -> Result<()> {
    let is_whole = |text: &[u8]| !text.contains(&b'\n') && serde_json::from_slice::<&RawValue>(text).is_ok();
    if values.iter().flatten().all(is_whole) {
        return Ok(());
    }
    let message = format!("column {label} a value is not valid JSON; in place of json_array_get, use json_extract");
    Err(external(QueryError::new(ErrorCode::InvalidQuery, message)))
}

fn json_line<'a>(members: impl Iterator<Item = (&'a String, Option<&'a [u8]>)>, out: &mut Vec<u8>) {
    for (position, (label, value)) in members.enumerate() {
        out.push(if position == 0 { b'{' } else { b',' });
        out.extend_from_slice(label.as_bytes());
        out.extend_from_slice(value.unwrap_or(b"null"));
    }
    out.extend_from_slice(b"}\n");
}
