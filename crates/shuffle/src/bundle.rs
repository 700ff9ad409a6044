//! Saves several outputs as one object, since the store charges for each write however small.
//!
//! ```text
//! bundle = saved output | saved output | ... | directory | length of the directory: u32 | checksum: u64
//! ```
//!
//! Each output has exactly the bytes that it would have alone, so every block still carries its attempt's name. A reader
//! that is sent to the wrong place finds a failed checksum, and never another attempt's rows. To be in a bundle with a
//! winner makes no output a winner.
//!
//! Readers are told an output's place, and need no directory. That is for an owner's search, and for the collector. A
//! bundle is named by the hash of its directory, so a place never changes its meaning.

use std::sync::Arc;

use holdfast_protocol::{AttemptId, Bundled, Output, QueryId, Save, codec, keys};
use object_store::ObjectStore;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::Name;
use crate::{HeldOutput, ShuffleError, StoreAccess, Upload, saved};

/// Each output with its length, in order.
type Directory = Vec<(AttemptId, u64)>;

/// Why nothing was saved.
#[derive(Debug)]
pub struct SaveError {
    pub error: ShuffleError,
    /// The output whose copy on this worker is damaged, unless it was the store that failed.
    pub damaged: Option<AttemptId>,
}

impl SaveError {
    fn new(at: AttemptId, error: ShuffleError) -> Self {
        Self { damaged: (!matches!(error, ShuffleError::Store(_))).then_some(at), error }
    }
}

/// Saves outputs with their reports as one object. A lone output goes under its own name. That of a result task has
/// only its report, and must be alone.
pub async fn save_together(
    store: StoreAccess,
    query: &QueryId,
    outputs: Vec<(Output, Option<Arc<HeldOutput>>)>,
) -> Result<Vec<Save>, SaveError> {
    let lone = match &outputs[..] {
        [(report, Some(held))] => Some((report.id, held.save(store.clone(), query, report).await)),
        [(report, None)] if report.pages.is_some() => {
            Some((report.id, saved::save_report(store.clone(), query, report).await))
        }
        _ => None,
    };
    if let Some((id, outcome)) = lone {
        return outcome.map(|()| vec![Save::alone(id)]).map_err(|error| SaveError::new(id, error));
    }
    let mut members = Vec::new();
    for (report, held) in outputs {
        let held = held.ok_or_else(|| SaveError::new(report.id, ShuffleError::Vanished(report.id)))?;
        members.push((report, held));
    }
    let directory: Directory = members.iter().map(|(report, held)| (report.id, held.saved_bytes(report))).collect();
    let bundle = xxh3_64(&codec::encode(&directory));
    let mut upload = Upload::new(store, keys::bundle(query, bundle)).in_large_parts();
    for (report, held) in members {
        held.write_to(&mut upload, &report).await.map_err(|error| SaveError::new(report.id, error))?;
    }
    let of_store = |error: object_store::Error| SaveError { error: error.into(), damaged: None };
    upload.write(saved::footer(Name::of_bundle(query, bundle), &directory)).await.map_err(of_store)?;
    upload.finish().await.map_err(of_store)?;
    Ok(places(bundle, directory))
}

/// Returns the outputs in a bundle, or none if it is gone or its directory is damaged.
pub async fn read_directory(store: &dyn ObjectStore, query: &QueryId, bundle: u64) -> Result<Vec<Save>, ShuffleError> {
    match saved::read_footer(store, &keys::bundle(query, bundle).into(), None, Name::of_bundle(query, bundle)).await {
        Ok(directory) => Ok(places(bundle, directory)),
        Err(error) if error.is_loss() => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}

fn places(bundle: u64, directory: Directory) -> Vec<Save> {
    let mut end = 0;
    let place = |(id, bytes)| {
        let start = end;
        end += bytes;
        Save { id, bundled: Some(Bundled { bundle, start, end }) }
    };
    directory.into_iter().map(place).collect()
}
