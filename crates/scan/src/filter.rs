//! Late materialization: finds the rows of a block that pass a scan's predicates, touching as few values as it can.
//!
//! A filter on one column with few values, such as a date or a status, is evaluated once for each of those values, and
//! rows are then tested by their codes alone. The other filters see only the rows that are left.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{ArrayRef, AsArray, BooleanBufferBuilder, NullArray, RecordBatch, RecordBatchOptions};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::error::Result;
use datafusion::logical_expr::Operator::{Gt, GtEq, Lt, LtEq};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use datafusion::physical_expr::utils::collect_columns;
use holdfast_tables::error::external;

use crate::parquet::block::{Block, Rows, to_bits};
use crate::parquet::row_group::RowGroupReader;

/// Small enough that the values which a filter works on stay in the processor's cache.
const WINDOW_ROWS: usize = 8192;

/// A domain is worth evaluating if it has at most one value for this many rows.
const ROWS_PER_VALUE: usize = 4;

/// Rows of a block.
pub enum Selection {
    All(usize),
    Only(Vec<u32>),
}

impl Selection {
    pub fn len(&self) -> usize {
        match self {
            Self::All(rows) => *rows,
            Self::Only(rows) => rows.len(),
        }
    }

    /// At most `length` of them, from the `start`th on.
    pub fn window(&self, start: usize, length: usize) -> Rows<'_> {
        let window = start..self.len().min(start + length);
        match self {
            Self::All(_) => Rows::Run(window),
            Self::Only(rows) => Rows::Picked(&rows[window]),
        }
    }

    /// The rows of a block whose bits are set.
    pub fn from_bits(bits: &BooleanBuffer) -> Self {
        let mut rows = match bits.count_set_bits() {
            kept if kept == bits.len() => return Self::All(kept),
            kept => Vec::with_capacity(kept),
        };
        rows.extend(bits.set_indices_u32());
        Self::Only(rows)
    }

    /// Appends a bit for each of the block's rows.
    pub fn append_to(&self, bits: &mut BooleanBufferBuilder, block_rows: usize) {
        let first = bits.len();
        bits.append_n(block_rows, matches!(self, Self::All(_)));
        if let Self::Only(rows) = self {
            rows.iter().for_each(|row| bits.set_bit(first + *row as usize, true));
        }
    }

    fn from_flags(keep: &[u8]) -> Self {
        let words: Vec<u64> = to_bits(keep).collect();
        Self::from_bits(&BooleanBuffer::new(words.into(), 0, keep.len()))
    }
}

struct Filter {
    expr: Arc<dyn PhysicalExpr>,
    columns: Vec<usize>,
    /// The scan's, with the columns that the filter does not use turned into NULLs, which cost nothing to make.
    schema: SchemaRef,
}

impl Filter {
    fn new(expr: &Arc<dyn PhysicalExpr>, read: &Schema) -> Self {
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
        Self { expr: expr.clone(), columns, schema }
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

    /// Applies the filter to `keep` by way of its column's domain. False if it cannot.
    fn apply_to_codes(&self, reader: &mut RowGroupReader, keep: &mut [u8]) -> Result<bool> {
        let [column] = self.columns[..] else { return Ok(false) };
        let block = reader.block(column).map_err(external)?;
        if self.passes_all(reader, column, &block) {
            return Ok(true);
        }
        let Some(domain) = block.domain((keep.len() / ROWS_PER_VALUE).max(1)) else { return Ok(false) };
        // A value that makes the filter fail may be in no row, or only in rows that another filter drops first.
        let values = domain.len();
        let wanted =
            reader.conform(column, || Ok(domain)).ok().and_then(|domain| self.passes(vec![domain], values).ok());
        Ok(wanted.map(|wanted| block.keep_wanted(&wanted, keep)).is_some())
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

    /// `None` if all of them pass.
    fn apply_to_rows(&self, reader: &mut RowGroupReader, selection: &Selection) -> Result<Option<Selection>> {
        let mut kept = Vec::with_capacity(selection.len());
        for start in (0..selection.len()).step_by(WINDOW_ROWS) {
            let rows = selection.window(start, WINDOW_ROWS);
            let values = |column: &usize| {
                let block = reader.block(*column)?;
                reader.conform(*column, || block.take(&rows))
            };
            let values = self.columns.iter().map(values).collect::<Result<_, _>>().map_err(external)?;
            let passed = self.passes(values, rows.len())?;
            match rows {
                Rows::Run(run) => kept.extend(passed.set_indices_u32().map(|row| row + run.start as u32)),
                Rows::Picked(rows) => kept.extend(passed.set_indices().map(|row| rows[row])),
            }
        }
        Ok((kept.len() < selection.len()).then_some(Selection::Only(kept)))
    }
}

/// Drops rows that an operator above would drop anyway, which saves making their other columns.
struct Hint {
    filter: Filter,
    /// The blocks that it sits out, after one in which it dropped too little.
    resting: AtomicU32,
}

impl Hint {
    const RESTING_BLOCKS: u32 = 7;

    fn apply(&self, reader: &mut RowGroupReader, selection: Selection) -> Selection {
        if self.resting.fetch_update(Relaxed, Relaxed, |blocks| blocks.checked_sub(1)).is_ok() {
            return selection;
        }
        let fewer = self.filter.apply_to_rows(reader, &selection).ok().flatten();
        // A top-k has no threshold yet during its first block.
        let has_started = self.filter.expr.snapshot_generation() > 1;
        if has_started && fewer.as_ref().is_none_or(|fewer| fewer.len() > selection.len() / 2) {
            self.resting.store(Self::RESTING_BLOCKS, Relaxed);
        }
        fewer.unwrap_or(selection)
    }
}

pub struct Filters {
    exact: Vec<Filter>,
    hints: Vec<Hint>,
}

impl Filters {
    /// `read` has the columns that the expressions refer to.
    pub fn new(exact: &[Arc<dyn PhysicalExpr>], hints: &[Arc<dyn PhysicalExpr>], read: &Schema) -> Self {
        let hint = |expr| Hint { filter: Filter::new(expr, read), resting: AtomicU32::new(0) };
        Self {
            exact: exact.iter().map(|expr| Filter::new(expr, read)).collect(),
            hints: hints.iter().map(hint).collect(),
        }
    }

    /// `live` has a bit for each row of the row group. A filter never sees a row that an earlier one would have
    /// dropped, unless it is sure not to fail on it.
    pub fn select(&self, reader: &mut RowGroupReader, live: Option<&BooleanBuffer>) -> Result<Selection> {
        let rows = reader.current();
        let mut keep: Vec<u8> = match live {
            Some(live) => live.slice(rows.start, rows.len()).iter().map(u8::from).collect(),
            None if self.exact.is_empty() && self.hints.is_empty() => return Ok(Selection::All(rows.len())),
            None => vec![1; rows.len()],
        };
        let mut remaining = Vec::new();
        for filter in &self.exact {
            if keep.contains(&1) && !filter.apply_to_codes(reader, &mut keep)? {
                remaining.push(filter);
            }
        }
        let mut selection = Selection::from_flags(&keep);
        for filter in remaining {
            selection = filter.apply_to_rows(reader, &selection)?.unwrap_or(selection);
        }
        Ok(self.hints.iter().fold(selection, |selection, hint| hint.apply(reader, selection)))
    }
}
