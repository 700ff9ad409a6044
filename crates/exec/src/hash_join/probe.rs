//! Streams one side of a join past the table of the other.
//!
//! It copies no value. Each column of its output is coded, by row numbers of the table or of the probing batch.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, UInt32Array, new_null_array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{JoinType, Result};
use datafusion::execution::TaskContext;
use holdfast_columns::{Coded, PerDictionary, Selection, bits_where, encoded_batch, plain, to_bits};
use holdfast_interrupt::processor::PREFETCH_ROWS;
use holdfast_plan::template::Expr;
use holdfast_protocol::Optimization;

use super::keys::{are_equal, key_columns};
use super::table::{END, Link, Table};
use super::unmatched::Unmatched;
use crate::batches::set_rows;
use crate::encoded::Expressions;

/// How many pairs are made at a time. One row may match millions.
const BATCH_PAIRS: usize = 8192;
/// The factor by which `Prober::pairs_per_row` grows from one pass over a batch to the next.
const PASS_GROWTH: usize = 8;
/// The keys of a larger dictionary are looked up row by row, so that its links need no reservation.
const MOST_LINKED_VALUES: usize = 1 << 17;

#[derive(Clone, Copy, Debug)]
pub enum Origin {
    Table(usize),
    Probe(usize),
    /// Whether the row has a match.
    Mark,
}

/// Columns drawn from both sides.
#[derive(Debug)]
pub struct Columns {
    pub schema: SchemaRef,
    pub origins: Vec<Origin>,
}

/// A join, as seen with the table on its left.
#[derive(Debug)]
pub struct Spec {
    pub join_type: JoinType,
    pub probe_keys: Vec<usize>,
    /// What a pair must satisfy besides having equal keys.
    pub condition: Option<(Expr, Columns)>,
    pub output: Columns,
}

impl Spec {
    fn gives_pairs(&self) -> bool {
        matches!(self.join_type, JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full)
    }

    /// Whether it asks only if each probing row has a match.
    fn tests_probe_rows(&self) -> bool {
        matches!(self.join_type, JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark)
    }
}

/// Which rows of one side come out by themselves, once it is known whether they have a match.
#[derive(Clone, Copy, PartialEq)]
enum Alone {
    None,
    Matched,
    Unmatched,
    All,
}

impl Alone {
    fn of_left(join_type: JoinType) -> Self {
        match join_type {
            JoinType::LeftSemi => Self::Matched,
            JoinType::Left | JoinType::Full | JoinType::LeftAnti => Self::Unmatched,
            JoinType::LeftMark => Self::All,
            _ => Self::None,
        }
    }

    /// A byte for each row, which becomes 1 once it has a match.
    fn flags(self, rows: usize) -> Vec<u8> {
        vec![0; if self == Self::None { 0 } else { rows }]
    }

    /// The rows from `start` on that come out, and their marks.
    fn pick(self, matched: &[u8], start: usize) -> (UInt32Array, BooleanArray) {
        let marks = BooleanBuffer::new(Vec::from_iter(to_bits(matched)).into(), 0, matched.len());
        let rows = match self {
            Self::All => Vec::from_iter(0..matched.len() as u32),
            Self::Matched => set_rows(&marks),
            Self::Unmatched | Self::None => set_rows(&!&marks),
        };
        (Vec::from_iter(rows.into_iter().map(|row| row + start as u32)).into(), BooleanArray::new(marks, None))
    }
}

/// Rows by number, side by side. A side that is absent is NULL.
struct Picked {
    table: Option<UInt32Array>,
    probe: Option<UInt32Array>,
    marks: Option<BooleanArray>,
}

pub struct Prober {
    spec: Arc<Spec>,
    table: Arc<Table>,
    /// Empty unless the join's type needs it, as is `probe_matched`.
    table_matched: Vec<u8>,
    table_rows_finished: usize,
    batch: Option<RecordBatch>,
    /// The batch's key columns, if pairs have to be compared.
    keys: Vec<ArrayRef>,
    /// For coded keys, the first row of the table that may match each value.
    links_of_values: PerDictionary<Vec<Link>>,
    condition: Option<Expressions>,
    probe_matched: Vec<u8>,
    /// The rows of the batch that may have a match, and for each of those the next row of the table to pair it with.
    rows: Vec<u32>,
    links: Vec<Link>,
    /// How many pairs a row of the batch may have in this pass over it. If one match is enough, the first pass tries one
    /// pair, and later passes more for the rows that still have no match. Otherwise there is only one pass.
    pairs_per_row: usize,
    unmatched: Unmatched,
    /// So many of `rows` have no more pairs in this pass.
    done: usize,
}

impl Prober {
    pub fn new(spec: Arc<Spec>, table: Arc<Table>, context: &TaskContext) -> Self {
        let condition = spec.condition.as_ref();
        let condition =
            condition.map(|(it, columns)| Expressions::new(vec![it.clone()], columns.schema.clone(), context));
        let table_matched = Alone::of_left(spec.join_type).flags(table.rows.value.num_rows());
        Self {
            spec,
            table,
            table_matched,
            table_rows_finished: 0,
            batch: None,
            keys: vec![],
            links_of_values: PerDictionary::default(),
            condition,
            probe_matched: vec![],
            rows: vec![],
            links: vec![],
            pairs_per_row: 0,
            unmatched: Unmatched::default(),
            done: 0,
        }
    }

    pub fn has_batch(&self) -> bool {
        self.batch.is_some()
    }

    pub fn start(&mut self, batch: RecordBatch) -> Result<()> {
        let keys = || self.spec.probe_keys.iter().map(|key| batch.column(*key));
        let links = Self::find_by_code(&self.table, &mut self.links_of_values, Coded::together(keys()))?;
        if links.is_none() || !self.table.is_exact() {
            self.keys = key_columns(keys())?;
        }
        let links = links.map_or_else(|| self.table.find(&self.keys, batch.num_rows()), Ok)?;
        self.rows = set_rows(&bits_where(&links, |link| link != END));
        let are_all_linked = self.rows.len() == links.len();
        self.links = if are_all_linked { links } else { self.rows.iter().map(|row| links[*row as usize]).collect() };
        self.probe_matched = Alone::of_left(self.spec.join_type.swap()).flags(batch.num_rows());
        (self.done, self.batch) = (0, Some(batch));
        self.pairs_per_row = if self.spec.tests_probe_rows() { 1 } else { BATCH_PAIRS };
        Ok(())
    }

    /// Looks each value of the keys' dictionaries up once, if they have such and that pays.
    fn find_by_code(
        table: &Table,
        links: &mut PerDictionary<Vec<Link>>,
        keys: Option<Vec<Coded>>,
    ) -> Result<Option<Vec<Link>>> {
        let Some(keys) = keys.filter(|keys| keys[0].values.len() <= MOST_LINKED_VALUES) else { return Ok(None) };
        let links = match links.entry_if_it_pays(&keys).filter(|_| Optimization::DictionaryProbe.fires()) {
            None => return Ok(None),
            Some(Some(links)) => links,
            Some(empty) => {
                empty.insert(table.find(&key_columns(keys.iter().map(|it| it.values))?, keys[0].values.len())?)
            }
        };
        let links = &links[..];
        Ok(Some(keys[0].codes.iter().map(|code| links[*code as usize]).collect()))
    }

    /// Does a bounded amount of work on the batch.
    pub fn step(&mut self) -> Result<Option<RecordBatch>> {
        if self.done == self.links.len() {
            let (rows, marks) = Alone::of_left(self.spec.join_type.swap()).pick(&self.probe_matched, 0);
            let alone = self.output(&Picked { table: None, probe: Some(rows), marks: Some(marks) });
            self.batch = None;
            self.keys.clear();
            return alone;
        }
        let pairs = self.candidates();
        let (table, probe) = self.confirm(pairs)?;
        for (flags, rows) in [(&mut self.table_matched, &table), (&mut self.probe_matched, &probe)] {
            if !flags.is_empty() {
                rows.values().iter().for_each(|row| flags[*row as usize] = 1);
            }
        }
        if !self.spec.gives_pairs() {
            return Ok(None);
        }
        self.output(&Picked { table: Some(table), probe: Some(probe), marks: None })
    }

    /// After the last batch, gives the table's rows that come out by themselves, until there are none.
    pub fn finish(&mut self) -> Result<Option<RecordBatch>> {
        while self.table_rows_finished < self.table_matched.len() {
            let start = self.table_rows_finished;
            self.table_rows_finished = (start + BATCH_PAIRS).min(self.table_matched.len());
            let matched = &self.table_matched[start..self.table_rows_finished];
            let (rows, marks) = Alone::of_left(self.spec.join_type).pick(matched, start);
            if let Some(batch) = self.output(&Picked { table: Some(rows), probe: None, marks: Some(marks) })? {
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }

    /// The next pairs with equal codes.
    fn candidates(&mut self) -> (Vec<u32>, Vec<u32>) {
        let certain = self.table.is_exact() && self.spec.condition.is_none();
        if self.table.is_unique() || (certain && self.spec.tests_probe_rows()) {
            self.done = self.links.len();
            return (self.links.iter().map(|link| link - 1).collect(), std::mem::take(&mut self.rows));
        }
        if self.spec.tests_probe_rows() {
            return self.candidates_of_unmatched_rows();
        }
        let tests_table_rows = !self.spec.gives_pairs();
        let (mut table, mut probe) = (Vec::with_capacity(BATCH_PAIRS), Vec::with_capacity(BATCH_PAIRS));
        while self.done < self.links.len() && table.len() < BATCH_PAIRS {
            if let Some(ahead) = self.links.get(self.done + PREFETCH_ROWS) {
                self.table.prefetch_after(*ahead);
            }
            let mut link = self.links[self.done];
            while link != END && table.len() < BATCH_PAIRS {
                if tests_table_rows && self.table_matched[link as usize - 1] == 1 {
                    // If every pair matches, an earlier row with this key has been through the whole chain.
                    link =
                        if certain { END } else { self.unmatched.first_from(link, &self.table, &self.table_matched) };
                    continue;
                }
                table.push(link - 1);
                probe.push(self.rows[self.done]);
                link = self.table.after(link);
            }
            self.links[self.done] = link;
            self.done += usize::from(link == END);
        }
        (table, probe)
    }

    /// The next few pairs of each row of the batch that has no match yet.
    fn candidates_of_unmatched_rows(&mut self) -> (Vec<u32>, Vec<u32>) {
        let (mut table, mut probe) = (Vec::with_capacity(BATCH_PAIRS), Vec::with_capacity(BATCH_PAIRS));
        while self.done < self.links.len() && table.len() + self.pairs_per_row <= BATCH_PAIRS {
            let is_matched = self.probe_matched[self.rows[self.done] as usize] == 1;
            let mut link = if is_matched { END } else { self.links[self.done] };
            let limit = table.len() + self.pairs_per_row;
            while link != END && table.len() < limit {
                table.push(link - 1);
                probe.push(self.rows[self.done]);
                link = self.table.after(link);
            }
            self.links[self.done] = link;
            self.done += 1;
        }
        if self.done == self.links.len()
            && let Some(unfinished) = self.links.iter().position(|link| *link != END)
        {
            (self.done, self.pairs_per_row) = (unfinished, (self.pairs_per_row * PASS_GROWTH).min(BATCH_PAIRS));
        }
        (table, probe)
    }

    /// Keeps the pairs that really match. The condition sees only those whose keys are equal.
    fn confirm(&mut self, (table, probe): (Vec<u32>, Vec<u32>)) -> Result<(UInt32Array, UInt32Array)> {
        let (mut table, mut probe) = (UInt32Array::from(table), UInt32Array::from(probe));
        if !self.table.is_exact() {
            for (keys, probe_keys) in self.table.keys.iter().zip(&self.keys) {
                let equal = are_equal(&take(keys, &table, None)?, &take(probe_keys, &probe, None)?)?;
                (table, probe) = (keep(table, &equal), keep(probe, &equal));
            }
        }
        if let (Some((_, columns)), false) = (&self.spec.condition, table.is_empty()) {
            let picked = Picked { table: Some(table.clone()), probe: Some(probe.clone()), marks: None };
            let pairs = self.gather(columns, &picked)?;
            let holds = plain(&self.condition.as_mut().expect("the join has one").over(&pairs)?.of(0)?)?;
            (table, probe) = (keep(table, holds.as_boolean()), keep(probe, holds.as_boolean()));
        }
        Ok((table, probe))
    }

    fn output(&self, picked: &Picked) -> Result<Option<RecordBatch>> {
        (picked.len() > 0).then(|| self.gather(&self.spec.output, picked)).transpose()
    }

    fn gather(&self, columns: &Columns, picked: &Picked) -> Result<RecordBatch> {
        let is_whole = |rows: &&UInt32Array| {
            self.batch.as_ref().is_some_and(|batch| batch.num_rows() == rows.len())
                && rows.values().iter().zip(0..).fold(true, |all, (row, n)| all & (*row == n))
        };
        let whole_batch = picked.probe.as_ref().filter(is_whole).is_some();
        let selection = |rows: &UInt32Array| Selection::new(rows.values().clone());
        let (mut table, mut probe) = (picked.table.as_ref().map(selection), picked.probe.as_ref().map(selection));
        let column = |(index, origin): (usize, &Origin)| match (*origin, &mut table, &mut probe, &self.batch) {
            (Origin::Table(column), Some(rows), ..) => rows.of(self.table.rows.value.column(column)),
            (Origin::Probe(column), .., Some(batch)) if whole_batch => Arc::clone(batch.column(column)),
            (Origin::Probe(column), _, Some(rows), Some(batch)) => rows.of(batch.column(column)),
            (Origin::Mark, ..) if let Some(marks) = &picked.marks => Arc::new(marks.clone()),
            _ => new_null_array(columns.schema.field(index).data_type(), picked.len()),
        };
        Ok(encoded_batch(columns.origins.iter().enumerate().map(column).collect(), picked.len())?)
    }
}

impl Picked {
    fn len(&self) -> usize {
        self.table.as_ref().or(self.probe.as_ref()).map_or(0, Array::len)
    }
}

fn keep(rows: UInt32Array, wanted: &BooleanArray) -> UInt32Array {
    if wanted.true_count() == rows.len() {
        return rows;
    }
    let wanted = wanted.nulls().map_or_else(|| wanted.values().clone(), |nulls| wanted.values() & nulls.inner());
    let rows = rows.values();
    Vec::from_iter(set_rows(&wanted).into_iter().map(|pair| rows[pair as usize])).into()
}
