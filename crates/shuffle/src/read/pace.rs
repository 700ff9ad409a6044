//! How many requests a reader has under way to peers, and to the store.
//!
//! A few large replies fill a link, and more would only overrun it. But a read of a few bytes from every worker is
//! bound by round trips, and a few at a time would take the longer the larger the fleet is. So would a read of
//! thousands of small outputs whose holders have gone, each of which takes the store two slow round trips.

use crate::piece::Limits;

#[derive(Clone, Copy)]
pub(super) struct Window {
    few: usize,
    most: usize,
    /// Requests beyond the few may bring only this part of a piece, in case the small replies so far were no guide.
    share_of_piece: u64,
    /// Whether a few large replies are enough. If not, only memory limits them.
    fills_link: bool,
}

pub(super) const PEERS: Window = Window { few: 3, most: 16, share_of_piece: 8, fills_link: true };
/// For an attempt that is not its task's first. Its mergers have no copies, so each reply waits for the slowest of a group of
/// holders, and the stage's end probably waits for the reader.
pub(super) const COLD_MERGERS: Window = Window { few: 3, most: 19, share_of_piece: 8, fills_link: false };
/// It is slower to answer, and gives one output at a time.
pub(super) const STORE: Window = Window { few: 4, most: 64, share_of_piece: 32, fills_link: true };

pub(super) struct Pace {
    window: Window,
    limits: Limits,
    largest_reply_bytes: Option<u64>,
}

impl Pace {
    pub fn new(window: Window, limits: Limits) -> Self {
        Self { window, limits, largest_reply_bytes: None }
    }

    pub fn note_reply(&mut self, bytes: u64) {
        self.largest_reply_bytes = self.largest_reply_bytes.max(Some(bytes));
    }

    /// The limits of one more request, if there may be one.
    pub fn next(&self, under_way: usize) -> Option<Limits> {
        if under_way < self.window.few {
            return Some(self.limits);
        }
        let has_room = !self.window.fills_link
            || self.largest_reply_bytes?.saturating_mul(under_way as u64 + 1) <= self.limits.enough_bytes;
        let most_bytes = self.limits.most_bytes.div_ceil(self.window.share_of_piece);
        let limits = Limits { enough_bytes: self.limits.enough_bytes.min(most_bytes), most_bytes };
        (has_room && under_way < self.window.most).then_some(limits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_replies_allow_many_requests_in_bounded_memory_until_a_large_one_comes() {
        let mut pace = Pace::new(PEERS, Limits { enough_bytes: 2 << 20, most_bytes: 16 << 20 });
        let allowed = |pace: &Pace| (0..).map_while(|n| pace.next(n)).map(|it| it.most_bytes).collect::<Vec<_>>();
        assert_eq!(allowed(&pace).len(), PEERS.few);
        pace.note_reply(0);
        assert_eq!(allowed(&pace).len(), PEERS.most);
        assert!(allowed(&pace).iter().sum::<u64>() < 5 * (16 << 20));
        for (reply_bytes, requests) in [(256 << 10, 8), (2 << 20, PEERS.few), (100, PEERS.few)] {
            pace.note_reply(reply_bytes);
            assert_eq!(allowed(&pace).len(), requests);
        }
    }

    #[test]
    fn a_later_attempt_asks_many_mergers_from_the_start_in_bounded_memory() {
        let pace = Pace::new(COLD_MERGERS, Limits { enough_bytes: 2 << 20, most_bytes: 16 << 20 });
        let allowed: Vec<_> = (0..).map_while(|n| pace.next(n)).map(|it| it.most_bytes).collect();
        assert!(allowed.len() > 16 && allowed.iter().sum::<u64>() <= 5 * (16 << 20));
    }

    #[test]
    fn many_small_outputs_come_from_the_store_at_once() {
        let mut pace = Pace::new(STORE, Limits { enough_bytes: 2 << 20, most_bytes: 16 << 20 });
        pace.note_reply(10_000);
        let allowed: Vec<_> = (0..).map_while(|n| pace.next(n)).map(|it| it.most_bytes).collect();
        assert_eq!(allowed.len(), STORE.most);
        assert!(allowed.iter().sum::<u64>() < 6 * (16 << 20));
    }
}
