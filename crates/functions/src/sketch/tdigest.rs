//! Dunning's t-digest, whose clusters are small near the ends, where ranks matter most.

use datafusion::common::Result;
use holdfast_interrupt::processor::prefetch;
use serde::{Deserialize, Serialize};

use super::Keyed;
use super::bytes::{Stored, next, next_many};
use crate::error::invalid_value;

const FORMAT: u8 = 0;
/// No cluster holds more than one part in so many of the weight, and up to twice as many values are kept exactly.
const COMPRESSION: f64 = 100.;
/// How many values may wait to be clustered.
const BUFFER: usize = 1000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Cluster {
    mean: f64,
    weight: f64,
    /// Whether all its values are the same.
    is_point: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TDigest {
    clusters: Vec<Cluster>,
    /// How many there were after the last compression.
    settled: usize,
    /// The keys of the values of weight one that have come since. Such plain numbers are sorted far faster than clusters.
    singles: Vec<u64>,
}

impl TDigest {
    #[inline]
    pub fn insert(&mut self, value: f64, weight: f64) -> Result<()> {
        if !value.is_finite() || !weight.is_finite() || weight < 1. {
            return Err(invalid_value("a percentile needs finite values, and weights of at least 1"));
        }
        match weight {
            1. => self.singles.push(value.key()),
            _ => self.clusters.push(Cluster { mean: value, weight, is_point: true }),
        }
        self.compress_if_full();
        Ok(())
    }

    /// Prefetches what an insert will touch.
    #[inline]
    pub fn prefetch(&self) {
        prefetch(&self.singles, self.singles.len() + 1);
    }

    pub fn absorb(&mut self, other: &Self) {
        self.clusters.extend_from_slice(&other.clusters);
        self.singles.extend_from_slice(&other.singles);
        self.compress_if_full();
    }

    #[inline]
    fn compress_if_full(&mut self) {
        if self.clusters.len() + self.singles.len() > self.settled + BUFFER {
            self.compress();
        }
    }

    /// Makes a cluster of each single value, and puts all in order.
    fn sort(&mut self) {
        self.singles.sort_unstable();
        let point = |key| Cluster { mean: f64::from_key(key), weight: 1., is_point: true };
        self.clusters.extend(self.singles.drain(..).map(point));
        // It finds the runs that are sorted already, and only merges them.
        self.clusters.sort_by(|a, b| a.mean.total_cmp(&b.mean));
    }

    fn compress(&mut self) {
        self.sort();
        let (total, mut before) = (self.weight(), 0.);
        self.clusters.dedup_by(|next, last| {
            let weight = last.weight + next.weight;
            let room = [before, before + weight].map(|rank| 4. * rank * (1. - rank / total) / COMPRESSION);
            let is_same = last.is_point && next.is_point && last.mean == next.mean;
            let joins = is_same || weight <= room[0].min(room[1]);
            if joins {
                let share = next.weight / weight;
                let mean = if is_same { last.mean } else { last.mean * (1. - share) + next.mean * share };
                *last = Cluster { mean, weight, is_point: is_same };
            } else {
                before += last.weight;
            }
            joins
        });
        self.clusters.shrink_to_fit();
        self.settled = self.clusters.len();
    }

    fn weight(&self) -> f64 {
        self.clusters().map(|(_, weight)| weight).sum()
    }

    /// The mean and the weight of each cluster.
    pub fn clusters(&self) -> impl Iterator<Item = (f64, f64)> {
        let singles = self.singles.iter().map(|key| (f64::from_key(*key), 1.));
        self.clusters.iter().map(|cluster| (cluster.mean, cluster.weight)).chain(singles)
    }

    pub fn heap_bytes(&self) -> usize {
        self.clusters.capacity() * size_of::<Cluster>() + self.singles.capacity() * size_of::<u64>()
    }

    /// The curve from ranks to values: level along a point, and straight from one cluster's middle to the next.
    fn curve(&self) -> Vec<(f64, f64)> {
        let mut sorted = self.clone();
        sorted.sort();
        let (mut curve, mut before) = (Vec::new(), 0.);
        for Cluster { mean, weight, is_point } in sorted.clusters {
            match is_point {
                true => curve.extend([(before, mean), (before + weight, mean)]),
                false => curve.push((before + weight / 2., mean)),
            }
            before += weight;
        }
        curve
    }

    /// Nothing if it has no values.
    pub fn values_at(&self, fractions: &[f64]) -> Vec<f64> {
        let (curve, total) = (self.curve(), self.weight());
        let value_at = |fraction: &f64| {
            let rank = fraction * total;
            let next = curve.partition_point(|(at, _)| *at <= rank);
            let (from, low) = *curve.get(next.saturating_sub(1))?;
            Some(match curve.get(next) {
                Some(&(to, high)) if next > 0 && high != low => {
                    let share = (rank - from) / (to - from);
                    low * (1. - share) + high * share
                }
                _ => low,
            })
        };
        fractions.iter().filter_map(value_at).collect()
    }
}

impl Stored for TDigest {
    fn write(&self, bytes: &mut Vec<u8>) {
        let mut digest = self.clone();
        digest.compress();
        // Only a cluster of weight one is known for a point when it is read. So a heavier point keeps one at each end.
        let split = |cluster: &Cluster| match *cluster {
            Cluster { mean, weight, is_point: true } if weight >= 3. => {
                vec![(mean, 1.), (mean, weight - 2.), (mean, 1.)]
            }
            Cluster { mean, weight: 2., is_point: true } => vec![(mean, 1.); 2],
            Cluster { mean, weight, .. } => vec![(mean, weight)],
        };
        let (means, weights): (Vec<f64>, Vec<f64>) = digest.clusters.iter().flat_map(split).unzip();
        let (least, most) = (means.first().unwrap_or(&f64::INFINITY), means.last().unwrap_or(&f64::NEG_INFINITY));
        bytes.push(FORMAT);
        bytes.extend([*least, *most, COMPRESSION, self.weight()].into_iter().flat_map(f64::to_le_bytes));
        bytes.extend((means.len() as u32).to_le_bytes());
        bytes.extend(means.iter().chain(&weights).flat_map(|number| number.to_le_bytes()));
    }

    fn parse(bytes: &mut &[u8]) -> Option<Self> {
        next(bytes, u8::from_le_bytes).filter(|format| *format == FORMAT)?;
        let count = next_many(bytes, 4, f64::from_le_bytes).and_then(|_| next(bytes, u32::from_le_bytes))? as usize;
        let (means, weights) =
            (next_many(bytes, count, f64::from_le_bytes)?, next_many(bytes, count, f64::from_le_bytes)?);
        let cluster = |(mean, weight): (f64, f64)| {
            (mean.is_finite() && weight.is_finite() && weight > 0.).then_some(Cluster {
                mean,
                weight,
                is_point: weight == 1.,
            })
        };
        let clusters = means.into_iter().zip(weights).map(cluster).collect::<Option<_>>()?;
        Some(Self { clusters, settled: count, singles: Vec::new() })
    }
}
