//! What queries like this one have needed before.
//!
//! Bytes say little of a query's CPU time or of its result. A query that is taken for a small one overtakes its equals,
//! and when many do so they all end at the last. But most queries are repeats, with other literals.
//!
//! Coordinators come and go, and a new one would take every query for a small one. So each tells its peers of the shapes
//! that need most.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use holdfast_protocol::Acceptance;
use serde::{Deserialize, Serialize};

use crate::hash;

/// Those that were last seen longest ago are forgotten, half at a time.
const REMEMBERED: usize = 8192;
/// A heartbeat tells of at most so many shapes, and only of those that need at least so much work.
const MOST_TOLD: usize = 32;
const LEAST_TOLD_WORK_US: u64 = 1_000_000;

/// A user, and a text without its literals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shape(u64);

impl Shape {
    pub fn new(user: &str, sql: &str) -> Self {
        let outside_quotes = sql.split('\'').step_by(2).flat_map(str::bytes);
        let words = outside_quotes.filter(|byte| !byte.is_ascii_digit() && !byte.is_ascii_whitespace());
        Self(words.fold(hash::text(user), |hash, byte| hash::mix(hash, byte.into())))
    }

    pub(super) fn of(acceptance: &Acceptance) -> Self {
        Self::new(&acceptance.context.user, &acceptance.sql)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Need {
    pub work_us: u64,
    /// How long it would take on an idle fleet.
    pub alone_us: u64,
    /// What its whole plan reads of tables.
    pub scan_bytes: u64,
}

impl Need {
    /// For a query whose plan reads this much. It may be a larger or a smaller one of the shape.
    pub fn scaled_to(self, scan_bytes: u64) -> Self {
        let ratio = if self.scan_bytes == 0 { 1.0 } else { scan_bytes as f64 / self.scan_bytes as f64 };
        let scale = |us: u64| (us as f64 * ratio) as u64;
        Self { work_us: scale(self.work_us), alone_us: scale(self.alone_us), scan_bytes }
    }
}

#[derive(Debug, Default)]
pub(super) struct History {
    recent: BTreeMap<Shape, Need>,
    older: BTreeMap<Shape, Need>,
}

impl History {
    pub fn of(&self, shape: Shape) -> Option<Need> {
        self.recent.get(&shape).or(self.older.get(&shape)).copied()
    }

    /// A query has completed.
    pub fn learn(&mut self, shape: Shape, need: Need) {
        let before = self.of(shape).unwrap_or(need);
        let blend = |before: u64, now: u64| before - before / 4 + now / 4;
        let need = Need {
            work_us: blend(before.work_us, need.work_us),
            alone_us: blend(before.alone_us, need.alone_us),
            scan_bytes: blend(before.scan_bytes, need.scan_bytes),
        };
        self.set(shape, need);
    }

    /// The shapes that peers are told of.
    pub fn heaviest(&self) -> Vec<(Shape, Need)> {
        let older = self.older.iter().filter(|(shape, _)| !self.recent.contains_key(shape));
        let heavy = self.recent.iter().chain(older).filter(|(_, need)| need.work_us >= LEAST_TOLD_WORK_US);
        let mut heaviest: Vec<_> = heavy.map(|(&shape, &need)| (shape, need)).collect();
        heaviest.sort_by_key(|(_, need)| Reverse(need.work_us));
        heaviest.truncate(MOST_TOLD);
        heaviest
    }

    /// Takes a peer's word for a shape that is unknown here.
    pub fn adopt(&mut self, shape: Shape, need: Need) {
        if self.of(shape).is_none() {
            self.set(shape, need);
        }
    }

    pub fn set(&mut self, shape: Shape, need: Need) {
        if self.recent.len() >= REMEMBERED / 2 {
            self.older = std::mem::take(&mut self.recent);
        }
        self.recent.insert(shape, need);
    }
}
