//! Lets aggregates without `GROUP BY` over the same table share one scan, wherever in the query they are.
//!
//! ```text
//! Aggregate: count(*)                   Shared, and read in the place of each:
//!   Scan t: url LIKE '%a%'                Aggregate: count(*) FILTER (p), max(url) FILTER (q)
//! ...                            =>         Projection: url LIKE '%a%' AS p, url LIKE '%b%' AS q, url
//! Aggregate: max(url)                         Scan t: url LIKE '%a%' OR url LIKE '%b%'
//!   Scan t: url LIKE '%b%'
//! ```
//!
//! It would be wrong for `kind = 'number' AND CAST(text AS integer) > 0`, whose cast would meet the other aggregate's
//! rows. It would be slow if one aggregate read a wide column of one day, and the other a narrow column of all days.

mod candidates;

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, disjunction};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScanBuilder};
use holdfast_protocol::Optimization;
use itertools::Itertools;

use super::{ExactExpr, prune_columns};
use crate::plan::{ColumnIds, Plans, SharedPlan, build};
use candidates::Candidate;

/// Each row of a shared scan is tested against all of its conditions, though pruning may have spared it all but one.
const MOST_CONDITIONS: usize = 8;

pub fn rewrite(plans: Plans) -> Result<Plans> {
    // A view's own aggregates must not share anything with its reader's.
    if plans.shared.iter().any(SharedPlan::is_barrier) {
        return Ok(plans);
    }
    let groups = group(candidates::find(&plans)?);
    if groups.is_empty() || !Optimization::SharedScan.fires() {
        return Ok(plans);
    }
    let materialized = vec![OnceCell::new(); groups.len()];
    plans.rewrite(|plan, materializer| {
        let replaced = plan.transform_down_with_subqueries(|node| {
            let position = |group: &[Candidate]| group.iter().position(|it| it.node == node);
            let mut found = groups.iter().zip(&materialized);
            let Some((group, shared, member)) = found.find_map(|(all, shared)| Some((all, shared, position(all)?)))
            else {
                return Ok(Transformed::no(node));
            };
            let shared: &LogicalPlan = match shared.get() {
                Some(shared) => shared,
                None => {
                    let merged = merge(group, materializer.ids)?;
                    let mention = materializer.materialize(merged)?;
                    shared.get_or_init(|| mention)
                }
            };
            let first = group[..member].iter().map(|it| it.calls.len()).sum();
            let results = shared.schema().columns().into_iter().skip(first).map(Expr::Column);
            let renamed = node.schema().columns().into_iter().zip(results).collect();
            build::project(shared.clone(), Vec::new(), renamed).map(Transformed::yes)
        })?;
        if replaced.transformed { prune_columns(replaced.data) } else { Ok(replaced.data) }
    })
}

/// The sets of two or more candidates whose shared scan reads no column chunk that none of their own scans would.
///
/// That holds for scans with the same conditions, whatever their columns. It also holds for scans that use the same
/// columns in the same way, because an `OR` prunes all that each of its operands does.
fn group(candidates: Vec<Candidate>) -> Vec<Vec<Candidate>> {
    let by_conditions = classes(candidates, |a, b| Arc::ptr_eq(&a.table, &b.table) && a.has_conditions_of(b));
    let with_uses = by_conditions.into_iter().map(|class| (ColumnUse::of(&class), class)).collect();
    let by_columns =
        classes(with_uses, |(a, first), (b, other)| a == b && Arc::ptr_eq(&first[0].table, &other[0].table));
    let mut groups = Vec::new();
    for class in by_columns {
        for chunk in &class.into_iter().chunks(MOST_CONDITIONS) {
            groups.push(chunk.flat_map(|(_, candidates)| candidates).collect_vec());
        }
    }
    groups.retain(|group| group.len() > 1);
    groups
}

/// Divides `items` into equivalence classes, keeping their order.
fn classes<T>(items: Vec<T>, are_alike: impl Fn(&T, &T) -> bool) -> Vec<Vec<T>> {
    let mut classes: Vec<Vec<T>> = Vec::new();
    for item in items {
        match classes.iter_mut().find(|class| are_alike(&class[0], &item)) {
            Some(class) => class.push(item),
            None => classes.push(vec![item]),
        }
    }
    classes
}

/// The names of the columns that some aggregates with the same conditions use.
#[derive(PartialEq)]
struct ColumnUse {
    read: BTreeSet<String>,
    /// These are read first, and the others only for the rows that pass.
    tested: BTreeSet<String>,
    /// Those that must have certain values, which a Bloom filter can rule out.
    looked_up: BTreeSet<String>,
}

impl ColumnUse {
    fn of(candidates: &[Candidate]) -> Self {
        fn names<'a>(exprs: impl Iterator<Item = &'a Expr>) -> BTreeSet<String> {
            exprs.flat_map(Expr::column_refs).map(|column| column.name.clone()).collect()
        }
        let conditions = || candidates[0].conditions.iter();
        Self {
            read: names(conditions().chain(candidates.iter().flat_map(|it| &it.calls))),
            tested: names(conditions()),
            looked_up: names(conditions().filter(|it| candidates::is_lookup(it))),
        }
    }
}

/// One aggregate with the results of all in the group, in their order.
fn merge(group: &[Candidate], ids: &mut ColumnIds) -> Result<LogicalPlan> {
    let first = &group[0];
    let is_common = |condition: &&Expr| group.iter().all(|it| it.has_condition(condition));
    let (mut flags, mut calls, mut wants_all_rows) = (Vec::<build::Definition>::new(), Vec::new(), false);
    for candidate in group {
        let own = conjunction(candidate.conditions.iter().filter(|it| !is_common(it)).cloned());
        wants_all_rows |= own.is_none();
        let flag = own.map(|own| {
            let known = flags.iter().position(|(_, it)| ExactExpr::of(it.clone()) == ExactExpr::of(own.clone()));
            if known.is_none() {
                flags.push((ids.fresh("passes"), own));
            }
            Expr::Column(flags[known.unwrap_or(flags.len() - 1)].0.clone())
        });
        calls.extend(candidate.calls.iter().map(|call| with_filter(call.clone(), flag.clone())));
    }
    let any = disjunction(flags.iter().map(|(_, condition)| condition.clone())).filter(|_| !wants_all_rows);
    let conditions = first.conditions.iter().filter(is_common).cloned().chain(any);

    let qualified = |expr: Expr| {
        let qualify = |part| match part {
            Expr::Column(column) if !flags.iter().any(|(flag, _)| *flag == column) => {
                Ok(Transformed::yes(Expr::Column(Column::new(Some(first.scan.table_name.clone()), column.name))))
            }
            other => Ok(Transformed::no(other)),
        };
        expr.transform_up(qualify).data()
    };
    let (name, source) = (first.scan.table_name.clone(), Arc::clone(&first.scan.source));
    let scan = TableScanBuilder::new(name, source).with_filters(conditions.map(qualified).try_collect()?);
    let computed = flags.iter().map(|(flag, condition)| Ok((flag.clone(), qualified(condition.clone())?)));
    let rows = build::extend(LogicalPlan::TableScan(scan.build()?), computed.collect::<Result<_>>()?)?;
    let calls = calls.into_iter().map(|call| Ok(build::named(qualified(call)?, ids.fresh("total"))));
    build::aggregate(rows, Vec::new(), calls.collect::<Result<_>>()?)
}

fn with_filter(mut call: Expr, filter: Option<Expr>) -> Expr {
    if let Expr::AggregateFunction(call) = &mut call {
        let own = call.params.filter.take().map(|own| *own);
        call.params.filter = conjunction(filter.into_iter().chain(own)).map(Box::new);
    }
    call
}
