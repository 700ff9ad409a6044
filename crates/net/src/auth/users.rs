//! The users file.

use holdfast_protocol::{ErrorCode, QueryError};
use serde::Deserialize;
use tokio::sync::watch;

use super::oidc::Provider;
use super::{User, matches_pattern};
use crate::secret::Digest;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
struct File {
    user: Vec<Entry>,
    oidc: Option<Provider>,
    impersonation: Vec<Impersonation>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    name: String,
    token_sha256: String,
    #[serde(default)]
    admin: bool,
    #[serde(default)]
    monitor: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Impersonation {
    service: String,
    /// Patterns.
    users: Vec<String>,
}

pub(super) struct Users {
    tokens: Vec<(Digest, User)>,
    monitors: Vec<String>,
    pub provider: Option<Provider>,
    impersonations: Vec<Impersonation>,
    /// Another text of the file, which must agree to all that this one allows.
    other: Option<Box<Users>>,
}

impl Users {
    pub fn parse(text: &str) -> Result<Self, String> {
        // The error's own rendering quotes the line, and someone may have pasted a token there.
        let file: File = toml::from_str(text).map_err(|error| {
            let line = error.span().map_or(1, |span| text[..span.start].matches('\n').count() + 1);
            format!("line {line}: {}", error.message())
        })?;
        file.oidc.iter().try_for_each(Provider::check)?;
        let monitors = file.user.iter().filter(|entry| entry.monitor).map(|entry| entry.name.clone()).collect();
        let (provider, impersonations) = (file.oidc, file.impersonation);
        let mut users = Self { tokens: Vec::new(), monitors, provider, impersonations, other: None };
        for Entry { name, token_sha256, admin, .. } in file.user {
            let digest = Digest::from_hex(&token_sha256)
                .ok_or_else(|| format!("the token_sha256 of {name} must be 64 hexadecimal digits"))?;
            if let Some(other) = users.find(&digest) {
                return Err(format!("{} and {name} have the same token", other.name));
            }
            let credential = Some(digest.fingerprint());
            users.tokens.push((digest, User { admin, credential, ..User::named(name) }));
        }
        if users.tokens.is_empty() && users.provider.is_none() {
            return Err("it needs at least one [[user]] with a name and a token_sha256, or an [oidc] provider".into());
        }
        Ok(users)
    }

    /// Allows only what both do. `None` if their providers differ, since a token may mean something else under each.
    pub fn intersection(self, other: Self) -> Option<Self> {
        (self.provider == other.provider).then(|| Self { other: Some(Box::new(other)), ..self })
    }

    fn texts(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(self.other.as_deref())
    }

    pub fn find(&self, token: &Digest) -> Option<&User> {
        let (_, user) = self.tokens.iter().find(|(digest, _)| digest.matches(token))?;
        let Some(other) = &self.other else { return Some(user) };
        other.find(token).filter(|same| same.name == user.name).map(|same| if user.admin { same } else { user })
    }

    pub fn has(&self, name: &str) -> bool {
        self.has_token(name, true) || self.has_token(name, false)
    }

    fn has_in_each_text(&self, name: &str) -> bool {
        self.texts().all(|text| text.tokens.iter().any(|(_, user)| user.name == name))
    }

    /// A provider tells of a user's groups only in that user's token.
    pub fn without_token(&self, name: &str) -> User {
        let are_known = self.has_in_each_text(name) || !self.provider.as_ref().is_some_and(Provider::gives_groups);
        User { groups: are_known.then(Vec::new), ..User::named(name) }
    }

    fn has_token(&self, name: &str, admin: bool) -> bool {
        self.texts().flat_map(|text| &text.tokens).any(|(_, user)| user.admin == admin && user.name == name)
    }

    pub fn is_service(&self, name: &str) -> bool {
        self.texts().flat_map(|text| &text.impersonations).any(|rule| rule.service == name)
    }

    /// Never an admin of this file, whose name alone stands behind their views.
    pub fn may_impersonate(&self, service: &str, user: &str) -> bool {
        let fits = |rule: &Impersonation| {
            rule.service == service && rule.users.iter().any(|pattern| matches_pattern(pattern, user))
        };
        !self.has_token(user, true) && self.texts().all(|text| text.impersonations.iter().any(fits))
    }
}

/// What is known of users who are not there to show a token, such as the owner of a view.
#[derive(Clone)]
pub struct Directory(pub(super) Option<watch::Receiver<Users>>);

impl Directory {
    /// Whoever bore this name may have shown any of its tokens, so it is an admin's only if all of those are.
    pub fn user(&self, name: &str) -> User {
        match self.0.as_ref().map(watch::Receiver::borrow) {
            Some(users) => User {
                admin: users.has_in_each_text(name) && !users.has_token(name, false),
                ..users.without_token(name)
            },
            None => User { admin: true, ..User::named(name) },
        }
    }

    /// Fails unless whoever has the token of `principal` may act as `user`.
    pub fn check_impersonation(&self, principal: &str, user: &str) -> Result<(), QueryError> {
        let may = principal == user || self.0.as_ref().is_none_or(|it| it.borrow().may_impersonate(principal, user));
        let refusal = || QueryError::new(ErrorCode::PermissionDenied, format!("{principal} may not act as {user}"));
        (may && user.len() <= super::MAX_NAME_BYTES).then_some(()).ok_or_else(refusal)
    }

    /// Fails unless the user may see the fleet's figures where access rules are in force. They add up what every query
    /// has scanned, and so tell what was pruned beneath a view.
    pub fn check_monitor(&self, user: &User) -> Result<(), QueryError> {
        let lists = |text: &Users| text.monitors.contains(&user.name);
        let is_monitor = user.admin || self.0.as_ref().is_some_and(|users| users.borrow().texts().all(lists));
        let message = "with --access, the fleet's figures are for admins and for users with monitor = true";
        is_monitor.then_some(()).ok_or_else(|| QueryError::new(ErrorCode::PermissionDenied, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(text: &str) -> String {
        Users::parse(text).err().expect("the file should be refused")
    }

    #[test]
    fn a_token_pasted_into_the_file_is_not_quoted_back() {
        for text in ["[[user]]\nname = 'ann'\ntoken = 'hunter2'", "[[user]]\nname = 'ann'\ntoken_sha256 = 'hunter2'"] {
            assert!(!refusal(text).contains("hunter2"));
        }
    }

    #[test]
    fn two_texts_allow_only_what_both_do() {
        use sha2::{Digest as _, Sha256};
        let text = |users: &[(&str, bool)], acts_for: &str| {
            let entry = |(name, admin): &(&str, bool)| {
                let hash = hex::encode(Sha256::digest(name));
                format!("[[user]]\nname = '{name}'\ntoken_sha256 = '{hash}'\nadmin = {admin}\n")
            };
            let rule = format!("[[impersonation]]\nservice = 'bob'\nusers = ['{acts_for}']");
            Users::parse(&(users.iter().map(entry).collect::<String>() + &rule)).unwrap()
        };
        let old = text(&[("root", true), ("ann", true), ("bob", false), ("gone", true)], "x*");
        let new = text(&[("root", true), ("ann", false), ("bob", true), ("new", true)], "*y");
        let (both, names) = (old.intersection(new).unwrap(), ["root", "ann", "bob", "gone", "new"]);
        let admins = names.map(|name| both.find(&Digest::of(name.as_bytes())).map(|user| user.admin));
        assert_eq!(admins, [Some(true), Some(false), Some(false), None, None]);
        assert_eq!(["x", "y", "xy"].map(|user| both.may_impersonate("bob", user)), [false, false, true]);
        let directory = Directory(Some(watch::channel(both).1));
        assert_eq!(names.map(|name| directory.user(name).admin), [true, false, false, false, false]);
    }

    #[test]
    fn two_users_cannot_share_a_token() {
        let entry = |name| format!("[[user]]\nname = '{name}'\ntoken_sha256 = '{}'\n", "ab".repeat(32));
        assert_eq!(refusal(&(entry("ann") + &entry("bob"))), "ann and bob have the same token");
    }

    #[test]
    fn a_provider_beyond_this_machine_needs_tls() {
        let file = |issuer| format!("oidc = {{ issuer = '{issuer}', audience = 'holdfast' }}");
        assert!(refusal(&file("http://login.example")).contains("https"));
        assert!(
            Users::parse(&file("https://login.example")).is_ok() && Users::parse(&file("http://127.0.0.1:9")).is_ok()
        );
    }
}
