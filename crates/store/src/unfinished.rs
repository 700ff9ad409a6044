//! Uploads whose writer died. No listing of objects shows them, but they take up space until someone removes them.

use std::fs;
use std::io::{self, ErrorKind};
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

use crate::exact_keys::parse_key;
use crate::secrets::without_secrets;
use crate::{Address, Properties, RETRY_FOR, Transport, Volume, s3};

/// Those that were found below an address.
pub struct UnfinishedUploads(Found);

/// Each has its key, relative to the address.
enum Found {
    Uploads { bucket: AmazonS3, uploads: Vec<(Path, Upload)> },
    Staged { root: PathBuf, files: Vec<(Path, PathBuf)> },
    Nothing,
}

impl UnfinishedUploads {
    /// Lists those that were begun by `cutoff`, on the store's clock.
    pub async fn find(url: &str, cutoff: SystemTime) -> Result<Self> {
        let address = Address::parse(url).map_err(failed)?;
        Ok(Self(match &address.volume {
            // The library cannot sign this listing with a session, so a lifecycle rule must drop them.
            Volume::S3(name) if s3::is_directory_bucket(name) => Found::Nothing,
            Volume::S3(name) => {
                let bucket = s3::connect(name, Transport::new(RETRY_FOR), &Properties::default())?;
                Found::Uploads { uploads: find_uploads(&bucket, &address.path, cutoff.into()).await?, bucket }
            }
            // Azure drops them itself after a week. On Google's cloud a lifecycle rule must.
            Volume::Azure { .. } | Volume::Gcs(_) => Found::Nothing,
            Volume::Disk => {
                let root = PathBuf::from(format!("/{}", address.path));
                let find = move || find_staged(&root, cutoff).map(|files| Found::Staged { root, files });
                tokio::task::spawn_blocking(find).await?.map_err(failed)?
            }
        }))
    }

    /// Says how many were garbage. Removing one whose writer still lives fails that upload, and no age shows that it does not.
    pub async fn remove(self, is_garbage: impl Fn(&Path) -> bool) -> Result<usize> {
        match self.0 {
            Found::Uploads { bucket, mut uploads } => {
                uploads.retain(|(key, _)| is_garbage(key));
                for (_, upload) in &uploads {
                    match bucket.abort_multipart(&parse_key(&upload.key).map_err(failed)?, &upload.upload_id).await {
                        Ok(()) | Err(Error::NotFound { .. }) => {}
                        Err(error) => return Err(without_secrets(error)),
                    }
                }
                Ok(uploads.len())
            }
            Found::Staged { root, mut files } => {
                files.retain(|(key, _)| is_garbage(key));
                let remove =
                    move || files.iter().try_for_each(|(_, file)| remove_staged(&root, file)).map(|()| files.len());
                tokio::task::spawn_blocking(remove).await?.map_err(failed)
            }
            Found::Nothing => Ok(0),
        }
    }
}

fn failed(source: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    without_secrets(Error::Generic { store: "unfinished uploads", source: source.into() })
}

/// A folder stages each put as `name#n`, and renames it when it is whole.
fn find_staged(root: &std::path::Path, cutoff: SystemTime) -> io::Result<Vec<(Path, PathBuf)>> {
    let key_of = |file: &std::path::Path| {
        let (key, number) = file.strip_prefix(root).ok()?.to_str()?.rsplit_once('#')?;
        number.parse::<u64>().ok().and(Path::parse(key).ok())
    };
    let (mut folders, mut files) = (vec![root.to_owned()], Vec::new());
    while let Some(folder) = folders.pop() {
        for entry in if_found(fs::read_dir(folder))?.into_iter().flatten() {
            let Some(entry) = if_found(entry)? else { break };
            if if_found(entry.file_type())?.is_some_and(|kind| kind.is_dir()) {
                folders.push(entry.path());
            } else if let Some(key) = key_of(&entry.path())
                && if_found(entry.metadata().and_then(|it| it.modified()))?.is_some_and(|time| time <= cutoff)
            {
                files.push((key, entry.path()));
            }
        }
    }
    Ok(files)
}

fn remove_staged(root: &std::path::Path, file: &std::path::Path) -> io::Result<()> {
    if_found(fs::remove_file(file))?;
    // This fails, as it should, at the first folder that has anything else in it.
    _ = file.ancestors().skip(1).take_while(|folder| *folder != root).try_for_each(fs::remove_dir);
    Ok(())
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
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

async fn find_uploads(bucket: &AmazonS3, prefix: &Path, cutoff: DateTime<Utc>) -> Result<Vec<(Path, Upload)>> {
    let client = ReqwestConnector::default().connect(&ClientOptions::new().with_allow_http(true))?;
    let prefix = if prefix.as_ref().is_empty() { String::new() } else { format!("{prefix}/") };
    let mut query = vec![("uploads", String::new()), ("prefix", prefix.clone())];
    let mut found = Vec::new();
    loop {
        let page = list_uploads(bucket, &client, &query).await?;
        let old = page.uploads.into_iter().filter(|upload| upload.initiated.is_some_and(|time| time <= cutoff));
        found.extend(old.filter_map(|upload| Some((upload.key.strip_prefix(&prefix)?.into(), upload))));
        if !page.is_truncated {
            return Ok(found);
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
            UnfinishedUploads::find("s3://bucket/store", SystemTime::now()).await.unwrap();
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
