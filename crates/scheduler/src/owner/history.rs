//! What queries like this one have needed before.
//!
//! Bytes say little of a query's CPU time or of its result. A query that is taken for a small one overtakes its equals,
//! and when many do so they all end at the last. But most queries are repeats, with other literals. One that is not is
//! taken for what other new queries that read about as much have needed.

use std::collections::BTreeMap;

use holdfast_protocol::{Acceptance, Class};

use crate::hash;

/// Those that were last seen longest ago are forgotten, half at a time.
const REMEMBERED: usize = 8192;

/// A user, and a text without its literals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shape(u64);

impl Shape {
    pub fn new(user: &str, sql: &str) -> Self {
        let outside_quotes = sql.split('\'').step_by(2).flat_map(str::bytes);
        let words = outside_quotes.filter(|byte| !byte.is_ascii_digit() && !byte.is_ascii_whitespace());
        Self(words.fold(hash::text(user), |hash, byte| hash::mix(hash, byte.into())))
    }

    /// Stands for all of the class's queries that had no history, and read about so many bytes or any number.
    pub(super) fn of_new(class: Class, scan_bytes: Option<u64>) -> Self {
        let magnitude = scan_bytes.map_or(0, |bytes| bytes.max(1).ilog(4) + 1);
        Self(hash::mix(class as u64, magnitude.into()))
    }

    /// Like [`Self::of_new`], but long queries count too, and those that still run. Only the wanted workers go by it.
    pub(super) fn of_any_new(class: Class, scan_bytes: u64) -> Self {
        Self(hash::mix(Self::of_new(class, Some(scan_bytes)).0, 0))
    }

    pub(super) fn of(acceptance: &Acceptance) -> Self {
        Self::new(&acceptance.context.user, &acceptance.sql)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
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

    pub fn set(&mut self, shape: Shape, need: Need) {
        if self.recent.len() >= REMEMBERED / 2 {
            self.older = std::mem::take(&mut self.recent);
        }
        self.recent.insert(shape, need);
    }
}
