//! ROLLUP, CUBE and GROUPING SETS as a cascade: each set is made from the groups of a finer one, not from the rows.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, new_null_array};
use datafusion::arrow::datatypes::{FieldRef, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, PhysicalGroupBy, evaluate_group_by};

use super::grouping::{Grouping, Rows, Terms};

/// Groups are fed to a coarser set in batches of this many, so that its table can tell whether it pays.
const BATCH_ROWS: usize = 8192;

/// Takes partial groups by all the keys, and gives the partial groups of every set.
pub struct Sets {
    fields: Vec<FieldRef>,
    /// Finest first.
    sets: Vec<Set>,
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

        let mut sets: Vec<Set> = Vec::new();
        for (columns, id) in wanted {
            let parent = sets.iter().rposition(|finer| columns.iter().all(|key| finer.columns.contains(key)));
            let coarser = columns.len() < parent.map_or(fields.len(), |parent| sets[parent].columns.len());
            let keys = columns.iter().map(|key| Arc::clone(&fields[*key])).collect();
            let grouping = || Grouping::new(keys, aggregate.aggr_expr().to_vec(), true, reservation.new_empty());
            sets.push(Set { columns, id, parent, grouping: coarser.then(grouping).transpose()? });
        }
        Ok(Self { fields, sets })
    }

    /// Gives the columns of whatever comes out, which is everything once the input has `ended`.
    pub fn add(&mut self, finest: Option<Rows>, ended: bool) -> Result<Vec<Vec<ArrayRef>>> {
        let finest = Vec::from_iter(finest);
        // By set, with every key, and NULL for those that it leaves out.
        let mut made: Vec<Vec<Rows>> = Vec::new();
        for set in &mut self.sets {
            made.push(set.add(set.parent.map_or(&finest, |parent| &made[parent]), ended, &self.fields)?);
        }
        let each = self.sets.iter().zip(made).flat_map(|(set, made)| made.into_iter().map(move |rows| (set, rows)));
        each.map(|(set, mut rows)| {
            rows.keys.push(set.id.to_array_of_size(rows.count)?);
            Ok(rows.into_columns())
        })
        .collect()
    }
}

impl Set {
    fn add(&mut self, finer: &[Rows], ended: bool, fields: &[FieldRef]) -> Result<Vec<Rows>> {
        let Some(grouping) = &mut self.grouping else { return Ok(finer.to_vec()) };
        let mut made = Vec::new();
        for rows in finer {
            for start in (0..rows.count).step_by(BATCH_ROWS) {
                let count = BATCH_ROWS.min(rows.count - start);
                let keys = self.columns.iter().map(|key| rows.keys[*key].slice(start, count)).collect();
                let values =
                    rows.values.iter().map(|state| state.iter().map(|part| part.slice(start, count)).collect());
                made.extend(grouping.add(Rows { count, keys, values: values.collect() }, Terms::States)?);
            }
        }
        if ended {
            made.extend(grouping.drain()?);
        }
        for rows in &mut made {
            let key = |(key, field): (usize, &FieldRef)| match self.columns.iter().position(|own| *own == key) {
                Some(position) => Arc::clone(&rows.keys[position]),
                None => new_null_array(field.data_type(), rows.count),
            };
            rows.keys = fields.iter().enumerate().map(key).collect();
        }
        Ok(made)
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
