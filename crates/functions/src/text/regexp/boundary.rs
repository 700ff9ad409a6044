//! The word boundary, `\b`, where Trino has it.

use regex_automata::util::look::{Look, LookMatcher};

/// These are part of a word only in Trino's engine, and the two joiners only in Rust's. The engines agree on all others.
const DISPUTED: [char; 8] = ['²', '³', '¹', '¼', '½', '¾', '\u{200c}', '\u{200d}'];

/// Whether Rust's automata would find other boundaries in it.
pub fn is_disputed(text: &str) -> bool {
    !text.is_ascii() && text.contains(DISPUTED)
}

/// Whether an anchor or a boundary holds at an offset.
pub fn holds(look: Look, text: &str, at: usize) -> bool {
    let is_word = |it: Option<char>| it.is_some_and(|it| regex_syntax::is_word_character(it) != DISPUTED.contains(&it));
    let is_boundary = || is_word(text[..at].chars().next_back()) != is_word(text[at..].chars().next());
    match look {
        Look::WordUnicode => is_boundary(),
        Look::WordUnicodeNegate => !is_boundary(),
        _ => LookMatcher::new().matches(look, text.as_bytes(), at),
    }
}
