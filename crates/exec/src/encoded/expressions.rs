//! Evaluates an operator's expressions on encoded batches.
//!
//! A *part* is a largest subexpression whose columns all share their codes. It is computed for the values of their
//! dictionaries, once, and then stands in its expression as one more coded column:
//!
//! ```text
//! CASE WHEN lower(day_name) = 'sunday' THEN price * quantity END
//!           \------ a part ----------/
//! ```
//!
//! What is left is computed for each row, by DataFusion on plain columns, unless it can be [`Narrow`].
//!
//! A dictionary has values that no row has, or only rows that a `CASE` keeps from the part. So a part that fails is no
//! error. The batch is then evaluated without parts, and only that can fail the query.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch};
use datafusion::arrow::compute::concat;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{DynamicFilterTracking, ScalarFunctionExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use holdfast_columns::{Coded, PerDictionary, coded, encoded_batch, flat, is_encoded, narrowed, plain};
use holdfast_functions::kernel::bytes_of_rows;
use holdfast_plan::template::Expr;
use holdfast_protocol::Optimization;
use holdfast_shuffle::without_slack;
use itertools::Itertools;

use super::narrow::Narrow;
use crate::batches::BATCH_ROWS;
use crate::spill;

/// No part is computed for a larger dictionary, since the task cannot yield meanwhile.
const MOST_VALUES: usize = 1 << 18;
const MOST_PART_BYTES: usize = 32 << 20;
/// A part of more than a batch's values is kept only while its task holds at most this fraction of its share of memory.
/// Parts cannot be spilled, and a query may have any number of them.
const SHARE_DIVISOR: usize = 4;
/// Larger results are left to the rows, so that a function's limit on the size of a batch counts each row's.
const MOST_VALUE_BYTES: usize = 4 << 10;
/// What a part is given at a time. A function may need many times that, and for values that no row has.
const MOST_OPERAND_BYTES: usize = 1 << 20;
const MOST_REWRITES: usize = 32;

/// For each of the columns that expressions compute with: the first of them that has the same codes, if it is coded and
/// its dictionary is worth evaluating.
type Sharing = Vec<Option<usize>>;

pub struct Expressions {
    exprs: Vec<Expr>,
    schema: SchemaRef,
    /// The columns that expressions compute with, in order.
    operands: Vec<(usize, PerDictionary<()>)>,
    rewrites: HashMap<Sharing, Rewrite>,
    memory: Memory,
}

#[derive(Clone)]
struct Memory {
    pool: Arc<dyn MemoryPool>,
    /// What the whole task may hold with a large part.
    most_bytes: usize,
}

/// The expressions, for batches whose columns share their codes in one way.
struct Rewrite {
    parts: Vec<Part>,
    /// Over the batch's columns, and after those the parts.
    exprs: Vec<Rest>,
}

struct Part {
    expr: Compact,
    /// `Some(None)` if it cannot be computed for these dictionaries.
    results: PerDictionary<Option<(ArrayRef, MemoryReservation)>>,
}

enum Rest {
    Column(usize),
    Computed(Compact, Option<Narrow>),
}

/// An expression over a batch of only the `columns` that it reads, so that no others need values.
pub struct Compact {
    expr: Expr,
    columns: Vec<usize>,
}

/// The expressions, ready for one batch.
pub struct Values<'a> {
    batch: &'a RecordBatch,
    exprs: &'a [Expr],
    /// `None` if the batch is plain, and the expressions can take it as it is.
    rewritten: Option<&'a [Rest]>,
    /// Those of the batch, and then the parts.
    columns: Vec<ArrayRef>,
    /// The values that have been made of each so far.
    flat: Vec<Option<ArrayRef>>,
    plain: Vec<Option<ArrayRef>>,
}

impl Expressions {
    pub fn new(exprs: Vec<Expr>, schema: SchemaRef, context: &TaskContext) -> Self {
        let operands = exprs.iter().filter(|expr| !expr.is::<Column>()).flat_map(columns_of).sorted().dedup();
        let operands = operands.map(|column| (column, PerDictionary::default())).collect();
        let memory =
            Memory { pool: Arc::clone(context.memory_pool()), most_bytes: spill::share_bytes(context) / SHARE_DIVISOR };
        Self { exprs, schema, operands, rewrites: HashMap::new(), memory }
    }

    pub fn over<'a>(&'a mut self, batch: &'a RecordBatch) -> Result<Values<'a>> {
        let mut columns = batch.columns().to_vec();
        if !columns.iter().any(is_encoded) {
            return Ok(Values { batch, exprs: &self.exprs, rewritten: None, columns, flat: vec![], plain: vec![] });
        }
        let mut sharing = self.sharing(batch);
        let memory = self.memory.clone();
        let parts = self.rewrite(&sharing)?.parts.iter_mut().map(|part| part.column(batch, &memory));
        match parts.collect::<Option<Vec<_>>>() {
            Some(parts) => columns.extend(parts),
            None => {
                sharing.fill(None);
                self.rewrite(&sharing)?;
            }
        }
        let (rewritten, none) = (Some(&self.rewrites[&sharing].exprs[..]), vec![None; columns.len()]);
        Ok(Values { batch, exprs: &self.exprs, rewritten, columns, flat: none.clone(), plain: none })
    }

    fn sharing(&mut self, batch: &RecordBatch) -> Sharing {
        let is_enabled = Optimization::DictionaryExpression.is_enabled();
        let worth_it = |(column, rows): &mut (usize, PerDictionary<()>)| {
            let coded = Coded::of(batch.column(*column)).filter(|it| is_enabled && it.values.len() <= MOST_VALUES)?;
            rows.entry_if_it_pays(&[coded]).map(|_| coded)
        };
        let all = self.operands.iter_mut().map(worth_it).collect_vec();
        let first_like = |own: Coded| all.iter().position(|other| other.is_some_and(|it| it.shares_codes_with(&own)));
        all.iter().map(|coded| coded.and_then(first_like)).collect()
    }

    fn rewrite(&mut self, sharing: &Sharing) -> Result<&mut Rewrite> {
        if !self.rewrites.contains_key(sharing) {
            if self.rewrites.len() == MOST_REWRITES {
                self.rewrites.clear();
            }
            let shared =
                self.operands.iter().zip(sharing).filter_map(|((column, _), first)| Some((*column, (*first)?)));
            self.rewrites.insert(sharing.clone(), Rewrite::new(&self.exprs, &self.schema, &shared.collect())?);
        }
        Ok(self.rewrites.get_mut(sharing).expect("it has been made"))
    }
}

impl Rewrite {
    /// Columns share their codes if `shared` gives them the same number.
    fn new(exprs: &[Expr], schema: &Schema, shared: &HashMap<usize, usize>) -> Result<Self> {
        let (mut parts, mut fields, mut known) = (Vec::new(), schema.fields().to_vec(), HashMap::new());
        let is_part = |node: &Expr| {
            let sources = || columns_of(node).into_iter().map(|column| shared.get(&column));
            !node.is::<Column>() && matches!(sources().all_equal_value(), Ok(Some(_))) && can_run_for_any_value(node)
        };
        let mut replace_part = |node: Expr| {
            if !is_part(&node) {
                return Ok(Transformed::no(node));
            }
            let column = *known.entry(Arc::clone(&node)).or_insert(fields.len());
            if column == fields.len() {
                fields.push(Arc::new(Field::new("", node.data_type(schema)?, true)));
                parts.push(Part { expr: Compact::new(&node)?, results: PerDictionary::default() });
            }
            Ok(Transformed::new(Arc::new(Column::new("", column)) as Expr, true, TreeNodeRecursion::Jump))
        };
        // A dynamic filter changes from batch to batch.
        let may_have_parts =
            |expr: &Expr| !shared.is_empty() && !DynamicFilterTracking::classify(expr).contains_dynamic_filter();
        let without_parts = |expr: &Expr| match may_have_parts(expr) {
            true => Arc::clone(expr).transform_down(&mut replace_part).data(),
            false => Ok(Arc::clone(expr)),
        };
        let exprs: Vec<Expr> = exprs.iter().map(without_parts).try_collect()?;
        let schema = Schema::new(fields);
        let rest = |expr: &Expr| match expr.downcast_ref::<Column>() {
            Some(column) => Ok(Rest::Column(column.index())),
            None => Compact::new(expr).map(|compact| Rest::Computed(compact, Narrow::new(expr, &schema))),
        };
        Ok(Self { parts, exprs: exprs.iter().map(rest).try_collect()? })
    }
}

impl Part {
    /// Its value for each row, as a coded column.
    fn column(&mut self, batch: &RecordBatch, memory: &Memory) -> Option<ArrayRef> {
        let operands = Coded::together(self.expr.columns.iter().map(|column| batch.column(*column)))?;
        let results = self.results.entry(&operands).get_or_insert_with(|| self.expr.for_each_value(&operands, memory));
        results.as_ref().map(|(results, _)| coded(operands[0].codes.clone(), Arc::clone(results)))
    }
}

impl Compact {
    pub fn new(expr: &Expr) -> Result<Self> {
        let columns = columns_of(expr);
        let renumber = |node: Expr| {
            let position = node.downcast_ref::<Column>().and_then(|it| columns.binary_search(&it.index()).ok());
            Ok(position.map_or(Transformed::no(node), |it| Transformed::yes(Arc::new(Column::new("", it)) as Expr)))
        };
        Ok(Self { expr: Arc::clone(expr).transform_up(renumber).data()?, columns })
    }

    /// `None` if it fails for some value, or if a value or the results are too large.
    fn for_each_value(&self, operands: &[Coded], memory: &Memory) -> Option<(ArrayRef, MemoryReservation)> {
        let (count, mut results) = (operands[0].values.len(), Vec::new());
        let reservation = MemoryConsumer::new("results for a dictionary").register(&memory.pool);
        for run in runs_of_values(operands)? {
            let (start, rows) = (run.start, run.len());
            let values = operands.iter().map(|operand| plain(&operand.values.slice(start, rows)));
            let batch = encoded_batch(values.try_collect().ok()?, rows).ok()?;
            let result = self.expr.evaluate(&batch).ok()?.into_array(rows).ok()?;
            if bytes_of_rows(&result).iter().any(|bytes| *bytes > MOST_VALUE_BYTES) {
                return None;
            }
            // The start of a text would keep all of that text in memory.
            let (result, bytes) = without_slack(&encoded_batch(vec![result], rows).ok()?).ok()?;
            reservation.try_grow(bytes).ok()?;
            let is_short = count > BATCH_ROWS && memory.pool.reserved() > memory.most_bytes;
            if is_short || reservation.size() > MOST_PART_BYTES {
                return None;
            }
            results.push(Arc::clone(result.column(0)));
        }
        let results = concat(&results.iter().map(AsRef::as_ref).collect_vec()).ok()?;
        Optimization::DictionaryExpression.record(1);
        Some((narrowed(&results).unwrap_or(results), reservation))
    }
}

impl Values<'_> {
    /// The expression with this number, in any form.
    pub fn of(&mut self, expr: usize) -> Result<ArrayRef> {
        self.of_rows(expr, None)
    }

    /// The same, but only the rows that are `wanted` can make it fail. The others may get any value.
    pub fn of_rows(&mut self, expr: usize, wanted: Option<&BooleanArray>) -> Result<ArrayRef> {
        match self.rewritten.map(|exprs| &exprs[expr]) {
            None => evaluate(&self.exprs[expr], self.batch, wanted),
            Some(Rest::Column(column)) => Ok(Arc::clone(&self.columns[*column])),
            Some(Rest::Computed(compact, narrow)) => {
                narrow.as_ref().and_then(|it| it.evaluate(self)).map_or_else(|| self.by_rows(compact, wanted), Ok)
            }
        }
    }

    pub(super) fn rows(&self) -> usize {
        self.batch.num_rows()
    }

    /// Has DataFusion compute it, on plain columns.
    pub(super) fn by_rows(&mut self, compact: &Compact, wanted: Option<&BooleanArray>) -> Result<ArrayRef> {
        let operands = compact.columns.iter().map(|column| self.plain(*column)).try_collect()?;
        evaluate(&compact.expr, &encoded_batch(operands, self.rows())?, wanted)
    }

    /// Makes the values of what [`Self::of`] gave, but only once for each of the batch's columns.
    pub fn flatten(&mut self, result: ArrayRef) -> Result<ArrayRef> {
        let is_coded = matches!(result.data_type(), DataType::Dictionary(..));
        match self.columns.iter().position(|column| is_coded && Arc::ptr_eq(column, &result)) {
            Some(column) => self.flat(column),
            None => Ok(flat(&result)?),
        }
    }

    /// The column with this number, with a value for each row.
    pub(super) fn flat(&mut self, column: usize) -> Result<ArrayRef> {
        Ok(Arc::clone(match &mut self.flat[column] {
            Some(made) => made,
            empty => empty.insert(flat(&self.columns[column])?),
        }))
    }

    fn plain(&mut self, column: usize) -> Result<ArrayRef> {
        Ok(Arc::clone(match &mut self.plain[column] {
            Some(made) => made,
            empty => empty.insert(plain(self.flat[column].as_ref().unwrap_or(&self.columns[column]))?),
        }))
    }
}

fn evaluate(expr: &Expr, batch: &RecordBatch, wanted: Option<&BooleanArray>) -> Result<ArrayRef> {
    let results = match wanted {
        Some(wanted) if !expr.is::<Column>() && !expr.is::<Literal>() => expr.evaluate_selection(batch, wanted),
        _ => expr.evaluate(batch),
    };
    results?.into_array(batch.num_rows())
}

/// Cuts the dictionaries into the runs that are evaluated at once. `None` if one value is too large for a run.
fn runs_of_values(operands: &[Coded]) -> Option<Vec<Range<usize>>> {
    let sizes = operands.iter().map(|operand| bytes_of_rows(operand.values)).collect_vec();
    let (count, mut runs, mut start, mut run_bytes) = (sizes[0].len(), Vec::new(), 0, 0);
    for value in 0..count {
        let bytes: usize = sizes.iter().map(|sizes| sizes[value]).sum();
        if bytes > MOST_OPERAND_BYTES {
            return None;
        }
        if value - start == BATCH_ROWS || run_bytes + bytes > MOST_OPERAND_BYTES {
            runs.push(start..value);
            (start, run_bytes) = (value, 0);
        }
        run_bytes += bytes;
    }
    runs.push(start..count);
    Some(runs)
}

/// A function whose result can be far larger than its arguments, as that of `repeat` is, could use up the task's memory for
/// a value that no row has. The planner leaves those to the rows too, even for a constant.
pub fn can_run_for_any_value(expr: &Expr) -> bool {
    let is_left_to_rows = |node: &Expr| {
        Ok(node.downcast_ref::<ScalarFunctionExpr>().is_some_and(|call| !call.fun().inner().should_evaluate_const(&[])))
    };
    !is_volatile(expr) && matches!(expr.exists(is_left_to_rows), Ok(false))
}

/// In order.
fn columns_of(expr: &Expr) -> Vec<usize> {
    collect_columns(expr).iter().map(Column::index).sorted().dedup().collect()
}
