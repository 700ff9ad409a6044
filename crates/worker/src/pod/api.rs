//! The four requests that a worker sends to Kubernetes' API server, with its service account's token.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use itertools::Itertools;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use reqwest::{Certificate, Client, RequestBuilder};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::json;

const DELETION_COST: &str = "controller.kubernetes.io/pod-deletion-cost";
const CAPACITY: &str = "holdfast/capacity";
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct PodName {
    namespace: String,
    name: String,
}

impl FromStr for PodName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_name =
            |it: &str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_alphanumeric() || b"-.".contains(&it));
        match text.split_once('/') {
            Some((namespace, name)) if is_name(namespace) && is_name(name) => {
                Ok(Self { namespace: namespace.into(), name: name.into() })
            }
            _ => Err("expected NAMESPACE/NAME"),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ApiError {
    #[error("KUBERNETES_SERVICE_HOST and KUBERNETES_SERVICE_PORT are not set")]
    NoAddress,
    #[error("cannot read {}: {}", .0.display(), .1)]
    Credentials(PathBuf, std::io::Error),
    #[error("{0:?}")]
    Http(#[from] reqwest::Error),
    #[error("{0}: {1:.400}")]
    Refused(reqwest::StatusCode, String),
}

/// Where a pod runs, and where it might.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Placement {
    node_name: String,
    #[serde(default)]
    node_selector: BTreeMap<String, String>,
}

#[derive(Deserialize)]
struct Pod {
    spec: Placement,
}

#[derive(Deserialize)]
struct Node {
    metadata: Metadata,
}

#[derive(Deserialize)]
struct Metadata {
    #[serde(default)]
    labels: BTreeMap<String, String>,
}

#[derive(Deserialize)]
struct List {
    items: Option<Vec<IgnoredAny>>,
}

pub struct Api {
    client: Client,
    nodes_url: String,
    pod_url: String,
    token_file: PathBuf,
}

impl Api {
    /// `credentials` is a folder with `token` and `ca.crt`.
    pub fn new(PodName { namespace, name }: PodName, credentials: PathBuf) -> Result<Self, ApiError> {
        let variable = |name| std::env::var(name).map_err(|_| ApiError::NoAddress);
        let (host, port) = (variable("KUBERNETES_SERVICE_HOST")?, variable("KUBERNETES_SERVICE_PORT")?);
        let host = if host.contains(':') { format!("[{host}]") } else { host };
        let authority = Certificate::from_pem_bundle(read(&credentials.join("ca.crt"))?.as_bytes())?;
        Ok(Self {
            client: Client::builder().no_proxy().tls_certs_only(authority).timeout(ANSWER_WITHIN).build()?,
            nodes_url: format!("https://{host}:{port}/api/v1/nodes"),
            pod_url: format!("https://{host}:{port}/api/v1/namespaces/{namespace}/pods/{name}"),
            token_file: credentials.join("token"),
        })
    }

    pub async fn set_deletion_cost(&self, cost: i64) -> Result<Placement, ApiError> {
        let patch = json!({"metadata": {"annotations": {DELETION_COST: cost.to_string()}}});
        let request = self.client.patch(&self.pod_url).header(CONTENT_TYPE, "application/merge-patch+json");
        Ok(self.send::<Pod>(request.body(patch.to_string())).await?.spec)
    }

    pub async fn delete_pod(&self) -> Result<(), ApiError> {
        self.send::<IgnoredAny>(self.client.delete(&self.pod_url)).await.map(drop)
    }

    pub async fn is_on_demand(&self, placement: &Placement) -> Result<bool, ApiError> {
        let request = self.client.get(format!("{}/{}", self.nodes_url, placement.node_name));
        let node: Node = self.send(request.header(ACCEPT, only("PartialObjectMetadata"))).await?;
        Ok(node.metadata.labels.get(CAPACITY).is_some_and(|capacity| capacity == "on-demand"))
    }

    /// Whether any spot machine takes pods, and has the labels that this pod selects.
    pub async fn has_spot_machine(&self, placement: &Placement) -> Result<bool, ApiError> {
        let labels = placement.node_selector.iter().map(|(key, value)| format!("{key}={value}"));
        let labels = labels.chain([format!("{CAPACITY}=spot")]).join(",");
        let query = [("labelSelector", &*labels), ("fieldSelector", "spec.unschedulable=false"), ("limit", "1")];
        let request = self.client.get(&self.nodes_url).query(&query).header(ACCEPT, only("PartialObjectMetadataList"));
        Ok(self.send::<List>(request).await?.items.is_some_and(|nodes| !nodes.is_empty()))
    }

    async fn send<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, ApiError> {
        // The kubelet replaces the token before it expires.
        let response = request.bearer_auth(read(&self.token_file)?.trim()).send().await?;
        match response.status() {
            status if status.is_success() => Ok(response.json().await?),
            status => Err(ApiError::Refused(status, response.text().await?)),
        }
    }
}

/// Asks for an answer without a machine's status, which lists all its images.
fn only(kind: &str) -> String {
    format!("application/json;as={kind};g=meta.k8s.io;v=v1")
}

fn read(file: &Path) -> Result<String, ApiError> {
    std::fs::read_to_string(file).map_err(|error| ApiError::Credentials(file.into(), error))
}
