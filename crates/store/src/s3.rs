//! The S3 client, and how long it persists with a service that is slow, throttling or down.

use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{BackoffConfig, ClientConfigKey, RetryConfig};

/// Outlasts a restart of the service, yet lets a caller report the outage while someone still waits for the answer.
const RETRY_FOR: Duration = Duration::from_secs(15);

/// Used where the `AWS_*` variables say nothing. An object may be large, so a request is mainly limited by its silence.
const DEFAULTS: [(ClientConfigKey, &str, &str); 3] = [
    (ClientConfigKey::ConnectTimeout, "AWS_CONNECT_TIMEOUT", "2s"),
    (ClientConfigKey::ReadTimeout, "AWS_READ_TIMEOUT", "10s"),
    (ClientConfigKey::Timeout, "AWS_TIMEOUT", "120s"),
];

pub fn connect(bucket: &str) -> object_store::Result<AmazonS3> {
    let backoff =
        BackoffConfig { init_backoff: Duration::from_millis(25), max_backoff: Duration::from_secs(2), base: 3. };
    let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(RetryConfig {
        backoff,
        max_retries: 100,
        retry_timeout: RETRY_FOR,
    });
    for (key, variable, value) in DEFAULTS {
        if std::env::var_os(variable).is_none() {
            builder = builder.with_config(AmazonS3ConfigKey::Client(key), value);
        }
    }
    // Whoever names an http:// endpoint has already chosen to do without TLS.
    let endpoints = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint];
    if endpoints.iter().filter_map(|key| builder.get_config_value(key)).any(|url| url.starts_with("http://")) {
        builder = builder.with_allow_http(true);
    }
    builder.build()
}
