//! How many requests a reader has under way to peers.
//!
//! A few large replies fill a link, and more would only overrun it. But a read of a few bytes from every worker is
//! bound by round trips, and a few at a time would take the longer the larger the fleet is.

use crate::piece::Limits;

const FEW_REQUESTS: usize = 3;
const MOST_REQUESTS: usize = 16;
/// Requests beyond the few may bring only this part of a piece, in case the small replies so far were no guide.
const SHARE_OF_PIECE: u64 = 8;

pub(super) struct Pace {
    limits: Limits,
    largest_reply_bytes: Option<u64>,
}

impl Pace {
    pub fn new(limits: Limits) -> Self {
        Self { limits, largest_reply_bytes: None }
    }

    pub fn note_reply(&mut self, bytes: u64) {
        self.largest_reply_bytes = self.largest_reply_bytes.max(Some(bytes));
    }

    /// The limits of one more request, if there may be one.
    pub fn next(&self, under_way: usize) -> Option<Limits> {
        if under_way < FEW_REQUESTS {
            return Some(self.limits);
        }
        let has_room = self.largest_reply_bytes?.saturating_mul(under_way as u64 + 1) <= self.limits.enough_bytes;
        let most_bytes = self.limits.most_bytes.div_ceil(SHARE_OF_PIECE);
        let limits = Limits { enough_bytes: self.limits.enough_bytes.min(most_bytes), most_bytes };
        (has_room && under_way < MOST_REQUESTS).then_some(limits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_replies_allow_many_requests_in_bounded_memory_until_a_large_one_comes() {
        let mut pace = Pace::new(Limits { enough_bytes: 2 << 20, most_bytes: 16 << 20 });
        let allowed = |pace: &Pace| (0..).map_while(|n| pace.next(n)).map(|it| it.most_bytes).collect::<Vec<_>>();
        assert_eq!(allowed(&pace).len(), FEW_REQUESTS);
        pace.note_reply(0);
        assert_eq!(allowed(&pace).len(), MOST_REQUESTS);
        assert!(allowed(&pace).iter().sum::<u64>() < 5 * (16 << 20));
        for (reply_bytes, requests) in [(256 << 10, 8), (2 << 20, FEW_REQUESTS), (100, FEW_REQUESTS)] {
            pace.note_reply(reply_bytes);
            assert_eq!(allowed(&pace).len(), requests);
        }
    }
}
