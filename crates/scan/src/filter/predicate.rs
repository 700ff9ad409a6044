//! Evaluates one predicate on the rows of a block that are left.
//!
//! A predicate on one column with few values, such as a date or a status, is evaluated once for each of those values, and
//! rows are then tested by their codes alone.

use std::sync::{Arc, Weak};

use arrow::array::{Array, ArrayRef, AsArray, NullArray, RecordBatch, RecordBatchOptions};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::error::Result;
use datafusion::logical_expr::Operator::{Gt, GtEq, Lt, LtEq};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use datafusion::physical_expr::utils::collect_columns;
use holdfast_protocol::Optimization;
use holdfast_tables::error::external;
use parking_lot::Mutex;

use super::selection::{Remaining, Selection};
use crate::parquet::block::{Block, Meaning, ROWS_PER_VALUE, Rows};
use crate::parquet::row_group::RowGroupReader;
use crate::vector::append_set_bits;

/// Small enough that the values which a filter works on stay in the processor's cache.
const WINDOW_ROWS: usize = 8192;

/// A task cannot yield while it tests a dictionary, so no more rows than these make a larger one worth that.
const MOST_SERVED_ROWS: usize = 1 << 20;

/// A dictionary, and which of its values pass, unless one makes the predicate fail.
type Verdicts = (Weak<dyn Array>, Option<BooleanBuffer>);

pub struct Predicate {
    pub expr: Arc<dyn PhysicalExpr>,
    columns: Vec<usize>,
    /// The scan's, with the columns that the filter does not use turned into NULLs, which cost nothing to make.
    schema: SchemaRef,
    /// For the last dictionary that it has met. The blocks of a row group share theirs.
    verdicts: Mutex<Option<Verdicts>>,
}

impl Predicate {
    pub fn new(expr: &Arc<dyn PhysicalExpr>, read: &Schema) -> Self {
        let mut columns: Vec<usize> = collect_columns(expr).iter().map(|column| column.index()).collect();
        columns.sort_unstable();
        columns.dedup();
        let field = |(position, field): (usize, &Arc<Field>)| {
            Field::new(
                field.name(),
                if columns.contains(&position) { field.data_type().clone() } else { DataType::Null },
                true,
            )
        };
        let schema = Arc::new(Schema::new(read.fields().iter().enumerate().map(field).collect::<Vec<_>>()));
        Self { expr: expr.clone(), columns, schema, verdicts: Mutex::default() }
    }

    pub fn columns(&self) -> &[usize] {
        &self.columns
    }

    /// `values` has an array for each of the filter's columns.
    fn passes(&self, values: Vec<ArrayRef>, rows: usize) -> Result<BooleanBuffer> {
        let mut arrays = vec![Arc::new(NullArray::new(rows)) as ArrayRef; self.schema.fields().len()];
        self.columns.iter().zip(values).for_each(|(column, values)| arrays[*column] = values);
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = RecordBatch::try_new_with_options(self.schema.clone(), arrays, &options)?;
        let verdicts = cast(&self.expr.evaluate(&batch)?.into_array(rows)?, &DataType::Boolean)?;
        let (passed, known) = verdicts.as_boolean().clone().into_parts();
        Ok(known.map_or_else(|| passed.clone(), |known| &passed & known.inner()))
    }

    /// Applies the predicate by way of its column's domain, if that is small for so many `rows`. False if it does not.
    pub fn apply_to_codes(&self, reader: &mut RowGroupReader, remaining: &mut Remaining, rows: usize) -> Result<bool> {
        if remaining.len() == 0 {
            return Ok(true);
        }
        let [column] = self.columns[..] else { return Ok(false) };
        let block = reader.block(column, &remaining.needed_rows()).map_err(external)?;
        if self.passes_all(reader, column, &block) {
            return Ok(true);
        }
        if block.domain_size().is_none_or(|size| size > rows_served(reader, column, &block, rows) / ROWS_PER_VALUE)
            || !Optimization::DictionaryFilter.fires()
        {
            return Ok(false);
        }
        // A value that makes the filter fail may be in no row, or only in rows that another filter drops first.
        let evaluate = || {
            let domain = reader.conform(column, || block.domain()).ok()?;
            self.passes(vec![domain.clone()], domain.len()).ok()
        };
        let wanted = match &*block {
            Block::Coded(_, Meaning::Entry(values)) => {
                let (mut verdicts, own) = (self.verdicts.lock(), Arc::downgrade(values));
                verdicts.take_if(|(known, _)| !known.ptr_eq(&own));
                verdicts.get_or_insert_with(|| (own, evaluate())).1.clone()
            }
            _ => evaluate(),
        };
        Ok(wanted.map(|wanted| remaining.keep_wanted(&block, &wanted)).is_some())
    }

    /// A bound that the least and the greatest value meet is met by all.
    fn passes_all(&self, reader: &RowGroupReader, column: usize, block: &Block) -> bool {
        let is_bound = self.expr.downcast_ref::<BinaryExpr>().is_some_and(|it| {
            matches!(it.op(), Lt | LtEq | Gt | GtEq) && it.left().is::<Column>() && it.right().is::<Literal>()
        });
        let extremes = is_bound.then(|| block.extremes()).flatten();
        let extremes = extremes.and_then(|extremes| reader.conform(column, || Ok(extremes)).ok());
        extremes.and_then(|it| self.passes(vec![it], 2).ok()).is_some_and(|passed| passed.count_set_bits() == 2)
    }

    /// Drops the rows that do not pass. If it fails, it has dropped none.
    pub fn apply_to_rows(&self, reader: &mut RowGroupReader, selection: &mut Selection) -> Result<()> {
        let mut kept = Vec::with_capacity(selection.len());
        for start in (0..selection.len()).step_by(WINDOW_ROWS) {
            holdfast_interrupt::check();
            let rows = selection.window(start, WINDOW_ROWS);
            let values = |column: &usize| {
                let block = reader.block(*column, &selection.rows())?;
                reader.conform(*column, || block.take(&rows))
            };
            let values = self.columns.iter().map(values).collect::<Result<_, _>>().map_err(external)?;
            let passed = self.passes(values, rows.len())?;
            match rows {
                Rows::Run(run) => append_set_bits(&passed, run.start as u32, &mut kept),
                Rows::Picked(rows) => {
                    let first = kept.len();
                    append_set_bits(&passed, 0, &mut kept);
                    kept[first..].iter_mut().for_each(|place| *place = rows[*place as usize]);
                }
            }
        }
        if kept.len() < selection.len() {
            *selection = Selection::Only(kept);
        }
        Ok(())
    }
}

/// How many rows the verdicts on a block's domain will serve, if `rows` of the block are left.
///
/// Those on a file's dictionary are kept for the whole row group. That is not counted for texts, of which a function may
/// need many times the memory.
fn rows_served(reader: &RowGroupReader, column: usize, block: &Block, rows: usize) -> usize {
    match block {
        Block::Coded(_, Meaning::Entry(values)) if values.data_type().is_primitive() && reader.is_whole(column) => {
            reader.in_row_group(rows).min(MOST_SERVED_ROWS)
        }
        _ => rows,
    }
}
