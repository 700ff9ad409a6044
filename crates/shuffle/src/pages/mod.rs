//! Page objects: the pages that one attempt of the result stage made.
//!
//! ```text
//! page 0 | page 1 | ... | index
//! ```
//!
//! Each page is a whole Arrow IPC stream followed by its checksum, so a coordinator can serve it without decoding it.
//! The index comes last because a large export is uploaded while it is still being computed.

mod object;
#[cfg(test)]
mod tests;
mod writer;

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::Schema;
use arrow::error::ArrowError;
use arrow::ipc::reader::BufferStreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
pub use object::PageObject;
pub use writer::{PageLimits, PageWriter, WrittenPages};

const CHECKSUM_BYTES: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// A whole Arrow IPC stream.
    pub ipc: Bytes,
    pub rows: u64,
}

impl Page {
    /// The only page of a result without rows.
    pub fn empty(schema: &Schema) -> Result<Self, ArrowError> {
        Ok(Self { ipc: StreamWriter::try_new(Vec::new(), schema)?.into_inner()?.into(), rows: 0 })
    }

    pub fn batches(&self) -> Result<Vec<RecordBatch>, ArrowError> {
        BufferStreamReader::try_new(Buffer::from(self.ipc.clone()))?.collect()
    }
}
