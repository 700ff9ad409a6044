//! The files that an attempt has open, at most one for each partition, and those that it has finished.

use std::collections::BTreeMap;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::error::DataFusionError;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use holdfast_plan::write::{Compression, WriteSpec, WrittenFile};
use holdfast_protocol::{AttemptId, ErrorCode, QueryError, keys};
use holdfast_shuffle::{StoreAccess, Upload};
use holdfast_store::Address;
use holdfast_tables::error::{external, from_store, internal};
use holdfast_tables::invalid_text::bytes_field;
use holdfast_tables::overwrites::FILE_NAME_PROPERTY;
use holdfast_tables::storage::parse_address;
use parquet::basic::Compression as Codec;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;

use crate::checksums::ChecksummedWriter;
use crate::{Destination, statistics};

/// Small files are uploaded side by side, or the store's latency would set the pace.
const UPLOADS_AT_ONCE: usize = 8;
/// A column with more distinct values than fit in this gains little from a dictionary, and pays a lookup for each row.
const DICTIONARY_BYTES: usize = 128 << 10;

pub type Partition = [Option<Bytes>];

pub struct Files {
    pub destination: Destination,
    schema: SchemaRef,
    open: BTreeMap<Vec<Option<Bytes>>, File>,
    /// Each gives back the bytes that it held.
    uploading: FuturesUnordered<BoxFuture<'static, Result<usize>>>,
    uploading_bytes: usize,
    written: Vec<WrittenFile>,
    /// It starts anywhere. A ledger that was restored or copied names its attempts again, and no file may be overwritten.
    next_number: u32,
}

struct File {
    /// Its buffer holds what has not been handed to the upload.
    parquet: ChecksummedWriter,
    object: Object,
}

/// A file of any format, on its way to the write's folder.
pub struct Object {
    pub name: String,
    address: Address,
    upload: Upload,
}

impl Files {
    pub fn new(destination: Destination) -> Result<Self> {
        let schema = destination.spec.schema.decode()?;
        let (open, uploading, uploading_bytes, written) = Default::default();
        Ok(Self { destination, schema, open, uploading, uploading_bytes, written, next_number: rand::random() })
    }

    /// Of the rows that it takes. They have text as bytes, which need not be UTF-8.
    pub fn schema(&self) -> SchemaRef {
        Schema::new(Vec::from_iter(self.schema.fields().iter().map(|it| bytes_field(it)))).into()
    }

    pub fn memory_bytes(&self) -> usize {
        self.uploading_bytes + self.open.values().map(File::memory_bytes).sum::<usize>()
    }

    pub async fn append(&mut self, partition: &Partition, rows: &RecordBatch) -> Result<()> {
        if rows.num_rows() == 0 {
            return Ok(());
        }
        if !self.open.contains_key(partition) {
            let file = self.begin().await?;
            self.open.insert(partition.to_vec(), file);
        }
        let file = self.open.get_mut(partition).expect("it has just been opened");
        file.parquet.write(rows)?;
        file.send().await?;
        if file.parquet.size() as u64 >= self.destination.spec.file_bytes {
            self.close(partition).await?;
        }
        Ok(())
    }

    pub async fn end_row_group(&mut self, partition: &Partition) -> Result<()> {
        match self.open.get_mut(partition) {
            Some(file) => file.end_row_group().await,
            None => Ok(()),
        }
    }

    /// Ends the row groups. If several files still hold too much, the largest are closed.
    pub async fn shrink_to(&mut self, bytes: usize) -> Result<()> {
        for file in self.open.values_mut().filter(|file| file.parquet.memory_bytes() > bytes) {
            file.end_row_group().await?;
        }
        while self.open.len() > 1 && self.memory_bytes() - self.uploading_bytes > bytes {
            let largest = self.open.iter().max_by_key(|(_, file)| file.memory_bytes()).map(|(key, _)| key.clone());
            self.close(&largest.expect("several are open")).await?;
        }
        self.await_uploads(0).await
    }

    pub async fn close(&mut self, partition: &Partition) -> Result<()> {
        let Some((partition, mut file)) = self.open.remove_entry(partition) else { return Ok(()) };
        let footer = file.parquet.finish()?;
        file.send().await?;
        let (name, metrics) = (file.object.name.clone(), &self.destination.spec.metrics);
        self.record([statistics::describe(name, file.parquet.size() as u64, partition, &footer, metrics)]);
        self.finish_object(file.object).await
    }

    /// Adds to what the attempt reports.
    pub fn record(&mut self, files: impl IntoIterator<Item = WrittenFile>) {
        self.written.extend(files);
    }

    /// The object is durable once [`Self::finish`] has returned.
    pub async fn finish_object(&mut self, Object { address, upload, .. }: Object) -> Result<()> {
        self.await_uploads(UPLOADS_AT_ONCE - 1).await?;
        let bytes = upload.memory_bytes();
        let mut finishing = async move { upload.finish().await.map(|()| bytes).map_err(unwritable(&address)) }.boxed();
        // One poll hands the request to the runtime that does the I/O.
        match futures::poll!(&mut finishing) {
            std::task::Poll::Ready(outcome) => drop(outcome?),
            std::task::Poll::Pending => {
                self.uploading_bytes += bytes;
                self.uploading.push(finishing);
            }
        }
        Ok(())
    }

    pub async fn close_all(&mut self) -> Result<()> {
        for partition in Vec::from_iter(self.open.keys().cloned()) {
            self.close(&partition).await?;
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Vec<WrittenFile>> {
        self.close_all().await?;
        self.await_uploads(0).await?;
        Ok(self.written)
    }

    async fn await_uploads(&mut self, left: usize) -> Result<()> {
        while self.uploading.len() > left {
            self.uploading_bytes -= self.uploading.try_next().await?.unwrap_or(0);
        }
        Ok(())
    }

    async fn begin(&mut self) -> Result<File> {
        let (object, spec) = (self.begin_object(keys::data_file).await?, &self.destination.spec);
        let parquet = ChecksummedWriter::new(&self.schema, properties(spec, &object), spec.row_group_bytes as usize)?;
        Ok(File { parquet, object })
    }

    pub async fn begin_object(&mut self, name: fn(AttemptId, u32) -> String) -> Result<Object> {
        let Destination { spec, storage, access, attempt, .. } = &self.destination;
        // No reader of an `UNLOAD`'s place may take it for data, since the attempt may lose.
        let name = match spec.unload {
            Some(_) => format!("_{attempt}_{}.staged", self.next_number),
            None => name(*attempt, self.next_number),
        };
        self.next_number = self.next_number.wrapping_add(1);
        let address = parse_address(&format!("{}/{name}", spec.folder)).map_err(external)?;
        let address = Address { grant: spec.grant.clone(), ..address };
        let (storage, wanted, landmark) = (storage.clone(), address.clone(), spec.landmark.clone());
        let store = access.io.spawn(async move {
            check_mount(landmark).await?;
            storage.store(&wanted).await
        });
        let store = store.await.map_err(internal);
        let access = StoreAccess { store: store.flatten().map_err(external)?, ..access.clone() };
        Ok(Object { name, upload: Upload::new(access, address.path.clone()), address })
    }
}

impl File {
    fn memory_bytes(&self) -> usize {
        self.parquet.memory_bytes() + self.object.upload.memory_bytes()
    }

    async fn end_row_group(&mut self) -> Result<()> {
        self.parquet.end_row_group()?;
        self.send().await
    }

    async fn send(&mut self) -> Result<()> {
        self.object.send(self.parquet.take_bytes()).await
    }
}

impl Object {
    pub fn memory_bytes(&self) -> usize {
        self.upload.memory_bytes()
    }

    pub async fn send(&mut self, mut bytes: Vec<u8>) -> Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        bytes.shrink_to_fit();
        self.upload.write(bytes.into()).await.map_err(unwritable(&self.address))
    }
}

/// The folders on the way to a file are made as needed, also on a worker's own disk, where nobody else would find it.
async fn check_mount(landmark: Option<String>) -> Result<(), QueryError> {
    let Some(path) = landmark else { return Ok(()) };
    tokio::fs::metadata(&path).await.map(drop).map_err(|error| {
        let message = format!("a worker cannot see {path}, as its coordinator did; is the disk mounted? {error}");
        QueryError::new(ErrorCode::StoreUnavailable, message)
    })
}

pub fn properties(spec: &WriteSpec, file: &Object) -> WriterProperties {
    let codec = match spec.compression {
        Compression::None => Codec::UNCOMPRESSED,
        Compression::Snappy => Codec::SNAPPY,
        Compression::Gzip => Codec::GZIP(Default::default()),
        Compression::Zstd => Codec::ZSTD(Default::default()),
    };
    WriterProperties::builder()
        .set_created_by(concat!("holdfast version ", env!("CARGO_PKG_VERSION"), " (build parquet-rs)").to_owned())
        .set_key_value_metadata(Some(vec![KeyValue::new(FILE_NAME_PROPERTY.to_owned(), file.name.clone())]))
        .set_compression(codec)
        .set_dictionary_page_size_limit(DICTIONARY_BYTES)
        .build()
}

/// An upload that is not found was collected as abandoned, which says nothing of a snapshot.
fn unwritable(file: &Address) -> impl Fn(datafusion::object_store::Error) -> DataFusionError {
    move |error| {
        let reason = error.to_string();
        external(match from_store(file, error) {
            refused if refused.code == ErrorCode::PermissionDenied => refused,
            _ => QueryError::new(ErrorCode::StoreUnavailable, format!("cannot write {file}: {reason}")),
        })
    }
}
