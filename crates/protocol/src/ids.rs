//! Names for nodes, queries and the parts of a query.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum InvalidId {
    #[error("a query id is 1 to 64 characters from A-Z, a-z, 0-9, '_' and '-'")]
    Query,
    #[error("a node id is 'c-' or 'w-' followed by hexadecimal digits")]
    Node,
    #[error("an attempt is named like s1-t2-e3-a4")]
    Attempt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Coordinator,
    Worker,
}

/// One run of one process. A restart at the same address is another node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId {
    role: Role,
    number: u64,
}

impl NodeId {
    /// Keeps 48 bits of `random`: short enough to read, and long enough for years of churn without a clash.
    pub fn new(role: Role, random: u64) -> Self {
        Self { role, number: random & 0xffff_ffff_ffff }
    }

    pub fn role(self) -> Role {
        self.role
    }

    pub fn number(self) -> u64 {
        self.number
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let prefix = if self.role == Role::Coordinator { 'c' } else { 'w' };
        write!(f, "{prefix}-{:04x}", self.number)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// As it is printed in JSON, and as two numbers between nodes.
impl Serialize for NodeId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            (self.role, self.number).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for NodeId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
        } else {
            Deserialize::deserialize(deserializer).map(|(role, number)| Self::new(role, number))
        }
    }
}

impl FromStr for NodeId {
    type Err = InvalidId;

    fn from_str(text: &str) -> Result<Self, InvalidId> {
        let (role, digits) = match text.split_once('-') {
            Some(("c", digits)) => (Role::Coordinator, digits),
            Some(("w", digits)) => (Role::Worker, digits),
            _ => return Err(InvalidId::Node),
        };
        u64::from_str_radix(digits, 16).map(|number| Self::new(role, number)).map_err(|_| InvalidId::Node)
    }
}

/// The client's name for a query. Always safe to use as part of a path or key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct QueryId(Arc<str>);

impl QueryId {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for QueryId {
    type Err = InvalidId;

    fn from_str(text: &str) -> Result<Self, InvalidId> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'-';
        if (1..=64).contains(&text.len()) && text.bytes().all(allowed) {
            Ok(Self(text.into()))
        } else {
            Err(InvalidId::Query)
        }
    }
}

impl TryFrom<String> for QueryId {
    type Error = InvalidId;

    fn try_from(text: String) -> Result<Self, InvalidId> {
        text.parse()
    }
}

impl fmt::Display for QueryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// One line of a cluster's history. A new cluster is on timeline 0, and each restore or copy begins a later one.
///
/// A restored cluster forgets what happened after its backup, so a query can run a second time under its id, and a
/// live one can be planned otherwise. The timeline is part of every [`Epoch`], and so of the name and the checksum of
/// every output and page. Those of two timelines are therefore never taken for each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timeline(pub u32);

impl Timeline {
    const EPOCHS: u32 = 1 << 16;
    /// Workers take the very last epoch for that of an ended query.
    const LAST: u32 = u32::MAX / Self::EPOCHS - 1;

    /// A later timeline, by chance, so that two restores of one backup seldom get the same. The steps shrink as the
    /// numbers run out, which leaves room for over 1,500 restores in a row.
    pub fn branch(self, random: u32) -> Option<Self> {
        let longest_step = Self::LAST.checked_sub(self.0)?.div_ceil(256);
        Some(Self(self.0 + 1 + random.checked_rem(longest_step)?))
    }
}

/// Counts the owners that a query has had, in its low half. The high half is the [`Timeline`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u32);

impl Epoch {
    pub const FIRST: Self = Self(1);

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    /// How many owners came before this one.
    pub fn takeovers(self) -> u32 {
        self.0.wrapping_sub(1) % Timeline::EPOCHS
    }

    pub fn is_first(self) -> bool {
        self.takeovers() == 0
    }

    pub fn timeline(self) -> Timeline {
        Timeline(self.0 / Timeline::EPOCHS)
    }

    /// The same count on another timeline.
    pub fn on(self, timeline: Timeline) -> Self {
        Self(timeline.0 * Timeline::EPOCHS + self.0 % Timeline::EPOCHS)
    }
}

/// Stages are numbered from 0 in the order in which they are defined, so a stage's inputs have lower numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StageId(pub u32);

impl StageId {
    /// No plan has it. It names the only page of a write, which is its count.
    pub const OF_COUNT: Self = Self(u32::MAX);
    /// No plan has it. It names the pages that were copied from another query.
    pub const OF_COPY: Self = Self(u32::MAX - 1);

    pub fn index(self) -> usize {
        self.0 as usize
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    pub stage: StageId,
    pub index: u32,
}

/// Tells the executions of a task apart. An owner numbers on from the last attempt that it knows of, which
/// need not be the last, so the epoch is part of the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Attempt {
    pub epoch: Epoch,
    pub number: u32,
}

/// One execution of a task within a query, and the name of the output that it makes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    pub task: TaskId,
    pub attempt: Attempt,
}

impl fmt::Display for AttemptId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { task, attempt } = self;
        write!(f, "s{}-t{}-e{}-a{}", task.stage.0, task.index, attempt.epoch.0, attempt.number)
    }
}

impl FromStr for AttemptId {
    type Err = InvalidId;

    fn from_str(text: &str) -> Result<Self, InvalidId> {
        let mut parts = text.split('-');
        let mut number = |letter| parts.next()?.strip_prefix(letter)?.parse().ok();
        let [Some(stage), Some(index), Some(epoch), Some(number)] = ['s', 't', 'e', 'a'].map(&mut number) else {
            return Err(InvalidId::Attempt);
        };
        let id =
            Self { task: TaskId { stage: StageId(stage), index }, attempt: Attempt { epoch: Epoch(epoch), number } };
        if id.to_string() == text { Ok(id) } else { Err(InvalidId::Attempt) }
    }
}

impl fmt::Debug for AttemptId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn a_node_id_survives_printing() {
        let id = NodeId::new(Role::Worker, u64::MAX);
        assert_eq!(id.to_string().parse(), Ok(id));
    }

    #[test]
    fn epochs_rise_with_each_timeline_and_keep_their_count() {
        let longest_steps = std::iter::successors(Some(Timeline(0)), |it| (0..256).filter_map(|n| it.branch(n)).max());
        let epochs = Vec::from_iter(longest_steps.map(|timeline| Epoch(3).on(timeline)));
        assert!(epochs.len() > 1500 && epochs.is_sorted_by(|a, b| a.timeline() < b.timeline()));
        assert!(epochs.iter().all(|epoch| epoch.takeovers() == 2));
    }

    #[test]
    fn only_the_printed_name_of_an_attempt_parses() {
        assert_eq!("s1-t20-e3-a4".parse::<AttemptId>().unwrap().to_string(), "s1-t20-e3-a4");
        for text in ["s1-t2-e3", "s1-t2-e3-a4#1", "s1-t2-e3-a4-", "s01-t2-e3-a4", "notes"] {
            assert_eq!(text.parse::<AttemptId>(), Err(InvalidId::Attempt));
        }
    }

    #[test]
    fn a_query_id_cannot_name_a_path_even_off_the_wire() {
        assert_eq!("../x".parse::<QueryId>(), Err(InvalidId::Query));
        assert!(codec::decode::<QueryId>(&codec::encode(&"../x")).is_err());
        assert!(codec::decode::<QueryId>(&codec::encode(&"q-1")).is_ok());
    }
}
