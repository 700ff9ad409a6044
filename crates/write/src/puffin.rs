//! The deletion vector of one data file, for tables of format version 3.
//!
//! Each gets a Puffin file of its own. The format lets vectors share one, but when Iceberg's Java library expires a
//! vector that was replaced, it deletes the whole file, with those that are still in use.
//!
//! The `iceberg` library's Puffin writer needs that library's own storage, and does not tell where it has put a blob.

use datafusion::common::Result;
use holdfast_plan::write::DeleteForm;
use holdfast_protocol::keys;
use holdfast_tables::schema::MetadataColumn;
use roaring::RoaringTreemap;
use serde_json::json;

use crate::deletes::FileDeletes;
use crate::file::Files;

const FILE_MAGIC: &[u8] = b"PFA1";
const VECTOR_MAGIC: [u8; 4] = [0xd1, 0xd3, 0x39, 0x64];
/// The footer is not compressed.
const FLAGS: [u8; 4] = [0; 4];

pub async fn write(mut deletes: FileDeletes, files: &mut Files) -> Result<()> {
    deletes.positions.optimize();
    let (offset, blob) = (FILE_MAGIC.len() as u64, encode(&deletes.positions)?);
    // The snapshot and its sequence number are not known yet, and Iceberg asks for -1.
    let described = json!({
        "type": "deletion-vector-v1", "fields": [MetadataColumn::Position.column().key],
        "snapshot-id": -1, "sequence-number": -1, "offset": offset, "length": blob.len(),
        "properties": {"referenced-data-file": deletes.path, "cardinality": deletes.positions.len().to_string()},
    });
    let footer = json!({"blobs": [described], "properties": {"created-by": "holdfast"}}).to_string();
    let length = (footer.len() as u32).to_le_bytes();
    let file = [FILE_MAGIC, &blob, FILE_MAGIC, footer.as_bytes(), &length, &FLAGS, FILE_MAGIC].concat();
    let name = if files.destination.spec.takes_only_parquet_names { keys::data_file } else { keys::puffin_file };
    let (mut object, bytes) = (files.begin_object(name).await?, file.len() as u64);
    object.send(file).await?;
    let form = DeleteForm::Vector(offset..offset + blob.len() as u64);
    files.record([deletes.describe(object.name.clone(), bytes, form)]);
    files.finish_object(object).await
}

fn encode(positions: &RoaringTreemap) -> Result<Vec<u8>> {
    let mut checked = VECTOR_MAGIC.to_vec();
    positions.serialize_into(&mut checked)?;
    Ok([&(checked.len() as u32).to_be_bytes(), &checked[..], &crc32fast::hash(&checked).to_be_bytes()].concat())
}
