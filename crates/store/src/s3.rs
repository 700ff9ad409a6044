//! Amazon S3, and whatever speaks its protocol.

use std::sync::Arc;

use object_store::StaticCredentialProvider;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};

use crate::transport::{Transport, is_plain_http};
use crate::vended::Properties;

pub fn connect(bucket: &str, transport: Transport, vended: &Properties) -> object_store::Result<AmazonS3> {
    let mut builder = AmazonS3Builder::from_env()
        .with_bucket_name(bucket)
        .with_retry(transport.retry())
        .with_http_connector(transport);
    if let Some((key_id, secret_key)) = vended.get("s3.access-key-id").zip(vended.get("s3.secret-access-key")) {
        let token = vended.get("s3.session-token").map(str::to_owned);
        let credential = AwsCredential { key_id: key_id.to_owned(), secret_key: secret_key.to_owned(), token };
        builder = builder.with_credentials(Arc::new(StaticCredentialProvider::new(credential)));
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
