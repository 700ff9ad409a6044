//! Uploads whose writer died. No listing of objects shows them, but they take up space until someone removes them.

use std::io::ErrorKind;
use std::time::{Duration, SystemTime};

use chrono::{DateTime, Utc};
use http::{Method, Request};
use object_store::aws::AmazonS3;
use object_store::client::{HttpClient, HttpConnector, HttpRequestBody, ReqwestConnector};
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use object_store::{ClientOptions, Error, Result};
use serde::Deserialize;

use crate::{Address, RETRY_FOR, Volume, s3};

/// Removes the unfinished uploads below `url` that are at least `older_than` old, and says how many there were.
///
/// Removing one whose writer still lives only fails that upload, so the age is a matter of cost, not of safety.
pub async fn collect_unfinished_uploads(url: &str, older_than: Duration) -> Result<usize> {
    let address = Address::parse(url).map_err(failed)?;
    let cutoff = SystemTime::now() - older_than;
    match &address.volume {
        Volume::Bucket(name) => abort_uploads(&s3::connect(name, RETRY_FOR)?, &address.path, cutoff.into()).await,
        Volume::Disk => {
            let folder = format!("/{}", address.path);
            tokio::task::spawn_blocking(move || remove_staged_files(folder.as_ref(), cutoff)).await?.map_err(failed)
        }
    }
}

fn failed(source: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Generic { store: "unfinished uploads", source: source.into() }
}

/// A folder stages each put as `name#n`, and renames it when it is whole.
fn remove_staged_files(folder: &std::path::Path, cutoff: SystemTime) -> std::io::Result<usize> {
    let mut removed = 0;
    for entry in std::fs::read_dir(folder)? {
        removed += match remove_staged_entry(&entry?, cutoff) {
            Err(error) if error.kind() == ErrorKind::NotFound => 0,
            other => other?,
        };
    }
    Ok(removed)
}

fn remove_staged_entry(entry: &std::fs::DirEntry, cutoff: SystemTime) -> std::io::Result<usize> {
    if entry.file_type()?.is_dir() {
        let removed = remove_staged_files(&entry.path(), cutoff)?;
        if removed > 0 {
            // This fails, as it should, if anything else is in the folder.
            _ = std::fs::remove_dir(entry.path());
        }
        return Ok(removed);
    }
    let staged = entry.file_name().to_string_lossy().rsplit_once('#').is_some_and(|(_, n)| n.parse::<u64>().is_ok());
    if !staged || entry.metadata()?.modified()? > cutoff {
        return Ok(0);
    }
    std::fs::remove_file(entry.path()).map(|()| 1)
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct UploadPage {
    #[serde(default, rename = "Upload")]
    uploads: Vec<Upload>,
    #[serde(default)]
    is_truncated: bool,
    #[serde(default)]
    next_key_marker: String,
    #[serde(default)]
    next_upload_id_marker: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Upload {
    key: String,
    upload_id: String,
    initiated: Option<DateTime<Utc>>,
}

async fn abort_uploads(bucket: &AmazonS3, prefix: &Path, cutoff: DateTime<Utc>) -> Result<usize> {
    let client = ReqwestConnector::default().connect(&ClientOptions::new().with_allow_http(true))?;
    let prefix = if prefix.as_ref().is_empty() { String::new() } else { format!("{prefix}/") };
    let mut query = vec![("uploads", String::new()), ("prefix", prefix)];
    let mut aborted = 0;
    loop {
        let page = list_uploads(bucket, &client, &query).await?;
        for upload in page.uploads.iter().filter(|upload| upload.initiated.is_some_and(|time| time <= cutoff)) {
            match bucket.abort_multipart(&Path::parse(&upload.key)?, &upload.upload_id).await {
                Ok(()) => aborted += 1,
                Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        if !page.is_truncated {
            return Ok(aborted);
        }
        query.truncate(2);
        query.extend([("key-marker", page.next_key_marker), ("upload-id-marker", page.next_upload_id_marker)]);
    }
}

/// `object_store` has no call for ListMultipartUploads, but it will sign one.
async fn list_uploads(bucket: &AmazonS3, client: &HttpClient, query: &[(&str, String)]) -> Result<UploadPage> {
    let options = SignedUrlOptions::new().with_query(query.iter().cloned());
    let url = bucket.signed_url_opts(Method::GET, &Path::default(), Duration::from_secs(60), &options).await?;
    let request = Request::get(url.as_str()).body(HttpRequestBody::empty()).map_err(failed)?;
    // The error of a failed request quotes the URL, which is a credential until it expires.
    let response = client.execute(request).await.map_err(|error| failed(format!("{:?} error", error.kind())))?;
    if !response.status().is_success() {
        return Err(failed(format!("listing them was answered with {}", response.status())));
    }
    let body = response.into_body().bytes().await.map_err(failed)?;
    quick_xml::de::from_reader(body.as_ref()).map_err(failed)
}
