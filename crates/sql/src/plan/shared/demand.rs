//! What the readers of a materialized subplan want of it: some of its columns, and some of its rows.

use std::collections::BTreeSet;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction};
use datafusion::logical_expr::{Expr, TableScan};
use holdfast_functions::failure::is_infallible;
use itertools::Itertools;

#[derive(Default)]
pub struct Demand {
    pub columns: BTreeSet<usize>,
    /// For each reader, its conditions on single columns, with the position of that column.
    readers: Vec<Vec<(usize, Expr)>>,
}

impl Demand {
    pub fn add(&mut self, scan: &TableScan) -> Result<()> {
        let schema = DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?;
        self.columns.extend(scan.projection.clone().unwrap_or_else(|| (0..schema.fields().len()).collect()));
        let with_column = |condition: &Expr| {
            let column = condition.column_refs().into_iter().exactly_one().ok()?;
            // It will meet rows that the reader's other conditions would have kept from it.
            let can_move =
                is_infallible(condition) && !condition.contains_scalar_subquery() && !condition.contains_outer();
            can_move.then_some((schema.maybe_index_of_column(column)?, condition.clone()))
        };
        self.readers.push(scan.filters.iter().flat_map(split_conjunction).filter_map(with_column).collect());
        Ok(())
    }

    /// Forgets the other conditions, and so wants more rows.
    pub fn retain(&mut self, keeps: impl Fn(usize, &Expr) -> bool) {
        self.readers.iter_mut().for_each(|conditions| conditions.retain(|(position, it)| keeps(*position, it)));
    }

    /// The conditions of its only reader. Once the subplan has applied [`Self::condition`], each of its rows meets them.
    pub fn of_sole_reader(&self) -> Vec<Expr> {
        let reader = self.readers.iter().exactly_one().ok();
        reader.into_iter().flatten().map(|(_, condition)| condition.clone()).collect()
    }

    /// A condition that every wanted row meets, over the subplan's own `columns`.
    ///
    /// It has a part for each column that all readers restrict, so that each can sink as far as its column goes.
    pub fn condition(&self, columns: &[Column]) -> Result<Option<Expr>> {
        let mut parts = Vec::new();
        for (position, column) in columns.iter().enumerate() {
            let of_reader = |conditions: &Vec<(usize, Expr)>| {
                conjunction(conditions.iter().filter(|(at, _)| *at == position).map(|(_, it)| it.clone()))
            };
            let rename = |part| match part {
                Expr::Column(_) => Ok(Transformed::yes(Expr::Column(column.clone()))),
                other => Ok(Transformed::no(other)),
            };
            if let Some(any) = self.readers.iter().map(of_reader).collect::<Option<Vec<_>>>().and_then(disjunction) {
                parts.push(any.transform_up(rename).data()?);
            }
        }
        Ok(conjunction(parts))
    }
}
