//! Late materialization: finds the rows of a block that pass a scan's predicates, touching as few values as it can.
//!
//! Each filter sees only the rows that are left, and a column is decoded only for those if they are few. Filters that
//! cannot fail run in the order of their measured [`Cost`]. One that may fail keeps its place: no other is sorted past it.
//!
//! The order depends on timing, but the rows that pass do not. Nor does an error. A block that fails is filtered again in
//! a way that ignores timing and succeeds whenever any order by cost would, and only that run can fail the query.

mod cost;
mod predicate;
mod selection;

use std::cmp::Ordering::Equal;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Instant;

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::Schema;
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalExpr;
use holdfast_protocol::Optimization;
use holdfast_tables::error::external;
use itertools::Itertools;
use parking_lot::Mutex;

use self::cost::{Cost, LEAST_MEASURED_ROWS};
use self::predicate::Predicate;
use self::selection::Remaining;
pub use self::selection::Selection;
use crate::parquet::block::ROWS_PER_VALUE;
use crate::parquet::row_group::RowGroupReader;

/// A filter is first measured on this many rows, so that a costly one never runs on a whole block for want of a guess.
const SAMPLE_ROWS: usize = 4 * LEAST_MEASURED_ROWS;

struct Filter {
    predicate: Predicate,
    may_fail: bool,
    cost: Mutex<Option<Cost>>,
}

impl Filter {
    /// Applies the filter and measures it. Decoding does not count, since most of that is needed in any order.
    fn apply(&self, reader: &mut RowGroupReader, remaining: &mut Remaining) -> Result<()> {
        reader.decode(self.predicate.columns(), &remaining.needed_rows()).map_err(external)?;
        if !self.apply_to_codes(reader, remaining)? {
            self.apply_to_rows(reader, remaining.selection())?;
        }
        Ok(())
    }

    fn apply_to_codes(&self, reader: &mut RowGroupReader, remaining: &mut Remaining) -> Result<bool> {
        let (rows, start) = (remaining.len(), Instant::now());
        let is_applied = self.predicate.apply_to_codes(reader, remaining, rows)?;
        if is_applied {
            Cost::observe(&mut self.cost.lock(), rows, remaining.len(), start.elapsed());
        }
        Ok(is_applied)
    }

    fn apply_to_rows(&self, reader: &mut RowGroupReader, selection: &mut Selection) -> Result<()> {
        let (rows, start) = (selection.len(), Instant::now());
        self.predicate.apply_to_rows(reader, selection)?;
        Cost::observe(&mut self.cost.lock(), rows, selection.len(), start.elapsed());
        Ok(())
    }

    /// Its place among the filters around it, which may take a trial. One whose cost stays unknown goes last.
    fn rank(&self, reader: &mut RowGroupReader, remaining: &Remaining) -> Result<f64> {
        if self.cost.lock().is_none() && remaining.len() >= 4 * SAMPLE_ROWS {
            reader.decode(self.predicate.columns(), &remaining.needed_rows()).map_err(external)?;
            let mut trial = remaining.clone();
            if !self.apply_to_codes(reader, &mut trial)? {
                self.apply_to_rows(reader, &mut trial.selection().sample(SAMPLE_ROWS))?;
            }
        }
        Ok(self.cost.lock().map_or(f64::INFINITY, Cost::rank))
    }
}

/// Drops rows that an operator above would drop anyway, which saves making their other columns.
struct Hint {
    predicate: Predicate,
    /// The blocks that it sits out, after one in which it dropped too little.
    resting: AtomicU32,
}

impl Hint {
    const RESTING_BLOCKS: u32 = 7;

    fn apply(&self, reader: &mut RowGroupReader, selection: &mut Selection) {
        if self.resting.fetch_update(Relaxed, Relaxed, |blocks| blocks.checked_sub(1)).is_ok() {
            return;
        }
        let rows = selection.len();
        _ = self.predicate.apply_to_rows(reader, selection);
        Optimization::DynamicFilter.record((selection.len() < rows).into());
        // A top-k has no threshold yet during its first block.
        let has_started = self.predicate.expr.snapshot_generation() > 1;
        if has_started && selection.len() > rows / 2 {
            self.resting.store(Self::RESTING_BLOCKS, Relaxed);
        }
    }
}

pub struct Filters {
    exact: Vec<Filter>,
    hints: Vec<Hint>,
    /// Set once a block has failed in the order of cost, as later blocks then probably would.
    keeps_written_order: AtomicBool,
}

impl Filters {
    /// `may_fail` has a flag for each of `exact`.
    /// `read` has the columns that the expressions refer to.
    pub fn new(
        exact: &[Arc<dyn PhysicalExpr>],
        may_fail: &[bool],
        hints: &[Arc<dyn PhysicalExpr>],
        read: &Schema,
    ) -> Self {
        let filter =
            |(expr, &may_fail)| Filter { predicate: Predicate::new(expr, read), may_fail, cost: Mutex::default() };
        let hint = |expr| Hint { predicate: Predicate::new(expr, read), resting: AtomicU32::new(0) };
        Self {
            exact: exact.iter().zip_eq(may_fail).map(filter).collect(),
            hints: hints.iter().map(hint).collect(),
            keeps_written_order: AtomicBool::new(false),
        }
    }

    /// Finds the rows of the current block that pass. `live` has a bit for each row of the row group.
    pub fn select(&self, reader: &mut RowGroupReader, live: Option<&BooleanBuffer>) -> Result<Selection> {
        let rows = reader.current();
        let candidates = || match live {
            Some(live) => Remaining::from_flags(live.slice(rows.start, rows.len()).iter().map(u8::from).collect()),
            None => Remaining::Rows(Selection::All(rows.len())),
        };
        let mut remaining = candidates();
        if self.keeps_written_order.load(Relaxed) || self.apply_by_cost(reader, &mut remaining).is_err() {
            self.keeps_written_order.store(true, Relaxed);
            reader.forget_partial_blocks();
            remaining = candidates();
            self.apply_as_written(reader, &mut remaining)?;
        }
        let mut selection = remaining.into_selection();
        self.hints.iter().for_each(|hint| hint.apply(reader, &mut selection));
        Ok(selection)
    }

    /// A filter that may fail sees at least the rows that `apply_as_written` would show it, so no error is missed.
    fn apply_by_cost(&self, reader: &mut RowGroupReader, remaining: &mut Remaining) -> Result<()> {
        let (leading, rest) = self.exact.split_at(self.exact.iter().take_while(|it| !it.may_fail).count());
        apply_cheapest_first(&leading.iter().collect_vec(), reader, remaining)?;
        let mut by_rows = Vec::new();
        for filter in rest {
            if !filter.predicate.apply_to_codes(reader, remaining, remaining.len())? {
                by_rows.push(filter);
            }
        }
        movable_runs(&by_rows).try_for_each(|run| apply_cheapest_first(run, reader, remaining))
    }

    /// A filter never sees a row that an earlier one would have dropped, unless it is sure not to fail on it.
    fn apply_as_written(&self, reader: &mut RowGroupReader, remaining: &mut Remaining) -> Result<()> {
        let (mut by_rows, all) = (Vec::new(), Selection::All(reader.current().len()));
        for filter @ Filter { predicate, .. } in &self.exact {
            let may_have_codes = remaining.len() > 0 && predicate.columns().len() == 1;
            // The page that cannot be decoded may have no row that is left by the time that it is needed.
            let has_codes = may_have_codes && reader.decode(predicate.columns(), &all.rows()).is_ok();
            if !has_codes || !predicate.apply_to_codes(reader, remaining, all.len().max(ROWS_PER_VALUE))? {
                by_rows.push(filter);
            }
        }
        movable_runs(&by_rows).try_for_each(|run| apply_postponing_failures(run, reader, remaining.selection()))
    }
}

/// Splits filters into the runs within which they may change places. One that may fail is alone in its run.
fn movable_runs<'a, 'f>(filters: &'a [&'f Filter]) -> impl Iterator<Item = &'a [&'f Filter]> {
    filters.chunk_by(|a, b| !a.may_fail && !b.may_fail)
}

/// Applies the filters in an order in which none fails, if there is one.
///
/// Even a filter that cannot fail may meet a stored value that its column's type cannot hold. It is then tried again after
/// the others, which may drop that value's row. A filter that succeeds on some rows succeeds on any part of them, so it is
/// never a mistake to apply the first one that works.
fn apply_postponing_failures(filters: &[&Filter], reader: &mut RowGroupReader, rows: &mut Selection) -> Result<()> {
    let failure = |&filter| Some((filter, Filter::apply_to_rows(filter, reader, rows).err()?));
    let (failed, mut errors): (Vec<&Filter>, Vec<_>) = filters.iter().filter_map(failure).unzip();
    match failed.len() {
        0 => Ok(()),
        all if all == filters.len() => Err(errors.swap_remove(0)),
        _ => apply_postponing_failures(&failed, reader, rows),
    }
}

fn apply_cheapest_first(filters: &[&Filter], reader: &mut RowGroupReader, remaining: &mut Remaining) -> Result<()> {
    if let [only] = filters {
        return only.apply(reader, remaining);
    }
    let ranks: Vec<f64> = filters.iter().map(|filter| filter.rank(reader, remaining)).try_collect()?;
    let is_reordered = !ranks.is_sorted() && Optimization::FilterReordering.fires();
    let mut ordered =
        filters.iter().zip(ranks).sorted_by(|a, b| if is_reordered { a.1.total_cmp(&b.1) } else { Equal });
    ordered.try_for_each(|(filter, _)| filter.apply(reader, remaining))
}
