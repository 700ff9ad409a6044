//! Amazon S3, and whatever speaks its protocol.

use std::sync::Arc;

use object_store::StaticCredentialProvider;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};

use crate::transport::{Transport, is_plain_http};
use crate::vended::{Credentials, Properties};

/// Whether `AWS_SKIP_SIGNATURE` is set, in any of the library's spellings of true.
pub fn is_unsigned() -> bool {
    let value = AmazonS3Builder::from_env().get_config_value(&AmazonS3ConfigKey::SkipSignature);
    value.is_some_and(|value| ["1", "true", "on", "yes", "y"].iter().any(|yes| value.eq_ignore_ascii_case(yes)))
}

fn credential(vended: &Properties) -> Option<AwsCredential> {
    let [key_id, secret_key, token] = ["s3.access-key-id", "s3.secret-access-key", "s3.session-token"]
        .map(|name| vended.get(name).map(str::to_owned));
    Some(AwsCredential { key_id: key_id?, secret_key: secret_key?, token })
}

pub fn connect<'a>(
    bucket: &str,
    transport: Transport,
    vended: impl Into<Credentials<'a>>,
) -> object_store::Result<AmazonS3> {
    let credentials @ Credentials { first: vended, .. } = vended.into();
    let mut builder = AmazonS3Builder::from_env()
        .with_bucket_name(bucket)
        .with_retry(transport.retry())
        .with_http_connector(transport);
    if let Some(provider) = credentials.provider("", |vended, _| Ok(credential(vended)))? {
        builder = builder.with_credentials(provider);
    } else if is_unsigned() {
        // To make a URL, the library looks for credentials even so, and in the end asks the cloud's metadata service.
        let nobody = AwsCredential { key_id: String::new(), secret_key: String::new(), token: None };
        builder = builder.with_credentials(Arc::new(StaticCredentialProvider::new(nobody)));
    }
    if let Some(endpoint) = vended.get("s3.endpoint") {
        builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
    }
    if let Some(region) = vended.get("client.region").or(vended.get("s3.region")) {
        builder = builder.with_region(region);
    }
    let endpoints = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint];
    if endpoints.iter().any(|key| is_plain_http(builder.get_config_value(key))) {
        builder = builder.with_allow_http(true);
    }
    builder.build()
}
