//! What is yet to happen, in the order in which it will.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use holdfast_scheduler::Time;

/// Events at the same time happen in the order in which they were added.
#[derive(Debug)]
pub struct Agenda<E> {
    /// The time, the order of adding, and the place in `events`. Events are large, so the heap moves only this.
    order: BinaryHeap<Reverse<(Time, u64, usize)>>,
    events: Vec<Option<E>>,
    vacant: Vec<usize>,
    added: u64,
}

impl<E> Agenda<E> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), events: Vec::new(), vacant: Vec::new(), added: 0 }
    }

    pub fn add(&mut self, at: Time, event: E) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[place] = Some(event);
        self.added += 1;
        self.order.push(Reverse((at, self.added, place)));
    }

    pub fn next_until(&mut self, limit: Time) -> Option<(Time, E)> {
        self.order.peek().filter(|Reverse((at, ..))| *at <= limit)?;
        let Reverse((at, _, place)) = self.order.pop()?;
        self.vacant.push(place);
        Some((at, self.events[place].take()?))
    }
}
