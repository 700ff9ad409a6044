//! Uploads whose writer died. No listing of objects shows them, but they take up space until someone removes them.

use std::io::ErrorKind;
use std::path::PathBuf;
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

use crate::{Address, Properties, RETRY_FOR, Transport, Volume, s3};

/// Is asked of an upload's key, relative to the store.
type Filter = Box<dyn Fn(&Path) -> bool + Send + Sync>;

/// Removes the unfinished uploads below `url` that were begun by `cutoff`, on the store's clock, and whose keys are
/// `ours`. Says how many there were.
///
/// Removing one whose writer still lives fails that upload, and no age shows that it does not.
pub async fn collect_unfinished_uploads(
    url: &str,
    cutoff: SystemTime,
    ours: impl Fn(&Path) -> bool + Send + Sync + 'static,
) -> Result<usize> {
    let (address, ours): (_, Filter) = (Address::parse(url).map_err(failed)?, Box::new(ours));
    match &address.volume {
        Volume::S3(name) => {
            let bucket = s3::connect(name, Transport::new(RETRY_FOR), &Properties::default())?;
            abort_uploads(&bucket, &address.path, cutoff.into(), ours).await
        }
        // Azure drops them itself after a week. On Google's cloud a lifecycle rule must.
        Volume::Azure { .. } | Volume::Gcs(_) => Ok(0),
        Volume::Disk => {
            let staged = StagedFiles { root: format!("/{}", address.path).into(), cutoff, ours };
            tokio::task::spawn_blocking(move || staged.remove_in(&staged.root)).await?.map_err(failed)
        }
    }
}

fn failed(source: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Generic { store: "unfinished uploads", source: source.into() }
}

/// A folder stages each put as `name#n`, and renames it when it is whole.
struct StagedFiles {
    root: PathBuf,
    cutoff: SystemTime,
    ours: Filter,
}

impl StagedFiles {
    fn remove_in(&self, folder: &std::path::Path) -> std::io::Result<usize> {
        let mut removed = 0;
        for entry in std::fs::read_dir(folder)? {
            removed += match self.remove_entry(&entry?) {
                Err(error) if error.kind() == ErrorKind::NotFound => 0,
                other => other?,
            };
        }
        Ok(removed)
    }

    fn remove_entry(&self, entry: &std::fs::DirEntry) -> std::io::Result<usize> {
        let path = entry.path();
        if entry.file_type()?.is_dir() {
            let removed = self.remove_in(&path)?;
            if removed > 0 {
                // This fails, as it should, if anything else is in the folder.
                _ = std::fs::remove_dir(path);
            }
            return Ok(removed);
        }
        if !self.key_of(&path).is_some_and(|key| (self.ours)(&key)) || entry.metadata()?.modified()? > self.cutoff {
            return Ok(0);
        }
        std::fs::remove_file(path).map(|()| 1)
    }

    fn key_of(&self, file: &std::path::Path) -> Option<Path> {
        let (key, number) = file.strip_prefix(&self.root).ok()?.to_str()?.rsplit_once('#')?;
        number.parse::<u64>().ok().and(Path::parse(key).ok())
    }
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

async fn abort_uploads(bucket: &AmazonS3, prefix: &Path, cutoff: DateTime<Utc>, ours: Filter) -> Result<usize> {
    let client = ReqwestConnector::default().connect(&ClientOptions::new().with_allow_http(true))?;
    let prefix = if prefix.as_ref().is_empty() { String::new() } else { format!("{prefix}/") };
    let mut query = vec![("uploads", String::new()), ("prefix", prefix.clone())];
    let is_ours = |upload: &Upload| upload.key.strip_prefix(&prefix).is_some_and(|key| ours(&key.into()));
    let mut aborted = 0;
    loop {
        let page = list_uploads(bucket, &client, &query).await?;
        for upload in
            page.uploads.iter().filter(|upload| is_ours(upload) && upload.initiated.is_some_and(|time| time <= cutoff))
        {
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
    let mut url = bucket.signed_url_opts(Method::GET, &Path::default(), Duration::from_secs(60), &options).await?;
    if s3::is_unsigned() {
        url.query_pairs_mut().clear().extend_pairs(query);
    }
    let request = Request::get(url.as_str()).body(HttpRequestBody::empty()).map_err(failed)?;
    // The error of a failed request quotes the URL, which is a credential until it expires.
    let response = client.execute(request).await.map_err(|error| failed(format!("{:?} error", error.kind())))?;
    if !response.status().is_success() {
        return Err(failed(format!("listing them was answered with {}", response.status())));
    }
    let body = response.into_body().bytes().await.map_err(failed)?;
    quick_xml::de::from_reader(body.as_ref()).map_err(failed)
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::process::{Command, Stdio};

    use super::*;

    /// The settings are in the environment, so it runs itself again in a process that has them.
    #[tokio::test]
    async fn without_signatures_nobody_is_asked_for_credentials() {
        const IS_CHILD: &str = "HOLDFAST_TEST_UNSIGNED";
        if std::env::var_os(IS_CHILD).is_some() {
            collect_unfinished_uploads("s3://bucket/store", SystemTime::now(), |_| true).await.unwrap();
            return;
        }
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", server.local_addr().unwrap());
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.arg("without_signatures").env_clear().envs([(IS_CHILD, "1"), ("AWS_SKIP_SIGNATURE", "true")]);
        child.envs([("AWS_ENDPOINT_URL", &url), ("AWS_METADATA_ENDPOINT", &url)]);
        let mut child = child.stdout(Stdio::null()).spawn().unwrap();

        let (mut connection, _) = server.accept().unwrap();
        let head = BufReader::new(&connection).lines().map(|line| line.unwrap()).take_while(|line| !line.is_empty());
        let request = Vec::from_iter(head).remove(0);
        let body = "<ListMultipartUploadsResult/>";
        write!(connection, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
        drop((connection, server));
        let status = child.wait().unwrap();
        assert_eq!(request, "GET /bucket/?uploads=&prefix=store%2F HTTP/1.1");
        assert!(status.success());
    }
}
