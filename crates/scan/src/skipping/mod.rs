//! Reading less of a row group than all of its columns. Its Bloom filters and page bounds come first, then the
//! predicates' columns, and last only those pages of the others that hold a passing row.
//!
//! Each step costs a round trip, so most row groups take none of them (`strategy`).

pub mod indexes;
pub mod strategy;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use datafusion::error::Result;
use futures::TryFutureExt;
use holdfast_tables::error::{self, external};

use self::indexes::Indexes;
use self::strategy::Strategy;
use crate::parquet::row_group::{RowGroupReader, Wanted};
use crate::prefetch::{Candidates, Scan};

impl Scan {
    /// `None` if no row passes. It must be polled on the task's own thread, since it evaluates the predicates.
    pub(crate) async fn read_in_steps(
        &self,
        mut wanted: Wanted,
        strategy: Strategy,
    ) -> Result<Option<(RowGroupReader, Candidates)>> {
        let (reader, in_two_phases) = (self.exec.reader.clone(), strategy.in_two_phases);
        let (file, row_group) = (wanted.file.clone(), wanted.row_group);
        let (early, gap_bytes) = (self.strategist.predicate_columns.clone(), self.strategist.round_trip_bytes);
        let waits_for_indexes = !strategy.bloom_filters.is_empty() || !strategy.page_bounds.is_empty();
        let at_once = if waits_for_indexes { Vec::new() } else { early.clone() };
        let first_step = async move {
            let (file, requester, missing) =
                (wanted.file.clone(), reader.columns.requester(), wanted.missing_columns());
            let indexes = Indexes::read(&reader.indexes, &requester, &file, row_group, &strategy, &missing);
            let live = reader.deletes.live_rows(&file, row_group);
            let (indexes, live, ()) = tokio::try_join!(indexes, live, wanted.load(&at_once))?;
            Ok((wanted, indexes, live))
        };
        let (mut wanted, indexes, live) = self.on_io_threads(first_step).await?;
        let mut rows = indexes.candidates(&file, row_group, &self.strategist.pruner);
        live.iter().for_each(|live| rows &= live);

        let load = |mut wanted: Wanted, columns: Vec<usize>, rows: BooleanBuffer| {
            let pages = indexes.pages.clone();
            self.on_io_threads(
                async move { wanted.load_rows(&columns, &rows, &pages, gap_bytes).await.map(|()| wanted) },
            )
        };
        if in_two_phases && rows.has_true() {
            wanted = load(wanted, early.clone(), rows.clone()).await?;
            rows = self.passing_rows(wanted.reader(&early), &rows)?;
        }
        if !rows.has_true() {
            self.count_fetched(&wanted);
            return Ok(None);
        }
        let columns = if in_two_phases { self.exec.spec.output.clone() } else { (0..file.columns.len()).collect() };
        let wanted = load(wanted, columns.clone(), rows.clone()).await?;
        self.count_fetched(&wanted);
        let candidates = if in_two_phases { Candidates::Passing(rows) } else { Candidates::Only(rows) };
        Ok(Some((wanted.into_reader(&columns), candidates)))
    }

    fn passing_rows(&self, mut reader: RowGroupReader, candidates: &BooleanBuffer) -> Result<BooleanBuffer> {
        let mut passing = BooleanBufferBuilder::new(candidates.len());
        while !reader.current().is_empty() {
            let (block, selection) = (reader.current(), self.filters.select(&mut reader, Some(candidates))?);
            self.strategist.observe(block.len(), selection.len());
            selection.append_to(&mut passing, block.len());
            reader.advance();
        }
        Ok(passing.finish())
    }

    async fn on_io_threads<T: Send + 'static>(
        &self,
        read: impl Future<Output = error::Result<T>> + Send + 'static,
    ) -> Result<T> {
        let _waiting = self.exec.reader.columns.ticket().awaits_store();
        self.exec.reader.start(false, read).map_err(external).await
    }
}
