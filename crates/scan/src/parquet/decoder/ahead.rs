//! The pages of one flat column, which another core may decompress before the task needs them.

use std::sync::Arc;

use holdfast_interrupt::{Budget, Scope};
use holdfast_store::gate::Permit;
use holdfast_tables::error::decoding;
use holdfast_tables::footer::{Footer, RowGroup};
use parking_lot::Mutex;
use parquet::column::page::Page;

use super::source::Source;
use crate::parquet::chunks::Chunks;

/// A smaller column is not worth waking a thread. A larger one would keep its core from other work for too long.
const SUITABLE_BYTES: std::ops::Range<u64> = 512 << 10..128 << 20;
/// What decompressing may take besides the pages, for the codec's own state.
const SPARE_BYTES: usize = 4 << 20;

pub struct PagesAhead {
    footer: Arc<Footer>,
    /// What the footer says that the pages take once they are decompressed.
    pub bytes: u64,
    /// It stays locked while they are being decompressed.
    state: Mutex<State>,
}

enum State {
    Waiting(Source),
    Ready { pages: Vec<Page>, _room: Permit },
    LeftToTask,
}

impl PagesAhead {
    /// `None` for a column that is nested, hardly compressed, or of no suitable size.
    pub fn new(footer: &Arc<Footer>, row_group: &RowGroup, field: usize, chunks: &Chunks) -> Option<Arc<Self>> {
        let [chunk] = footer.chunks(row_group, field) else { return None };
        let bytes = u64::try_from(chunk.uncompressed_size()).ok().filter(|bytes| SUITABLE_BYTES.contains(bytes))?;
        (chunk.byte_range().1 < bytes / 8 * 7 && !footer.field(field).data_type().is_nested()).then(|| {
            let state = Mutex::new(State::Waiting(Source::new(footer, row_group, field, chunks.clone())));
            Arc::new(Self { footer: footer.clone(), bytes, state })
        })
    }

    /// Does nothing if the task has begun on the column. Any failure is left for the task to meet, since it may never read
    /// the page that is damaged.
    pub fn decompress(&self, room: Permit) {
        let mut state = self.state.lock();
        let State::Waiting(source) = &*state else { return };
        let most_bytes = self.bytes as usize + SPARE_BYTES;
        let read = || decoding(&self.footer.file, || source.pages(source.field.leaves.start)?.collect());
        *state = match Scope::new(Budget::fixed(0, most_bytes, most_bytes)).run(read) {
            Ok(Ok(pages)) => State::Ready { pages, _room: room },
            _ => State::LeftToTask,
        };
    }

    /// Waits if another core is at work on the pages. `None` if the task must decompress them itself.
    pub(super) fn claim(&self) -> Option<Vec<Page>> {
        match &mut *self.state.lock() {
            State::Ready { pages, .. } => Some(pages.clone()),
            other => {
                *other = State::LeftToTask;
                None
            }
        }
    }
}
