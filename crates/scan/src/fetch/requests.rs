//! Which requests bring some ranges of a file, and where their bytes go.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use itertools::Itertools;

/// From a bucket, reading this many unwanted bytes costs less than another request.
pub const GAP_BYTES: u64 = 256 << 10;
/// One connection is slower than several, and a request is the unit in which priorities are served.
pub const REQUEST_BYTES: u64 = 8 << 20;
/// Stores keep objects in blocks of some multiple of this, and read a block twice if two requests each want part of it.
const ALIGNMENT_BYTES: u64 = 1 << 20;

/// Some or all of one wanted range. Its buffer is part of that range's, so that nothing is copied twice.
struct Part {
    wanted: usize,
    range: Range<u64>,
    buffer: BytesMut,
}

pub struct Request {
    /// At least one, in order.
    parts: Vec<Part>,
    arrived: u64,
}

impl Request {
    /// `wanted` are in order, and neither overlap nor are empty.
    pub fn for_ranges(wanted: &[Range<u64>]) -> Vec<Self> {
        let mut requests = Vec::new();
        let is_near = |(a, b): (&Range<u64>, &Range<u64>)| b.start - a.end <= GAP_BYTES;
        let mut numbers = 0..;
        for run in wanted.chunk_by(|a, b| is_near((a, b))) {
            // Requests of about equal length end together.
            let start = run[0].start / ALIGNMENT_BYTES * ALIGNMENT_BYTES;
            let (length, span) = (run[run.len() - 1].end - run[0].start, run[run.len() - 1].end - start);
            let each = span.div_ceil(length.div_ceil(REQUEST_BYTES)).next_multiple_of(ALIGNMENT_BYTES);
            let parts = run.iter().zip(&mut numbers).flat_map(|(range, wanted)| {
                let (mut at, mut buffer) = (range.start, BytesMut::with_capacity((range.end - range.start) as usize));
                std::iter::from_fn(move || {
                    let end = range.end.min(start + ((at - start) / each + 1) * each);
                    let (range, rest) = (at..end, buffer.split_off((end - at) as usize));
                    at = end;
                    (!range.is_empty()).then(|| Part { wanted, range, buffer: std::mem::replace(&mut buffer, rest) })
                })
            });
            let by_request = parts.chunk_by(|part| (part.range.start - start) / each);
            requests.extend(by_request.into_iter().map(|(_, parts)| Self { parts: parts.collect(), arrived: 0 }));
        }
        requests
    }

    pub fn range(&self) -> Range<u64> {
        self.parts[0].range.start..self.parts[self.parts.len() - 1].range.end
    }

    /// The next bytes of the response. Those in the gaps are dropped.
    pub fn take(&mut self, bytes: &[u8]) {
        let start = self.range().start + self.arrived;
        self.arrived += bytes.len() as u64;
        let (first, end) = (self.parts.partition_point(|part| part.range.end <= start), start + bytes.len() as u64);
        for part in self.parts[first..].iter_mut().take_while(|part| part.range.start < end) {
            let (from, to) = (part.range.start.max(start) - start, part.range.end.min(end) - start);
            part.buffer.extend_from_slice(&bytes[from as usize..to as usize]);
        }
    }

    /// The wanted ranges, once all the requests for them have been answered.
    pub fn assemble(requests: Vec<Self>) -> Vec<Bytes> {
        let join = |mut whole: Part, next: Part| match whole.wanted == next.wanted {
            true => {
                whole.buffer.unsplit(next.buffer);
                Ok(whole)
            }
            false => Err((whole, next)),
        };
        requests.into_iter().flat_map(|request| request.parts).coalesce(join).map(|it| it.buffer.freeze()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn near_ranges_share_a_request_a_huge_one_takes_several_and_each_gets_its_own_bytes() {
        const MIB: u64 = 1 << 20;
        let file: Vec<u8> = (0..40 * MIB).map(|at| (at ^ at >> 8 ^ at >> 16) as u8).collect();
        let wanted = [4..10, 10..20, 1000..MIB, 3 * MIB..4 * MIB, 4 * MIB + 9..24 * MIB, 39 * MIB..39 * MIB + 1];
        let mut requests = Request::for_ranges(&wanted);
        let asked: Vec<_> = requests.iter().map(Request::range).collect();
        assert_eq!(asked, [4..MIB, 3 * MIB..10 * MIB, 10 * MIB..17 * MIB, 17 * MIB..24 * MIB, wanted[5].clone()]);

        let slice = |range: &Range<u64>| &file[range.start as usize..range.end as usize];
        for (request, range) in requests.iter_mut().zip(&asked) {
            slice(range).chunks(7777).for_each(|bytes| request.take(bytes));
        }
        assert!(Request::assemble(requests).iter().eq(wanted.iter().map(slice)));
    }
}
