//! Decompresses Snappy, without a branch on the kind of each element.
//!
//! A page of text or numbers is made of elements of a few bytes, and whether the next is a literal or a copy cannot be
//! predicted. Here both are the same move of 16 bytes, from a source that is chosen by a conditional move. The `snap`
//! crate, which branches, is the oracle of the tests.
//!
//! A processor with AVX-512 leaves all but the rare elements to `avx512`.

#[cfg(target_arch = "x86_64")]
mod avx512;

use std::hint::select_unpredictable as select;
use std::mem::MaybeUninit;

use bytes::Bytes;

const STRIDE: usize = 16;
/// Where the input does not look like numbers, this much is read before it is given another look.
const STRETCH: usize = 512;
/// Vectors are slow to start. If a rare element stops them within this much input, as the long literals of text that hardly
/// compresses do, they are not tried for the next `PAUSE_BYTES`.
const LEAST_VECTOR_BYTES: usize = 256;
const PAUSE_BYTES: usize = 2048;
/// An element of three bytes makes at most 64.
const MOST_GROWTH: usize = 22;

/// The memory that a page is decompressed into, which is not zeroed first.
///
/// Every function here keeps the bytes before `written` initialized. It advances `written` only over bytes that it has
/// taken from the input, or from before their element's start: a short copy needs an offset of at least its length, and a
/// long one goes in such steps. A move of a fixed size may carry other bytes along, but only to places beyond `written`.
type Output = [MaybeUninit<u8>];

#[allow(unsafe_code)]
fn as_output(bytes: &[u8; STRIDE]) -> &[MaybeUninit<u8>; STRIDE] {
    // SAFETY: `MaybeUninit<u8>` has the layout of `u8`, and nothing can be written through a shared reference.
    unsafe { &*std::ptr::from_ref(bytes).cast() }
}

/// What an element's first byte says of it, if it is short.
#[derive(Clone, Copy)]
#[repr(align(8))]
struct Tag {
    length: u16,
    /// The offset is the bits of the next two bytes that are in the mask, and `offset_high`. A literal's is zero.
    offset_mask: u16,
    offset_high: u16,
    /// Below this, a copy reads what it writes itself.
    least_offset: u16,
}

const TAGS: [Tag; 256] = {
    let mut tags = [Tag { length: u16::MAX, offset_mask: 0, offset_high: 0, least_offset: 0 }; 256];
    let mut byte = 0;
    while byte < 256 {
        let (tag, long, short) = (&mut tags[byte as usize], (byte >> 2) + 1, (byte >> 2) % 8 + 4);
        match byte % 4 {
            0 => tag.length = long,
            1 => *tag = Tag { length: short, offset_mask: 0xff, offset_high: byte >> 5 << 8, least_offset: short },
            2 => *tag = Tag { length: long, offset_mask: 0xffff, offset_high: 0, least_offset: long },
            _ => {}
        }
        byte += 1;
    }
    tags
};

/// Gives `prefix`, followed by what `input` stands for. `None` if that is malformed.
///
/// The result ends at an address that is a multiple of eight. A page's values come last, so Arrow can use numbers in place.
pub fn decompress(prefix: &[u8], input: &[u8]) -> Option<Bytes> {
    decompress_using(true, prefix, input)
}

#[allow(unsafe_code)]
fn decompress_using(vectors: bool, prefix: &[u8], mut input: &[u8]) -> Option<Bytes> {
    let length = super::varint(&mut input).filter(|length| *length <= input.len() * MOST_GROWTH)?;
    let padding = (prefix.len() + length).wrapping_neg() % 8;
    let mut all = Vec::with_capacity(padding + prefix.len() + length);
    all.resize(padding, 0);
    all.extend_from_slice(prefix);
    let output = &mut all.spare_capacity_mut()[..length];
    let (mut read, mut written) = (0, 0);
    let mut vectors_from = if vectors { 0 } else { usize::MAX };
    loop {
        holdfast_interrupt::check();
        let by_vectors = (read >= vectors_from).then(|| vector_step(input, read, output, written)).flatten();
        if by_vectors.is_some_and(|(end, _)| end - read < LEAST_VECTOR_BYTES) {
            vectors_from = read + PAUSE_BYTES;
        }
        (read, written) = by_vectors.unwrap_or_else(|| portable_step(input, read, output, written));
        if read == input.len() {
            // SAFETY: The first `written` bytes of `output` are initialized, as `Output` explains, and they follow the
            // prefix within the vector's capacity.
            unsafe { all.set_len(padding + prefix.len() + written) };
            return (written == length).then(|| Bytes::from(all).slice(padding..));
        }
        (read, written) = any_element(input, read, output, written)?;
    }
}

/// Decompresses some elements, or none, and gives how much has then been read and written. `None` without AVX-512.
#[allow(unsafe_code)]
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
fn vector_step(input: &[u8], read: usize, output: &mut Output, written: usize) -> Option<(usize, usize)> {
    #[cfg(target_arch = "x86_64")]
    if crate::vector::has_avx512() {
        // SAFETY: The processor has AVX-512.
        return Some(unsafe { avx512::elements(input, read, output, written) });
    }
    None
}

/// The same on any processor.
fn portable_step(input: &[u8], start: usize, output: &mut Output, written: usize) -> (usize, usize) {
    let (read, written) = numbers(input, start, output, written);
    if read - start >= 2 * STRIDE {
        return (read, written);
    }
    short_elements(&input[..input.len().min(read + STRETCH)], read, output, written)
}

/// A number of 64 bits mostly becomes a literal of its low bytes and a copy of the rest. This goes on while such pairs
/// come, and finds both elements in one load.
fn numbers(input: &[u8], mut read: usize, output: &mut Output, mut written: usize) -> (usize, usize) {
    while let Some(word) = input[read..].first_chunk().copied().map(u64::from_le_bytes)
        && let first @ (0 | 4 | 8 | 12) = word as u8
        && written + STRIDE <= output.len()
    {
        let (literal, copy) = (usize::from(first / 4) + 1, word >> 16 >> (2 * first));
        let (tag, middle) = (TAGS[usize::from(copy as u8)], written + literal);
        let offset = usize::from((copy >> 8) as u16 & tag.offset_mask | tag.offset_high);
        if tag.length > 8 || offset < 8 || offset > middle {
            break;
        }
        output[written..written + 8].write_copy_of_slice(&(word >> 8).to_le_bytes());
        output.copy_within(middle - offset..middle - offset + 8, middle);
        (read, written) = (read + literal + 2 + copy as usize % 4, middle + usize::from(tag.length));
    }
    (read, written)
}

/// Goes on until an element is long, odd or near either end. What it writes beyond one is overwritten by the next.
fn short_elements(input: &[u8], mut read: usize, output: &mut Output, mut written: usize) -> (usize, usize) {
    while let Some(&[byte, ref rest @ ..]) = input[read..].first_chunk::<{ STRIDE + 1 }>()
        && written + STRIDE <= output.len()
    {
        let (tag, byte) = (TAGS[usize::from(byte)], usize::from(byte));
        let offset = usize::from(u16::from_le_bytes([rest[0], rest[1]]) & tag.offset_mask | tag.offset_high);
        if usize::from(tag.length) > STRIDE || offset < tag.least_offset.into() || offset > written {
            break;
        }
        let Some(earlier) = output[written - offset..].first_chunk() else { break };
        let bytes = *select(byte % 4 == 0, as_output(rest), earlier);
        output[written..written + STRIDE].copy_from_slice(&bytes);
        written += usize::from(tag.length);
        // Each element waits for this sum, so it does not go through the table.
        read = select(byte % 4 == 0, read + 2 + byte / 4, read + 1 + byte % 4);
    }
    (read, written)
}

#[inline(never)]
fn any_element(input: &[u8], read: usize, output: &mut Output, written: usize) -> Option<(usize, usize)> {
    let (byte, mut rest) = (usize::from(input[read]), &input[read + 1..]);
    let mut number = |bytes| Some(rest.split_off(..bytes)?.iter().rfold(0, |all, byte| all << 8 | usize::from(*byte)));
    let (length, offset) = match byte % 4 {
        0 if byte / 4 < 60 => (byte / 4 + 1, None),
        0 => (number(byte / 4 - 59)? + 1, None),
        1 => (byte / 4 % 8 + 4, Some(byte >> 5 << 8 | number(1)?)),
        2 => (byte / 4 + 1, Some(number(2)?)),
        _ => (byte / 4 + 1, Some(number(4)?)),
    };
    let output = output.get_mut(..written + length)?;
    match offset {
        None => _ = output[written..].write_copy_of_slice(rest.split_off(..length)?),
        Some(offset) => {
            let (start, mut end) = (written.checked_sub(offset).filter(|_| offset > 0)?, written);
            // A copy that overlaps itself repeats a pattern, which doubles with each step.
            while end < output.len() {
                let step = (end - start).min(output.len() - end);
                output.copy_within(start..start + step, end);
                end += step;
            }
        }
    }
    Some((input.len() - rest.len(), written + length))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Numbers, noise and repeats, of every length and from every distance.
    fn sample(random: &mut ChaCha8Rng) -> Vec<u8> {
        let (mut bytes, length) = (Vec::new(), 1 << random.random_range(0..17));
        let (longest, farthest) = (1 << random.random_range(1..9), 1 << random.random_range(0..17));
        let numbers = random.random_ratio(1, 3).then(|| 1_u64 << random.random_range(4..40));
        while bytes.len() < length {
            if let Some(limit) = numbers.filter(|_| random.random_ratio(49, 50)) {
                bytes.extend(random.random_range(0..limit).to_le_bytes());
                continue;
            }
            let distance = random.random_range(1..=farthest);
            let start = bytes.len().checked_sub(distance).filter(|_| random.random());
            for step in 0..random.random_range(1..=longest) {
                bytes.push(start.map_or_else(|| random.random(), |start| bytes[start + step]));
            }
        }
        bytes
    }

    #[test]
    fn it_agrees_with_snap_on_what_is_sound_and_on_what_is_damaged() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..400 {
            let bytes = sample(&mut random);
            let packed = snap::raw::Encoder::new().compress_vec(&bytes).unwrap();
            for vectors in [true, false] {
                assert_eq!(decompress_using(vectors, b"ab", &packed).unwrap(), [b"ab", &bytes[..]].concat());
            }
            for _ in 0..8 {
                let (mut damaged, at) = (packed.clone(), random.random_range(0..packed.len()));
                if random.random_ratio(1, 8) {
                    damaged.truncate(at)
                } else {
                    damaged[at] = random.random()
                }
                let is_plausible = snap::raw::decompress_len(&damaged).is_ok_and(|length| length < 1 << 24);
                let expected = is_plausible.then(|| snap::raw::Decoder::new().decompress_vec(&damaged).ok()).flatten();
                for vectors in [true, false] {
                    assert_eq!(decompress_using(vectors, &[], &damaged).as_deref(), expected.as_deref());
                }
            }
        }
    }

    /// `snap` never writes some elements that the format allows: copies of under four bytes, offsets of four bytes, and
    /// literals side by side.
    #[test]
    fn it_agrees_with_snap_on_any_sequence_of_elements() {
        let mut random = ChaCha8Rng::seed_from_u64(2);
        for _ in 0..600 {
            let (longest, farthest) = (1 << random.random_range(0..7), 1 << random.random_range(0..17));
            let (mut elements, mut total, rare) = (vec![0, 7], 1_u32, random.random_range(1..300));
            for _ in 0..1 << random.random_range(0..13) {
                let (mut length, offset): (u8, u32) =
                    (random.random_range(1..=longest), random.random_range(1..=total.min(farthest)));
                let [low, high, ..] = offset.to_le_bytes();
                match random.random_range(0..3) {
                    _ if offset > 0xffff || random.random_ratio(1, rare) => {
                        elements.extend([(length - 1) << 2 | 3].into_iter().chain(offset.to_le_bytes()));
                    }
                    0 => {
                        elements.extend(if length > 60 { vec![60 << 2, length - 1] } else { vec![(length - 1) << 2] });
                        elements.extend((0..length).map(|_| random.random::<u8>()));
                    }
                    1 if high < 8 => {
                        length = length.clamp(4, 11);
                        elements.extend([high << 5 | (length - 4) << 2 | 1, low]);
                    }
                    _ => elements.extend([(length - 1) << 2 | 2, low, high]),
                }
                total += u32::from(length);
            }
            let packed =
                [&[total as u8 | 0x80, (total >> 7) as u8 | 0x80, (total >> 14) as u8], &elements[..]].concat();
            let expected = snap::raw::Decoder::new().decompress_vec(&packed).unwrap();
            for vectors in [true, false] {
                assert_eq!(decompress_using(vectors, &[], &packed).unwrap(), expected);
            }
        }
    }
}
