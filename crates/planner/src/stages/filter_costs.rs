//! Whether a runtime filter pays, and in which form it should reach the workers.
//!
//! Every worker fetches all of a filter, while a shuffled row is sent only once. So a filter's cost grows with the fleet, and
//! one that pays on 64 workers may not on 2,500. Costs are counted in bytes sent between workers. The constants come from
//! journal/large-runtime-filters.md.

use holdfast_protocol::Optimization;
use serde::{Deserialize, Serialize};

use super::Sizing;
use super::exchange::Size;
use super::sizing::SLOTS_THAT_COUNT;

/// A worker sorts up to this many keys, and can then prune by the gaps between them.
const SORTED_KEYS: u64 = 1 << 16;
/// A filter that is guessed to pass this share of rows, or more, is only tried if it is small.
const MOST_SELECTIVITY: f64 = 0.6;
/// The bits that a Bloom filter may have for each key, with the rate of false positives that they give.
const FALSE_POSITIVES: [(u64, f64); 6] = [(4, 0.175), (6, 0.069), (8, 0.033), (10, 0.019), (12, 0.012), (16, 0.0053)];
/// A larger filter does not stay in a core's cache.
const CACHED_BYTES: u64 = 1 << 20;
/// The bytes that could be sent for the cost of testing a row, against a filter that is in the cache and one that is not.
const PROBE_BYTES: [f64; 2] = [0.1, 0.3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Form {
    /// Each worker fetches the rows of the join's side, and builds a set of their keys.
    Rows,
    /// The same, after a stage has cut the rows down to their keys.
    Keys,
    /// A stage builds a Bloom filter in parts, and each worker fetches its bits.
    Bloom { words: u32 },
}

/// What is known of a filter that could be made.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    /// The real size of the side that has the keys.
    pub side: Size,
    pub is_replicable: bool,
    /// The bytes of one key, unless that varies.
    pub key_bytes: Option<u64>,
    /// A guess at the number of distinct keys.
    pub distinct: u64,
    /// A guess at the rows that the filtered scans make.
    pub scanned: Size,
    /// A guess at the share of those that other filters leave.
    pub share_left: f64,
    /// A guess at the share of rows that have one of the keys.
    pub selectivity: f64,
    /// Whether the side is known to have every key, as a whole table has.
    pub has_all_keys: bool,
}

impl Sizing {
    /// `None` if the filter would cost more than it saves.
    pub(super) fn filter_form(self, filter: Candidate) -> Option<Form> {
        self.built_by_each_worker(filter)
            .or_else(|| self.built_in_parts(filter).filter(|_| Optimization::RuntimeBloomFilter.is_enabled()))
    }

    /// Each worker builds its own set from this many keys in about the time that one more stage takes: a million by default.
    fn few_keys(self) -> u64 {
        SORTED_KEYS.max(self.broadcast_bytes / 64)
    }

    /// A set that is built from the keys themselves is often exact, and prunes more. One from a small side is always tried,
    /// because its tasks can count the keys and so know better.
    fn built_by_each_worker(self, filter: Candidate) -> Option<Form> {
        /// How many keys can be fetched and put in a set for the cost of shuffling and joining one row.
        const KEYS_PER_ROW: f64 = 6.0;
        /// A set that costs no more than this share of the rows that it could save counts as small.
        const SLIGHT_SHARE: f64 = 0.02;
        let Candidate { side, scanned, selectivity, .. } = filter;
        // A side that is broadcast is fetched whole anyway.
        let is_light = side.bytes <= self.broadcast_bytes / if filter.is_replicable { 1 } else { 4 };
        let (form, bytes) = match filter.key_bytes.map(|bytes| side.rows.saturating_mul(bytes)) {
            _ if is_light => (Form::Rows, side.bytes),
            _ if side.rows > self.few_keys() => return None,
            Some(bytes) if bytes <= side.bytes / 3 * 2 && Optimization::RuntimeFilterKeys.is_enabled() => {
                (Form::Keys, bytes)
            }
            _ => (Form::Rows, side.bytes),
        };
        let build = side.rows as f64 * self.slots().min(SLOTS_THAT_COUNT as f64) / KEYS_PER_ROW;
        let pays = selectivity < MOST_SELECTIVITY
            && build <= (1.0 - selectivity) * scanned.rows as f64
            && self.is_lighter_to_broadcast(bytes, scanned.bytes);
        let is_slight =
            is_light && filter.is_replicable && !filter.has_all_keys && build <= SLIGHT_SHARE * scanned.rows as f64;
        let is_tried = is_slight || (self.is_small(bytes) && side.rows < scanned.rows);
        (bytes <= self.filter_bytes && (pays || is_tried)).then_some(form)
    }

    /// Chooses the size that saves most. More bits for each key let fewer rows through, but every worker fetches them.
    fn built_in_parts(self, filter: Candidate) -> Option<Form> {
        let Candidate { side, scanned, selectivity, share_left, .. } = filter;
        // The number of distinct keys may be guessed far too low, so a filter that is cheap anyway has room for every row.
        let least_bytes = side.rows.saturating_mul(2).min(self.few_keys()).min(self.filter_bytes / 8 * 8).max(8);
        let gain = |(bits, false_positives): (u64, f64)| {
            let words = (filter.distinct.min(side.rows).saturating_mul(bits) / 8).max(least_bytes).div_ceil(8);
            let saved = sent_bytes(scanned) * (1.0 - selectivity) * (1.0 - false_positives);
            let probes = scanned.rows as f64 * PROBE_BYTES[usize::from(words * 8 > CACHED_BYTES)];
            // Every worker also waits for the stage that builds it.
            let fetched = (words * 8 + self.small_bytes()) as f64 * self.workers as f64;
            let words = u32::try_from(words).ok().filter(|_| words * 8 <= self.filter_bytes)?;
            Some((words, (saved - probes) * share_left - fetched - sent_bytes(side)))
        };
        let (words, gain) = FALSE_POSITIVES.into_iter().filter_map(gain).max_by(|a, b| a.1.total_cmp(&b.1))?;
        (selectivity < MOST_SELECTIVITY && gain > 0.0).then_some(Form::Bloom { words })
    }
}

/// About what a shuffle sends of these rows. It packs most columns to a sixth, but a join's key packs less well.
fn sent_bytes(rows: Size) -> f64 {
    rows.rows as f64 * 3.0 + rows.bytes as f64 / 6.0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Fleet, PlannerSettings};

    /// Millions of rows, and the bytes of one.
    type Rows = (u64, u64);

    /// The megabytes of the Bloom filter, for a key of so many millions of values.
    fn megabytes(workers: u32, side: Rows, distinct: u64, scanned: Rows, values: u64) -> Option<u64> {
        let fleet = Fleet { workers, slots: 4 * workers, slot_memory_bytes: 14 << 28, ..Fleet::default() };
        let size = |(millions, width): Rows| Size { rows: millions * 1_000_000, bytes: millions * 1_000_000 * width };
        let form = Sizing::new(&PlannerSettings::default(), fleet).filter_form(Candidate {
            side: size(side),
            is_replicable: true,
            key_bytes: Some(8),
            distinct: distinct * 1_000_000,
            scanned: size(scanned),
            share_left: 1.0,
            selectivity: distinct as f64 / values as f64,
            has_all_keys: false,
        })?;
        let Form::Bloom { words } = form else { panic!("{form:?}") };
        Some(u64::from(words) * 8 / 1_000_000)
    }

    /// The sizes that were measured at TPC-H SF1000, with the filter's megabytes on 64 workers and on 2,500.
    #[test]
    fn a_large_filter_is_made_where_it_saves_more_than_the_fleet_fetches() {
        let joins = [
            ("q03 orders", (30, 8), 30, (729, 24), 150, [Some(15), None]),
            ("q03 lineitem", (146, 16), 146, (3234, 40), 1500, [Some(109), None]),
            ("q04", (57, 27), 57, (3793, 8), 1500, [Some(42), None]),
            ("q05 orders", (30, 32), 30, (228, 16), 150, [None, None]),
            ("q05 lineitem", (46, 32), 46, (6000, 48), 1500, [Some(57), None]),
            ("q09", (44, 32), 11, (6000, 72), 200, [Some(22), Some(8)]),
            ("q10", (57, 16), 57, (1481, 40), 1500, [Some(42), None]),
            ("q12", (31, 24), 31, (1500, 27), 1500, [Some(23), None]),
            ("q13, which drops nothing", (150, 8), 150, (1484, 16), 150, [None, None]),
            ("q21 orders", (152, 50), 152, (731, 8), 1500, [None, None]),
            ("q21 lineitem", (73, 50), 73, (6000, 16), 1500, [Some(54), None]),
        ];
        for (name, side, distinct, scanned, values, expected) in joins {
            assert_eq!(
                [64, 2500].map(|workers| megabytes(workers, side, distinct, scanned, values)),
                expected,
                "{name}"
            );
        }
    }

    #[test]
    fn a_filter_gets_fewer_bits_for_each_key_before_it_is_too_large_for_a_worker() {
        let of_keys = |keys| megabytes(16, (keys, 8), keys, (600_000, 40), 150_000);
        assert_eq!([200, 400, 900, 1000].map(of_keys), [Some(400), Some(400), Some(450), None]);
    }
}
