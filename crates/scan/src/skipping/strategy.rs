//! Decides for each row group whether a look at part of it is likely to save more than the round trip that it costs.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::UInt64Array;
use arrow::compute::concat;
use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::Operator::{Gt, GtEq, Lt, LtEq};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use datafusion::physical_expr::utils::collect_columns;
use holdfast_plan::scan::ScanSpec;
use holdfast_protocol::Optimization;
use holdfast_tables::prune::{Bounds, Pruner};

use super::indexes::page_index_location;
use crate::ScanExec;
use crate::exec::is_dynamic;
use crate::parquet::bloom;
use crate::parquet::row_group::Wanted;

/// What most writers put in a page, unless that is over `PAGE_BYTES`.
const PAGE_ROWS: f64 = 20_000.;
const PAGE_BYTES: f64 = (1 << 20) as f64;
/// A look must be expected to save this share of the row group.
const LEAST_SAVING: f64 = 0.25;
/// A Bloom filter is not read if it is over this share of what it could save, or for more values than this.
const LARGEST_BLOOM_FILTER: f64 = 0.25;
const MOST_BLOOM_VALUES: usize = 100;
/// A column is taken to be sorted where a row group spans at most this share of the table's values.
const SORTED_SPAN: f64 = 0.5;
/// A predicate of unknown effect is given the benefit of the doubt if the other columns are this many times its own.
const WIDE: u64 = 2;

/// The default is to fetch every column whole, at once.
#[derive(Debug, Default, PartialEq)]
pub struct Strategy {
    /// The columns whose Bloom filters are read first.
    pub bloom_filters: Vec<usize>,
    /// Those whose pages' bounds are.
    pub page_bounds: Vec<usize>,
    /// Whether the other columns wait until the predicates have been evaluated.
    pub in_two_phases: bool,
}

pub struct Strategist {
    spec: Arc<ScanSpec>,
    pub pruner: Pruner,
    /// Those that any predicate looks at, in order.
    pub predicate_columns: Vec<usize>,
    pub round_trip_bytes: u64,
    /// A guess at the share of rows that pass the runtime filters.
    known_share: f64,
    has_unknown_predicate: bool,
    /// The ranges that comparisons with constants allow, each with its column.
    ranges: Vec<(usize, RangeInclusive<f64>)>,
    /// What the scan has seen so far, which counts for more than any guess.
    rows_seen: AtomicU64,
    rows_passed: AtomicU64,
}

impl Strategist {
    /// `pruner` has all predicates that do not change.
    pub fn new(exec: &ScanExec, read: &SchemaRef, pruner: Pruner) -> Self {
        let predicates = exec.filters.iter().chain(exec.hints.iter().filter(|hint| is_dynamic(hint)));
        let mut predicate_columns: Vec<_> = predicates.flat_map(collect_columns).map(|it| it.index()).collect();
        predicate_columns.sort_unstable();
        predicate_columns.dedup();
        let own = &exec.filters[..exec.filters.len() - exec.added_filters];
        Self {
            spec: exec.spec.clone(),
            pruner,
            predicate_columns,
            round_trip_bytes: exec.reader.round_trip_bytes,
            known_share: exec.known_share.unwrap_or(1.),
            has_unknown_predicate: exec.known_share.is_none()
                || own.iter().any(|filter| Pruner::new(read, [filter]).is_empty()),
            ranges: exec.filters.iter().filter_map(allowed_range).collect(),
            rows_seen: AtomicU64::new(0),
            rows_passed: AtomicU64::new(0),
        }
    }

    pub fn observe(&self, rows_seen: usize, rows_passed: usize) {
        self.rows_passed.fetch_add(rows_passed as u64, Relaxed);
        self.rows_seen.fetch_add(rows_seen as u64, Relaxed);
    }

    pub fn choose(&self, wanted: &Wanted) -> Strategy {
        let (file, row_group, (_, missing)) = (&wanted.file, &wanted.row_group, wanted.bytes());
        if self.predicate_columns.is_empty() || missing <= self.round_trip_bytes {
            return Strategy::default();
        }
        let early: u64 = self.predicate_columns.iter().map(|column| wanted.missing_bytes(*column)).sum();
        let position = file.footer.row_groups.partition_point(|other| other.index < row_group.index);
        let stored = self.predicate_columns.iter().filter_map(|&column| Some((column, file.field(column)?)));
        let stored: Vec<_> = stored.map(|(column, field)| (column, field, file.bounds(column).of(position))).collect();
        let share = self.observed_share().unwrap_or_else(|| {
            let is_hopeful = self.has_unknown_predicate && missing - early >= WIDE * early;
            let shares = stored.iter().map(|(column, _, bounds)| {
                self.share_by_equality(*column, bounds).min(self.share_by_range(*column, bounds))
            });
            if is_hopeful { 0. } else { self.known_share * shares.product::<f64>() }
        });
        let passing = share * row_group.rows as f64;
        let pays = |saving: f64| saving > (self.round_trip_bytes as f64).max(LEAST_SAVING * missing as f64);

        let mut strategy = Strategy::default();
        for (column, field, bounds) in &stored {
            let is_small = |length: u64| length as f64 <= LARGEST_BLOOM_FILTER * missing as f64;
            let values = self.pruner.required_values(*column).map(|values| values.len()).min();
            let matching = self.share_by_equality(*column, bounds) * row_group.rows as f64;
            if values.is_some_and(|values| values <= MOST_BLOOM_VALUES)
                && bloom::location(&file.footer, row_group, *field).is_some_and(|at| is_small(at.end - at.start))
                && pays(missing as f64 * (-matching).exp())
                && Optimization::ParquetBloomFilter.is_enabled()
            {
                strategy.bloom_filters.push(*column);
            }
            if page_index_location(&file.footer, row_group, *field).is_some_and(|at| at.bounds.is_some())
                && self.span_share(*column, bounds).is_some_and(|share| share <= SORTED_SPAN)
                && !self.passes_at_both_ends(*column, bounds)
                && Optimization::PagePruning.is_enabled()
            {
                strategy.page_bounds.push(*column);
            }
        }
        // Passing rows are taken to lie at random, so a page has none of them with the chance e^(-rows/pages).
        let saving = |column: usize| {
            let bytes = wanted.missing_bytes(column) as f64;
            let has_index = file.field(column).and_then(|it| page_index_location(&file.footer, row_group, it));
            let pages = (row_group.rows as f64 / PAGE_ROWS).max(bytes / PAGE_BYTES);
            let pieces = has_index.map_or(1., |_| pages.min(bytes / self.round_trip_bytes.max(1) as f64).max(1.));
            bytes * (-passing / pieces).exp()
        };
        let late = (0..file.columns.len()).filter(|column| !self.predicate_columns.contains(column));
        strategy.in_two_phases = pays(late.map(saving).sum()) && Optimization::LateFetch.fires();
        strategy
    }

    pub fn observed_share(&self) -> Option<f64> {
        let seen = self.rows_seen.load(Relaxed);
        (seen > 0).then(|| self.rows_passed.load(Relaxed) as f64 / seen as f64)
    }

    /// Of the row group's rows, judging only by the values that the column must have.
    fn share_by_equality(&self, column: usize, bounds: &Bounds) -> f64 {
        let distinct = self.distinct_in(column, bounds);
        self.pruner.required_values(column).map(|values| values.len() as f64 / distinct).fold(1., f64::min)
    }

    /// Likewise by the range that the column must be in, if its values are spread evenly between their bounds.
    fn share_by_range(&self, column: usize, bounds: &Bounds) -> f64 {
        let Some((least, greatest)) = bounds.ends(0).filter(|(least, greatest)| least < greatest) else { return 1. };
        let ranges = self.ranges.iter().filter(|(other, _)| *other == column);
        let (low, high) =
            ranges.fold((least, greatest), |(low, high), (_, it)| (low.max(*it.start()), high.min(*it.end())));
        // A range without width may still have a value, and all the rows of that value.
        (high - low).max(0.) / (greatest - least) + 1. / self.distinct_in(column, bounds)
    }

    fn distinct_in(&self, column: usize, bounds: &Bounds) -> f64 {
        (self.spec.estimates[column].distinct * self.span_share(column, bounds).unwrap_or(1.)).max(1.)
    }

    fn span_share(&self, column: usize, bounds: &Bounds) -> Option<f64> {
        let (least, greatest) = self.spec.estimates[column].ends.filter(|(least, greatest)| least < greatest)?;
        Some((bounds.span(0)? / (greatest - least)).min(1.))
    }

    /// Then most pages between will pass too.
    fn passes_at_both_ends(&self, column: usize, bounds: &Bounds) -> bool {
        let Ok(ends) = concat(&[&bounds.min, &bounds.max]) else { return true };
        let ends = Bounds { min: ends.clone(), max: ends, nulls: UInt64Array::from_value(0, 2) };
        self.pruner.keep_by_column(&UInt64Array::from_value(1, 2), column, &ends) == [true, true]
    }
}

/// The column of a filter such as `x > 3`, and the numbers that it allows.
fn allowed_range(filter: &Arc<dyn PhysicalExpr>) -> Option<(usize, RangeInclusive<f64>)> {
    let comparison = filter.downcast_ref::<BinaryExpr>()?;
    let (column, limit) = (comparison.left().downcast_ref::<Column>()?, comparison.right().downcast_ref::<Literal>()?);
    let (limit, _) = Bounds::constant(limit.value(), UInt64Array::from_value(1, 1)).ends(0)?;
    match comparison.op() {
        Gt | GtEq => Some((column.index(), limit..=f64::INFINITY)),
        Lt | LtEq => Some((column.index(), f64::NEG_INFINITY..=limit)),
        _ => None,
    }
}
