//! Aligned tables, of results too large to hold.

use holdfast_protocol::Column;
use itertools::{Itertools, izip};
use unicode_width::UnicodeWidthStr;

use super::api::{Page, text};

/// Rows that are gathered to choose the widths. If later ones are wider, a new table starts.
const ROWS_HELD: usize = 10_000;
const NUMBERS: [&str; 7] = ["tinyint", "smallint", "integer", "bigint", "real", "double", "decimal"];

#[derive(Default)]
pub struct Table {
    held: Vec<Vec<String>>,
    /// Those of the table that has been started, if any.
    widths: Option<Vec<usize>>,
}

impl Table {
    pub fn render(&mut self, page: &Page) -> Option<String> {
        let cells =
            |row: &Vec<Box<_>>| row.iter().map(|value| printable(text(value).as_deref().unwrap_or("NULL"))).collect();
        self.held.extend(page.rows.iter().map(cells));
        if !page.last && self.held.len() < ROWS_HELD {
            return None;
        }
        let rows = std::mem::take(&mut self.held);
        let header = page.columns.iter().map(|column| printable(&column.name)).collect_vec();
        let mut widths = self.widths.clone().unwrap_or_else(|| vec![0; header.len()]);
        for (index, cell) in rows.iter().chain([&header]).flat_map(|row| row.iter().enumerate()) {
            widths[index] = cell.split('\n').map(UnicodeWidthStr::width).fold(widths[index], usize::max);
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

fn is_number(column: &Column) -> bool {
    NUMBERS.iter().any(|name| column.sql_type.starts_with(name))
}

/// Data must not be able to drive the terminal.
fn printable(text: &str) -> String {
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
