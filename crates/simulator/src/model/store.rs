//! The object store: how long its requests take, and what they cost. What it holds is in `data::Execution`.

use std::ops::Range;
use std::time::Duration;

use holdfast_scheduler::Time;

use super::data::Execution;
use super::pipe::Pipe;
use crate::Settings;
use crate::random::{Random, mix};
use crate::world::QueryIndex;

const SCAN_REQUEST_BYTES: u64 = 8 << 20;
/// Makes the 99th percentile of the delay eight times its median.
const DELAY_SPREAD: f64 = 0.89;

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub scan_gets: u64,
    /// For saved outputs.
    pub gets: u64,
    pub puts: u64,
    pub got_bytes: u64,
    pub put_bytes: u64,
    /// While their queries ran.
    pub deleted_bytes: u64,
}

impl Usage {
    /// For all but the scans, at S3 Standard's list prices in us-east-1.
    pub fn recovery_dollars(&self) -> f64 {
        self.gets as f64 * 0.4e-6 + self.puts as f64 * 5e-6
    }

    pub fn scan_dollars(&self) -> f64 {
        self.scan_gets as f64 * 0.4e-6
    }
}

/// The request allowance of one range of keys.
#[derive(Debug)]
struct Partition {
    gets: Pipe,
    puts: Pipe,
}

/// Trouble with reads of saved outputs, which a probe does not meet.
#[derive(Clone, Copy, Debug)]
pub enum Strain {
    /// It serves so many requests a second, in order. One whose sender has given up takes no turn.
    Throttled { requests_per_s: f64 },
    /// A server is down. Requests for this share of the objects that were written before get no answer.
    PartlyDown { share: f64 },
}

/// Each request returns when it is done.
#[derive(Debug)]
pub struct Store {
    delay: Duration,
    bytes: Pipe,
    /// Those that have been used. A query's outputs are in the one of its number, modulo `most_partitions`.
    partitions: Vec<Partition>,
    most_partitions: usize,
    gets_and_puts_per_s: (f64, f64),
    pub down_until: Time,
    pub slow_until: Time,
    pub strain: Option<(Strain, Range<Time>)>,
    /// When a throttled store has served all that it has been asked for.
    queue_ends: Time,
    /// The chance that a probe gets no answer in time, and until when.
    pub erratic: (f64, Time),
    pub usage: Usage,
}

impl Store {
    pub fn new(settings: &Settings) -> Self {
        Self {
            delay: settings.store_delay,
            bytes: Pipe::new(settings.store_bytes_per_s),
            partitions: Vec::new(),
            most_partitions: settings.store_partitions.max(1),
            gets_and_puts_per_s: (settings.store_gets_per_s, settings.store_puts_per_s),
            down_until: Time::default(),
            slow_until: Time::default(),
            strain: None,
            queue_ends: Time::default(),
            erratic: (0.0, Time::default()),
            usage: Usage::default(),
        }
    }

    pub fn is_well_since(&self, since: Time) -> bool {
        self.down_until.max(self.slow_until) < since
    }

    pub fn is_strained(&self, now: Time) -> bool {
        self.strain.as_ref().is_some_and(|(_, span)| span.contains(&now))
    }

    /// Returns when the store gets to these requests for one output, unless that takes longer than `patience`.
    pub fn turn_of(&mut self, now: Time, output: &Execution, requests: u32, patience: Duration) -> Option<Time> {
        let Some((strain, span)) = self.strain.clone().filter(|_| self.is_strained(now)) else { return Some(now) };
        match strain {
            Strain::Throttled { requests_per_s } => {
                let served = self.queue_ends.max(now) + Duration::from_secs_f64(f64::from(requests) / requests_per_s);
                self.queue_ends = Some(served).filter(|&served| served - now <= patience)?;
                Some(served)
            }
            Strain::PartlyDown { share } => {
                let object = output.bundled.map_or(output.attempt.number.into(), |it| it.bundle);
                let is_down = (mix(object, 0) as f64) < share * u64::MAX as f64
                    && output.stored.is_some_and(|stored| stored <= span.start);
                Some(if is_down { span.end } else { now }).filter(|&served| served - now <= patience)
            }
        }
    }

    pub fn time_for(&self, now: Time, bytes: u64) -> Duration {
        self.bytes.time_for(now, bytes)
    }

    /// Tables are spread over many prefixes, so only their bytes are limited.
    pub fn scan(&mut self, now: Time, random: &mut Random, bytes: u64) -> Time {
        self.usage.scan_gets += 1 + bytes.div_ceil(SCAN_REQUEST_BYTES);
        self.bytes.pass(now, bytes) + self.delay(now, random)
    }

    /// For a step of a transfer. Its last is a `get` or a `put`.
    pub fn carry(&mut self, now: Time, bytes: u64) -> Time {
        self.bytes.pass(now, bytes)
    }

    /// The requests are made `at_once` at a time.
    pub fn get(&mut self, now: Time, random: &mut Random, query: QueryIndex, gets: Gets) -> Time {
        self.usage.gets += gets.requests;
        self.usage.got_bytes += gets.bytes;
        let mean_delay = self.delay.mul_f64((DELAY_SPREAD * DELAY_SPREAD / 2.0).exp());
        let in_turn = now + self.delay(now, random) + mean_delay * (gets.requests.div_ceil(gets.at_once) - 1) as u32;
        in_turn.max(self.partition(query).gets.pass(now, gets.requests)).max(self.bytes.pass(now, gets.bytes))
    }

    pub fn put(
        &mut self,
        now: Time,
        random: &mut Random,
        query: QueryIndex,
        Put { bytes, left, part_bytes }: Put,
    ) -> Time {
        // An upload in parts has to be opened and closed.
        let (requests, rounds) = if bytes > part_bytes { (bytes.div_ceil(part_bytes) + 2, 3) } else { (1, 1) };
        self.usage.puts += requests;
        self.usage.put_bytes += bytes;
        let through = self.partition(query).puts.pass(now, requests).max(self.bytes.pass(now, left));
        (0..rounds).fold(through, |at, _| at + self.delay(now, random))
    }

    fn partition(&mut self, query: QueryIndex) -> &mut Partition {
        let (index, (gets, puts)) = (query.0 % self.most_partitions, self.gets_and_puts_per_s);
        let count = self.partitions.len().max(index + 1);
        self.partitions.resize_with(count, || Partition { gets: Pipe::new(gets), puts: Pipe::new(puts) });
        &mut self.partitions[index]
    }

    pub fn delay(&self, now: Time, random: &mut Random) -> Duration {
        self.delay.mul_f64(random.factor(DELAY_SPREAD) * if now < self.slow_until { 50.0 } else { 1.0 })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Gets {
    pub requests: u64,
    pub bytes: u64,
    pub at_once: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Put {
    pub bytes: u64,
    /// Those that have yet to be carried.
    pub left: u64,
    pub part_bytes: u64,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::Stream;

    #[test]
    fn queries_in_one_partition_share_its_allowance() {
        for (store_partitions, seconds) in [(1, 40), (2, 20), (usize::MAX, 10)] {
            let settings = Settings { store_partitions, store_delay: Duration::ZERO, ..Settings::default() };
            let (mut store, mut random, start) =
                (Store::new(&settings), Random::new(0, Stream::Timing), Time::default());
            let gets = Gets { requests: 55_000, bytes: 0, at_once: 64 };
            let last = (0..4).map(|query| store.get(start, &mut random, QueryIndex(query), gets)).max().unwrap();
            assert_eq!((last - start).as_secs_f64().round() as u32, seconds);
        }
    }
}
