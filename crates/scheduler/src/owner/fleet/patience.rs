//! Lengthens the silence that makes a worker suspect, while many silences prove to be false alarms.
//!
//! A coordinator that is short of CPU or of network hears everybody late. To suspect them all would start thousands of
//! rebuilds, whose messages would make it later still. Workers that have really gone never speak again, so a mass loss
//! is noticed as soon as a single one is.

use crate::Time;

/// A false alarm fades within about this many seconds.
const FADES_IN_S: f64 = 5.0;
/// False alarms are usual up to this share of the workers, or up to `USUAL_COUNT` if that is more.
const USUAL_SHARE: f64 = 0.02;
const USUAL_COUNT: f64 = 32.0;

#[derive(Debug, Default)]
pub struct Patience {
    false_alarms: f64,
    faded: Time,
}

impl Patience {
    /// A worker that had missed a heartbeat has been heard.
    pub fn note_false_alarm(&mut self) {
        self.false_alarms += 1.0;
    }

    /// Returns how many times as long as usual a worker may now be silent.
    pub fn factor(&mut self, now: Time, workers: usize) -> f64 {
        let passed = now - std::mem::replace(&mut self.faded, now);
        self.false_alarms *= FADES_IN_S / (FADES_IN_S + passed.as_secs_f64());
        (self.false_alarms / USUAL_COUNT.max(USUAL_SHARE * workers as f64)).max(1.0)
    }
}
