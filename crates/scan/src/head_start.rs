//! A scan that probes a join, or has a runtime filter, reads no row until those are built. The link need not be idle
//! meanwhile: a head start fetches the scan's first row groups into spare memory, and the scan takes them over.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use holdfast_tables::error::Result;
use holdfast_tables::file::PinnedFile;
use holdfast_tables::footer::{Footer, RowGroup};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::ScanExec;
use crate::parquet::row_group::{OpenFile, RowGroupReader, Wanted};
use crate::prefetch::Scan;
use crate::skipping::strategy::Strategy;
use holdfast_store::gate::Permit;

/// Dropping its last clone stops it. The default one has fetched nothing.
#[derive(Clone, Default)]
pub struct HeadStart {
    /// `None` once the scan has taken over.
    early: Arc<Mutex<Option<Early>>>,
    _driver: Option<Arc<AbortOnDropHandle<()>>>,
}

#[derive(Default)]
pub struct Early {
    footers: HashMap<PinnedFile, Arc<Footer>>,
    row_groups: HashMap<(u128, usize), EarlyRowGroup>,
}

/// The scan fetches it like any other, and finds its columns on their way.
pub struct EarlyRowGroup {
    pub room: Permit,
    _fetch: AbortOnDropHandle<Result<RowGroupReader>>,
}

impl HeadStart {
    /// An error is left for the scan to meet.
    pub fn of(exec: &ScanExec) -> Self {
        let (reader, shared) = (exec.reader.clone(), Arc::new(Mutex::new(Some(Early::default()))));
        let (mut unmetered, early) = (exec.clone(), shared.clone());
        unmetered.metrics = Default::default();
        let drive = async move {
            let scan = Scan::new(unmetered, 1);
            let mut all = pin!(scan.clone().files_and_row_groups());
            while let Some(Ok((file, row_group))) = all.next().await {
                let Some(early) = &mut *shared.lock() else { return };
                early.footers.insert(file.footer.file.clone(), file.footer.clone());
                let key = (file.footer.fingerprint, row_group.index);
                let wanted = Wanted::new(file, row_group, &reader.columns);
                if scan.strategist.choose(&wanted) != Strategy::default() {
                    continue;
                }
                let (_, missing_bytes) = wanted.bytes();
                let Some(room) = reader.ahead.acquire_spare(missing_bytes).filter(|_| missing_bytes > 0) else {
                    return;
                };
                let _fetch = AbortOnDropHandle::new(tokio::spawn(wanted.fetch()));
                early.row_groups.insert(key, EarlyRowGroup { room, _fetch });
            }
        };
        Self { early, _driver: Some(Arc::new(AbortOnDropHandle::new(exec.reader.io.spawn(drive)))) }
    }

    /// Ends it.
    pub fn take(&self) -> Early {
        self.early.lock().take().unwrap_or_default()
    }
}

impl std::fmt::Debug for HeadStart {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("HeadStart")
    }
}

impl Early {
    pub fn footer(&self, file: &PinnedFile) -> Option<Arc<Footer>> {
        self.footers.get(file).cloned()
    }

    pub fn take(&mut self, file: &OpenFile, row_group: RowGroup) -> Option<EarlyRowGroup> {
        self.row_groups.remove(&(file.footer.fingerprint, row_group.index))
    }
}
