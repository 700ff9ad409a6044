//! ROLLUP, CUBE and GROUPING SETS as a cascade: each set is made from the groups of a finer one, not from the rows.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, new_null_array};
use datafusion::arrow::datatypes::{FieldRef, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation, UnboundedMemoryPool};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, PhysicalGroupBy, evaluate_group_by};
use itertools::Itertools;

use super::grouping::{Grouping, Rows, Terms};

/// Groups are fed to a coarser set in batches of this many, so that its table can tell whether it pays.
const BATCH_ROWS: usize = 8192;

/// Takes partial groups by all the keys, and gives the partial groups of every set.
pub struct Sets {
    fields: Vec<FieldRef>,
    /// Finest first.
    sets: Vec<Set>,
    /// Sets, with the finer groups that they have yet to take in. The last goes first, so that only the groups along one
    /// path of the cascade are held outside a table.
    pending: Vec<(usize, Rows)>,
    /// Once the input has ended, the sets that may still hold groups.
    undrained: Option<Range<usize>>,
    /// Adds up the tables of all sets, which ask for memory as one: a task's pool refuses no small reservation.
    tally: Arc<dyn MemoryPool>,
    reservation: MemoryReservation,
}

struct Set {
    /// The keys that it groups by.
    columns: Vec<usize>,
    /// The value of the column that tells the sets apart.
    id: ScalarValue,
    /// The earlier set that it is made from, if not from the input.
    parent: Option<usize>,
    /// None if it has the same keys as its parent.
    grouping: Option<Grouping>,
}

impl Sets {
    pub fn new(aggregate: &AggregateExec, reservation: &MemoryReservation) -> Result<Self> {
        let groups = aggregate.group_expr();
        let fields = aggregate.schema().fields()[..groups.expr().len()].to_vec();
        let columns_of = |nulled: &Vec<bool>| (0..nulled.len()).filter(|key| !nulled[*key]).collect::<Vec<_>>();
        let mut wanted: Vec<_> = groups.groups().iter().map(columns_of).zip(ids(groups)?).collect();
        wanted.sort_by_key(|(columns, _)| std::cmp::Reverse(columns.len()));

        let tally: Arc<dyn MemoryPool> = Arc::new(UnboundedMemoryPool::default());
        let tallied = MemoryConsumer::new("grouping sets").register(&tally);
        let mut sets: Vec<Set> = Vec::new();
        for (columns, id) in wanted {
            let parent = sets.iter().rposition(|finer| columns.iter().all(|key| finer.columns.contains(key)));
            let coarser = columns.len() < parent.map_or(fields.len(), |parent| sets[parent].columns.len());
            let keys = columns.iter().map(|key| Arc::clone(&fields[*key])).collect();
            let grouping = || Grouping::new(keys, aggregate.aggr_expr().to_vec(), true, tallied.new_empty());
            sets.push(Set { columns, id, parent, grouping: coarser.then(grouping).transpose()? });
        }
        Ok(Self { fields, sets, pending: Vec::new(), undrained: None, tally, reservation: reservation.new_empty() })
    }

    /// Call [`Self::take`] until it gives nothing, before adding more.
    pub fn add(&mut self, finest: Option<Rows>, ended: bool) {
        finest.iter().for_each(|rows| self.hand_down(None, rows));
        self.undrained = ended.then_some(0..self.sets.len());
    }

    pub fn has_ended(&self) -> bool {
        self.undrained.is_some()
    }

    /// The next groups of one set. Once the input has ended, all come out.
    pub fn take(&mut self) -> Result<Option<Rows>> {
        loop {
            let (index, made) = if let Some((index, finer)) = self.pending.last_mut() {
                let (index, count) = (*index, BATCH_ROWS.min(finer.count));
                let batch = finer.slice(0, count);
                *finer = finer.slice(count, finer.count - count);
                self.pending.pop_if(|(_, finer)| finer.count == 0);
                match self.sets[index].add(batch)? {
                    None if self.reservation.try_resize(self.tally.reserved()).is_err() => {
                        (index, self.sets[index].drain()?)
                    }
                    made => (index, made),
                }
            } else if let Some(index) = self.undrained.as_mut().and_then(Iterator::next) {
                (index, self.sets[index].drain()?)
            } else {
                return Ok(None);
            };
            if let Some(mut rows) = made {
                self.reservation.shrink(self.reservation.size().saturating_sub(self.tally.reserved()));
                rows.keys = self.sets[index].with_every_key(&rows, &self.fields);
                self.hand_down(Some(index), &rows);
                rows.keys.push(self.sets[index].id.to_array_of_size(rows.count)?);
                return Ok(Some(rows));
            }
        }
    }

    fn hand_down(&mut self, parent: Option<usize>, rows: &Rows) {
        let children = self.sets.iter().positions(|set| set.parent == parent);
        self.pending.extend(children.map(|child| (child, rows.clone())));
    }
}

impl Set {
    fn add(&mut self, mut finer: Rows) -> Result<Option<Rows>> {
        finer.keys = self.columns.iter().map(|key| Arc::clone(&finer.keys[*key])).collect();
        match &mut self.grouping {
            Some(grouping) => grouping.add(finer, Terms::States),
            None => Ok(Some(finer)),
        }
    }

    fn drain(&mut self) -> Result<Option<Rows>> {
        self.grouping.as_mut().map_or(Ok(None), Grouping::drain)
    }

    /// NULL for those that it leaves out.
    fn with_every_key(&self, rows: &Rows, fields: &[FieldRef]) -> Vec<ArrayRef> {
        let key = |(key, field): (usize, &FieldRef)| match self.columns.iter().position(|own| *own == key) {
            Some(position) => Arc::clone(&rows.keys[position]),
            None => new_null_array(field.data_type(), rows.count),
        };
        fields.iter().enumerate().map(key).collect()
    }
}

/// Has DataFusion group one row of NULLs, to learn how it numbers the sets.
fn ids(groups: &PhysicalGroupBy) -> Result<Vec<ScalarValue>> {
    let nulls = groups.null_expr().to_vec();
    let over_nulls = PhysicalGroupBy::new(nulls.clone(), nulls, groups.groups().to_vec(), true);
    let one = RecordBatchOptions::new().with_row_count(Some(1));
    let row = RecordBatch::try_new_with_options(Arc::new(Schema::empty()), Vec::new(), &one)?;
    let sets = evaluate_group_by(&over_nulls, &row)?;
    sets.iter().map(|keys| ScalarValue::try_from_array(&keys[groups.expr().len()], 0)).collect()
}
