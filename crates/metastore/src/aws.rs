//! AWS Signature Version 4, with the credentials that the node also has for S3.

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, internal, unsupported};
use object_store::aws::{AmazonS3Builder, AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpRequest, HttpRequestBody};
use reqwest::Request;

pub struct SigV4 {
    service: String,
    region: String,
    credentials: AwsCredentialProvider,
}

impl SigV4 {
    /// Without a `region`, the node's own.
    pub fn new(service: &str, region: Option<&str>) -> Result<Self> {
        let own = ["AWS_REGION", "AWS_DEFAULT_REGION"].iter().find_map(|name| std::env::var(name).ok());
        let region = region.map(str::to_owned).or(own);
        let region = region.ok_or_else(|| unsupported("name a region in the catalog's URL, or in AWS_REGION"))?;
        // The library finds credentials only for a bucket. Nothing is sent to this one.
        let bucket = AmazonS3Builder::from_env().with_bucket_name("none").build().map_err(internal)?;
        Ok(Self { service: service.to_owned(), region, credentials: bucket.credentials().clone() })
    }

    pub fn region(&self) -> &str {
        &self.region
    }

    pub async fn sign(&self, mut request: Request) -> Result<Request> {
        let credential = self.credentials.get_credential().await.map_err(|error| {
            QueryError::new(ErrorCode::CatalogUnavailable, format!("this node found no AWS credentials: {error}"))
        })?;
        let body = request.body().and_then(|body| body.as_bytes()).unwrap_or_default();
        let mut copy = HttpRequest::new(HttpRequestBody::from(body.to_vec()));
        *copy.method_mut() = request.method().clone();
        *copy.uri_mut() = request.url().as_str().parse().map_err(internal)?;
        *copy.headers_mut() = request.headers().clone();
        AwsAuthorizer::new(&credential, &self.service, &self.region)
            .try_authorize(&mut copy, None)
            .map_err(internal)?;
        *request.headers_mut() = copy.into_parts().0.headers;
        Ok(request)
    }
}
