//! Runs a hash join whose build side may not fit in memory.
//!
//! Once it does not, both sides are divided into buckets on the disk, and each pair of buckets is joined by itself, with
//! the smaller one in the table. A pair that is still too large is divided again. What cannot be divided, because both
//! sides have much of one key, is joined by sorting.

use std::sync::Arc;

use datafusion::arrow::compute::SortOptions;
use datafusion::common::{JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::{HashJoinExec, SortMergeJoinExec};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use holdfast_plan::template::{Exec, Expr};

use super::{nulls_match, own_table, plain_keys, swap};
use crate::assemble::with_required_sorts;
use crate::batches::Batches;
use crate::hash_join::{ProbeExec, Table};
use crate::spill::{self, Buckets, Hoard, Spilled};
use crate::stand_in::{Run, take_over};
use crate::{leaf, sort};

pub fn stand_in(operator: &Exec) -> Option<Run> {
    operator.downcast_ref::<HashJoinExec>().filter(|join| !join.null_aware && join.fetch().is_none())?;
    Some(Arc::new(|operator, context| Ok(stream::once(start(Arc::clone(operator), context)).try_flatten().boxed())))
}

/// DataFusion's table is larger than ours, and it has the rows twice while it builds.
fn needs_of_datafusion(bytes: usize, rows: usize) -> usize {
    bytes + Table::needs(bytes, rows)
}

async fn start(operator: Exec, context: Arc<TaskContext>) -> Result<Batches> {
    let join = operator.downcast_ref::<HashJoinExec>().expect("it stands in only for a hash join");
    let (left, right) = (join.left(), join.right());
    let mut hoard = Hoard::new(left.schema(), spill::reservation("join", &context), needs_of_datafusion);
    let mut rest = left.execute(0, Arc::clone(&context))?.boxed();
    if hoard.fill(&mut rest).await?.is_ok() {
        let asks_for_pairs = join.join_type == JoinType::Inner || join.join_type.is_outer();
        let held = match plain_keys(join).filter(|_| !asks_for_pairs) {
            None => leaf::from_stream(left.schema(), hoard.into_stream())?,
            // DataFusion's semi, anti and mark joins try every pair of equal keys, and ours stop at the first match.
            // Theirs is used only for its dynamic filter, and then only if no key has many rows.
            Some([keys, probe_keys]) => {
                let rows = hoard.into_rows()?;
                let table = own_table(join, Arc::clone(&rows), &keys, &context)?;
                if let Some(table) =
                    table.filter(|it| join.dynamic_expressions_produced().is_empty() || it.has_long_chain())
                {
                    return Ok(ProbeExec::new(join, 0, table, probe_keys).execute(0, context)?.boxed());
                }
                // Their reservation ends as they are handed on, since DataFusion makes its own.
                leaf::from_stream(left.schema(), stream::once(async move { Ok(rows.value.clone()) }).boxed())?
            }
        };
        // The very same join, since the other side's scans may have its dynamic filter. But a plain copy would also share
        // the table of any earlier execution, such as the last round of a recursion.
        let inputs = vec![held, Arc::clone(right)];
        return Ok(join.builder().reset_state().with_new_children(inputs)?.build()?.execute(0, context)?.boxed());
    }
    let bare = HashJoinExec::try_new(
        Arc::clone(left),
        Arc::clone(right),
        join.on().to_vec(),
        join.filter().cloned(),
        join.join_type(),
        join.projection.as_deref().map(<[usize]>::to_vec),
        *join.partition_mode(),
        join.null_equality,
        false,
    )?;
    let sides = [hoard.into_stream().chain(rest).boxed(), right.execute(0, Arc::clone(&context))?.boxed()];
    Arc::new(Grace { join: bare, context }).divided(sides, 0).await
}

struct Grace {
    /// Its inputs only give their schemas.
    join: HashJoinExec,
    context: Arc<TaskContext>,
}

impl Grace {
    fn divided(self: Arc<Self>, [left, right]: [Batches; 2], level: u32) -> BoxFuture<'static, Result<Batches>> {
        async move {
            let (left, right) = (self.divide(0, left, level).await?, self.divide(1, right, level).await?);
            let totals = [&left, &right].map(|side| side.iter().map(|bucket| bucket.rows).sum::<usize>());
            let pairs = left.into_iter().zip(right).filter(|(left, right)| left.rows + right.rows > 0);
            let join = move |pair: (Spilled, Spilled)| Arc::clone(&self).of_pair(pair.into(), totals, level);
            Ok(stream::iter(pairs).then(join).try_flatten().boxed())
        }
        .boxed()
    }

    async fn divide(&self, side: usize, mut rows: Batches, level: u32) -> Result<Vec<Spilled>> {
        let mut buckets = Buckets::new(self.join.children()[side].schema(), level, &self.context);
        while let Some(batch) = rows.try_next().await? {
            let key = |pair: &(Expr, Expr)| [&pair.0, &pair.1][side].evaluate(&batch)?.into_array(batch.num_rows());
            let keys = self.join.on().iter().map(key).collect::<Result<Vec<_>>>()?;
            match nulls_match(&self.join) {
                true => buckets.write(batch, &keys)?,
                false => buckets.write_dealing_nulls(batch, &keys)?,
            }
            tokio::task::coop::consume_budget().await;
        }
        buckets.finish()
    }

    /// `totals` are the rows of each side that were divided at `level` to give this pair.
    async fn of_pair(self: Arc<Self>, pair: [Spilled; 2], totals: [usize; 2], level: u32) -> Result<Batches> {
        let weight = |side: &Spilled| side.bytes + Table::needs(side.bytes, side.rows);
        let build = usize::from(weight(&pair[1]) < weight(&pair[0]));
        let leaves = [leaf::from_spilled(pair[0].clone())?, leaf::from_spilled(pair[1].clone())?];
        let join = self.join.builder().reset_state().with_new_children(leaves.into())?.build()?;
        let plan = match self.in_memory(&join, build, &pair[build]).await? {
            Some(plan) => plan,
            None if level + 1 < Buckets::LEVELS && 2 * pair[build].rows <= totals[build] => {
                return self.divided(pair.map(|side| side.read()), level + 1).await;
            }
            None => by_sorting(&join)?,
        };
        Ok(plan.execute(0, Arc::clone(&self.context))?.boxed())
    }

    /// `None` if the side does not fit.
    async fn in_memory(&self, join: &HashJoinExec, build: usize, rows: &Spilled) -> Result<Option<Exec>> {
        let (keys, reservation) = (plain_keys(join), spill::reservation("join", &self.context));
        let needs = if keys.is_some() { Table::needs } else { needs_of_datafusion };
        if reservation.try_grow(rows.bytes + needs(rows.bytes, rows.rows)).is_err() {
            return Ok(None);
        }
        let Some(mut keys) = keys else {
            let join = join.builder().build_exec()?;
            return Ok(Some(if build == 0 { join } else { swap(&join)? }));
        };
        let mut hoard = Hoard::new(Arc::clone(&rows.schema), reservation, needs);
        if hoard.fill(&mut rows.read()).await?.is_err() {
            return Ok(None);
        }
        let table = own_table(join, hoard.into_rows()?, &keys[build], &self.context)?;
        Ok(table.map(|table| Arc::new(ProbeExec::new(join, build, table, std::mem::take(&mut keys[1 - build]))) as _))
    }
}

fn by_sorting(hash: &HashJoinExec) -> Result<Exec> {
    let merge = SortMergeJoinExec::try_new(
        Arc::clone(hash.left()),
        Arc::clone(hash.right()),
        hash.on().to_vec(),
        hash.filter().cloned(),
        hash.join_type,
        vec![SortOptions::default(); hash.on().len()],
        hash.null_equality,
    )?;
    let merge = Arc::new(merge.with_projection(hash.projection.as_deref().map(<[usize]>::to_vec))?);
    take_over(with_required_sorts(merge)?, &[sort::stand_in])
}
