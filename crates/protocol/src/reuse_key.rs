//! Names work by all that it depends on, so that work which is kept under its name can never be stale.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// A cryptographic hash, since users choose much of what goes into it. Only nodes of one engine version may compare keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReuseKey(pub [u8; 32]);

/// Makes a [`ReuseKey`] of named parts.
#[derive(Clone, Default)]
pub struct KeyBuilder(Sha256);

impl KeyBuilder {
    #[must_use]
    pub fn part(mut self, name: &str, value: impl Hash) -> Self {
        // Gains only proof that the tests notice a missing part. It gives wrong answers, so it is in no real build.
        // See journal/whole-results.md.
        #[cfg(feature = "sabotage")]
        if std::env::var("HOLDFAST_SABOTAGE_KEY").is_ok_and(|left_out| left_out == name) {
            return self;
        }
        (name, value).hash(&mut self);
        self
    }

    pub fn build(self) -> ReuseKey {
        ReuseKey(self.0.finalize().into())
    }
}

impl Hasher for KeyBuilder {
    fn write(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    fn finish(&self) -> u64 {
        u64::from_le_bytes(*self.clone().build().0.first_chunk().expect("a key has 32 bytes"))
    }
}
