//! `up` takes every option of a coordinator or a worker, and passes it to the nodes that know it.

use std::ffi::OsString;
use std::path::PathBuf;

use clap::{Arg, ArgMatches, Command};
use holdfast_net::{NodeSettings, Secret};
use holdfast_protocol::Role;
use itertools::Itertools;

use super::folder::Folder;
use crate::settings::{is_given, is_switch};

/// Options that `up` decides for each node.
const DECIDED: [&str; 13] = [
    "listen",
    "advertise",
    "join",
    "data-dir",
    "cores",
    "memory",
    "stable",
    "max-workers",
    "supervisor",
    "ledger",
    "store",
    "tables",
    "added-catalog",
];
/// Travels in the environment, since anyone on the machine can read a command line.
const CLUSTER_SECRET: &str = "cluster-secret";

pub fn with_node_settings(root: Command) -> Command {
    let (coordinator, worker) = (options(&root, "coordinator"), options(&root, "worker"));
    let has = |options: &[Arg], option: &Arg| options.iter().any(|other| other.get_long() == option.get_long());
    let passed_on = coordinator.iter().chain(&worker).unique_by(|option| option.get_long()).map(|option| {
        let heading = match (has(&coordinator, option), has(&worker, option)) {
            (true, true) => "For every node",
            (true, false) => "For coordinators",
            (false, _) => "For workers",
        };
        option.clone().required(false).help_heading(heading)
    });
    root.mut_subcommand("up", |up| up.args(passed_on))
}

fn options(root: &Command, subcommand: &str) -> Vec<Arg> {
    let all = root.find_subcommand(subcommand).into_iter().flat_map(Command::get_arguments);
    all.filter(|option| option.get_long().is_some_and(|long| !DECIDED.contains(&long))).cloned().collect()
}

/// What `up` was given for its nodes.
pub struct NodeArguments {
    coordinator: Vec<OsString>,
    worker: Vec<OsString>,
    /// Those that `up` needs itself, to talk to the nodes.
    security: NodeSettings,
}

impl NodeArguments {
    pub fn new(root: &Command, matches: &ArgMatches) -> Self {
        let given = matches.subcommand_matches("up").expect("the command is up");
        let ours = options(root, "up");
        let for_role = |role| {
            let known = options(root, role);
            let known = |option: &&Arg| known.iter().any(|other| other.get_long() == option.get_long());
            ours.iter().filter(known).flat_map(|option| spell(option, given)).collect()
        };
        let path = |id| given.get_one::<PathBuf>(id).cloned();
        let security = NodeSettings {
            users: path("users"),
            tls_cert: path("tls_cert"),
            tls_ca: path("tls_ca"),
            tls_name: given.get_one("tls_name").cloned(),
            cluster_secret: given.get_one("cluster_secret").cloned(),
            ..NodeSettings::default()
        };
        Self { coordinator: for_role("coordinator"), worker: for_role("worker"), security }
    }

    /// Makes a secret if one is needed and none was given. It is kept, for nodes that are added by hand.
    pub(super) fn with_cluster_secret(mut self, folder: &Folder) -> anyhow::Result<Self> {
        if self.security.users.is_some() && self.security.cluster_secret.is_none() {
            self.security.cluster_secret = Some(folder.cluster_secret()?);
        }
        Ok(self)
    }

    pub(super) fn for_role(&self, role: Role) -> &[OsString] {
        match role {
            Role::Coordinator => &self.coordinator,
            Role::Worker => &self.worker,
        }
    }

    pub(super) fn cluster_secret(&self) -> Option<&Secret> {
        self.security.cluster_secret.as_ref()
    }

    pub(super) fn scheme(&self) -> &'static str {
        if self.security.tls_cert.is_some() { "https" } else { "http" }
    }

    pub(super) fn client(&self) -> anyhow::Result<reqwest::Client> {
        Ok(holdfast_net::node_client(&self.security)?)
    }
}

fn spell(option: &Arg, given: &ArgMatches) -> Vec<OsString> {
    let (id, long) = (option.get_id().as_str(), option.get_long().unwrap_or_default());
    if long == CLUSTER_SECRET || !is_given(given, option) {
        return Vec::new();
    }
    if is_switch(option) {
        return given.get_flag(id).then(|| format!("--{long}").into()).into_iter().collect();
    }
    let values = given.get_raw(id).into_iter().flatten();
    values.map(|value| [format!("--{long}=").as_ref(), value].into_iter().collect()).collect()
}
