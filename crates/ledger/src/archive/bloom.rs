//! A Bloom filter. Its bits are stored, so neither the hash nor the number of probes may ever change.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

/// One fresh id in 15,000 passes a filter, so that few pass any of several hundred.
const BITS_PER_KEY: usize = 20;
const PROBES: u64 = 14;
/// The probes of a key repeat themselves in a very small filter.
const LEAST_BYTES: usize = 509;

pub fn hash(key: &str) -> u128 {
    xxh3_128(key.as_bytes())
}

pub fn build(hashes: &[u128]) -> Bytes {
    let mut filter = vec![0; (hashes.len() * BITS_PER_KEY / 8).max(LEAST_BYTES)];
    for &hash in hashes {
        probes(hash, filter.len()).for_each(|(byte, bit)| filter[byte] |= bit);
    }
    filter.into()
}

pub fn may_contain(filter: &[u8], key: &str) -> bool {
    probes(hash(key), filter.len()).all(|(byte, bit)| filter.get(byte).is_none_or(|bits| bits & bit != 0))
}

/// Double hashing: each probe is the high bits of `start + number * step`.
fn probes(hash: u128, bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    let (start, step) = (hash as u64, (hash >> 64) as u64);
    (0..PROBES).map(move |number| {
        let bit = (u128::from(start.wrapping_add(number.wrapping_mul(step))) * (8 * bytes as u128)) >> 64;
        ((bit / 8) as usize, 1 << (bit % 8))
    })
}

#[test]
fn it_has_all_its_keys_and_hardly_any_other() {
    for count in [1, 200, 20_000] {
        let filter = build(&Vec::from_iter((0..count).map(|n| hash(&format!("old-{n}")))));
        assert!((0..count).all(|n| may_contain(&filter, &format!("old-{n}"))));
        assert!((0..100_000).filter(|n| may_contain(&filter, &format!("new-{n}"))).count() < 40);
    }
    assert_eq!(
        xxhash_rust::xxh3::xxh3_64(&build(&[hash("ended/q")])),
        3726540964376087996,
        "the stored form has changed"
    );
}
