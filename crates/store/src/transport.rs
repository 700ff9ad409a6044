//! How requests reach any cloud, and how long they persist with a service that is slow, throttling or down.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::{BackoffConfig, ClientOptions, RetryConfig};
use serde::Deserialize;

use crate::exact_keys::fill_empty_segments;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// An object may be large, so a request is limited by how long the service says nothing, not by its duration.
const LONGEST_SILENCE: Duration = Duration::from_secs(7);
/// The service is silent while a body is being sent, so a write is also given the time that its body takes at this rate.
const SLOW_UPLOAD_BYTES_PER_SECOND: u64 = 128_000;
/// If writes have lately been nearly as slow, they get this many times as long as those took. Otherwise, on a store that
/// is short of bandwidth, all of it would go to writes that are given up.
const PATIENCE: u64 = 4;
const SLOWEST_UPLOAD_BYTES_PER_SECOND: u64 = 4000;
/// The time of a shorter body says nothing of the bandwidth.
const TELLING_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug)]
pub struct Transport {
    retry_for: Duration,
    shared: Option<Arc<OnceLock<HttpClient>>>,
}

impl Transport {
    pub fn new(retry_for: Duration) -> Self {
        Self { retry_for, shared: None }
    }

    /// All the stores that are opened on it, or on its clones, use one pool of connections.
    pub fn shared(retry_for: Duration) -> Self {
        Self { retry_for, shared: Some(Arc::default()) }
    }

    pub(crate) fn retry(&self) -> RetryConfig {
        let backoff =
            BackoffConfig { init_backoff: Duration::from_millis(25), max_backoff: Duration::from_secs(2), base: 3. };
        RetryConfig { backoff, max_retries: 100, retry_timeout: self.retry_for }
    }
}

/// Whoever names an http:// endpoint has already chosen to do without TLS.
pub fn is_plain_http(endpoint: Option<String>) -> bool {
    endpoint.is_some_and(|url| url.starts_with("http://"))
}

impl HttpConnector for Transport {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let Some(shared) = &self.shared else { return client(options.clone()) };
        if let Some(client) = shared.get() {
            return Ok(client.clone());
        }
        // Each store's endpoint says whether it has TLS.
        let client = client(options.clone().with_allow_http(true))?;
        Ok(shared.get_or_init(|| client).clone())
    }
}

fn client(options: ClientOptions) -> object_store::Result<HttpClient> {
    let options = options.with_connect_timeout(CONNECT_TIMEOUT).with_timeout_disabled();
    let reads = ReqwestConnector::default().connect(&options.clone().with_read_timeout(LONGEST_SILENCE))?;
    let writes = ReqwestConnector::default().connect(&options.with_read_timeout_disabled())?;
    Ok(HttpClient::new(Clients { reads, writes, upload_bytes_per_s: SLOW_UPLOAD_BYTES_PER_SECOND.into() }))
}

#[derive(Debug)]
struct Clients {
    reads: HttpClient,
    writes: HttpClient,
    /// A write that is slower is given up.
    upload_bytes_per_s: AtomicU64,
}

#[async_trait]
impl HttpService for Clients {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method().is_safe() {
            let query = request.uri().query().unwrap_or_default();
            let is_listing = query.split('&').any(|it| matches!(it, "list-type=2" | "comp=list"));
            let response = self.reads.execute(request).await?;
            return if is_listing { prepare_listing(response).await } else { Ok(response) };
        }
        let (bytes, started) = (request.body().content_length() as u64, Instant::now());
        let sending = Duration::from_millis(bytes * 1000 / self.upload_bytes_per_s.load(Relaxed));
        let answer = tokio::time::timeout(LONGEST_SILENCE + sending, self.writes.execute(request)).await;
        if bytes >= TELLING_BYTES {
            let rate = bytes * 1000 / (started.elapsed().as_millis() as u64 + 1) / PATIENCE;
            self.upload_bytes_per_s
                .store(rate.clamp(SLOWEST_UPLOAD_BYTES_PER_SECOND, SLOW_UPLOAD_BYTES_PER_SECOND), Relaxed);
        }
        answer.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
    }
}

/// Checks a page of a listing, and makes its keys acceptable to the library.
async fn prepare_listing(page: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (head, body) = page.into_parts();
    let body = body.bytes().await?;
    check_continuable(&body)?;
    let filled = str::from_utf8(&body).ok().and_then(fill_empty_segments);
    Ok(HttpResponse::from_parts(head, filled.map_or_else(|| body.into(), Into::into)))
}

/// The library ends a listing at the first page without a token for the next. A service that has only the first version of
/// the request gives no token, and says in another way that there is more.
fn check_continuable(page: &[u8]) -> Result<(), HttpError> {
    #[derive(Default, Deserialize)]
    #[serde(rename_all = "PascalCase", default)]
    struct End {
        is_truncated: bool,
        next_continuation_token: String,
    }

    let end: End = quick_xml::de::from_reader(page).unwrap_or_default();
    if end.is_truncated && end.next_continuation_token.is_empty() {
        let reason = "the listing is cut short and has no token to go on with; the service must support ListObjectsV2";
        return Err(HttpError::new(HttpErrorKind::Decode, std::io::Error::other(reason)));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_page_that_is_cut_short_needs_a_token() {
        #[derive(Debug)]
        struct Service(String);

        #[async_trait]
        impl HttpService for Service {
            async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
                Ok(HttpResponse::new(self.0.clone().into()))
            }
        }

        let file = "<Contents><Key>a</Key></Contents>";
        for (end, is_taken) in [
            ("<IsTruncated>false</IsTruncated>", true),
            ("<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>", true),
            ("<IsTruncated>true</IsTruncated><NextContinuationToken/>", false),
            ("<IsTruncated>true</IsTruncated><NextMarker>a</NextMarker>", false),
        ] {
            let reads = HttpClient::new(Service(format!("<ListBucketResult>{file}{end}{file}</ListBucketResult>")));
            let clients = Clients { writes: reads.clone(), reads, upload_bytes_per_s: 1.into() };
            let request = http::Request::get("http://store/?list-type=2&prefix=t").body(Vec::new().into()).unwrap();
            assert_eq!(clients.call(request).await.is_ok(), is_taken, "{end}");
        }
    }
}
