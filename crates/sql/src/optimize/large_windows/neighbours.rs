//! `lag`, `lead` and short frames of rows. The numbered rows are cut into blocks, and those near a border are lent to the
//! block beyond it, so that each block has all that its own rows look at.

use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};

use super::call::window;
use super::{Large, Needs};
use crate::plan::{Materializer, build};

/// Small blocks spread evenly, and large ones lend few of their rows.
const MIN_BLOCK_ROWS: u64 = 4096;
const BLOCK_PER_REACH: u64 = 16;

impl Large {
    pub(super) fn has_neighbours(&self) -> bool {
        self.calls(|needs| matches!(needs, Needs::Neighbours(..))).next().is_some()
    }

    /// `number` is the row's number in its partition.
    pub(super) fn add_neighbours(
        &self,
        plan: LogicalPlan,
        number: Column,
        with: &mut Materializer,
    ) -> Result<LogicalPlan> {
        let (mut behind, mut ahead, mut functions) = (0, 0, Vec::new());
        for call in &self.calls {
            if let Needs::Neighbours(before, after) = call.needs {
                (behind, ahead) = (behind.max(before), ahead.max(after));
                functions.push((call.name.clone(), call.function.clone()));
            }
        }
        if functions.is_empty() {
            return Ok(plan);
        }
        let size = MIN_BLOCK_ROWS.max(BLOCK_PER_REACH * behind.max(ahead));
        // The rows get their numbers by how ties fall, which all three readers must see alike.
        let rows = with.materialize(plan)?;
        let (block, is_own) = (with.ids.fresh("block"), with.ids.fresh("is_own"));
        let place = Expr::Column(number.clone()) % lit(size);
        let lent = |condition: Option<Expr>, to: u64| {
            let placed = [
                (block.clone(), Expr::Column(number.clone()) / lit(size) + lit(to)),
                (is_own.clone(), lit(condition.is_none())),
            ];
            build::extend(build::filter(rows.clone(), condition)?, placed.into())
        };
        let mut parts = vec![lent(None, 1)?];
        if behind > 0 {
            parts.push(lent(Some(place.clone().gt_eq(lit(size - behind))), 2)?);
        }
        if ahead > 0 {
            parts.push(lent(Some(place.lt(lit(ahead))), 0)?);
        }
        let blocks = build::union_of_alike(parts, with.ids)?;
        let (keys, order) = ([&self.keys[..], &[block]].concat(), [Expr::Column(number).sort(true, false)]);
        build::filter(window(blocks, &keys, &order, functions)?, Some(Expr::Column(is_own)))
    }
}
