//! The functions that change a string's characters: case, order, normal forms, sounds and stems.

use std::borrow::Cow;
use std::collections::HashMap;

use arrow::array::ArrayRef;
use datafusion::common::Result;
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use rust_stemmers::{Algorithm, Stemmer};

use super::case::{lower_all, upper_all};
use super::require;
use crate::error::{invalid_value, not_supported, quoted};
use crate::failure::rules::never;
use crate::{Invocation, Registry};

pub fn register(registry: &mut Registry) {
    for text in ["varchar(x)", "char(x)"] {
        let same = format!("{text} -> {text}");
        registry.scalar("lower", "In lower case, letter by letter.").fails(never).kernel(&same, lower_all);
        registry.scalar("upper", "In upper case, letter by letter.").fails(never).kernel(&same, upper_all);
        (registry.scalar("reverse", "The characters, bytes or elements in the opposite order.").fails(never))
            .kernel(&same, |call| call.write1(|out, text: &str| out.extend(text.chars().rev())));
    }
    (registry.scalar("chr", "The character with a code point."))
        .kernel("bigint -> varchar(1)", |call| call.write1(|out, code| character(code).map(|symbol| out.push(symbol))));
    (registry.scalar("codepoint", "The code point of a single character."))
        .kernel("varchar(1) -> integer", codepoint)
        .extension()
        .kernel("varchar -> integer", codepoint);
    (registry.scalar("translate", "Replaces each character of one list by its fellow in another, or removes it."))
        .kernel("varchar, varchar, varchar -> varchar", translate);
    (registry.scalar("normalize", "In one of Unicode's normal forms: NFC, NFD, NFKC or NFKD."))
        .kernel("varchar, varchar -> varchar", |call| call.map2(normalize));
    (registry.scalar("soundex", "A code for how an English name sounds."))
        .kernel("varchar -> varchar(4)", |call| call.write1(soundex));
    (registry.scalar("word_stem", "The stem of a word, in English or the language with a given code."))
        .kernel("varchar(x) -> varchar(x)", |call| call.map1(|word| stem(word, "en")))
        .kernel("varchar(x), varchar(2) -> varchar(x)", |call| call.map2(stem));
}

pub fn character(code: i64) -> Result<char> {
    let symbol = code.try_into().ok().and_then(char::from_u32);
    symbol.ok_or_else(|| invalid_value(format!("{code} is not a code point of Unicode")))
}

fn codepoint(call: &Invocation) -> Result<ArrayRef> {
    call.map1(|text: &str| match text.parse::<char>() {
        Ok(symbol) => Ok(symbol as i32),
        Err(_) => Err(invalid_value(format!("{} is not a single character", quoted(text)))),
    })
}

fn translate(call: &Invocation) -> Result<ArrayRef> {
    let (mut lists, mut fellows) = (("", ""), HashMap::new());
    call.write3(|out, text: &str, from: &str, to: &str| {
        if lists != (from, to) {
            lists = (from, to);
            fellows.clear();
            let mut to = to.chars();
            for symbol in from.chars() {
                fellows.entry(symbol).or_insert(to.next());
            }
        }
        out.extend(text.chars().filter_map(|symbol| fellows.get(&symbol).copied().unwrap_or(Some(symbol))));
    })
}

fn normalize<'a>(text: &'a str, form: &str) -> Result<Cow<'a, str>> {
    Ok(match form {
        "NFC" => ComposingNormalizerBorrowed::new_nfc().normalize(text),
        "NFKC" => ComposingNormalizerBorrowed::new_nfkc().normalize(text),
        "NFD" => DecomposingNormalizerBorrowed::new_nfd().normalize(text),
        "NFKD" => DecomposingNormalizerBorrowed::new_nfkd().normalize(text),
        _ => return Err(invalid_value("the normal form must be NFC, NFD, NFKC or NFKD")),
    })
}

fn soundex(out: &mut String, name: &str) -> Result<()> {
    const CODES: &[u8; 26] = b"01230120022455012623010202";
    let mut previous = None;
    for letter in name.chars().filter(|symbol| symbol.is_alphabetic()).flat_map(char::to_uppercase) {
        if out.len() == 4 {
            break;
        }
        require(letter.is_ascii_uppercase(), "soundex takes only the letters of English")?;
        let code = char::from(CODES[letter as usize - 'A' as usize]);
        match previous {
            None => out.push(letter),
            // These two do not part equal codes, as vowels do.
            Some(_) if matches!(letter, 'H' | 'W') => continue,
            Some(previous) if code != '0' && code != previous => out.push(code),
            Some(_) => {}
        }
        previous = Some(code);
    }
    out.extend(std::iter::repeat_n('0', if out.is_empty() { 0 } else { 4 - out.len() }));
    Ok(())
}

/// The library has an older Snowball than Trino. These are the languages whose rules have not changed since, and
/// English, which has one more: "added" and "egged" keep their double letter.
fn stem<'a>(word: &'a str, language: &str) -> Result<Cow<'a, str>> {
    let stemmer = Stemmer::create(match language {
        "da" => Algorithm::Danish,
        "en" => Algorithm::English,
        "es" => Algorithm::Spanish,
        "hu" => Algorithm::Hungarian,
        "it" => Algorithm::Italian,
        "nl" => Algorithm::Dutch,
        "no" => Algorithm::Norwegian,
        "pt" => Algorithm::Portuguese,
        "ru" => Algorithm::Russian,
        _ => return Err(not_supported(format!("word_stem in the language {}", quoted(language)))),
    });
    let stem = stemmer.stem(word);
    Ok(match (language, stem.as_bytes(), word.as_bytes()) {
        ("en", [b'a' | b'e' | b'o', letter], [_, _, twin @ b'a'..=b'z', rest @ ..])
            if twin == letter && *twin != b'l' && (rest.starts_with(b"ed") || rest.starts_with(b"ing")) =>
        {
            word[..3].into()
        }
        _ => stem,
    })
}
