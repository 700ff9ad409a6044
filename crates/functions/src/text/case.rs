//! Upper and lower case, letter by letter. One character always stays one, so that the length in a type holds.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, ByteView, MAX_INLINE_VIEW_LEN, StringViewArray, StringViewBuilder};
use arrow::buffer::Buffer;
use datafusion::common::Result;
use holdfast_columns::{long_text_bytes, own_texts};
use holdfast_interrupt::processor::Vectors;
use holdfast_protocol::Optimization;
use itertools::Itertools;

use super::counts::continuation_bytes;
use crate::Invocation;

static LOWER: LazyLock<CaseTable> = LazyLock::new(|| CaseTable::new(lower_letter));
static UPPER: LazyLock<CaseTable> = LazyLock::new(|| CaseTable::new(upper_letter));

/// No later character has another case.
const LAST_WITH_CASE: char = '\u{1efff}';
/// Marks an entry whose character must be decoded. No other entry has this bit, since a byte's top bit never flips.
const IRREGULAR: u16 = 0x8000;

/// So many of a batch's first texts say whether most are ASCII.
const SAMPLE_ROWS: usize = 32;
/// More text than this is converted row by row, which can be cancelled.
const MOST_BUFFER_BYTES: usize = 16 << 20;

pub fn lower_all(call: &Invocation) -> Result<ArrayRef> {
    convert_all(call, |byte| byte.to_ascii_lowercase(), lower)
}

pub fn upper_all(call: &Invocation) -> Result<ArrayRef> {
    convert_all(call, |byte| byte.to_ascii_uppercase(), upper)
}

fn convert_all(call: &Invocation, letter: impl Fn(u8) -> u8, text: impl Fn(&mut String, &str)) -> Result<ArrayRef> {
    let texts = call.raw(0).as_string_view();
    let by_buffer = long_text_bytes(texts.views()) <= MOST_BUFFER_BYTES
        && texts.iter().flatten().take(SAMPLE_ROWS).filter(|text| !text.is_ascii()).count() <= SAMPLE_ROWS / 2
        && Optimization::CaseByBuffer.fires();
    if by_buffer { Ok(Arc::new(convert_buffers(texts, letter, text))) } else { call.write1(text) }
}

/// Converts the ASCII letters of all texts in one pass, and then does each text again that has other characters.
/// `letter` must turn ASCII into ASCII, and leave other bytes and zeros alone.
#[allow(unsafe_code, reason = "Arrow would check each text again")]
fn convert_buffers(
    texts: &StringViewArray,
    letter: impl Fn(u8) -> u8,
    text: impl Fn(&mut String, &str),
) -> StringViewArray {
    let (own, mut seen) = (own_texts(texts), 0);
    let convert = |bytes: &[u8], seen: &mut u8| {
        let mut converted = bytes.to_vec();
        *seen |= Vectors::widest().run(
            #[inline(always)]
            || {
                let mut seen = 0;
                for byte in &mut converted {
                    (seen, *byte) = (seen | *byte, letter(*byte));
                }
                seen
            },
        );
        converted
    };
    let mut buffers = own.data_buffers().iter().map(|it| Buffer::from_vec(convert(it, &mut seen))).collect_vec();
    let (converted_views, mut inline_seen) = (convert(own.views().inner(), &mut 0), 0);
    let view = |(view, converted): (&u128, &[u8; 16])| {
        // A view has its text after its length, or else the text's first four bytes.
        let is_inline = *view as u32 <= MAX_INLINE_VIEW_LEN;
        let letters = std::hint::select_unpredictable(is_inline, u128::MAX << 32, u128::from(u32::MAX) << 32);
        inline_seen |= view & letters;
        view & !letters | u128::from_le_bytes(*converted) & letters
    };
    let mut views = own.views().iter().zip(converted_views.as_chunks().0).map(view).collect_vec();
    if !seen.is_ascii() || !inline_seen.to_le_bytes().is_ascii() {
        let rows = continuation_bytes(&own).into_iter().positions(|bytes| bytes > 0).collect_vec();
        let (mut others, mut out) = (StringViewBuilder::with_capacity(rows.len()), String::new());
        for row in &rows {
            out.clear();
            text(&mut out, own.value(*row));
            others.append_value(&out);
        }
        let others = others.finish();
        for (row, view) in rows.into_iter().zip(others.views()) {
            let long = ByteView::from(*view);
            let moved = || long.with_buffer_index(long.buffer_index + buffers.len() as u32).into();
            views[row] = if long.length <= MAX_INLINE_VIEW_LEN { *view } else { moved() };
        }
        buffers.extend_from_slice(others.data_buffers());
    }
    // SAFETY: Each view is one of `own`, or one of `others` that has followed its buffer. In the former, a text and its copy
    // in the view have had the same ASCII bytes replaced by others, which leaves UTF-8 valid and padding zero.
    unsafe { StringViewArray::new_unchecked(views.into(), buffers.into(), texts.nulls().cloned()) }
}

/// Appends the text in lower case.
pub fn lower(out: &mut String, text: &str) {
    if !text.is_ascii() {
        return LOWER.convert(out, text);
    }
    let start = out.len();
    out.push_str(text);
    out[start..].make_ascii_lowercase();
}

/// Appends the text in upper case.
pub fn upper(out: &mut String, text: &str) {
    if !text.is_ascii() {
        return UPPER.convert(out, text);
    }
    let start = out.len();
    out.push_str(text);
    out[start..].make_ascii_uppercase();
}

fn lower_letter(symbol: char) -> char {
    symbol.to_lowercase().next().unwrap_or(symbol)
}

fn upper_letter(symbol: char) -> char {
    let mut capitals = symbol.to_uppercase();
    let capital = match u32::from(symbol) {
        _ if capitals.len() == 1 => capitals.next(),
        // Greek letters with an iota beneath have capitals of one character too.
        code @ (0x1f80..=0x1f87 | 0x1f90..=0x1f97 | 0x1fa0..=0x1fa7) => char::from_u32(code + 8),
        code @ (0x1fb3 | 0x1fc3 | 0x1ff3) => char::from_u32(code + 9),
        _ => None,
    };
    capital.unwrap_or(symbol)
}

/// Converts UTF-8 without decoding it, and so without a branch that depends on the script of the next letter.
struct CaseTable {
    /// For a byte and the low six bits of the next: the bits to flip in the first (low half) and in the next (high half).
    flips: Box<[u16; 256 * 64]>,
    letter: fn(char) -> char,
}

impl CaseTable {
    fn new(letter: fn(char) -> char) -> Self {
        let mut flips = Box::new([0; 256 * 64]);
        for (from, to) in ('\0'..=LAST_WITH_CASE).map(|from| (from, letter(from))).filter(|(from, to)| from != to) {
            match (from.encode_utf8(&mut [0; 4]).as_bytes(), to.encode_utf8(&mut [0; 4]).as_bytes()) {
                (&[a], &[b]) => flips[entry(a, 0)..=entry(a, 63)].fill((a ^ b).into()),
                (&[a, b], &[c, d]) => flips[entry(a, b)] = u16::from_le_bytes([a ^ c, b ^ d]),
                (bytes, _) => flips[entry(bytes[0], bytes[1])] = IRREGULAR,
            }
        }
        Self { flips, letter }
    }

    #[allow(unsafe_code)]
    fn convert(&self, out: &mut String, text: &str) {
        let (start, source) = (out.len(), text.as_bytes());
        out.push_str(text);
        // SAFETY: Unless an entry is irregular, the flips turn each character of one or two bytes into a character of the
        // same length, and leave all others alone. If one is irregular, all that was appended is cut off again.
        let bytes = unsafe { out.as_mut_vec() };
        let Some((last, others)) = bytes[start..].split_last_mut() else { return };
        let (mut carried, mut seen) = (0, 0);
        for (byte, next) in others.iter_mut().zip(&source[1..]) {
            let flips = self.flips[entry(*byte, *next)];
            *byte ^= flips as u8 ^ carried;
            (carried, seen) = ((flips >> 8) as u8, seen | flips);
        }
        *last ^= self.flips[entry(*last, 0)] as u8 ^ carried;
        if seen & IRREGULAR != 0 {
            bytes.truncate(start);
            out.extend(text.chars().map(self.letter));
        }
    }
}

#[inline]
fn entry(byte: u8, next: u8) -> usize {
    usize::from(byte) * 64 + usize::from(next & 63)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn check(text: &str) {
        let (mut lowered, mut raised) = ("É".to_owned(), "é".to_owned());
        lower(&mut lowered, text);
        upper(&mut raised, text);
        assert_eq!(lowered.as_bytes(), String::from_iter("É".chars().chain(text.chars().map(lower_letter))).as_bytes());
        assert_eq!(raised.as_bytes(), String::from_iter("é".chars().chain(text.chars().map(upper_letter))).as_bytes());
    }

    #[test]
    fn the_tables_agree_with_the_letters_for_every_character() {
        ('\0'..=char::MAX).for_each(|symbol| check(symbol.encode_utf8(&mut [0; 4])));
    }

    #[test]
    fn whole_buffers_give_what_each_text_gives() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for (longest, other_share) in itertools::iproduct!([5, 20, 300], [0., 0.0002, 0.05, 0.9]) {
            let mut text = |_| {
                let length = random.random_range(0..longest);
                let symbol = |random: &mut ChaCha8Rng| match random.random_bool(other_share) {
                    true => *['É', 'İ', 'Ⱥ', '語'].choose(random).unwrap(),
                    false => random.random_range('\0'..='\x7f'),
                };
                random.random_bool(0.9).then(|| String::from_iter((0..length).map(|_| symbol(random))))
            };
            let texts = StringViewArray::from_iter((0..1000).map(&mut text)).slice(7, 990);
            let lowered = convert_buffers(&texts, |byte| byte.to_ascii_lowercase(), lower);
            lowered.to_data().validate_full().unwrap();
            let expected = texts.iter().map(|text| Some(String::from_iter(text?.chars().map(lower_letter))));
            assert_eq!(lowered, StringViewArray::from_iter(expected));
        }
    }

    #[test]
    fn the_tables_agree_with_the_letters_in_mixed_texts() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let scripts = [' '..='~', '\0'..='ÿ', 'Ά'..='я', '\0'..='\u{2fff}', '一'..='龥', '𐐀'..='😀'];
        for length in (0..12).cycle().take(20_000) {
            let mut symbol = |_| {
                let script = scripts.choose(&mut random).unwrap().clone();
                random.random_range(script)
            };
            check(&String::from_iter((0..length).map(&mut symbol)));
        }
    }
}
