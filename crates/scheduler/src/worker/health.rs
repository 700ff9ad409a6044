//! The worker's part in its examinations. Each coordinator judges for itself, so all must hear of a cause for one.

use holdfast_protocol::{Examination, Findings, Measurements, NodeId, ToCoordinator};

use super::{Action, Worker};
use crate::Time;

impl Worker {
    /// Tells the coordinators, with the bytes that it has saved meanwhile. Call at most every `Measurements::EVERY`.
    pub fn handle_measured(&mut self, now: Time, mut measurements: Measurements) {
        self.set_time(now);
        let saved_bytes = self.saver.saved_bytes();
        measurements.sent_bytes += saved_bytes - std::mem::replace(&mut self.reported_saved_bytes, saved_bytes);
        for coordinator in self.coordinators().into_iter().filter(|_| measurements != Measurements::default()) {
            self.send(coordinator, ToCoordinator::Measured(measurements.clone()));
        }
    }

    /// A probe of its own has failed.
    pub fn handle_unwell(&mut self, now: Time) {
        self.set_time(now);
        self.coordinators()
            .into_iter()
            .for_each(|coordinator| self.send(coordinator, ToCoordinator::Unwell { slow: false, sample: None }));
    }

    pub fn handle_examined(&mut self, now: Time, coordinator: NodeId, findings: Findings) {
        self.set_time(now);
        self.send(coordinator, ToCoordinator::Examined(findings));
    }

    pub(super) fn examine(&mut self, coordinator: NodeId, examination: Examination) {
        for other in self.coordinators().into_iter().filter(|&other| examination.suspected && other != coordinator) {
            let sample = examination.failed_sample.and_then(|at| examination.samples.get(at as usize)).cloned();
            self.send(other, ToCoordinator::Unwell { slow: examination.speed, sample });
        }
        self.actions.push(Action::Examine { coordinator, examination });
    }
}
