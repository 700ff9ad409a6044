//! Azure Blob Storage, with or without Data Lake's folders.

use std::fmt;

use async_trait::async_trait;
use futures::stream::BoxStream;
use object_store::azure::{AzureConfigKey, AzureCredential, MicrosoftAzure, MicrosoftAzureBuilder, split_sas};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetRange, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

use crate::transport::{Transport, is_plain_http};
use crate::vended::{Credentials, Properties};

fn credential(vended: &Properties, account: &str) -> Result<Option<AzureCredential>> {
    let hosts = ["", ".dfs.core.windows.net", ".blob.core.windows.net"];
    let token = hosts.iter().find_map(|host| vended.get(&format!("adls.sas-token.{account}{host}")));
    token.map(|token| split_sas(token).map(AzureCredential::SASToken)).transpose()
}

pub fn connect(account: &str, container: &str, transport: Transport, vended: Credentials) -> Result<Azure> {
    let builder = MicrosoftAzureBuilder::from_env().with_account(account).with_container_name(container);
    let mut builder = builder.with_retry(transport.retry()).with_http_connector(transport);
    if let Some(provider) = vended.provider(account, credential)? {
        builder = builder.with_credentials(provider);
    }
    if is_plain_http(builder.get_config_value(&AzureConfigKey::Endpoint)) {
        builder = builder.with_allow_http(true);
    }
    builder.build().map(Azure)
}

/// Adds reads of an object's last bytes, which the service lacks, at the price of a second request.
#[derive(Debug)]
pub struct Azure(MicrosoftAzure);

impl Azure {
    async fn get_suffix(&self, path: &Path, bytes: u64, options: GetOptions) -> Result<GetResult> {
        const TRIES: usize = 3;
        let mut tries = 0;
        loop {
            let whole = GetOptions { range: None, ..options.clone() };
            let ObjectMeta { size, e_tag, .. } =
                crate::answers::get(&self.0, path, whole.clone().with_head(true)).await?.meta;
            let range = (size > bytes).then(|| GetRange::Offset(size - bytes));
            tries += 1;
            match self.0.get_opts(path, GetOptions { range, if_match: e_tag, ..whole }).await {
                // It was overwritten between the two requests.
                Err(Error::Precondition { .. }) if tries < TRIES => {}
                outcome => return outcome,
            }
        }
    }
}

impl fmt::Display for Azure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[async_trait]
impl ObjectStore for Azure {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        match options.range {
            Some(GetRange::Suffix(bytes)) => self.get_suffix(path, bytes, options).await,
            _ => self.0.get_opts(path, options).await,
        }
    }

    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.0.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list(prefix)
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list_with_offset(prefix, offset)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, options).await
    }
}
