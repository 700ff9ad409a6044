//! The only source of chance.

use std::ops::Range;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Each concern draws from a stream of its own, so that a run with churn gets the same queries as one without.
#[derive(Clone, Copy, Debug)]
pub enum Stream {
    Timing,
    Queries,
    Faults,
    Statements,
}

#[derive(Debug)]
pub struct Random(ChaCha8Rng);

impl Random {
    pub fn new(seed: u64, stream: Stream) -> Self {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        generator.set_stream(stream as u64);
        Self(generator)
    }

    pub fn number(&mut self) -> u64 {
        self.0.random()
    }

    /// In `0.0..1.0`.
    pub fn fraction(&mut self) -> f64 {
        self.0.random()
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.fraction() < probability
    }

    pub fn within(&mut self, range: Range<u32>) -> u32 {
        self.0.random_range(range)
    }

    pub fn pick<T: Copy>(&mut self, items: &[T]) -> Option<T> {
        (!items.is_empty()).then(|| items[self.0.random_range(0..items.len())])
    }

    pub fn one_of<T: Copy, const N: usize>(&mut self, items: [T; N]) -> T {
        items[self.0.random_range(0..N)]
    }

    pub fn between(&mut self, range: Range<Duration>) -> Duration {
        range.start + (range.end - range.start).mul_f64(self.fraction())
    }

    /// Every order of magnitude in the range is as likely as any other.
    pub fn magnitude(&mut self, range: Range<f64>) -> f64 {
        range.start * (range.end / range.start).powf(self.fraction())
    }

    pub fn seconds(&mut self, range: Range<f64>) -> Duration {
        Duration::from_secs_f64(self.magnitude(range))
    }

    /// The wait for the next of many independent events.
    pub fn gap(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(-(1.0 - self.fraction()).ln())
    }

    /// A factor with a median of 1, whose logarithm has the standard deviation `spread`.
    pub fn factor(&mut self, spread: f64) -> f64 {
        factor_of(self.number(), spread)
    }
}

/// Like [`Random::factor`], from bits that are random already.
pub fn factor_of(bits: u64, spread: f64) -> f64 {
    let uniform = |half: u64| ((half & 0xffff_ffff) as f64 + 0.5) / 2f64.powi(32);
    let normal = (-2.0 * uniform(bits).ln()).sqrt() * (std::f64::consts::TAU * uniform(bits >> 32)).cos();
    (spread * normal).exp()
}

/// Scrambles two numbers into one.
pub fn mix(a: u64, b: u64) -> u64 {
    let fold = |x: u64, by: u64| {
        let product = u128::from(x) * u128::from(by);
        (product >> 64) as u64 ^ product as u64
    };
    fold(fold(a ^ 0x243f_6a88_85a3_08d3, 0x9e37_79b9_7f4a_7c15) ^ b, 0xd6e8_feb8_6659_fd93)
}
