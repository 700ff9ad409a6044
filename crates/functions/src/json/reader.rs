//! A cursor over JSON text, which builds nothing and allocates nothing.
//!
//! It checks only as much as it reads. That is Trino's behaviour too: a value is found in a document that is broken
//! further on.
//!
//! The steps are inlined by force, so that a caller's loop keeps the position and each token in registers.

use std::borrow::Cow;
use std::ops::Range;

use indexmap::Equivalent;
use smallvec::SmallVec;

use super::text::Text;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Malformed;

pub type Read<T> = Result<T, Malformed>;

/// A scalar, or the opening of an array or an object.
///
/// It is laid out in whole words. With single bytes among them, each move of a token stalled on store forwarding.
#[derive(Clone, Copy, Debug)]
#[repr(u64)]
pub enum Token<'a> {
    Null,
    Boolean(bool),
    Integer(&'a str),
    /// A number with a fraction or an exponent.
    Float(&'a str),
    Text(Quoted<'a>),
    Array,
    Object,
}

impl<'a> Token<'a> {
    /// A string's content, or a number or boolean as it was written.
    #[inline]
    pub fn scalar_text(self) -> Option<Cow<'a, str>> {
        match self {
            Self::Boolean(value) => Some(if value { "true" } else { "false" }.into()),
            Self::Integer(text) | Self::Float(text) => Some(text.into()),
            Self::Text(text) => Some(text.decode().shown),
            Self::Null | Self::Array | Self::Object => None,
        }
    }
}

/// What stands between two quotes. Its escapes are known to be well formed.
#[derive(Clone, Copy, Debug)]
pub struct Quoted<'a> {
    raw: &'a str,
    escapes: usize,
}

impl<'a> Quoted<'a> {
    pub(super) fn decode(self) -> Text<'a> {
        if self.escapes == 0 {
            return self.raw.into();
        }
        let (mut decoded, mut rest) = (String::with_capacity(self.raw.len()), self.raw);
        let mut lone_surrogates = Vec::new();
        while let Some(backslash) = rest.find('\\') {
            decoded.push_str(&rest[..backslash]);
            rest = &rest[backslash..];
            if rest.starts_with("\\u") {
                let units = std::iter::from_fn(|| {
                    let unit = u16::from_str_radix(rest.strip_prefix("\\u")?.get(..4)?, 16).ok()?;
                    rest = &rest[6..];
                    Some(unit)
                });
                for character in char::decode_utf16(units) {
                    lone_surrogates.extend(character.as_ref().err().map(|it| (decoded.len(), it.unpaired_surrogate())));
                    decoded.push(character.unwrap_or('?'));
                }
                continue;
            }
            decoded.push(match rest.as_bytes()[1] {
                b'b' => '\u{8}',
                b'f' => '\u{c}',
                b'n' => '\n',
                b'r' => '\r',
                b't' => '\t',
                itself => char::from(itself),
            });
            rest = &rest[2..];
        }
        decoded.push_str(rest);
        Text { shown: decoded.into(), lone_surrogates: lone_surrogates.into() }
    }

    /// Its content, unless that has half of a surrogate pair.
    #[inline(always)]
    pub fn unicode(self) -> Option<Cow<'a, str>> {
        if self.escapes == 0 {
            return Some(self.raw.into());
        }
        Some(self.decode()).filter(|text| text.lone_surrogates.is_empty()).map(|text| text.shown)
    }

    #[inline(always)]
    pub fn is(self, text: &str) -> bool {
        if self.escapes > 0 { text.equivalent(&self.decode()) } else { is_same(self.raw.as_bytes(), text.as_bytes()) }
    }
}

/// A name that is likely to come next, and that is written without escapes.
pub struct Guess(Box<str>);

impl Guess {
    pub fn new(name: &str) -> Option<Self> {
        (plain_prefix(name.as_bytes()) == name.len()).then(|| Self(name.into()))
    }
}

#[derive(Clone, Debug)]
pub struct Reader<'a> {
    text: &'a str,
    at: usize,
    /// Where the last token began.
    token_at: usize,
    /// Whether the last token opened an array or an object, so that no comma is due.
    just_opened: bool,
}

impl<'a> Reader<'a> {
    /// The reader, and the token with which the document begins.
    #[inline]
    pub fn open(text: &'a str) -> Read<(Self, Token<'a>)> {
        let mut reader = Self { text, at: 0, token_at: 0, just_opened: false };
        let token = reader.token()?;
        let is_number = matches!(token, Token::Integer(_) | Token::Float(_));
        if is_number && reader.peek().is_some_and(|byte| !is_space(byte)) {
            return Err(Malformed);
        }
        Ok((reader, token))
    }

    /// Fails unless only white space is left.
    #[inline]
    pub fn finish(mut self) -> Read<()> {
        self.skip_space().map_or(Ok(()), |_| Err(Malformed))
    }

    /// The next element of the array that is being read.
    #[inline(always)]
    pub fn element(&mut self) -> Read<Option<Token<'a>>> {
        if self.has_next(b']')? { self.token().map(Some) } else { Ok(None) }
    }

    /// Reads on in an array to the first element that is wanted. `is_wanted` is asked once for each.
    #[inline(always)]
    pub fn find_element(&mut self, mut is_wanted: impl FnMut() -> bool) -> Read<Option<Token<'a>>> {
        while let Some(element) = self.element()? {
            if is_wanted() {
                return Ok(Some(element));
            }
            self.skip(element)?;
        }
        Ok(None)
    }

    /// The next name and value of the object that is being read.
    #[inline(always)]
    pub fn member(&mut self) -> Read<Option<(Quoted<'a>, Token<'a>)>> {
        self.member_guessing(None)
    }

    /// The same. It is quicker if the name is the one that is guessed, since it need not search for its end.
    #[inline(always)]
    pub fn member_guessing(&mut self, guess: Option<&Guess>) -> Read<Option<(Quoted<'a>, Token<'a>)>> {
        let Some(name) = self.name(guess)? else { return Ok(None) };
        Ok(Some((name, self.token()?)))
    }

    /// Reads on in an object to the first member whose name is wanted, and gives that one's value.
    #[inline(always)]
    pub fn find_member(&mut self, mut is_wanted: impl FnMut(Quoted<'a>) -> bool) -> Read<Option<Token<'a>>> {
        while let Some(name) = self.name(None)? {
            if is_wanted(name) {
                return self.token().map(Some);
            }
            let value = self.token()?;
            self.skip(value)?;
        }
        Ok(None)
    }

    /// The next name of the object that is being read. Its value comes next.
    #[inline(always)]
    fn name(&mut self, guess: Option<&Guess>) -> Read<Option<Quoted<'a>>> {
        if !self.just_opened && self.rest().starts_with(b",\"") {
            self.at += 2;
        } else if self.has_next(b'}')? {
            self.expect(b'"')?;
        } else {
            return Ok(None);
        }
        let name = match guess {
            Some(Guess(guess))
                if let Some([name @ .., b'"']) = self.rest().get(..=guess.len())
                    && is_same(name, guess.as_bytes()) =>
            {
                self.at += guess.len() + 1;
                Quoted { raw: self.part(self.at - 1 - guess.len()..self.at - 1), escapes: 0 }
            }
            _ => self.string()?,
        };
        self.expect(b':')?;
        Ok(Some(name))
    }

    /// Moves past the value that `token` began.
    #[inline(always)]
    pub fn skip(&mut self, token: Token<'a>) -> Read<()> {
        match token {
            Token::Array | Token::Object => self.skip_container(matches!(token, Token::Array)),
            _ => Ok(()),
        }
    }

    /// Moves past the value that `token`, the last one read, began, and gives its text.
    #[inline(always)]
    pub fn raw(&mut self, token: Token<'a>) -> Read<&'a str> {
        let start = self.token_at;
        self.skip(token)?;
        Ok(self.part(start..self.at))
    }

    /// Moves past the array or object that `token` began, and counts what it holds. A scalar holds nothing.
    pub fn count(&mut self, token: Token<'a>) -> Read<i64> {
        let mut count = 0;
        while let Some(child) = match token {
            Token::Array => self.element()?,
            Token::Object => self.member()?.map(|(_, value)| value),
            _ => None,
        } {
            self.skip(child)?;
            count += 1;
        }
        Ok(count)
    }

    fn skip_container(&mut self, starts_in_array: bool) -> Read<()> {
        let mut is_array = SmallVec::<[bool; 16]>::new();
        is_array.push(starts_in_array);
        while let Some(&in_array) = is_array.last() {
            match if in_array { self.element()? } else { self.member()?.map(|(_, value)| value) } {
                Some(Token::Array) => is_array.push(true),
                Some(Token::Object) => is_array.push(false),
                Some(_) => {}
                None => drop(is_array.pop()),
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn has_next(&mut self, close: u8) -> Read<bool> {
        let is_first = std::mem::take(&mut self.just_opened);
        if self.skip_space() == Some(close) {
            self.at += 1;
            return Ok(false);
        }
        if !is_first {
            self.expect(b',')?;
        }
        Ok(true)
    }

    #[inline(always)]
    fn token(&mut self) -> Read<Token<'a>> {
        let first = self.skip_space().ok_or(Malformed)?;
        self.token_at = self.at;
        match first {
            b'"' => {
                self.at += 1;
                self.string().map(Token::Text)
            }
            b'[' | b'{' => {
                self.at += 1;
                self.just_opened = true;
                Ok(if first == b'[' { Token::Array } else { Token::Object })
            }
            b'n' => self.word("null", Token::Null),
            b't' => self.word("true", Token::Boolean(true)),
            b'f' => self.word("false", Token::Boolean(false)),
            _ => self.number(),
        }
    }

    #[inline(always)]
    fn word(&mut self, word: &str, token: Token<'a>) -> Read<Token<'a>> {
        let rest = self.text[self.at..].strip_prefix(word).ok_or(Malformed)?;
        self.at += word.len();
        if rest.starts_with(|next: char| next.is_alphanumeric() || next == '_') { Err(Malformed) } else { Ok(token) }
    }

    #[inline(always)]
    fn number(&mut self) -> Read<Token<'a>> {
        self.eat(|byte| byte == b'-');
        let leading_zero = self.peek() == Some(b'0');
        if self.digits()? > 1 && leading_zero {
            return Err(Malformed);
        }
        let integer_end = self.at;
        if self.eat(|byte| byte == b'.') {
            self.digits()?;
        }
        if self.eat(|byte| matches!(byte, b'e' | b'E')) {
            self.eat(|byte| matches!(byte, b'+' | b'-'));
            self.digits()?;
        }
        let text = self.part(self.token_at..self.at);
        Ok(if self.at == integer_end { Token::Integer(text) } else { Token::Float(text) })
    }

    #[inline(always)]
    fn digits(&mut self) -> Read<usize> {
        let count = digit_prefix(self.rest());
        self.at += count;
        if count == 0 { Err(Malformed) } else { Ok(count) }
    }

    /// From after an opening quote to after the closing one.
    #[inline(always)]
    fn string(&mut self) -> Read<Quoted<'a>> {
        let (bytes, start, mut escapes) = (self.text.as_bytes(), self.at, 0);
        loop {
            self.at += plain_prefix(&bytes[self.at..]);
            self.at += match bytes[self.at..] {
                [b'"', ..] => break,
                [b'\\', b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't', ..] => 2,
                [b'\\', b'u', a, b, c, d, ..] if [a, b, c, d].iter().all(u8::is_ascii_hexdigit) => 6,
                _ => return Err(Malformed),
            };
            escapes += 1;
        }
        self.at += 1;
        Ok(Quoted { raw: self.part(start..self.at - 1), escapes })
    }

    #[inline(always)]
    fn expect(&mut self, wanted: u8) -> Read<()> {
        if self.peek() != Some(wanted) && self.skip_space() != Some(wanted) {
            return Err(Malformed);
        }
        self.at += 1;
        Ok(())
    }

    #[inline(always)]
    fn eat(&mut self, is_wanted: impl Fn(u8) -> bool) -> bool {
        let found = self.peek().is_some_and(is_wanted);
        self.at += usize::from(found);
        found
    }

    #[inline(always)]
    fn skip_space(&mut self) -> Option<u8> {
        while self.peek().is_some_and(|byte| byte <= b' ' && is_space(byte)) {
            self.at += 1;
        }
        self.peek()
    }

    #[inline(always)]
    fn rest(&self) -> &'a [u8] {
        self.text.as_bytes().get(self.at..).unwrap_or_default()
    }

    /// The reader only ever stops beside an ASCII byte, so both ends are between characters.
    #[inline(always)]
    #[allow(unsafe_code, reason = "to check that again takes a tenth of the time")]
    fn part(&self, range: Range<usize>) -> &'a str {
        debug_assert!(self.text.get(range.clone()).is_some());
        // SAFETY: Each caller passes the place of a whole token, or of what is between a string's quotes.
        unsafe { self.text.get_unchecked(range) }
    }

    #[inline(always)]
    fn peek(&self) -> Option<u8> {
        self.text.as_bytes().get(self.at).copied()
    }
}

#[inline(always)]
fn is_space(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t' | b'\n' | b'\r')
}

/// For a short text, a call of `memcmp` costs more than the comparison.
#[inline(always)]
pub fn is_same(a: &[u8], b: &[u8]) -> bool {
    #[inline(always)]
    fn ends<const N: usize>(text: &[u8]) -> Option<([u8; N], [u8; N])> {
        Some((*text.first_chunk()?, *text.last_chunk()?))
    }
    a.len() == b.len()
        && match a.len() {
            2..4 => ends::<2>(a) == ends(b),
            4..8 => ends::<4>(a) == ends(b),
            8..=16 => ends::<8>(a) == ends(b),
            _ => a == b,
        }
}

/// How many digits the bytes begin with. For up to seven, no branch depends on that.
#[inline(always)]
fn digit_prefix(bytes: &[u8]) -> usize {
    const ONES: u64 = u64::MAX / 255;
    if let Some(word) = bytes.first_chunk() {
        // A carry spoils only the bytes after one that is no digit.
        let values = u64::from_le_bytes(*word) ^ (ONES * u64::from(b'0'));
        let others = (values | values.wrapping_add(ONES * 0x76)) & (ONES << 7);
        if others != 0 {
            return others.trailing_zeros() as usize / 8;
        }
    }
    bytes.iter().take_while(|byte| byte.is_ascii_digit()).count()
}

/// How many bytes come before the first quote, backslash or control character.
#[inline(always)]
fn plain_prefix(bytes: &[u8]) -> usize {
    let mut done = 0;
    #[cfg(target_arch = "x86_64")]
    while let Some(chunk) = bytes[done..].first_chunk() {
        match special_bytes(chunk) {
            0 => done += chunk.len(),
            special => return done + special.trailing_zeros() as usize,
        }
    }
    done += plain_prefix_by_words(&bytes[done..]);
    done
}

/// A bit for each quote, backslash or control character.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
#[allow(unsafe_code, reason = "vector instructions")]
fn special_bytes(chunk: &[u8; 16]) -> u32 {
    use std::arch::x86_64::*;
    // SAFETY: Every x86-64 processor has SSE2, and the chunk has the size of a vector.
    unsafe {
        let bytes = _mm_loadu_si128(chunk.as_ptr().cast());
        let equal = |byte: u8| _mm_cmpeq_epi8(bytes, _mm_set1_epi8(byte as i8));
        let control = _mm_cmpeq_epi8(_mm_min_epu8(bytes, _mm_set1_epi8(0x1f)), bytes);
        _mm_movemask_epi8(_mm_or_si128(_mm_or_si128(equal(b'"'), equal(b'\\')), control)) as u32
    }
}

/// The same on any processor, eight bytes at a time.
#[inline(always)]
fn plain_prefix_by_words(bytes: &[u8]) -> usize {
    const ONES: u64 = u64::MAX / 255;
    // The top bit of the first byte below `limit` is set, and of none before it.
    let below = |word: u64, limit: u64| word.wrapping_sub(ONES * limit) & !word & (ONES << 7);
    let (words, tail) = bytes.as_chunks::<8>();
    for (index, word) in words.iter().enumerate() {
        let word = u64::from_le_bytes(*word);
        let equal = |byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
        let special = equal(b'"') | equal(b'\\') | below(word, 0x20);
        if special != 0 {
            return index * 8 + special.trailing_zeros() as usize / 8;
        }
    }
    words.len() * 8 + tail.iter().take_while(|&&byte| byte >= 0x20 && byte != b'"' && byte != b'\\').count()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn is_valid(text: &str) -> bool {
        Reader::open(text).and_then(|(mut reader, token)| reader.skip(token).and_then(|()| reader.finish())).is_ok()
    }

    #[test]
    fn accepts_the_same_damaged_documents_as_serde() {
        let document = r#"{"a": [1, -0.5e+3, true, null, {}], "a long name, with é": "and \"\n\u00e9 more", "": [[]]}"#;
        let (letters, mut random) = (Vec::from_iter(document.chars().chain(['\u{1}'])), ChaCha8Rng::seed_from_u64(1));
        let mut valid = 0;
        for _ in 0..20_000 {
            let mut damaged = Vec::from_iter(document.chars());
            for _ in 0..random.random_range(1..3) {
                let at = random.random_range(0..damaged.len());
                damaged.splice(at..=at, letters.choose(&mut random).copied().filter(|_| random.random()));
            }
            let damaged = String::from_iter(damaged);
            let expected = serde_json::from_str::<serde::de::IgnoredAny>(&damaged).is_ok();
            assert_eq!(is_valid(&damaged), expected, "{damaged}");
            valid += usize::from(expected);
        }
        assert!((2_000..18_000).contains(&valid), "{valid}");
    }

    #[test]
    fn a_guess_changes_no_member() {
        let names =
            ["", "a", "ab", "abc", "é", "a\"", "a\\", "\n", "a\":1,\"b", "sixteen letters.", "sixteen letters!"];
        let documents = names.map(|name| format!("{{\"{name}\":1, \"{name}\" :2,\"{name}"));
        for (document, guess) in itertools::iproduct!(&documents, names.map(Guess::new).iter()) {
            let members = |guess| {
                let (mut reader, _) = Reader::open(document).unwrap();
                let all: Read<Vec<_>> =
                    std::iter::from_fn(|| reader.member_guessing(guess).transpose()).take(2).collect();
                format!("{all:?} {:?}", all.is_ok().then(|| reader.member_guessing(guess)))
            };
            assert_eq!(members(guess.as_ref()), members(None), "{document}");
        }
    }

    #[test]
    fn decodes_escapes_and_surrogate_pairs() {
        let (_, token) = Reader::open(r#""a\tb\/\uD83D\uDE00\u00e9\ud800z""#).unwrap();
        assert_eq!(token.scalar_text().unwrap(), "a\tb/😀é?z");
    }
}
