//! The users file.

use std::path::Path;

use serde::Deserialize;

use crate::secret::Digest;
use crate::{SetupError, User};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    user: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    name: String,
    token_sha256: String,
    #[serde(default)]
    admin: bool,
}

pub(crate) struct Users(Vec<(Digest, User)>);

impl Users {
    pub fn load(path: &Path) -> Result<Self, SetupError> {
        let text = std::fs::read_to_string(path).map_err(|error| SetupError::file("--users", path, error))?;
        Self::parse(&text).map_err(|reason| SetupError::file("--users", path, reason))
    }

    fn parse(text: &str) -> Result<Self, String> {
        // The error's own rendering quotes the line, and someone may have pasted a token there.
        let file: File = toml::from_str(text).map_err(|error| {
            let line = error.span().map_or(1, |span| text[..span.start].matches('\n').count() + 1);
            format!("line {line}: {}", error.message())
        })?;
        let mut users = Self(Vec::new());
        for Entry { name, token_sha256, admin } in file.user {
            let digest = Digest::from_hex(&token_sha256)
                .ok_or_else(|| format!("the token_sha256 of {name} must be 64 hexadecimal digits"))?;
            if let Some(other) = users.find(&digest) {
                return Err(format!("{} and {name} have the same token", other.name));
            }
            users.0.push((digest, User { name, admin }));
        }
        if users.0.is_empty() {
            return Err("it needs at least one [[user]] with a name and a token_sha256".into());
        }
        Ok(users)
    }

    pub fn find(&self, token: &Digest) -> Option<&User> {
        self.0.iter().find(|(digest, _)| digest.matches(token)).map(|(_, user)| user)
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
    fn two_users_cannot_share_a_token() {
        let entry = |name| format!("[[user]]\nname = '{name}'\ntoken_sha256 = '{}'\n", "ab".repeat(32));
        assert_eq!(refusal(&(entry("ann") + &entry("bob"))), "ann and bob have the same token");
    }
}
