//! The probe of the tables: a byte of some files that a task has failed or hung on, past every cache.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use holdfast_plan::body::Assignment;
use holdfast_protocol::codec;
use holdfast_tables::file::{PinnedFile, Version};
use holdfast_tables::storage::Storage;
use parking_lot::Mutex;

/// Of one sample, spread evenly.
const MOST_FILES: usize = 3;
/// A read of a mount that hangs keeps its thread, so it is not given up and begun again, and only so many are begun.
const MOST_UNDER_WAY: usize = 16;

type Read = Shared<BoxFuture<'static, Result<(), String>>>;

pub struct TableProbe {
    storage: Storage,
    under_way: Arc<Mutex<HashMap<Bytes, Read>>>,
}

impl TableProbe {
    pub fn new(storage: Storage) -> Self {
        Self { storage, under_way: Arc::default() }
    }

    /// `None` if too many earlier ones hang.
    pub fn start(&self, sample: &Bytes) -> Option<Read> {
        let mut under_way = self.under_way.lock();
        if !under_way.contains_key(sample) && under_way.len() < MOST_UNDER_WAY {
            let read = read_some(self.storage.clone(), sample.clone()).boxed().shared();
            under_way.insert(sample.clone(), read.clone());
            let (all, sample) = (self.under_way.clone(), sample.clone());
            tokio::spawn(read.map(move |_| drop(all.lock().remove(&sample))));
        }
        under_way.get(sample).cloned()
    }
}

async fn read_some(storage: Storage, sample: Bytes) -> Result<(), String> {
    let assignment: Assignment = codec::decode(&sample).map_err(|error| error.to_string())?;
    let splits: Vec<_> = assignment.splits.iter().flat_map(|(_, splits)| splits.iter()).collect();
    let chosen = splits.iter().step_by(splits.len().div_ceil(MOST_FILES).max(1));
    let read = async |file: &PinnedFile| {
        let e_tag = if let Version::ETag(e_tag) = &file.version { Some(e_tag.as_str()) } else { None };
        storage.read_range(&file.address()?, e_tag, 0..1).await
    };
    // Whoever may see the fleet may not know of every table, so the file is named only in the log.
    try_join_all(chosen.map(|split| read(&split.file.pinned))).await.map(drop).map_err(|error| {
        tracing::warn!(%error, "a probe cannot read a table's file");
        format!("it gets {} for a table's file; its log says which", error.code.name())
    })
}
