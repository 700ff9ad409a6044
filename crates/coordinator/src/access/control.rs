//! The current users, access rules and limits, and who may see which query.

use std::collections::BTreeMap;
use std::sync::Arc;

use holdfast_net::{Directory, Sender, SetupError, User};
use holdfast_protocol::{Access, Clearance, Limits, Origin, QueryError, QueryLog};
use itertools::Itertools;
use tokio::sync::watch;

use super::Rules;
use crate::history::Rights;
use crate::{Settings, limits};

const MOST_UNNAMED_GROUPS: usize = 32;

pub struct AccessControl {
    directory: Directory,
    rules: watch::Receiver<Arc<Rules>>,
    has_rules_file: bool,
    limits: watch::Receiver<limits::Rules>,
}

impl AccessControl {
    /// Reads the files of `--limits` and `--access`, now and whenever they change.
    pub fn watch(settings: &Settings, directory: Directory) -> Result<Self, SetupError> {
        let limits = limits::watch(settings.limits.as_deref())?;
        let rules = super::rules::watch(settings.access.as_deref())?;
        Ok(Self { directory, rules, has_rules_file: settings.access.is_some(), limits })
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn rules(&self) -> Arc<Rules> {
        self.rules.borrow().clone()
    }

    pub(super) fn changes_of_rules(&self) -> watch::Receiver<Arc<Rules>> {
        self.rules.clone()
    }

    /// The limits of a query for which the user has set these session properties.
    pub fn limits(&self, user: &User, properties: &BTreeMap<String, String>) -> Result<Limits, QueryError> {
        self.limits.borrow().limits(user, properties)
    }

    /// The sender's origin, with its user's groups. A token may have hundreds, so those that no file names are cut short.
    pub fn origin_of(&self, sender: &Sender) -> Origin {
        let Ok(user) = sender.permitted() else { return sender.origin.clone() };
        let (rules, limits) = (self.rules(), self.limits.borrow());
        let (named, others): (Vec<_>, Vec<_>) = user.groups.iter().flatten().partition(|it| rules.name_group(it));
        let of_files = rules.groups_of(&user.name).into_iter().chain(limits.groups_of(user));
        let groups = of_files.chain(named).chain(others.into_iter().take(MOST_UNNAMED_GROUPS));
        Origin { groups: groups.sorted().dedup().cloned().collect(), ..sender.origin.clone() }
    }

    /// Fails if the fleet's figures could tell the user of something that the rules deny.
    pub fn check_monitor(&self, user: &User) -> Result<(), QueryError> {
        if self.has_rules_file { self.directory.check_monitor(user) } else { Ok(()) }
    }

    /// Adds what a later request must show, to be let at the query.
    pub fn granted_to(&self, user: &User, access: Access) -> Access {
        let rules = self.rules();
        let groups = [access.groups, user.group_fingerprints(|group| rules.name_group(group))].concat();
        Access { clearance: user.clearance(), credential: user.credential, groups, ..access }
    }

    /// The same for a statement that becomes no query. One that was sent in another's name without leave is for admins alone.
    pub fn rights_of(&self, sender: &Sender) -> Rights {
        let Ok(user) = sender.permitted() else { return Rights::default() };
        let Access { clearance, credential, groups, has_barrier, .. } = self.granted_to(user, Access::default());
        Rights { clearance, credential, groups, has_barrier }
    }

    /// Whether a statement that is no query yet exists, as far as this user is concerned.
    pub fn may_read_statement(&self, user: &User, sender: &str, rights: &Rights) -> bool {
        user.may_see(sender) && self.shows(user, rights.clearance, &rights.groups, rights.credential)
    }

    /// Whether a query exists, as far as this user is concerned.
    pub fn may_read(&self, user: &User, log: &QueryLog) -> bool {
        let access = &log.acceptance.access;
        user.may_see(&log.acceptance.context.user)
            && self.shows(user, access.clearance, &access.groups, access.credential)
    }

    /// Whether the user has as many rights as a query was accepted with, or else the same credential, whatever rights that has now.
    /// `history/view.rs` says the same in SQL.
    pub fn shows(&self, user: &User, clearance: Clearance, groups: &[u64], credential: Option<u64>) -> bool {
        let has_groups = || {
            let rules = self.rules();
            let (own, restricting) =
                (user.group_fingerprints(|_| true), user.group_fingerprints(|it| rules.restrict_group(it)));
            groups.iter().all(|group| own.contains(group) || *group == user.group_set_fingerprint())
                && restricting.iter().all(|group| groups.contains(group))
        };
        user.admin
            || credential.is_some() && credential == user.credential
            || user.clearance() >= clearance && (clearance != Clearance::Groups || has_groups())
    }
}
