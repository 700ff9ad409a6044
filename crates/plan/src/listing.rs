//! The files of a large folder or Hive table, packed into manifests of our own.
//!
//! Such a table's snapshot is its listing, so that has to be part of the accepted query. Packed, a file takes a few tens of
//! bytes, and no coordinator looks inside again. Workers unpack it in the same stage in which they read Iceberg's manifests.

use std::sync::Arc;

use holdfast_protocol::codec;
use holdfast_tables::error::{Result, internal};
use holdfast_tables::file::{DataFile, Format};

use crate::files::ManifestRef;
use crate::split::{Extent, Split, Splits};

/// How many files are packed into one manifest.
pub const FILES_IN_MANIFEST: usize = 4096;
/// Without its footer, a file is cut into extents of this size. It is a common size of row groups.
const EXTENT_BYTES: u64 = 128 << 20;

/// There must be at least one file. `row_bytes` is a guess at the stored size of a row.
pub fn pack(files: &[Arc<DataFile>], row_bytes: f64) -> Result<ManifestRef> {
    let whole = |file: &Arc<DataFile>| {
        let size = file.pinned.size.max(1);
        let is_whole = matches!(&file.format, Format::Text(format) if !format.is_splittable());
        Split { file: file.clone(), extents: Extent::cut(size, if is_whole { size } else { EXTENT_BYTES }, row_bytes) }
    };
    let splits = Splits(files.iter().map(whole).collect());
    Ok(ManifestRef {
        file: files[0].pinned.clone(),
        listed: zstd::encode_all(&*codec::encode(&splits), 1).map_err(internal)?.into(),
        files: files.len() as u64,
        rows: splits.iter().map(Split::rows).fold(0, u64::saturating_add),
    })
}

/// One split for each file.
pub fn unpack(manifest: &ManifestRef) -> Result<Splits> {
    codec::decode(&zstd::decode_all(&*manifest.listed).map_err(internal)?).map_err(internal)
}
