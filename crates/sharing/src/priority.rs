//! All that decides an attempt's turn.

use std::hash::{DefaultHasher, Hasher};

use holdfast_protocol::{AttemptId, Lane, QueryContext, Standing, work_us};

/// Queries with less work than this are all alike: their time goes to planning and to the ledger.
const SMALLEST_WORK_US: u64 = 16_000;

/// A hash of a user's name. Two users whose hashes collide merely have one share between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct User(u64);

impl User {
    pub fn named(name: &str) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write(name.as_bytes());
        Self(hasher.finish())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Priority {
    pub lane: Lane,
    pub user: User,
    /// The query's work, in steps of √2. Queries of about one size go in the order of their arrival, so that they end one
    /// after another and not all at the last.
    pub size: u8,
    /// On the ledger's clock. It also tells one query from another.
    pub accepted_us: i64,
    /// Within the query: earlier stages first, since later ones may be waiting for them, and then earlier attempts.
    pub position: (u32, u32),
}

impl Priority {
    pub fn of_query(context: &QueryContext, lane: Lane, work_us: u64) -> Self {
        let (user, accepted_us) = (User::named(&context.user), context.ledger_time_us);
        Self { lane, user, size: size_of(work_us), accepted_us, position: (0, 0) }
    }

    pub fn of_attempt(context: &QueryContext, standing: Standing, id: AttemptId) -> Self {
        let position = (id.task.stage.0, id.attempt.number);
        Self { position, ..Self::of_query(context, standing.lane, standing.work_us) }
    }

    /// Behind every attempt of its lane.
    pub fn of_read_ahead(context: &QueryContext) -> Self {
        Self { size: u8::MAX, position: (u32::MAX, 0), ..Self::of_query(context, context.class.into(), 0) }
    }

    /// What it has become now that the attempt has used this much.
    #[must_use]
    pub fn after(self, standing: Standing, cpu_us: u64, store_bytes: u64) -> Self {
        let size = size_of(work_us(cpu_us, store_bytes).saturating_mul(standing.width.into()));
        let lane = if cpu_us > standing.long_after_us { Lane::Long } else { self.lane };
        Self { lane, size: self.size.max(size), ..self }
    }

    /// Whether it has every kind of turn before `other`, or is its equal.
    pub fn always_precedes(self, other: Self) -> bool {
        (self.lane, self.user) == (other.lane, other.user)
            && (self.size, self.accepted_us, self.position) <= (other.size, other.accepted_us, other.position)
            && self.accepted_us <= other.accepted_us
    }

    /// Among one user's queries in one lane, lower goes first.
    pub fn rank(self) -> (u8, i64) {
        (self.size, self.accepted_us)
    }
}

fn size_of(work_us: u64) -> u8 {
    let squared = u128::from(work_us).pow(2) / u128::from(SMALLEST_WORK_US).pow(2);
    squared.checked_ilog2().map_or(0, |steps| steps as u8 + 1)
}
