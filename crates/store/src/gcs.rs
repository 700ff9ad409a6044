//! Google Cloud Storage.

use object_store::ClientConfigKey;
use object_store::gcp::{GcpCredential, GoogleCloudStorage, GoogleCloudStorageBuilder, GoogleConfigKey};

use crate::transport::{Transport, is_plain_http};
use crate::vended::{Credentials, Properties};

fn credential(vended: &Properties) -> Option<GcpCredential> {
    Some(GcpCredential { bearer: vended.get("gcs.oauth2.token")?.to_owned() })
}

pub fn connect(bucket: &str, transport: Transport, vended: Credentials) -> object_store::Result<GoogleCloudStorage> {
    let builder = GoogleCloudStorageBuilder::from_env().with_bucket_name(bucket);
    let mut builder = builder.with_retry(transport.retry()).with_http_connector(transport);
    if let Some(provider) = vended.provider("", |vended, _| Ok(credential(vended)))? {
        builder = builder.with_credentials(provider);
    }
    if is_plain_http(builder.get_config_value(&GoogleConfigKey::BaseUrl)) {
        builder = builder.with_config(GoogleConfigKey::Client(ClientConfigKey::AllowHttp), "true");
    }
    builder.build()
}
