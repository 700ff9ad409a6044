//! From whole records to the values of their columns, with a module for each syntax.

pub mod csv;
mod delimited;
pub mod json;
mod json_values;
mod open_csv;

use std::collections::HashSet;

use holdfast_tables::text::{Serde, Syntax};

use self::json::Rules;
use crate::column::{Record, Value};
use crate::fault::{Fault, utf8};

/// Records that follow each other.
pub struct Block<'a> {
    pub text: &'a [u8],
    /// Of the first record.
    pub start: usize,
    pub ends: &'a [usize],
    pub ends_file: bool,
}

impl Block<'_> {
    /// Gives each line without its end to `read`, and adds up how many rows that makes of them.
    fn read_lines(
        &self,
        mut read: impl FnMut(std::ops::Range<usize>) -> Result<usize, String>,
    ) -> Result<usize, Fault> {
        let (mut start, mut rows) = (self.start, 0);
        for &end in self.ends {
            let ending = self.text[start..end].iter().rev().take_while(|byte| matches!(byte, b'\r' | b'\n')).count();
            rows += read(start..end - ending).map_err(|cause| Fault::new(start, cause))?;
            start = end;
        }
        Ok(rows)
    }
}

/// Adds the block's rows to `record`, and says how many they are.
pub fn decode(syntax: &Syntax, block: &Block<'_>, record: &mut Record) -> Result<usize, Fault> {
    let lines = match syntax {
        Syntax::Csv(dialect) => return csv::decode(utf8(block.text)?, block.ends_file, dialect, record),
        Syntax::JsonLines => {
            let text = utf8(block.text)?;
            return block.read_lines(|line| match text[line].trim_ascii() {
                "" => Ok(0),
                object => json::push_record(record, object, Rules::Exact).map(|()| 1),
            });
        }
        Syntax::JsonDocument => {
            let mut rows = 0;
            json::for_each_object(utf8(block.text)?, true, |object| {
                rows += 1;
                json::push_record(record, object, Rules::Exact)
            })?;
            return Ok(rows);
        }
        Syntax::Hive(lines) => lines,
    };
    // Trino replaces what is not UTF-8 in these two, before it parses the line.
    let valid = utf8(block.text);
    let lossy = |line| match &valid {
        Ok(text) => std::borrow::Cow::from(&text[line]),
        Err(_) => String::from_utf8_lossy(&block.text[line]),
    };
    match &lines.serde {
        Serde::Delimited(delimiters) => {
            let reader = delimited::Reader { delimiters, lines };
            block.read_lines(|line| reader.push_record(record, &block.text[line], 0).map(|()| 1))
        }
        &Serde::OpenCsv { separator, quote, escape } => {
            let mut reader = open_csv::Reader::new(separator, quote, escape);
            block.read_lines(|line| reader.push_record(record, &lossy(line)).map(|()| 1))
        }
        Serde::OpenXJson(options) => {
            block.read_lines(|line| json::push_open_x_line(record, &lossy(line), lines, options).map(|()| 1))
        }
        Serde::Json => {
            let text = valid?;
            block.read_lines(|line| json::push_record(record, &text[line], Rules::Hive(lines)).map(|()| 1))
        }
    }
}

/// Drops a map's entries whose key is NULL, and all but the first or the last of those with equal keys.
fn distinct_entries<T>(entries: &mut Vec<(Value<'_>, T)>, keeps_last: bool) {
    let mut seen = HashSet::new();
    keeps_last.then(|| entries.reverse());
    entries.retain(|(key, _)| match key {
        Value::Null => false,
        Value::Text(text) => seen.insert(text.to_string()),
        other => seen.insert(format!("{other:?}")),
    });
    keeps_last.then(|| entries.reverse());
}
