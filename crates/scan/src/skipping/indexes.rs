//! Reads a row group's Bloom filters and page indexes, and finds the rows that they cannot rule out.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use holdfast_protocol::Optimization;
use holdfast_tables::error::Result;
use holdfast_tables::footer::{Footer, RowGroup};
use holdfast_tables::page_index::PageIndex;
use holdfast_tables::prune::Pruner;
use itertools::Itertools;
use moka::sync::Cache;

use super::strategy::Strategy;
use crate::fetch::Requester;
use crate::parquet::row_group::OpenFile;
use crate::parquet::{bloom, dropped_parts};

pub struct PageIndexLocation {
    offsets: Range<u64>,
    pub bounds: Option<Range<u64>>,
}

/// Only for a field that can be decoded from some of its pages.
pub fn page_index_location(footer: &Footer, row_group: &RowGroup, field: usize) -> Option<PageIndexLocation> {
    let data_type = footer.field(field).data_type();
    let [chunk] = footer.chunks(row_group, field) else { return None };
    let offsets = chunk.offset_index_range()?;
    let is_flat = !data_type.is_nested() && !dropped_parts::may_have_any(chunk);
    is_flat.then(|| PageIndexLocation { offsets, bounds: chunk.column_index_range() })
}

/// Indexes by the version of their file and their place in it, so that a repeated query asks the store for none.
#[derive(Clone, Debug)]
pub struct IndexCache(Cache<(u128, Range<u64>), Bytes>);

impl IndexCache {
    pub fn new(capacity_bytes: u64) -> Self {
        const OVERHEAD_BYTES: usize = 256;
        let weigh = |_: &_, bytes: &Bytes| (bytes.len() + OVERHEAD_BYTES).try_into().unwrap_or(u32::MAX);
        Self(Cache::builder().max_capacity(capacity_bytes).weigher(weigh).build())
    }

    /// Leaves out the ranges of a malformed file that are outside it, or overlap.
    async fn read(
        &self,
        requester: &Requester,
        footer: &Footer,
        ranges: Vec<Range<u64>>,
    ) -> Result<HashMap<Range<u64>, Bytes>> {
        let (mut found, mut missing) = (HashMap::new(), Vec::<Range<u64>>::new());
        for range in ranges.into_iter().sorted_by_key(|range| range.start) {
            if let Some(bytes) = self.0.get(&(footer.fingerprint, range.clone())) {
                found.insert(range, bytes);
            } else if !range.is_empty()
                && range.end <= footer.size
                && missing.last().is_none_or(|last| last.end <= range.start)
            {
                missing.push(range);
            }
        }
        for (bytes, range) in requester.read(footer, &missing).await?.into_iter().zip(missing) {
            self.0.insert((footer.fingerprint, range.clone()), bytes.clone());
            found.insert(range, bytes);
        }
        Ok(found)
    }
}

/// By the scan's columns.
#[derive(Default)]
pub struct Indexes {
    bloom_filters: Vec<(usize, Bytes)>,
    pub pages: HashMap<usize, Arc<PageIndex>>,
}

impl Indexes {
    /// Those that the strategy names, and where the pages of the columns in `missing` lie.
    pub async fn read(
        cache: &IndexCache,
        requester: &Requester,
        file: &OpenFile,
        row_group: RowGroup,
        strategy: &Strategy,
        missing: &[usize],
    ) -> Result<Self> {
        let footer = &file.footer;
        let blooms = strategy.bloom_filters.iter();
        let blooms = blooms.filter_map(|&it| Some((it, bloom::location(footer, &row_group, file.field(it)?)?)));
        let may_skip_pages = strategy.in_two_phases || !strategy.page_bounds.is_empty();
        let paged = missing.iter().filter(|_| may_skip_pages).chain(&strategy.page_bounds).unique();
        let paged = paged.filter_map(|&column| {
            let field = file.field(column)?;
            let at = page_index_location(footer, &row_group, field)?;
            Some((column, field, at.offsets, at.bounds.filter(|_| strategy.page_bounds.contains(&column))))
        });
        let (blooms, paged) = (blooms.collect_vec(), paged.collect_vec());
        let ranges = paged.iter().flat_map(|(_, _, offsets, bounds)| bounds.iter().chain([offsets]));
        let ranges = ranges.chain(blooms.iter().map(|(_, at)| at)).cloned().collect();
        let found = cache.read(requester, footer, ranges).await?;

        let decode = |(column, field, offsets, bounds): (usize, usize, Range<u64>, Option<Range<u64>>)| {
            let bounds = bounds.and_then(|at| found.get(&at)).map(|bytes| &bytes[..]);
            Some((column, Arc::new(PageIndex::decode(footer, row_group, field, found.get(&offsets)?, bounds)?)))
        };
        Ok(Self {
            bloom_filters: blooms.iter().filter_map(|(column, at)| Some((*column, found.get(at)?.clone()))).collect(),
            pages: paged.into_iter().filter_map(decode).collect(),
        })
    }

    /// A bit for each row of the row group, which is clear only if the row cannot pass.
    pub fn candidates(&self, file: &OpenFile, row_group: RowGroup, pruner: &Pruner) -> BooleanBuffer {
        let rows = row_group.rows as usize;
        let is_ruled_out = |(column, filter): &(usize, Bytes)| {
            let may_have = |field, values: Vec<_>| bloom::may_have_any(&file.footer, field, filter, &values);
            file.field(*column).is_some_and(|field| pruner.required_values(*column).any(|it| !may_have(field, it)))
        };
        if self.bloom_filters.iter().any(is_ruled_out) {
            Optimization::ParquetBloomFilter.record(1);
            return BooleanBuffer::new_unset(rows);
        }
        let by_bounds = |(column, index): (&usize, &Arc<PageIndex>)| {
            let wanted = &file.columns[*column];
            let bounds = index.bounds(&file.footer)?.convert(wanted.field.data_type(), wanted.conversion)?;
            let mut kept = BooleanBufferBuilder::new(rows);
            for (page, keep) in
                index.pages.iter().zip(pruner.for_footers().keep_by_column(&index.row_counts(), *column, &bounds))
            {
                kept.append_n(page.rows.len(), keep);
                Optimization::PagePruning.record((!keep).into());
            }
            Some(kept.finish())
        };
        self.pages.iter().filter_map(by_bounds).fold(BooleanBuffer::new_set(rows), |all, kept| &all & &kept)
    }
}
