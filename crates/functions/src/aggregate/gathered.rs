//! `array_agg` of flat values in no order. They stay in their columns, and are sorted by group only at the end, which
//! takes a fraction of the time of a [`Bag`](super::bag::Bag) for each group.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array, new_empty_array};
use arrow::compute::{concat, filter, take};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use itertools::Itertools;

use super::function::Setup;
use super::state::Groups;
use super::values::lists;

#[derive(Debug)]
pub struct Gathered {
    setup: Arc<Setup>,
    count: usize,
    /// Some values, and the group of each.
    batches: Vec<(ArrayRef, Vec<u32>)>,
    bytes: usize,
}

impl Gathered {
    pub fn new(setup: &Arc<Setup>) -> Self {
        Self { setup: Arc::clone(setup), count: 0, batches: Vec::new(), bytes: 0 }
    }

    /// Copies the values, which may be a small part of large buffers.
    fn push(&mut self, values: &ArrayRef, groups: Vec<u32>) -> Result<()> {
        let values: ArrayRef = match values.data_type() {
            DataType::Utf8View => Arc::new(values.as_string_view().gc()),
            DataType::BinaryView => Arc::new(values.as_binary_view().gc()),
            _ => take(values, &UInt32Array::from_iter_values(0..values.len() as u32), None)?,
        };
        self.bytes += values.get_array_memory_size() + groups.capacity() * size_of::<u32>();
        self.batches.push((values, groups));
        Ok(())
    }

    fn groups(&self) -> impl Iterator<Item = usize> {
        self.batches.iter().flat_map(|(_, groups)| groups).map(|group| *group as usize)
    }
}

impl Groups for Gathered {
    fn count(&self) -> usize {
        self.count
    }

    fn grow_to(&mut self, count: usize) {
        self.count = self.count.max(count);
    }

    fn add(&mut self, arguments: &[ArrayRef], groups: &[usize]) -> Result<()> {
        self.push(&arguments[0], groups.iter().map(|group| *group as u32).collect())
    }

    fn merge(&mut self, states: &ArrayRef, groups: &[usize]) -> Result<()> {
        let (shape, values) = crate::nested::lists::Lists::new(states)?.flatten(groups.len())?;
        self.push(&values, shape.rows().into_iter().map(|row| groups[row as usize] as u32).collect())
    }

    fn states(&self, count: usize) -> Result<ArrayRef> {
        self.results(count)
    }

    /// A counting sort, which keeps the order in which the rows came.
    fn results(&self, count: usize) -> Result<ArrayRef> {
        let mut lengths = vec![0; self.count];
        self.groups().for_each(|group| lengths[group] += 1);
        let mut next = lengths.iter().scan(0, |end, length| Some(std::mem::replace(end, *end + length))).collect_vec();
        let mut order = vec![0; lengths.iter().sum()];
        self.groups().enumerate().for_each(|(row, group)| {
            order[next[group]] = row as u32;
            next[group] += 1;
        });
        order.truncate(lengths[..count].iter().sum());
        let none = new_empty_array(&self.setup.arguments[0]);
        let all = concat(&self.batches.iter().map(|(values, _)| values).chain([&none]).map(Arc::as_ref).collect_vec())?;
        lists(&self.setup.result, lengths.into_iter().take(count), take(&all, &UInt32Array::from(order), None)?)
    }

    fn remove_first(&mut self, count: usize) {
        let batches = std::mem::take(&mut self.batches);
        (self.count, self.bytes) = (self.count - count, 0);
        for (values, groups) in batches.into_iter().take(if self.count == 0 { 0 } else { usize::MAX }) {
            let stays = BooleanArray::from_iter(groups.iter().map(|group| *group as usize >= count));
            let groups = groups.into_iter().filter_map(|group| group.checked_sub(count as u32)).collect();
            let kept = filter(&values, &stays).map_err(Into::into).and_then(|values| self.push(&values, groups));
            kept.expect("any flat column can be filtered");
        }
    }

    /// With room for the two copies that are made on the way out.
    fn bytes(&self) -> usize {
        3 * self.bytes + 2 * self.count * size_of::<usize>()
    }
}
