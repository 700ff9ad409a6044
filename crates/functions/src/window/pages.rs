//! The rows that frames range over: one page in memory, or many that come from the disk when they are asked for.
//!
//! Every question is asked for many rows at once, and answered page by page, so that each is read once for all of them.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, UInt64Array, make_comparator};
use arrow::compute::{SortOptions, concat, interleave, take};
use datafusion::common::Result;
use itertools::Itertools;

/// A frame has a start, a current row and an end, and each may be about to enter its next page.
const PAGES_IN_USE: usize = 6;

/// Keeps pages, which it numbers from zero.
pub trait PageStore: Send {
    fn put(&mut self, columns: Vec<ArrayRef>) -> Result<()>;

    fn get(&mut self, page: usize) -> Result<Vec<ArrayRef>>;

    /// The same values, which no longer hold on to much more of their page than themselves.
    fn detached(&self, values: ArrayRef) -> Result<ArrayRef>;
}

pub struct Pages {
    /// Absent if there is only one.
    store: Option<Box<dyn PageStore>>,
    /// The first row of each, and the number of all rows.
    starts: Vec<usize>,
    /// For each of the first columns, which are sorted, the last value of each page.
    last_values: Vec<Vec<ArrayRef>>,
    recent: Recent<Vec<ArrayRef>>,
}

impl Pages {
    pub fn new(store: Option<Box<dyn PageStore>>, sorted_columns: usize) -> Self {
        Self { store, starts: vec![0], last_values: vec![Vec::new(); sorted_columns], recent: Recent::default() }
    }

    pub fn push(&mut self, columns: Vec<ArrayRef>) -> Result<()> {
        self.starts.push(self.rows() + columns[0].len());
        let Some(store) = &mut self.store else { return self.recent.get(0, || Ok(columns)).map(drop) };
        for (values, column) in self.last_values.iter_mut().zip(&columns) {
            values.push(last_value(column)?);
        }
        store.put(columns)
    }

    pub fn count(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn rows(&self) -> usize {
        self.starts[self.count()]
    }

    pub fn rows_of(&self, page: usize) -> Range<usize> {
        self.starts[page]..self.starts[page + 1]
    }

    pub fn page_of(&self, row: usize) -> usize {
        self.starts.partition_point(|start| *start <= row) - 1
    }

    pub fn columns(&mut self, page: usize) -> Result<Vec<ArrayRef>> {
        self.recent.get(page, || self.store.as_mut().expect("a lone page stays").get(page)).cloned()
    }

    pub fn bytes(&self) -> usize {
        self.recent.values().chain(&self.last_values).flatten().map(Array::get_array_memory_size).sum()
    }

    /// Drops the cached pages, if there is a store to read them from again.
    pub fn evict(&mut self) {
        if self.store.is_some() {
            self.recent = Recent::default();
        }
    }

    /// NULL where there is no row.
    pub fn take(&mut self, column: usize, rows: impl Iterator<Item = Option<usize>>) -> Result<ArrayRef> {
        let mut page = 0;
        let place = |row: Option<usize>| {
            page = row.filter(|row| !self.rows_of(page).contains(row)).map_or(page, |row| self.page_of(row));
            (page, row.map(|row| (row - self.starts[page]) as u64))
        };
        let places = rows.map(place).collect_vec();
        let is_scattered = places.iter().map(|(page, _)| page).dedup().unique().nth(PAGES_IN_USE).is_some();
        let values = |page, rows| {
            let values = take(&self.columns(page)?[column], &UInt64Array::from(rows), None)?;
            Ok(vec![match &self.store {
                Some(store) if is_scattered => store.detached(values)?,
                _ => values,
            }])
        };
        Ok(by_page(places, values)?.remove(0))
    }

    /// For each of `targets`, the first row of its range in `within` whose value compares with it as `beyond`, or
    /// above. The end of the range, if none does.
    pub fn search(
        &mut self,
        (column, order): (usize, SortOptions),
        targets: &dyn Array,
        beyond: Ordering,
        within: &[Range<usize>],
    ) -> Result<Vec<usize>> {
        let (mut found, mut page) = (vec![0; within.len()], 0);
        let mut places = Vec::from_iter((0..within.len()).map(|target| (0, target)));
        if self.count() > 1 {
            let parts = &mut self.last_values[column];
            *parts = vec![concat(&parts.iter().map(AsRef::as_ref).collect_vec())?];
            let compare = make_comparator(&parts[0], targets, order)?;
            for (its_page, target) in &mut places {
                page = partition_point(0..self.count() - 1, page, |page| compare(page, *target) < beyond);
                *its_page = page;
            }
            places.sort_unstable();
        }
        for places in places.chunk_by(|a, b| a.0 == b.0) {
            let (rows, mut row) = (self.rows_of(places[0].0), 0);
            let compare = make_comparator(&self.columns(places[0].0)?[column], targets, order)?;
            for &(_, target) in places {
                let range = within[target].start.max(rows.start)..within[target].end.min(rows.end);
                row = partition_point(range, row, |row| compare(row - rows.start, target) < beyond);
                found[target] = row;
            }
        }
        Ok(found)
    }
}

/// A copy, which does not hold on to the other values.
pub fn last_value(column: &ArrayRef) -> Result<ArrayRef> {
    let value = take(column, &UInt64Array::from(vec![column.len() as u64 - 1]), None)?;
    Ok(match value.as_string_view_opt() {
        Some(text) => Arc::new(text.gc()),
        None => value,
    })
}

/// Asks each page all of its questions at once, and gives the columns of the answers in the order of the questions.
pub fn by_page<T>(
    questions: Vec<(usize, T)>,
    mut answer: impl FnMut(usize, Vec<T>) -> Result<Vec<ArrayRef>>,
) -> Result<Vec<ArrayRef>> {
    let (mut places, mut answers) = (vec![(0, 0); questions.len()], Vec::new());
    let sorted = questions.into_iter().enumerate().sorted_by_key(|(_, (page, _))| *page);
    for (page, questions) in &sorted.chunk_by(|(_, (page, _))| *page) {
        holdfast_interrupt::check();
        let place = |(place, (number, (_, question))): (usize, (usize, (usize, T)))| {
            places[number] = (answers.len(), place);
            question
        };
        let questions = questions.enumerate().map(place).collect();
        answers.push(answer(page, questions)?);
    }
    if answers.len() <= 1 {
        return Ok(answers.pop().unwrap_or_default());
    }
    let column = |index: usize| interleave(&answers.iter().map(|answer| answer[index].as_ref()).collect_vec(), &places);
    Ok((0..answers[0].len()).map(column).try_collect()?)
}

/// The first of `range` that is not `is_before`. It is quick if that lies at `guess`, or a little after.
fn partition_point(range: Range<usize>, guess: usize, is_before: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = (range.start, range.end);
    if low < guess && guess <= high && is_before(guess - 1) {
        low = guess;
    }
    let mut step = 1;
    while low < high {
        let probe = (low + step - 1).min(low.midpoint(high));
        if is_before(probe) {
            low = probe + 1
        } else {
            high = probe
        }
        step = (2 * step).min(high - low + 1);
    }
    low
}

/// What has been made of the pages that were last used, the latest last.
pub struct Recent<T>(Vec<(usize, T)>);

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Recent<T> {
    pub fn get(&mut self, page: usize, make: impl FnOnce() -> Result<T>) -> Result<&mut T> {
        let known = self.0.iter().position(|(own, _)| *own == page).map(|place| self.0.remove(place).1);
        if self.0.len() == PAGES_IN_USE {
            self.0.remove(0);
        }
        Ok(&mut self.0.push_mut((page, known.map_or_else(make, Ok)?)).1)
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|(_, value)| value)
    }
}
