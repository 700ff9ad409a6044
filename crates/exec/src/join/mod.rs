//! Joins as a task runs them.
//!
//! A join between stages uses our own table, which a worker builds once for all its tasks if it is a broadcast.
//! DataFusion's operators run most joins of a query that is one task, and those with unusual keys or none. Of the joins
//! without keys, `band_join` takes some. Any hash join whose build side does not fit in memory ends up in `grace`.

mod grace;

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::{NullEquality, Result, internal_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode};
use futures::{StreamExt, TryFutureExt};
use holdfast_plan::body::{JoinDistribution, Operator};
use holdfast_plan::template::{Exec, Expr, Template};

pub use self::grace::stand_in;
use super::assemble::Assembler;
use super::broadcast::{Charged, unless_too_large};
use super::hash_join::{ProbeExec, Table, is_key_type};
use super::leaf;
use super::spill::{self, Hoard};
use super::stand_in::with_inputs;

type Rows = Arc<Charged<RecordBatch>>;

impl Assembler {
    pub(crate) async fn join(
        &mut self,
        operator: &Operator,
        template: &Template,
        build: usize,
        distribution: JoinDistribution,
    ) -> Result<Exec> {
        let (side, mut broadcast) = (&operator.inputs[build], None);
        let profiler = self.counters.profiler().clone();
        let (mut input, mut rows) = match distribution {
            JoinDistribution::Broadcast => {
                let read = broadcast.insert(self.broadcast(side).await?);
                match unless_too_large(
                    profiler.measure("Broadcast", self.env.shared.rows(read).inspect_ok(note_shared)).await,
                )? {
                    Some(rows) => (leaf::from_rows(Arc::clone(&rows))?, Some(rows)),
                    None => (Arc::clone(&read.plan), None),
                }
            }
            JoinDistribution::Colocated => {
                let left = self.plan(side).await?;
                let (input, rows) = self.hold(left).await?;
                self.held.extend(rows.clone().map(|rows| (operator.node, rows)));
                (input, rows)
            }
            _ => (self.operator(side).await?, None),
        };
        let mut inputs = vec![self.operator(&operator.inputs[1 - build]).await?];
        self.held.remove(&operator.node);
        inputs.insert(build, Arc::clone(&input));
        let mut join = self.decode(template, operator, inputs).await?;
        let keys = join.downcast_ref().and_then(plain_keys).filter(|_| distribution != JoinDistribution::Local);
        if keys.is_some() && distribution == JoinDistribution::Partitioned {
            (input, rows) = self.hold(self.tune(input, side)?).await?;
            let mut inputs: Vec<Exec> = join.children().into_iter().cloned().collect();
            inputs[build] = input;
            join = with_inputs(join, inputs)?;
        }
        if let (Some(hash), Some(mut keys), Some(rows)) = (join.downcast_ref::<HashJoinExec>(), keys, rows) {
            let table = match &broadcast {
                Some(read) => {
                    let table = self.env.shared.table(read, operator.node, &keys[build], nulls_match(hash));
                    unless_too_large(profiler.measure("JoinBuild", table).await)?
                }
                None => {
                    profiler.measure("JoinBuild", async { own_table(hash, rows, &keys[build], &self.context) }).await?
                }
            };
            if let Some(table) = table {
                return Ok(Arc::new(ProbeExec::new(hash, build, table, std::mem::take(&mut keys[1 - build]))));
            }
        }
        if build == 0 { Ok(join) } else { swap(&join) }
    }

    /// Runs the plan for as long as its rows fit in memory. Gives what stands for it from now on, and its rows if they
    /// all do.
    async fn hold(&self, plan: Exec) -> Result<(Exec, Option<Rows>)> {
        self.counters.profiler().measure("JoinRows", self.gather(plan)).await
    }

    async fn gather(&self, plan: Exec) -> Result<(Exec, Option<Rows>)> {
        let mut hoard = Hoard::new(plan.schema(), spill::reservation("rows of a join", &self.context), Table::needs);
        let mut rest = plan.execute(0, Arc::clone(&self.context))?.boxed();
        let fits = hoard.fill(&mut rest).await?.is_ok();
        self.counters.add_finished(&plan);
        if !fits {
            return Ok((leaf::from_stream(plan.schema(), hoard.into_stream().chain(rest).boxed())?, None));
        }
        let rows = hoard.into_rows()?;
        Ok((leaf::from_rows(Arc::clone(&rows))?, Some(rows)))
    }
}

fn note_shared(rows: &Rows) {
    super::profiler::note_shared(rows.value.num_rows(), rows.value.get_array_memory_size());
}

/// `None` if there is no memory for it.
fn own_table(join: &HashJoinExec, rows: Rows, keys: &[usize], context: &TaskContext) -> Result<Option<Arc<Table>>> {
    let reservation = MemoryConsumer::new("join").register(context.memory_pool());
    unless_too_large(Table::build(rows, keys, nulls_match(join), reservation).map(Arc::new))
}

fn nulls_match(join: &HashJoinExec) -> bool {
    join.null_equality == NullEquality::NullEqualsNull
}

/// The key columns of each side, if they are of one type, which our table takes.
fn plain_keys(join: &HashJoinExec) -> Option<[Vec<usize>; 2]> {
    let (left, right) = (join.left().schema(), join.right().schema());
    let pair = |(a, b): &(Expr, Expr)| {
        let (a, b) = (a.downcast_ref::<Column>()?.index(), b.downcast_ref::<Column>()?.index());
        let data_type = left.field(a).data_type();
        (data_type == right.field(b).data_type() && is_key_type(data_type)).then_some((a, b))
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
