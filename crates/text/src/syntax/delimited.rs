//! A line of Trino's format `TEXTFILE`: a separator for each level of nesting, and NULL for whatever does not parse.

use std::borrow::Cow;

use arrow::datatypes::DataType;
use base64::Engine;
use holdfast_functions::escaped_text::escaped;
use holdfast_tables::text::{Delimiters, HiveLines};

use super::distinct_entries;
use crate::column::{Column, Record, Value, Values};
use crate::values::hive;

pub struct Reader<'a> {
    pub delimiters: &'a Delimiters,
    pub lines: &'a HiveLines,
}

impl Reader<'_> {
    /// The part before the first separator that is not escaped, and the part after it if there is one.
    #[inline]
    fn cut<'t>(&self, text: &'t [u8], separator: u8) -> (&'t [u8], Option<&'t [u8]>) {
        let mut is_escaped = false;
        let end = match self.delimiters.escape {
            None => text.iter().position(|byte| *byte == separator),
            Some(escape) => text.iter().position(|byte| {
                let was_escaped = is_escaped;
                is_escaped = !was_escaped && *byte == escape;
                !was_escaped && *byte == separator
            }),
        };
        end.map_or((text, None), |end| (&text[..end], Some(&text[end + 1..])))
    }

    fn separator(&self, level: usize) -> Result<u8, String> {
        self.delimiters.separators.get(level).copied().ok_or_else(|| "the type is nested too deeply".into())
    }

    pub fn push_record(&self, record: &mut Record, text: &[u8], level: usize) -> Result<(), String> {
        let (separator, mut rest, mut position) = (self.separator(level)?, Some(text), 0);
        let last = record.keys.len().checked_sub(1).filter(|last| self.delimiters.last_column_takes_rest && *last > 0);
        for member in &mut record.members {
            let mut field = None;
            while position <= member.position {
                (field, rest) = match rest {
                    Some(text) if Some(position) != last => {
                        let (field, rest) = self.cut(text, separator);
                        (Some(field), rest)
                    }
                    all => (all, None),
                };
                position += 1;
            }
            self.push(&mut member.column, field, level + 1).map_err(|cause| member.blame(&cause))?;
        }
        Ok(())
    }

    fn push(&self, column: &mut Column, text: Option<&[u8]>, level: usize) -> Result<(), String> {
        let Some(text) = text.filter(|text| *text != self.delimiters.null.as_bytes()) else {
            column.push(Value::Null);
            return Ok(());
        };
        match &mut column.values {
            Values::Structs(record) => self.push_record(record, text, level)?,
            Values::Lists(_, within) => {
                let (separator, mut rest, mut items) =
                    (self.separator(level)?, (!text.is_empty()).then_some(text), vec![]);
                while let Some((item, others)) = rest.map(|text| self.cut(text, separator)) {
                    items.push(item);
                    rest = others;
                }
                match &mut within[..] {
                    [keys, values] => self.push_entries(keys, values, &items, level + 1)?,
                    _ => items.iter().try_for_each(|item| self.push(&mut within[0], Some(item), level + 1))?,
                }
            }
            _ => {
                column.push(self.value(text, &column.data_type)?);
                return Ok(());
            }
        }
        column.end_nested();
        Ok(())
    }

    fn push_entries(
        &self,
        keys: &mut Column,
        values: &mut Column,
        items: &[&[u8]],
        level: usize,
    ) -> Result<(), String> {
        let (separator, mut entries) = (self.separator(level)?, Vec::new());
        for (key, value) in items.iter().map(|item| self.cut(item, separator)) {
            if key != self.delimiters.null.as_bytes() {
                entries.push((self.value(key, &keys.data_type)?, value));
            }
        }
        distinct_entries(&mut entries, false);
        for (key, value) in entries {
            keys.push(key);
            self.push(values, value, level + 1)?;
        }
        Ok(())
    }

    #[inline]
    fn value<'t>(&self, bytes: &'t [u8], data_type: &DataType) -> Result<Value<'t>, String> {
        use DataType::*;
        let text = || str::from_utf8(bytes).unwrap_or_default();
        let value = match data_type {
            Utf8View | Utf8 => Some(Value::Text(self.text(bytes))),
            Int8 | Int16 | Int32 | Int64 => whole_number(text()).and_then(|number| hive::integer(number, data_type)),
            Float32 | Float64 => hive::float(text(), data_type),
            Decimal128(precision, scale) => hive::decimal(text(), *precision, *scale).flatten(),
            Date32 => hive::date(text()),
            Timestamp(unit, _) => hive::timestamp(hive::instant(text(), false), *unit, self.lines)?,
            Boolean => text().to_ascii_lowercase().parse().ok().map(Value::Boolean),
            BinaryView => Some(Value::Bytes(binary(bytes))),
            _ => return Err("a map's key is nested, which is not supported".into()),
        };
        Ok(value.unwrap_or(Value::Null))
    }

    fn text<'t>(&self, bytes: &'t [u8]) -> Cow<'t, str> {
        let Some(escape) = self.delimiters.escape.filter(|escape| bytes.contains(escape)) else {
            return str::from_utf8(bytes).map_or_else(|_| escaped(bytes), Cow::from);
        };
        let (mut rest, mut plain) = (bytes.iter().copied(), Vec::new());
        while let Some(byte) = rest.next() {
            plain.push(if byte == escape { rest.next().unwrap_or(escape) } else { byte });
        }
        escaped(&plain).into_owned().into()
    }
}

/// It may have a fraction, which is dropped, but no exponent.
fn whole_number(text: &str) -> Option<i128> {
    hive::truncated(text).filter(|_| !text.contains(['e', 'E']))
}

/// Base64 in either alphabet, or else the bytes themselves.
fn binary(bytes: &[u8]) -> Vec<u8> {
    if !bytes.iter().all(|byte| byte.is_ascii_alphanumeric() || b"+/-_= \t".contains(byte)) {
        return bytes.to_vec();
    }
    let symbols = bytes.iter().take_while(|byte| **byte != b'=').filter(|byte| !byte.is_ascii_whitespace());
    let mut symbols = Vec::from_iter(symbols.map(|byte| match byte {
        b'-' => b'+',
        b'_' => b'/',
        other => *other,
    }));
    // One symbol alone has less than a byte.
    symbols.truncate(symbols.len() - usize::from(symbols.len() % 4 == 1));
    hive::BASE64.decode(symbols).unwrap_or_else(|_| bytes.to_vec())
}
