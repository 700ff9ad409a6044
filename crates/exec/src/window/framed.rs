//! Any aggregate of any frame, and any function that looks at other rows, over a partition of any size.
//!
//! One that does not fit in memory is written to the disk as pages, which are then read as the frames reach them.

use std::iter::repeat_n;
use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::{Operator, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::expressions::{BinaryExpr, lit};
use datafusion::physical_plan::WindowExpr;
use holdfast_functions::window::{Bound, Exclusion, Frame, Framed, Partitions, Units};
use holdfast_plan::template::Expr;
use itertools::chain;

use super::chunk::Chunk;
use super::cutter::{Needs, Together};
use super::function::{Function, Summary};
use super::totals::Arguments;
use crate::spill::PageFile;

/// The frames, their edges, and the blocks of a segment tree.
const BYTES_PER_ROW: usize = 320;
/// A guess that sends all but small partitions to the disk, from where their results are made a batch at a time.
const BYTES_PER_LARGE_RESULT: usize = 32 << 10;

pub struct AnyFrame {
    call: Framed,
    arguments: Vec<Expr>,
    /// Gives the same values, for partitions that fit in memory.
    quicker: Option<Box<dyn Function>>,
    paged: Option<Paged>,
}

/// The partition that is on the disk.
struct Paged {
    pages: Partitions,
    rows: usize,
    next_row: usize,
    reservation: MemoryReservation,
}

impl AnyFrame {
    /// `arguments` are all those that a [`Framed`] has.
    pub fn new(call: Framed, arguments: Vec<Expr>) -> Self {
        Self { call, arguments, quicker: None, paged: None }
    }

    /// For a call with one of DataFusion's frames.
    pub fn of_constant_frame(
        window: &dyn WindowExpr,
        call: impl FnOnce(Frame, &[SortOptions]) -> Option<Framed>,
        Arguments { values, filter }: Arguments,
        input: &Schema,
    ) -> Option<Self> {
        let (frame, keys) = (window.get_window_frame(), window.order_by());
        let (start, start_offset, start_limit) = edge(&frame.start_bound, window, input)?;
        let (end, end_offset, end_limit) = edge(&frame.end_bound, window, input)?;
        let units = match frame.units {
            WindowFrameUnits::Rows => Units::Rows,
            WindowFrameUnits::Range => Units::Range,
            WindowFrameUnits::Groups => Units::Groups,
        };
        let order: Vec<_> = keys.iter().map(|key| key.options).collect();
        let arguments = chain![
            [start_offset, end_offset, start_limit, end_limit, filter.unwrap_or_else(|| lit(true))],
            keys.iter().map(|key| Arc::clone(&key.expr)),
            values,
        ];
        Some(Self::new(call(Frame { units, start, end, exclusion: Exclusion::NoOthers }, &order)?, arguments.collect()))
    }

    pub fn unless_it_fits(self, quicker: Option<Box<dyn Function>>) -> Self {
        Self { quicker, ..self }
    }

    fn arguments(&self, chunk: &Chunk) -> Result<Vec<ArrayRef>> {
        let rows = chunk.own_rows();
        self.arguments.iter().map(|argument| argument.evaluate(&rows)?.into_array(rows.num_rows())).collect()
    }
}

/// A bound, its offset, and for a `RANGE` the key with that offset applied.
fn edge(bound: &WindowFrameBound, window: &dyn WindowExpr, input: &Schema) -> Option<(Bound, Expr, Expr)> {
    let unused = || lit(ScalarValue::Null);
    let (bound, offset) = match bound {
        _ if bound.is_unbounded() => return Some((Bound::Unbounded, unused(), unused())),
        WindowFrameBound::CurrentRow => return Some((Bound::CurrentRow, unused(), unused())),
        WindowFrameBound::Preceding(offset) => (Bound::Preceding, offset),
        WindowFrameBound::Following(offset) => (Bound::Following, offset),
    };
    match (window.get_window_frame().units, window.order_by(), offset) {
        (WindowFrameUnits::Range, [key], _) => {
            let goes_down = (bound == Bound::Preceding) != key.options.descending;
            let operator = if goes_down { Operator::Minus } else { Operator::Plus };
            let limit: Expr = Arc::new(BinaryExpr::new(Arc::clone(&key.expr), operator, lit(offset.clone())));
            // The binder has checked the offset, and given the key a type in which the sum fits.
            (limit.data_type(input).ok()? == key.expr.data_type(input).ok()?).then(|| (bound, lit(0_i64), limit))
        }
        (_, _, ScalarValue::UInt64(Some(count))) => Some((bound, lit(i64::try_from(*count).ok()?), unused())),
        _ => None,
    }
}

impl Function for AnyFrame {
    fn needs(&self) -> Needs {
        let bytes_per_row = match (&self.paged, &self.quicker) {
            (Some(_), _) => return Needs::whole(Together::Nothing),
            _ if self.call.grows_with_its_frame() => BYTES_PER_LARGE_RESULT,
            (_, Some(quicker)) => return quicker.needs(),
            _ => BYTES_PER_ROW,
        };
        Needs { bytes_per_row, ..Needs::whole(Together::Partitions) }
    }

    fn summary(&self) -> Option<Summary> {
        Some(Summary::Pages)
    }

    fn expect_rows(&mut self, rows: Option<usize>, context: &TaskContext) -> Result<()> {
        let page_out = |rows| -> Result<Paged> {
            let pages = Partitions::new(&self.call, Some(Box::new(PageFile::new(context)?)));
            let reservation = MemoryConsumer::new("a window's pages").register(context.memory_pool());
            Ok(Paged { pages, rows, next_row: 0, reservation })
        };
        self.paged = rows.map(page_out).transpose()?;
        Ok(())
    }

    fn sum_up(&mut self, part: &Chunk, _: bool) -> Result<Option<ArrayRef>> {
        let arguments = self.arguments(part)?;
        self.paged.as_mut().expect("the rows are expected").pages.push(&arguments).map(|()| None)
    }

    fn evaluate(&mut self, chunk: &Chunk) -> Result<ArrayRef> {
        if let (None, Some(quicker)) = (&self.paged, &mut self.quicker) {
            return quicker.evaluate(chunk);
        }
        let (arguments, count) = (self.arguments(chunk)?, chunk.own.len());
        if let Some(Paged { pages, rows, next_row, reservation }) = &mut self.paged {
            let values = pages.evaluate(&arguments, *next_row, &vec![0..*rows; count])?;
            *next_row += count;
            // The sort below may hold the task's whole share, and other tasks the rest. Only what cannot be read back
            // from the disk is then worth failing for.
            if reservation.try_resize(pages.bytes()).is_err() {
                pages.evict();
                reservation.try_resize(pages.bytes())?;
            }
            return Ok(values);
        }
        let (mut all, first) = (Partitions::new(&self.call, None), chunk.own.start);
        let each = chunk.pieces.iter().flat_map(|it| repeat_n(it.own.start - first..it.own.end - first, it.own.len()));
        all.push(&arguments)?;
        all.evaluate(&arguments, 0, &each.collect::<Vec<_>>())
    }
}
