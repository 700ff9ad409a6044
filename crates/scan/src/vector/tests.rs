//! Both forms of each loop must agree with one that goes bit by bit.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// Random bits that do not start at a whole byte.
fn some_bits(length: usize, random: &mut ChaCha8Rng) -> BooleanBuffer {
    let (offset, share) = (random.random_range(0..70), random.random_range(-0.1..1.1));
    BooleanBuffer::collect_bool(offset + length + 9, |_| random.random::<f64>() < share).slice(offset, length)
}

#[test]
fn values_of_every_width_are_unpacked_up_to_the_last_byte() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    for (bits, count) in itertools::iproduct!(0..=32_usize, 0..200_usize) {
        let slack = [0, 0, 7, 50][random.random_range(0..4)];
        let bytes: Vec<u8> = (0..(count * bits).div_ceil(8) + slack).map(|_| random.random()).collect();
        let bit = |at: usize| u32::from(bytes[at / 8] >> (at % 8) & 1);
        let expected: Vec<u32> = (0..count).map(|n| (0..bits).map(|at| bit(n * bits + at) << at).sum()).collect();
        for form in [unpack, unpack_portably] {
            let mut groups = vec![[7; 8]; count.div_ceil(8)];
            form(bits, &bytes, &mut groups);
            assert_eq!(groups.as_flattened()[..count], expected, "{count} of {bits} bits");
        }
    }
}

#[test]
fn the_rows_with_wanted_codes_are_kept() {
    fn check<C: Copy + Into<u32>>(domain: u32, narrow: fn(u32) -> C, random: &mut ChaCha8Rng) {
        let (wanted, rows) = (some_bits(domain as usize, random), random.random_range(0..500));
        let codes: Vec<_> = (0..rows).map(|_| random.random_range(0..domain + 9).min(domain - 1)).collect();
        let flags: Vec<u8> = (0..rows).map(|_| random.random_bool(0.8).into()).collect();
        let expected: Vec<_> = (0..rows).map(|row| flags[row] & u8::from(wanted.value(codes[row] as usize))).collect();
        for form in [keep_wanted, keep_wanted_portably] {
            let mut flags = flags.clone();
            form(&codes.iter().copied().map(narrow).collect::<Vec<_>>(), &wanted, &mut flags);
            assert_eq!(flags, expected, "among {domain}");
        }
    }
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    for domain in [1, 17, 64, 256, 1023, 1024, 1025, 2500, 8192, 8193].repeat(20) {
        check(domain.min(256), |code| code as u8, random);
        check(domain, |code| code as u16, random);
        check(domain, |code| code, random);
    }
}

#[test]
fn values_are_narrowed_and_the_greatest_is_found() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    for (length, form) in itertools::iproduct!(0..200, [append_narrowed, append_narrowed_portably]) {
        let (values, mut out): (Vec<u32>, _) = ((0..length).map(|_| random.random()).collect(), vec![3]);
        assert_eq!(form(&values, |value| value as u16, &mut out), values.iter().copied().fold(0, u32::max));
        assert_eq!(out, Vec::from_iter([3].iter().chain(&values).map(|value| *value as u16)));
    }
}

#[test]
fn set_bits_become_positions() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    for length in 0..600 {
        let (bits, mut positions) = (some_bits(length as usize, random), vec![3]);
        append_set_bits(&bits, 40, &mut positions);
        let expected = (0..length).filter(|bit| bits.value(*bit as usize)).map(|bit| 40 + bit);
        assert_eq!(positions, Vec::from_iter([3].into_iter().chain(expected)));
    }
}

#[test]
fn values_of_every_size_are_spread_over_their_rows() {
    fn check<T: ArrowNativeType>(random: &mut ChaCha8Rng, narrow: fn(u128) -> T) {
        for rows in 0..600 {
            let (valid, null) = (some_bits(rows, random), narrow(random.random()));
            let expected =
                Vec::from_iter(valid.iter().map(|is_valid| if is_valid { narrow(random.random()) } else { null }));
            let values = Vec::from_iter(valid.set_indices().map(|row| expected[row]));
            assert_eq!(spread(&values, &valid, null), expected);
        }
    }
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    check(random, |wide| wide as u8);
    check(random, |wide| wide as u16);
    check(random, |wide| wide as u32);
    check(random, |wide| wide as u64);
    check(random, |wide| wide);
}
