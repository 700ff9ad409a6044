//! Loops over many rows that have a second form in vector instructions. The form is chosen at run time, by what the
//! processor has, and both give the same result. journal/vector-decoding.md says what each gains.

#![allow(unsafe_code, reason = "vector instructions may run only on a processor that has them")]

#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::ArrowNativeType;

/// Whether the processor has the parts of AVX-512 that are used here. Intel's have them since Ice Lake, and AMD's since
/// Zen 4. That leaves out the early ones, which slow their clock for such instructions.
#[cfg(target_arch = "x86_64")]
pub fn has_avx512() -> bool {
    use std::arch::is_x86_feature_detected as has;
    has!("avx512f") && has!("avx512bw") && has!("avx512vbmi") && has!("avx512vbmi2") && has!("bmi2") && has!("popcnt")
}

/// Unpacks groups of eight values of so many `bits`, which is at most 32. The last group may lack some of its bytes.
pub fn unpack(bits: usize, bytes: &[u8], groups: &mut [[u32; 8]]) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: The processor has AVX2.
        let done = unsafe { x86::unpack(bits, bytes, groups) };
        return unpack_portably(bits, &bytes[done * bits..], &mut groups[done..]);
    }
    unpack_portably(bits, bytes, groups);
}

fn unpack_portably(bits: usize, bytes: &[u8], groups: &mut [[u32; 8]]) {
    macro_rules! by_width {
        ($($bits:literal)*) => {
            match bits {
                $($bits => unpack_groups::<$bits>(bytes, groups),)*
                _ => groups.fill([0; 8]),
            }
        };
    }
    by_width!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32)
}

/// Eight values take `BITS` bytes, so where each lies in those is known when this is compiled.
fn unpack_groups<const BITS: usize>(bytes: &[u8], groups: &mut [[u32; 8]]) {
    const WITH_SLACK: usize = 40;
    let values = |bytes: &[u8; WITH_SLACK]| {
        std::array::from_fn(|n| {
            let word = bytes[n * BITS / 8..].first_chunk().expect("the slack follows");
            (u64::from_le_bytes(*word) >> (n * BITS % 8) & ((1 << BITS) - 1)) as u32
        })
    };
    for (number, group) in groups.iter_mut().enumerate() {
        let rest = &bytes[number * BITS..];
        *group = match rest.first_chunk() {
            Some(bytes) => values(bytes),
            None => {
                let mut padded = [0; WITH_SLACK];
                padded[..rest.len()].copy_from_slice(rest);
                values(&padded)
            }
        };
    }
}

/// Appends what `narrow` makes of each value, and gives the greatest value.
pub fn append_narrowed<C>(values: &[u32], narrow: impl Fn(u32) -> C, out: &mut Vec<C>) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: The processor has AVX2.
        return unsafe { x86::append_narrowed(values, narrow, out) };
    }
    append_narrowed_portably(values, narrow, out)
}

/// The compiler makes the vector form from this too.
#[inline(always)]
fn append_narrowed_portably<C>(values: &[u32], narrow: impl Fn(u32) -> C, out: &mut Vec<C>) -> u32 {
    out.reserve(values.len());
    let mut greatest = 0;
    for (place, value) in out.spare_capacity_mut().iter_mut().zip(values) {
        place.write(narrow(*value));
        greatest = greatest.max(*value);
    }
    // SAFETY: There was room for every value, so each has been written.
    unsafe { out.set_len(out.len() + values.len()) };
    greatest
}

/// Clears the flag of each row whose code is not `wanted`, which has a bit for every code.
pub fn keep_wanted<C: Copy + Into<u32>>(codes: &[C], wanted: &BooleanBuffer, flags: &mut [u8]) {
    #[cfg(target_arch = "x86_64")]
    if has_avx512() {
        // SAFETY: The processor has AVX-512.
        let done = unsafe { x86::keep_wanted(codes, wanted, flags) };
        return keep_wanted_portably(&codes[done..], wanted, &mut flags[done..]);
    }
    keep_wanted_portably(codes, wanted, flags);
}

fn keep_wanted_portably<C: Copy + Into<u32>>(codes: &[C], wanted: &BooleanBuffer, flags: &mut [u8]) {
    if !codes.is_empty() {
        // The product has a copy of the byte in each of its own, of which the mask leaves a different bit.
        let spread = |byte: u8| {
            (((u64::from(byte) * 0x0101_0101_0101_0101) & 0x8040_2010_0804_0201) + 0x7f7f_7f7f_7f7f_7f7f) >> 7
                & 0x0101_0101_0101_0101
        };
        let table = Vec::from_iter(wanted.sliced().iter().map(|byte| spread(*byte).to_le_bytes()));
        let table = &table.as_flattened()[..wanted.len()];
        flags.iter_mut().zip(codes).for_each(|(flag, code)| *flag &= table[(*code).into() as usize]);
    }
}

/// Appends the position of each bit that is set, counting from `first`.
pub fn append_set_bits(bits: &BooleanBuffer, first: u32, positions: &mut Vec<u32>) {
    #[cfg(target_arch = "x86_64")]
    if has_avx512() {
        // SAFETY: The processor has AVX-512.
        return unsafe { x86::append_set_bits(bits, first, positions) };
    }
    positions.extend(bits.set_indices_u32().map(|bit| first + bit));
}

/// Puts each value at its row, and `null` at the rows that are not `valid`.
pub fn spread<T: ArrowNativeType>(values: &[T], valid: &BooleanBuffer, null: T) -> Vec<T> {
    let mut all = Vec::with_capacity(valid.len());
    #[cfg(target_arch = "x86_64")]
    // SAFETY: The processor has AVX-512.
    let values = if has_avx512() { unsafe { x86::spread(values, valid, null, &mut all) } } else { values };
    let done = all.len();
    all.resize(valid.len(), null);
    valid.slice(done, valid.len() - done).set_indices().zip(values).for_each(|(row, value)| all[done + row] = *value);
    all
}
