//! The three steps that divide rows into ranges of their sort keys: sample, choose bounds, route. Key ranges
//! come with their boundaries, and need only the last.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, UInt64Array};
use datafusion::arrow::compute::{cast, take_record_batch};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use futures::StreamExt;
use holdfast_plan::body::Routing;
use holdfast_plan::graph::SortKey;
use holdfast_plan::template::Exec;

use super::leaf;

pub fn sample(input: Exec, stride: u64) -> Result<Exec> {
    leaf::from_fn(input.schema(), move |context| {
        let mut next = 0;
        let sampled = input.execute(0, context)?.map(move |batch| {
            let batch = batch?;
            let rows = batch.num_rows() as u64;
            let picked = UInt64Array::from_iter_values((next..rows).step_by(stride as usize));
            next = next + picked.len() as u64 * stride - rows;
            Ok(take_record_batch(&batch, &picked)?)
        });
        Ok(sampled.boxed())
    })
}

/// At most `ranges - 1` rows of the sample.
pub fn bounds(sample: &RecordBatch, keys: &[SortKey], ranges: u32) -> Result<RecordBatch> {
    let rows = converter(sample, keys)?.convert_columns(&key_columns(sample, keys))?;
    let mut order: Vec<usize> = (0..sample.num_rows()).collect();
    order.sort_unstable_by_key(|row| rows.row(*row));
    let picked = (1..ranges as usize).filter_map(|range| order.get(range * order.len() / ranges as usize));
    Ok(take_record_batch(sample, &UInt64Array::from_iter_values(picked.map(|row| *row as u64)))?)
}

/// The key range of each key.
pub fn key_ranges(keys: &ArrayRef, boundaries: &[i64]) -> Result<Vec<u32>> {
    let keys = cast(keys, &DataType::Int64)?;
    Ok(keys
        .as_primitive::<Int64Type>()
        .iter()
        .map(|key| key.map_or(0, |key| Routing::key_range_of(boundaries, key)))
        .collect())
}

pub struct Ranges {
    keys: Vec<SortKey>,
    converter: RowConverter,
    bounds: Rows,
    /// The bounds, least first.
    order: Vec<usize>,
}

impl Ranges {
    pub fn new(keys: Vec<SortKey>, bounds: &RecordBatch) -> Result<Self> {
        let converter = converter(bounds, &keys)?;
        let bounds = converter.convert_columns(&key_columns(bounds, &keys))?;
        let mut order: Vec<usize> = (0..bounds.num_rows()).collect();
        order.sort_unstable_by_key(|row| bounds.row(*row));
        Ok(Self { keys, converter, bounds, order })
    }

    /// The range of each row.
    pub fn of(&self, batch: &RecordBatch) -> Result<Vec<u32>> {
        let rows = self.converter.convert_columns(&key_columns(batch, &self.keys))?;
        Ok(rows.iter().map(|row| self.order.partition_point(|bound| self.bounds.row(*bound) < row) as u32).collect())
    }
}

fn converter(batch: &RecordBatch, keys: &[SortKey]) -> Result<RowConverter> {
    let field =
        |key: &SortKey| SortField::new_with_options(batch.column(key.column).data_type().clone(), key.options());
    Ok(RowConverter::new(keys.iter().map(field).collect())?)
}

fn key_columns(batch: &RecordBatch, keys: &[SortKey]) -> Vec<ArrayRef> {
    keys.iter().map(|key| Arc::clone(batch.column(key.column))).collect()
}
