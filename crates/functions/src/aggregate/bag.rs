//! All the rows of a group, for the aggregates that cannot do with less, and for `DISTINCT` and `ORDER BY`.

use std::collections::HashSet;

use arrow::array::ArrayRef;
use arrow::compute::SortOptions;
use datafusion::common::Result;
use holdfast_interrupt::processor::{prefetch, prefetch_text};
use serde::{Deserialize, Serialize};

use super::function::Setup;
use super::state::State;
use super::values::{Encoded, decode, type_of};
use crate::ops;

/// A bag smaller than this is not worth searching for repeats before the end.
const SMALL_BYTES: usize = 256;
const PREFETCH_BAGS: usize = 8;

/// One allocation for each group: the parts of its rows, each after its length.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bag {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    is_distinct: bool,
    /// Repeats are dropped whenever the bag has doubled.
    #[serde(skip)]
    distinct_bytes: usize,
}

#[derive(Clone, Copy)]
struct Row<'a> {
    order: &'a [u8],
    /// Empty where equal values have the same bytes.
    key: &'a [u8],
    values: &'a [u8],
}

pub struct Rows {
    order: Option<Encoded>,
    keys: Option<Encoded>,
    values: Encoded,
    is_distinct: bool,
}

impl State for Bag {
    type Batch = Rows;

    const IS_SMALL: bool = false;

    fn read(columns: &[ArrayRef], setup: &Setup) -> Result<Rows> {
        let (arguments, order) = columns.split_at(setup.arguments.len());
        let has_keys = || setup.arguments.iter().flat_map(type_of).any(|ty| ops::has_key(&ty));
        let keys = || Encoded::keys(arguments, std::iter::repeat(SortOptions::default()));
        Ok(Rows {
            order: (!setup.order.is_empty()).then(|| Encoded::new(order, setup.order.iter().copied())).transpose()?,
            keys: (setup.is_distinct && has_keys()).then(keys).transpose()?,
            values: Encoded::values(arguments)?,
            is_distinct: setup.is_distinct,
        })
    }

    fn add(&mut self, rows: &Rows, row: usize) -> Result<()> {
        let [order, key] = [&rows.order, &rows.keys].map(|part| part.as_ref().map_or(&[][..], |part| part.at(row)));
        push(&mut self.bytes, Row { order, key, values: rows.values.at(row) });
        self.is_distinct = rows.is_distinct;
        self.tidy();
        Ok(())
    }

    fn prefetch(&self, _: &Rows, _: usize) {
        prefetch(&self.bytes, self.bytes.len());
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        self.bytes.extend_from_slice(&later.bytes);
        self.is_distinct |= later.is_distinct;
        self.tidy();
        Ok(())
    }

    fn heap_bytes(&self) -> usize {
        self.bytes.capacity()
    }
}

impl Bag {
    fn tidy(&mut self) {
        if self.is_distinct && self.bytes.len() > SMALL_BYTES.max(2 * self.distinct_bytes) {
            let (mut rows, mut bytes) = (Vec::new(), Vec::with_capacity(self.bytes.len()));
            self.list_rows(&mut rows);
            rows.into_iter().for_each(|row| push(&mut bytes, row));
            (self.distinct_bytes, self.bytes) = (bytes.len(), bytes);
        }
    }

    fn list_rows<'a>(&'a self, rows: &mut Vec<Row<'a>>) {
        let (mut rest, mut seen) = (&self.bytes[..], HashSet::with_hasher(foldhash::fast::RandomState::default()));
        while !rest.is_empty() {
            let row = Row { order: next_part(&mut rest), key: next_part(&mut rest), values: next_part(&mut rest) };
            if !self.is_distinct || seen.insert(if row.key.is_empty() { row.values } else { row.key }) {
                rows.push(row);
            }
        }
    }
}

/// A length has seven bits a byte, the lowest first, and the high bit set in all but the last.
fn push(bytes: &mut Vec<u8>, row: Row) {
    // Growing by the few bytes of each part would move a small bag several times for one row.
    bytes.reserve(row.order.len() + row.key.len() + row.values.len() + 3);
    for part in [row.order, row.key, row.values] {
        let mut length = part.len();
        while length >= 0x80 {
            bytes.push(length as u8 | 0x80);
            length >>= 7;
        }
        bytes.push(length as u8);
        bytes.extend_from_slice(part);
    }
}

fn next_part<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    let digits = 1 + bytes.iter().take_while(|byte| **byte >= 0x80).count();
    let length = bytes[..digits].iter().rev().fold(0, |length, byte| length << 7 | usize::from(byte & 0x7f));
    let (part, rest) = bytes[digits..].split_at(length);
    *bytes = rest;
    part
}

/// The arguments of all the groups' rows, one group after another.
pub struct Unpacked {
    pub columns: Vec<ArrayRef>,
    pub lengths: Vec<usize>,
}

impl Unpacked {
    pub fn of(bags: &[Bag], setup: &Setup) -> Result<Self> {
        // Arrow goes over the rows twice for each column. In their bags, each would miss the cache every time.
        let (mut rows, mut lengths, mut values, mut ends) = (vec![], Vec::with_capacity(bags.len()), vec![], vec![0]);
        for (number, bag) in bags.iter().enumerate() {
            bags.get(number + PREFETCH_BAGS).inspect(|ahead| prefetch_text(&ahead.bytes));
            bag.list_rows(&mut rows);
            if !setup.order.is_empty() {
                // Stable, so that lists which are sorted by the same keys stay parallel where those tie.
                rows.sort_by_key(|row| row.order);
            }
            lengths.push(rows.len());
            for row in rows.drain(..) {
                values.extend_from_slice(row.values);
                ends.push(values.len());
            }
        }
        Ok(Self { columns: decode(&setup.arguments, ends.windows(2).map(|it| &values[it[0]..it[1]]))?, lengths })
    }

    /// The rows of each group.
    pub fn spans(&self) -> impl Iterator<Item = std::ops::Range<usize>> {
        self.lengths.iter().scan(0, |end, length| {
            *end += length;
            Some(*end - length..*end)
        })
    }
}

/// `DISTINCT` and `ORDER BY` for any aggregate: it is given each group's rows once they are all known.
pub fn of_all_rows(bags: &[Bag], setup: &Setup) -> Result<ArrayRef> {
    let rows = Unpacked::of(bags, setup)?;
    let of_rows = rows.lengths.iter().enumerate().flat_map(|(group, length)| std::iter::repeat_n(group, *length));
    let mut groups = setup.for_prepared_rows().groups();
    groups.grow_to(bags.len());
    groups.add(&rows.columns, &of_rows.collect::<Vec<_>>())?;
    groups.results(bags.len())
}
