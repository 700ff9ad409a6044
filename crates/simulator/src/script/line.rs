//! One line of a script: words, then `key=value` pairs in any order.

use std::collections::{BTreeMap, VecDeque};
use std::str::FromStr;
use std::time::Duration;

use holdfast_protocol::{Class, Durability, Repeatability, parse_bytes};

use super::Error;
use crate::faults::Victims;
use crate::model::network::Endpoint;
use crate::model::planner::{Flaw, Pattern};
use crate::node::illness::Illness;

#[derive(Debug)]
pub struct Line {
    words: VecDeque<String>,
    pairs: BTreeMap<String, String>,
}

impl Line {
    pub fn new(text: &str) -> Self {
        let (mut words, mut pairs) = (VecDeque::new(), BTreeMap::new());
        for token in text.split_whitespace() {
            match token.split_once('=').filter(|(key, _)| key.starts_with(char::is_alphabetic)) {
                Some((key, value)) => drop(pairs.insert(key.to_owned(), value.to_owned())),
                None => words.push_back(token.to_owned()),
            }
        }
        Self { words, pairs }
    }

    pub fn word<T: Value>(&mut self) -> Result<T, Error> {
        parse(&self.words.pop_front().ok_or(Error::Incomplete)?)
    }

    pub fn optional<T: Value>(&mut self, key: &str) -> Result<Option<T>, Error> {
        self.pairs.remove(key).map(|text| parse(&text)).transpose()
    }

    pub fn or<T: Value>(&mut self, key: &str, default: T) -> Result<T, Error> {
        Ok(self.optional(key)?.unwrap_or(default))
    }

    pub fn update<T: Value + Copy>(&mut self, key: &str, setting: &mut T) -> Result<(), Error> {
        self.or(key, *setting).map(|value| *setting = value)
    }

    /// A misspelt key must not go unnoticed.
    pub fn finish(self) -> Result<(), Error> {
        self.words.into_iter().chain(self.pairs.into_keys()).next().map_or(Ok(()), |it| Err(Error::Unexpected(it)))
    }
}

pub fn parse<T: Value>(text: &str) -> Result<T, Error> {
    T::parse(text).ok_or_else(|| Error::Unexpected(text.to_owned()))
}

pub trait Value: Sized {
    fn parse(text: &str) -> Option<Self>;
}

macro_rules! as_rust_parses_it {
    ($($type:ty),*) => {
        $(impl Value for $type {
            fn parse(text: &str) -> Option<Self> {
                Self::from_str(text).ok()
            }
        })*
    };
}

as_rust_parses_it!(holdfast_scheduler::Sabotage, String, bool, u32, usize, f64);

macro_rules! by_name {
    ($type:ty { $($name:literal => $value:expr),* $(,)? }) => {
        impl Value for $type {
            fn parse(text: &str) -> Option<Self> {
                match text {
                    $($name => Some($value),)*
                    _ => None,
                }
            }
        }
    };
}

by_name!(Class { "dashboard" => Self::Dashboard, "adhoc" => Self::Adhoc });
by_name!(Repeatability { "exact" => Self::Exact, "equivalent" => Self::Equivalent, "volatile" => Self::Volatile });
by_name!(Flaw { "divides-by-zero" => Self::DividesByZero, "secretly-volatile" => Self::SecretlyVolatile, "kills-worker" => Self::KillsWorker, "panics" => Self::Panics, "forbidden" => Self::Forbidden, "hungry" => Self::Hungry, "huge" => Self::Huge });
by_name!(Pattern { "partitioned" => Self::Partitioned, "broadcast" => Self::Broadcast, "forwarded" => Self::Forwarded });
by_name!(Illness {
    "refused-by-store" => Self::RefusedByStore,
    "slow" => Self::Slow,
    "sluggish" => Self::Sluggish,
    "thin-link" => Self::ThinLink,
    "thin-sending" => Self::ThinSending,
    "thin-receiving" => Self::ThinReceiving,
    "lossy-link" => Self::LossyLink,
    "refused-tables" => Self::RefusedTables,
    "refused-small-tables" => Self::RefusedSmallTables,
    "refused-large-tables" => Self::RefusedLargeTables,
    "refused-writes" => Self::RefusedWrites,
    "hung-disk" => Self::HungDisk, "hung-tables" => Self::HungTables,
    "hung-within-files" => Self::HungWithinFiles,
    "small-disk" => Self::SmallDisk,
    "wrong-clock" => Self::WrongClock,
});
by_name!(Durability {
    "restart" => Self::Restart,
    "lineage" => Self::Lineage,
    "drain" => Self::Drain,
    "write-through" => Self::WriteThrough,
    "adaptive" => Self::Adaptive,
});

/// Bytes, such as `64MiB`.
impl Value for u64 {
    fn parse(text: &str) -> Option<Self> {
        parse_bytes(text).ok()
    }
}

impl Value for Duration {
    fn parse(text: &str) -> Option<Self> {
        let units = [("us", 1e-6), ("ms", 1e-3), ("s", 1.0), ("min", 60.0), ("h", 3600.0)];
        let (number, unit) = units.iter().find_map(|(name, unit)| Some((text.strip_suffix(name)?, unit)))?;
        Self::try_from_secs_f64(f64::from_str(number).ok()? * unit).ok()
    }
}

impl Value for Victims {
    fn parse(text: &str) -> Option<Self> {
        let (name, number) = text.split_once(':').map_or((text, None), |(name, number)| (name, number.parse().ok()));
        Some(match (name, number) {
            ("worker", None) => Self::BusyWorker,
            ("oldest", None) => Self::OldestWorker,
            ("workers", None) => Self::AllWorkers,
            ("workers", Some(count)) => Self::Workers(count),
            ("holder", Some(stage)) => Self::Holder(stage),
            ("holders", Some(stage)) => Self::Holders(stage),
            ("rebuilders", None) => Self::Rebuilders,
            ("pool", Some(pool)) => Self::Pool(pool),
            ("owner", None) => Self::Owner,
            ("coordinators", None) => Self::AllCoordinators,
            ("coordinators", Some(count)) => Self::Coordinators(count),
            ("ledger", None) => Self::Node(Endpoint::Ledger),
            ("store", None) => Self::Node(Endpoint::Store),
            _ => return None,
        })
    }
}

/// Separated by commas.
impl<T: Value> Value for Vec<T> {
    fn parse(text: &str) -> Option<Self> {
        text.split(',').map(T::parse).collect()
    }
}

/// An input: `3`, or `3:broadcast`.
impl Value for (u32, Pattern) {
    fn parse(text: &str) -> Option<Self> {
        let (stage, pattern) = text.split_once(':').unwrap_or((text, "partitioned"));
        Some((stage.parse().ok()?, Pattern::parse(pattern)?))
    }
}
