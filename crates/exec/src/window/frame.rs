//! The rows that a function sees from each row. Only frames that hold the row itself are known, so none is empty.

use std::ops::Range;

use datafusion::arrow::datatypes::Schema;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits};
use datafusion::physical_plan::WindowExpr;

use super::chunk::{Chunk, Piece};
use super::cutter::{Needs, Together};
use super::days::Days;
use super::function::Summary;

/// The frames themselves, and the totals and counts up to each row and within each frame.
const BYTES_PER_ROW: usize = 96;

pub enum Frame {
    /// How far back, and how far ahead.
    Between(Reach, Reach),
    Days(Days),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    Rows(usize),
    Peers,
    Partition,
}

impl Frame {
    pub fn of(call: &dyn WindowExpr, input: &Schema) -> Option<Self> {
        use WindowFrameBound::{CurrentRow, Following, Preceding};
        if let Some(days) = Days::of(call, input) {
            return Some(Self::Days(days));
        }
        let frame = call.get_window_frame();
        let counts_rows = frame.units == WindowFrameUnits::Rows;
        let reach = |bound: &WindowFrameBound| match bound {
            _ if bound.is_unbounded() => Some(Reach::Partition),
            CurrentRow => Some(if counts_rows { Reach::Rows(0) } else { Reach::Peers }),
            Preceding(ScalarValue::UInt64(Some(rows))) | Following(ScalarValue::UInt64(Some(rows))) if counts_rows => {
                Some(Reach::Rows(u32::try_from(*rows).ok()? as usize))
            }
            _ => None,
        };
        match (&frame.start_bound, &frame.end_bound) {
            (Following(_), _) | (_, Preceding(_)) => None,
            (start, end) => Some(Self::Between(reach(start)?, reach(end)?)),
        }
    }

    pub fn is_whole_partition(&self) -> bool {
        matches!(self, Self::Between(Reach::Partition, Reach::Partition))
    }

    /// Whether no row ever leaves it. A function then has to carry what it saw in earlier chunks.
    pub fn grows(&self) -> bool {
        matches!(self, Self::Between(Reach::Partition, _))
    }

    pub fn summary(&self) -> Option<Summary> {
        matches!(self, Self::Between(Reach::Partition, Reach::Peers | Reach::Partition)).then_some(Summary::OneValue)
    }

    pub fn needs(&self) -> Needs {
        let needs = match *self {
            Self::Between(Reach::Partition, Reach::Rows(0)) => Needs::whole(Together::Nothing),
            Self::Between(Reach::Partition, Reach::Peers) => Needs::whole(Together::Peers),
            Self::Between(Reach::Rows(back), Reach::Rows(ahead)) => Needs::neighbours(back.max(ahead)),
            _ => Needs::whole(Together::Partitions),
        };
        Needs { bytes_per_row: BYTES_PER_ROW, ..needs }
    }

    /// One for each own row. Neither end ever moves back. A frame that grows leaves out the rows of earlier chunks.
    pub fn ranges(&self, chunk: &Chunk) -> Result<Vec<Range<usize>>> {
        match self {
            Self::Between(back, ahead) => between(*back, *ahead, chunk),
            Self::Days(days) => days.ranges(chunk),
        }
    }
}

fn between(back: Reach, ahead: Reach, chunk: &Chunk) -> Result<Vec<Range<usize>>> {
    let mut ranges = Vec::with_capacity(chunk.own.len());
    let mut add = |piece: &Piece, run: Range<usize>| {
        let start = |row: usize| match back {
            Reach::Rows(rows) => row.saturating_sub(rows).max(piece.visible.start),
            Reach::Peers => run.start,
            Reach::Partition => piece.own.start,
        };
        let end = |row: usize| match ahead {
            Reach::Rows(rows) => (row + rows + 1).min(piece.visible.end),
            Reach::Peers => run.end,
            Reach::Partition => piece.own.end,
        };
        ranges.extend(run.clone().map(|row| start(row)..end(row)));
    };
    if back == Reach::Peers || ahead == Reach::Peers {
        chunk.for_each_run(add)?;
    } else {
        chunk.pieces.iter().for_each(|piece| add(piece, piece.own.clone()));
    }
    Ok(ranges)
}
