//! Aligned tables and records, of results too large to hold.

use holdfast_protocol::Column;
use itertools::{Itertools, izip};
use unicode_width::UnicodeWidthStr;

use super::api::{Page, text};

/// Rows that are gathered to choose the widths. If later ones are wider, a new table starts.
const ROWS_HELD: usize = 10_000;
const NUMBERS: [&str; 7] = ["tinyint", "smallint", "integer", "bigint", "real", "double", "decimal"];

pub struct Table {
    /// If the first rows are wider than this, all are printed as records.
    most_columns: Option<usize>,
    records: Option<Records>,
    held: Vec<Vec<String>>,
    /// Those of the table that has been started, if any.
    widths: Option<Vec<usize>>,
}

impl Table {
    pub fn within(most_columns: Option<usize>) -> Self {
        Self { most_columns, records: None, held: Vec::new(), widths: None }
    }

    pub fn render(&mut self, page: &Page) -> Option<String> {
        if let Some(records) = &mut self.records {
            return Some(records.render(page));
        }
        self.held.extend(cells(page));
        if !page.last && self.held.len() < ROWS_HELD {
            return None;
        }
        let rows = std::mem::take(&mut self.held);
        let header = header(page);
        let mut widths = self.widths.clone().unwrap_or_else(|| vec![0; header.len()]);
        for (index, cell) in rows.iter().chain([&header]).flat_map(|row| row.iter().enumerate()) {
            widths[index] = cell.split('\n').map(UnicodeWidthStr::width).fold(widths[index], usize::max);
        }
        let is_too_wide = self.most_columns.is_some_and(|most| rule(&widths, ["┌", "┬", "┐"]).trim().width() > most);
        // Records would make a single column no narrower, and would not name the columns of no rows.
        if is_too_wide && self.widths.is_none() && header.len() > 1 && !rows.is_empty() {
            return Some(self.records.insert(Records::default()).of_rows(&header, rows));
        }

        let mut out = String::new();
        if self.widths.as_ref() != Some(&widths) {
            out.extend(self.widths.as_deref().map(|old| rule(old, ["└", "┴", "┘"])));
            out += &rule(&widths, ["┌", "┬", "┐"]);
            push_row(&mut out, &header, &widths, &vec![false; header.len()]);
            out += &rule(&widths, ["├", "┼", "┤"]);
        }
        let right_aligned = page.columns.iter().map(is_number).collect_vec();
        rows.iter().for_each(|row| push_row(&mut out, row, &widths, &right_aligned));
        out.extend(page.last.then(|| rule(&widths, ["└", "┴", "┘"])));
        self.widths = Some(widths);
        Some(out)
    }
}

#[derive(Default)]
pub struct Records {
    printed: usize,
}

impl Records {
    pub fn render(&mut self, page: &Page) -> String {
        self.of_rows(&header(page), cells(page))
    }

    fn of_rows(&mut self, header: &[String], rows: impl IntoIterator<Item = Vec<String>>) -> String {
        let width = header.iter().map(|name| name.width()).max().unwrap_or(0);
        let mut out = String::new();
        for row in rows {
            self.printed += 1;
            out += &format!("── row {} ──\n", self.printed);
            for (name, cell) in header.iter().zip(&row) {
                for (name, line) in std::iter::once(name.as_str()).chain(std::iter::repeat("")).zip(cell.split('\n')) {
                    out.extend([name, &" ".repeat(width - name.width()), " │ ", line, "\n"]);
                }
            }
        }
        out
    }
}

fn header(page: &Page) -> Vec<String> {
    page.columns.iter().map(|column| printable(&column.name)).collect()
}

fn cells(page: &Page) -> impl Iterator<Item = Vec<String>> {
    page.rows.iter().map(|row| row.iter().map(|value| printable(text(value).as_deref().unwrap_or("NULL"))).collect())
}

fn is_number(column: &Column) -> bool {
    NUMBERS.iter().any(|name| column.sql_type.starts_with(name))
}

/// Data must not be able to drive the terminal.
pub fn printable(text: &str) -> String {
    let mut out = String::with_capacity(text.len());
    for c in text.chars() {
        if c.is_control() && c != '\n' { out.extend(c.escape_default()) } else { out.push(c) }
    }
    out
}

fn rule(widths: &[usize], [left, middle, right]: [&str; 3]) -> String {
    format!("{left}{}{right}\n", widths.iter().map(|width| "─".repeat(width + 2)).join(middle))
}

/// A cell of several lines, such as a plan, makes its row as tall.
fn push_row(out: &mut String, row: &[String], widths: &[usize], right_aligned: &[bool]) {
    let mut cells = row.iter().map(|cell| cell.split('\n')).collect_vec();
    for _ in 0..cells.iter().map(|lines| lines.clone().count()).max().unwrap_or(1) {
        for (lines, width, right) in izip!(&mut cells, widths, right_aligned) {
            let line = lines.next().unwrap_or_default();
            let padding = " ".repeat(width - line.width());
            out.extend(if *right { ["│ ", &padding, line, " "] } else { ["│ ", line, &padding, " "] });
        }
        out.push_str("│\n");
    }
}
