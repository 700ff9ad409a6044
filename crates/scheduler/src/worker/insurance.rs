//! What an output is worth saving for, and what saving it costs.
//!
//! Both are in microseconds of one slot. An upload costs the time that it takes at the rate which this worker has been
//! getting, so a store that is short of bandwidth gets fewer. A loss costs the work of making the output again, and
//! keeps the rest of the stage's workers waiting meanwhile.
//!
//! That holds while the link has room. If tasks are waiting for their bytes, an upload keeps all of the worker's slots
//! waiting, and with them every reader of its outputs. So the more they have waited lately, the dearer it is.
//! The same surcharge falls on the bytes that would have to be read to make the output again.
//!
//! An output is saved in either of two cases:
//! - It *pays*: the loss that is to be expected, at the rate that the fleet is seeing, is more than the upload.
//! - It is among the best bargains, and the *premium* covers it. That is a few percent of the work done, which is spent
//!   even on a calm fleet, since calm says little about the next minute.

use std::ops::Range;
use std::time::Duration;

use holdfast_protocol::{Risk, TaskMetrics};

use super::local_query::Held;
use crate::Time;
use crate::policy::UPLOAD_BYTES_PER_US;

const PREMIUM_PERCENT: u64 = 4;
/// The store charges as much for one write as a spot core costs in this time.
const REQUEST_US: f64 = 1.2e6;
/// Paid by the clock besides, so that what a waiting query holds is saved in the end.
const PREMIUM_BYTES_PER_US: u64 = 1;
/// An hour of short queries must not buy a long one a burst of uploads.
const MOST_CREDIT_BYTES: i64 = 256 << 20;
/// Nor must the uploads of one storm leave a worker without a premium for long after it.
const MOST_DEBT_BYTES: i64 = 1 << 30;
/// The premium is not spent on an output that costs as much to upload as to make, until it is this old.
const PREMIUM_HORIZON: Duration = Duration::from_secs(100);
/// But on any that is needed at this multiple of the least age, since its readers would wait for it.
const LATEST_PREMIUM: u32 = 15;
/// Waiting for the store's answer costs nothing, so each upload is credited with about what fits in that time.
const BYTES_PER_REQUEST: f64 = 4e6;
/// The rate is that of about so much time spent uploading.
const RATE_MEMORY_US: f64 = 10e6;
/// A store that is very slow must still get the best bargains.
const SLOWEST_BYTES_PER_US: f64 = 10.0;
/// One that is very fast still takes CPU time, and charges for each request.
const FASTEST_BYTES_PER_US: f64 = UPLOAD_BYTES_PER_US as f64;
/// A drain shares the store with others, and needs some of its notice for the tasks that it finishes.
const DRAIN_SHARE: f64 = 0.5;
/// How full the link is follows the tasks that finished within about this time,
const LINK_MEMORY_US: f64 = 5e6;
/// and this much of one that never waited, so that it reads as empty once none finishes.
const LINK_BALLAST_US: f64 = 2e6;
/// The share of their time that tasks wait for bytes when the link begins to be the limit, and when it surely is.
const WAITING: Range<f64> = 0.25..0.6;
const MOST_SURCHARGE: f64 = 16.0;
/// A price. A save has to be restored too, and meanwhile slows the link that every reader is waiting on.
const DEAR_TO_MAKE: f64 = 0.1;

#[derive(Debug)]
pub(super) struct Insurance {
    updated: Time,
    credit_bytes: i64,
    /// What has been uploaded lately, and for how long any upload was under way.
    uploaded_bytes: f64,
    uploading_us: f64,
    /// For how long the latest tasks ran, and how much of that they waited for bytes.
    running_us: f64,
    fetching_us: f64,
}

impl Insurance {
    pub fn new(now: Time) -> Self {
        let uploading_us = RATE_MEMORY_US / 10.0;
        let uploaded_bytes = uploading_us * UPLOAD_BYTES_PER_US as f64;
        Self { updated: now, credit_bytes: 0, uploaded_bytes, uploading_us, running_us: 0.0, fetching_us: 0.0 }
    }

    /// `uploading` says whether any upload has been under way since the last call.
    pub fn advance(&mut self, now: Time, uploading: bool) {
        let passed_us = (now - std::mem::replace(&mut self.updated, now)).as_micros() as u64;
        self.earn(passed_us.saturating_mul(PREMIUM_BYTES_PER_US));
        let kept = LINK_MEMORY_US / (LINK_MEMORY_US + passed_us as f64);
        (self.running_us, self.fetching_us) = (self.running_us * kept, self.fetching_us * kept);
        if uploading {
            let kept = RATE_MEMORY_US / (RATE_MEMORY_US + passed_us as f64);
            self.uploaded_bytes *= kept;
            self.uploading_us = (self.uploading_us + passed_us as f64) * kept;
        }
    }

    pub fn note_work(&mut self, held: &Held) {
        self.earn((held.work_us() as f64 * self.bytes_per_us()) as u64 / 100 * PREMIUM_PERCENT);
        let TaskMetrics { run_us, cpu_us, core_wait_us, blocked_us, paused_us, .. } = held.output.metrics;
        let running_us = run_us.saturating_sub(blocked_us + paused_us);
        self.running_us += running_us as f64;
        self.fetching_us += running_us.saturating_sub(cpu_us + core_wait_us) as f64;
    }

    pub fn note_uploaded(&mut self, bytes: u64) {
        self.uploaded_bytes += bytes as f64 + BYTES_PER_REQUEST;
    }

    /// Whether the premium covers `bytes` after `before_bytes`. The upload itself may be had on credit, but not what it
    /// costs others.
    pub fn covers(&self, before_bytes: u64, bytes: u64) -> bool {
        self.credit_bytes > ((before_bytes + bytes) as f64 * self.surcharge() - bytes as f64) as i64
    }

    /// What pays is charged too, so the premium adds nothing where much is being saved anyway.
    pub fn spend(&mut self, bytes: u64) {
        let cost = (bytes as f64 * self.surcharge()) as u64;
        self.credit_bytes = self.credit_bytes.saturating_sub_unsigned(cost).max(-MOST_DEBT_BYTES);
    }

    /// The mean time until an output is lost. A notice counts as far as a drain could not save all that is unsaved.
    pub fn life(&self, risk: Risk, unsaved_bytes: u64) -> Duration {
        let drained_bytes = f64::from(risk.notice_ms) * 1e3 * self.bytes_per_us() * DRAIN_SHARE;
        let left_behind = (1.0 - drained_bytes / unsaved_bytes.max(1) as f64).max(0.0);
        let per_s = 1.0 / f64::from(risk.loss_every_s.max(1)) + left_behind / f64::from(risk.notice_every_s.max(1));
        Duration::from_secs_f64(1.0 / per_s)
    }

    /// What uploads can be expected to carry in that time.
    pub fn bytes_within(&self, time: Duration) -> u64 {
        (time.as_micros() as f64 * (self.uploaded_bytes / self.uploading_us).max(SLOWEST_BYTES_PER_US)) as u64
    }

    /// Whether it is worth saving even though its readers must wait for others to be made again.
    pub fn is_dear_to_make(&self, held: &Held) -> bool {
        self.price(held, 1.0).min(self.price(held, self.surcharge())) <= DEAR_TO_MAKE
    }

    pub fn pays(&self, held: &Held, age: Duration, life: Duration) -> bool {
        held.exposure(age) >= life.mul_f64(self.price(held, self.surcharge()))
    }

    /// One that is only kept in case its readers' outputs are lost is a candidate too, but only if it is cheap.
    pub fn is_bargain(&self, held: &Held, age: Duration, needed: bool, least_age: Duration) -> bool {
        age >= PREMIUM_HORIZON.mul_f64(self.price(held, 1.0)) || (needed && age >= least_age * LATEST_PREMIUM)
    }

    /// The upload, as a part of making the output again.
    fn price(&self, held: &Held, surcharge: f64) -> f64 {
        let upload_us = held.upload_bytes() as f64 * surcharge / self.bytes_per_us();
        let crowding_us = held.remake_bytes() as f64 * (surcharge - 1.0) / self.bytes_per_us();
        upload_us / (held.remake_us() as f64 + crowding_us)
    }

    /// What an upload costs now, as a multiple of its cost on an idle link. Tasks that wait a little do so for latency,
    /// which an upload leaves as it is.
    fn surcharge(&self) -> f64 {
        let waiting = self.fetching_us / (self.running_us + LINK_BALLAST_US);
        1.0 + (MOST_SURCHARGE - 1.0) * ((waiting - WAITING.start) / (WAITING.end - WAITING.start)).clamp(0.0, 1.0)
    }

    fn bytes_per_us(&self) -> f64 {
        (self.uploaded_bytes / self.uploading_us).clamp(SLOWEST_BYTES_PER_US, FASTEST_BYTES_PER_US)
    }

    fn earn(&mut self, bytes: u64) {
        self.credit_bytes = self.credit_bytes.saturating_add_unsigned(bytes).min(MOST_CREDIT_BYTES);
    }
}

impl Held {
    /// Microseconds to make a mebibyte of it again.
    pub fn worth(&self) -> u64 {
        (self.remake_us() << 20) / self.upload_bytes().max(1)
    }

    /// The part of a request's price that saving it justifies, by the premium or else by the loss that is to be expected.
    pub fn worth_in_requests(&self, age: Duration, life: Duration) -> f64 {
        let chance = self.exposure(age).div_duration_f64(life).clamp(PREMIUM_PERCENT as f64 / 100.0, 1.0);
        self.work_us() as f64 * chance / REQUEST_US
    }

    /// An output is taken to be kept for as long again as it has been. Its loss would also hold up each other worker of
    /// its stage for one task, which is like being exposed for that much longer.
    fn exposure(&self, age: Duration) -> Duration {
        age + Duration::from_micros(self.work_us()).saturating_mul(self.breadth)
    }

    pub fn upload_bytes(&self) -> u64 {
        if self.output.pages.is_some() { 0 } else { self.output.stored_bytes }
    }

    /// Not the time that it ran: that grows on a congested fleet, which has least room for more uploads.
    fn work_us(&self) -> u64 {
        self.output.metrics.cpu_us + self.input_bytes() / UPLOAD_BYTES_PER_US
    }

    fn input_bytes(&self) -> u64 {
        self.output.metrics.scanned_bytes + self.output.metrics.fetched_bytes
    }

    /// It guesses that each stage upstream would cost as much once more.
    fn remake_us(&self) -> u64 {
        self.work_us().saturating_mul(u64::from(1 + self.depth)).clamp(1, 1 << 40)
    }

    fn remake_bytes(&self) -> u64 {
        self.input_bytes().saturating_mul(u64::from(1 + self.depth))
    }
}
