//! Tells a bucket's lasting refusals from those that pass.
//!
//! S3 answers 400 both to a request that it will never take and to one that it took too long to receive. `object_store`
//! goes by the status alone, retries neither, and reports both as it reports an outage. So the transport turns a passing
//! refusal into a 503, and a lasting one becomes [`Error::PermissionDenied`].

use http::StatusCode;
use object_store::Error;
use object_store::client::{HttpError, HttpResponse};

/// The same request may succeed in a moment.
const PASSING: [&str; 12] = [
    "RequestTimeout",
    "IncompleteBody",
    "BadDigest",
    "XAmzContentSHA256Mismatch",
    "SlowDown",
    "Throttling",
    "BandwidthLimitExceeded",
    "PriorRequestNotComplete",
    "IDPCommunicationError",
    "KMSInternal",
    "DependencyTimeout",
    "KeyUnavailable",
];
/// A new request may succeed, with fresh credentials or as a fresh upload.
const OF_ONE_ATTEMPT: [&str; 5] = ["Token", "RequestExpired", "InvalidPart", "InvalidBlock", "InvalidBlobOrBlock"];
/// What an operator can do about a refusal, by some words of its body.
const CAUSES: [(&str, &str); 4] = [
    ("<Code>KMS.", "(KMS will not use the object's key)"),
    ("<Code>InvalidObjectState", "(the object is archived, and must be restored)"),
    ("with Object Lock", "(the bucket has Object Lock, so set AWS_CHECKSUM_ALGORITHM=sha256)"),
    ("<Code>PermanentRedirect", "(the bucket is in a region that the configured endpoint does not serve)"),
];

/// The service's own error code, with its tags. A gateway's answer has none.
pub fn code(body: &str) -> Option<&str> {
    body.get(body.find("<Code>")?..body.find("</Code>")? + "</Code>".len())
}

pub fn cause(body: &str) -> Option<&'static str> {
    CAUSES.iter().find(|(sign, _)| body.contains(sign)).map(|(_, cause)| *cause)
}

/// Makes the library retry a 400 that passes.
pub async fn retry_if_passing(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    if response.status() != StatusCode::BAD_REQUEST {
        return Ok(response);
    }
    let (mut head, body) = response.into_parts();
    let body = body.bytes().await?;
    if code(&String::from_utf8_lossy(&body)).is_some_and(|code| PASSING.iter().any(|it| code.contains(it))) {
        head.status = StatusCode::SERVICE_UNAVAILABLE;
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}

fn is_lasting(reason: &str) -> bool {
    let is_lasting = |code: &str| !OF_ONE_ATTEMPT.iter().any(|it| code.contains(it));
    reason.contains("400 Bad Request") && code(reason).is_some_and(is_lasting)
}

pub fn deny_if_lasting(error: Error) -> Error {
    match error {
        Error::Generic { source, .. } if is_lasting(&source.to_string()) => {
            Error::PermissionDenied { path: "(see its URL)".into(), source }
        }
        error => error,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_400_is_retried_or_final_by_its_code() {
        for (body, is_retried, is_final) in [
            ("<Error><Code>KMS.DisabledException</Code></Error>", false, true),
            ("<Error><Code>InvalidRequest</Code></Error>", false, true),
            ("<Error><Code>KMS.ThrottlingException</Code></Error>", true, false),
            ("<Error><Code>RequestTimeout</Code></Error>", true, false),
            ("<Error><Code>ExpiredToken</Code></Error>", false, false),
            ("<html>Bad Request</html>", false, false),
        ] {
            let answer = http::Response::builder().status(400).body(body.to_owned().into()).unwrap();
            let status = retry_if_passing(answer).await.unwrap().status();
            let error = deny_if_lasting(Error::Generic { store: "S3", source: format!("{status}: {body}").into() });
            let outcome = (status.is_server_error(), matches!(error, Error::PermissionDenied { .. }));
            assert_eq!(outcome, (is_retried, is_final), "{body}");
        }
    }
}
