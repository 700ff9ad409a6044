//! Takes credentials out of a store's errors, before any other code can show or log them.

use object_store::Error;

use crate::refusal;

/// A refusal's body may quote the request's token, and the query of its URL may be one. Of the body only the code is kept.
pub fn without_secrets(mut error: Error) -> Error {
    if let Error::Generic { source, .. }
    | Error::NotFound { source, .. }
    | Error::AlreadyExists { source, .. }
    | Error::Precondition { source, .. }
    | Error::NotModified { source, .. }
    | Error::NotSupported { source }
    | Error::PermissionDenied { source, .. }
    | Error::Unauthenticated { source, .. } = &mut error
    {
        *source = cleaned(&source.to_string()).into();
    }
    error
}

fn cleaned(reason: &str) -> String {
    let body = ["<?xml", "<Error"].iter().filter_map(|start| reason.find(start)).min().unwrap_or(reason.len());
    let (words, body) = reason.split_at(body);
    let words = words.split_whitespace().map(|word| word.split_once('?').map_or(word, |(url, _)| url));
    // The code's tags stay, since they tell the service's own refusal from a gateway's.
    words.chain(refusal::code(body)).chain(refusal::cause(body)).collect::<Vec<_>>().join(" ")
}

#[tokio::test]
async fn an_error_of_the_store_quotes_no_credentials() {
    let source = "GET https://host/a?sv=1&sig=SECRET in 1ms - 400 Bad Request: <?xml version=\"1.0\"?>\n\
        <Error><Code>ExpiredToken</Code><Token-0>SECRET</Token-0></Error>";
    let refused = async { Err::<(), _>(Error::Generic { store: "S3", source: source.into() }) };
    let error = crate::counted::count_list(refused).await.unwrap_err();
    assert!(
        error.to_string().ends_with("GET https://host/a in 1ms - 400 Bad Request: <Code>ExpiredToken</Code>"),
        "{error}"
    );
    assert!(!format!("{error:?}").contains("SECRET"));
}
