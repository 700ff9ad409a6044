//! Sends each request to where its bucket is.
//!
//! A node has one `AWS_REGION`, but its buckets may be in several. S3 refuses a request that is meant for the wrong
//! region, and names the right one. `object_store` does not follow that, so the request is addressed and signed anew here.
//!
//! The library also asks Amazon for the session of a directory bucket whatever endpoint is set. That goes to the endpoint here.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use async_trait::async_trait;
use http::header::AUTHORIZATION;
use http::{StatusCode, Uri};
use object_store::aws::{AmazonS3, AwsAuthorizer, AwsCredential};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientOptions, CredentialProvider};
use parking_lot::RwLock;

use crate::Transport;

/// The regions that buckets have named. A client that is made later begins with the right one.
static REGIONS: RwLock<BTreeMap<Bucket, String>> = RwLock::new(BTreeMap::new());

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bucket {
    pub name: String,
    /// `None` for Amazon's own, which depends on the region.
    pub endpoint: Option<String>,
}

impl Bucket {
    pub fn known_region(&self) -> Option<String> {
        REGIONS.read().get(self).cloned()
    }
}

/// A bucket, and what the library takes its region to be.
#[derive(Debug)]
pub struct Route {
    bucket: Bucket,
    region: String,
    /// Weak, since the provider may hold a client that holds this.
    credentials: OnceLock<Weak<dyn CredentialProvider<Credential = AwsCredential>>>,
}

impl Route {
    pub fn new(bucket: Bucket, region: String) -> Arc<Self> {
        Arc::new(Self { bucket, region, credentials: OnceLock::new() })
    }

    pub fn sign_as(&self, client: &AmazonS3) {
        self.credentials.get_or_init(|| Arc::downgrade(client.credentials()));
    }

    fn uri_in(&self, region: &str, uri: &Uri) -> String {
        let (uri, host) = (uri.to_string(), |region| format!(".{region}.amazonaws.com"));
        match self.bucket.endpoint {
            Some(_) => uri,
            None => uri.replacen(&host(&*self.region), &host(region), 1),
        }
    }

    async fn readdress(&self, request: &mut HttpRequest, uri: String, region: &str) -> Result<(), HttpError> {
        *request.uri_mut() = uri.parse().map_err(unsent)?;
        let provider = self.credentials.get().and_then(Weak::upgrade);
        let Some(provider) = provider.filter(|_| request.headers().contains_key(AUTHORIZATION)) else { return Ok(()) };
        let credential = provider.get_credential().await.map_err(unsent)?;
        // The body's digest is in hexadecimal, unless the body is not signed.
        let digest = request.headers().get("x-amz-content-sha256").and_then(|it| hex::decode(it).ok());
        let authorizer = AwsAuthorizer::new(&credential, "s3", region).with_sign_payload(digest.is_some());
        authorizer.try_authorize(request, digest.as_deref()).map_err(unsent)
    }
}

#[derive(Debug)]
pub struct Connector {
    pub transport: Transport,
    pub route: Arc<Route>,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let inner = self.transport.connect(options)?;
        Ok(HttpClient::new(Router { inner, route: self.route.clone(), moved_to: RwLock::default() }))
    }
}

/// The library makes one for the bucket's requests, and others to fetch credentials, which never learn of a region.
#[derive(Debug)]
struct Router {
    inner: HttpClient,
    route: Arc<Route>,
    moved_to: RwLock<Option<String>>,
}

#[async_trait]
impl HttpService for Router {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Route { bucket, region: usual, .. } = &*self.route;
        if let Some(endpoint) = bucket.endpoint.as_ref().filter(|_| request.uri().query() == Some("session")) {
            let place = if endpoint.contains(&bucket.name) { "" } else { &bucket.name };
            let uri = format!("{}/{place}?session", endpoint.trim_end_matches('/'));
            self.route.readdress(&mut request, uri, usual).await?;
        }
        let moved_to = self.moved_to.read().clone();
        let region = moved_to.as_ref().unwrap_or(usual);
        let mut response = self.send(request.clone(), region).await?;
        if let Some(named) = named_region(&response).filter(|named| named != region) {
            response = self.send(request, &named).await?;
            REGIONS.write().insert(bucket.clone(), named.clone());
            *self.moved_to.write() = Some(named);
        }
        // The library would report it as an outage, and without its body.
        if response.status() == StatusCode::MOVED_PERMANENTLY {
            *response.status_mut() = StatusCode::BAD_REQUEST;
        }
        Ok(response)
    }
}

impl Router {
    async fn send(&self, mut request: HttpRequest, region: &str) -> Result<HttpResponse, HttpError> {
        if region != self.route.region {
            let uri = self.route.uri_in(region, request.uri());
            self.route.readdress(&mut request, uri, region).await?;
        }
        self.inner.execute(request).await
    }
}

/// The region that a refusal names. It becomes part of a host's name, so it must be a plain word.
fn named_region(response: &HttpResponse) -> Option<String> {
    let region = response.headers().get("x-amz-bucket-region")?.to_str().ok()?;
    let is_word = !region.is_empty() && region.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
    (is_word && matches!(response.status().as_u16(), 301 | 307 | 400)).then(|| region.to_owned())
}

fn unsent(error: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, error)
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::aws::AmazonS3Builder;
    use parking_lot::Mutex;

    use super::*;

    /// Stands in for the network, below a router. Its buckets are in eu-west-1.
    #[derive(Clone, Debug)]
    struct Amazon {
        route: Arc<Route>,
        asked: Arc<Mutex<Vec<String>>>,
    }

    impl HttpConnector for Amazon {
        fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
            let inner = HttpClient::new(self.clone());
            Ok(HttpClient::new(Router { inner, route: self.route.clone(), moved_to: RwLock::default() }))
        }
    }

    #[async_trait]
    impl HttpService for Amazon {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            self.asked.lock().push(request.uri().to_string());
            let is_right = request.headers()[AUTHORIZATION].to_str().unwrap().contains("/eu-west-1/s3/");
            let session = "<CreateSessionResult><Credentials><SessionToken>t</SessionToken>\
                <Expiration>2999-01-01T00:00:00Z</Expiration>\
                <SecretAccessKey>s</SecretAccessKey><AccessKeyId>k</AccessKeyId></Credentials></CreateSessionResult>";
            let answer = http::Response::builder().header("x-amz-bucket-region", "eu-west-1").header("ETag", "1");
            Ok(answer.status(if is_right { 200 } else { 301 }).body(session.to_owned().into()).unwrap())
        }
    }

    async fn urls_of_two_puts(bucket: Bucket, region: &str) -> Vec<String> {
        let amazon = Amazon { route: Route::new(bucket.clone(), region.into()), asked: Arc::default() };
        let mut builder = AmazonS3Builder::new().with_access_key_id("k").with_secret_access_key("s");
        builder = builder.with_s3_express(bucket.name.ends_with("--x-s3")).with_bucket_name(bucket.name);
        builder = bucket.endpoint.into_iter().fold(builder, AmazonS3Builder::with_endpoint);
        let client = builder.with_region(region).with_http_connector(amazon.clone()).build().unwrap();
        amazon.route.sign_as(&client);
        for key in ["a", "b"] {
            client.put(&key.into(), "rows".into()).await.unwrap();
        }
        amazon.asked.lock().clone()
    }

    #[tokio::test]
    async fn a_bucket_in_another_region_costs_one_request() {
        let bucket = Bucket { name: "abroad".into(), endpoint: None };
        let url = |region, key| format!("https://s3.{region}.amazonaws.com/abroad/{key}");
        let expected = [url("us-east-1", "a"), url("eu-west-1", "a"), url("eu-west-1", "b")];
        assert_eq!(urls_of_two_puts(bucket.clone(), "us-east-1").await, expected);
        assert_eq!(bucket.known_region().unwrap(), "eu-west-1");
    }

    #[tokio::test]
    async fn the_session_of_a_directory_bucket_is_asked_of_the_endpoint() {
        let bucket = Bucket { name: "fast--euw1-az1--x-s3".into(), endpoint: Some("https://mine.test".into()) };
        let expected = ["?session", "/a", "/b"].map(|end| format!("https://mine.test/{}{end}", bucket.name));
        assert_eq!(urls_of_two_puts(bucket, "eu-west-1").await, expected);
    }
}
