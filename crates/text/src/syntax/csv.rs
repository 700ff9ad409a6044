//! The rows of a folder's CSV file, whose quotes [`framing`](crate::framing) has checked.

use std::borrow::Cow;
use std::io::Read;

use holdfast_tables::text::CsvDialect;
use simd_csv::{ZeroCopyByteRecord, ZeroCopyReaderBuilder};

use crate::column::{Record, Values};
use crate::fault::Fault;
use crate::framing::{QUOTE, swap_line_ends};
use crate::values::exact;

/// No UTF-8 text has this byte.
const NO_QUOTE: u8 = 0xFF;
const BUFFER_BYTES: usize = 32 << 10;
const TOTALS: [&str; 5] = ["total", "totals", "grand total", "subtotal", "sum"];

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

    /// The field as it is written.
    #[inline(always)]
    fn raw(&self, position: usize) -> &'a str {
        let Some(bytes) = self.fields.get(position) else { return "" };
        let start = bytes.as_ptr().addr() - self.fields.as_slice().as_ptr().addr();
        let text = &self.line[start..self.line.len().min(start + bytes.len())];
        if self.dialect.is_spaced { text.strip_prefix(' ').unwrap_or(text) } else { text }
    }

    /// `None` if it is empty and not in quotes.
    pub fn get(&self, position: usize) -> Option<Cow<'a, str>> {
        let (raw, mut buffer) = (self.raw(position), String::new());
        let value = self.value(raw, &mut buffer).len();
        (!raw.is_empty())
            .then(|| if buffer.is_empty() { raw[(raw.len() - value) / 2..][..value].into() } else { buffer.into() })
    }

    /// A field without its quotes. If that takes more than cutting them off, it is made in `buffer`.
    #[inline(always)]
    fn value<'b>(&self, raw: &'b str, buffer: &'b mut String) -> &'b str {
        match raw.as_bytes() {
            [QUOTE, .., QUOTE] => self.unescaped(&raw[1..raw.len() - 1], buffer),
            _ if self.dialect.has_bare_returns => self.unescaped(raw, buffer),
            _ => raw,
        }
    }

    fn unescaped<'b>(&self, text: &'b str, buffer: &'b mut String) -> &'b str {
        let doubled = memchr::memchr_iter(QUOTE, text.as_bytes()).take_while(|_| self.dialect.has_quotes).step_by(2);
        let mut start = 0;
        buffer.clear();
        for first in doubled {
            buffer.push_str(&text[start..first]);
            start = first + 1;
        }
        if start == 0 && !self.dialect.has_bare_returns {
            return text;
        }
        buffer.push_str(&text[start..]);
        if self.dialect.has_bare_returns {
            let mut bytes = std::mem::take(buffer).into_bytes();
            swap_line_ends(&mut bytes);
            buffer.push_str(&String::from_utf8_lossy(&bytes));
        }
        buffer
    }

    /// Whether it is one of a spreadsheet's empty rows.
    #[inline]
    fn is_blank(&self) -> bool {
        self.line.bytes().all(|byte| byte == self.dialect.separator || byte == b' ')
    }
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
        let raw = row.raw(position);
        // Each of the joined files may have had a byte order mark.
        name == "_col0" || (raw.len() >= name.len() && raw.trim_matches(['"', '\u{FEFF}']).trim_ascii() == name)
    };
    if names.len() > 1 && names.iter().enumerate().all(is_name) {
        return Err("it repeats the header, as if files had been joined; remove it".into());
    }
    Ok(())
}

/// For the last row of a file. One of totals begins with such a word, and has a number.
fn refuse_totals(row: &Row<'_>) -> Result<(), String> {
    let mut cells = (0..row.width()).filter_map(|position| row.get(position)).filter(|cell| !cell.trim().is_empty());
    let is_total =
        cells.next().is_some_and(|label| TOTALS.contains(&label.trim().to_lowercase().trim_end_matches(':')));
    match is_total && cells.any(|cell| cell.contains(|it: char| it.is_ascii_digit())) {
        true => Err("it looks like a row of totals, which a sum would count again; remove it".into()),
        false => Ok(()),
    }
}

/// For the last row of a file. SQL shells end their output with `(2 rows)`, `(2 rows affected)` or `2 rows selected.`
fn refuse_count_of_rows(row: &Row<'_>) -> Result<(), String> {
    let line = row.line.trim();
    let count = line.strip_prefix('(').and_then(|it| it.strip_suffix(')')).or(line.strip_suffix(" selected."));
    let mut words = count.unwrap_or_default().split(' ');
    let is_number = words.next().is_some_and(|word| word.parse::<u64>().is_ok());
    match is_number && matches!(words.next(), Some("row" | "rows" | "row(s)")) {
        true => Err("it looks like a count of the rows above it; remove it".into()),
        false => Ok(()),
    }
}

/// `ends_file` says that no text follows.
pub fn decode(text: &str, ends_file: bool, dialect: &CsvDialect, record: &mut Record) -> Result<usize, Fault> {
    let (mut rows, mut buffer) = (0, String::new());
    let end_of_rows = text.trim_end_matches(['\r', '\n', ' ', char::from(dialect.separator)]).len();
    for_each_row(text, dialect, |start, row| {
        if ends_file && start + row.line.len() >= end_of_rows {
            refuse_totals(row)?;
            refuse_count_of_rows(row)?;
        }
        check_row(row, &record.keys)?;
        for member in &mut record.members {
            let raw = row.raw(member.position);
            let text = row.value(raw, &mut buffer);
            if matches!(member.column.values, Values::Texts(..)) && !raw.is_empty() {
                member.column.push_text(text);
            } else if text.trim_ascii().is_empty() {
                member.column.push_null();
            } else if !exact::push(&mut member.column, text.trim_ascii()) {
                return Err(member.blame(&exact::misfit(&member.column.data_type)));
            }
        }
        rows += 1;
        Ok(())
    })?;
    Ok(rows)
}
