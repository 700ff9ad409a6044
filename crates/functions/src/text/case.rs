//! Upper and lower case, letter by letter. One character always stays one, so that the length in a type holds.

use std::sync::LazyLock;

static LOWER: LazyLock<CaseTable> = LazyLock::new(|| CaseTable::new(lower_letter));
static UPPER: LazyLock<CaseTable> = LazyLock::new(|| CaseTable::new(upper_letter));

/// No later character has another case.
const LAST_WITH_CASE: char = '\u{1efff}';
/// Marks an entry whose character must be decoded. No other entry has this bit, since a byte's top bit never flips.
const IRREGULAR: u16 = 0x8000;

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
