//! Deletion vectors, for tables of format version 3. Those of one task share a Puffin file.
//!
//! The `iceberg` library's Puffin writer needs that library's own storage, and does not tell where it has put a blob.

use datafusion::common::Result;
use holdfast_plan::write::{DeleteForm, WrittenFile};
use holdfast_protocol::keys;
use holdfast_tables::schema::MetadataColumn;
use roaring::RoaringTreemap;
use serde_json::{Value, json};

use crate::deletes::FileDeletes;
use crate::file::Files;

const FILE_MAGIC: &[u8] = b"PFA1";
const VECTOR_MAGIC: [u8; 4] = [0xd1, 0xd3, 0x39, 0x64];
/// The footer is not compressed.
const FLAGS: [u8; 4] = [0; 4];
/// A file is made in memory, and ends once it has this size.
const FILE_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Vectors {
    /// The file so far, without its magic.
    blobs: Vec<u8>,
    /// What the footer says of each blob.
    footer: Vec<Value>,
    /// Without the file's name and size, which are not known yet.
    written: Vec<WrittenFile>,
}

impl Vectors {
    pub async fn add(&mut self, mut deletes: FileDeletes, files: &mut Files) -> Result<()> {
        deletes.positions.optimize();
        let (offset, blob) = ((FILE_MAGIC.len() + self.blobs.len()) as u64, encode(&deletes.positions)?);
        // The snapshot and its sequence number are not known yet, and Iceberg asks for -1.
        self.footer.push(json!({
            "type": "deletion-vector-v1", "fields": [MetadataColumn::Position.column().key],
            "snapshot-id": -1, "sequence-number": -1, "offset": offset, "length": blob.len(),
            "properties": {"referenced-data-file": deletes.path, "cardinality": deletes.positions.len().to_string()},
        }));
        self.written.push(deletes.describe(String::new(), 0, DeleteForm::Vector(offset..offset + blob.len() as u64)));
        self.blobs.extend(blob);
        if self.blobs.len() >= FILE_BYTES { self.end_file(files).await } else { Ok(()) }
    }

    pub async fn end_file(&mut self, files: &mut Files) -> Result<()> {
        let Self { blobs, footer, written } = std::mem::take(self);
        if written.is_empty() {
            return Ok(());
        }
        let footer = json!({"blobs": footer, "properties": {"created-by": "holdfast"}}).to_string();
        let length = (footer.len() as u32).to_le_bytes();
        let file = [FILE_MAGIC, &blobs, FILE_MAGIC, footer.as_bytes(), &length, &FLAGS, FILE_MAGIC].concat();
        let (mut object, bytes) = (files.begin_object(keys::puffin_file).await?, file.len() as u64);
        object.send(file).await?;
        files.record(written.into_iter().map(|vector| WrittenFile { name: object.name.clone(), bytes, ..vector }));
        files.finish_object(object).await
    }
}

fn encode(positions: &RoaringTreemap) -> Result<Vec<u8>> {
    let mut checked = VECTOR_MAGIC.to_vec();
    positions.serialize_into(&mut checked)?;
    Ok([&(checked.len() as u32).to_be_bytes(), &checked[..], &crc32fast::hash(&checked).to_be_bytes()].concat())
}
