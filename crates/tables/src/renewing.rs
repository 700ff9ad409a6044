//! A client for an address with a grant, which outlives any one set of [vended](crate::vended) credentials.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Properties, Renewal};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, UploadPart,
};

use crate::vended::{Leases, may_have_expired};

#[derive(Clone, Debug)]
pub struct Renewing {
    leases: Leases,
    grant: Arc<str>,
    address: Address,
}

impl Renewing {
    /// Fails with the catalog's own error if that vends nothing.
    pub async fn new(leases: &Leases, grant: &Arc<str>, address: &Address) -> Result<Self, QueryError> {
        leases.current(grant).await?;
        Ok(Self { leases: leases.clone(), grant: grant.clone(), address: address.clone() })
    }

    fn of_vendor(&self, error: QueryError) -> Error {
        match error.code {
            ErrorCode::PermissionDenied => {
                Error::PermissionDenied { path: self.address.to_string(), source: error.into() }
            }
            _ => Error::Generic { store: "catalog", source: error.into() },
        }
    }

    async fn send<T, F: Future<Output = Result<T>>>(&self, request: impl Fn(Arc<dyn ObjectStore>) -> F) -> Result<T> {
        self.leases.send(&self.grant, &self.address, request).await.map_err(|error| self.of_vendor(error))?
    }

    /// For a series of requests. It begins again only if the first is refused.
    async fn open<T: Send + 'static>(
        self,
        open: impl Fn(Arc<dyn ObjectStore>) -> BoxStream<'static, Result<T>>,
    ) -> Result<BoxStream<'static, Result<T>>> {
        let begin = |store| {
            let mut items = open(store).fuse();
            async move { Ok(stream::iter(items.try_next().await?.map(Ok)).chain(items).boxed()) }
        };
        self.send(begin).await
    }

    /// A part cannot be sent again. So its refusal renews the credentials, and counts as an outage, after which the task is repeated.
    async fn continue_upload<T>(self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let lease = self.leases.current(&self.grant).await.map_err(|error| self.of_vendor(error))?;
        let refusal = match request.await {
            Err(error) if may_have_expired(&error) => error,
            response => return response,
        };
        self.leases.replace(&self.grant, Some(&lease), true).await.map_err(|error| self.of_vendor(error))?;
        Err(Error::Generic { store: "upload", source: refusal.into() })
    }
}

impl fmt::Display for Renewing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address.fmt(f)
    }
}

#[async_trait]
impl Renewal for Renewing {
    async fn properties(&self) -> Result<Properties> {
        Ok(self.leases.current(&self.grant).await.map_err(|error| self.of_vendor(error))?.properties(&self.address))
    }
}

#[async_trait]
impl ObjectStore for Renewing {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let (payload, options) = (&payload, &options);
        self.send(|store| async move { store.put_opts(path, payload.clone(), options.clone()).await }).await
    }

    /// An upload keeps its client, so it gets one that asks for the credentials before each request.
    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        let renewal: Arc<dyn Renewal> = Arc::new(self.clone());
        let store =
            self.leases.current(&self.grant).await.and_then(|it| self.leases.open(&it, &self.address, Some(&renewal)));
        let store = store.map_err(|error| self.of_vendor(error))?;
        let parts = self.send(|_| store.put_multipart_opts(path, options.clone())).await?;
        Ok(Box::new(Upload { client: self.clone(), parts }))
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let options = &options;
        self.send(|store| async move { store.get_opts(path, options.clone()).await }).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let client = self.clone();
        let delete = |paths: Vec<Path>| {
            client.open(move |store| store.delete_stream(stream::iter(paths.clone()).map(Ok).boxed()))
        };
        paths.try_collect().and_then(delete).try_flatten_stream().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let prefix = prefix.cloned();
        self.clone().open(move |store| store.list(prefix.as_ref())).try_flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.send(|store| async move { store.list_with_delimiter(prefix).await }).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        let options = &options;
        self.send(|store| async move { store.copy_opts(from, to, options.clone()).await }).await
    }
}

#[derive(Debug)]
struct Upload {
    client: Renewing,
    parts: Box<dyn MultipartUpload>,
}

#[async_trait]
impl MultipartUpload for Upload {
    fn put_part(&mut self, data: PutPayload) -> UploadPart {
        self.client.clone().continue_upload(self.parts.put_part(data)).boxed()
    }

    async fn complete(&mut self) -> Result<PutResult> {
        self.client.clone().continue_upload(self.parts.complete()).await
    }

    async fn abort(&mut self) -> Result<()> {
        self.parts.abort().await
    }
}
