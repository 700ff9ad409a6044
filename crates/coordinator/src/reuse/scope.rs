//! Whose work a query may reuse. A hit tells that somebody has asked the like, so by default that is only its own user.

use bytes::Bytes;
use holdfast_net::User;
use holdfast_protocol::{Clearance, codec};
use serde::Serialize;

use crate::Settings;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Reuse {
    Account,
    Shared,
    Off,
}

#[derive(Serialize)]
enum Scope<'a> {
    Everybody,
    /// A token with fewer rights may not see the queries of one with more, though both have the same user's name.
    Account {
        name: &'a str,
        clearance: Clearance,
        groups: u64,
    },
}

impl Settings {
    /// The scope of a query of `user`'s. `may_share` is false if the access rules keep its work from other users.
    pub(crate) fn reuse_scope(&self, user: &User, may_share: bool) -> Option<Bytes> {
        let scope = match self.reuse {
            Reuse::Off => return None,
            _ if self.node.users.is_none() => Scope::Everybody,
            Reuse::Shared if may_share => Scope::Everybody,
            Reuse::Shared | Reuse::Account => {
                Scope::Account { name: &user.name, clearance: user.clearance(), groups: user.group_set_fingerprint() }
            }
        };
        Some(codec::encode(&scope))
    }
}
