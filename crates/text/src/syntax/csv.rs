//! The rows of a folder's CSV file, whose quotes [`framing`](crate::framing) has checked.

use std::borrow::Cow;
use std::io::Read;

use holdfast_tables::text::CsvDialect;
use simd_csv::{ZeroCopyByteRecord, ZeroCopyReaderBuilder};

use crate::column::{Record, Value, Values};
use crate::fault::Fault;
use crate::framing::{QUOTE, swap_line_ends};
use crate::values::exact;

/// No UTF-8 text has this byte.
const NO_QUOTE: u8 = 0xFF;
const BUFFER_BYTES: usize = 32 << 10;

pub struct Row<'a> {
    /// The same bytes as in `fields`, but known to be UTF-8.
    line: &'a str,
    fields: ZeroCopyByteRecord<'a>,
    dialect: &'a CsvDialect,
}

impl<'a> Row<'a> {
    pub fn width(&self) -> usize {
        self.fields.len()
    }

    /// `None` if it is empty and not in quotes.
    #[inline]
    pub fn get(&self, position: usize) -> Option<Cow<'a, str>> {
        let bytes = self.fields.get(position)?;
        let start = bytes.as_ptr().addr() - self.fields.as_slice().as_ptr().addr();
        let mut text = &self.line[start..self.line.len().min(start + bytes.len())];
        if self.dialect.is_spaced {
            text = text.strip_prefix(' ').unwrap_or(text);
        }
        let value = match text.as_bytes() {
            [] => return None,
            [QUOTE, within @ .., QUOTE] if within.contains(&QUOTE) => {
                text[1..text.len() - 1].replace("\"\"", "\"").into()
            }
            [QUOTE, .., QUOTE] => Cow::from(&text[1..text.len() - 1]),
            _ => text.into(),
        };
        Some(if self.dialect.has_bare_returns { restored(value) } else { value })
    }

    /// Whether it is one of a spreadsheet's empty rows.
    #[inline]
    fn is_blank(&self) -> bool {
        self.line.bytes().all(|byte| byte == self.dialect.separator || byte == b' ')
    }
}

#[cold]
fn restored(value: Cow<'_, str>) -> Cow<'_, str> {
    let mut bytes = value.into_owned().into_bytes();
    swap_line_ends(&mut bytes);
    String::from_utf8_lossy(&bytes).into_owned().into()
}

/// Gives each row that is not blank to `read`, with its position in `text`, which has only whole records.
pub fn for_each_row(
    text: &str,
    dialect: &CsvDialect,
    mut read: impl FnMut(usize, &Row<'_>) -> Result<(), String>,
) -> Result<(), Fault> {
    let mut builder = ZeroCopyReaderBuilder::with_capacity(BUFFER_BYTES);
    builder.delimiter(dialect.separator).quote(if dialect.has_quotes { QUOTE } else { NO_QUOTE }).flexible(true);
    // A header of our own keeps the library from taking a value's first character for a byte order mark.
    let mut reader = builder.from_reader(b"-\n".chain(text.as_bytes()));
    let is_ending = |byte: &&u8| matches!(byte, b'\r' | b'\n');
    let mut start = 0;
    while let Some(fields) = reader.read_byte_record().map_err(|error| Fault::new(start, error.to_string()))? {
        start += text.as_bytes()[start..].iter().take_while(is_ending).count();
        let length = fields.as_slice().len() - fields.as_slice().iter().rev().take_while(is_ending).count();
        let row = Row { line: &text[start..start + length], fields, dialect };
        if !row.is_blank() {
            read(start, &row).map_err(|cause| Fault::new(start, cause))?;
        }
        start += length;
    }
    Ok(())
}

/// Fails unless the row has a field for each of the header's names, and nothing else.
#[inline]
pub fn check_row(row: &Row<'_>, names: &[String]) -> Result<(), String> {
    let (found, width) = (row.width(), names.len() + row.dialect.empty_fields);
    if found != width {
        return Err(format!("it has {found} fields, but the header has {width}"));
    }
    if let Some(position) = (names.len()..width).find(|position| row.get(*position).is_some_and(|it| !it.is_empty())) {
        return Err(format!("its field {} has a value, but no name in the header", position + 1));
    }
    let is_name = |(position, name): (usize, &String)| {
        row.get(position).unwrap_or_default().trim_ascii() == name || name == "_col0"
    };
    if names.len() > 1 && names.iter().enumerate().all(is_name) {
        return Err("it repeats the header, as if files had been joined; remove it".into());
    }
    Ok(())
}

pub fn decode(text: &str, dialect: &CsvDialect, record: &mut Record) -> Result<usize, Fault> {
    let mut rows = 0;
    for_each_row(text, dialect, |_, row| {
        check_row(row, &record.keys)?;
        for member in &mut record.members {
            let data_type = &member.column.data_type;
            let value = match (row.get(member.position), &member.column.values) {
                (None, _) => Value::Null,
                (Some(text), Values::Texts(..)) => Value::Text(text),
                (Some(text), _) => match text.trim_ascii() {
                    "" => Value::Null,
                    text => exact::parse(text, data_type).ok_or_else(|| member.blame(&exact::misfit(data_type)))?,
                },
            };
            member.column.push(value);
        }
        rows += 1;
        Ok(())
    })?;
    Ok(rows)
}
