//! Cuts a script at the semicolons that are in no string, quoted name or comment.

pub struct Statements<'a> {
    pub complete: Vec<&'a str>,
    /// What follows the last semicolon, unless that is only space and comments.
    pub unfinished: Option<&'a str>,
}

impl<'a> Statements<'a> {
    pub fn all(self) -> Vec<&'a str> {
        self.complete.into_iter().chain(self.unfinished).collect()
    }
}

pub fn split(script: &str) -> Statements<'_> {
    let mut complete = Vec::new();
    let (mut start, mut at, mut has_code) = (0, 0, false);
    while let Some(next) = script[at..].chars().next() {
        let rest = &script[at..];
        if next == ';' {
            complete.extend(has_code.then(|| script[start..at].trim()));
            (start, has_code) = (at + 1, false);
        }
        let comment = comment_length(rest);
        has_code |= comment.is_none() && next != ';' && !is_blank(next);
        at += comment.unwrap_or_else(|| token_length(rest));
    }
    Statements { complete, unfinished: has_code.then(|| script[start..].trim()) }
}

/// Whether what is typed next belongs to a string or a comment.
pub fn ends_in_text(script: &str) -> bool {
    let script = format!("{script} ");
    let mut rest = script.as_str();
    while let length = comment_length(rest).unwrap_or_else(|| token_length(rest))
        && length < rest.len()
    {
        rest = &rest[length..];
    }
    !rest.starts_with([' ', '"'])
}

/// As for the engine, which takes a byte order mark for a space.
fn is_blank(character: char) -> bool {
    character.is_whitespace() || character == '\u{feff}'
}

/// A block comment that is never closed counts as code, so that it is reported and not dropped.
fn comment_length(text: &str) -> Option<usize> {
    if text.starts_with("--") {
        return Some(text.find(['\n', '\r']).unwrap_or(text.len()));
    }
    text.strip_prefix("/*")?.find("*/").map(|end| end + 4)
}

/// A quotation that is never closed runs to the end. A doubled quote reads as two quotations side by side.
fn token_length(text: &str) -> usize {
    let through =
        |open: usize, close: &str| text[open..].find(close).map_or(text.len(), |end| open + end + close.len());
    match text.as_bytes() {
        [b'e' | b'E', b'\'', rest @ ..] => {
            let mut escaped = false;
            let is_end = |&byte: &u8| {
                let ends = byte == b'\'' && !escaped;
                escaped = byte == b'\\' && !escaped;
                ends
            };
            rest.iter().position(is_end).map_or(text.len(), |end| end + 3)
        }
        [b'\'' | b'"' | b'`', ..] => through(1, &text[..1]),
        [b'$', b'$', ..] => through(2, "$$"),
        [b'/', b'*', ..] => text.len(),
        _ => match text.find(|c: char| !c.is_alphanumeric() && c != '_') {
            Some(0) => text.chars().next().map_or(1, char::len_utf8),
            word => word.unwrap_or(text.len()),
        },
    }
}

#[cfg(test)]
mod tests {
    use super::split;

    #[test]
    fn only_a_bare_semicolon_ends_a_statement() {
        let first = "select 'a;''b', \"c;\", e'\\';', $$;$$, date'\\' /* ; */ -- ;\n, 'é'";
        assert_eq!(split(&format!("{first};; select 2 ; -- done")).all(), [first, "select 2"]);
    }

    #[test]
    fn a_carriage_return_ends_a_comment_as_it_does_for_the_engine() {
        assert_eq!(split("select 1; -- one\rselect 2").all(), ["select 1", "-- one\rselect 2"]);
    }

    #[test]
    fn a_byte_order_mark_is_no_statement() {
        assert_eq!(split("\u{feff};select 1;\u{feff}-- nothing yet").all(), ["select 1"]);
    }

    #[test]
    fn an_open_quotation_or_comment_is_unfinished() {
        for script in ["select ';", "/* select 1;", "select 1"] {
            assert_eq!(split(script).unfinished, Some(script));
        }
    }
}
