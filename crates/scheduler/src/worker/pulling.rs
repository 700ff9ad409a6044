//! Late binding: a coordinator leaves probes, and the worker asks for a task only when it has a free slot.

use std::collections::VecDeque;

use holdfast_protocol::{Class, NodeId, ToCoordinator};

use super::Worker;

#[derive(Debug, Default)]
pub(super) struct Pulls {
    pub probes: VecDeque<NodeId>,
    /// Each holds a slot until it is answered.
    pub asked: Vec<NodeId>,
}

impl Pulls {
    pub fn answered(&mut self, coordinator: NodeId) {
        if let Some(place) = self.asked.iter().position(|&asked| asked == coordinator) {
            self.asked.remove(place);
        }
    }
}

impl Worker {
    pub(super) fn pull(&mut self) {
        for class in [Class::Dashboard, Class::Adhoc] {
            while self.slots.taken(class) + self.pulls[class as usize].asked.len() < self.info.slots as usize
                && let Some(coordinator) = self.pulls[class as usize].probes.pop_front()
            {
                self.pulls[class as usize].asked.push(coordinator);
                self.send(coordinator, ToCoordinator::Pull(class));
            }
        }
    }
}
