//! The dialect, the header and the columns of a CSV file.
//!
//! The first line must be the header, and each later one a row. A file that looks otherwise, as one with a title or a row of
//! totals does, is refused: to skip a line on a guess could lose data, and to read it would give a wrong count or sum.

use holdfast_tables::text::{CsvDialect, Syntax};
use indexmap::IndexMap;
use itertools::{Itertools, izip};

use super::header::FirstCell;
use super::types::{Observed, Scalars, TrailingZeros, candidates};
use super::{Found, whole_records};
use crate::fault::{Fault, LineError};
use crate::framing::{QUOTE, Window, swap_line_ends};
use crate::syntax::csv::{Row, check_row, for_each_row};

const SEPARATORS: [u8; 4] = [b',', b';', b'\t', b'|'];
const MOST_COLUMNS: usize = 10_000;
/// These stay text, but a row of them is no row of units.
const MISSING: [&str; 9] = ["na", "n/a", "#n/a", "null", "none", "nan", "\\n", "-", "?"];
const TITLE_REMEDY: &str = "the header must be the first line, so remove any title above it";

/// `start` is after the byte order mark.
pub fn look(window: Window<'_>, start: usize, is_tsv: bool) -> Result<Option<Found>, LineError> {
    let has_bare_returns = window.text.contains(&b'\r') && unquoted(window.text).all(|byte| byte != b'\n');
    let mut swapped = Vec::new();
    if has_bare_returns {
        swapped.extend(window.text);
        swap_line_ends(&mut swapped);
    }
    let window = if has_bare_returns { Window { text: &swapped, ..window } } else { window };
    // Excel writes this line to say which separator follows.
    let (start, declared) = match window.text[start..] {
        [b's', b'e', b'p', b'=', separator @ ..0x80, b'\r' | b'\n', ..] => (start + "sep=;".len(), Some(separator)),
        _ => (start, None),
    };
    let start = start + window.text[start..].iter().take_while(|byte| matches!(byte, b'\r' | b'\n')).count();
    let body = window.after(start);
    let outcome = choose_dialect(body, declared, is_tsv, has_bare_returns);
    let found = outcome.map_err(|fault| Fault { at: start + fault.at, ..fault }.locate(window.text, 0, 0))?;
    Ok(found.map(|mut found| {
        if let Syntax::Csv(dialect) = &mut found.syntax {
            dialect.header_bytes += start as u64;
        }
        found
    }))
}

fn unquoted(text: &[u8]) -> impl Iterator<Item = u8> {
    text.split(|byte| *byte == QUOTE).step_by(2).flatten().copied()
}

/// Tries each separator that the header has, from the most frequent on.
fn choose_dialect(
    body: Window<'_>,
    declared: Option<u8>,
    is_tsv: bool,
    has_bare_returns: bool,
) -> Result<Option<Found>, Fault> {
    let header = Vec::from_iter(unquoted(body.text).take_while(|byte| *byte != b'\n'));
    let count = |separator: &u8| header.iter().filter(|byte| *byte == separator).count();
    let present = SEPARATORS.into_iter().filter(|it| count(it) > 0).sorted_by_key(|it| std::cmp::Reverse(count(it)));
    let separators = match declared {
        Some(separator) => vec![separator],
        None if is_tsv && (present.len() == 0 || count(&b'\t') > 0) => vec![b'\t'],
        None if present.len() == 0 => {
            refuse_title(body.text)?;
            vec![b',']
        }
        None => present.collect(),
    };
    let attempt = |separator: u8| {
        let first_line = body.text.split(|byte| *byte == b'\n').next().unwrap_or_default().trim_ascii_end();
        let spaced = first_line.windows(2).filter(|pair| *pair == [separator, b' ']).count();
        let is_spaced = count(&separator) > 0
            && spaced >= count(&separator)
            && unquoted(first_line).tuple_windows().all(|(a, b)| a != separator || b == b' ');
        let dialect =
            CsvDialect { separator, has_quotes: true, is_spaced, has_bare_returns, header_bytes: 0, empty_fields: 0 };
        let bare = CsvDialect { has_quotes: false, ..dialect };
        let is_bare =
            whole_records(body, &Syntax::Csv(dialect)).is_err() && whole_records(body, &Syntax::Csv(bare)).is_ok();
        read(body, if is_bare { bare } else { dialect })
    };
    let mut outcomes = separators.iter().map(|separator| (*separator, attempt(*separator))).collect_vec();
    let fitting = outcomes.iter().positions(|(_, outcome)| outcome.is_ok()).collect_vec();
    if let [first, second, ..] = fitting[..]
        && count(&outcomes[first].0) == count(&outcomes[second].0)
    {
        let [first, second] = [first, second].map(|position| char::from(outcomes[position].0));
        let remedy = "put the names in quotes, or add a first line such as sep=;";
        return Err(Fault::new(0, format!("both {first:?} and {second:?} may be the separator; {remedy}")));
    }
    outcomes.swap_remove(fitting.first().map_or(0, |first| *first)).1
}

/// A first line without a separator is the name of the only column, unless the other lines have one.
fn refuse_title(text: &[u8]) -> Result<(), Fault> {
    let plain = Vec::from_iter(unquoted(text));
    let lines = plain.split(|byte| *byte == b'\n').skip(1).filter(|line| !line.trim_ascii().is_empty());
    let is_common =
        |separator: &u8| 2 * lines.clone().filter(|line| line.contains(separator)).count() > lines.clone().count();
    match SEPARATORS.iter().find(|separator| is_common(separator)) {
        Some(separator) => {
            let separator = char::from(*separator);
            Err(Fault::new(
                0,
                format!("it has no {separator:?}, which separates the fields of later lines; {TITLE_REMEDY}"),
            ))
        }
        None => Ok(()),
    }
}

/// A row that is looked at again once all others are known.
struct Kept {
    at: usize,
    cells: Vec<String>,
}

impl Kept {
    fn of(at: usize, row: &Row<'_>) -> Self {
        Self { at, cells: (0..row.width()).map(|it| row.get(it).unwrap_or_default().trim_ascii().to_owned()).collect() }
    }
}

fn read(body: Window<'_>, mut dialect: CsvDialect) -> Result<Option<Found>, Fault> {
    let text = whole_records(body, &Syntax::Csv(dialect))?;
    // The header, the first row, and the latest. The rows between those are in `others`.
    let (mut kept, mut others, mut rows) = (Vec::<Kept>::new(), Vec::new(), 0);
    let (mut first_cells, mut zeros) = (Vec::<FirstCell>::new(), Vec::<TrailingZeros>::new());
    let (candidates, has_semicolons) = (candidates(), dialect.separator == b';');
    let observe = |columns: &mut [Observed], row: &Kept| {
        for (column, cell) in columns.iter_mut().zip(&row.cells).filter(|(_, cell)| !cell.is_empty()) {
            column.merge(&Observed::Scalars(Scalars::of_csv(cell, column.possible(), &candidates, has_semicolons)));
        }
    };
    for_each_row(text, &dialect, |at, row| {
        match kept.first() {
            None if row.width() > MOST_COLUMNS => return Err(format!("it has more than {MOST_COLUMNS} fields")),
            None => others.resize(row.width(), Observed::Nothing),
            Some(header) if row.width() > header.cells.len() && rows < 5 => {
                check_row(row, &header.cells).map_err(|cause| format!("{cause}; {TITLE_REMEDY}"))?;
            }
            Some(header) => check_row(row, &header.cells)?,
        }
        rows += usize::from(!kept.is_empty());
        kept.drain(kept.len().min(2)..).for_each(|between| observe(&mut others, &between));
        let row = Kept::of(at, row);
        if kept.is_empty() {
            first_cells.extend(row.cells.iter().map(|cell| FirstCell::new(cell)));
            zeros.resize_with(row.cells.len(), TrailingZeros::default);
        } else {
            let values = first_cells.iter_mut().zip(&row.cells).filter(|(_, cell)| !is_missing(cell));
            values.for_each(|(first, cell)| first.compare(cell));
            zeros.iter_mut().zip(&row.cells).for_each(|(zeros, cell)| zeros.observe(cell));
        }
        kept.push(row);
        Ok(())
    })?;
    if rows == 0 && !body.is_last {
        return Ok(None);
    }
    let Some((header, data)) = kept.split_first() else {
        let syntax = Syntax::Csv(CsvDialect { header_bytes: text.len() as u64, ..dialect });
        return Ok(Some(Found { syntax, columns: IndexMap::new(), rows, text_bytes: 0 }));
    };
    if let [first, last] = data {
        observe(&mut others, last);
        refuse_second_header(first, &others, rows)?;
    }
    data.first().into_iter().for_each(|first| observe(&mut others, first));
    refuse_values(header, &others, &first_cells)?;
    for (column, zeros) in others.iter_mut().zip(zeros) {
        if zeros.tell_values_apart && column.data_type().is_floating() {
            *column = Observed::text();
        }
    }
    let columns = name_columns(header, others)?;
    dialect.empty_fields = header.cells.len() - columns.len();
    dialect.header_bytes = data.first().map_or(text.len(), |first| first.at) as u64;
    Ok(Some(Found { syntax: Syntax::Csv(dialect), columns, rows, text_bytes: text.len() }))
}

fn is_missing(cell: &str) -> bool {
    cell.is_empty() || MISSING.iter().any(|word| word.eq_ignore_ascii_case(cell))
}

/// `None` if the cell is empty, or a word for that.
fn fit(cell: &str, column: &Observed) -> Option<bool> {
    (!is_missing(cell)).then(|| Scalars::of_csv(cell, column.possible(), &candidates(), false).fits != 0)
}

/// For each column that has a type, whether the row's cell is of it.
fn fits<'a>(row: &'a Kept, columns: &'a [Observed]) -> impl Iterator<Item = Option<bool>> + Clone {
    let typed = row.cells.iter().zip(columns).filter(|(_, column)| !column.data_type().is_string());
    typed.map(|(cell, column)| fit(cell, column))
}

/// A row of units, or of the real names below a row of headings, has words wherever the other rows have numbers or dates.
fn refuse_second_header(first: &Kept, others: &[Observed], rows: usize) -> Result<(), Fault> {
    let begins_like_a_number =
        |cell: &String| cell.trim_start_matches(['+', '-', '.']).starts_with(|it: char| it.is_ascii_digit());
    let (cells, has_digits) = (fits(first, others), first.cells.iter().any(begins_like_a_number));
    let (typed, misfits) = (cells.clone().count(), cells.clone().filter(|fits| *fits == Some(false)).count());
    // One word among numbers, in a row that is otherwise filled, is more likely a code. Above a lone column, nothing else
    // would tell of a title.
    let is_filled = first.cells.len() > 1 && !first.cells.iter().any(String::is_empty);
    let stands_out = misfits > 1 || (misfits == 1 && (typed > 1 || !is_filled));
    match rows > 2 && stands_out && !has_digits && cells.flatten().all(|fits| !fits) {
        true => Err(Fault::new(
            first.at,
            "it looks like a second header, or a row of units; keep one line of names, with no title above it",
        )),
        false => Ok(()),
    }
}

/// Fails if more columns speak for a first line of values than for one of names. Its row would be lost.
fn refuse_values(header: &Kept, observed: &[Observed], first_cells: &[FirstCell]) -> Result<(), Fault> {
    if matches!(first_cells, [only] if only.is_repeated_name()) {
        return Err(Fault::new(header.at, "a later line repeats it, as if files had been joined; remove that one"));
    }
    let verdicts = izip!(&header.cells, observed, first_cells).filter_map(|(cell, column, first)| {
        Some((cell, if column.data_type().is_string() { first.is_value() } else { fit(cell, column) }?))
    });
    let (values, names): (Vec<_>, Vec<_>) = verdicts.partition(|(_, is_value)| *is_value);
    // A value that is rare among categories is no name for that, so they do not outvote numbers and dates.
    let typed = fits(header, observed).flatten().collect_vec();
    let has_typed_values = 2 * typed.iter().filter(|fits| **fits).count() > typed.len();
    match (has_typed_values || values.len() > names.len()) && !are_years(values.iter().map(|it| it.0)) {
        true => Err(Fault::new(header.at, "it looks like a row of values; add a first line with the columns' names")),
        false => Ok(()),
    }
}

/// Drops the last columns if they have neither a name nor a value.
fn name_columns(header: &Kept, observed: Vec<Observed>) -> Result<IndexMap<String, Observed>, Fault> {
    let fault = |cause: String| Err(Fault::new(header.at, cause));
    let mut columns = header.cells.iter().cloned().zip(observed).collect_vec();
    while columns.pop_if(|(name, values)| name.is_empty() && matches!(values, Observed::Nothing)).is_some() {}
    for (position, (name, values)) in columns.iter_mut().enumerate().filter(|(_, (name, _))| name.is_empty()) {
        // pandas and R give their index no name.
        if position > 0 && !matches!(values, Observed::Nothing) {
            return fault(format!(
                "its field {} is empty, but names a column that has values; {TITLE_REMEDY}",
                position + 1
            ));
        }
        *name = format!("_col{position}");
    }
    match columns.iter().map(|(name, _)| name).duplicates_by(|name| name.to_lowercase()).next() {
        Some(name) => fault(format!("the header has two columns named {name}")),
        None => Ok(columns.into_iter().collect()),
    }
}

/// Whether they are years that follow each other, which name the columns of a pivot table.
fn are_years<'a>(names: impl Iterator<Item = &'a String>) -> bool {
    let years: Option<Vec<u16>> = names.map(|name| name.parse().ok().filter(|it| (1900..2200).contains(it))).collect();
    years.is_some_and(|years| years.len() > 1 && years.iter().tuple_windows().all(|(a, b)| a.abs_diff(*b) == 1))
}
