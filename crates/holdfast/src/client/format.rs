//! Pages as text.

use std::borrow::Cow;
use std::collections::HashSet;

use itertools::Itertools;
use serde_json::Value;
use serde_json::value::RawValue;

use super::api::{Page, text};
use super::screen::Size;
use super::table::{Records, Table};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// A table, or vertical if that would be wider than the terminal
    Auto,
    /// Aligned columns, for people
    Table,
    /// Each value on a line of its own, after its column's name
    Vertical,
    /// RFC 4180, with a header; NULL is an empty field and the empty string is ""
    Csv,
    /// One object for each row, on a line of its own
    Json,
    /// One Parquet file, on standard output
    Parquet,
}

pub enum Printer {
    Table(Table),
    Vertical(Records),
    Csv { header_printed: bool },
    Json,
}

impl Printer {
    /// `None` for a format that is not text.
    pub fn new(format: Format) -> Option<Self> {
        Some(match format {
            Format::Auto => Self::Table(Table::within(Size::of_terminal().map(|size| size.columns))),
            Format::Table => Self::Table(Table::within(None)),
            Format::Vertical => Self::Vertical(Records::default()),
            Format::Csv => Self::Csv { header_printed: false },
            Format::Json => Self::Json,
            Format::Parquet => return None,
        })
    }

    /// The text of this page and any that were held back, or `None` to hold it back. The last is never held.
    pub fn render(&mut self, page: &Page) -> Option<String> {
        match self {
            Self::Table(table) => table.render(page),
            Self::Vertical(records) => Some(records.render(page)),
            Self::Csv { header_printed } => Some(csv(page, !std::mem::replace(header_printed, true))),
            Self::Json => Some(json_lines(page)),
        }
    }
}

fn csv(page: &Page, with_header: bool) -> String {
    let mut out = String::new();
    if with_header {
        csv_line(&mut out, page.columns.iter().map(|column| Some(column.name.as_str().into())));
    }
    for row in &page.rows {
        csv_line(&mut out, row.iter().map(|value| text(value)));
    }
    out
}

fn csv_line<'a>(out: &mut String, fields: impl Iterator<Item = Option<Cow<'a, str>>>) {
    for (index, field) in fields.enumerate() {
        if index > 0 {
            out.push(',');
        }
        match field {
            Some(text) if text.is_empty() || text.contains([',', '"', '\n', '\r']) => {
                out.extend(["\"", &text.replace('"', "\"\""), "\""]);
            }
            Some(text) => out.push_str(&text),
            None => {}
        }
    }
    out.push('\n');
}

fn json_lines(page: &Page) -> String {
    let keys =
        distinct_names(page.columns.iter().map(|column| &column.name)).into_iter().map(Value::from).collect_vec();
    let members = |row: &[Box<RawValue>]| keys.iter().zip(row).map(|(key, value)| format!("{key}:{value}")).join(",");
    page.rows.iter().map(|row| format!("{{{}}}\n", members(row))).collect()
}

/// A reader would keep only one of two columns of the same name, so a repeated name gets a number.
pub fn distinct_names<'a>(names: impl Iterator<Item = &'a String> + Clone) -> Vec<String> {
    let (own, mut taken): (HashSet<_>, _) = (names.clone().collect(), HashSet::new());
    let key = |name: &String| {
        let numbered = (2..).map(|n| format!("{name}_{n}")).filter(|other| !own.contains(other));
        let mut candidates = std::iter::once(name.clone()).chain(numbered);
        candidates.find(|candidate| taken.insert(candidate.clone())).expect("the numbers have no end")
    };
    names.map(key).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE: &str = r#"{"last": true,
        "columns": [{"name": "n", "type": "bigint"}, {"name": "s", "type": "varchar"}, {"name": "s", "type": "varchar"}],
        "rows": [[9007199254740993, "a,\"b\"\n", ""], [null, "日本", "\u001b[2J"]]}"#;

    fn render(format: Format) -> String {
        Printer::new(format).unwrap().render(&serde_json::from_str(PAGE).unwrap()).unwrap()
    }

    #[test]
    fn csv_quotes_what_it_must_and_tells_null_from_empty() {
        assert_eq!(render(Format::Csv), "n,s,s\n9007199254740993,\"a,\"\"b\"\"\n\",\"\"\n,日本,\u{1b}[2J\n");
    }

    #[test]
    fn json_keeps_every_digit_and_every_column() {
        assert_eq!(render(Format::Json).lines().next(), Some(r#"{"n":9007199254740993,"s":"a,\"b\"\n","s_2":""}"#));
    }

    #[test]
    fn a_table_aligns_wide_characters_and_lets_no_control_through() {
        let expected = [
            "┌──────────────────┬───────┬───────────┐",
            "│ n                │ s     │ s         │",
            "├──────────────────┼───────┼───────────┤",
            "│ 9007199254740993 │ a,\"b\" │           │",
            "│                  │       │           │",
            "│             NULL │ 日本  │ \\u{1b}[2J │",
            "└──────────────────┴───────┴───────────┘",
        ];
        assert_eq!(render(Format::Table).lines().collect_vec(), expected);
    }

    #[test]
    fn a_table_that_is_one_column_too_wide_becomes_records() {
        let within = |columns| Table::within(Some(columns)).render(&serde_json::from_str(PAGE).unwrap()).unwrap();
        assert_eq!(within(40), render(Format::Table));
        assert_eq!(within(39), render(Format::Vertical));
        let expected =
            ["── row 1 ──", "n │ 9007199254740993", "s │ a,\"b\"", "  │ ", "s │ ", "── row 2 ──", "n │ NULL"];
        assert_eq!(within(39).lines().take(7).collect_vec(), expected);
    }
}
