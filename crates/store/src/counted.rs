//! Counts what this process asks of its stores, because requests are what a store charges for.

use std::fmt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, UploadPart,
};

use crate::refusal::deny_if_lasting;
use crate::secrets::without_secrets;

/// Totals since the process started. A request that was retried counts once, and so does a listing of many pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Requests {
    pub gets: u64,
    /// Each part of a multipart upload is one, and so are its start and its end.
    pub puts: u64,
    pub lists: u64,
    /// Objects deleted, however they were batched.
    pub deletes: u64,
    /// Requests given up on. "No such object" and a failed condition are answers, not failures.
    pub failures: u64,
    /// Extra copies of requests that were late. They are in no other count.
    pub hedges: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
}

static GETS: AtomicU64 = AtomicU64::new(0);
static PUTS: AtomicU64 = AtomicU64::new(0);
static LISTS: AtomicU64 = AtomicU64::new(0);
static DELETES: AtomicU64 = AtomicU64::new(0);
static FAILURES: AtomicU64 = AtomicU64::new(0);
static HEDGES: AtomicU64 = AtomicU64::new(0);
static BYTES_READ: AtomicU64 = AtomicU64::new(0);
static BYTES_WRITTEN: AtomicU64 = AtomicU64::new(0);

pub fn requests() -> Requests {
    Requests {
        gets: GETS.load(Relaxed),
        puts: PUTS.load(Relaxed),
        lists: LISTS.load(Relaxed),
        deletes: DELETES.load(Relaxed),
        failures: FAILURES.load(Relaxed),
        hedges: HEDGES.load(Relaxed),
        bytes_read: BYTES_READ.load(Relaxed),
        bytes_written: BYTES_WRITTEN.load(Relaxed),
    }
}

pub fn count_hedge() {
    HEDGES.fetch_add(1, Relaxed);
}

fn count_put(bytes: usize) {
    PUTS.fetch_add(1, Relaxed);
    BYTES_WRITTEN.fetch_add(bytes as u64, Relaxed);
}

pub async fn count_get(has_body: bool, get: impl Future<Output = Result<GetResult>>) -> Result<GetResult> {
    GETS.fetch_add(1, Relaxed);
    let result = count_failure(get.await)?;
    if has_body {
        BYTES_READ.fetch_add(result.range.end - result.range.start, Relaxed);
    }
    Ok(result)
}

pub async fn count_list<T>(list: impl Future<Output = Result<T>>) -> Result<T> {
    LISTS.fetch_add(1, Relaxed);
    count_failure(list.await)
}

/// Every answer of a store passes through here.
fn count_failure<T>(result: Result<T>) -> Result<T> {
    if let Err(error) = &result
        && !matches!(error, Error::NotFound { .. } | Error::AlreadyExists { .. } | Error::Precondition { .. })
    {
        FAILURES.fetch_add(1, Relaxed);
    }
    result.map_err(|error| deny_if_lasting(without_secrets(error)))
}

#[derive(Debug)]
pub struct Counted<T>(pub T);

impl<T: fmt::Display> fmt::Display for Counted<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[async_trait]
impl<T: ObjectStore> ObjectStore for Counted<T> {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        count_put(payload.content_length());
        count_failure(self.0.put_opts(path, payload, options).await)
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        count_put(0);
        Ok(Box::new(Counted(count_failure(self.0.put_multipart_opts(path, options).await)?)))
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        count_get(!options.head, self.0.get_opts(path, options)).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let counted = self.0.delete_stream(paths).inspect(|_| _ = DELETES.fetch_add(1, Relaxed));
        counted.map(count_failure).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        LISTS.fetch_add(1, Relaxed);
        self.0.list(prefix).map(count_failure).boxed()
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> BoxStream<'static, Result<ObjectMeta>> {
        LISTS.fetch_add(1, Relaxed);
        self.0.list_with_offset(prefix, offset).map(count_failure).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        count_list(self.0.list_with_delimiter(prefix)).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        count_put(0);
        count_failure(self.0.copy_opts(from, to, options).await)
    }
}

#[async_trait]
impl MultipartUpload for Counted<Box<dyn MultipartUpload>> {
    fn put_part(&mut self, part: PutPayload) -> UploadPart {
        count_put(part.content_length());
        self.0.put_part(part).map(count_failure).boxed()
    }

    async fn complete(&mut self) -> Result<PutResult> {
        count_put(0);
        count_failure(self.0.complete().await)
    }

    async fn abort(&mut self) -> Result<()> {
        count_failure(self.0.abort().await)
    }
}
