//! Some sorted rows, and where their partitions and their runs of peers start.

use std::ops::Range;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::compute::partition;
use datafusion::common::Result;
use holdfast_plan::template::Expr;

#[derive(Clone)]
pub struct Keys {
    pub partition: Vec<Expr>,
    pub order: Vec<Expr>,
}

pub struct Chunk {
    rows: RecordBatch,
    /// The rows to give values for. Those around them are there to be looked at.
    pub own: Range<usize>,
    /// Never empty.
    pub pieces: Vec<Piece>,
    keys: Keys,
}

/// What a chunk has of one partition.
pub struct Piece {
    pub visible: Range<usize>,
    pub own: Range<usize>,
}

impl Piece {
    /// Whether the partition started in an earlier chunk. Only a chunk's first piece can have.
    pub fn continues(&self) -> bool {
        self.visible.start < self.own.start
    }
}

impl Chunk {
    /// If `own` starts within a partition, `rows` must have the row before it.
    pub fn new(rows: RecordBatch, own: Range<usize>, keys: Keys) -> Result<Self> {
        let piece =
            |visible: Range<usize>| Piece { own: visible.start.max(own.start)..visible.end.min(own.end), visible };
        let pieces = runs(&keys.partition, &rows)?.into_iter().map(piece).filter(|piece| !piece.own.is_empty());
        Ok(Self { pieces: pieces.collect(), rows, own, keys })
    }

    pub fn own_rows(&self) -> RecordBatch {
        self.rows.slice(self.own.start, self.own.len())
    }

    /// Of all rows, not just its own.
    pub fn values(&self, value: &Expr) -> Result<ArrayRef> {
        value.evaluate(&self.rows)?.into_array(self.rows.num_rows())
    }

    /// Whether its first own row is a peer of the row before.
    pub fn starts_among_peers(&self) -> Result<bool> {
        Ok(self.pieces[0].continues() && runs(&self.keys.order, &self.rows.slice(self.own.start - 1, 2))?.len() == 1)
    }

    /// Gives each run of peers among its own rows to `visit`, in order.
    pub fn for_each_run(&self, mut visit: impl FnMut(&Piece, Range<usize>)) -> Result<()> {
        let changes = runs(&self.keys.order, &self.own_rows())?;
        let mut changes = changes.iter().map(|run| self.own.start + run.end).peekable();
        for piece in &self.pieces {
            let mut start = piece.own.start;
            while start < piece.own.end {
                let end = changes.next_if(|change| *change <= piece.own.end).unwrap_or(piece.own.end);
                visit(piece, start..end);
                start = end;
            }
        }
        Ok(())
    }

    /// Each piece with its part of `each`, which has one item for each own row.
    pub fn pieces_with<'a, T>(&'a self, each: &'a [T]) -> impl Iterator<Item = (&'a Piece, &'a [T])> {
        self.pieces.iter().map(|piece| (piece, &each[piece.own.start - self.own.start..][..piece.own.len()]))
    }
}

/// The runs of rows with equal keys.
pub fn runs(keys: &[Expr], rows: &RecordBatch) -> Result<Vec<Range<usize>>> {
    if keys.is_empty() {
        return Ok(Vec::from_iter(Some(0..rows.num_rows())));
    }
    let keys = keys.iter().map(|key| key.evaluate(rows)?.into_array(rows.num_rows()));
    Ok(partition(&keys.collect::<Result<Vec<_>>>()?)?.ranges())
}
