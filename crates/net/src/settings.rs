//! The settings that coordinators and workers share.

use std::io;
use std::path::PathBuf;

use reqwest::Url;

use crate::{Cloud, Secret};

const DEFAULT_LISTEN: &str = "127.0.0.1:0";
const DEFAULT_MAX_CONNECTIONS: u32 = 16_384;
const DEFAULT_NOTICE_SECONDS: u32 = 30;
const DEFAULT_METADATA_URL: &str = "http://169.254.169.254";

#[derive(Clone, Debug, clap::Args)]
pub struct NodeSettings {
    /// The address of the node's one port. Port 0 picks a free one.
    #[arg(long, value_name = "HOST:PORT", default_value = DEFAULT_LISTEN)]
    pub listen: String,

    /// The URL by which other nodes reach this one, if not the address that it listens on.
    #[arg(long, value_name = "URL")]
    pub advertise: Option<Url>,

    // Keeps strangers out, which is no gain to measure. With TLS, TPC-H took 4.32 s against 4.09
    // (journal/speed-until-0.2.md). Off so that a first try on loopback needs no set-up. Turn it on, with
    // --cluster-secret, wherever others can reach a port. See journal/security.md.
    /// A TOML file of users and the hashes of their tokens, or an OIDC provider. With it, every request must be
    /// authenticated. It is read again when it changes.
    #[arg(long, value_name = "FILE")]
    pub users: Option<PathBuf>,

    /// What nodes show each other. Prefer the variable: a command line is visible to the whole machine.
    #[arg(long, value_name = "SECRET", env = "HOLDFAST_CLUSTER_SECRET", hide_env_values = true)]
    pub cluster_secret: Option<Secret>,

    // Spares a cluster on several machines its users file and secret. The gain is set-up, and was not measured. Off
    // because whoever reaches a node then has all the data. Turn it on only in a private test network. See
    // journal/security.md.
    /// Listen beyond loopback without --users. Anyone who reaches the port can then read every table.
    #[arg(long)]
    pub allow_unauthenticated: bool,

    /// Without --users, the names by which clients and nodes reach this node, besides addresses, localhost, and the
    /// hosts of --listen and --advertise. A * stands for any characters.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub allowed_hosts: Vec<String>,

    // Keeps tokens, the secret and rows from whoever can read the network, which is no gain to measure. Its cost is
    // given at --users. Off because it needs a certificate. Turn it on whenever nodes listen beyond loopback. See
    // journal/security.md.
    /// Serve TLS with this PEM certificate chain. It must bear the host that the node advertises, or --tls-name.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,

    /// The PEM private key of --tls-cert.
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,

    /// Trust only these PEM certificates when dialling other nodes. By default, --tls-cert and the system's.
    #[arg(long, value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,

    /// The name that every node's certificate bears, whatever its address. One certificate then serves a whole fleet.
    #[arg(long, value_name = "NAME", requires = "tls_ca")]
    pub tls_name: Option<String>,

    /// Connections served at once. A further one replaces the oldest that has shown no token, or else one of the user who
    /// has most.
    #[arg(long, value_name = "N", default_value_t = DEFAULT_MAX_CONNECTIONS)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub max_connections: u32,

    /// The length of the notice that SIGTERM stands for.
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_NOTICE_SECONDS)]
    pub notice_seconds: u32,

    // Gains a drain before a reclaim. Simulated, a query of 20.6 s took 22.2 s with a notice of 5 s, and 24.1 s with
    // none. It was not measured against a real cloud. Off because the service exists only on that cloud's machines.
    // Turn it on there, unless something else turns a notice into SIGTERM. See journal/durability.md.
    /// The cloud whose metadata service to ask for notices, besides SIGTERM and POST /v1/notice.
    #[arg(long, value_name = "CLOUD")]
    pub notice_source: Option<Cloud>,

    /// Where the metadata service is.
    #[arg(long, value_name = "URL", default_value = DEFAULT_METADATA_URL, value_parser = parse_url)]
    pub metadata_url: Url,
}

impl Default for NodeSettings {
    fn default() -> Self {
        Self {
            listen: DEFAULT_LISTEN.into(),
            advertise: None,
            users: None,
            cluster_secret: None,
            allow_unauthenticated: false,
            allowed_hosts: Vec::new(),
            tls_cert: None,
            tls_key: None,
            tls_ca: None,
            tls_name: None,
            max_connections: DEFAULT_MAX_CONNECTIONS,
            notice_seconds: DEFAULT_NOTICE_SECONDS,
            notice_source: None,
            metadata_url: DEFAULT_METADATA_URL.parse().expect("a URL"),
        }
    }
}

impl NodeSettings {
    /// An empty variable counts as none, so that it cannot become a secret that everyone knows.
    pub fn secret(&self) -> Option<&Secret> {
        self.cluster_secret.as_ref().filter(|secret| !secret.expose().is_empty())
    }
}

/// Parses a setting that is an HTTP address.
pub fn parse_url(text: &str) -> Result<Url, String> {
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or_else(|| "expected a URL such as http://HOST:PORT".into())
}

/// Why a node cannot start. Each message says what to change.
#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    #[error("cannot listen on {address}: {reason}; give --listen a free HOST:PORT of this machine")]
    Listen { address: String, reason: io::Error },
    #[error("{0} is beyond loopback and nothing is authenticated; pass --users FILE, or --allow-unauthenticated")]
    Exposed(String),
    #[error("--users needs HOLDFAST_CLUSTER_SECRET, set to the same long random text on every node")]
    NoClusterSecret,
    #[error("a token or the cluster secret may hold only printable characters")]
    UnprintableSecret,
    #[error("--advertise must be a URL such as http://HOST:PORT or https://HOST:PORT")]
    Advertise,
    #[error("--tls-name must be a DNS name such as nodes.holdfast.example")]
    TlsName,
    #[error("{flag} {}: {reason}", path.display())]
    File { flag: &'static str, path: PathBuf, reason: String },
    #[error("cannot set up the HTTP client: {0:?}")]
    Client(reqwest::Error),
    #[error("cannot watch for SIGTERM: {0}")]
    Signal(io::Error),
}

impl SetupError {
    pub(crate) fn file(flag: &'static str, path: &std::path::Path, reason: impl ToString) -> Self {
        Self::File { flag, path: path.into(), reason: reason.to_string() }
    }
}
