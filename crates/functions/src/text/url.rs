//! The parts of URLs, and the encoding of their parameters.
//!
//! Trino reads a URL by RFC 2396, strictly, and changes nothing in it. Crates follow the browsers' standard, which
//! mends and normalizes, and refuses a URL without a scheme.

use std::borrow::Cow;
use std::net::Ipv6Addr;

use arrow::array::ArrayRef;
use datafusion::common::Result;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};

use super::{declared_length, varchar_of};
use crate::error::{invalid_value, quoted};
use crate::escaped_text::stored;
use crate::failure::rules::never;
use crate::kernel::Run;
use crate::{Invocation, Registry};

const ENCODED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'*').remove(b' ');
/// The punctuation that each part may have, beyond `_-!.~'()*`.
const IN_QUERY: &Legal = &legal_with(";/?:@&=+$,[]");
const IN_PATH: &Legal = &legal_with(":@&=+$,;/");
const IN_USER: &Legal = &legal_with(";:&=+$,");
const IN_AUTHORITY: &Legal = &legal_with("$,;:@&=+");

pub fn register(registry: &mut Registry) {
    let parts: [(&str, &str, Run); 5] = [
        ("url_extract_protocol", "The scheme of a URL.", |call| extract(call, |url| url.scheme.into())),
        ("url_extract_host", "The host of a URL.", |call| extract(call, |url| url.host.into())),
        ("url_extract_path", "The path of a URL, decoded.", |call| extract(call, |url| unescape(url.path))),
        ("url_extract_query", "What follows the ? of a URL, decoded.", |call| {
            extract(call, |url| unescape(url.query.unwrap_or("")))
        }),
        ("url_extract_fragment", "What follows the # of a URL.", |call| extract(call, |url| unescape(url.fragment))),
    ];
    for (name, description, run) in parts {
        registry.scalar(name, description).fails(never).kernel("varchar(x) -> varchar(x)", run);
    }
    (registry.scalar("url_extract_port", "The port of a URL, if it names one."))
        .kernel("varchar -> bigint", |call| call.map1(|url| Ok(Url::parse(url).and_then(|url| url.port))));
    (registry.scalar("url_extract_parameter", "The value of the first parameter of a name in a URL."))
        .kernel("varchar(x), varchar -> varchar(x)", |call| call.map2(parameter));
    (registry.scalar("url_encode", "Escapes a value for a URL's parameter."))
        .kernel("varchar(x) -> varchar(y)", |call| {
            call.map1(|text| Ok(percent_encode(&stored(text), ENCODED).to_string().replace(' ', "+")))
        })
        .of_bytes()
        .returns(|args, _| Ok(varchar_of(declared_length(&args[0]) * 12)));
    registry.scalar("url_decode", "Undoes url_encode.").kernel("varchar(x) -> varchar(x)", |call| call.map1(decode));
}

/// NULL if the URL is malformed, and empty if it lacks the part.
fn extract(call: &Invocation, part: impl Fn(Url) -> Cow<str>) -> Result<ArrayRef> {
    call.map1(|url| Ok(Url::parse(url).map(&part)))
}

fn unescape(text: &str) -> Cow<'_, str> {
    percent_decode_str(text).decode_utf8_lossy()
}

fn is_well_escaped(text: &str) -> bool {
    let is_escape =
        |rest: &str| rest.as_bytes().get(..2).is_some_and(|digits| digits.iter().all(u8::is_ascii_hexdigit));
    text.split('%').skip(1).all(is_escape)
}

fn decode(text: &str) -> Result<String> {
    if !is_well_escaped(text) {
        return Err(invalid_value(format!("{} has a % without two hexadecimal digits", quoted(text))));
    }
    Ok(unescape(&text.replace('+', " ")).into_owned())
}

fn parameter(url: &str, name: &str) -> Result<Option<String>> {
    let Some(query) = Url::parse(url).and_then(|url| url.query) else { return Ok(None) };
    let mut pairs = query.split('&').map(|pair| pair.split_once('=').unwrap_or((pair, "")));
    pairs.find(|(key, _)| *key == name).map(|(_, value)| decode(value)).transpose()
}

#[derive(Default)]
struct Url<'a> {
    scheme: &'a str,
    host: &'a str,
    port: Option<i64>,
    path: &'a str,
    query: Option<&'a str>,
    fragment: &'a str,
}

/// For each byte, whether it is an ASCII character that may stand for itself in some part of a URL.
type Legal = [bool; 256];

const fn legal_with(punctuation: &str) -> Legal {
    let everywhere = b"abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-!.~'()*";
    allowing(allowing([false; 256], everywhere), punctuation.as_bytes())
}

const fn allowing(mut legal: Legal, mut bytes: &[u8]) -> Legal {
    while let [byte, rest @ ..] = bytes {
        (legal[*byte as usize], bytes) = (true, rest);
    }
    legal
}

fn checked<'a>(part: &'a str, legal: &Legal) -> Option<&'a str> {
    let Some(first) = part.bytes().position(|byte| !legal[usize::from(byte)]) else { return Some(part) };
    let is_legal = |symbol: char| match symbol.is_ascii() {
        true => legal[symbol as usize] || symbol == '%',
        false => !symbol.is_whitespace() && !symbol.is_control(),
    };
    (part[first..].chars().all(is_legal) && is_well_escaped(&part[first..])).then_some(part)
}

impl<'a> Url<'a> {
    fn parse(text: &'a str) -> Option<Self> {
        let (mut rest, fragment) = text.split_once('#').unwrap_or((text, ""));
        let mut url = Self { fragment: checked(fragment, IN_QUERY)?, ..Self::default() };
        if let Some((scheme, after)) = rest.split_once(':').filter(|(scheme, _)| !scheme.contains(['/', '?'])) {
            let is_legal = scheme.starts_with(|symbol: char| symbol.is_ascii_alphabetic())
                && scheme.chars().all(|symbol| symbol.is_ascii_alphanumeric() || "+-.".contains(symbol));
            (url.scheme, rest) = (is_legal.then_some(scheme)?, after);
            if !rest.starts_with('/') {
                // Like `mailto:a@b`, it has no further parts.
                return checked(rest, IN_QUERY).filter(|rest| !rest.is_empty()).map(|_| url);
            }
        }
        if let Some((before, query)) = rest.split_once('?') {
            (rest, url.query) = (before, Some(checked(query, IN_QUERY)?));
        }
        if let Some(after) = rest.strip_prefix("//") {
            let authority;
            (authority, rest) = after.split_at(after.find('/').unwrap_or(after.len()));
            match server(authority) {
                Some(server) => (url.host, url.port) = server,
                None if after.is_empty() && text.ends_with("//") && !text.contains(['?', '#']) => return None,
                None => checked(authority, IN_AUTHORITY).map(drop)?,
            }
        }
        Some(Self { path: checked(rest, IN_PATH)?, ..url })
    }
}

/// The host and the port, unless the authority is of another kind.
fn server(authority: &str) -> Option<(&str, Option<i64>)> {
    let (user, address) = authority.split_once('@').unwrap_or(("", authority));
    checked(user, IN_USER)?;
    let host_end =
        if address.starts_with('[') { address.find(']')? + 1 } else { address.find(':').unwrap_or(address.len()) };
    let (host, port) = address.split_at(host_end);
    let port = match port {
        "" | ":" => None,
        _ => Some(port.strip_prefix(':').filter(|digits| !digits.starts_with(['+', '-']))?.parse::<i32>().ok()?.into()),
    };
    is_host(host).then_some((host, port))
}

fn is_host(host: &str) -> bool {
    if let Some(address) = host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
        return address.split('%').next().is_some_and(|address| address.parse::<Ipv6Addr>().is_ok());
    }
    let name = host.strip_suffix('.').unwrap_or(host);
    let is_label = |label: &str| {
        !label.is_empty()
            && label.trim_matches('-') == label
            && label.chars().all(|symbol| symbol.is_ascii_alphanumeric() || symbol == '-')
    };
    let ends_in_name =
        name.rsplit_once('.').is_none_or(|(_, last)| last.starts_with(|c: char| c.is_ascii_alphabetic()));
    let is_number = || host.split('.').map(|octet| octet.parse::<u8>().is_ok()).eq([true; 4]);
    name.split('.').all(is_label) && (ends_in_name || is_number())
}
