//! The probe of the tables: a byte of some files that a task has failed or hung on, past every cache.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use holdfast_plan::body::Assignment;
use holdfast_protocol::{Reading, codec};
use holdfast_store::Address;
use holdfast_tables::file::PinnedFile;
use holdfast_tables::storage::Storage;
use parking_lot::Mutex;
use tokio::time::timeout;

/// Of one sample, spread evenly.
const MOST_FILES: usize = 3;
/// A read of a mount that hangs keeps its thread, so it is not given up and begun again, and only so many are begun.
const MOST_UNDER_WAY: usize = 16;

type File = (Address, PinnedFile);
type Read = Shared<BoxFuture<'static, Reading>>;

pub struct TableProbe {
    storage: Storage,
    under_way: Arc<Mutex<HashMap<Bytes, Read>>>,
}

impl TableProbe {
    pub fn new(storage: Storage) -> Self {
        Self { storage, under_way: Arc::default() }
    }

    pub async fn try_reading(&self, sample: &Bytes, patience: Duration) -> Reading {
        let Some(files) = choose_files(sample) else { return Reading::NotTried };
        // While a catalog is down, only workers that still hold its credentials could pass. The others are not sick.
        let vended = files.iter().filter(|(address, _)| address.grant.is_some());
        let credentials = try_join_all(vended.map(|(address, _)| self.storage.store(address)));
        if !matches!(timeout(patience, credentials).await, Ok(Ok(_))) {
            return Reading::NotTried;
        }
        let Some(read) = self.start(sample, files) else { return Reading::NotTried };
        timeout(patience, read)
            .await
            .unwrap_or_else(|_| Reading::Failed("its reads of a table's file get no answer".to_owned()))
    }

    /// `None` if too many earlier ones hang.
    fn start(&self, sample: &Bytes, files: Vec<File>) -> Option<Read> {
        let mut under_way = self.under_way.lock();
        if !under_way.contains_key(sample) && under_way.len() < MOST_UNDER_WAY {
            let read = read_first_bytes(self.storage.clone(), files).boxed().shared();
            under_way.insert(sample.clone(), read.clone());
            let (all, sample) = (self.under_way.clone(), sample.clone());
            tokio::spawn(read.map(move |_| drop(all.lock().remove(&sample))));
        }
        under_way.get(sample).cloned()
    }
}

fn choose_files(sample: &Bytes) -> Option<Vec<File>> {
    let assignment: Assignment = codec::decode(sample).ok()?;
    let files: Vec<_> = assignment.files().collect();
    let chosen = files.iter().step_by(files.len().div_ceil(MOST_FILES).max(1));
    chosen.map(|&file| Some((file.address().ok()?, file.clone()))).collect()
}

async fn read_first_bytes(storage: Storage, files: Vec<File>) -> Reading {
    let reads = files.iter().map(|(_, file)| file.read_first_byte(&storage));
    let Err(error) = try_join_all(reads).await else { return Reading::Done };
    // Whoever may see the fleet may not know of every table, so the file is named only in the log.
    tracing::warn!(%error, "a probe cannot read a table's file");
    Reading::Failed(format!("it gets {} for a table's file; its log says which", error.code.name()))
}
