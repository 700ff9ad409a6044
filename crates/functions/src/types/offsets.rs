//! A region's offsets from UTC between 1970 and 2106, found without a search.

use jiff::Timestamp;
use jiff::tz::TimeZone;

/// The index has an entry for each 2^22 seconds, which are 48 days. Few such spans have a transition.
const SPAN_BITS: u32 = 22;
const SPANS: i64 = 1024;

pub struct Offsets {
    /// In order: the second at which a period ends, and its offset in seconds.
    periods: Vec<(i64, i32)>,
    /// For each span, the period in which it starts.
    index: Vec<u16>,
}

impl Offsets {
    pub fn new(rules: &TimeZone) -> Self {
        let (mut periods, mut offset) = (Vec::new(), rules.to_offset(Timestamp::UNIX_EPOCH));
        let transitions = rules.following(Timestamp::UNIX_EPOCH).map(|it| (it.timestamp().as_second(), it.offset()));
        for (second, next) in transitions.take_while(|(second, _)| *second < SPANS << SPAN_BITS) {
            periods.push((second, std::mem::replace(&mut offset, next).seconds()));
        }
        periods.push((i64::MAX, offset.seconds()));
        let index = (0..SPANS).map(|span| periods.partition_point(|(end, _)| *end <= span << SPAN_BITS) as u16);
        Self { index: index.collect(), periods }
    }

    /// The offset in seconds, so many seconds after 1970. `None` outside the years that are covered.
    #[inline]
    pub fn at(&self, second: i64) -> Option<i32> {
        let first = *self.index.get(usize::try_from(second >> SPAN_BITS).ok()?)?;
        // In a span with a transition, no branch could predict on which side of it an instant is.
        let first = usize::from(first) + usize::from(second >= self.periods[usize::from(first)].0);
        self.periods[first..].iter().find(|(end, _)| second < *end).map(|(_, offset)| *offset)
    }
}

#[cfg(test)]
mod tests {
    use jiff::tz::TimeZoneDatabase;

    use super::*;

    #[test]
    fn every_region_has_the_offsets_of_its_rules() {
        let database = TimeZoneDatabase::bundled();
        for name in database.available() {
            let rules = database.get(name.as_str()).unwrap();
            let (offsets, end) = (Offsets::new(&rules), SPANS << SPAN_BITS);
            let edges = offsets.periods.iter().rev().skip(1).flat_map(|(second, _)| [second - 1, *second]);
            for second in edges.chain((0..end).step_by(3_000_017)).chain([end - 1]) {
                let expected = rules.to_offset(Timestamp::from_second(second).unwrap()).seconds();
                assert_eq!(offsets.at(second), Some(expected), "{name} at {second}");
            }
            assert_eq!([offsets.at(-1), offsets.at(end)], [None; 2]);
        }
    }
}
