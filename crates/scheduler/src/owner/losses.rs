//! How often workers are being taken, which sets the price of saving an output.
//!
//! The last minutes and the last hour are each averaged, and the worse of the two counts. So a wave is believed at once,
//! and calm only slowly.

use std::time::Duration;

use holdfast_protocol::Risk;

use crate::Time;
use crate::policy::UNKNOWN_RISK;

const RECENT: Duration = Duration::from_secs(120);
const LONG_RUN: Duration = Duration::from_secs(3600);
/// Added to the recent worker-seconds, so that one event on a small new fleet is not taken for a catastrophe.
const RECENT_BALLAST_S: f64 = 600.0;
/// However calm it has been, a worker is never counted on for more than about a day.
const LONGEST_LIFE_S: f64 = 100_000.0;
/// A notice that is longer than expected raises the expectation by this part of the difference. A shorter one sets it.
const NOTICE_RECOVERY_PARTS: u32 = 4;

/// A sum that forgets.
#[derive(Clone, Copy, Debug, Default)]
struct Fading {
    recent: f64,
    long_run: f64,
}

impl Fading {
    fn add(&mut self, amount: f64) {
        (self.recent, self.long_run) = (self.recent + amount, self.long_run + amount);
    }

    fn fade(&mut self, passed: Duration) {
        self.recent /= 1.0 + passed.div_duration_f64(RECENT);
        self.long_run /= 1.0 + passed.div_duration_f64(LONG_RUN);
    }
}

#[derive(Debug)]
pub(super) struct Losses {
    updated: Time,
    worker_seconds: Fading,
    losses: Fading,
    notices: Fading,
    notice_ms: u32,
}

impl Losses {
    pub fn new(now: Time) -> Self {
        let (worker_seconds, losses, notices) = Default::default();
        Self { updated: now, worker_seconds, losses, notices, notice_ms: UNKNOWN_RISK.notice_ms }
    }

    pub fn advance(&mut self, now: Time, workers: usize) {
        let passed = now - std::mem::replace(&mut self.updated, now);
        [&mut self.worker_seconds, &mut self.losses, &mut self.notices].into_iter().for_each(|sum| sum.fade(passed));
        self.worker_seconds.add(workers as f64 * passed.as_secs_f64());
    }

    /// A worker went without a goodbye, whether or not it had a notice.
    pub fn note_loss(&mut self) {
        self.losses.add(1.0);
    }

    pub fn note_notice(&mut self, remaining_ms: u64) {
        self.notices.add(1.0);
        let seen = u32::try_from(remaining_ms).unwrap_or(u32::MAX);
        self.notice_ms = seen.min(self.notice_ms + seen.saturating_sub(self.notice_ms) / NOTICE_RECOVERY_PARTS);
    }

    /// The share of its workers that a pool loses in that time, with a notice or without, as things have been for an hour.
    pub fn usual_share(&self, time: Duration) -> f64 {
        let events = self.losses.long_run + self.notices.long_run;
        events * time.as_secs_f64() / (self.worker_seconds.long_run + f64::from(UNKNOWN_RISK.loss_every_s))
    }

    /// The mean time until a worker goes, with a notice or without.
    pub fn worker_life(&self) -> Duration {
        let Risk { loss_every_s, notice_every_s, .. } = self.risk();
        Duration::from_secs_f64(1.0 / (1.0 / f64::from(loss_every_s.max(1)) + 1.0 / f64::from(notice_every_s.max(1))))
    }

    pub fn risk(&self) -> Risk {
        // What is assumed beforehand counts as one event in its own mean time.
        let every = |events: Fading, assumed_s: u32| {
            let long_run = (self.worker_seconds.long_run + f64::from(assumed_s)) / (events.long_run + 1.0);
            let recent = (self.worker_seconds.recent + RECENT_BALLAST_S) / events.recent;
            long_run.min(recent).min(LONGEST_LIFE_S) as u32
        };
        Risk {
            loss_every_s: every(self.losses, UNKNOWN_RISK.loss_every_s),
            notice_every_s: every(self.notices, UNKNOWN_RISK.notice_every_s),
            notice_ms: self.notice_ms,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(losses: &mut Losses, seconds: u64, loss_every: Option<u64>) -> u32 {
        for second in 1..=seconds {
            losses.advance(losses.updated + Duration::from_secs(1), 100);
            if loss_every.is_some_and(|every| second % every == 0) {
                losses.note_loss();
            }
        }
        losses.risk().loss_every_s
    }

    #[test]
    fn a_wave_is_believed_at_once_and_calm_only_slowly() {
        let mut losses = Losses::new(Time::default());
        assert_eq!(losses.risk(), UNKNOWN_RISK);
        assert_eq!(run(&mut losses, 3600, None), 100_000);
        assert!(run(&mut losses, 30, Some(3)) < 1500);
        assert!((280..320).contains(&run(&mut losses, 600, Some(3))));
        assert!(run(&mut losses, 600, None) < 5000);
    }
}
