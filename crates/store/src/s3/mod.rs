//! Amazon S3, and whatever speaks its protocol.

mod routing;

use std::sync::Arc;

use object_store::StaticCredentialProvider;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};

use self::routing::{Bucket, Connector, Route};
use crate::transport::{Transport, is_plain_http};
use crate::vended::{Credentials, Properties};

/// Whether `AWS_SKIP_SIGNATURE` is set.
pub fn is_unsigned() -> bool {
    is_on(AmazonS3ConfigKey::SkipSignature)
}

/// Whether the variable of this switch has any of the library's spellings of true.
fn is_on(switch: AmazonS3ConfigKey) -> bool {
    let value = AmazonS3Builder::from_env().get_config_value(&switch);
    value.is_some_and(|value| ["1", "true", "on", "yes", "y"].iter().any(|yes| value.eq_ignore_ascii_case(yes)))
}

/// Whether it is in Express One Zone, where names have these endings.
pub fn is_directory_bucket(name: &str) -> bool {
    name.ends_with("--x-s3") || name.ends_with("--xa-s3")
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
    let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(transport.retry());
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
    let endpoints = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    if endpoints.iter().any(|key| is_plain_http(builder.get_config_value(key))) {
        builder = builder.with_allow_http(true);
    }
    let endpoint = endpoints.iter().find_map(|key| builder.get_config_value(key));
    // Another service may have such a name and no sessions.
    let has_sessions = is_directory_bucket(bucket) && (endpoint.is_none() || is_on(AmazonS3ConfigKey::S3Express));
    let bucket = Bucket { name: bucket.to_owned(), endpoint };
    let region = bucket.known_region().or(builder.get_config_value(&AmazonS3ConfigKey::Region));
    let region = region.unwrap_or_else(|| "us-east-1".to_owned());
    let route = Route::new(bucket, region.clone());
    let connector = Connector { transport, route: route.clone() };
    let client = builder.with_region(region).with_s3_express(has_sessions).with_http_connector(connector).build()?;
    route.sign_as(&client);
    Ok(client)
}
