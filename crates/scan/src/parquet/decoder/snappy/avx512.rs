//! Decompresses Snappy in two passes, with AVX-512.
//!
//! A plain decoder cannot look at an element until it has worked out the size of the one before. Here the first pass finds
//! all elements in a window of 64 bytes at once, checks them, and lists where each is copied from and to. The second pass
//! only moves bytes, and none of its steps waits for the one before.

#![allow(unsafe_code, reason = "vector loads and stores take pointers")]

use std::arch::x86_64::*;
use std::iter::zip;
use std::mem::{MaybeUninit, transmute};
use std::ptr::with_exposed_provenance as at;

use super::{Output, STRIDE};

const WINDOW: usize = 64;
/// An element takes at least two bytes.
const MOST_PER_WINDOW: usize = WINDOW / 2;
/// No element that is handled here makes more bytes than this, and no move touches more.
const LONGEST: usize = 64;
/// The windows whose moves are listed before any is made. The list stays in the nearest cache.
const BATCH: usize = 24;
/// The processor's own prefetching does not keep up with loops that read and write in bursts.
const PREFETCH_BYTES: usize = 3072;
/// Marks the destination of a move that is longer than `STRIDE`, or reads what it writes itself.
const IS_LONG: u32 = 1 << 31;

/// For each period up to 64, the positions that repeat a pattern of that length. The last is simply 0 to 63.
static PATTERNS: [__m512i; LONGEST + 1] = {
    let mut patterns = [[0_u8; 64]; LONGEST + 1];
    let mut n = 64;
    while n < 64 * patterns.len() {
        patterns[n / 64][n % 64] = (n % 64 % (n / 64)) as u8;
        n += 1;
    }
    // SAFETY: Any 64 bytes are a vector.
    unsafe { transmute(patterns) }
};

struct Moves {
    /// An address in the input for a literal, and in the output for a copy.
    from: [MaybeUninit<usize>; BATCH * MOST_PER_WINDOW],
    /// A position in the output, perhaps with `IS_LONG`.
    to: [MaybeUninit<u32>; BATCH * MOST_PER_WINDOW],
    count: usize,
    long_count: usize,
}

/// Decompresses a batch of elements. It stops before one that is near either end, invalid or rare: a literal of over 60
/// bytes, or a copy with an offset of four bytes.
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi,bmi2,popcnt")]
pub fn elements(input: &[u8], read: usize, output: &mut Output, written: usize) -> (usize, usize) {
    let mut moves = Moves {
        from: [const { MaybeUninit::uninit() }; _],
        to: [const { MaybeUninit::uninit() }; _],
        count: 0,
        long_count: 0,
    };
    let (room, output) = (output.len().min(IS_LONG as usize), output.as_mut_ptr());
    let ends = moves.list(input, read, output.expose_provenance(), room, written);
    // SAFETY: `list` has written so many.
    let (from, to) =
        unsafe { (moves.from[..moves.count].assume_init_ref(), moves.to[..moves.count].assume_init_ref()) };
    // SAFETY: `list` has checked that `LONGEST` bytes from each source and each destination are within the input or the
    // output, and that a copy's source is before its destination. Each destination is where the element before ends, so
    // all bytes before it are initialized.
    unsafe {
        // Among many long moves, a branch would be mispredicted too often.
        if moves.long_count > moves.count / 16 {
            for (&from, &to) in zip(from, to) {
                move_long(at(from), output.add((to & !IS_LONG) as usize));
            }
        } else if moves.long_count == 0 {
            for (&from, &to) in zip(from, to) {
                output.add(to as usize).copy_from(at(from), STRIDE);
            }
        } else {
            for (&from, &to) in zip(from, to) {
                match to.checked_sub(IS_LONG) {
                    None => output.add(to as usize).copy_from(at(from), STRIDE),
                    Some(to) => move_long(at(from), output.add(to as usize)),
                }
            }
        }
    }
    ends
}

/// Writes 64 bytes, as if it copied them one by one.
///
/// # Safety
/// 64 bytes must be writable at `to`. Those at `from` must be initialized, as far as `to` if that is among them.
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi,bmi2")]
unsafe fn move_long(from: *const MaybeUninit<u8>, to: *mut MaybeUninit<u8>) {
    let period = to.addr().wrapping_sub(from.addr()).min(LONGEST);
    // SAFETY: The mask leaves out the bytes from `to` on.
    unsafe {
        let pattern = _mm512_maskz_loadu_epi8(_bzhi_u64(u64::MAX, period as u32), from.cast());
        _mm512_storeu_si512(to.cast(), _mm512_permutexvar_epi8(PATTERNS[period], pattern));
    }
}

impl Moves {
    /// The first pass. `output` is the address of `room` bytes. Gives what will have been read and written after the moves.
    #[target_feature(enable = "avx512f,avx512bw,avx512vbmi,bmi2,popcnt")]
    fn list(&mut self, input: &[u8], read: usize, output: usize, room: usize, mut written: usize) -> (usize, usize) {
        // Each step is a long chain of instructions that wait for each other. The processor can only overlap those of
        // several windows if each step has a loop of its own.
        let (mut windows, mut count) = ([const { MaybeUninit::uninit() }; BATCH], 0);
        let (bytes, mut first) = (input[read..].as_chunks::<WINDOW>().0, _mm512_setzero_si512());
        // An element may reach into the next window, which must therefore be there.
        while count < BATCH && count + 1 < bytes.len() {
            _mm_prefetch::<_MM_HINT_T0>(bytes[count].as_ptr().wrapping_add(PREFETCH_BYTES).cast());
            let window = windows[count].write(Window::of(vector(bytes[count]), &mut first));
            count += 1;
            if window.end < WINDOW {
                break;
            }
        }
        // SAFETY: So many have been written.
        let windows = unsafe { windows[..count].assume_init_ref() };
        let mut elements = [const { MaybeUninit::uninit() }; BATCH];
        for (n, window) in windows.iter().enumerate() {
            elements[n].write(Elements::of(window, vector(bytes[n]), vector(bytes[n + 1])));
        }
        let mut end = read;
        // SAFETY: One has been written for each window.
        for (n, elements) in unsafe { elements[..count].assume_init_ref() }.iter().enumerate() {
            if written + elements.total + LONGEST > room || elements.invalid(written) & windows[n].used != 0 {
                break;
            }
            for line in 0..3 {
                _mm_prefetch::<_MM_HINT_T0>(at(output + written + PREFETCH_BYTES + 64 * line));
            }
            self.push(elements, windows[n].used, bytes[n..].as_ptr().expose_provenance(), output, written);
            (end, written) = (read + n * WINDOW + windows[n].end, written + elements.total);
        }
        (end, written)
    }

    /// `used` has a bit for each of the elements that count, which are the first. `window` and `output` are addresses.
    #[target_feature(enable = "avx512f,avx512bw,popcnt")]
    fn push(&mut self, elements: &Elements, used: u32, window: usize, output: usize, written: usize) {
        let &Elements { literals, positions, lengths, starts, .. } = elements;
        let offsets = elements.offsets_past_chains();
        let long = _mm512_cmpgt_epu16_mask(lengths, _mm512_set1_epi16(STRIDE as i16))
            | _mm512_mask_cmplt_epu16_mask(!literals, offsets, lengths);
        let (from, to) =
            (&mut self.from[self.count..][..MOST_PER_WINDOW], &mut self.to[self.count..][..MOST_PER_WINDOW]);
        let (of_copy, of_literal) =
            (_mm512_set1_epi64((output + written) as i64), _mm512_set1_epi64(window as i64 + 1));
        let origins = _mm512_mask_blend_epi16(literals, starts, positions);
        for half in 0..2 {
            let wide = |all| _mm512_cvtepu16_epi32(halves(all)[half]);
            let places = _mm512_add_epi32(wide(starts), _mm512_set1_epi32(written as i32));
            let places =
                _mm512_mask_or_epi32(places, (long >> (16 * half)) as u16, places, _mm512_set1_epi32(IS_LONG as i32));
            // SAFETY: The slice has room for a vector.
            unsafe { _mm512_storeu_si512(to[16 * half..][..16].as_mut_ptr().cast(), places) };
            for (quarter, distances) in (2 * half..).zip(halves(_mm512_sub_epi32(wide(origins), wide(offsets)))) {
                let bases = _mm512_mask_blend_epi64((literals >> (8 * quarter)) as u8, of_copy, of_literal);
                let sources = _mm512_add_epi64(bases, _mm512_cvtepi32_epi64(distances));
                // SAFETY: The slice has room for a vector.
                unsafe { _mm512_storeu_si512(from[8 * quarter..][..8].as_mut_ptr().cast(), sources) };
            }
        }
        self.count += used.count_ones() as usize;
        self.long_count += (long & used).count_ones() as usize;
    }
}

fn vector(bytes: [u8; 64]) -> __m512i {
    // SAFETY: Any 64 bytes are a vector.
    unsafe { transmute(bytes) }
}

fn halves(whole: __m512i) -> [__m256i; 2] {
    // SAFETY: Any 32 bytes are a vector.
    unsafe { transmute(whole) }
}

/// Where the elements of a window start, up to the first that is rare.
struct Window {
    /// A byte for each, in the lower half.
    positions: __m512i,
    /// A bit for each of the positions that count, which are the first.
    used: u32,
    /// Where the next element starts. That is within the window only if it is rare.
    end: usize,
}

impl Window {
    /// Takes every byte as if it began an element, to get a table of where the next would be. That table applied to itself
    /// gives the one for two steps, and so on, so any number of steps takes at most five look-ups.
    ///
    /// `first` has the position of the window's first element in every byte, and is left with that of the next window's.
    #[target_feature(enable = "avx512f,avx512bw,avx512vbmi")]
    fn of(tags: __m512i, first: &mut __m512i) -> Self {
        let (all, own) = (|byte| _mm512_set1_epi8(byte), PATTERNS[WINDOW]);
        let (kinds, upper) = (_mm512_and_si512(tags, all(3)), _mm512_and_si512(_mm512_srli_epi16::<2>(tags), all(63)));
        let literals = _mm512_cmpeq_epi8_mask(kinds, all(0));
        let rare = _mm512_mask_cmpge_epu8_mask(literals, upper, all(60)) | _mm512_cmpeq_epi8_mask(kinds, all(3));
        let after_tag = _mm512_mask_add_epi8(kinds, literals, upper, all(1));
        let next = _mm512_add_epi8(_mm512_add_epi8(own, all(1)), after_tag);
        let mut steps = _mm512_mask_blend_epi8(rare | _mm512_cmpge_epu8_mask(next, all(64)), next, own);
        let mut positions = *first;
        for with_bit in [0xaaaa_aaaa, 0xcccc_cccc, 0xf0f0_f0f0, 0xff00_ff00, 0xffff_0000] {
            positions = _mm512_mask_permutexvar_epi8(positions, with_bit, positions, steps);
            steps = _mm512_permutexvar_epi8(steps, steps);
        }
        let last = _mm512_permutexvar_epi8(*first, steps);
        let end = _mm512_permutexvar_epi8(last, _mm512_mask_blend_epi8(rare, next, own));
        *first = _mm512_sub_epi8(end, all(64));
        let (before_last, end) = (_mm512_cmpneq_epi8_mask(positions, last) as u32, _mm512_cvtsi512_si32(end) as u8);
        Self { positions, used: if end < 64 { before_last } else { before_last << 1 | 1 }, end: end.into() }
    }
}

/// What the elements of a window say. Each vector has 32 numbers.
struct Elements {
    /// A bit for each.
    literals: u32,
    positions: __m512i,
    lengths: __m512i,
    /// A literal's is zero.
    offsets: __m512i,
    /// The sum of the lengths before each.
    starts: __m512i,
    total: usize,
}

impl Elements {
    #[target_feature(enable = "avx512f,avx512bw,avx512vbmi")]
    fn of(&Window { positions, used, .. }: &Window, window: __m512i, after: __m512i) -> Self {
        let (all, positions) =
            (|number| _mm512_set1_epi16(number), _mm512_cvtepu8_epi16(_mm512_castsi512_si256(positions)));
        let tags = _mm512_and_si512(_mm512_permutexvar_epi8(positions, window), all(0xff));
        let next_two = _mm512_add_epi16(_mm512_mullo_epi16(positions, all(0x0101)), all(0x0201));
        let next_two = _mm512_permutex2var_epi8(window, next_two, after);
        let (kinds, upper) = (_mm512_and_si512(tags, all(3)), _mm512_srli_epi16::<2>(tags));
        let (literals, near) = (_mm512_cmpeq_epi16_mask(kinds, all(0)), _mm512_cmpeq_epi16_mask(kinds, all(1)));

        let lengths =
            _mm512_mask_add_epi16(_mm512_add_epi16(upper, all(1)), near, _mm512_and_si512(upper, all(7)), all(4));
        let lengths = _mm512_maskz_mov_epi16(used, lengths);
        let near_high = _mm512_slli_epi16::<8>(_mm512_srli_epi16::<5>(tags));
        let offsets = _mm512_mask_add_epi16(next_two, near, near_high, _mm512_and_si512(next_two, all(0xff)));

        // Running sums within each four, and then across the eight fours.
        let ends = _mm512_add_epi16(lengths, _mm512_slli_epi64::<16>(lengths));
        let ends = _mm512_add_epi16(ends, _mm512_slli_epi64::<32>(ends));
        let of_four = _mm512_shufflehi_epi16::<0xff>(_mm512_shufflelo_epi16::<0xff>(ends));
        let before = _mm512_alignr_epi64::<7>(of_four, all(0));
        let before = _mm512_add_epi16(before, _mm512_alignr_epi64::<7>(before, all(0)));
        let before = _mm512_add_epi16(before, _mm512_alignr_epi64::<6>(before, all(0)));
        let before = _mm512_add_epi16(before, _mm512_alignr_epi64::<4>(before, all(0)));
        let ends = _mm512_add_epi16(ends, before);
        Self {
            literals,
            positions,
            lengths,
            offsets: _mm512_maskz_mov_epi16(!literals, offsets),
            starts: _mm512_sub_epi16(ends, lengths),
            total: _mm_extract_epi16::<7>(_mm512_extracti32x4_epi32::<3>(ends)) as usize,
        }
    }

    /// Offsets that give the same bytes, but from further back where a copy repeats the copy before the last element.
    ///
    /// Ascending numbers are such a chain: each takes its high bytes from the one before. A load of bytes that several recent
    /// stores wrote must wait until those have reached the cache, so each link would cost about 20 cycles.
    #[target_feature(enable = "avx512f,avx512bw,popcnt")]
    fn offsets_past_chains(&self) -> __m512i {
        let (&Self { literals, lengths, mut offsets, starts, .. }, zero) = (self, _mm512_setzero_si512());
        let to_previous = _mm512_sub_epi16(starts, _mm512_alignr_epi32::<15>(starts, zero));
        let mut links = _mm512_mask_cmpeq_epi16_mask(!literals & !literals << 2, offsets, to_previous);
        if links.count_ones() < 4 {
            return offsets;
        }
        links &= _mm512_cmple_epu16_mask(lengths, _mm512_alignr_epi32::<15>(lengths, zero));
        // The sums below must not overflow.
        links &= !_mm512_movepi16_mask(offsets) << 2;
        offsets = _mm512_mask_add_epi16(offsets, links, offsets, _mm512_alignr_epi32::<15>(offsets, zero));
        links &= links << 2;
        offsets = _mm512_mask_add_epi16(offsets, links, offsets, _mm512_alignr_epi32::<14>(offsets, zero));
        links &= links << 4;
        offsets = _mm512_mask_add_epi16(offsets, links, offsets, _mm512_alignr_epi32::<12>(offsets, zero));
        links &= links << 8;
        _mm512_mask_add_epi16(offsets, links, offsets, _mm512_alignr_epi32::<8>(offsets, zero))
    }

    /// A bit for each copy whose offset is zero or reaches before the output's start.
    #[target_feature(enable = "avx512f,avx512bw")]
    fn invalid(&self, written: usize) -> u32 {
        let reach = _mm512_adds_epu16(self.starts, _mm512_set1_epi16(written.min(0xffff) as i16));
        _mm512_mask_cmpge_epu16_mask(!self.literals, _mm512_sub_epi16(self.offsets, _mm512_set1_epi16(1)), reach)
    }
}
