//! A join without keys, in which a column of one side must lie between two of the other.
//!
//! DataFusion tries every pair of rows. Here that column is sorted, and each pair of bounds finds its run by binary
//! search. The whole condition is still tested on the pairs that are found. A row with a flag that stands in an `OR` with
//! either comparison is tried with every other.

mod pieces;
mod points;

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{AsArray, RecordBatch, RecordBatchOptions, UInt32Array, new_null_array};
use datafusion::arrow::compute::{filter, take};
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::cast::as_boolean_array;
use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::Operator::{Gt, GtEq, Lt, LtEq, Or};
use datafusion::physical_expr::expressions::{BinaryExpr, Column};
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_plan::joins::NestedLoopJoinExec;
use datafusion::physical_plan::joins::utils::JoinFilter;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::template::{Exec, Expr};
use holdfast_protocol::Optimization;
use itertools::Itertools;

use crate::batches::{Batches, coalesced};
use crate::broadcast::Charged;
use crate::sort::write_run;
use crate::spill::Hoard;
use crate::stand_in::Run;
use pieces::Pieces;
use points::Points;

/// The sides, as indexes.
const HELD: usize = 0;
const STREAMED: usize = 1;

/// A side, and a column of it.
type SideColumn = (usize, usize);

struct Band {
    point: SideColumn,
    /// The least and the greatest, in the side that has not the point.
    bounds: [usize; 2],
    flags: Vec<SideColumn>,
    filter: JoinFilter,
    /// For each side, whether its rows without a match are given too.
    keeps_unmatched: [bool; 2],
    columns: Vec<SideColumn>,
    schema: SchemaRef,
}

pub fn stand_in(operator: &Exec) -> Option<Run> {
    let band = Arc::new(Band::of(operator).filter(|_| Optimization::BandJoin.fires())?);
    Some(Arc::new(move |operator, context| {
        Ok(stream::once(start(Arc::clone(&band), Arc::clone(operator), context)).try_flatten().boxed())
    }))
}

async fn start(band: Arc<Band>, operator: Exec, context: Arc<TaskContext>) -> Result<Batches> {
    let inputs = operator.children();
    let mut hoard = Hoard::of_join_side(inputs[HELD].schema(), context.memory_pool());
    let mut rest = inputs[HELD].execute(0, Arc::clone(&context))?.boxed();
    let streamed = || {
        inputs[STREAMED].execute(0, Arc::clone(&context)).map(|rows| coalesced(rows.boxed(), inputs[STREAMED].schema()))
    };
    let batch_rows = context.session_config().batch_size();
    let joining = if hoard.fill(&mut rest).await?.is_ok() {
        Joining::new(band, (hoard.into_rows()?, streamed()?), inputs[STREAMED].schema(), batch_rows, None)?
    } else {
        // Each input is executed once, since it may give other rows the next time.
        let held = write_run(hoard.into_stream().chain(rest).boxed(), &inputs[HELD].schema(), &context).await?;
        let sides = [held, write_run(streamed()?, &inputs[STREAMED].schema(), &context).await?];
        let mut pieces = Pieces::new(sides, band.keeps_unmatched[STREAMED], Arc::clone(&context))?;
        Joining::new(band, pieces.take().await?, inputs[STREAMED].schema(), batch_rows, Some(pieces))?
    };
    let step = async |mut joining: Joining| loop {
        if let Some(batch) = joining.next().await? {
            return Ok(Some((batch, joining)));
        }
        let Some(next) = joining.of_next_piece().await? else { return Ok(None) };
        joining = next;
    };
    Ok(stream::try_unfold(joining, step).boxed())
}

impl Band {
    fn of(operator: &Exec) -> Option<Self> {
        let join = operator.downcast_ref::<NestedLoopJoinExec>()?;
        let keeps_unmatched = match join.join_type() {
            _ if operator.fetch().is_some() => return None,
            JoinType::Inner => [false, false],
            JoinType::Left => [true, false],
            JoinType::Right => [false, true],
            JoinType::Full => [true, true],
            _ => return None,
        };
        let filter = join.filter()?.clone();
        let orders = split_conjunction(filter.expression()).into_iter().filter_map(|term| order(term, &filter));
        let orders = orders.sorted_by_key(|order| !order.flags.is_empty()).collect_vec();
        let (low, high) = orders.iter().cartesian_product(&orders).find(|(a, b)| a.greater == b.lesser)?;
        let (point, bounds) = (low.greater, [low.lesser.1, high.greater.1]);
        let flags = [&low.flags[..], &high.flags].concat();

        let widths = [join.left(), join.right()].map(|input| input.schema().fields().len());
        let all = [HELD, STREAMED].into_iter().flat_map(|side| (0..widths[side]).map(move |at| (side, at)));
        let all = all.collect_vec();
        let columns = match join.projection() {
            Some(kept) => kept.iter().map(|column| all[*column]).collect(),
            None => all,
        };
        Some(Self { point, bounds, flags, filter, keeps_unmatched, columns, schema: operator.schema() })
    }

    /// Which of the side's rows have a flag.
    fn flagged(&self, side: usize, rows: &RecordBatch) -> Vec<bool> {
        let mut flagged = vec![false; rows.num_rows()];
        for (_, column) in self.flags.iter().filter(|flag| flag.0 == side) {
            flagged.iter_mut().zip(rows.column(*column).as_boolean()).for_each(|(any, is)| *any |= is == Some(true));
        }
        flagged
    }

    fn points(&self, rows: &RecordBatch) -> Result<Points> {
        Points::sort(rows.column(self.point.1), &self.flagged(self.point.0, rows))
    }

    /// Those of the pairs that meet the condition. `rows` has the numbers of their rows in each side.
    fn matching(&self, sides: [&RecordBatch; 2], rows: [Vec<u32>; 2]) -> Result<[UInt32Array; 2]> {
        let rows = rows.map(UInt32Array::from);
        let tested = self.filter.column_indices().iter().map(|column| {
            let side = usize::from(column.side == JoinSide::Right);
            take(sides[side].column(column.index), &rows[side], None)
        });
        let tested = RecordBatch::try_new(Arc::clone(self.filter.schema()), tested.try_collect()?)?;
        let verdicts = self.filter.expression().evaluate(&tested)?.into_array(tested.num_rows())?;
        let kept = |side: usize| -> Result<UInt32Array> {
            Ok(filter(&rows[side], as_boolean_array(&verdicts)?)?.as_primitive().clone())
        };
        Ok([kept(HELD)?, kept(STREAMED)?])
    }

    /// A side that is not given is padded with NULLs.
    fn output(&self, sides: [Option<(&RecordBatch, &UInt32Array)>; 2], count: usize) -> Result<RecordBatch> {
        let columns = self.columns.iter().zip(self.schema.fields()).map(|(&(side, at), field)| match sides[side] {
            Some((batch, rows)) => take(batch.column(at), rows, None),
            None => Ok(new_null_array(field.data_type(), count)),
        });
        let options = RecordBatchOptions::new().with_row_count(Some(count));
        Ok(RecordBatch::try_new_with_options(Arc::clone(&self.schema), columns.try_collect()?, &options)?)
    }
}

/// A term of the condition: that one column is at most another, or else that one of some flags is set.
struct Order {
    lesser: SideColumn,
    greater: SideColumn,
    flags: Vec<SideColumn>,
}

/// If the term compares a column of each side, in a type that sorts as it compares.
fn order(term: &Expr, filter: &JoinFilter) -> Option<Order> {
    let operand = |expr: &Expr| {
        let at = expr.downcast_ref::<Column>()?.index();
        let column = &filter.column_indices()[at];
        Some(((usize::from(column.side == JoinSide::Right), column.index), filter.schema().field(at).data_type()))
    };
    let mut alternatives = alternatives(term);
    let comparison = alternatives.pop()?.downcast_ref::<BinaryExpr>()?;
    let flag = |expr| operand(expr).filter(|(_, data_type)| **data_type == DataType::Boolean).map(|(column, _)| column);
    let flags = alternatives.into_iter().map(flag).collect::<Option<_>>()?;
    let ((left, data_type), (right, other_type)) = (operand(comparison.left())?, operand(comparison.right())?);
    let is_time = matches!(data_type, DataType::Date32 | DataType::Timestamp(..));
    let is_sortable = data_type.is_integer() || data_type.is_decimal() || data_type.is_string() || is_time;
    match comparison.op() {
        _ if left.0 == right.0 || data_type != other_type || !is_sortable => None,
        Lt | LtEq => Some(Order { lesser: left, greater: right, flags }),
        Gt | GtEq => Some(Order { lesser: right, greater: left, flags }),
        _ => None,
    }
}

fn alternatives(term: &Expr) -> Vec<&Expr> {
    match term.downcast_ref::<BinaryExpr>() {
        Some(either) if *either.op() == Or => [alternatives(either.left()), alternatives(either.right())].concat(),
        _ => vec![term],
    }
}

/// One execution, or its part for one piece of the held side.
struct Joining {
    band: Arc<Band>,
    batch_rows: usize,
    held: Arc<Charged<RecordBatch>>,
    /// `None` once it has ended.
    input: Option<Batches>,
    streamed: RecordBatch,
    points: Points,
    /// What is left to try for the streamed batch.
    key_ranges: Vec<(u32, Range<usize>)>,
    matched: [Vec<bool>; 2],
    /// Whether the pieces know what has been matched of the streamed batch.
    is_settled: bool,
    pieces: Option<Pieces>,
}

impl Joining {
    fn new(
        band: Arc<Band>,
        (held, input): (Arc<Charged<RecordBatch>>, Batches),
        streamed: SchemaRef,
        batch_rows: usize,
        pieces: Option<Pieces>,
    ) -> Result<Self> {
        let streamed = RecordBatch::new_empty(streamed);
        Ok(Self {
            batch_rows,
            input: Some(input),
            points: band.points([&held.value, &streamed][band.point.0])?,
            key_ranges: Vec::new(),
            matched: [vec![false; held.value.num_rows()], Vec::new()],
            is_settled: true,
            pieces,
            streamed,
            held,
            band,
        })
    }

    async fn of_next_piece(mut self) -> Result<Option<Self>> {
        let Some(mut pieces) = self.pieces.take().filter(|pieces| !pieces.are_all_taken()) else { return Ok(None) };
        let (band, streamed, batch_rows) = (Arc::clone(&self.band), self.streamed.schema(), self.batch_rows);
        // The next piece needs this one's memory.
        drop(self);
        Self::new(band, pieces.take().await?, streamed, batch_rows, Some(pieces)).map(Some)
    }

    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            // One batch can make work for minutes, and a task is cancelled only when it yields.
            tokio::task::coop::consume_budget().await;
            let made = if !self.key_ranges.is_empty() {
                self.try_pairs()?
            } else if !std::mem::replace(&mut self.is_settled, true) {
                self.pieces.iter_mut().for_each(|pieces| pieces.settle(&mut self.matched[STREAMED]));
                continue;
            } else if !self.matched[STREAMED].is_empty() {
                self.unmatched(STREAMED)?
            } else if self.input.is_some() {
                self.read().await?;
                continue;
            } else if !self.matched[HELD].is_empty() {
                self.unmatched(HELD)?
            } else {
                return Ok(None);
            };
            if made.num_rows() > 0 {
                return Ok(Some(made));
            }
        }
    }

    async fn read(&mut self) -> Result<()> {
        let Some(mut input) = self.input.take() else { return Ok(()) };
        let Some(batch) = input.try_next().await? else { return Ok(()) };
        let side = self.band.point.0;
        if side == STREAMED {
            self.points = self.band.points(&batch)?;
        }
        let bounded = [&self.held.value, &batch][1 - side];
        let bounds = self.band.bounds.map(|bound| bounded.column(bound));
        self.key_ranges = self.points.key_ranges(bounds, &self.band.flagged(1 - side, bounded))?;
        self.matched[STREAMED] = vec![false; batch.num_rows()];
        (self.input, self.streamed, self.is_settled) = (Some(input), batch, false);
        Ok(())
    }

    fn try_pairs(&mut self) -> Result<RecordBatch> {
        let (mut rows, side) = ([Vec::new(), Vec::new()], self.band.point.0);
        while rows[side].len() < self.batch_rows
            && let Some((row, key_range)) = self.key_ranges.pop()
        {
            let end = key_range.end.min(key_range.start + self.batch_rows - rows[side].len());
            rows[side].extend_from_slice(&self.points.rows.values()[key_range.start..end]);
            rows[1 - side].resize(rows[side].len(), row);
            self.key_ranges.extend((end < key_range.end).then_some((row, end..key_range.end)));
        }
        let rows = self.band.matching([&self.held.value, &self.streamed], rows)?;
        for (matched, rows) in self.matched.iter_mut().zip(&rows) {
            rows.values().iter().for_each(|row| matched[*row as usize] = true);
        }
        self.band
            .output([Some((&self.held.value, &rows[HELD])), Some((&self.streamed, &rows[STREAMED]))], rows[HELD].len())
    }

    /// Settles up to a batch of the side's rows, from the end.
    fn unmatched(&mut self, side: usize) -> Result<RecordBatch> {
        let first = self.matched[side].len().saturating_sub(self.batch_rows);
        let settled = (first as u32..).zip(self.matched[side].drain(first..));
        let kept = settled.filter(|(_, matched)| !matched && self.band.keeps_unmatched[side]);
        let rows: UInt32Array = kept.map(|(row, _)| row).collect_vec().into();
        let mut sides = [None, None];
        sides[side] = Some(([&self.held.value, &self.streamed][side], &rows));
        self.band.output(sides, rows.len())
    }
}
