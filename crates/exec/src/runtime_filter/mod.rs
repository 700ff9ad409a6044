//! Drops rows before they reach a join that would drop them, within the scan if there is one.

pub mod bloom;
pub mod key_set;
mod runs;

use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::common::{Result, internal_datafusion_err};
use datafusion::logical_expr::Operator::{And, Eq, GtEq, LtEq, Or};
use datafusion::physical_expr::expressions::{BinaryExpr, Column, IsNotNullExpr, Literal};
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use holdfast_plan::body::{KeyFilter, KeySource, LeftKey, Operator, Port};
use holdfast_plan::graph::NodeIndex;
use holdfast_plan::template::{Exec, Expr};
use holdfast_protocol::Optimization;
use holdfast_scan::ScanExec;

use self::key_set::{KeySet, MayMatch};
use super::assemble::Assembler;
use super::integers::typed;

/// A filter that has more than this share of all values among its keys is not worth testing rows against.
const MAX_SELECTIVITY: f64 = 0.9;

impl Assembler {
    pub(crate) async fn filter(&mut self, operator: &Operator, filter: &KeyFilter) -> Result<Exec> {
        let keys = self.broadcast(&operator.inputs[1]).await?;
        let set = self.env.shared.key_set(&keys, filter.keys).await?;
        let input = self.operator(&operator.inputs[0]).await?;
        matching(input, filter, set)
    }

    /// Filters rows by the keys of a join's left side, if that is held in memory.
    pub(crate) fn matching_held(&self, rows: Exec, join: NodeIndex, filter: &KeyFilter) -> Result<Exec> {
        let (Some(held), KeySource::Column(key)) = (self.held.get(&join), filter.keys) else { return Ok(rows) };
        matching(rows, filter, Arc::new(KeySet::new(std::slice::from_ref(held.value.column(key)))?))
    }

    pub(crate) fn key_range(&self, scan: Exec, port: Port, column: usize, joins: &[LeftKey]) -> Result<Exec> {
        let key_range = self.assignment.key_ranges.iter().find(|(own, _)| *own == port);
        let (_, key_range) = key_range.ok_or_else(|| internal_datafusion_err!("a scan was given no key range"))?;
        if key_range.is_empty() {
            return Ok(Arc::new(EmptyExec::new(scan.schema())));
        }
        let test =
            between(&scan, column, key_range).ok_or_else(|| internal_datafusion_err!("a key range does not fit"))?;
        let mut rows = keep(scan, test, 1.)?;
        // A side that does not fit in memory is not held.
        for (held, key) in joins.iter().filter_map(|(join, key)| Some((self.held.get(join)?, *key))) {
            let set = KeySet::new(std::slice::from_ref(held.value.column(key)))?;
            let filter = KeyFilter {
                column,
                keys: KeySource::Column(key),
                nulls_match: false,
                distinct: key_range.end().abs_diff(*key_range.start()),
                // The join's right side may have other scans.
                is_optional: false,
            };
            rows = matching(rows, &filter, Arc::new(set))?;
        }
        Ok(rows)
    }
}

pub fn keys(input: Exec, column: usize) -> Result<Exec> {
    let key = (value(&input, column), input.schema().field(column).name().clone());
    Ok(Arc::new(ProjectionExec::try_new([key], input)?))
}

pub fn not_null(input: Exec, column: usize) -> Result<Exec> {
    let test = IsNotNullExpr::new(value(&input, column));
    keep(input, Arc::new(test), 1.)
}

fn matching(input: Exec, filter: &KeyFilter, set: Arc<KeySet>) -> Result<Exec> {
    let &KeyFilter { column, nulls_match, distinct: values, is_optional, .. } = filter;
    if set.distinct() == 0 && !nulls_match && Optimization::RuntimeFilter.fires() {
        return Ok(Arc::new(EmptyExec::new(input.schema())));
    }
    let ends = input.downcast_ref::<ScanExec>().and_then(|scan| scan.estimate(column).ends);
    let overlap = set.sorted().overlap(ends.map(|(least, greatest)| (least as i64, greatest as i64)));
    let (runs, coverage, keys) = overlap.map_or((Vec::new(), 1., None), |it| (it.runs, it.coverage, it.keys));
    // A year's days are more than the days of a table of five years that has one a week, but they rule out four of them.
    let share = coverage.min(keys.unwrap_or(set.distinct()) as f64 / values.max(1) as f64);
    if (is_optional && share > MAX_SELECTIVITY) || !Optimization::RuntimeFilter.fires() {
        return Ok(input);
    }
    // This prunes row groups and pages. It passes all that the test does, so it is no matter how far it is applied.
    let runs: Option<Vec<Expr>> = runs.iter().map(|run| between(&input, column, run)).collect();
    let either = |left, right| Arc::new(BinaryExpr::new(left, Or, right)) as Expr;
    let hint = runs.filter(|_| !nulls_match).and_then(|runs| runs.into_iter().reduce(either));
    let test = Arc::new(MayMatch { value: value(&input, column), set, nulls_match });
    match (input.downcast_ref::<ScanExec>(), hint) {
        (Some(scan), Some(hint)) => keep(Arc::new(scan.clone().with_hint(hint)?), test, share),
        _ => keep(input, test, share),
    }
}

/// `share` is a guess at how many rows pass.
fn keep(input: Exec, test: Expr, share: f64) -> Result<Exec> {
    Ok(match input.downcast_ref::<ScanExec>() {
        Some(scan) => Arc::new(scan.clone().with_runtime_filter(test, share)?),
        None => Arc::new(FilterExec::try_new(test, input)?),
    })
}

fn between(input: &Exec, column: usize, bounds: &RangeInclusive<i64>) -> Option<Expr> {
    let compare = |comparison, bound: &i64| {
        let bound = Literal::new(typed(*bound, input.schema().field(column).data_type())?);
        Some(Arc::new(BinaryExpr::new(value(input, column), comparison, Arc::new(bound))))
    };
    if bounds.start() == bounds.end() {
        return Some(compare(Eq, bounds.start())?);
    }
    Some(Arc::new(BinaryExpr::new(compare(GtEq, bounds.start())?, And, compare(LtEq, bounds.end())?)))
}

fn value(input: &Exec, column: usize) -> Expr {
    Arc::new(Column::new(input.schema().field(column).name(), column))
}
