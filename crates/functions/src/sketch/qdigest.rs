//! The q-digest of Shrivastava and others: weights on the nodes of a binary tree over the 64-bit integers.
//!
//! A node stands for an aligned range of 2^level keys. Light nodes give their weight to their parent, which bounds the
//! size. No inner node gets heavier than `accuracy * weight / height`, which bounds the error of a rank.
//!
//! The bytes are Trino's, with little-endian numbers:
//!
//! ```text
//! header  0: u8, accuracy: f64, decay: f64 = 0, start of decay: i64, least: i64, greatest: i64, nodes: u32
//! node    level << 2 | has_right << 1 | has_left: u8, weight: f64, any key of its range: u64
//! ```
//!
//! The nodes come in post-order. One that has a child stores its level less one, so that 64 fits six bits.

use std::ops::RangeInclusive;

use datafusion::common::Result;
use serde::{Deserialize, Serialize};

use super::bytes::{Stored, next};
use crate::error::invalid_value;

const FORMAT: u8 = 0;
const SIGN: u64 = 1 << 63;
/// How many nodes may wait for the first compression.
const BUFFER: usize = 1000;

/// A number of which there are digests. Its key is an unsigned integer that sorts as the number does.
pub trait Keyed: Copy {
    fn key(self) -> u64;

    fn from_key(key: u64) -> Self;
}

impl Keyed for i64 {
    fn key(self) -> u64 {
        self as u64 ^ SIGN
    }

    fn from_key(key: u64) -> Self {
        (key ^ SIGN) as Self
    }
}

/// The bits of negative floats sort backwards, so all but their sign are flipped. Every NaN is the greatest value.
macro_rules! keyed_float {
    ($float:ty, $bits:ty) => {
        impl Keyed for $float {
            fn key(self) -> u64 {
                let bits = if self.is_nan() { Self::NAN } else { self }.to_bits() as $bits;
                i64::from(if bits < 0 { bits ^ <$bits>::MAX } else { bits }).key()
            }

            fn from_key(key: u64) -> Self {
                let bits = i64::from_key(key) as $bits;
                Self::from_bits(if bits < 0 { bits ^ <$bits>::MAX } else { bits }.cast_unsigned())
            }
        }
    };
}

keyed_float!(f32, i32);
keyed_float!(f64, i64);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Node {
    /// The last key of its range.
    high: u64,
    level: u32,
    weight: f64,
}

impl Node {
    fn new(key: u64, level: u32, weight: f64) -> Self {
        Self { high: key | !u64::MAX.unbounded_shl(level), level, weight }
    }

    /// The lowest node, of at least that level, whose range holds both keys.
    fn spanning(a: u64, b: u64, level: u32) -> Self {
        Self::new(a, level.max(u64::BITS - (a ^ b).leading_zeros()), 0.)
    }

    fn low(&self) -> u64 {
        self.high & u64::MAX.unbounded_shl(self.level)
    }

    fn post_order(&self) -> (u64, u32) {
        (self.high, self.level)
    }

    /// The two halves of an inner node's range.
    fn halves(&self) -> [Self; 2] {
        [self.low(), self.high].map(|key| Self::new(key, self.level - 1, 0.))
    }

    fn covers(&self, other: &Self) -> bool {
        self.low() <= other.low() && other.high <= self.high
    }
}

/// A node, with the positions of its left and right child.
type Linked = (Node, [Option<usize>; 2]);

/// Appends the tree of `nodes`, in post-order as they are, with a node of no weight at each fork that has none. Gives
/// the position of its root.
fn link(nodes: &[Node], tree: &mut Vec<Linked>) -> Option<usize> {
    let (last, others) = nodes.split_last()?;
    let fork = Node::spanning(last.high, nodes[0].high, last.level);
    let (root, below) = if fork.level == last.level { (*last, others) } else { (fork, nodes) };
    let (left, right) = below.split_at(below.partition_point(|node| root.halves()[0].covers(node)));
    let children = [link(left, tree), link(right, tree)];
    tree.push((root, children));
    Some(tree.len() - 1)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QDigest {
    /// The largest error of a rank, as a share of the whole weight.
    accuracy: f64,
    least: u64,
    greatest: u64,
    /// Those that have a weight. The first `settled` are distinct and in post-order.
    nodes: Vec<Node>,
    settled: usize,
}

impl Default for QDigest {
    fn default() -> Self {
        Self { accuracy: 0., least: u64::MAX, greatest: 0, nodes: Vec::new(), settled: 0 }
    }
}

impl QDigest {
    pub const DEFAULT_ACCURACY: f64 = 0.01;

    pub fn insert(&mut self, key: u64, weight: f64, accuracy: f64) -> Result<()> {
        if weight <= 0. {
            return Err(invalid_value(format!("the weight of a value must be positive, not {weight}")));
        }
        if !(accuracy > 0. && accuracy < 1.) {
            return Err(invalid_value(format!("the accuracy of a digest must lie between 0 and 1, not {accuracy}")));
        }
        self.extend(&[Node::new(key, 0, weight)], key..=key, accuracy);
        Ok(())
    }

    /// Of two accuracies, the result has the coarser.
    pub fn absorb(&mut self, other: &Self) {
        self.extend(&other.nodes, other.least..=other.greatest, other.accuracy);
    }

    fn extend(&mut self, nodes: &[Node], keys: RangeInclusive<u64>, accuracy: f64) {
        (self.least, self.greatest) = (self.least.min(*keys.start()), self.greatest.max(*keys.end()));
        self.accuracy = self.accuracy.max(accuracy);
        self.nodes.extend_from_slice(nodes);
        if self.nodes.len() > 2 * self.settled + BUFFER {
            self.compress();
        }
    }

    fn compress(&mut self) {
        self.nodes.sort_by_key(Node::post_order);
        self.nodes.dedup_by(|next, last| {
            let is_same = next.post_order() == last.post_order();
            last.weight += if is_same { next.weight } else { 0. };
            is_same
        });
        let height = Node::spanning(self.least, self.greatest, 0).level + 1;
        let limit = (self.weight() * self.accuracy / f64::from(height)).floor();
        let mut tree = self.tree();
        for parent in 0..tree.len() {
            let children = tree[parent].1.into_iter().flatten();
            let family: f64 = children.clone().chain([parent]).map(|at| tree[at].0.weight).sum();
            if family < limit {
                children.for_each(|child| tree[child].0.weight = 0.);
                tree[parent].0.weight = family;
            }
        }
        self.nodes.clear();
        self.nodes.extend(tree.into_iter().map(|(node, _)| node).filter(|node| node.weight > 0.));
        self.settled = self.nodes.len();
    }

    fn tree(&self) -> Vec<Linked> {
        let mut tree = Vec::with_capacity(2 * self.nodes.len());
        link(&self.nodes, &mut tree);
        tree
    }

    fn weight(&self) -> f64 {
        self.nodes.iter().map(|node| node.weight).sum()
    }

    pub fn heap_bytes(&self) -> usize {
        self.nodes.capacity() * size_of::<Node>()
    }

    /// The value at each fraction of a digest that was read from bytes. It gives nothing if the digest is empty.
    pub fn values_at<T: Keyed>(&self, fractions: &[f64]) -> Vec<T> {
        let mut total = 0.;
        let ranks = Vec::from_iter(self.nodes.iter().map(|node| {
            total += node.weight;
            total
        }));
        let value_at = |fraction: &f64| {
            let node = self.nodes.get(ranks.partition_point(|rank| *rank <= fraction * total));
            T::from_key(node.map_or(self.greatest, |node| node.high.min(self.greatest)))
        };
        fractions.iter().filter(|_| total > 0.).map(value_at).collect()
    }

    /// The share of the weight below the value, in a digest that was read from bytes. As in Trino, it is `None` outside
    /// the range from the first leaf to the last.
    pub fn fraction_below(&self, value: impl Keyed) -> Option<f64> {
        let first = self.nodes.first()?;
        let last = self.nodes.iter().min_by_key(|node| (std::cmp::Reverse(node.low()), node.level))?;
        let key = value.key();
        let below = self.nodes.iter().take_while(|node| node.high < key).fold(0., |sum, node| sum + node.weight);
        (first.low().max(self.least)..=last.high.min(self.greatest)).contains(&key).then(|| below / self.weight())
    }
}

impl Stored for QDigest {
    fn write(&self, bytes: &mut Vec<u8>) {
        let mut digest = self.clone();
        digest.compress();
        let tree = digest.tree();
        bytes.push(FORMAT);
        bytes.extend([self.accuracy, 0.].into_iter().flat_map(f64::to_le_bytes));
        let (least, greatest) = (i64::from_key(self.least), i64::from_key(self.greatest));
        bytes.extend([0, least, greatest].into_iter().flat_map(i64::to_le_bytes));
        bytes.extend((tree.len() as u32).to_le_bytes());
        for (node, [left, right]) in tree {
            let children = u8::from(right.is_some()) << 1 | u8::from(left.is_some());
            bytes.push((node.level as u8 - u8::from(children != 0)).min(63) << 2 | children);
            bytes.extend(node.weight.to_le_bytes());
            bytes.extend(node.high.min(self.greatest).to_le_bytes());
        }
    }

    fn parse(bytes: &mut &[u8]) -> Option<Self> {
        next(bytes, u8::from_le_bytes).filter(|format| *format == FORMAT)?;
        let accuracy = next(bytes, f64::from_le_bytes).filter(|accuracy| (0. ..=1.).contains(accuracy))?;
        // SQL cannot make a digest whose weights decay.
        next(bytes, u128::from_le_bytes).filter(|decay_and_its_start| *decay_and_its_start == 0)?;
        let (least, greatest) = (next(bytes, i64::from_le_bytes)?.key(), next(bytes, i64::from_le_bytes)?.key());
        let whole = Node::spanning(least, greatest, 0);
        // `roots` holds the subtrees whose parent is yet to come.
        let (mut nodes, mut roots) = (Vec::new(), Vec::new());
        for _ in 0..next(bytes, u32::from_le_bytes)? {
            let shape = next(bytes, u8::from_le_bytes)?;
            let weight = next(bytes, f64::from_le_bytes).filter(|weight| *weight >= 0.)?;
            let key = next(bytes, u64::from_le_bytes).filter(|key| (least..=greatest).contains(key))?;
            let node = Node::new(key, u32::from(shape >> 2) + u32::from(shape & 3 != 0), weight);
            for side in [1, 0].into_iter().filter(|side| shape >> side & 1 == 1) {
                roots.pop().filter(|child| node.halves()[side].covers(child))?;
            }
            roots.push(node);
            nodes.extend((weight > 0.).then_some(node));
        }
        let is_one_tree = roots.len() <= 1 && roots.iter().all(|root| whole.covers(root));
        let digest = Self { accuracy, least, greatest, settled: nodes.len(), nodes };
        (is_one_tree && digest.weight().is_finite()).then_some(digest)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn stored(values: &[f64], accuracy: f64) -> Vec<u8> {
        let mut digest = QDigest::default();
        values.iter().for_each(|value| digest.insert(value.key(), 1., accuracy).unwrap());
        digest.to_bytes()
    }

    #[test]
    fn merged_digests_keep_their_accuracy_and_stay_small() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let values = Vec::from_iter((0..100_000).map(|_| random.random_range(-1f64..3.).powi(9)));
        let mut sorted = values.clone();
        sorted.sort_by(f64::total_cmp);
        for (values, accuracy) in [(&values, 0.05), (&sorted, 0.05), (&values, 0.2)] {
            let mut merged = QDigest::default();
            for part in values.chunks(30_000) {
                merged.absorb(&QDigest::from_bytes(&stored(part, accuracy)).unwrap());
            }
            let merged = QDigest::from_bytes(&merged.to_bytes()).unwrap();
            assert_eq!(merged.weight(), 1e5);
            assert!(merged.nodes.len() as f64 <= 4. * 65. / accuracy, "{}", merged.nodes.len());
            for fraction in (0..=100).map(|percent| f64::from(percent) / 100.) {
                let value: f64 = merged.values_at(&[fraction])[0];
                let rank = sorted.partition_point(|it| *it < value) as f64 / 1e5;
                assert!((rank - fraction).abs() <= accuracy, "{rank} for {fraction}");
            }
        }
    }

    #[test]
    fn damaged_bytes_are_refused_or_give_a_sound_digest() {
        let bytes = stored(&[-7., 0., 1., 1.5, 2., f64::NAN], 0.01);
        for length in 0..bytes.len() {
            assert!(QDigest::from_bytes(&bytes[..length]).is_err());
        }
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            if let Ok(digest) = QDigest::from_bytes(&damaged) {
                let again = QDigest::from_bytes(&digest.to_bytes()).unwrap();
                assert!(again.values_at::<i64>(&[0., 0.5, 1.]).is_sorted());
            }
        }
    }
}
