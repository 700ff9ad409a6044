//! A line of Trino's format `CSV`. No library reads it alike: a backslash escapes, a line end always ends the row, and a
//! quote in the middle of a field is sometimes kept.

use crate::column::{Record, Value, Values};

pub struct Reader {
    separator: u8,
    quote: u8,
    escape: u8,
    value: String,
}

impl Reader {
    /// All three are ASCII.
    pub fn new(separator: u8, quote: u8, escape: u8) -> Self {
        Self { separator, quote, escape, value: String::new() }
    }

    pub fn push_record(&mut self, record: &mut Record, line: &str) -> Result<(), String> {
        let (mut next, mut position) = ((!line.is_empty()).then_some(0), 0);
        for member in &mut record.members {
            if !matches!(member.column.values, Values::Texts(..)) {
                return Err(member.blame("the type is not varchar, which is all that a CSV partition can have"));
            }
            let mut value = None;
            while position <= member.position {
                (value, next) = next.map_or((None, None), |start| self.field(line, start));
                position += 1;
            }
            member.column.push(value.map_or(Value::Null, |plain| Value::Text(plain.unwrap_or(&self.value).into())));
        }
        Ok(())
    }

    /// The field that begins here, and where the next does. The field is `None` if its quote is not closed, and
    /// `Some(None)` if it is no part of the line as it stands, but is in `self.value`.
    #[inline]
    fn field<'a>(&mut self, line: &'a str, start: usize) -> (Option<Option<&'a str>>, Option<usize>) {
        let (bytes, Self { separator, quote, escape, .. }) = (line.as_bytes(), &*self);
        let is_quoted = bytes.get(start) == Some(quote);
        let first = start + usize::from(is_quoted);
        let is_special = |byte: &u8| byte == quote || byte == escape || (byte == separator && !is_quoted);
        let last = bytes[first..].iter().position(is_special).map_or(bytes.len(), |length| first + length);
        let end = last + usize::from(is_quoted);
        if (!is_quoted || bytes.get(last) == Some(quote)) && bytes.get(end).is_none_or(|byte| byte == separator) {
            return (Some(Some(&line[first..last])), (end < bytes.len()).then_some(end + 1));
        }
        let (is_closed, next) = self.unescape(line, start);
        (is_closed.then_some(None), next)
    }

    fn unescape(&mut self, line: &str, start: usize) -> (bool, Option<usize>) {
        let [separator, quote, escape] = [self.separator, self.quote, self.escape].map(char::from);
        let (mut in_quotes, mut has_begun) = (false, false);
        let mut characters = line[start..].char_indices().map(|(at, it)| (start + at, it)).peekable();
        self.value.clear();
        while let Some((at, character)) = characters.next() {
            let can_escape = |next: char| next == quote || (next == escape && character == escape);
            if character == separator && !in_quotes {
                return (true, Some(at + 1));
            } else if character != quote && character != escape {
                self.value.push(character);
                has_begun = true;
            } else if let Some((_, next)) =
                characters.next_if(|(_, next)| (in_quotes || has_begun) && can_escape(*next))
            {
                self.value.push(next);
                has_begun ^= character == quote;
            } else if character == quote {
                // Such a quote is kept, unless it is among the line's first three characters or follows only white space.
                let is_amid = !line[..at].ends_with(separator) && characters.peek().is_some_and(|it| it.1 != separator);
                if is_amid && line[..at].encode_utf16().nth(2).is_some() {
                    match !self.value.is_empty() && self.value.chars().all(is_java_whitespace) {
                        true => self.value.clear(),
                        false => self.value.push(quote),
                    }
                }
                (in_quotes, has_begun) = (!in_quotes, !has_begun);
            }
        }
        (!in_quotes, None)
    }
}

fn is_java_whitespace(character: char) -> bool {
    matches!(character, '\x1c'..='\x1f')
        || character.is_whitespace() && !matches!(character, '\u{85}' | '\u{a0}' | '\u{2007}' | '\u{202f}')
}
