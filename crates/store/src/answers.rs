//! Tells a bucket's own answers from those that only look like them.
//!
//! `object_store` goes by the status alone: any 404 is a missing object, any 200 is the object's bytes, and any XML is a
//! listing's empty last page. But a gateway answers 404 while it has no route and 200 with a page of its own, and S3 can
//! send an error after a 200. Such an answer becomes a failure of the transport here, which the library retries.

use chrono::{DateTime, Utc};
use http::header::{DATE, ETAG, LAST_MODIFIED};
use http::{Method, StatusCode};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, ObjectStore};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::exact_keys::fill_empty_segments;

/// The codes of S3 and Google, and then of Azure.
const NO_OBJECT: [&str; 4] = ["NoSuchKey", "BlobNotFound", "PathNotFound", "ResourceNotFound"];
const NO_BUCKET: [&str; 2] = ["NoSuchBucket", "ContainerNotFound"];

/// The requests whose answers are checked. Those for credentials use the same transport, and are not.
#[derive(Clone, Copy, PartialEq)]
pub enum Question {
    Listing,
    Read,
    Head,
    Deletion,
}

/// When a bucket answered, by its own clock and in whole seconds. It is among the extensions of a `GetResult`.
#[derive(Clone, Copy)]
pub struct AnsweredAt(pub DateTime<Utc>);

/// Reads an object, and has the answer checked.
pub async fn get(bucket: &impl ObjectStore, path: &Path, mut options: GetOptions) -> object_store::Result<GetResult> {
    options.extensions.insert(Question::Read);
    if options.head {
        match bucket.get_opts(path, options.clone()).await {
            // It has no body that could say who sent it.
            Err(Error::NotFound { .. }) => options.head = false,
            answer => return answer,
        }
    }
    bucket.get_opts(path, options).await
}

impl Question {
    pub fn of(request: &HttpRequest) -> Option<Self> {
        let has = |any: &[&str]| request.uri().query().unwrap_or_default().split('&').any(|it| any.contains(&it));
        let marked = request.extensions().get::<Self>().copied();
        match *request.method() {
            Method::GET if has(&["list-type=2", "comp=list"]) => Some(Self::Listing),
            Method::POST if has(&["delete", "delete=", "comp=batch"]) => Some(Self::Deletion),
            Method::DELETE => Some(Self::Deletion),
            Method::HEAD => marked.and(Some(Self::Head)),
            _ => marked,
        }
    }

    /// Passes on the service's own answer. A listing's keys are made acceptable to the library.
    pub async fn check(self, response: HttpResponse) -> Result<HttpResponse, HttpError> {
        let (mut head, mut body) = response.into_parts();
        if let Some(date) = head.headers.get(DATE).and_then(|it| DateTime::parse_from_rfc2822(it.to_str().ok()?).ok()) {
            head.extensions.insert(AnsweredAt(date.to_utc()));
        }
        match (self, head.status) {
            (Self::Listing, status) if status.is_success() => {
                let page = body.bytes().await?;
                check_page(&page)?;
                body = str::from_utf8(&page).ok().and_then(fill_empty_segments).map_or_else(|| page.into(), Into::into);
            }
            (Self::Read | Self::Head, status)
                if status.is_success() && ![ETAG, LAST_MODIFIED].iter().any(|it| head.headers.contains_key(it)) =>
            {
                return Err(retried("the answer has neither an ETag nor a time, and so is no object"));
            }
            (Self::Listing | Self::Read | Self::Deletion, StatusCode::NOT_FOUND) => {
                let error = body.bytes().await?;
                self.check_absence(&error)?;
                body = error.into();
            }
            _ => {}
        }
        Ok(HttpResponse::from_parts(head, body))
    }

    fn check_absence(self, body: &[u8]) -> Result<(), HttpError> {
        match quick_xml::de::from_reader(body) {
            Ok(Document::Error { code }) if NO_OBJECT.contains(&&*code) => Ok(()),
            Ok(Document::Error { code }) if NO_BUCKET.contains(&&*code) => match self {
                // Its callers would go on as if the bucket were there, and lacked this one object.
                Self::Read => Err(lasting("the bucket does not exist")),
                _ => Ok(()),
            },
            _ => Err(retried("the answer is a 404, but not in the storage service's words")),
        }
    }
}

/// By the name of its root element.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Document {
    #[serde(alias = "ListBucketV2Result", alias = "ListObjectsV2Result")]
    ListBucketResult {
        #[serde(default)]
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
    },
    EnumerationResults(IgnoredAny),
    Error {
        code: String,
    },
}

fn check_page(page: &[u8]) -> Result<(), HttpError> {
    match quick_xml::de::from_reader(page) {
        // The library ends a listing at the first page without a token for the next. A service that has only the first
        // version of the request gives no token, and says in another way that there is more.
        Ok(Document::ListBucketResult { is_truncated: true, next_continuation_token: token }) if token.is_empty() => {
            Err(lasting(
                "the listing is cut short and has no token to go on with; the service must support ListObjectsV2",
            ))
        }
        Ok(Document::ListBucketResult { .. } | Document::EnumerationResults(_)) => Ok(()),
        Ok(Document::Error { code }) => Err(retried(&format!("the listing ended with the error {code:.100}"))),
        Err(_) => Err(retried("the answer is no listing")),
    }
}

fn retried(reason: &str) -> HttpError {
    HttpError::new(HttpErrorKind::Request, std::io::Error::other(reason))
}

fn lasting(reason: &str) -> HttpError {
    HttpError::new(HttpErrorKind::Decode, std::io::Error::other(reason))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_that_is_cut_short_needs_a_token() {
        let file = "<Contents><Key>a</Key></Contents>";
        for (end, is_taken) in [
            ("<IsTruncated>false</IsTruncated>", true),
            ("<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>", true),
            ("<IsTruncated>true</IsTruncated><NextContinuationToken/>", false),
            ("<IsTruncated>true</IsTruncated><NextMarker>a</NextMarker>", false),
        ] {
            let page = format!("<ListBucketResult>{file}{end}{file}</ListBucketResult>");
            assert_eq!(check_page(page.as_bytes()).is_ok(), is_taken, "{end}");
        }
    }

    #[test]
    fn only_a_whole_listing_is_a_page() {
        for (page, is_taken) in [
            ("<?xml version=\"1.0\"?>\n<ListBucketResult xmlns=\"s3\"><KeyCount>0</KeyCount></ListBucketResult>", true),
            ("\u{feff}<?xml version=\"1.0\"?><EnumerationResults><Blobs/><NextMarker/></EnumerationResults>", true),
            ("<ListBucketResult><Contents><Key>a</Key></Contents>", false),
            ("<EnumerationResults><Blobs/>", false),
            ("<Error><Code>InternalError</Code></Error>", false),
            ("<html><body>Back soon</body></html>", false),
            ("", false),
        ] {
            assert_eq!(check_page(page.as_bytes()).is_ok(), is_taken, "{page}");
        }
    }
}
