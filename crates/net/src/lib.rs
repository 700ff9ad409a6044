//! What every node needs to be on the network: one port, who may use it, how to reach the others, and the time.
//!
//! The crate knows HTTP and TLS, and nothing of queries. A route says who may call it by the extractor that it takes:
//! [`User`], [`Admin`] or [`Peer`].

mod allowance;
mod answers;
mod api_error;
mod auth;
mod body;
mod client;
pub mod clock;
mod cloud;
mod connections;
mod link;
mod listener;
pub mod machine;
mod metrics;
mod notice;
mod secret;
mod settings;
mod sites;
mod tls;
mod watched_file;

pub use allowance::{Allowance, Charge};
pub use answers::Paid;
pub use api_error::{ApiError, ErrorBody};
pub use auth::{Admin, Directory, Login, LoginId, Peer, Sender, User, matches_pattern};
pub use body::{JsonBody, MAX_BODY_BYTES, TextBody};
pub use client::{KEEP_IDLE_FOR, coordinator_client, node_client, user_client};
pub use cloud::{Cloud, News};
pub use connections::MAX_HEAD_BYTES;
pub use link::{CREDENTIALS_PATH, Greeting, LINK_PATH, Link, LinkError, LinkReceiver, LinkRequest, LinkSender};
pub use listener::{Listener, announce};
pub use metrics::metrics_response;
pub use notice::{Notices, notices};
pub use secret::Secret;
pub use settings::{NodeSettings, SetupError, parse_url};
pub use watched_file::{unapplied_changes, watch_file, watch_rights};
