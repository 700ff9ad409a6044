//! The idempotency keys that some catalogs keep, by the rules of Iceberg's REST specification.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_commit::{Answer, KeyClock};

const LIFETIME: Duration = Duration::from_secs(1800);

#[derive(Debug, Default)]
pub struct Keys {
    /// The answer to each key's first copy.
    pub(super) answers: BTreeMap<String, Answer>,
    drawn: u64,
    /// The catalog's time. A run is far shorter than a key's lifetime, so this moves only when the keys expire.
    now: Duration,
}

impl Keys {
    pub fn draw(&mut self) -> String {
        self.drawn += 1;
        self.drawn.to_string()
    }

    pub fn clock(&self) -> KeyClock {
        KeyClock { now: self.now, lifetime: LIFETIME }
    }

    /// Makes it as if the whole cluster had been down for a key's lifetime, which its own clock does not show.
    pub fn expire(&mut self) {
        self.now += LIFETIME;
        self.answers.clear();
    }
}
