//! Joins as a task runs them.
//!
//! A join between stages uses our own table, which a worker builds once for all its tasks if it is a broadcast.
//! DataFusion's operators run the joins of a query that is one task, those with unusual keys or none, and, by
//! sorting, every attempt after one that ran out of memory. Of the joins without keys, `band_join` takes some.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{NullEquality, Result, internal_err};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode, SortMergeJoinExec,
};
use holdfast_plan::body::{JoinDistribution, Operator};
use holdfast_plan::template::{Exec, Expr, Template};

use super::assemble::{Assembler, with_required_sorts};
use super::broadcast::{self, Charged};
use super::hash_join::{ProbeExec, Table};
use super::leaf;

impl Assembler {
    pub(crate) async fn join(
        &mut self,
        operator: &Operator,
        template: &Template,
        build: usize,
        distribution: JoinDistribution,
    ) -> Result<Exec> {
        let mut broadcast = None;
        let held = if distribution == JoinDistribution::Broadcast && !self.spilling {
            let read = self.broadcast(&operator.inputs[build]).await?;
            let rows = self.env.shared.rows(&read).await?;
            leaf::from_rows(Arc::clone(&broadcast.insert((read, rows)).1))?
        } else if distribution == JoinDistribution::Colocated && !self.spilling {
            let left = self.plan(&operator.inputs[build]).await?;
            let rows = self.hold(left).await?;
            self.held.insert(operator.node, Arc::clone(&rows));
            leaf::from_rows(rows)?
        } else {
            self.operator(&operator.inputs[build]).await?
        };
        let mut inputs = vec![self.operator(&operator.inputs[1 - build]).await?];
        let collected = self.held.remove(&operator.node);
        inputs.insert(build, Arc::clone(&held));
        let join = self.decode(template, operator, inputs).await?;
        let hash = join.downcast_ref::<HashJoinExec>();
        if let (Some(hash), true) = (hash, self.spilling) {
            return by_sorting(hash);
        }
        let (Some(hash), Some(mut keys), false) =
            (hash, hash.and_then(plain_keys), distribution == JoinDistribution::Local)
        else {
            return if build == 0 { Ok(join) } else { swap(&join) };
        };
        let nulls_match = hash.null_equality == NullEquality::NullEqualsNull;
        let table = match broadcast {
            Some((read, _)) => self.env.shared.table(&read, operator.node, &keys[build], nulls_match).await?,
            None => {
                let pool = self.context.memory_pool();
                let rows = match collected {
                    Some(rows) => rows,
                    None => self.hold(self.tune(held, &operator.inputs[build])?).await?,
                };
                Arc::new(Table::build(rows, &keys[build], nulls_match, MemoryConsumer::new("join").register(pool))?)
            }
        };
        Ok(Arc::new(ProbeExec::new(hash, build, table, std::mem::take(&mut keys[1 - build]))))
    }

    async fn hold(&self, plan: Exec) -> Result<Arc<Charged<RecordBatch>>> {
        let rows = broadcast::collect(&plan, &self.context, self.context.memory_pool()).await?;
        self.counters.add_finished(&plan);
        Ok(rows)
    }
}

/// The key columns of each side, if they are of one type and are equal only when their bits are.
fn plain_keys(join: &HashJoinExec) -> Option<[Vec<usize>; 2]> {
    let (left, right) = (join.left().schema(), join.right().schema());
    let pair = |(a, b): &(Expr, Expr)| {
        let (a, b) = (a.downcast_ref::<Column>()?.index(), b.downcast_ref::<Column>()?.index());
        let data_type = left.field(a).data_type();
        let is_plain = (data_type.is_primitive() && !data_type.is_floating()) || data_type.is_string();
        (data_type == right.field(b).data_type() && (is_plain || data_type == &DataType::Boolean)).then_some((a, b))
    };
    let (left, right) = join.on().iter().map(pair).collect::<Option<(Vec<_>, Vec<_>)>>()?;
    Some([left, right])
}

/// The same join with the same columns, but with the right side held in memory.
fn swap(join: &Exec) -> Result<Exec> {
    if let Some(hash) = join.downcast_ref::<HashJoinExec>() {
        hash.swap_inputs(PartitionMode::CollectLeft)
    } else if let Some(nested) = join.downcast_ref::<NestedLoopJoinExec>() {
        nested.swap_inputs()
    } else if let Some(cross) = join.downcast_ref::<CrossJoinExec>() {
        cross.swap_inputs()
    } else {
        internal_err!("{} is not a join", join.name())
    }
}

/// A hash join cannot spill. A sort can, and so can a nested loop.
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
    with_required_sorts(Arc::new(merge.with_projection(hash.projection.as_deref().map(<[usize]>::to_vec))?))
}
